# Independent check

The history checker and the fault tests were written together with the code that they test. This check started again
from the documentation: a new list of promises, a new recorder and checker (`test/audit`), and a review of the code.

## Promises

A is checked by the audit on every run. R was checked by reading the code, and has directed tests elsewhere. N was not
checked here.

| Area | Promise | Check |
| --- | --- | --- |
| Durability | A commit survives kills, pauses, partitions, the kill of all nodes, and one empty or old disk | A |
| | It survives power loss, a failed sync and a corrupt disk | R |
| | No lock or record is lost in a split, move or leader change; replicas hold the same data | A |
| | A node with an old disk does not vote away a commit | A, findings 1 and 2 |
| Reads | A get, multi-get or scan at T shows exactly the commits up to T; scans keep order, bounds and limit | A |
| | A read below the safe point fails, and is never partial; an open snapshot or a hold keeps T readable | A |
| | A transaction reads its own writes, combined as the table in `docs/client.md` says | R |
| | A future timestamp is refused | R |
| | Readers take no locks and do not wait for a TTL | R |
| | Stores remove orphaned locks unaided | A |
| Writes | Of two concurrent writers or lockers of a key, at most one commits, across all interfaces | A |
| | An insert commits only over an absent key | A |
| | Any error but an unknown outcome means that the write never commits | A |
| | An unknown outcome resolves to one result, in any client; below the safe point it is never "aborted" | A; R |
| | `RunTransaction` repeats its function only after an abort | A |
| Batches | All or none, in order, at most once, with the reported values, ordered by `CommitTS` and `Sequence` | A |
| | A failed condition held during the call, with the reported value; no batch fails with a conflict | A |
| | A batch over 1 MiB or 1,024 operations has the same result | R |
| | The idempotent transfer of `docs/payments.md` pays once | R, finding 4 |
| Timestamps | Unique, and above every one that was returned before the call, through failovers | A |
| | The same through relays and under clock jumps | R |
| Majority | Without one, no read, commit or timestamp succeeds | A |
| Gateway | An error detail means no commit; a token or a cancellation record settles a lost reply | A |
| TiKV | The same data and isolation; commits at the client's timestamp; `GetTxnStatus` settles an unknown outcome | A, finding 3 |
| | `DeleteRange` keeps older snapshots; unsupported calls fail | R; N |
| Backup | A restored backup equals the snapshot at its timestamp | A |
| | A damaged backup changes nothing; an interrupted restore continues | R |
| Full disk | Reads, deletes, commits and GC continue | R, finding 5 |
| Other | Failover within 2 s, overload rules, memory limit, TLS roles, size limits, CLI output | N |

## Findings

The audit found no violation. The review found these; each test failed before its fix.

1. **A slightly old disk lost a commit although its other holder was up.** The disk was rolled back by less than one
   report to meta, and the other holder had restarted, which erases its record of that disk. The rolled-back node then
   elected the third replica. `docs/guarantees.md` excused this as a lost majority, but an intact copy was reachable.
   Storing each peer's position durably would cost a second sync for each commit. Instead, peers now add their log ends
   to the position reply, and for 13 s a started node votes for no older log (`internal/multiraft/vote_floor.go`). The
   first version also suppressed the leader query of a replica below the floor, so a removed replica did not learn of
   its removal; `TestChangeReplicasKeepsALiveQuorum` caught that.
   Test: `TestUndetectedOldDiskElectsNoReplicaThatLacksACommit`.
2. **Meta's record of a store could be arbitrarily old**, not half a second. A follower that is cut off from meta keeps
   acknowledging writes. Rolled back to any point of that time, it passed the check and lost a commit. Stores now also
   report their peers' positions. Test: `TestOldDiskOfAStoreWithoutMetaIsDetected`.
3. **client-go read an empty value as an absent key**, which `docs/tikv.md` listed as a difference. A get or batch get
   of such a value now fails. Test: `TestEmptyValueIsNotReportedAsAbsent`.
4. **The advice for an unknown outcome could report a paid transfer as declined.** A repeat can fail for lack of funds
   while the first call is in flight, and that call can pay later. `docs/payments.md` now says to resolve or cancel it.
   This changed only the documentation, and has no test.
5. **A full disk refused concurrent delete batches.** At a shared home they need a lock record and may share a group
   with other writes. The client now retries alone after any failure there.
   Test: `TestFullDisksAcceptConcurrentDeleteBatches`.

Suspicions that proved wrong:

- Pebble takes a damaged MANIFEST record for the end of the file, and can open at an earlier state. That state is
  consistent, and the log either replays from it or shows a gap, after which the store rejoins.
  `TestDamagedEngineMetadataLosesNothing` passed without a change.
- A prewrite in flight while old locks are settled commits above the safe point, so its record is not collected.
- An attestation that precedes the oracle's allocation still orders the timestamp after every one that was received.

Left open:

- Batches that each combine several of the same 12 hot keys took 270 ms on average, and some took 3 s (96 callers, cores
  shared with other work). The answers were right.
- A delete that shares a group at a hot key with another write is still refused on a full disk.

## Review of the demotion of voters

Commit `8429d9c` was read against etcd raft 3.7.0 by a model that had not written it.

- **Safe.** A commit hint names an entry that its sender has applied, and the receiver accepts it only if its log has
  that index and term, so the prefix is committed by log matching. The sender learnt the index from a leader that had
  applied it, which read confirmation relies on. Reloading Raft keeps the term and vote. Raft lets a learner vote, and
  refuses a campaign while a committed change is unapplied.
- **One outage.** An outgoing voter can win an election before it learns of its demotion. Raft then makes it step down
  without a message, and followers that had already applied the demotion waited for their periodic audit, up to 31 s.
  It now announces the step-down. Test: `TestLeaderThatAppliesItsOwnDemotionIsReplacedAtOnce`.
- **The two changed tests are as strict as before.** Each still gives the group 5 s to finish the change unaided, and
  only then removes the learner. Without the wait for a durable commit index,
  `TestRemovedVoterOutlivesTheUnsyncedCommitOfItsRemoval` fails both before and after the commit. It covered only the
  first of what are now two entries, so it now crashes the leader at four points and checks the recovered commit index.
- **Left open.** A voter below its vote floor does not campaign, so it gets no hint for up to 13 s after its start.

## Review of the later changes

A model that had not written them read the batch executor, the version cache, read confirmation, the safe points, the
bulk load, the deferred apply, leader-timed locks and the client's limiter. Each test failed before its fix.

1. **A split could let a reader skip a commit.** The mark of a leader-timed lock relies on the key's latch, but a split
   moved the same lock to a range with other latches. A commit that still waited for the oracle in the old range could
   then reset the mark of its retry. A moved lock is now a copy without a mark.
   Test: `TestCommitAttemptFromBeforeASplitCannotUnblockReaders`.
2. **The documented transfer reported a cancelled id as paid.** It took any ledger entry at its key for an earlier
   payment, also the cancellation record that the same page recommends. It now compares the value.
3. **A time after the year 4199 wrapped around**, so a read at it could answer from the past. It is now refused.

Suspicions that proved wrong:

- Pebble makes an ingested table durable before older memtable writes that do not overlap it. Recovery already allows
  records that are ahead of a checkpoint.
- A follower counts as replayed while its effects are still deferred, so a collection can start early. The pass still
  stops once a version at or below its safe point is applied.

### Repeated tests

- `TestCallEndsByTimeoutContextOrClose` passed 17,000 runs and `TestConflictReleasesTheOtherLocksAtOnce` 550. Commits
  `78342e1` and `924d5c9` had already addressed their failures.
- `-race` reported no race. One run of `test/scenarios` crashed inside the race detector; one with `-cpu 1` passed.
- **Open:** the batch case of `TestTenWalletsThatPayEachOtherMakeProgress` exceeded its 1 s bound in 2 of about 345 runs,
  with 1.15 and 1.39 s. Every balance was right. The first guess, two homes that hold each other's key, was wrong: no
  wait for a home key timed out. A lower reservation TTL on fast networks moved only the extreme tail, by too little to
  tell from chance, and was not kept.

| Longest batch of a run, ms | Runs | Median | Three highest |
| --- | --: | --: | --- |
| `18fc5a6` | 76 | 312 | 559, 562, 677 |
| `68e28d0` | 328 | 298 | 891, 939, 1,150 |
| The same with a TTL of at most 750 ms where locks are short | 396 | 288 | 871, 873, 935 |

## The audit can fail

`TestCheckerReportsEachAnomaly` alters a valid history in 15 ways. Eight bugs were also planted in the product, one at a
time, and run with faults.

| Planted bug | Violations in the first failing round |
| --- | --- |
| Readers ignore locks | 374 |
| Prewrite does not validate a batch's reads | 70 |
| A lock record is no conflict | 8 |
| The first batch of a group resolves as aborted | 302 |
| A reader's push is not recorded | 2 |
| A snapshot uses a prefetched timestamp | 590 |
| Stores serve reads below the safe point | Missed in 40 s; 1 in a run of up to 3 minutes |
| Reads and timestamps are not confirmed by a quorum | Missed in 40 s; 450 in the third minute |

The last two show the audit's limits. A deposed leader steps down about when its successor is elected, so real processes
rarely expose a stale read; the last bug showed as commits without an oracle majority. Directed tests cover that case.

The first workload gave every caller all interfaces and several hot keys in a call. Callers piled up behind the slowest,
and it made 80 to 130 calls/s under faults. Each caller now has one interface, one in eight combines hot keys, and two of
three faults wait until commits flow again.

One run (seed 41) failed without a wrong answer: the audit's single `NewClient` attempt on the restored cluster got no
reply within 3 s, at a load average of 105 on 32 cores. The cause was not found; 13,000 further connections took at most
22 ms. No document promises that one attempt succeeds, so the audit now repeats it, as it does for its other clients.

## Last runs

`go test ./test/faults -run TestAudit -audit-rate 3000 -audit-worker-count 160`, on a machine that was busy with other work,
so the clusters were offered more than they could serve. No run found a violation.

| Commit | Runs | Calls | Commits | Reads | Node and network faults | Kills of the gateway or TiKV front end |
| --- | --- | --: | --: | --: | --: | --: |
| `4e357b3` | 3 of 8.5 min | 422,416 | 174,190 | 269,247 | 380 | 196 |
| `8429d9c`, with the demotion of voters | 2 of 5.4 min | 414,788 | 173,784 | 272,923 | 190 | 83 |

On separate machines the audit ran for 3 minutes, on an earlier commit.
