# One broken link blocked a repair

- **Found by:** a model's reading of the planner, and then tests in virtual time.
- **Symptom:** a range stayed under-replicated while meta could not dial its leader or the only target, or while that target had
  no link to the leader. Such a link also blocked a drain.
- **Cause:** meta called a leader only directly, and the planner considered only the current leader. An empty store has no peers,
  so one failed connection made it `unreachable`.
- **Fix:** meta calls a leader through a follower; its probes still require the direct connection. The planner first moves the
  leader to a voter that reaches the target. An empty store with a failed connection monitors three stores that hold replicas, and
  if it reaches one, it is the last choice of a repair.
- **Cost:** heartbeats between such a store and three others.
- **Tests:** `TestRangeIsRepairedAlthoughMetaCannotDialItsLeader`, `TestRangeIsRepairedAlthoughMetaCannotDialTheOnlyTarget`,
  `TestOnlyTargetWithABrokenLinkToTheLeaderReceivesTheReplica`.
