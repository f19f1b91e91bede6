# Another single backup finished an interrupted restore

- **Found by:** a model-run tester, on real processes.
- **Symptom:** the restore of Monday's backup was interrupted after its comparison. `perkv restore` of Tuesday's then exited 0 with Monday's data.
- **Cause:** single backups have no id. Only the load of the base compared their timestamps, and a later stage skips that load.
- **Fix:** the check of the task compares the timestamp in every stage. A standby is exempt if its backup has become continuous, because it outlasts its first base.
- **Cost:** such a restore cannot be finished once a continuous backup has adopted its base and let it expire.
- **Test:** `TestRepeatedRestoreOfASingleBackupRejectsAnother`, which failed without the fix.
