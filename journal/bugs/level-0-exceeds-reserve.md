# Level 0 grew until its compaction did not fit on a full disk

- **Found by:** a model-run test of full disks on real processes.
- **Symptom:** three disks of 300 MiB were filled, and every row was deleted. After [the first fix](gc-waits-for-compaction.md), a store
  was still full after 60 s in 4 of 22 runs.
- **Causes**, from Pebble's tables and compaction events:
  - Pebble compacts level 0 at four sublevels or 500 tables, whatever its size. Ascending keys add no sublevel, so 231 of 266 MiB were in
    level 0. Tombstones then overlapped those tables, and compactions of 34 to 101 MiB failed repeatedly in a reserve of 15 MiB.
  - After a failure, the creation of every table waited 500 ms, also in a flush. A flush of tombstones could have 60 tables.
- **Fix:** on a disk below 20 GiB, level 0 is compacted once its tables can fill a quarter of the reserve. A failure delays only the first
  table of the next flush or compaction, whichever has failed.
- **Result:** all stores recovered in 8 of 8 runs, within 6 s of the last delete. So they did in 8 of 8 with the limit alone.
- **Cost:** more compactions on small disks. The disks were full 14 to 16 s after the start, instead of 11 to 12 s, under varying other load.
- **Larger disks** keep Pebble's limit of 500 tables. One of 22 GiB with 4 GiB of ascending keys recovered within 17 s after half of the rows
  were deleted, in 2 of 2 runs. Its largest compaction read 389 MB.
- **Tests:** `TestDeletesOfAscendingKeysFreeAFullDisk`, `TestFailedCompactionDelaysOnlyTheStartOfTheNext`.
