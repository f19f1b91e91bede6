# A salvaged log hid a commit that only it held

- **Found by:** a model-run test of [the salvage](bug-damaged-log-frame-retires-node.md), which had caused it.
- **Symptom:** two stores committed while the third was down, and crashed. One lost its last frame, the other an earlier one. The range then
  served the old value, in 3 of 3 runs.
- **Cause:** a replica with lost entries reported only its saved commit index, which lags. Its peers got no vote floor.
- **Fix:** its answers and fences have the end of the detached log. It fetches the lost entries also from beyond a peer's commit index, and
  keeps the intact entry that follows them.
- **Regression:** a lost entry that no other replica had then blocked its range, after one disk fault. The replica now discards its
  detached logs if their commit index is below the gap, every other voter answers twice, and those with a more recent log form no majority
  with it. A model-run test found three states that the first version missed: a voter with an old membership, an unapplied membership change,
  and the same entry damaged on two of five replicas. Each then passed in 3 of 3 runs on real processes.
- **Cost:** that proof trusts the other voters' disks. A commit is lost without an error if both of its holders lose it: one in a damaged frame,
  before it has saved the commit index, and the other in syncs that no node had recorded. The same already holds if both lose their last syncs.
  No replica has the commit then, and the state equals that of one disk fault in an uncommitted entry. `TestCommitThatBothHoldersLostIsReported` is an expected failure.
- **Open:** beside an absent voter, the range waits. `node declare-lost` does not count as its answer, because stores also declare themselves
  lost, and the two detected faults would then lose a commit silently (`TestLostEntryIsKeptWhileItsOtherHolderIsAbsent`). The states are
  indistinguishable, so only a new command that accepts the loss could end the wait.
  `TestLostUncommittedEntryBlocksNoElectionBesideALostStore` is an expected failure.
- **Tests:** `TestSalvagedLogReportsTheCommitThatOnlyItHolds`, whose three cases each failed in 3 of 3 runs without the reported end;
  `TestFenceListsTheEndOfASalvagedLog`, `TestLostEntryIsFetchedFromBeyondAPeersCommitIndex`, `TestLostUncommittedEntryBlocksNoElection`,
  `TestDeclaringADamagedStoreLostGivesUpItsLostCommit`, and those of
  `internal/multiraft/uncommitted_loss_test.go`.
