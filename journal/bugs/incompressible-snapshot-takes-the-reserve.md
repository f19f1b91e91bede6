# An incompressible snapshot took the reserve of a full store

- **Found by:** a model-run test of [the admission by compressed size](full-store-refuses-snapshots-that-fit.md), on real processes.
- **Symptom:** compressible rows were replaced by fewer incompressible ones, and a full store went from 20 to 2.5 MiB free. In simulation, a
  critical store installed such snapshots until it had about a third of its space left.
- **Cause:** the store assumed that a snapshot compresses like its own replica. One that was smaller before compression counted as freeing space,
  so it could take what a compaction may, and was charged nothing.
- **Fix:** after each chunk, the limits of the admission apply to the staged bytes. A transfer ends at half of the remaining space. The bytes
  above the replaced tables, or above the estimate that was charged, count against the budget, together with those of the concurrent transfers.
  The installation spends them, and a failure returns them.
- **Result:** on real processes, a store with 10.5 MiB, ballast included, kept 5.1 to 5.7 MiB during the transfers, instead of 3.3 MiB.
- **Failed attempt:** leaving the first 16 KiB of each snapshot uncharged. Six small snapshots then overran the budget.
- **Cost:** a refused snapshot is sent again at each offer, up to the limit. A snapshot that took more than half of the remaining space is now refused
  even if its range needs it. The estimate also [refused a snapshot that compresses much better](snapshot-estimate-is-too-high.md) than the replica.
- **Test:** `TestIncompressibleSnapshotsStayWithinTheBudget`.
