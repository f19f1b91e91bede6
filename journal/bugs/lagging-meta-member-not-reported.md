# The status missed a meta member that took no entries

- **Found by:** a model-run test of the operator's tools on real processes.
- **Symptom:** one follower could open no connections, or lost large packets. `status` had no problem, so the operator could restart the
  other follower, which stopped all transactions. `node remove` of that healthy follower was accepted, and could not finish.
- **Cause:** a member counted as live if it answered a probe.
- **Fix:** the status and the check of a removal also use the leader's view of Raft: unreachable peers and stuck followers.
  The gauge `perkv_meta_lagging_members` and the alert `PerkvMetaMembersLagging` have the same source. If the leader then lacks its witnesses too,
  `perkv_meta_is_leader` is 0, which raises `PerkvNoMetaLeader`.
- **Remaining:** the member's own `/health` may be 200, since only the leader knows that it lags.
- **Cost:** none.
- **Tests:** `TestMetaMemberThatTakesNoEntriesIsReported`, `TestOneStoreIsNoQuorumOfWitnesses`.
