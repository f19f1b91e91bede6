# Feeds, backups and applications read an unfinished restore

- **Found by:** model-run tests of the change feed and of the backups, on real processes.
- **Symptom:** a feed on the target of a restore resolved states that the source never had, such as 98,979 of 200,000 wallets with debits but no
  credits. A continuous backup of that cluster stored 10,001 of 300,002 rows, and its restore exited 0. During the restore of a single backup,
  applications read and wrote the partial rows, which the manual mentioned.
- **Cause:** the protection of the ranges was known to gets and scans, but not to the read of changes. The restore of a single backup did not
  protect the ranges at all, so that it also worked in a cluster of version 1.
- **Fix:** every restore protects its ranges, and the second path is deleted. The read of changes passes the same check as gets and scans. It
  waits, and then gets `ErrSnapshotTooOld`, because the restore raises the safe point before it opens a range. A read of an empty interval is
  exempt: it returns no row, and the restore resolves its locks with one. A new request field for that was rejected, because the restore command
  of the previous release would have waited for ever on upgraded stores.
- **Cost:** the restore of a single backup needs a finalized cluster, which every new one is. A continuous backup of the target has a gap for
  the time of the restore, and then takes a base.
- **Test:** `TestUnfinishedRestoreShowsOnlyItsMarker`, `TestContinuousBackupOfTheTargetNeverHoldsAPartOfARestore`,
  `TestRestoreProtectsAndFinishesAnUnprotectedOneOfAnEarlierRelease`.
