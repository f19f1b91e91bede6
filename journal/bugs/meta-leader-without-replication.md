# A meta leader whose entries reached no follower stayed the leader

- **Found by:** a model's review of [the fix for stores](leader-without-replication-keeps-its-ranges.md).
- **Symptom:** with a proxy that blocked writes above 1,400 bytes from the meta leader to its peers, no transaction could start in 48 s.
- **Cause:** only stores sampled the progress of followers, on which the step-down depends.
- **Fix:** meta members sample it too. On real processes, meta served again after 7 to 12 s in 3 of 3 runs.
- **Cost:** as for stores: a stuck member resumes up to 3.5 s later, and the former leader refuses transfers for 5 min.
- **Second form:** a model-run test dropped all large packets of the leader. Its small entries committed, but new clients got no routes.
  The probes by which members compare their latency to the stores now carry 2 KiB, so the leadership moves (2 of 2 runs).
- **Tests:** `TestMetaLeaderWhoseEntriesReachNoFollowerStepsDown`, `TestMetaLeadershipLeavesAMemberThatLosesLargeFrames`.
- **Changed test:** `TestRetransmissionsToAStuckFollowerPause` took the larger probes for retransmissions. It now counts only frames from stores.
