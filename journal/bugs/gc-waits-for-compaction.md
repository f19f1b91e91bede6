# GC waited for a compaction that could not fit

- **Found by:** a model-run test of full disks on real processes.
- **Symptom:** three disks of 300 MiB were filled, and every row was deleted. In 4 of 7 runs a store stayed full, and in 2 writes stayed refused.
- **Cause:** one goroutine ran each range's pass and then its compaction. Pebble repeats an automatic compaction that finds no space before
  any manual one, so later ranges got no pass, and the tombstones that would shrink that compaction were never written.
- **Fix:** GC waits for a compaction for at most 20 s. It then runs the other passes, and flushes their tombstones. Writes resumed in 8 of 8 runs.
- **Failed attempts:**
  - Cancelling a manual compaction after two failures of others left a store full in 5 of 20 runs, with GC still in a compaction.
  - Passes that never wait: with small rows, a store stayed full in `TestFullFollowersStopWritesAndDeletesFreeTheirSpace` in 17 of 18 runs.
- **Remaining:** in 3 of the 8 runs a store was still full after 60 s. That had [other causes](level-0-exceeds-reserve.md).
- **Cost:** passes can run beside a compaction, and add a flush. Not measured.
- **Test:** `TestBlockedCompactionDoesNotStopGC`.
