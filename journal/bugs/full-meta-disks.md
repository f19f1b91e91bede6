# Full meta disks stopped all reads, and nothing reported them

- **Found by:** model-run tests of disks and of the operator's tools, which filled the disk of each meta member.
- **Symptom:** about 75 s later no timestamp was issued. `/health` was 200, and `status` listed no problem.
- **Cause:** the state file could not be replaced, so the log was never truncated and ran out of segments. Meta checked its free
  space only at its start, so it never released its ballast.
- **First fix:** checking every second releases the ballast and lists the member in `status`. A program that keeps filling the disk
  takes that space too.
- **Fix:** meta needs no new blocks. It pads the state file to at least 1.5 times its content and 64 KiB, overwrites the previous
  version in place, and exchanges the two through a hard link, so the name `state` always refers to a complete file. A log that cannot
  allocate a segment is truncated at once, and continues in recycled ones. `/health` is 503, and `perkv_member_is_disk_full` raises
  `PerkvDiskFull`.
- **Second fix:** without free space, a few hundred new holds outgrew that padding, and meta stopped. A member on a full disk now reports the size of its
  files. The leader rejects a new hold name with `ErrDiskFull` once the state would exceed three quarters of that size on itself, or on a member that
  the quorum needs. Renewals and deletions of holds continue. An open snapshot without a hold ends with the GC retention.
- **Its regression,** found by a model's review: on a disk that was only below its reserve, a burst of names made new holds, and so reads at a past timestamp, fail until the next checkpoint had
  extended the files, up to 30 s later. A full member whose state needs more padding now checkpoints every second (`TestMetaExtendsItsStateFileWhileAFullDiskHasSpace`).
  `OpenSnapshotAt` also continues without its hold, since the stores reject a read below the safe point.
- **A second cause,** found by that fix's test: 32 concurrent callers filled the last two log segments between two checks for a truncation, 250 ms apart. The
  record of a truncation needs space too, so the log stopped until space was freed. Each failure to allocate a segment now starts that check, on stores too.
  Pacing the holds by their bytes was tried first, and failed: every sync takes a block of 4 KiB, however small its entries are.
- **Limit:** the other quarter must hold what the leader cannot reject, such as new stores and fences. The leader learns of a full disk within about 2 s, and the padding
  dates from the last checkpoint. A copy-on-write file system, or one without hard links, depends on the ballast.
- **Cost:** two padded files instead of one exact one. A store without free space also checkpoints after each quarter of a segment.
- **Test:** `TestMetaServesAndReportsWithoutFreeDiskSpace`. `TestMetaRejectsNewHoldsBeforeItsStateOutgrowsAFullMajority` fails without either later fix. The simulated disk had let every `WriteAt` extend its file, and now rejects that.
