# An old disk beside an unapplied membership change lost a commit

- **Found by:** a model-run tester, on real processes, during a change from three replicas to five.
- **Symptom:** the leader committed the promotion of the fifth voter with two followers, and then a write with one of them and the new voter. That follower returned on an old
  disk, got promises from the two other voters of four, and elected a leader without the write. No incident was reported.
- **Cause:** responses named only applied memberships. The promising voter had the promotion in its log, but not its commit index.
- **Fix:** a log end lists its unapplied memberships. While a known voter has not responded, such a membership suspends the replica if it has an awaited voter,
  or a majority that has not responded. The local log counts too, and a candidate must have responded.
- **Relative:** reading found the same loss with three voters and no promise. The awaited store was a voter only in the unapplied joint membership, and the former leader had a fence.
- **Test:** `TestOldDiskBesideAnUnknownFifthVoterLosesNoCommit` and `TestOldDiskWaitsForTheVoterOfAnUnappliedMembership` fail without the fix.
  `TestPromisesOfAnOutdatedMembershipLoseNoCommit`, a replacement among five, did in 3 of 30 runs.
- **Cost:** a start reads the uncommitted entries of each log. See [the options and the longer waits](../changing-voters-and-restarts.md). A store of the previous release lists no such membership,
  so the fix is complete once all stores are upgraded.
