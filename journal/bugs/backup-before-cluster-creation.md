# A backup of a time before the cluster's creation succeeded

- **Found by:** a model-run test of the operator's procedures.
- **Symptom:** `backup --at` with a mistyped year wrote a valid backup of 0 rows.
- **Cause:** only the safe point bounded the timestamp, and it is 0 for the first retention period.
- **Fix:** meta keeps the oracle's first bound, which gives the time of the creation. `backup --at` refuses an earlier one.
- **Missed at first:** 68fe341 did not record that time. Its clusters now use the oldest timestamp in meta's state. That can follow some commits, so an
  earlier `--at` is refused only if its snapshot has no row. That also admits the first commits of a cluster whose first bound was replayed from the old log,
  which were refused because 68fe341 kept its bound further ahead of the clock.
- **Cost:** such a cluster refuses the empty backup of a time between its creation and its first row.
- **Test:** `TestBackupBeforeTheClusterCreationIsRefused`, `TestReleasedClusterHasACreationTimeBeforeItsFirstGCRound`,
  `TestClusterOfDataFormat1HasACreationTime`.
