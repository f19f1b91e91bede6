# A meta leader kept leading when it was cut off from the stores, or short of CPU

- **Found by:** a model-run fault test that dropped the packets between the meta leader and the stores; the CPU by a measurement on
  many machines ([scale.md](../scale.md)).
- **Symptom:** during the partition, 36 of 36 batches failed after 20 s, and `status` called every store down. With the leader
  stopped for 85 of every 95 ms, one caller made 26 to 42 commits/s for the 30 s of the fault.
- **Cause:** the meta leader yielded only without a Raft quorum or with a slow disk.
- **Fix:** every member measures how soon a majority of five stores answers a probe, from the time at which the probe was due. The
  leader transfers its leadership to a member that is four times as fast. The comparison is relative, so a slow network or an outage of
  the stores moves nothing. Until the transfer, and if only some stores are cut off, their calls go through a follower.
- **Result:** in three runs with the stopped leader, the rate was 64 to 118 commits/s in the first 5 s, and then 266 to 313.
- **Alternative:** the rule by which a store without meta yields its ranges. It has one absolute threshold, so it cannot rank members.
- **Cost:** up to 13 probes a second from each member. A transfer pauses timestamps for up to 600 ms.
- **Test:** `TestMetaLeadershipLeavesAMemberThatServesTheStoresBadly`, `TestStoreOutageMovesNoMetaLeader`,
  `TestStoreThatIsCutOffFromOnlyTheMetaLeaderCommits`.
