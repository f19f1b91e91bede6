# The sequenced rows of earlier attempts kept aborting groups

- **Found by:** a load in virtual time with three sequenced inserts in each transfer, during the work on [overlap homes](../overlap-agreement.md).
- **Symptom:** after a few aborts, one home with all of the batches kept a p99 of 6 to 7 s instead of 0.17 s. Its groups failed with conflicts on rows.
- **Cause:** after an abort, a batch reserves and reads the rows that it has derived, in case one exists or is locked. On a busy counter those rows soon belong to other batches.
  1. The group locked them although the batch had derived others, and the stale read aborted it.
  2. The reservation aborted the group of another home that held the counter.
  3. Each such abort made all first rows suspect, so more batches read theirs.
- **Fix:** a group uses only the rows that it derives. A writer with reservations ignores those of the keys that it inserts. A failure that names its key makes at most that row suspect.
- **Cost:** none measured. A repeated transaction can insert a key that another writer has reserved, which then has a conflict.
- **Tests:** `TestGroupDoesNotLockTheRowOfAnEarlierAttempt` and `TestReservedRowDoesNotAbortTheGroupThatHoldsItsCounter`. The third change has no test of its own.
