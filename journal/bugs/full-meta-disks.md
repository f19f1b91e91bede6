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
- **Limit:** without free space, the state cannot outgrow its padding, as with hundreds of new holds. A copy-on-write file system, or
  one without hard links, depends on the ballast.
- **Cost:** two padded files instead of one exact one. A store without free space also checkpoints after each quarter of a segment.
- **Test:** `TestMetaServesAndReportsWithoutFreeDiskSpace`.
