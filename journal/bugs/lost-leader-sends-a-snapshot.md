# A lost leader that still ran lost a commit through a voter without a replica

- **Found by:** reading, and then a test and the [restart search](../restart-search.md). The guarantees require that a lost node is stopped, so this is outside them.
- **Symptom:** voter E of five had missed the split that created the range. The leader A was declared lost while it ran. B acknowledged an entry, and restarted on an old disk. A then sent E a snapshot and committed
  the entry, and B, C and D elected a leader without it.
- **Cause:** B needs promises beside a lost voter, but E had no replica in which to keep a term, and so was exempt. That exemption had already caused
  [two](learner-blocks-a-declared-range.md) [hangs](voter-misses-a-split-and-loses-its-parent.md) where it did not apply.
- **Fix:** the request names E's replica id, and E creates an uninitialized replica, as it does for a vote request. A later snapshot or split keeps its term. A replica id below E's tombstone counts as promised, since it supports no leader
  again. Both exemptions are deleted. Beside an awaited voter nothing changes: the promise of a voter without a large membership would not count there.
- **Rejected:** creating the replica with a pre-vote, which the previous release would understand. Its receiver would take it for a campaign.
- **Test:** `TestLostLeaderCompletesNoQuorumWithAVoterThatHadNoReplica` lost the commit in 3 of 3 runs before the fix. The new kind `range-missed-split`, with `-running-lost-stores`, failed 9 of 80 seeds with five voters before it, and none of 200 after it.
  Its first two versions found nothing in 110 seeds. Meta had moved the lagging replicas, or the voter, which got no Raft message, kept its replica of the left range, which blocked the snapshot.
- **Cost:** two round trips and a sync on such a voter. A store of 469ac2b4 ignores the field, so during an upgrade the range waits in that state until that store is upgraded, or a voter that has not restarted campaigns.
