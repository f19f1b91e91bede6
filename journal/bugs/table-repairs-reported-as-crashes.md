# `status` reported table repairs as crashes

- **Found by:** a model-run test of repeated table repairs on real processes.
- **Symptom:** after three repairs, `status` said that the store had crashed, and advised a check of its memory. The process had kept running.
- **Cause:** a store reopens for each repair and registers again, which meta cannot tell from a crash.
- **Fix:** the problem names both causes, and the disk. It stays a problem, since each reopening interrupts the store, and repeated damage needs an operator.
- **Cost:** none.
- **Test:** `TestStatusNamesTheDiskAfterRepeatedTableRepairs`, which failed without the fix.
