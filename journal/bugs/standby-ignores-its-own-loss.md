# A standby that had lost rows was promoted with "no commit is lost"

- **Found by:** a model-run test of the operator's tools, on real processes.
- **Symptom:** `perkv recover` rebuilt one range of a standby from a survivor that lacked a step. The applier went on with a lag of 0.5 s. The promotion then
  fenced the intact primary, and exited 0 with half of a transfer.
- **Cause:** the marker, which records the progress, was in another range. Nothing compared it with the cluster's own losses.
- **Fix:** one check rejects a cluster with a range that was rebuilt since the restore began, or with an incident that loses writes. A restore passes it
  before it opens the ranges, the applier every 5 s, and a promotion before its first irreversible step, unless it has `--no-wait`. The evidence of a recovery is in
  the ranges, so it survives `recover meta`, and needs no new field in the marker. That command alone loses no row, and is no obstacle.
- **Limit:** `recover meta` from the stores forgets incidents.
- **Cost:** a recovery that has lost nothing also ends the standby or the restore. The applier requests the status every 5 s.
- **Test:** `TestRecoveredStandbyIsPromotedOnlyOnRequest`, `TestRestoreFailsAfterALossInItsCluster`, `TestPromotionThatCannotFinishChangesNeitherCluster`.
