# `cluster start` killed the cluster whose repair it advised

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** after a crash and the loss of one store's directory, the start timed out, pointed to `perkv status`, and killed every node.
- **Cause:** every failure undid the start, although some states end only with a command to the running cluster.
- **Fix:** a timeout leaves the nodes of an existing cluster running, and says so.
- **Cost:** such a start needs `cluster stop` to clean up.
- **Test:** `TestRestartThatTimesOutLeavesTheNodesForTheRepair`.
