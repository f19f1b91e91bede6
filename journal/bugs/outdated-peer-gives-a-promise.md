# Two old disks that had both missed a move lost a commit

- **Found by:** the [restart search](../restart-search.md), in one of about 600 rollback schedules. That seed passed 24 repeats, so the test was written from its schedule.
- **Symptom:** B and C lagged while A replaced one of five voters and became the leader. A committed with B and C, and all three crashed. B and C returned on disks with the five
  old voters, and responded to each other. B then learnt of A from D and E, and was elected with them. Reads returned the previous value.
- **Cause:** C awaited A too, but not as a voter, so its log end was not provisional. B counted its promise because its membership was large.
  [The earlier rules](old-disk-forgets-that-its-group-is-large.md) cover only a disk with fewer voters, or without the group.
- **Fix:** the promise of a voter that awaits any peer counts for no newer voters than it has applied.
- **Rejected:** letting that voter refuse the promise. The requester may learn of still newer voters after it, so the requester must decide.
- **Test:** `TestOldDiskDiscountsAPeerWhoseVotersAreOutdated` failed in 3 of 3 runs without the fix. Its first versions passed, because C learnt from B's response that B awaits a voter.
- **Cost:** beside an absent voter, a restarted replica stays suspended until such a voter has caught up with a leader that the others elect.
