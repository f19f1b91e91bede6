# An old disk beside an unapplied membership change lost a commit

- **Found by:** a model-run tester, on real processes, during a change from three replicas to five.
- **Symptom:** the leader committed the promotion of the fifth voter with two followers, and then a write with one of them and the new voter. That follower returned on an old
  disk, got promises from the two other voters of four, and elected a leader without the write. No incident was reported.
- **Cause:** responses named only applied memberships. The promising voter had the promotion in its log, but not its commit index.
- **Fix:** a log end lists its unapplied memberships. While a known voter has not responded, such a membership suspends the replica if it has an awaited voter,
  or a majority that has not responded. The local log counts too, and a candidate must have responded.
- **Relative:** reading found the same loss with three voters and no promise. The awaited store was a voter only in the unapplied joint membership, and the former leader had a fence.
- **What the first fix missed:** a model-run review lost two more commits at the promotion of a fifth voter, on real processes. Five voters allow two faulty disks, so the response of the leader that had applied the
  promotion proved nothing, and a fence spared the wait for the new voter beside a lost leader. A large unapplied membership now makes its promoted learner required, and suspends the replica while any of its voters is awaited.
  That learner reports its log end even if it has not learnt of its promotion. Its floor then hung the group, since a learner cannot be elected, so the others now copy its entries.
  All four forms of `TestTwoFaultyDisksWaitForAnUnappliedFifthVoter` lost the commit in 10 of 10 runs before.
  The review then lost it again with the promotion only in the restarted store's own log, which now counts too (`TestOldDiskWaitsForTheFifthVoterThatOnlyItsLogPromotes`).
- **Since then,** [an assumed fifth voter](../recorded-voters.md) has replaced the rule that requires a promoted learner. The same tests cover it.
- **Test:** `TestOldDiskBesideAnUnknownFifthVoterLosesNoCommit` and `TestOldDiskWaitsForTheVoterOfAnUnappliedMembership` fail without the fix.
  `TestPromisesOfAnOutdatedMembershipLoseNoCommit`, a replacement among five, did in 3 of 30 runs.
- **Cost:** a start reads the uncommitted entries of each log. See [the options and the longer waits](../changing-voters-and-restarts.md). A store of the previous release lists no such membership,
  so the fix is complete once all stores are upgraded.
