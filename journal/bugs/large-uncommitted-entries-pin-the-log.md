# A range that lost its majority during large writes pinned its store's log

- **Found by:** a model-run test of the core on real processes.
- **Symptom:** a range lost its majority with 24 values of 4 MiB in flight. Writes to healthy ranges then grew its leader's shared log from 88 to 843 MiB
  in 40 s, with a limit of 75 MiB, and filled the disk; 2 of 2 runs.
- **Cause:** uncommitted entries move to the end of the log only if all fit into one record of 64 MiB. A leader could have 32 entries of 12 MiB.
- **Fix:** a leader with 51 MiB of unapplied entries adds none until it has applied some. The log then reached 81 to 95 MiB, in three runs.
- **Rejected:** moving the entries in several records. Each replaces the log from its first index on, so a crash between two would lose acknowledged entries.
- **Cost:** a range has at most 63 MiB in flight instead of 384 MiB, so its queue refuses a burst of large values sooner. Not measured.
- **Related:** the same limit let [a quarantined replica or a detached log pin the log](damaged-replica-pins-the-log.md).
- **Test:** `TestGroupThatLosesItsQuorumUnderLargeWritesDoesNotPinTheLog`, which failed without the fix.
