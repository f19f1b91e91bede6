# After a move by a leader of the previous release, one old disk lost a commit

- **Found by:** a model-run review of [recorded voters](../recorded-voters.md), on real processes. No release had the bug.
- **Symptom:** during a rolling upgrade, a store of 469ac2b4 moved a replica while the third voter was partitioned. It committed with the new voter, and both crashed. It returned with the new binary on an
  old disk, and elected a leader with the third voter, without the commit.
- **Cause:** that leader had appended no barrier, and the new binary had dropped the rules that the barrier replaces. I had assumed that a mixed cluster would be no worse than the release, but
  the release has one of those rules.
- **Fix:** the rules for a voter that responds without the group, a removed one and a lost one apply until the finalization.
- **Test:** `TestOldDiskAfterAMoveWithoutRecordedPositionsWaitsForTheNewVoter` fails without the first, and the two tests of [a removal](removal-gives-up-a-disk.md) without the others.
- **Cost:** an unfinalized cluster keeps their waits.
