# Readers starved and then aborted TiKV commits

- **Found by:** a model-run test of the TiKV front end.
- **Symptom:** with 5 ms of delay and steady reads of its key, client-go retried a commit for 3 s and failed with
  "TxnLockNotFound".
- **Cause:** each reader pushed the lock past the commit timestamp that the client had just fetched, until the TTL ended.
- **Fix:** a refused commit restarts the TTL, and readers then wait instead of pushing, for twice the lock's age and at most
  1 s.
- **Cost:** such a reader waits for two round trips of the writer. A writer whose round trip exceeds 500 ms can still starve.
- **Test:** `TestCommitSucceedsAlthoughEachAttemptFollowsAReader`.
