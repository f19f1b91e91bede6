# A standby's lost marker counted as a promotion

- **Found by:** a model-run tester, on real processes.
- **Symptom:** a standby lost every replica of its first range, which `perkv recover` rebuilt empty. Its applier exited 0 and said that `perkv promote` had taken over. `perkv status` named no cause.
- **Cause:** an absent marker was taken for a finished promotion.
- **Fix:** meta records the end of a restore before the marker is deleted. If it lacks that record, and the cluster has lost rows, the applier keeps reporting the loss, and `perkv promote` fails with it.
- **Kept:** `perkv backup` of such a cluster succeeds, because it is the way to save the remaining rows.
- **Test:** `TestStandbyThatLostItsMarkerIsNotPromoted`, which failed without the fix.
