# A restore stalled on a range that refused its own probe

- **Found by:** a repeated measurement of the replay, in 2 of 10 runs, and by a model-run test of the command line.
- **Symptom:** the replay of a log stopped until `--retry-timeout`, with "the cluster serves no reads until `perkv restore` has loaded its backup".
- **Cause:** before a commit, the coordinator waits for each range that has lately had no leader, with a get. A protected range admitted the scans and
  loads of its restore, but no get other than the marker's. One moved replica was enough. No test had a fault in the cluster that a restore loads.
- **Fix:** every read of a restore is marked as such.
- **Test:** `TestReplayOutlastsTheFailureOfAStore` (10 of 10 runs fail without the fix), and `TestRestoreAndPromotionOutlastRandomFaultsOfTheirCluster`.
