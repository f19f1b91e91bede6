# A salvaged log hid a commit that only it held

- **Found by:** a model-run test of [the salvage](bug-damaged-log-frame-retires-node.md), which had caused it.
- **Symptom:** two stores committed while the third was down, and crashed. One lost its last frame, the other an earlier one. The range then
  served the old value, in 3 of 3 runs.
- **Cause:** a replica with lost entries reported only its saved commit index, which lags. Its peers got no vote floor.
- **Fix:** its answers and fences have the end of the detached log. It fetches the lost entries also from beyond a peer's commit index, and
  keeps the intact entry that follows them.
- **Cost, open:** if no other replica has a lost entry, the range waits. That state cannot be told from a commit that was damaged on both of its
  holders, so an automatic release could lose it silently. Stopping the damaged store and `node declare-lost` end the wait, if the other two run.
  Beside a lost third store no command does.
- **Tests:** `TestSalvagedLogReportsTheCommitThatOnlyItHolds`, `TestLostEntryIsFetchedFromBeyondAPeersCommitIndex`.
  `TestLostUncommittedEntryBlocksNoElection` is now an expected failure, and asserts the remedy.
