# One full disk stopped writes if the others were nearly full (partly open)

- **Found by:** a model's review of [the fix for full disks](full-store-disks.md).
- **Symptom:** with one full disk, and less than twice the reserve on the other two, writes got `ErrDiskFull`.
- **Cause:** that rule keeps the full store from falling behind, because it [may not fit a snapshot](lagging-store-stays-full.md).
  It applied whatever the range size.
- **Fix:** it applies only if the range size exceeds half of the reserve: by default, on disks below 10 GiB. On real disks of 300 MiB, of which
  one had 14 MiB less, with ranges of 7 MiB, deleting a third of the rows made the cluster healthy in 6 of 6 runs.
- **Failed attempt:** without the rule, and with ranges of 256 MiB, the smaller store stayed full and behind in 4 of 4 such runs. With it, in 0 of 4.
- **Why the rest stays open:** each write that the two low disks take is one that the full disk cannot. It can catch up only by a snapshot beside its old
  replica, and the rule applies just where that may not fit. So either writes stop one reserve early, or the range can lose a copy until an operator
  adds space. Both are avoided only if a store [deletes its replica first](lagging-store-stays-full.md).
- **Cost:** the first full store falls behind, and then needs snapshots or more space.
- **Tests:** `TestWritesContinueWithOneFullAndTwoLowDisks`. `TestWritesToLargeRangesContinueWithOneFullAndTwoLowDisks` is the expected failure.
