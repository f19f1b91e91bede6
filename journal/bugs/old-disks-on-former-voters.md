# Old disks on a voter and on the one that a move has just replaced lose a commit (open)

- **Found by:** a model-run review, on real processes.
- **Symptom:** a move replaces C with D among A, B and C, while A is partitioned. B and D commit, and B, C and D crash. B and C return without their last 0.6 s of syncs, before any node has
  recorded their positions. A, B and C then elect a leader while D is down, and serve the previous value. No incident is reported.
- **Cause:** every running node lists the former voters, of which two of three have old disks. B and C await D, but no disk or response says that D has a replica of the range.
- **Tried:** the rules for [removed and lost voters](removal-gives-up-a-disk.md) cover this schedule whenever C's disk is valid, detected or given up. No rule on responses can cover the rest, because the running
  nodes have the same disks and messages as after a crash with an unrelated store D. Waiting then would stop every range beside any absent store, which was [a bug itself](unrelated-store-blocks-an-election.md).
- **What would fix it:** a record outside those disks. Meta could save each set of voters, or the log positions of the old voters, before a leader proposes a promotion. That needs a new command, and is not built.
- **Test:** `TestOldDisksOnAMajorityOfTheFormerVotersWaitForTheCurrentOnes`, an expected failure.
