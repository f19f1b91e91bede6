# A finalization ended the wait for the voter of an unrecorded move

- **Found by:** a model-run review of [the rules for mixed clusters](move-by-the-previous-release.md), and then a test. No release had the bug.
- **Symptom:** a leader of the previous release replaces a voter with D while the third voter lags, and commits with D. It returns with the new binary on an old disk, and waits for D, which reaches meta but no store.
  `perkv upgrade finalize` then succeeds, and the old disk elected a leader with the third voter, without the commit.
- **Cause:** the rules applied until meta reported the finalization. That proves that later moves are recorded, and says nothing of the earlier one that the disk has lost.
- **Fix:** a start decides once whether the rules apply. They do unless the cluster is finalized, and the store either has no pending peer or began that comparison after the finalization, which a new flag of its fence record says.
- **Rejected:** a finalization that waits until no store has a pending peer. A lost peer stays pending until the finalization.
- **Test:** `TestFinalizationEndsNoWaitForTheVoterOfAnUnrecordedMove` lost the commit before the fix, with and without a second restart. It was not shown on real processes.
- **Cost:** a store that restarted before the finalization keeps the waits of an unfinalized cluster until its absent peers have responded or are lost.
