# A store on an old disk voted after a timeout

**Found by** the simulation, and then by model-run tests of real processes, which also showed that the window was unbounded.

**How it showed.** Store C is down, and A and B commit a write. Both crash, and B returns on an older image or with a flipped
bit in its last log frame. After 10 s without A, B and C elected a leader and served the previous value. With A and B cut off from
meta, about 900 transfers kept their debit and lost their credit. A then rejoined with different data, and the documented remedy
for a failed `perkv range check` deleted that only copy.

**Cause.** A starting node gave absent peers 10 s, and dropped its vote floors 13 s later. It asked only the peers that its own disk
listed, and acknowledged and attested for leaders of a term that it had forgotten. Package raft acknowledges an append below the
commit index without comparing terms.

**Fix.** "B lost its last write and A is down" looks exactly like "there was no write and A is lost", so the range must wait.
[docs/replication.md](../../docs/internals/replication.md#restarts) has the rules: suspension, floors without a deadline, fences,
`perkv node declare-lost`, and a stop at a conflict with a committed entry.

**Rejected designs.**
- A flag for a damaged last frame: recovery overwrites the frame, so a second restart loses it.
- A list of permitted peers instead of fences: every first contact would wait for a meta commit.
- A fence with positions alone: a leader sends entries before it syncs them, so its last frame does not cover its last commit.
  The fence also lists the owner's uncommitted log ends. At first those included entries of its own terms, such as the first entry of a new
  range without a quorum, so a store that had crashed seconds earlier waited for it (`TestFenceOmitsEntriesOfItsOwnersTerms`).
- Counting a replaced id as lost, so that a power loss with one empty disk needs no operator. A model-run test on real processes then lost a
  commit with one flipped bit on B and a failed mount on A: repair replaced A's id, and A deleted its intact directory on its return.
  No record tells an empty disk from a failed mount.

After a power loss, two stores without a link between them waited for each other. A third store now relays the query
(`TestRestartedStoresCompareTheirLogsAcrossABrokenLink`). A store that accepts no connection at all must be stopped and declared lost.

The first version let a suspended replica campaign, and the new tests and the real processes both lost the commit.

**Cost.** If two voters of a range crash within about 1 s of each other, or during a meta outage, and one never returns
with its disk, the range waits for the operator. Two stores that have fenced each other need a meta commit to reconnect. A start makes two
more calls to meta, and a graceful stop one, for at most 0.5 s. The meta log has two new commands.

**Tests.** `TestOldDiskDoesNotVoteWhileTheHolderIsAbsent`, `TestOldDiskDoesNotVoteWhileTheHolderRunsOnAnEmptyDirectory`,
`TestPowerLossWithOneEmptyDiskEndsWithTheCommandThatStatusNames`, `TestHolderWithoutItsStateMachineSetsAVoteFloor`, `TestAwaitedStoreCanBeDeclaredLostDuringItsRemoval`,
`TestDeclaringAStoreLostEndsTheWait`, `TestRestartedReplicaWaitsForAnAbsentVoter`, `TestVoteFloorHasNoDeadline`,
`TestRolledBackReplicaAttestsNoForgottenTerm`, `TestHolderOfAnOverwrittenCommitStopsWithoutRetiring`.
The simulation returned old and corrupt disks only to a healthy cluster. They now return beside any other fault, usually while the other holder
is down. 500 seeds passed. Without the position check, 4 of seeds 1 to 32 failed, by not recovering; without the suspension, 1 of 150 lost a commit.

**Changed tests.** `TestUnflushedSplitKeepsTheLogOfTheNewGroup` demanded a vote without the absent node; it now declares that node
lost, and checks the same.
`TestStoreWithALostDiskNeitherVotesNorLosesACommit/empty` stops the holder and wipes the other disk at the same moment, which is the state
above. It now requires `status` to name `declare-lost`, runs that, and checks the same. The simulation, `TestRandomFaultsLoseNoCommit`, the
audit and `TestQuarantinedReplicaWithTheLongestLogIsElected` run that command only for a replaced id, and only when the status names it.
