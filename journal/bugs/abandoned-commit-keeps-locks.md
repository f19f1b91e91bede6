# A commit past its deadline kept its locks for 3 s

- **Found by:** a model-run test that paused every meta member for 1.5 s and then killed the leader.
- **Symptom:** in 7 of 12 rounds, batches ended up to 2.9 s after the kill, although timestamps had returned after about 0.8 s.
- **Cause:** a store gives a batch's commit one to two seconds. When that ended without a commit timestamp, the coordinator left the
  locks behind, with the TTL of 3 s that its keep-alives had reached. The batch's client and the keys' other writers waited for that TTL.
  A client's `Commit` past its deadline did the same.
- **Fix:** after an unknown outcome, the coordinator has the primary's leader decide the transaction in the background, as
  `ResolveCommit` does, and then resolves the locks.
- **Cost:** a commit that is still in flight at its deadline can lose to that rollback. `Close` waits up to 1 s for this work.
- **Test:** `TestBatchesResumeAfterAMetaLeaderCrashThatFollowsAStall`, `TestCommitPastItsDeadlineReleasesItsLocksBeforeTheirTTL`.
