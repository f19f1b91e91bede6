# A move onto a waiting store suspended a second voter of five

- **Found by:** the [restart search](../restart-search.md), in one of its first 213 outage schedules.
- **Symptom:** the voters R and X of five crashed together with the spare store N, and X stayed down. The range served. A move to N succeeded, and at the next change the range
  lost its leader until X returned.
- **Cause:** [the check of a promotion](drain-onto-a-waiting-store.md) discounted only the learner, so R completed the live quorum. But R, N and X were then a majority. Once R
  queried N again, each took the other's response as provisional, and both were suspended.
- **Fix:** a leader rejects a change after which the waiting voters and those that they await are a majority, unless the others have a quorum.
- **Rejected:** never suspending a replica again once it has its promises. That is probably safe, but changes a safety rule for a gain in availability.
- **Wrong guess:** that R is suspended at the promotion. It needs a new query, so the first three versions of the test passed without the fix.
- **Test:** `TestMoveOntoAWaitingStoreSuspendsNoRestartedVoter` failed in 8 of 8 runs without the fix.
- **Cost:** such a move waits until X returns or is replaced. The repair of X itself is not rejected.
