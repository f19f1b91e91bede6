# A writer kept waiting for a lock on a former leader

- **Found by:** a model-run test of leader transfers.
- **Symptom:** a prewrite waited until its deadline and reported a conflict, instead of being redirected to the new leader.
- **Cause:** only a change of the lock woke its waiters, and a follower defers those changes.
- **Fix:** the loss of leadership wakes the waiters of every lock, and a waiter checks the leadership after it has registered.
- **Cost:** one pass over a range's locks when its leader steps down.
- **Test:** `TestWriterDoesNotWaitForALockOnAFormerLeader`.
