# Concurrent `DeleteRange` calls aborted each other

- **Found by:** the work on [a deletion beside writes](delete-range-never-ends.md).
- **Symptom:** with ten abandoned attempts on one span, 20,000 rows took 15 to 30 s.
- **Cause:** the attempts aborted each other.
- **Fix:** they take turns (7a308e7), and it takes about 1 s on real processes.
- **Cost:** deletions of one span wait for each other.
- **Test:** `TestConcurrentDeletionsOfOneSpanDoNotAbortEachOther`.
