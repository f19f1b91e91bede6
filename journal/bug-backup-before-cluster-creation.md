# A backup of a time before the cluster's creation succeeded

- **Found by:** a model-run test of the operator's procedures.
- **Symptom:** `backup --at` with a mistyped year wrote a valid backup of 0 rows.
- **Cause:** only the safe point bounded the timestamp, and it is 0 for the first retention period.
- **Fix:** meta keeps the oracle's first bound, which gives the time of the creation. `backup --at` refuses an earlier one.
- **Limit:** a cluster that 68fe341 created may lack that time, and is then covered from its first GC round.
- **Test:** `TestBackupBeforeTheClusterCreationIsRefused`.
