# A restarted store kept its garbage for an hour

- **Found by:** a model-run review of the storage engine.
- **Symptom:** after a restart, a large range that still had some writes did not collect its earlier garbage until that was an
  hour below the safe point. A replica that a snapshot created did the same.
- **Cause:** the counts of writes that make a pass due are only in memory.
- **Fix:** a loaded or received range counts every version as written at its last commit.
- **Rejected:** storing the counts changes the format of checkpoints and snapshots.
- **Cost:** one paced pass over each range that may have garbage, one retention after a restart.
- **Test:** `TestRestartedOrCopiedRangeCollectsItsEarlierGarbage`.
