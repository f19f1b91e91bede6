# A full store stays full after deletes

- **Found by:** tests of full disks, in 2 of 29 and 3 of 240 runs.
- **Symptom:** a store that had filled its disk and fallen behind stayed full after the rows were deleted. The others served.
- **Causes:** such a store gets no entries, so it learns of deletes only from snapshots. Each of these reproduces the symptom:
  - A leader sent no snapshot while its log still had the missing entries.
  - The store spent its budget on snapshots that freed nothing, and then took only those that halved a replica.
  - Prewritten values did not count in a replica's size, so it refused even an empty snapshot of rows whose commit it had missed.
- **Fix:** leaders offer a snapshot every 5 s. Unless the range needs it, the store takes one only if its replica, with its locks, is
  larger by a sixteenth. See also [the blocked GC](gc-waits-for-compaction.md).
- **Cost:** a snapshot's start has a new field.
- **Snapshots that do not fit:** old tables are freed only after a snapshot and a compaction have been written beside them. After a third of the rows was deleted, a real store of 200 MiB
  stayed full in 1 of 6 runs. No atomic replacement can fit in general, so the store now [discards its replica first](../discarded-replicas.md). These had failed:
  - Admitting a snapshot with less than twice its size available: in the test it has 600 KB, and the disk 503 KB.
  - [Sampling the snapshot's compression](snapshot-estimate-is-too-high.md): that test's rows are random.
  - Excising a range from the tables would need no space, but creates virtual tables, with which the repair of damaged tables is untested.
- **Tests:** `TestPartialDeletesOfALargeRangeFreeACriticalFollower`, `TestDeletesFreeACriticalFollowerWhoseEntriesAreRetained`, `TestDeletesFreeACriticalFollowerThatMissedTheCommit`,
  `TestCriticalFollowerTakesOnlySnapshotsThatFreeSpace`. `TestOneFullFollowerFreesItsSpaceAfterDeletes` and
  `TestConcurrentLargeWritesLeaveRoomForDeletes` passed 212 and 200 runs after
  [level 0 was limited](level-0-exceeds-reserve.md), and are no longer expected failures.
