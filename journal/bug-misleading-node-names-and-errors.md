# A node had two numbers, and an error named only a method

- **Found:** by model-run tests of the operator's tools.
- **Symptom:** `cluster start` called a node `store-1` that `status` called store 4. A store that was starting, or was given as a meta
  endpoint, answered "this node does not serve method 32".
- **Cause:** the local name was printed without the id that meta allocates. The transport described a missing handler in its own terms.
- **Fix:** `cluster start` and `cluster.json` give the id beside the name. The error names both causes and where to look.
- **Cost:** the table of `cluster start` has one more column.
- **Tests:** `TestClusterStartPrintsTheIDsOfTheStatus`, `TestRequestWithoutAHandlerNamesTheCauses`.
