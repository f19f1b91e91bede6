# A range that fitted only compressed was never repaired

- **Found by:** a model-run test of [the space limit for copies](copies-fill-disks.md), which introduced the bug. No release has it.
- **Symptom:** a range with 240 MiB of rows, 35 MiB on disk, stayed at two replicas beside an empty store with 247 MiB free. `node remove` and
  `range move` were refused too.
- **Cause:** the limit compared a range's uncompressed size with disk bytes.
- **Fix:** a leader reports each range's disk size: its part of the tables plus the store's unflushed writes, and at most the uncompressed size.
  It estimates that with the uncompressed size, and every minute. The planner, the removal check and `range move` use it. One compression ratio
  for the cluster would need no report, but would let an incompressible range fill its target.
- **Cost:** two proto fields, and reads of index blocks for each estimate. The estimate includes garbage until its compaction.
- **Tests:** `TestRangeThatFitsOnlyCompressedIsCopied`, `TestCopiesCountTheDiskSizeOfEachRange`.
