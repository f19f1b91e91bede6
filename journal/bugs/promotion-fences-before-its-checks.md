# A promotion fenced the primary before it knew that it could finish

- **Found by:** model-run tests of the backups and of the disaster procedures, on real processes.
- **Symptom:** `promote --source-endpoints` on a restored copy fenced the primary for ever, and exited 0 without the primary's later commits. On a
  standby behind a gap, or with full disks, it fenced and then failed, which left no writable cluster. After `recover meta`, a promoted cluster called itself "not a
  standby", and could not fence its returning primary.
- **Cause:** the fence was the first step. "Promoted" was concluded from the record of a finished restore, which a restored copy also has, and
  which `recover meta` loses.
- **Fix:** the lineage decides whether a cluster without a marker was promoted. Before the fence, the command reads every range of both clusters,
  writes the marker once, rejects a standby that has a full disk or [has lost rows](standby-ignores-its-own-loss.md), and rehearses the rest: the standby must reach the primary's present timestamp, and accept an
  administrator's request. A list of known obstacles (a gap, a silent applier) was rejected, because it misses a gap that the applier has not
  reached yet, and a stopped backup. Saving the record of the restore on the witnesses was rejected too: their summary has 512 bytes, and one that
  exceeds them is not saved at all.
- **Limit:** a backup or an applier that stops between the rehearsal and the fence still makes the command fail behind the fence. Its restart and a
  repetition finish the promotion. After `recover meta` from the stores, the command cannot print the promotion's timestamp again, and says so.
- **Cost:** a promotion with a fence waits for the applier twice. The first wait is no outage, and shortens the second.
- **Test:** `TestPromotionThatCannotFinishChangesNeitherCluster`, `TestRestoredCopyIsNotPromoted`, `TestPromotedClusterFencesItsSourceAfterARecoveryOfMeta`,
  `TestOneFullStoreOfTheStandbyPreventsTheFence`.
