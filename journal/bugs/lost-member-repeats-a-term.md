# A rollback after a lost meta member gave a term two leaders

- **Found by:** a model-run tester, in 4 of 6 runs on real processes. It takes two faulty disks of three.
- **Symptom:** a member skipped terms beside one that was declared lost, while no store was reachable, and helped to elect a leader. It then returned on an earlier image, beside
  the lost member and without the third. It skipped to the same term, whose two leaders wrote different entries.
- **Cause:** after a declaration no witness saves the skip, since the command must work without stores. Every skip had the same length.
- **Fix:** a skip that the witnesses save is eight times as long, so it exceeds up to five forgotten ones. Each skip of a member also adds a random number below 2^19.
- **Rejected:** waiting for the witnesses after a declaration, because lost witnesses can be declared only to a leader. A far longer skip, because each recovery of meta has only 2^40 terms: they now last for 127,000 such starts.
- **Limit:** if the member forgets a skip of the same kind, as between two declarations, the terms differ except by chance, but the forgotten one may be the higher. Its leader
  can then replace later entries, which the members detect and merge, with an incident. No running node knows of that term, so only a wait for the absent member could exclude this.
- **Test:** `TestWitnessedSkipExceedsAForgottenSkipBesideALostVoter`, `TestSkipsBesideLostVotersLeadToDifferentTerms` and `TestRollbackAfterALostMemberElectsNoSecondLeaderInATerm` fail without the fix.
- **Cost:** none.
