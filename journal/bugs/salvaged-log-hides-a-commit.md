# A salvaged log hid a commit that only it held

- **Found by:** a model-run test of [the salvage](damaged-log-frame-retires-node.md), which had caused it.
- **Symptom:** two stores committed while the third was down, and crashed. One lost its last frame, the other an earlier one. The range then
  served the old value, in 3 of 3 runs.
- **Cause:** a replica with lost entries reported only its saved commit index, which lags. Its peers got no vote floor.
- **Fix:** its answers and fences have the end of the detached log. It fetches the lost entries also from beyond a peer's commit index, and
  keeps the intact entry that follows them.
- **Regression:** [a lost entry that no other replica had blocked its range](lost-uncommitted-entry-blocks-election.md).
- **Cost:** a range [waits beside an absent voter](lost-entry-beside-a-lost-store.md) if no running replica has a lost entry.
- **Not covered:** [a commit that both of its holders lose](both-holders-lose-a-commit.md).
- **Tests:** `TestSalvagedLogReportsTheCommitThatOnlyItHolds`, whose three cases each failed in 3 of 3 runs without the reported end;
  `TestFenceListsTheEndOfASalvagedLog`, `TestLostEntryIsFetchedFromBeyondAPeersCommitIndex`.
