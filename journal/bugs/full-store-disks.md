# Full disks refused deletes, stopped stores and never recovered

- **Found by:** model-run tests of disk faults and of histories under faults. The blocked stop was found by reading.
- **Symptoms and causes:**

  | Symptom | Cause |
  | --- | --- |
  | With disks of unequal size, writes and deletes failed for good. | Only the leader checked its disk, and leaders moved to the one with space. Followers wrote to the last byte. |
  | With one full disk, some writes got `ErrDiskFull`. | The same check, before the leader had moved. |
  | Deleting many rows left the disks at 0 bytes for good. | Deletes took the space that GC and compactions need. Tables were larger than the reserve of a small disk. |
  | Beside a program that takes all space, deletes failed after 30 s, and a store could not restart. | The ballast was released at once, to that program. A failed flush refused every write. |
  | A value of 4 MiB, or a manifest record, stopped a full store. | `ENOSPC` was fatal for the log and the manifest. |
  | A restore into disks of 150 MiB stopped every store. | Concurrent loads of 4 MiB were all admitted before any took space. |
  | Without inodes, a leader refused all writes and looked healthy. | Only bytes were checked. |
  | A store might not stop. | A write waited for a flush, and the engine closes only after its writers. |

- **Fix:** [docs/storage.md](../../docs/internals/storage.md#full-disks) has the rules: disk states in the Raft heartbeats, a budget for a full
  disk, a ballast that is spent write by write, and a log and tables that scale with the reserve. A node that runs out of space
  anyway reopens until it succeeds, and first deletes the files that the failed attempt left.
- **Failed attempts:**
  - A fixed lower threshold for deletes: it refuses them all while another program holds the free space.
  - Followers that decide to drop appends: an uninitialized replica does not know its voters, and took every entry of a new range.
  - Counting entries when they are applied: the backlogs of all ranges arrive together, and overran the budget before any was applied.
  - Refusing writes only when a majority is full: of three equal disks, the first full one was left behind, and its range of 256 MiB
    never fitted as a snapshot.
  - Forgetting recent entries at each check of the disk: those that a stalled engine had not applied were counted nowhere.
  - Admitting snapshots by their announced size: it is uncompressed, and several arrive between two checks. Their writes now check the disk.
- **Cost:** on a full disk, deletes come in rounds of one GC retention, and a lagging store may need snapshots. Writes stop up to
  one reserve earlier on the other disks. A store reads its disk usage ten times a second. Disks below 20 GiB have a shorter
  log and about 640 tables. The heartbeat has a new field.
- **Remaining:** the fix breaks one promise. [A lagging store](lagging-store-stays-full.md) and [one full disk](one-full-disk-stops-writes.md) have their own entries.
  - Deletes on full disks fail once they have taken about half of the reserve, until GC has run. No fix can remove the limit: until the safe
    point passes a delete, snapshots must read the old row, so nothing may be freed, and the delete's key and timestamp must be durable.
    Each delete thus takes space, and the free space is finite. Reserving that space with each row would not suffice: the delete of an absent key
    must be recorded too, for write conflicts and for its commit token, and a hold can keep the safe point back while any number of them arrive.
    Only the size of the limit is a choice. Without the refusal, the expected
    failure `TestDeletesContinueOnFullDisksBeforeGC` passed, but a range became unavailable in
    `TestFullFollowersStopWritesAndDeletesFreeTheirSpace` (one run of each).
- **Test:** `TestFullFollowersStopWritesAndDeletesFreeTheirSpace`, `TestOneFullFollowerKeepsItsReserveAndCatchesUp`,
  `TestConcurrentLargeWritesLeaveRoomForDeletes`, `TestDiskThatRefusesFilesCountsAsFull`, `TestNodesWaitForDiskSpaceInsteadOfExiting`,
  `TestBallastServesWritesAndRestartsWhileAnotherProgramTakesAllSpace`, `TestDiskWithoutInodesIsFullUntilSomeAreFreed`,
  `TestWriteThatFindsNoSpaceWaits`, `TestBeginCloseEndsAWriteThatWaitsForDiskSpace`, `TestOpenOnFullDiskDeletesLeftoversAndAddsNoFile`,
  `TestFullDiskCollectsAndCompactsASmallPartOfARange`. The simulation accepted every exit for lack of space; it now accepts only
  the refusal to create a new data directory.
- **Changed tests:** two tests of package `datadir` required that the whole ballast be deleted on a full disk, which was a cause.
  `TestST5FullDiskDelaysFlushWithoutFailure` required that a failed flush refuse all writes, which was another.
