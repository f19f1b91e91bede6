# Tests of 68fe341 that have changed

Verdicts of a model-run review that wrote none of the changes. Every removed test has a successor. Changes that only add assertions or follow a new
signature, field or format version are omitted.

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `TestTimestampsTrackWallClockWithoutWaiting` | 53 bound writes in 10 s instead of 11 | The limit follows the [shorter lead](bugs/timestamps-ahead-of-clock.md), a recorded cost, and has no slack: the count is 53. The checks of time and waits are unchanged. |
| `TestTS1CallersDiscardTimestampsOfADeposedLeader` | The leader's clock is set back 1 min | Same assertions, and it still fails unless the deposed leader sends a stale reply. With a correct clock it sends none. |
| `TestOP4cLeaderWithoutTheClientFailsRequestsByTheirDeadline` | Now `TestOP4cClientWithoutAnyReplica…`: all three stores are cut off | It demanded an outage that was a bug. The deadline and recovery bounds are unchanged; `TestClientReachesALeaderThroughAFollower` demands success in the old scenario. |
| `TestReplacedRestoreKeepsTheLaterHistory` | The replaced restore must fail | It accepted a false success. The check of the later history stays. |
| `TestTransactionBeyondTheLockMemoryFailsAndReleasesIt` | `ErrTooLarge` instead of `ErrOverloaded` | A retry could never succeed. It still demands one exact error and the release. |
| `TestBatchesAndSnapshotReads`, `TestDataCommandsReadWhatTheyWrote` | `TOO_LARGE` instead of a bare `resource_exhausted`; a JSON timestamp is a string | Both demanded a bug, and still compare exactly. |
| `TestEachRoleMayCallExactlyItsMethods` | Five more methods; holds need their owner's secret | The five are new. No role gained an old method, and three more kinds of hold must be refused. |
| `TestProposalsShareEntriesAndApplyInOrder`, `TestCommitIndexRidesOnAppendsAndGetsNoReply` | Followers may apply the last entry after 80 ms instead of 10 or 20; at most 2 frames for each proposal instead of 4 | The bound was that of the former commit index update, which now [waits for an append](eager-followers.md). It is still below a tick, so no heartbeat can meet it. The frame count is stricter. |
| `TestFollowerCatchesUpAfterAnyLostMessage` | Two proposals instead of one | One now causes a single commit index update. It still demands two losses, and the same convergence after each proposal. |
| Limiter tests, `limitClient` | `RecordRefusal` and `RequeueCall` | The same refusals, load and limits. |
| `TestFilesOfTwoDriversPassTogetherAndRevealAForeignWrite` | A recorded write precedes the foreign one | The checker cannot know a value that unordered batches left. It still demands exactly one violation. |
| `TestSnapshotsAndInsertsStayCorrectDuringLoadsAndFaults` | No 80 s for each lost frame, no larger memtables | Stricter: all eight rounds share the fixture's 5 min. |
| History driver | `RunTransaction` takes its token after the attempt; loads on keys of their own | An early token now prevents the retry under test. The same share of outcomes is resolved, and other keys keep their mix. |
| test/tikv: outcome recipe | The primary comes from the prewrite | It runs the documented code, and resolves the same outcomes. |
| `TestTransfersKeepEveryPromiseUnderFaults` | Timestamp requests are not cancelled | The PD client's source confirms [its race](bugs/tikv-read-at-timestamp-zero.md), which no server can prevent. Prewrites and commits are still cancelled. docs/tikv.md now states the limit. |
| `TestFailedRestartQuotesTheNodeAndKeepsTheData` | Waits until its own listener is closed | The wait ends before the unchanged check, and a node left on that port still fails it. |
| `TestStoreWithALostDiskNeitherVotesNorLosesACommit/corrupt` | Flips a bit in a log frame, not in a random log file | The old bit was in a spare segment, which `TestDamagedSpareSegmentIsReplaced` covers. |
| `TestST5ReserveHasHysteresisAndBallastIsReleased`, `TestST5OpenOnFullDiskReleasesBallastAndWritesNothing` | Now `TestST5ReserveHasHysteresis` and `TestST5OpenOnFullDiskWithoutBallastWritesNothing` | They demanded the deletion of the whole ballast, a bug. The thresholds are unchanged. `TestBallastServesWritesAndRestartsWhileAnotherProgramTakesAllSpace` needs 100 releases and refills. |
| `TestST5FullDiskDelaysFlushWithoutFailure` | A failed flush need not set `IsBacklogged` | That refused the deletes that free space. `TestBeginCloseEndsAWriteThatWaitsForDiskSpace` demands it once writes stall. |
| Simulation | Old and corrupt disks return beside other faults; loads; node ids are compared; only a new directory may exit on `ENOSPC` | Stricter. A seed now selects other faults, and no seed was pinned to a bug. |
| `TestStoreWithALostDisk…/empty`, `TestUnflushedSplitKeepsTheLogOfTheNewGroup`, the simulation, `TestRandomFaultsLoseNoCommit`, `TestAuditFindsNoViolation` | The absent or wiped node is declared lost | As strict on data, **weaker on availability**: they demanded recovery without an operator, and the first two fail without the declaration. That recovery [lost commits](bugs/old-store-disk-votes.md) in a state that looks the same, so this is the fix's cost. On a cluster, the command runs only when `status` names it. `TestEveryNodeCanLoseItsDiskInTurn` still needs none. |
| `TestStoreWithALostDiskNeitherVotesNorLosesACommit` | `corrupt` requires the node id to be kept | The log is now [salvaged](bugs/damaged-log-frame-retires-node.md). The check of votes stays, and the new case `without_log` has the former assertions. |
| Simulation | A store with a corrupt disk can be declared lost | **Weaker on availability**, as for a wiped disk: such a recovery may need an operator. |
| `listProbes` of the failover tests | A probe of an absent hot key counts without a commit | **Slightly weaker** for that probe. The same tests bound the slowest call again. |
| `TestOP5OverloadKeepsThroughputAndRecovers` | [Expected failure](bugs/overload-misses-its-targets.md) | The limits are unchanged. The memory bound and any error after the recovery still fail the test. **Weaker:** a missed throughput or latency does not. |
| `TestRollingRestartCausesNoClientError` | Its bound on transfers is [an expected failure](bugs/faults-at-the-peak.md) | The limit, timing and workload are unchanged. **Weaker:** the transfers of one restart may take up to 1 s, as the known ones did. Any other call above 800 ms fails it. |
| `TestFaultsAtThePeakDelayNoCall` | [At least as many callers as measured the peak](bugs/faults-at-the-peak.md) | The same rate, fault and limits. Latency still counts from the scheduled arrival. |
| `TestST3FailedOperationIsNeverRetriedOrAcknowledged` | [The failure comes while the log is idle](bugs/log-failure-test-is-flaky.md) | The same assertions. `TestST3SyncThatRacesWithAFailureIsNeverRetriedOrAcknowledged` fails each operation while other syncs run. |
| `TestSoleMetaMemberRestartsBesideOneStore` | Requires `status` beside one store, and a timestamp beside two, each within the former 3 s | **Weaker on availability:** a timestamp beside one of three stores was [the bug](bugs/lagging-stores-confirm-old-meta-disks.md). No range serves then. |
| `TestTokenResolvesAfterTheRetention`, and the tests that use `runWithTokenRetention` | The first is no longer an expected failure. The others set the [outcome retention](commit-outcomes.md) to their GC retention | Under the default of 24 hours, their tokens would resolve without the fixes that they test. |
| `TestOlderEngineOpensAndTakesTheCurrentVersion` | Expects `baseFormatVersion` | It is still 3. Format 4 waits for the finalization. |
| `TestEngineMatchesModel` | Five more actions, and 185 steps instead of 150 | Stricter: its checksums cover outcomes too. |
| `TestOnlyASlowStoreIsPenalizedAndItRecovers`, `TestSmallClustersAndSmallDifferencesCauseNoPenalty`, `TestShortSlownessCausesNoPenalty` | Replaced by `TestTrackerScripts`, `TestLeaderReductionScalesAStoresShare` and `TestLeadersReturnSlowlyDespiteAMetaFailover`, with [the penalty](node-health.md) | Only the slow node is avoided, it recovers, and small or short delays change nothing, as before. By design, a cluster of three now has verdicts, and a delay is short up to 1.5 s instead of 6 s. A store that is only 1.5 to 3 times slower is no longer relieved. |
| `TestBlockedBatchesLeaveRoomForHealthyBatches`, `TestBlockedBatchesDoNotThrottleTheirClient` | No longer expected failures | The same load and limits. |
| Tests that filter the frames of a commit or a batch | The filter also matches the methods of a [one-phase commit](fast-path.md) | The same faults and assertions. The tests of lost, delayed and duplicated batches run on the fast path and at the home. |
| `TestConflictReleasesTheOtherLocksAtOnce` | The conflict is on the primary key | The primary's range is now prewritten last, so only then do two ranges take a lock. |
| `TestBatchesResumeWhenAFullRangeHasSpace` | Its client does not use the fast path | It counts the dry runs of the home's store. |
| `TestLightLoadRoundTrips` | Six operations warm up instead of four | The same limits for 16 operations. Its batches alternate between two paths, and the first two on each open connections. |
| `TestErrorsOnLongKeysFitMetadataLimit` | The transaction's outcome is resolved before the batch is sent | Otherwise the batch waits for the range and fails definitely, and the test needs a token. |

## Two races in the setup of a test

| Test | Cause | Change |
| --- | --- | --- |
| `TestReadAheadOfTheOracleHidesNoCommitFromOtherReads/absent_primary` | About 1% of runs: the primary's probe reached the oracle before the reader's status request arrived. It then rejected the future timestamp until the lock expired. | The primary stays cut off from the oracle until its reply is held. 1,200 of 1,200 runs pass where it had failed. |
| `TestInitNeedsEveryMemberAndValidSettings` | Under 1% of runs: a member still had the restarted one marked as down. | It repeats `init` for up to 1 s. 1,000 of 1,000 runs pass. |
| `TestRestartedMetaServesOnceItsLostStoresAreDeclared` | 10 of 36 runs: the empty stores had become the only witnesses before the test replaced their disks. Meta then waits for them by design, and `status` names `declare-lost`. | At its end, the test runs the commands that `status` names. Its assertions are unchanged. 100 of 100 runs pass. In a model-run review, 3 of 12 runs waited, each for two witnesses whose disks the test had replaced. |

## Waits that a recovery ends

Both were expected failures that demanded service where no node can rule out a lost commit. The successors require the wait, and both of its ends.

| Test | Successor |
| --- | --- |
| `TestRangeSurvivesOldDisksOnTwoCrashedStores` | `TestRangeWaitsBesideOldDisksOnTwoCrashedStores`: the newest disks, or a recovery, each with the last commit |
| `TestLostUncommittedEntryBlocksNoElectionBesideALostStore` | `TestLostEntryBesideALostStoreBlocksItsRangeUntilARecovery`: the store's return, or a recovery |

## The client's limit

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `TestBusyCPUsLowerTheLimitOnlyWhileCallsFinish` | 40,000 calls in flight get a limit of 150 ms of the throughput, instead of 10,000 getting 80% of their number | It asserted the [decrease that cost goodput](admission.md#the-clients-limit-at-ten-times-the-capacity). It still demands one exact limit below the calls in flight, and none while they are stalled. |

## The queue of version GC

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `TestPassWaitsUntilLargeRangeHasEnoughGarbage` | The two last writes have 2,048 keys instead of one | The [queue](version-gc.md) collects a single key without a full pass. The larger writes overflow it, and must still wait until the range is idle. Counts are exact. |
| `TestLateRollbackForcesNoPass` | At most one record is read, instead of none deleted | The queue now deletes the rollback record. The test still fails on a pass over the range. |

## Empty spans

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `TestPagesAreBounded` | It drops the range's [empty spans](empty-spans.md) before each scan | The reverse scan skipped the deleted keys that the forward scan had read, and needed 3 pages. Each scan still meets all of them, with the same limits. |
| `TestLateRollbackForcesNoPass` | At most one record is read, instead of none deleted | The queue now deletes the rollback record. The test still fails on a pass over the range. With a queue it passed without the fix that it protects, so it also runs without one, where it reads no record. |
## Coverage of both paths of a batch

The batches of the first four tests could take the fast path, so they no longer had to reach the evaluator of a home.

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `TestBatchAppliesOperationsInOrder`, `TestFailedOperationLeavesNoEffect`, `TestBatchConditionConflictsWithAConcurrentWrite`, `TestReadFromBeforeABatchArrivedFailsNoCondition` | Each also runs without the fast path | Stricter: the same assertions on both paths. |
| `TestProxyForwardsOnlyWhatTheCallerMayRequest` | An unknown address yields `CODE_OUTCOME_UNKNOWN` instead of `CODE_NOT_SENT` | It demanded [a bug](bugs/proxy-rejects-a-request-that-its-duplicate-executes.md), and still demands one exact code. |

## Reads that the client confirms

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `TestReadOfAHotWalletNeedsNoExtraRoundTrip` | The p99 is at most 4 round trips for a hot key and 3 for an absent one, instead of a difference of at most 0.25 | The workload is the same. The absent key's p99 [was 4.13](read-attestation.md#latency), so the hot key's limit was 4.38. The old difference held only because the leader's confirmation overlapped the wait for a commit. |

## Sequenced values, and holds for a future time

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `TestRecipesReadLedgerWhoseCreditKeysLackThePayer` | Removed. `TestUpgradeStepMovesABalanceOnce` covers the upgrade step. | The recipe no longer reads the keys of an earlier one. |
| `TestEachTransferHasItsOwnLedgerEntries` | Three transfers that had to be declined must now be paid, with two more | They shared a key with another transfer. Wallet names are now quoted, and credits are numbered. |
| `TestPaymentRecipesAgreeWithLedgersUnderFaults`, and the other users of `checkLedgers` | The new recipe; two splits | Stricter: they also check the numbers and the running balances, at the end and at the report's cut-off. |
| `ExampleClient_CreateHold` | Now `ExampleInsertSequencedValue` | It prints a statement at the held timestamp instead of a sum. |
| `TestNamedHoldKeepsATimestampReadable` | The rejected timestamp is a Unix time in nanoseconds, instead of one hour ahead | A future time is now valid. A snapshot at it is still rejected. |
| `TestRandomFaultsLoseNoCommit`, `TestSeeds` | A share of the calls are sequenced batches and statements, and some splits fall among their keys | Additions. A third of the seeds have none. |
## Continuous backup

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `TestPathFlagsRefuseNonLocalPaths` | `backup --output` and `restore --input` no longer have to refuse `s3://` URLs | They now mean a bucket. Both commands must refuse every other form, where only `backup` had to. No directory may appear, as before. |

## Pacing by load

| Old test | New test | Why |
| --- | --- | --- |
| `TestLogIsPacedOnlyWhileMostPeersHaveAHighLatency` | `TestLoopIsPacedOnlyWhileItIsBusyAndMostPeersAreDelayed`, `TestSyncsArePacedOnlyWhileTheNodeIsBusyAndItsPeersAreDelayed` | Pacing follows the queueing delay and the load, not the latency. The first has the same three steps. Both count entries or syncs instead of reading the setting, and time a single caller. |
| `TestOnlyABusyReaderOnAFastNetworkLeavesTheConfirmationToTheLeader` | `TestBusyReaderConfirmsItsReadsOnEveryNetwork` | The exception for fast networks is removed, so the second half expects all reads instead of none. |
| `TestPacedWriterDelaysOnlyFramesThatFollowAWrite` | `TestPacedWriterDelaysOnlyFramesThatFollowAWriteOfABusyConnection` | The same assertions, after the connection has become busy. Before that, no frame may wait. |

## The safe point behind a slow clock

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `TestSeeds` | It fetches one timestamp before it waits for the GC safe point to advance | Seed 20003 left meta's clocks a minute behind, so an idle oracle stood still, and the safe point had already reached its last timestamp. The wait and its limit are unchanged. |

## Reads that pass a committed lock

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `TestWaiterEndsTheDeferralOfASecondaryCommit` | Its reader is a scan | A point read no longer waits. `TestPointReadsPassADeferredSecondaryCommit` holds it to the same 1.25 ms, which no longer follows the deferral. |

## Independent check

A model-run review that wrote none of these changes removed the code that each test protects.

| Test | Result |
| --- | --- |
| `TestPagesAreBounded` | As strict: it fails without the limit on skipped keys. |
| `TestProxyForwardsOnlyWhatTheCallerMayRequest` | It passed without the check of the target, since a failed dial has the same code. A server now listens at that address, and the test fails in 5 of 5 runs without the check. |
| `TestAllFollowersAreEagerForASingleCallerIfSyncsTakeTime` | Stricter, by reading: it also checks the count, and a load below the limit. |
| `TestGracefulStopDuringAFenceUpdateNeedsNoAbsentStore` | As strict: it fails in 10 of 10 runs without `writer_nonce`. Its members are killed together, which avoids [a known wait](bugs/returning-store-is-no-witness.md). |
| `TestHealthyClusterRecordsLoadButNoFault`, formerly `…ButNoEvents` | It allowed 10 slow calls at any time. Those of the second half, when no range splits or moves, now fail it. |
| `TestPointReadsPassADeferredSecondaryCommit` | It failed in 103 of 200 runs: its read raced with the resolution, which first asks the oracle. The tests of that file now wait for that. |

## Backlogs

| Old test | New test | Why |
| --- | --- | --- |
| `TestFaultsAtThePeakDelayNoCall` | The same name, at 80% of the peak instead of 100% | No system drains a backlog, or survives the loss of a store, at all of its capacity, and the promise is for 80%. The limits are the same, and only the delay is still an expected failure. It adds the oracle leader and a zone. Its restart of one store is now `TestRollingRestartAtThePeakDelaysNoCall`, with every node and 800 ms. |
| `TestOP5OverloadKeepsThroughputAndRecovers` | The same | Stricter: 85% of the peak instead of 80%, and a miss fails. Only its bound on the later p99 is an expected failure. |
| `TestRollingRestartCausesNoClientError` | The same | Stricter: it no longer excuses the transfers of one restart. |
| `TestQueueIsLongOnlyDuringABurst` | `TestQueueGrowsOnlyDuringABurst` | Only a growing queue is shortened now. The time and the error are the same, and `TestQueueStaysLongUnlessItGrows` covers the other cases. |
| `TestCallersThatRepeatRejectionsAtOnceAreDelayed` | Deadlines of 60 ms instead of 80 | They must be below the predicted wait, whose margin is now 1.5 instead of 2. The bound is the same. |
| `TestBusyCPUsLowerTheLimitOnlyWhileCallsFinish`, `TestBusyCPUsAloneNeverLowerTheLimitBelowTheLongestLatency` | The run queue delay is just above 10 ms instead of 20 ms | The excess now raises the limit, which `TestLimitGrowsWhileArrivalsFillTheRunQueue` covers. The expected limits are the same. |
| `waitForBackup` and the count of windows in the fault rounds | The same | It waits for exactly one window that reaches the present. A base that finished before the log had reached it was a second window for a moment, and failed a run. A gap still fails, at the timeout. |

## A further review

A model-run review that wrote none of these changes compared each test with its earlier text. It removed no code to see them fail.

| Tests | Result |
| --- | --- |
| `TestHoldsAreCreatedAndDeletedOnBothServers`, `TestCompleteTSCoversADelayedOnePhaseCommit`, `TestPointReadsPassADeferredSecondaryCommit`, `waitForBackup` | As strict. They have another error reason for a time in seconds, or a longer wait before the same assertions. |
| `TestPathFlagsRefuseNonLocalPaths` | As strict, except for the three spellings that now name a bucket. |
| `TestRotationOfTheAuthorityFailsNoCall`, `TestLoopIsPacedOnlyWhileItIsBusyAndMostPeersAreDelayed`, the payment recipe tests | Stricter. The recipe's ledger check reads only the listed wallets, where it scanned all, but it asserted only on those before too. |
| `TestFaultsAtThePeakDelayNoCall`, `TestRollingRestartAtThePeakDelaysNoCall` | **Weaker** in their load, 80% of the peak instead of 100%. An error fails them, but a delay is an expected failure. |
| `TestFaultsAtThePeakDelayNoCall` at 100% of the peak | `TestFaultsAtFullCapacityDelayNoCall` | Unchanged apart from its name, so the tests at 80% are additions. |
| `TestMisdirectedRequestsAreAnsweredWithRoutes` | The same, without leader transfers | The leader changed after the split in 5 of 3,600 runs. With transfers blocked, none of 9,600 failed. The assertions are the same. A model-run review that did not write that change found it **weaker**: the earlier split had also moved the second range's leader, in 30 of 30 runs. A store that omits the routes of ranges that it only follows passed 10 of 10 runs. The test now moves that leader itself, and fails 10 of 10 runs with that bug. |

## Tests of 801dc0e that have changed

A model-run review that wrote none of these changes compared each test with its earlier text, apart from the last row, which is its own change.

| Tests | Result |
| --- | --- |
| `TestSyncsArePacedOnlyWhileTheNodeIsBusyAndItsPeersAreDelayed`, `TestFullBlockCacheMakesRoomForAMemTableUntilPebbleHasASpare` | **Removed** with the code that they tested, without a successor. |
| `TestProposalsArePacedOnlyWhileTheLoopIsBusyAndMostPeersAreDelayed`, formerly `TestLoopIsPaced…` | As strict: the same steps and factor, at the new interval. Two new tests bound the wait of a proposal. |
| `TestStoppingStoreFinishesItsBatches` | As strict. Its batch reached the home through a stale route, and now through a client without the fast path. |
| `TestHealthFollowsTheCluster` | Stricter: it also kills the stores, and requires health after the first kill. Its request timeout is 5 s instead of 2. |
| `TestRestartBesideAStoreThatCrashedWithAHungDiskNeedsNoOperator` | Stricter: it is no longer an expected failure. |
| `checkIncidents` of the fault rounds | It skips acknowledged incidents. Only the rounds with a recovery acknowledge any, and then all that exist: **slightly weaker** there. |
| `TestAuditFindsNoViolation` | Stricter: the same faults, and changes of settings. The rounds of an upgrade, which are new, leave the disks intact. |
| The simulation | Stricter: longer bursts, pairs and abandoned batches. A bit flip on a disk that another fault has emptied is no failure. |
| The restart model | More faults. The earlier searches keep their schedules and rules. |
| `TestRandomFaults` | After a group's last commit, the application reports its uncommitted splits as void, as a store does from meta's descriptors. It never did, so a removed replica with such a split kept its successor from starting, in seed 164 of 300. The assertions are unchanged. |

The same review planted three bugs in the [bypass of package raft](entry-cpu.md).

| Bug | Simulation | `TestBypassCommitsOnlyWhatAQuorumHasSynced` |
| --- | --- | --- |
| A leader commits on one sync | Seeds 1 and 2 fail | Not run |
| A follower acknowledges before its sync | Seed 1 fails with 66 violations | Fails |
| A leader counts its own entry before its sync | 50 seeds pass | Fails |

## The audit's check of a recovery report

`checkRecoveryWrite` looked for the first present key of a partial write in the report. It now accepts any present key, because the report omits a secondary
that still has its lock ([the run](independent-check.md#final-check)). A model that did not write the change found it as strict: each key belongs to one write.
`TestPartialWriteMustBeInTheRecoveryReport` shows that an unlisted write still fails.

## Tests of 469ac2b4 that have changed

The verdicts are those of model-run testers who wrote none of the changes.

| Test | Change | Verdict |
| --- | --- | --- |
| `TestRemovingADownStoreEndsTheWait`, `TestRemovingAReplacedStoreEndsTheWait`, `TestRemovalOfAStoreThatHasJustStoppedDeclaresItLost` | They asserted that a removal gives up a disk, which was the bug. Now `TestAwaitedStoreCanBeDeclaredLostDuringItsRemoval`, `TestRemovalOfAReplacedStoreKeepsTheWaitForIt` and `TestRemovalOfTheOnlyHolderOfACommitKeepsItsDisk`. | Stricter on safety. They **drop the bound of 3 s** on the end of the wait. |
| `TestReportOmitsACommittedKeyThatStillHasItsLock` | Now `TestReportListsACommittedKeyThatStillHadItsLock`, which requires that key. | Stricter |
| `TestPartialWriteMustBeInTheRecoveryReport` | Now `TestDamagedWriteMustBeInTheRecoveryReport`. The audit again requires every present key in the report, and also checks failed writes. | Stricter |
| `checkIncidents` | It also checks acknowledged incidents. | Stricter |
| `TestForeignWriteDuringARestoreIsReported`, `TestInterruptedRestoreIsRecognizedAndResumed` | A restore now rejects applications, so they write with the restore's access. | As strict |
| `TestDeletedLogObjectShrinksTheWindowAndCausesANewBase`, `TestSingleBackupBecomesTheFirstBase`, `TestRestoreWithLittleMemoryShrinksItsStepsOrNamesTheCommit` | They follow the filling of gaps, the end record and the recorded task. | As strict |
| `TestCallersCommitTimestampMovesNoOracle` | It relied on an oracle that stands still, and now bounds its advance. | As strict: both versions detect four planted bugs. |
| `TestDeleteRangeResumesAfterHalfOfItsTimeout` | It makes the new first call. | As strict |
| The three older tests of `revert` that reverted single keys of one transaction, and the audit's reverts | They pass the option for partial transactions. New tests and half of the simulation's reverts cover the default. | The audit **does not run the default**. |
| The tests of roles in `test/cli`, and the late fences in the tests of promotions | They verify a gateway as the manual does, and pass `--no-wait`. | As strict |
| `TestSixMetaMembersRecoverFromPowerLossWithoutAZone`, `TestSixMembersOutliveOverlappingZoneOutages` | They required a start that [loses a hold](bugs/old-witness-confirms-old-members.md) beside one zone's old disks. `TestSixMembersRecoverFromPowerLossOnceTheAbsentZoneIsDeclaredLost` and `TestSixMembersOutliveOverlappingZoneOutagesOnceOneIsDeclaredLost` require the wait and its remedy. | **Weaker on availability.** The tester found no flaw in the argument. |
| `TestOldDiskThatListsARemovedStoreWaitsForTheCurrentVoters`, `TestOldDiskThatListsALostFormerVoterWaitsForTheCurrentVoters` | `TestOldDiskThatListsAnAbsentFormerVoterWaitsForTheCurrentVoters` has the same old disk after a move with recorded positions. | Weaker at first, because a mixed cluster records none. That was a lost commit, which is fixed and tested. |
| `TestReplicaThatListsARemovedStoreQueriesANewerLeader` | Now `TestReplicaThatListsARemovedStoreFollowsANewerLeader` | As strict |
| The two tests of a deposed leader beside old disks | Their setup [raced with an election](bugs/deposed-leader-tests-race-with-an-election.md). | As strict |
| `TestIncidentOfALostPeerCausesAGap` | It loses a real commit, instead of reporting a made-up incident. | As strict |
| `TestHotKeyRecoversWhileCallersResolveTheirBatches`, `TestTimeoutExcludesTheQueuesOfASlowLink`, `TestMalformedPairIsRejected` | A request now expires in its store, and a pair may append a result. | As strict |
| The tests of the limiter's floor, queue and rejections | They follow the floor of 1 instead of 512, and rejections by one store of 60 set no limit. | Acceptable. `TestWaiterNearItsDeadlineIsRefusedInsteadOfStarted` had become weak, and now fails with a margin of one latency. |
| The tests of the write budget | They follow [the new budget](network-waits.md). `TestLockResolutionsJoinOtherWritesWithinTheBudget` replaces `TestCommitsWaitLessThanReadsForTheSameBudget`, whose rule is gone. | The bound on a commit's wait is gone with that rule. |
| `TestRequestsWithoutAnIndexCommitOnlyInTheSentSequence`, `TestDelayedDeleteHoldKeepsALaterHoldOfThatName`, `TestPromotedClusterRejectsEveryCursorOfItsUnfencedSource`, `TestShortListingOfABackupWithoutAnEndRecordIsRejected` | Expected failures that are now ordinary tests, with their scenarios and further ones. The second requires the delayed request to fail. | Not reviewed |
| `TestOnlyTheSentSequenceOfMutationsCommits` | Without indexes, it now requires a rollback for every sequence, because both requests write one key. `TestRequestsThatCommuteNeedNoIndex` has the commit without indexes. | Not reviewed |
| `TestCountIncludesRepeatedKeysAndIdenticalRequests` | It sends the index, which its repeated key now needs. | Not reviewed |
| `TestBacklogBeyondTheSortSpaceIsReadInShorterIntervals`, `TestReportOfASurvivorBelowTheSafePointIsMarked` | Each has a further assertion. | Not reviewed |
| `TestSlowWitnessesOnlyDelayTimestamps`, `TestRestartedMemberReachesAWitnessThroughARestartedStore`, `TestClientThatWasCutOffFollowsTheReplacementOfEveryMetaMember`, `TestOpenSnapshotReadsWithoutMetaAfterAPausedStoreHasResumed`, `TestOneNewestDirectoryRecoversMetaFromOldDisksOfAllMembers`, `TestMetaImagesFromAStartWithoutStoresResume` | Expected failures that are now ordinary tests, with the same timeouts. Their steps for the operator's remedy are gone. | Not reviewed |
| Every test with `SetDiskExhausted`, the simulation included | Stricter: a `WriteAt` past the end of a file now fails too. | Not reviewed |
| `TestRestoreWithLittleMemoryShrinksItsStepsOrNamesTheCommit` | Now `TestRestoreWithLittleMemoryShrinksItsSteps`. It required the failure at a large commit, and now requires every row. | Not reviewed |
| `TestLagOfABlockedConsumerKeepsGrowing` | Ordinary. Its consumer has no hold, and `TestLagOfADeadConsumerLastsAsLongAsItsHold` covers one with a hold. | Not reviewed |
| `TestOperatorEndsTheHoldOfAnOpenSnapshot` | Ordinary, and moved to package `client`. It also checks the reads. | Not reviewed |
| `TestStatusOffersNoRecoveryThatGivesUpARunningStore`, `TestRestoreReplaysACommitAboveAQuarterOfTheMemoryLimit`, `TestPartialDeletesOfALargeRangeFreeACriticalFollower`, `TestWritesToLargeRangesContinueWithOneFullAndTwoLowDisks` | Ordinary. | Not reviewed |
| deploy/prometheus/alerts_test.yml | A former leader's stale lag is 60 s instead of 900 s, since the rule takes the maximum. Such a series lasts a minute. | Not reviewed |
| `TestRestartSearch` | It no longer tolerates the hang after a missed split, nor a wait within 5 s of a graceful stop. Two new kinds are outside CI. The schedules of the existing seeds are unchanged. | Stricter; not reviewed |
| `TestRightRangeElectsALeaderWithVotersRemovedFromTheLeftRange`, `TestNewVoterDoesNotAwaitAStoreThatHadStoppedGracefully`, `TestStoreOnAnEmptyDiskJoinsDespiteALateHeartbeatOfItsPredecessor`, `TestTwoStoresRestartBesideOneThatOneOfThemStillAwaits` | Expected failures that are now ordinary tests, with the same faults. The last two have a second case. | Not reviewed |
| The simulation's `checkNumberedWallet` | It reads the counter, the balance and the entries concurrently, with the same assertions. Its first read had waited for the commit, which hid a planted bug. | Not reviewed |
| `TestClientsThatSeeBothClustersUseOnlyThePromotedOne` | Its gateway has a timeout of 5 s instead of 300 ms. On a starved machine it never served, probably because that timeout also bounds its selection of a cluster. The assertions are unchanged. | Not reviewed |
| `TestDelayedWatchPageShortensNoLaterHold` | It expected a cursor with a TTL of 1 s to stay held for another call's hour, which was [a bug](bugs/corrected-future-hold-stops-gc.md). It now expects each timestamp for its own TTL. | Equally strict, by a model's review |
| `TestMetaRecoveryPrefersANewestDiskToASecondHistory` | Now the ordinary `TestMetaRecoveryKeepsTheHoldsOfANewestDiskBesideASecondHistory`, with the same steps and check. | As strict, by a model's review |
| `TestSecondStartKeepsTheCaughtUpGroups`, `TestFirstBurstOfAClientFailsNoCall` | Ordinary. The second has three more cases. | As strict, after a review found a dropped final write |
| The search's `range-second-crash`; the simulation's seeds 9, 20, 31, ... | Half of the former's seeds have a further start and crash. The latter have a step for discards. | As strict, by a model's review |
| The audit with `-audit-recoveries` | It raises the GC retention and waits for the idle marks before it destroys stores. With 6 s, an idle range was older than the safe point, so the report put every key in doubt, and the command's exit code 1 failed the run. The checks are unchanged. | Stricter, by a model's review, but it no longer covers a short retention |
| `TestRecoveryEndsTheWaitOfMembersThatAreAllOnOldDisks` | It matches the new wording of the report, with the same counts. | As strict, by a model's review |
| `TestRandomFaultsLoseNoCommit`, `TestTwoOldDisksOfFiveLoseNoCommit` | **Weaker** while [two bugs](bugs/lost-peer-causes-no-gap.md) are open: a gap whose event names one of them is an expected failure. The standby is then checked up to the gap, and each window is restored. | A model's review found that other gaps, the standby and the later windows were unchecked. The version that checks them, and that tolerates the second bug, is not reviewed. |
