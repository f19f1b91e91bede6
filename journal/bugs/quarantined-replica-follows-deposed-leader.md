# A quarantined replica on an old disk acknowledged a deposed leader

- **Found by:** a model's review. Shown in a test of the Raft host, not on real processes.
- **Symptom:** A and B commit in a new term while the former leader C is paused. B restarts on a disk from before that term, with a
  damaged table, and A is down. B accepted C's next entry, which gives C a majority.
- **Cause:** a restarted replica is suspended if it forms a majority with unanswered voters. A quarantined one knows no voters.
- **Fix:** a replica with a log and no membership takes no append while any required peer has not answered. It still takes a
  snapshot, whose membership then decides.
- **Cost:** such a replica counts toward no majority until its peers answer or it has a snapshot.
- **Test:** `TestRolledBackReplicaWithoutAStateMachineAcknowledgesNoDeposedLeader`.
