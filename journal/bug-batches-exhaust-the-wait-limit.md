# Overlapping batches exhaust a store's wait limit (open)

- **Found by:** a model-run test of [the fix for overlapping batches](bug-overlapping-batches-livelock.md), on real processes.
- **Symptom:** with 3,000 callers of 8 contended keys each, most calls get `ErrOverloaded`, although a store admits 16,384 batches. If the callers
  retry without a pause, some seconds have no commit. A refused batch has no effect.
- **Cause:** each busy key of a batch waits in a request of its own, and a store admits 4,096 waits. The limit keeps the waiters below the
  transport's handler limit, so that the holders' prewrites still run. The cause of the seconds without a commit is not known.
- **Failed attempt:** admitting the first waiters of each key beyond the limit gained nothing.
- **Not tried:** one request that waits for several keys and can yield each of them.
- **Test:** `TestWaitLimitAdmitsOverlappingBatches`, an expected failure. It shows the refusal, but not the pauses.
