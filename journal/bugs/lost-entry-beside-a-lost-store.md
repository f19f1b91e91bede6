# Limit: a lost entry blocks its range beside a lost store

- **Found by:** the work on [the reported end of a salvaged log](salvaged-log-hides-a-commit.md), which caused it.
- **Symptom:** a damaged frame held an entry that no running replica has, and another voter never returns. The range elects no leader, and
  no command ends the wait.
- **Cause:** [the discard](lost-uncommitted-entry-blocks-election.md) needs the answer of every voter. The running stores cannot
  distinguish this state from one in which the absent store has committed the entry.
- **Fix:** none. `node declare-lost` does not count as that answer, because stores also declare themselves lost, and the two detected faults
  would then lose a commit silently (`TestLostEntryIsKeptWhileItsOtherHolderIsAbsent`). [`perkv recover`](../lost-majority.md), which accepts the
  loss, ends the wait.
- **Cost:** the range is unavailable until that store returns, or until that command.
- **Test:** `TestLostEntryBesideALostStoreBlocksItsRangeUntilARecovery`.
