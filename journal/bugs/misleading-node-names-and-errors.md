# A node had two numbers

- **Found:** by model-run tests of the operator's tools.
- **Symptom:** `cluster start` called a node `store-1` that `status` called store 4.
- **Cause:** the local name was printed without the id that meta allocates.
- **Fix:** `cluster start` and `cluster.json` give the id beside the name.
- **Cost:** the table of `cluster start` has one more column.
- **Test:** `TestClusterStartPrintsTheIDsOfTheStatus`.
