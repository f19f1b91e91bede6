# Recovery from a lost majority

## Problem

Losing two meta disks lost the whole database beside intact stores, and losing two stores left ranges dead beside their surviving replicas. The only
advice was to restore a backup. One message told a store with the only copy of the data to use an empty directory.

## Ranges

| Question | Chosen | Rejected |
| --- | --- | --- |
| What becomes of the group | A new range id, with the survivor as its only voter. One engine batch moves the data. | A forced membership under the old id, with a skipped term. Every restart rule keeps state for a group id: vote floors, fences, promises, detached logs, final logs. Each would need an exception, and a returning replica with a conflicting commit makes a store exit. |
| The log's tail | Its writes are applied. A split is, only if it is known to be committed; otherwise the parent keeps its keys. | Dropped: a follower learns of a commit one message late, so its tail usually holds acknowledged commits. |
| Who plans | The command, from every survivor's report. Meta only records the epoch, the fences and the ids. | Meta's directory: it is a cache that a new leader lacks for dead ranges. It serves as a cross-check, because the stores are not inspected at one instant. |
| A survivor that cannot register | It reads its files for the plan | `declare-lost` first: the plan would no longer be free of effects. |
| A stale plan | Planned again and compared, and each store compares its log's end | A digest alone, which shows only edits |
| Repetition | Meta keeps the plan's digest, and each store's step is idempotent | A state machine in meta, which a leader change would have to resume |

## Meta

Witnesses saved only log positions, which reveal an old disk but bound nothing. They now also save a summary of at most 512 bytes, in the padding of the
same file, so a round has no further sync. The stores' data is no substitute: a read timestamp leaves no trace there.

The stores are sealed before their summaries are read, as in the first phase of Paxos. The bound therefore holds even if the former group still runs.
A recovery with a proof keeps the committee, so that a second loss before the next change of witnesses has the same proof.

One member founds the new group, and the others join it like empty members. Installing the state on all of them would have had no atomic step. Putting it
in the genesis would have sent every hold with every probe.

## Epochs

The first design had one epoch. A meta follower that lagged behind the command that raised it could then receive nothing from its leader, and a restarted
member could not ask the witnesses. Members now present an epoch that is constant for their id, and stores another, which only meta's acceptance of the
store gives them. Both travel in unused bits of the hello, so the wire version is unchanged and a request costs one atomic load.

## What is in doubt

A transaction locks its keys before it fetches its commit timestamp. One whose lock is missing from a log therefore commits after every timestamp in that
log. A one-phase commit has no replicated lock, so two can reach the log out of order. The margin of 1 s covers that, and the leader [now enforces it](recovery-check.md).
An idle range has an old bound: a newer one would need a periodic entry in every idle group.

The search finds a secondary's commit record without a primary's, from the flag that the outcome column had already added. The opposite case leaves no
contradiction, because a primary does not list its secondaries. A key count in the primary's record would find it exactly, but changes the format and every
commit path. The report instead lists each transaction that committed after the last commit of a span, which is a superset by the argument above.

## What failed

- The fence was rejected for stores that `status` already showed as down, because the replicated list lags by a tick. That rejection is now transient.
- A member that joins presents a new role, and closed its connections for that. Its next probes failed with them, and it took itself for a stray member
  of another cluster (`TestNewMetaMemberJoinsTheClusterOfMostPeers`). The change now waits until they are closed.
- A recovery that was interrupted after the seal left a group that could elect a leader but reach no witness, and the command refused to touch a group with
  a leader (`TestFencedGroupThatHasALeaderAgainIsRecovered`).
- The first version applied uncommitted splits too. For the milliseconds until the data had moved, the store reported their descriptors. One had the version
  of a real, live range, which the directory then ignored for good. One of 300 random seeds found it. `TestVoidSplitInTheSurvivingLogReachesNoDirectory` fails in 10 of 10 runs with that version.
  Omitting such splits also removed the uncommitted ranges from the planner.
- A plan that replaced an interrupted one reported only its own spans, and so a timestamp that was too late. Meta now keeps the bounds of a plan until it has
  finished (`TestPlanThatReplacesAnUnfinishedOneReportsItsWindow`).
- A cluster in mid-upgrade could neither recover without the finalization nor finalize without the lost stores. A store that is declared lost no longer
  blocks it while a range is unavailable.

## Planted bugs

Each was run once against `test/recovery`, with 9 seeds of each random test. One test that fails is named.

| Bug | Scripted test | Random seeds that fail |
| --- | --- | --- |
| The summary's oracle bound is ignored | `TestMetaIsRecoveredFromTheStoresAtNewAddresses` | 4 |
| One witness counts as a proof | `TestMetaWithoutAReadQuorumNeedsTheOperatorsBound` | 0 |
| The seal is not enforced | `TestFormerMetaGroupIssuesNoTimestampOfTheRecoveredOne` | 0 |
| The worst log is kept | `TestBestOfTwoSurvivingLogsIsKept` | 0, since it only lowers the reported timestamp |
| An outdated replica wins over a live range | `TestOutdatedReplicaIsTrimmedToTheKeysOfNoLiveRange` | 3 |
| A rebuilt range has a low version | `TestSplitThatTheSurvivorMissedIsReplaced` | 9 |
| The complete timestamp is 2 s late | `TestTransactionWhosePrimaryCommitIsLostIsReported` | 1 |
| The search ignores the secondary flag | The same | 0 |
| Connections check no epoch | `TestLostStoresThatKeepRunningServeNoClientThatKnowsTheEpoch` | 0 |
| Meta records no fence | `TestLostStoresThatRestartTogetherExit` | 8 |
