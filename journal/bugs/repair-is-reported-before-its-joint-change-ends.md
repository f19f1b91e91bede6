# Status reported a repair as complete before its joint change had ended

- **Found by:** repetition of `TestLostStoresAreReplicatedAgainOneAfterAnother`, which failed in 4 of 12 runs.
- **Symptom:** `status` showed no under-replicated range, a further store stopped, and a range was unavailable until that store returned.
- **Cause:** the directory counted only the incoming voters. A joint membership also needs a quorum of the outgoing ones, which include the lost store.
  The [barrier before the end of a joint change](../recorded-voters.md) made that state last tens of milliseconds.
- **Fix:** a range counts as under-replicated while one of its outgoing voters is down.
- **Cost:** none.
- **Test:** that scenario, and `TestRepairIsIncompleteUntilItsJointChangeEnds`.
