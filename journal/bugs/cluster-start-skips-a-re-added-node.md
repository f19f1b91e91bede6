# `cluster start` skipped a removed node that was added again

- **Found by:** a model-run test of [the earlier fix](removed-node-never-starts-again.md).
- **Symptom:** a removed store was added again with its `command`. `cluster start` then left it down, with its replicas.
- **Cause:** only an empty directory cleared `is_removed`.
- **Fix:** `cluster.json` has the registration token of the removed directory, and any other clears `is_removed` (bb0fbf5).
- **Cost:** one more field in `cluster.json`.
- **Test:** `TestRemovedNodeThatWasAddedWithItsCommandStartsAgain`.
