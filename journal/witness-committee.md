# A bounded committee witnesses every change of meta

## Problem

Meta acknowledged an entry once every voter had it, and turned to the stores only while a voter lagged. The stores' records of the members' positions
were otherwise up to 1.3 s old. With all members' disks 0.7 s old and their clocks behind, a new snapshot missed an acknowledged commit, and `status` was
clean. A start also counted as confirmed after any two stores, which [could both have lagged](bugs/lagging-stores-confirm-old-meta-disks.md).
A model-run review found both in virtual time.

## Decision

- **Write.** Nothing is acknowledged before w of the n witnesses have saved positions that cover it. `requireLeader` waits for that, so a new command is
  covered unless it opts out. Heartbeat responses take safe points, the first range and released ids from the last witnessed state. The one unwitnessed
  command is `declare-lost`, which ends the wait.
- **Read.** A leader issues nothing until n - w + 1 witnesses have confirmed its own log and those of a majority of the voters.
- **Committee.** n is at most 9, and w is stored with it. Both change only jointly, with a write quorum of the old committee. That quorum then exposes every
  earlier disk, however many changes follow. If its stores have been removed, the old disk waits for them.

The cluster version gates only the stored w. Until then w is the range majority of the genesis, which a live change of the replica count cannot alter.
The rule itself needs no new message, so it holds as soon as a new binary leads a majority of new members, and a disk from before the finalization cannot
switch it off.

## Options

| Option | Result |
| --- | --- |
| Witness only oracle bounds, on every store, with w = 2 | A 10-line prototype. It fixed both cases, but a start needs 999 of 1,000 stores, every store syncs five times a second, and holds and ids stay exposed. |
| Confirm only the leader's disk | Unsafe. An intact member that had been down wins the election beside two old ones, and the stores find its log current. `TestIntactLeaderIssuesNoTimestampBesideOldVoters` fails in 5 of 5 runs. |
| Confirm a start only by the witnesses | A rolling restart beside two silent stores of five stops the oracle: `TestRollingRestartOfMembersNeedsNoReadQuorum` fails in 5 of 5. A member that has caught up with a confirmed leader is now confirmed too. |
| 6 of 9 restarted stores replace an absent member | Unsafe inside the fault model, and built to check that: zone C fails, A and B acknowledge a hold, B fails, A returns on images, and C returns. `TestZoneOnOldDisksDoesNotReplaceAnAbsentMember` fails in 5 of 5. That case now needs 8 of 9. A stop of everything therefore survives one absent member and one absent witness, but an absent zone needs `declare-lost` of its member. |
| w = 2 below 9 stores | A start needs 5 of 6 stores, so it does not survive a zone. With zone labels, w is now one more than the largest zone: 3 of 6, and 4 to start. Without labels it stays 2, because meta [must outlive a zone with most stores](bugs/witness-quorum-exceeds-a-range.md). |
| Lost witnesses lower the read quorum, as before | With one of three declared lost, one lagging store confirmed a start. The read quorum now counts them, or needs all that remain. |
| Timestamps from a restarted disk without witnesses | That disk may predate every store. It now issues ids, but no timestamp until a store has joined. |

## What failed

- Two stores returned on old disks, retired their ids, and then got their newest directories back. Their successors were two of the three witnesses, and had
  vanished, so neither could register. Replaced stores now stay witnesses while a range is unavailable, and a lost one counts in a quorum that has another.
  Keeping them until their removal was too much: three lost disks of five then blocked a restart.
- A store was a candidate as soon as its registration was committed. If the reply was lost and the members restarted, the read quorum needed a store that did
  not know its id, and its registration needed that quorum. The simulation found it (seed 523). Only stores with a recorded position are now selected
  (`TestStoreWithoutItsIDIsNoWitness`).
- The committee left a failed zone whenever a member was down too. Six members then waited if a second zone failed as the first returned, although they
  need no witness in place of two. They then kept that zone's witnesses for the repair delay, until that start [proved unsafe](bugs/old-witness-confirms-old-members.md).
- The leader offered proxies at each failed call to a witness, now five times a second, and whether it reached a partitioned store depended on a race.
  It now does so only in a round that has lasted 100 ms.
- A member's removal could start before its request was acknowledged, since that takes a round longer. It now waits for the witnessed state.

## Cost

In virtual time, with a round trip of 1 ms, 3 members and 3 zones; one run of 5 s each. A save is two syncs, of the file and of its directory. Stores
that are no witnesses still save once a second.

| Stores | Calls/s, before | After | Saves/s, before | After | Median hold, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 0 | 15 | 3 | 15 | 3.3 ms | 5.0 ms |
| 60 | 0 | 45 | 60 | 96 | 3.2 ms | 5.1 ms |
| 3, a zone down | 10 | 10 | 10 | 10 | 24 ms | 5.2 ms |
| 60, a zone down | 176 | 45 | 176 | 76 | 25 ms | 5.1 ms |

On real processes (3 members and 3 stores on one ext4 disk of an overloaded machine; three alternating runs of 200 calls), the median hold took 1.3 to 1.4 ms before and
3.5 to 3.7 ms after, and the 99th percentile 3.5 to 6.2 ms and 17 ms. Rounds start at least 10 ms apart, which bounds a witness to 100 saves a second.
The median `OpenSnapshot` took 0.27 to 0.28 ms before, and 0.28 to 0.33 ms after: a timestamp waits for no witness.

The larger cost is availability. With two of three stores down, meta issues no timestamp and registers no store; no range has a majority then either. In a large
cluster the same holds if five witnesses fail before any is replaced. A restart of all members needs a read quorum, not the majority of one range.

## Tests

| Test | Without the change |
| --- | --- |
| `TestOldMetaDisksHideNoCommitOfIntactStores` | Issues an older timestamp in 18 of 30 runs |
| `TestOldMetaDisksLoseNoChangeAcknowledgedJustBeforeAPowerLoss` | Loses the hold and the range id in 3 of 3 |
| `TestOldDisksOfAllMembersIssueNoTimestampBesideAQuorumOfLaggingStores`, formerly an expected failure | Fails in 3 of 3 |
| `TestGracefullyStoppedClusterStartsWithoutAMemberAndAWitness` | No timestamp in 3 of 3 |
| `TestDiskFromBeforeTheFirstStoreIssuesNoTimestamp` | Fails in 5 of 5 without its rule |

These tests demanded the former rule, or depended on it:

| Test | Change |
| --- | --- |
| `TestRestartedMetaServesBesideTheQuorumOfOneRange` | It required the unsafe start with 2 of 5 stores. `TestRestartedMetaServesExactlyBesideAReadQuorum` replaces it: for eight cluster shapes, nothing with one store too few, and a timestamp within 3 s of the next. |
| `TestBrieflyLateMemberBesideDownStoresIsNoMetaOutage` | It required timestamps with one of three stores, and so failed with the prototype. `TestBrieflyMissingWitnessesAreNoMetaOutage` replaces it, with the same checks after one store has returned. |
| `TestNodeWithAMissingOrTruncatedFileReportsCorruptionOrRecovers` | It required that a log segment of 0 bytes is kept. More entries give meta's log a second segment, and the empty one is then deleted. The former code fails alike if the test runs 3 s longer. Only files with content must now be kept. |
| `TestDeclaringAMetaMemberLostNeedsNoLeader` | **Weaker on availability:** the declaration yields a leader within the same 5 s, but timestamps need 3 of its 4 stores. |
| `TestUnreadableDirectoryRetiresNoNode` | It starts each store again before the next, and now also compares the node ids. |
| `TestHandshakeThatEveryReplicaDeniesFailsTheCall` | It opens its snapshot before the stores stop. |
| `TestRangeWithoutAMajorityServesNothing`, `TestStoreWithALostDiskNeitherVotesNorLosesACommit`, `TestReplacedStoreThatReturnsWithAnOldDiskDoesNotVote`, `TestConcurrentRegistrationsOfAReplacedStoreAllSucceed`, `TestCallsToAnUnavailableRangeDoNotFillTheLimit`, `TestCallsOnAnUnavailableRangeFail`, `TestCommandsForUnavailableRangeDoNotBlockTheirStream`, `TestFewCommandsWaitForAFailingRange` | Five stores, so that the oracle outlives the range. The first two still passed with three, but their write or registration then ended at meta. |
| `TestSuccessorsOfThreeLostDisksDoNotBlockEachOther` | It waits until two successors are witnesses before it restarts meta and empties the third disk. |
| `TestAdvancedOracleAndRangeIDsSurviveFailover`, `TestEveryMemberCanBeReplacedByEmptyDisk` | They have stores. |

## Independent review

A model-run review that wrote none of this found two ways for a paused leader to hide old disks. Its followers elect a successor, acknowledge a change,
and return on images from the time of the pause.

| Defect | Fix | Test, which fails in 10 of 10 runs without it |
| --- | --- | --- |
| The paused leader's last witnessed entry confirmed those images without any store. Among six members, two old disks then vouched for each other, and elected a leader without the holders. That is inside the fault model. | The witnessed entry must follow the record of the member's new incarnation. A confirmation by catching up takes a second longer. | `TestDeposedLeaderConfirmsNoOldDisk` |
| Among three members, the resumed leader kept its term beside two old disks, and the witnesses saved its positions. On real processes it acknowledged a hold, without the one of the later term. | A leader that finds a later term on a witness repeats the confirmation. Refusing that witness instead could block it for good after a lost history. | `TestDeposedLeaderBesideOldDisksAcknowledgesNothing` |

The second case is a lost majority, and the fix covers only part of it. The leader's write quorum may miss the later one if w is no majority of n. If its clock
was paused too, it can also issue the rest of its last bound, at most 0.6 s with fast disks, before it calls a witness. [A later fix](bugs/old-disks-revive-a-deposed-leader.md) covers both.

These schedules found nothing:

- 60 seeds of six events each, with 1, 3, 5 or 6 members, 3 to 12 stores, and 3 or 5 replicas: a lost zone or machine, a power loss with starts in any order or
  without a dead store, rolling restarts beside it, growth, removals down to the replica count, and empty disks. Every failover took under 2 s, and none caused an incident.
- Old disks on all members from before a change between 1, 3 and 5 members, a finalization, a change of the replica count, seven new stores or a replaced one,
  beside one, two or all stores: no timestamp.
- Graceful stops of 3 and 6 stores, in sequence, together and 100 ms apart, and a start without each replica of a range.
- Syncs of 10 to 100 ms on every node: no timestamp took over 41 ms, and no failover over 1.5 s. At 200 ms they took 2.0 and 2.9 s.
- On real processes, old disks on all of 1, 5 or 6 members: no read, and the hold is there with the newest disks. Disks from before a restore
  are refused too, and a restore followed by a power loss causes no incident.

Six members need not wait when a zone is lost just before another returns, since two majorities share two members. They serve within 5 s with 3, 6, 9 and 12
stores, as in the other orders of zone faults. After the repair delay, with 6 or more stores, they do wait, and must: the failed zone alone can then be a write
quorum, and so have the only record that reveals old disks on all members.

The changed tests are as strict as the table says, except that the replacement of `TestRestartedMetaServesBesideTheQuorumOfOneRange` required no commit and no
graceful stop. `TestRestartedMetaCommitsBesideAReadQuorumAndTheQuorumOfOneRange` restores both, with the same 5 s. The commands at the end of
`TestRestartedMetaServesOnceItsLostStoresAreDeclared` follow its assertions and the loss of three disks, so they weaken nothing that it checks.
