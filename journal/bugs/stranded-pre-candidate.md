# A pre-candidate without a quorum blocked the election

**Found by** a model-run tester, on real processes, in the first build that grants only one of two pre-votes that cross late.

**Symptom.** With five voters, one cut link and two failures 250 ms apart, 2 of 20 ranges had no leader after 20 s.

**Cause.** A pre-candidate rejects a higher id for its first few campaigns. One that could no longer campaign counted no further ones, and so rejected the only viable candidate for ever.

**Fix.** A replica whose last election timeout started no campaign, for any reason, grants the pre-vote.

**Test.** `TestPreCandidateWithoutAQuorumGrantsThePreVoteOfAHigherID`.
