# An error named only a method

- **Found by:** model-run tests of the operator's tools.
- **Symptom:** a store that was starting, or was given as a meta endpoint, answered "this node does not serve method 32".
- **Cause:** the transport described a missing handler in its own terms.
- **Fix:** the error names both causes and where to look.
- **Cost:** none recorded.
- **Test:** `TestRequestWithoutAHandlerNamesTheCauses`.
