# A backup missed a loss of which meta had no evidence

- **Found by:** a model's review of [the attestation](backup-splices-two-histories.md), and then shown in virtual time.
- **Symptom:** the stores returned to an image that was newer than their last log positions in meta. The backup continued without a gap, and restored a lost credit beside later commits: a sum of 330 against 300.
- **Cause:** only meta attested the history, and meta had kept its disk.
- **Fix:** the backup's own content is evidence too. A return to an image loses the newest commits first. The uploader keeps the 8 newest keys of its log with checksums of their values, also in the end record. After each
  read of changes, and when it starts or stops, it reads them at its cursor. A difference starts a new history, as a failed attestation does.
- **Options:** a look-up of the newest version in the feed would also notice a write of an equal value, but GC passes that version in an idle cluster. A key for each range would cover old disks on only some ranges, at
  one read for each range and poll. Those are faulty disks on every holder of a commit, which the fault model excludes.
- **What needed care:** the end record can lag the log by an object, whose writes would then look like a loss. A resuming uploader reads the objects in between.
- **Not covered:** a loss that leaves those 8 keys unchanged, or of commits that only the first base has, if meta has no evidence of it either.
- **Cost:** one read of up to 8 keys for each poll that has changes, so at most 10 a second.
- **Test:** `TestStoresThatReturnToAnImageCauseAGapAndANewBase`, and `TestOutdatedEndRecordCausesNoGap` for a false gap.
