# One full disk stopped writes if the others were nearly full

- **Found by:** a model's review of [the fix for full disks](full-store-disks.md).
- **Symptom:** with one full disk, and less than twice the reserve on the other two, writes got `ErrDiskFull`.
- **Cause:** that rule keeps the full store from falling behind, because it [may not fit a snapshot](lagging-store-stays-full.md).
  It applied whatever the range size.
- **First fix:** it applied only if the range size exceeds half of the reserve: by default, on disks below 10 GiB. On real disks of 300 MiB, of which
  one had 14 MiB less, with ranges of 7 MiB, deleting a third of the rows made the cluster healthy in 6 of 6 runs.
- **Failed attempt:** without the rule, and with ranges of 256 MiB, the smaller store stayed full and behind in 4 of 4 such runs. With it, in 0 of 4.
- **Fix:** the rule is removed, because a store now [discards a replica](../discarded-replicas.md) whose snapshot does not fit beside it.
- **Cost:** the first full store falls behind, and then needs snapshots or more space.
- **Tests:** `TestWritesContinueWithOneFullAndTwoLowDisks`, `TestWritesToLargeRangesContinueWithOneFullAndTwoLowDisks`.
