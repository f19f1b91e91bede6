# A lost leader that still ran lost a commit after an unapplied promotion

- **Found by:** reading, and then a test. The guarantees require that a lost node is stopped, so this is outside them.
- **Symptom:** the leader had applied the promotion of a fifth voter, and was declared lost. A follower acknowledged an entry, and restarted on an old disk. The leader then committed the
  entry with the fifth voter, and the three others elected a leader without it.
- **Cause:** every disk that the follower could query listed four voters, among which a lost voter needs no promises.
- **Fix:** [four voters and a learner count as five](../recorded-voters.md). A replacement among five needs no such rule: its leader needs the former voters until a quorum of them knows the new ones.
- **Test:** `TestLostLeaderCountsNoLostAcknowledgementAfterAnUnappliedPromotion` lost the commit in 10 of 10 runs on d5e6506f.
- **Cost:** see the design.
