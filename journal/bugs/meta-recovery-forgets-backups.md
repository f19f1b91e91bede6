# After a recovery of meta, a stopped backup or standby was no problem
- **Found:** by a model-run tester on real processes.
- **Symptom:** `status` listed no backup, no standby and no problem, and neither the report nor the guide named that loss.
- **Cause:** the witnesses' summary had neither record.
- **Fix:** it counts the backups, and tells whether a restore runs. `status` lists a problem until as many have reported or were unregistered. A placeholder restore record was rejected,
  because `promote` and `restore` decide from that record.
- **Test:** `TestStoppedBackupAndStandbyAreProblemsAfterARecoveryOfMeta`.
- **Cost:** up to 7 bytes of the summary.
