# Four voters and a learner without its snapshot elected no leader beside a lost voter

- **Found by:** a model-run review of [recorded voters](../recorded-voters.md), on real processes. No release had the bug.
- **Symptom:** a range of four voters had just got a learner, and every store crashed. One voter was declared lost. The range stayed without a leader, even after that store had returned.
- **Cause:** the learner counts as a fifth voter, so the others needed its promise beside the lost one. It had no replica with which to give one. The exemption for such a voter missed it, by reading
  because it passes on the log ends of the others, or because the range came from a split.
- **Fix:** once no voter is awaited, that learner needs no promise while it reports no membership. It cannot have been promoted, unless its disk is a third faulty one.
  That exemption is gone again: the learner now [creates a replica for its promise](lost-leader-sends-a-snapshot.md).
- **Test:** `TestThreeOfFourVotersServeBesideALearnerWithoutAReplica`. Its schedule hung in 14 of 64 runs before the fix, and in 0 of 48 after it.
- **Cost:** none.
