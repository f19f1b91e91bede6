# A promoted learner blocked every election

- **Found:** by a model-run test on real processes.
- **Symptom:** a range or meta that lost its leader during a promotion elected no other.
- **Cause:** the replica with the longest log did not know that its promotion was committed, so it neither campaigned nor granted
  its vote.
- **Fix:** a leader query from a replica with a lower commit index gets a commit hint. A candidate also sends queries after two
  failed campaigns, which covers the end of a joint change.
- **Cost:** a few more messages during a long election.
- **Tests:** `TestLongestLogWithAnOutdatedMembershipWinsTheElection`.
