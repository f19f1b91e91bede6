# The stale locks of a follower blocked large transactions

- **Found by:** a model-run test of [the reservation of lock memory](large-transactions-starve.md), which caused it.
- **Symptom:** a follower that was cut off never granted the reservation of a large transaction.
- **Cause:** it kept its stale locks.
- **Fix:** a queue without progress for 5 s is skipped (6ebfee1).
- **Cost:** such a transaction waits those 5 s.
- **Test:** `TestLargeTransactionCommitsBesideTheStaleLocksOfAFollower`.
