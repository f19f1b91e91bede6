# Reporting the losses that no protocol prevents

## Problem

Two losses need faulty disks on a majority: [old disks on a meta member and its witnesses](bugs/old-meta-disk-votes.md), and
[a commit that both holders lose](bugs/both-holders-lose-a-commit.md). Each entry proves that a node cannot tell the loss from a run in which it
must serve. Both were silent. On real processes, a125263 lost an acknowledged hold in the first case, threw away the returning member's copy,
and listed no problem. The same script now shows the hold again, one problem, and `perkv_meta_unacknowledged_incidents 1`.

## Decision

A node saves a report in an outbox before it gives up evidence, and repeats it until the meta leader has replicated it. Meta keeps a bounded
log, and recognizes a repeated report by its fingerprint. A record has a kind, a time, a node and a summary, so a later event log can list it as it is.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where the record lives | Meta's state | In heartbeats: it ends with the store, whose disk is about to be replaced. |
| A full log | Drop acknowledged incidents, then count | Reject the report: a range's recovery would then wait for an operator's acknowledgement. |
| When a member saves its state | Before any snapshot, if Raft found a conflict or the states differ | Only on a conflict: a leader that has truncated its log reveals none. A test with one idle minute shows that. |
| What it saves | The whole log's effects | The applied state: the commit index on disk lags. |
| An uncommitted suffix that a leader replaces | Nothing | Merge it: every leader change would write a report. The leader's barrier follows each acknowledged entry and saves its commit index, so the former leader always finds a conflict. A follower that lacks the barrier does not. |
| A conflict without a different value | Merge, and report nothing | Report: one old disk causes such conflicts, in ticks that nobody saw. |
| A lost release or shortening of a hold | Not merged | Merge by request timestamp: timestamps have repeated, so that could delete a hold that was acknowledged later. |
| The read safe point | Raised up to the oldest hold | The plain maximum: it would delete such a hold. |
| A lost change of a setting | Reported | Merged: it would bypass the checks of a change, and has the same ordering problem. |

A lost peer is reported for the leaderless ranges in which it may have had a commit with the restarted store. The first version required that the
two form a majority, and so missed two old disks beside a lost store among five replicas (`TestLostStoreBesideTwoOldDisksOfFiveIsReported`).

## The oracle check

Each range report carries the range's highest commit timestamp, and each heartbeat the highest timestamp that the store was issued. Both
existed as atomic values, so the commit path is unchanged.

- The first idea was to compare with the stored bound. A new term raises that by 100 ms at once, which hides commits while the clock is
  behind, and a handover lowers it. The leader compares with its last timestamp instead, which bounds everything that earlier terms issued.
- A deposed leader sees later timestamps legitimately. It reacts only after its command has committed, which it cannot.
- A store accepts a caller's commit timestamp up to 1 s ahead without asking the oracle. Trusting that would let a caller push the oracle by 1 s
  with each commit, so a commit proves a rollback only beyond that lead. Validating each one would add an oracle round trip to TiKV commits.
  The cost: a rollback of under 1 s is not found from commits, if the stores have restarted too.
- Data directory format 1 accepted any commit timestamp. One that is over 30 days ahead is reported, but moves nothing.
- A lagging member has a higher bound than a snapshot from just after a handover. The state remembers the released bound for that comparison.

## A conflict that went unnoticed

The test of a wrong `declare-lost` expected the returning store to exit. It ran for five virtual minutes instead, in every run. Package raft
answers an append below its commit index with that commit index. The leader's log was shorter, so it dropped the response, and repeated its empty
probe for ever. A leader with a longer log would have counted entries that nobody had compared. A replica whose commit index is from an
earlier term now acknowledges only what the append covered, so the leader sends the conflicting entry next
(`TestStoreThatRestartsWithoutTheLogOfALostStoreReportsIt`).

## Tests

Each row removes one part, and gives the tests that then failed in 3 of 3 runs.

| Removed | Fails |
| --- | --- |
| The member's report | `TestMetaChangesThatOldDisksLostAreMergedAndReported`, `TestMergeOfLostMetaChangesSurvivesPowerLosses` |
| The comparison of states | `TestLostMetaChangesAreMergedAfterTheLeaderHasTruncatedItsLog` |
| The outbox's file | `TestMergeOfLostMetaChangesSurvivesPowerLosses`, `TestIncidentSurvivesPowerLossesUntilItIsAcknowledged` |
| The oracle check | `TestOracleIsAdvancedPastTheCommitsOfARange` |
| Its lead of 1 s | `TestCallersCommitTimestampMovesNoOracle` |
| The record of a discard | `TestCommitThatBothHoldersLostIsReported`, `TestDeclaringADamagedStoreLostGivesUpItsLostCommit` |

A simulation seed fails on an incident of a role that had no faulty or removed disk, and on any `oracle_behind` or `log_conflict`.
A planted off-by-one in the oracle check failed 6 of 6 seeds. Seeds 30001 to 30300 passed. 42 of them had `peer_lost` incidents, 77 in all, each
in a seed with a faulty or removed disk of that role, and none had another kind. So one faulty disk beside a simultaneous crash does alert.

## Independent review

A model-run review that wrote none of this found one false report and one missing. Each test fails in 5 of 5 runs without its fix.

- **False**, also on real processes. Two stores of five crash, one is declared lost, and the other returns. The three that had kept running counted as possible
  old disks, because none has responded before the start. A peer that has fenced the restarted store now counts as verified
  (`TestLostStoreBesideOneRestartOfFiveIsNoIncident`).
- **Missing.** Declaring a whole write quorum of the witnesses lost ended the wait of a restarted meta without a record, although no other store may be able to
  reveal old disks (`TestStartWithoutAWriteQuorumOfLostWitnessesIsReported`).

The two expected failures that became tests of a report now require the incident and its contents.
