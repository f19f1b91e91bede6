# `cluster start` never started a removed node again

- **Found by:** a model's reading of the commands, and then tests on real processes.
- **Symptom:** a removed node never started again, even on an emptied directory.
- **Cause:** nothing cleared `is_removed` in `cluster.json`.
- **Fix:** an empty or absent data directory clears it. That missed
  [a node that was added again by hand](cluster-start-skips-a-re-added-node.md).
- **Cost:** deleting the directory of a removed node adds the node again at the next start.
- **Test:** `TestRemovedNodeStartsAgainOnAnEmptiedDirectory`.
