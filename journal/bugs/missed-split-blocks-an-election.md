# A voter that had missed a split blocked the election of running voters

- **Found by:** the [restart search](../restart-search.md), seed 419 of `range-outage`, in 3 of 6 runs.
- **Symptom:** voter L of five misses a split, and X is a voter of the left range only. All stores crash, and all but X restart. The right range had no leader until X returned or was declared lost.
- **Cause:** L has no replica of the right range, and counted as unknown there for two reasons. A lost change might have replaced it with X. It also awaits X, so it
  [might have lost the split](old-disk-forgets-that-its-group-is-large.md) as a leader. With the local replica and one provisional voter, that was a majority. L gets no replica without a leader.
- **Fix:** [replaced voters have no quorum](../recorded-voters.md), so the first reason is gone once the cluster is finalized. The second says that L may have an old disk, so L now counts among the provisional voters, of which
  only a minority can be old. It had counted in addition to them, which allowed for three old disks of five.
- **Test:** `TestRunningVotersElectALeaderAlthoughOneHasMissedTheSplit`. It needs L to lag without a fence: two versions in which L was down passed before the fix.
- **Before the finalization:** the first reason remained, and hung the range if L had not restarted, since a restarted L describes the groups that its peers name. L now reports an empty log for a requested
  group of which it has neither a replica nor a tombstone. It has then acknowledged no change, so it is a lagging voter, whoever has replaced it. A replaced voter has a tombstone, and stays unknown. So does a store of 469ac2b4.
  `TestVoterThatNeverHadAReplicaDoesNotCountAsReplaced` fails without that. The scenario above did not show it in 8 runs, with or without a restart of L.
- **Cost:** none.
