# A full store refused a snapshot that compresses much better than its replica

- **Found by:** a model's review of [the charge for staged snapshots](incompressible-snapshot-takes-the-reserve.md); a test in virtual time reproduced it.
- **Symptom:** a full, lagging store holds 2 MiB of random values. They are replaced by 1 MiB that compresses to almost nothing. The store refuses that
  snapshot, and stays full. No data is lost.
- **Cause:** the admission assumes that a snapshot compresses like the local replica.
- **Fix:** if a snapshot that frees space, or that its range needs, seems too large, the store writes its first chunk of records to a table in memory, and
  scales that size. The charge for the staged bytes still ends a transfer that compresses worse later. This also covers a required snapshot of a
  range that the store lacks, which counted as incompressible.
- **Rejected, without an implementation:**
  - Relying on the charge alone: snapshots that do not fit would take half of the remaining space again and again.
  - The size of the sender's tables: it includes the old rows until the sender has compacted them.
- **Cost:** one sampled transfer runs at a time. After a failed one, the next waits for 1 s, or ten times its duration.
- **Limit:** a snapshot whose first 256 KiB compress much worse than the rest is still refused.
- **Test:** `TestCriticalFollowerTakesASnapshotThatCompressesBetterThanItsReplica` was an expected failure.
