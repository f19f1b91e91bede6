# A full store stays full after deletes (partly open)

- **Found by:** tests of full disks, in 2 of 29 and 3 of 240 runs.
- **Symptom:** a store that had filled its disk and fallen behind stayed full after the rows were deleted. The others served.
- **Causes:** such a store gets no entries, so it learns of deletes only from snapshots. Each of these reproduces the symptom:
  - A leader sent no snapshot while its log still had the missing entries.
  - The store spent its budget on snapshots that freed nothing, and then took only those that halved a replica.
  - Prewritten values did not count in a replica's size, so it refused even an empty snapshot of rows whose commit it had missed.
- **Fix:** leaders offer a snapshot every 5 s. Unless the range needs it, the store takes one only if its replica, with its locks, is
  larger by a sixteenth. See also [the blocked GC](gc-waits-for-compaction.md).
- **Cost:** a snapshot's start has a new field.
- **Still open:** old tables are freed only after a snapshot and a compaction have been written beside them.
  - After a third of the rows was deleted, a real store of 200 MiB stayed full in 1 of 6 runs (2 of 6 before the fix).
    `TestPartialDeletesOfALargeRangeFreeACriticalFollower` is the expected failure.
  - Admitting a snapshot with less than twice its size available did not help: in that test it has 600 KB, and the disk 503 KB.
  - [Sampling the snapshot's compression](snapshot-estimate-is-too-high.md) does not help either: that test's rows are random.
  - No atomic replacement can fit in general: the rows that the store has missed must be on its disk before the old ones may go, and it may
    have missed any amount. Staging only the difference to the local replica has the same bound.
  - The store must therefore delete its replica first. That was designed, and not built. It needs proof that a quorum of the other voters holds
    everything that this one has acknowledged, and the proof must survive their own deletions: a second voter that fills up could
    delete its replica before the leader, or the next leader, has learnt of the first. One disk would then hold the only copy. The present bug
    loses nothing, is reported by `status`, and ends with more space.
  - Excising a range from the tables would need no space, but creates virtual tables, with which the repair of damaged tables is untested.
- **Tests:** `TestDeletesFreeACriticalFollowerWhoseEntriesAreRetained`, `TestDeletesFreeACriticalFollowerThatMissedTheCommit`,
  `TestCriticalFollowerTakesOnlySnapshotsThatFreeSpace`. `TestOneFullFollowerFreesItsSpaceAfterDeletes` and
  `TestConcurrentLargeWritesLeaveRoomForDeletes` passed 212 and 200 runs after
  [level 0 was limited](level-0-exceeds-reserve.md), and are no longer expected failures.
