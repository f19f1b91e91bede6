# Deletes failed when another program filled the disks under load

- **Found by:** a model-run test on real processes, in which another program takes all space right after a burst of writes.
- **Symptom:** a delete got `ErrDiskFull` and the advice to wait for GC. The original case failed once, and in none of 26 further runs on busy
  cores. With a program that takes the space in one `fallocate`, 6 of 12 runs failed on disks of 256 MiB, and 4 of 4 on one of 22 GiB. The
  [limit on level 0](level-0-exceeds-reserve.md) is not the cause: 7 of 20 runs failed before it, and 2 of 20 after it.
- **Causes:**
  - The unflushed writes could exceed the ballast: 7 MB against 6.4 MiB, and 480 MB against 128 MiB. Their flush then never fitted, so
    the log was never truncated, and the store stayed exhausted until the other program returned space.
  - A store was also exhausted for a moment: a running flush counted both as unflushed and as used, and so does a recent burst of entries.
- **Fix:** the ballast grows with the unflushed writes. On a disk below 20 GiB, where they can outgrow it between two checks, the memtables
  together are smaller than the ballast. The output of a running flush counts once. A range answers a delete with a retryable error
  during the first 5 s of an exhaustion.
- **Result:** with the `fallocate`, 24 of 24 runs passed on 256 MiB, and 5 of 5 on 22 GiB.
- **Rejected:** a fixed ballast for six memtables, which would take 2 GiB from every idle store.
- **Cost:** under load the ballast is larger by the unflushed bytes, until a minute later. On a disk below 20 GiB a memtable is at most
  1/320 of the disk, so flushes are more frequent; not measured. A delete that must fail gets `ErrDiskFull` up to 5 s later.
- **Related:** [a crash lost the growth](crash-loses-ballast-surplus.md).
- **Tests:** `TestBallastCoversLargePendingWrites`, `TestUnflushedWritesFitIntoTheBallast`, `TestOutputOfARunningFlushDoesNotCountAsUnwritten`,
  `TestDeleteOutlastsATransientExhaustion`.
