# A lost, uncommitted entry still blocked its range in three states

- **Found by:** a model-run test of [the discard of such entries](lost-uncommitted-entry-blocks-election.md).
- **Symptom:** the range elected no leader beside a voter with an old membership, after an unapplied membership change, or with the same
  entry damaged on two of five replicas.
- **Cause:** a peer reported only the groups in which, by its own membership, both nodes voted. The check did not start if the log had an
  unapplied membership change, and it required that no voter had a more recent log.
- **Fix:** the query names its group. The check covers every membership in the log, and accepts more recent logs that form no majority, once
  their holders have left the term of the loss (bf5d0de). Each state then passed in 3 of 3 runs on real processes.
- **Cost:** one more field in the position request.
- **Test:** `TestLostEntryIsDiscardedBesideAVoterWithAnOldMembership`, `TestLostEntryIsDiscardedAfterAnUncommittedMembershipChange`,
  `TestLostEntryIsDiscardedIfOnlyAMinorityHadIt`. The limits: `TestLostEntryIsKeptIfAMajorityHadIt`,
  `TestLostEntryIsKeptWhileAVoterOfAnUnappliedChangeIsAbsent`, `TestLostEntryIsKeptWhileItsLeaderCountsTheAcknowledgement`.
  `TestLostEntryIsKeptIfItCommitsBetweenTwoAnswers` loses a commit without the second round of queries, and
  `TestLostEntryIsKeptWhileItsOtherHolderIsRecovering` without the check for a recovering peer.
  `TestLossCheckKeepsDetachedEntriesThatContinueTheLog` loses intact, uncommitted entries without the append before the discard.
