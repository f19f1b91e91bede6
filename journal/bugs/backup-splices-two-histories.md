# A backup and a standby joined two histories of one cluster

- **Found by:** a model-run tester, on real processes.
- **Symptom:** after every disk of the primary had returned to an image, the restore and the promoted standby had a lost credit beside later commits: a sum of 330
  against 300, with one window and no problem. A standby that was switched to a second backup after a recovery had the same.
- **Cause:** a position in the log was a cluster id and a timestamp, which name no history.
- **Fix:** meta answers each report with an attestation: the cursor, the epoch of meta, and the last incident that lost writes. The next report must present it, and
  fails if meta's record has gone back or such an incident has followed. The uploader presents it after each read of changes, renews it after each object, keeps it in the end record,
  and then leaves a gap that no audit fills. The leader checks before it proposes, so the check needs no gate, and also works on an image from before a finalization.
  A restore never changes its backup. The first version let `--change-target` do that, which would have kept the second trigger behind a flag that the error recommended.
- **Wrong first version:** it reported before each upload. A lost cluster then took the last second of commits with it, which the uploader had already read. A rerun of an
  earlier case on real processes showed that in 2 of 3 runs (`TestCommitThatTheBackupHasReadIsStoredAfterTheLossOfTheCluster`).
- **A relative, found by a review:** a cluster that returned to its images and to the previous release passed, because that leader ignores attestations. The attestation now has
  the cluster version, and such a leader after a finalization counts as a loss (`TestLeaderOfAnEarlierReleaseAfterAFinalizationChangesTheHistory`).
- **Test:** `TestClusterThatReturnsToAnImageCausesAGapAndANewBase`, `TestIncidentThatLosesWritesCausesOneGap`, `TestRepeatedRestoreRejectsAnotherBackupOfItsCluster`.
  `TestRestartOfEveryNodeCausesNoGap` and `TestRecoveryOfMetaCausesNoGapInABackup` check for false gaps.
- **Cost:** one more command of meta for each log object, and a request without a command for each read of changes. A backup that resumes after `--unregister` has a gap. A standby
  cannot move to another backup.
- **Not covered:** the objects that are stored between a loss and the report of its incident. [A loss of which meta has no evidence](backup-misses-a-loss-without-evidence.md) has its own check. [`peer_lost`](lost-peer-causes-no-gap.md) has its own entry.
