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
[docs/replication.md](../docs/replication.md#restarts) has the rules: suspension, floors without a deadline, fences,
`perkv node declare-lost`, and a stop at a conflict with a committed entry.

**Rejected designs.**
- A flag for a damaged last frame: recovery overwrites the frame, so a second restart loses it.
- A list of permitted peers instead of fences: every first contact would wait for a meta commit.
- A fence with positions alone: a leader sends entries before it syncs them, so its last frame does not cover its last commit.
  The fence also lists the owner's uncommitted log ends. At first those included entries of its own terms, such as the first entry of a new
  range without a quorum, so a store that had crashed seconds earlier waited for it (`TestFenceOmitsEntriesOfItsOwnersTerms`).
- Waiting for a replaced id, whose disk may only have failed to mount. A power loss with one empty disk, which is the loss of a
  minority, then needed an operator, and `TestStoreWithALostDiskNeitherVotesNorLosesACommit/empty` failed. The wait would help only if
  both holders of a commit start without it, one on an empty and one on an old disk. That is the loss of a majority, and no record tells
  the two cases apart. If the empty disk's store returns with its own, it exits at the conflict and keeps its data.

The first version let a suspended replica campaign, and the new tests and the real processes both lost the commit.

**Cost.** If two voters of a range crash within about 1 s of each other, or during a meta outage, and one never starts
again, the range waits for the operator. Two stores that have fenced each other need a meta commit to reconnect. A start makes two
more calls to meta, and a graceful stop one, for at most 0.5 s. The meta log has two new commands.

**Tests.** `TestOldDiskDoesNotVoteWhileTheHolderIsAbsent`, `TestPowerLossWithOneEmptyDiskNeedsNoOperator`, `TestRemovingADownStoreEndsTheWait`,
`TestDeclaringAStoreLostEndsTheWait`, `TestRestartedReplicaWaitsForAnAbsentVoter`, `TestVoteFloorHasNoDeadline`,
`TestRolledBackReplicaAttestsNoForgottenTerm`, `TestHolderOfAnOverwrittenCommitStopsWithoutRetiring`.
The simulation returned old and corrupt disks only to a healthy cluster. They now return beside any other fault, usually while the other holder
is down. 500 seeds passed. Without the position check, 4 of seeds 1 to 32 failed, by not recovering; without the suspension, 1 of 150 lost a commit.

**Changed tests.** `TestUnflushedSplitKeepsTheLogOfTheNewGroup` demanded a vote without the absent node; it now declares that node
lost, and checks the same.
