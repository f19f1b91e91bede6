# A rotation of the authority failed the gateway's running calls

- **Found by:** a model-run test of [the repeated verification](connections-outlive-certificates.md), which caused it.
- **Symptom:** a planned rotation gave every busy connection an unknown outcome.
- **Cause:** the gateway closed the socket under a running commit.
- **Fix:** it asks callers to reconnect first (7a308e7).
- **Cost:** none recorded.
- **Test:** `TestRotationOfTheAuthorityFailsNoCall`.
