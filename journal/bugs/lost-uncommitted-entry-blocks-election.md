# A lost entry that no other replica had blocked its range

- **Found by:** the work on [the reported end of a salvaged log](salvaged-log-hides-a-commit.md), which caused it, and recorded it as
  its cost.
- **Symptom:** the stores crashed together, and one damaged frame held an entry that no other replica had. The range elected no leader.
- **Cause:** the end of the detached log was a vote floor that no replica could reach.
- **Fix:** the replica discards its detached logs if their commit index is below the gap, every other voter answers twice, and those with a
  more recent log form no majority with it (a2a4cc2). The first version [missed three states](loss-check-misses-three-states.md).
- **Cost:** that proof trusts the other voters' disks, so [a commit that both of its holders lose](both-holders-lose-a-commit.md) is
  discarded too.
- **Test:** `TestLostUncommittedEntryBlocksNoElection`, `TestLostUncommittedRecordBesideAPowerLossBlocksNoElection`,
  `TestLostEntryIsKeptIfTheLogRecordsItsCommit`.
