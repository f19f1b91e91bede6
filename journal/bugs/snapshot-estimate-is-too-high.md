# Open: a full store refuses a snapshot that compresses much better than its replica

- **Found by:** a model's review of [the charge for staged snapshots](incompressible-snapshot-takes-the-reserve.md); a test in virtual time reproduced it.
- **Symptom:** a full, lagging store holds 2 MiB of random values. They are replaced by 1 MiB that compresses to almost nothing. The store refuses that
  snapshot, and stays full. No data is lost.
- **Cause:** the admission assumes that a snapshot compresses like the local replica.
- **Not tried:** admitting it and relying on the charge for its staged bytes. Snapshots that do not fit would then be sent again and again.
- **Cost:** none; nothing changed.
- **Test:** `TestCriticalFollowerTakesASnapshotThatCompressesBetterThanItsReplica` is an expected failure.
