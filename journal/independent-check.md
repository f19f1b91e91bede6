# Independent check

The history checker and the fault tests were written together with the code that they test. This check started again
from the documentation: a new list of promises, a new recorder and checker (`test/audit`), and a review of the code.

This repeats every check marked A below for ten minutes, with three and with five replicas. Its argument is a build of the previous release, `a125263`.

```sh
test/audit/run.sh PREVIOUS_PERKV 10m
```

## Promises

A is checked by the audit on every run; A* was added for the [final check](#final-check), and A** for the
[check of `0fb6364`](#check-of-0fb6364), and A+ for the [check of every feature](#check-of-every-feature). A*** was added for the [check of the fault model](#check-of-the-fault-model), and F is checked there on the
record of the history driver. R has no check in the audit: it was
checked by reading the code in the reviews below, and has directed tests elsewhere. N has neither here. For the final check, a model
that had written none of the code made the list again from the design and the documentation, before it read the earlier one.

| Area | Promise | Check |
| --- | --- | --- |
| Durability | A commit survives kills, pauses, partitions, the kill of all nodes, and one empty or old disk | A |
| | It survives power loss on one, two or all nodes, a slow disk and a destroyed node | A, on separate machines |
| | A version that nothing overwrites survives flushes, GC and moves; only a committed batch leaves its inserted key | A** |
| | A store that ran on an empty directory may return with its own | A**, on one machine |
| | A commit survives old or empty disks on two of five replicas, and on two of five or six meta members, also beside blocked or delayed links | A***, F |
| | The replica count can change under faults, and no commit is lost | A***, F |
| | Crashes, pauses and partitions cause no incident; faulty disks on a minority cause at most `peer_lost`, which names such a disk | A***, F |
| | A loss after faulty disks on a majority is reported, where evidence survives | N; directed tests |
| | A commit survives a failed sync and a corrupt disk | R |
| | A follower with deferred effects serves all of them once it leads, and has the same checksum | A |
| | No lock or record is lost in a split, move or leader change; replicas hold the same data | A |
| | A node with an old disk does not vote away a commit | A, findings 1 and 2 |
| Reads | A get, multi-get or scan at T shows exactly the commits up to T; scans keep order, bounds and limit | A |
| | The same for absent keys and long values, which miss the version cache; for empty values and those over 1 MiB | A; A* |
| | The same for a multi-get of over 256 keys; for one that needs a second page | A**; R |
| | A read below the safe point fails, and is never partial; an open snapshot keeps T readable | A |
| | A named hold keeps T readable | A* |
| | A reader that passes a leader-timed lock misses no commit at or before T | A |
| | A transaction reads its own writes, combined as the table in `docs/client.md` says | A* |
| | A future timestamp is refused | A* |
| | Readers take no locks and do not wait for a TTL | R |
| | Stores remove orphaned locks unaided | A |
| Writes | Of two concurrent writers or lockers of a key, at most one commits, across all interfaces | A |
| | An insert commits only over an absent key | A |
| | A transaction fails with `ErrKeyExists` only if an inserted key had a value | A* |
| | Any error but an unknown outcome means that the write never commits | A |
| | An unknown outcome resolves to one result, in any client | A |
| | A token that is resolved during its commit gives the final result; below the safe point a commit is never "aborted" | A* |
| | A token resolves to the same result after version GC, and does not expire within the outcome retention | A***, F; for TiKV only the result |
| | `RunTransaction` repeats its function only after an abort | A |
| Batches | All or none, in order, at most once, with the reported values, ordered by `CommitTS` and `Sequence` | A |
| | A failed condition held during the call, with the reported value; no batch fails with a conflict | A |
| | That failure and the success of all earlier operations held at one point, so a repeated payment fails at its first insert | A+ |
| | The same on the fast path, in rounds that share a command or overlap, for a pair of busy keys, and at an overlap home | A+ |
| | Sequenced entries have no gap, and end with their balances | A |
| | Low priority changes no result | A+ |
| Key filters | An inserted key is never read as absent or inserted again, across loads, splits and leader changes | A+ |
| `DeleteRange` | It deletes the rows from before the call, and keeps later ones | A |
| | A batch over 1 MiB or 1,024 operations has the same result | A* |
| | An overflow, or a value of another length, fails an addition | A**; N |
| | The idempotent transfer of `docs/payments.md` pays once | R, finding 4 |
| Bulk load | A part is atomic, commits during the call and in key order, and changes no snapshot | A |
| | It never overwrites a value or a later write or delete, skips no other row, and may be repeated | A |
| | A call of more than 4 MiB for one range commits in several parts | N |
| Overload | A call that the client or a store refuses has no effect | A |
| Timestamps | Unique, and above every one that was returned before the call, through failovers | A |
| | The same under clock jumps; through relays | A, on separate machines; R |
| | Old disks on all meta members repeat no timestamp and lose no hold: meta issues nothing until the newest disks return | A***, F |
| Majority | Without one, no read, commit or timestamp succeeds | A, on one machine |
| Gateway | An error detail means no commit; a token or a cancellation record settles a lost reply | A |
| | Each call of `ExecuteCalls` has its own result or error, with the same promises | A |
| | A commit that lacks a counted mutation has no effect | A*** |
| | The pages of `ScanPage` add up to the scan; a read after `BufferMutations` shows them | A* |
| | The same through grpc-go's server, and with JSON over HTTP/1.1 | A** |
| TiKV | The same data and isolation; commits at the client's timestamp; `GetTxnStatus` settles an unknown outcome | A |
| | A single get is right; the timestamp 2^64-1 reads the newest data; an empty value is never reported as absent | A*, finding 3 |
| | The same with one-phase commit, whose unknown outcome is never reported as a failure | A+ |
| | `DeleteRange` keeps older snapshots; unsupported calls fail | R; N |
| Backup | A restored backup equals the snapshot at its timestamp | A |
| | A restored cluster refuses the backup's timestamp, and issues later ones | A*, which found a violation |
| | A damaged backup changes nothing; an interrupted restore continues; the old cluster's tokens are refused | R; R; N |
| | A restore of any time in a continuous backup equals the snapshot at that time, also after kills of the backup | A+ |
| Change feed | Each commit arrives once, in order, with its previous value and by its resolved timestamp, also after a resumption and through `WatchPage` | A+, F |
| | A feed over a rebuilt range ends with `ErrSnapshotTooOld` | N; directed tests |
| Standby | Each snapshot equals the primary at one timestamp, and none goes back; writes fail | A+ |
| | A promotion has exactly the commits up to its timestamp; that covers all of them if the backup has exited with 0 | A+ |
| | A promotion with `--source-endpoints` loses no acknowledged commit, and the old primary acknowledges no later one | A+ |
| Revert | The keys of the window return to their values; a later or racing write stays | A+ |
| Recovery | `recover apply` loses nothing outside its spans or up to their `complete_ts`, and lists every partial transaction | A+ |
| | `recover meta` loses no commit and repeats no timestamp; both raise an incident | A+ |
| | Lost nodes that return are fenced | N; directed tests |
| Settings | A change of the range size or the GC retention under faults stays in effect | A+ |
| Full disk | Reads, deletes, commits and GC continue | R, finding 5 |
| Upgrade | The promises hold while nodes go back and forth between the releases, and through a finalization under faults | A+, without old disks |
| | No call fails in a rolling upgrade; a node in maintenance loses no replica; `--cluster-id` excludes other clusters | N; directed tests on real processes |
| Other | Failover within 2 s, refusal of a duplicate address or a second backup to one directory, queue limits and order, memory limit, TLS roles, size limits, format upgrade, CLI output | N |

## Findings

The first runs of the audit found no violation. The review found these; each test failed before its fix.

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

`TestCheckerReportsEachAnomaly` alters a valid history in 19 ways. Eight bugs were also planted in the product, one at a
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

Those last two show the audit's limits. A deposed leader steps down about when its successor is elected, so real processes
rarely expose a stale read; the last bug showed as commits without an oracle majority. Directed tests cover that case.

Six more were planted for the release check. Each failed a run of a minute.

| Planted bug | Violations |
| --- | --- |
| A load overwrites a later delete | 5 |
| A load does not suspend its range | 53 |
| A reader passes a lock whose commit timestamp is being fetched | 29 |
| A new leader serves before its deferred effects are applied | A store stopped on its own assertion |
| A batch that the client refuses is sent | 661 |
| `ExecuteCalls` reverses its results | 3,798, after three panics of the audit on replies of the wrong shape were fixed |

The first workload gave every caller all interfaces and several hot keys in a call. Callers piled up behind the slowest,
and it made 80 to 130 calls/s under faults. Each caller now has one interface, one in eight combines hot keys, and two of
three faults wait until commits flow again.

One run (seed 41) failed without a wrong answer: the audit's single `NewClient` attempt on the restored cluster got no
reply within 3 s, at a load average of 105 on 32 cores. The cause was not found; 13,000 further connections took at most
22 ms. No document promises that one attempt succeeds, so the audit now repeats it, as it does for its other clients.

## Earlier runs

`go test ./test/faults -run TestAudit -audit-rate 3000 -audit-worker-count 160`, on a machine that was busy with other work,
so the clusters were offered more than they could serve. No run found a violation.

| Commit | Runs | Calls | Commits | Reads | Node and network faults | Kills of the gateway or TiKV front end |
| --- | --- | --: | --: | --: | --: | --: |
| `4e357b3` | 3 of 8.5 min | 422,416 | 174,190 | 269,247 | 380 | 196 |
| `8429d9c`, with the demotion of voters | 2 of 5.4 min | 414,788 | 173,784 | 272,923 | 190 | 83 |

On separate machines the audit ran for 3 minutes, on an earlier commit.

## Review of the bulk load's fault test

Commits `f5a361b` and `68e28d0` changed `TestSnapshotsAndInsertsStayCorrectDuringLoadsAndFaults`. A model that had not
written them found it **as strict on every answer, and not as strict on time**. The seeds, faults, frame loss and
comparisons are unchanged.

- **The larger memtables correct a defect of the test.** With the old limit, 1 of 6 runs hung in a write stall, behind a
  mutex of Pebble that stops virtual time. The cost is that this test no longer meets a stall, and has fewer flushes.
- **The time bound is tighter without frame loss, and looser with it.** The 8 rounds had 300 s together. Each now has 30 s,
  and 80 s for each lost frame. No fixed bound is valid under random loss. A bound that assumed timeouts of 10, 20, 30 s
  and so on failed 9 of 40 seeds, with no wrong answer: one lost frame cost 42 s, because every attempt with an unknown
  outcome lengthens the timeout, not only one that timed out. That bound was not kept.
- **The final checks had been left with a deadline of an hour.** Commit `13dfeb7` gives them a minute.

## Release check

The product code of `845ee95`, with 5 stores and 3 meta members. **Neither run found a violation.** Each was run once.

| | One machine | Separate machines |
| --- | --- | --- |
| CPUs | 12 vCPUs for all processes, on a busy machine | 2 for each store, 1 for each meta member, 8 for the clients |
| Capacity, closed loop | 6,770 audit calls/s: the highest of five 20 s runs with 256 to 3,072 callers, from 4,560 | 15,290 batch transfers/s of the wallet mix: the highest of four 12 s runs with 1,024 to 16,384 callers, from 4,550 |
| Offered | 4,750 calls/s from 1,536 callers | 10,700 transfers/s, 5% of them interactive, and 1,500 audit calls/s besides |
| Time under load; seed | 12 min; 36235704 | 7 min; 623046447 |
| Calls, without bursts and loads | 1,925,477 | 325,844 |
| Commits; failed conditions; reads | 740,295; 187,769; 1,269,290 | 139,186; 38,472; 218,690 |
| Unknown outcomes, each resolved twice | 204,171 | 111,708 |
| Calls in `ExecuteCalls`; loaded parts; refused writes | 211,854; 695; 16,001 | 33,856; 164; 6,615 |
| Restored backups | 12 | None |
| Skipped comparisons | 14,414 | 1,256 |
| Wallet transfers; reads | None | 1,550,022; 15,015,785, with every ledger verified |
| Node faults | 51 SIGKILL, 47 SIGSTOP, 19 SIGTERM; 19 each of SIGKILL during recovery, of a majority and of all; 11 empty and 12 old disks | Power loss: 5 on one node, 3 on two, 3 on all |
| Partitions | 74 | 6, two of them one-way |
| Kills of the gateway or TiKV front end | 104 | 62 |
| Splits; moves; leader transfers | 164; 434; 692 | 33; 0; 119 |
| Replica checksums | Equal after each round | Equal in all 73 ranges at the end |

Limits and observations:

- **Less was served than offered.** A caller waits for its call, so outages lower the rate: the audit made about 2,700
  calls/s on one machine and 780 on separate ones.
- **The separate machines were overloaded, for a cause that was not isolated.** Batch transfers averaged 3,349/s of
  10,165, with 4.6 million failed or timed-out transfers and reads. Samples of the last 25 s, which began about 30 s after the last
  fault, showed 3,400 to 4,700/s. Timeouts began before the first fault. The capacity was measured with batches alone, so the
  audit, its bursts and interactive transfers on the hottest keys raised the load above 70% by an unknown amount. Two causes
  were later found in virtual time ([overload.md](overload.md#batches-beside-overloaded-transactions)).
- The batch benchmark then took over 4 minutes to verify, probably because it resolves unknown outcomes 16 at a time.
- Outages are recorded only on one machine, so only that run checks that nothing succeeds without a majority.
- The audit's hold outlives a run by 6 minutes, during which GC of the cluster waits.

### Repeat after the last fix

Commit `ad42826` then changed how a flush ends after the engine has failed. The run with process faults was repeated on it,
on two machines of 8 vCPUs, each with its own cluster, for 5 minutes each at 70% of 4,927 and 5,893 calls/s (seeds
3779819559 and 2334304440). It found no violation in 1,250,398 calls and 452,888 commits, with 238 node and network faults
and 86 kills of a front end. The run with power loss was not repeated. Neither run makes an engine fail, so only that
commit's own test covers its new path.

The unchanged audit also ran at `a0c74a0`, after the changes to reader waits, shared homes, write stalls and pacing: 5 minutes on one
machine, 608,163 calls, 115 node and network faults and 40 kills of a front end, with no violation. Its load of 3,000 calls/s was not
a measured share of capacity, its list of promises was not renewed, and power loss on separate machines was not repeated.

## Final check

### One violation

The first run with the new checks failed: **just after `perkv restore` had returned, a TiKV read at the backup's timestamp got no
rows and no error.** An earlier fix had raised only meta's safe point, and its test slept until the stores had learnt it.
[bugs/README.md](bugs/README.md#a-restored-cluster-answered-reads-from-before-the-restore) has the fix.

The memtable filter, the catch-up rounds, the graceful stop and the leader transfer were also read, with no finding. The filter needs
a long value to reach the tables no later than its commit record. That holds for prewrites, replay, snapshots and both forms of a
bulk load.

### The new checks can fail

Each bug ran alone, with faults, at 1,500 calls/s. The count is that of the first failing round, of 20 or 30 s.

| Planted bug | Violations |
| --- | --: |
| A scan with a limit does not fetch more rows for those that its transaction deleted | 1 |
| A second write drops the condition of an insert | 51 |
| An insert fails over a deleted key | 499 |
| `ResolveCommit` reports an undecided transaction as aborted, without a rollback | 79 |
| `ResolveCommit` reports a collected commit as aborted | 6 |
| Future timestamps are accepted | 135 |
| GC ignores a named hold | 1 |
| The resume key of a reverse page skips a row | 2 |
| A large batch omits one key | 15 |
| TiKV's newest read is 20 ms old | 4 |
| TiKV's get returns an empty value | 24 |
| The memtable filter ignores its previous generation | 10 |
| The filter retires a generation at every flush | Missed in 90 s |
| The filter ignores range deletions | Missed in 90 s |
| The filter ignores the deletions of GC | Missed in 90 s |

The three misses seldom or never change an answer. The first needs two memtables that wait for separate flushes. The second needs a
read of a destroyed span, but the snapshot that brings a range back flushes that span first. The third only shows a reader versions
that it does not select. Unit tests of the filter cover the first two.

### Runs

The code of `feaea3f`, with 5 stores, 3 meta members, 1 MiB ranges and a GC retention of 6 s. **Neither run found a violation**, and no
node exited by itself. Each was run once.

| | One machine | Separate machines |
| --- | --- | --- |
| CPUs | 10 vCPUs for all processes | 2 for each store, 1 for each meta member, 6 for the clients |
| Capacity, closed loop for 20 s | 7,036, 6,586 and **7,627** calls/s with 400, 800 and 1,600 callers | 4,239, 5,010 and **6,243** with 512, 1,536 and 3,072 |
| Offered, 70% | 5,338 calls/s from 1,024 callers | 4,370 calls/s from 3,072 callers |
| Time under load; seed | 15 min; 4038603829 | 11 min, with faults in the first 9.5; 3136899416 |
| Calls, without bursts and loads | 2,153,267 | 2,096,468 |
| Go client: committed transactions; batches; reads | 195,025; 313,162; 789,204 | 141,475; 245,766; 762,151 |
| Gateway: the same | 64,863; 118,259; 291,034 | 46,332; 99,385; 299,580 |
| TiKV: committed transactions; reads | 138,034; 366,596 | 105,340; 379,530 |
| Failed conditions; refused writes | 295,570; 12,038 | 253,600; 34,319 |
| Unknown outcomes, each resolved twice | 234,959 | 282,446 |
| Further resolutions: answered; failed | 50,531; 23,112 | 56,963; 27,325 |
| Loaded parts; restored backups | 725; 15 | 464; 11 |
| Skipped comparisons | 13,293 | 13,748 |
| Node faults | 54 SIGKILL, 68 SIGSTOP; 22 each of SIGTERM, SIGKILL during recovery, of a majority and of all | Power loss: 4 on one node, 3 on two stores, 1 on all meta members, 3 on all nodes |
| Disks | 13 empty, 15 old | 3 limited to 20 operations/s; 1 store destroyed and replaced |
| Partitions | 88, of which 22 one-way | 7, of which 3 one-way |
| Clock jumps | None | 5: all meta members an hour back, forward again and a day forward; three stores a day forward and back |
| Kills of the gateway or TiKV front end | 133 | 90 |
| Splits; moves; leader transfers | 151; 409; 626 | 79; 263; 344 |
| Replica checksums | Equal after each round | Equal in all 346 ranges at the end |

Limits and observations:

- **Fewer calls were made than offered**, because a caller waits through an outage: 2,390 calls/s on one machine and 3,180 on separate
  ones. The slowest round on one machine had 61,000 calls and the fastest 206,000. In the slow rounds, restarted nodes waited 10 s for
  the former id of a node that had just lost its disk.
- **The capacity is imprecise.** It counts calls that end in a conflict or a timeout. On separate machines commits were most frequent
  with 512 callers, at 1,650/s. A run with 6,144 callers showed 52,000 calls/s, over four fifths of them refused or failed, and was
  discarded. The run with faults was first started at 70% of that figure by mistake, and stopped after 23 s, before any check.
  The one machine had reached 8,853 calls/s an hour earlier, on `59c6e51`.
- Outages are recorded only on one machine, so only that run checks that nothing succeeds without a majority.
- Three shorter runs on one machine, after the restore's fix, also found nothing: 8 minutes on `59c6e51` and 7 on `feaea3f` at 6,200
  calls/s, and 4 minutes on `2011c04` with the race detector in every process.

### Repeat on the final code

Commit `1d8abcd` then raised the storage format version to 3, and lengthened the pause between the pages of a scan. Its diff was read,
with no finding, and both runs were repeated on it with the same configuration and the unchanged audit. **Neither found a violation**,
and no node exited by itself. Each was run once.

| | One machine | Separate machines |
| --- | --- | --- |
| Capacity, closed loop for 20 s | 6,689, **6,963** and 6,432 calls/s with 400, 800 and 1,600 callers | 4,447, 4,957 and **6,104** with 512, 1,536 and 3,072 |
| Offered, 70% | 4,874 calls/s from 1,024 callers | 4,273 calls/s from 3,072 callers |
| Achieved | 2,684 calls/s | 3,007 calls/s |
| Time under load; seed | 10 min; 2513351996 | 11 min, with faults in the first 9.5; 3476134997 |
| Calls, without bursts and loads | 1,610,416 | 1,984,351 |
| Go client: committed transactions; batches; reads | 154,053; 240,981; 599,123 | 130,729; 225,666; 714,144 |
| Gateway: the same | 53,350; 95,469; 232,683 | 42,916; 91,487; 282,522 |
| TiKV: committed transactions; reads | 97,399; 248,882 | 98,949; 359,316 |
| Failed conditions; refused writes | 229,893; 1,793 | 234,082; 4,483 |
| Unknown outcomes, each resolved twice; those of bursts | 143,309; 105,170 | 321,070; 150,680 |
| Further resolutions: answered; failed | 32,473; 14,299 | 61,300; 31,905 |
| Loaded parts; restored backups | 609; 10 | 459; 11 |
| Skipped comparisons | 7,931 | 13,172 |
| Node faults | 49 SIGKILL, 38 SIGSTOP, 15 SIGTERM; SIGKILL: 16 during recovery, 15 of a majority, 15 of all | Power loss: 4 on one node, 3 on two stores, 1 on all meta members, 3 on all nodes |
| Disks | 9 empty, 9 old | 3 limited to 20 operations/s; 1 store destroyed and replaced |
| Partitions | 61, of which 15 one-way | 7, of which 3 one-way |
| Clock jumps | None | The same 5 as above |
| Kills of the gateway or TiKV front end | 87 | 95 |
| Splits; moves; leader transfers | 121; 359; 476 | 88; 279; 368 |
| Replica checksums | Equal after each round | Equal in all 328 ranges at the end |

The limits above on the achieved rate, the capacity and the recorded outages apply here too. In addition:

- Both runs created their clusters at version 3, so only `TestOlderEngineOpensAndTakesTheCurrentVersion` covers the upgrade.
- A power loss on two stores or on all nodes was applied in two steps, which began at most 0.7 s apart.
- The capacities are 9% and 2% below those of `feaea3f`. Single runs cannot separate that from noise: the one machine had varied by
  16% between earlier runs, and the separate machines were newly allocated, with processors that can differ in speed.

## Check of 0fb6364

A model that had written none of the product compared the design and the documentation with the audit's code. It had read the list
above, so this was not a blind comparison.

### Gaps in the audit

- **No checked value grew old.** At thousands of writes a second on 8,192 keys, each was overwritten within seconds, about the GC
  retention or less. A later write could thus hide a version that GC, a flush or a move had lost. A quarter of the keys now get
  a thirty-second of the others' write rate.
- **The unique key of a batch was never read**, although it is the audit's ledger entry. A scan at the end of a run now compares
  these keys with the committed batches.
- **Only Connect's gRPC client called the gateway.** It does not reach the new grpc-go server or the JSON codec.
- No multi-get was a bulk read, no addition overflowed, and no store started without its disk and then with it.
- A late resolution that disagreed after the last round was recorded and never reported.

Each planted bug ran alone, with faults, at 500 calls/s and in rounds of 30 s.

| Planted bug | Violations |
| --- | --: |
| GC deletes a newest long value that is 40 s below the safe point | 2 |
| GC deletes some of the unique keys | 17 |
| An addition ignores an overflow | 59 |
| The JSON codec drops a minimum of 0 | 117 |
| The grpc-go server truncates a page of a scan | 2 |
| A bulk get does not fetch its second page | Missed in 90 s, and in 5 minutes with 128 bulk gets |

- The first bug showed on a frequently written key, because at this rate those grow old too. It does not prove the value of the new ones.
- The second passed a first run, in which it applied only to commit timestamps that 64 divides. It then selected by millisecond.
- The miss needs a reply of 1 MiB from one range, and the audit's ranges split at that size. `TestValuesBeyondOnePageAreRead` fails
  if a multi-get omits its second page, but it is not a bulk read.

The three bugs that the final check missed were planted again, against the unit tests only.
`TestMemTableFilterKeepsAGenerationThatAFlushDoesNotCover` and `TestPointReadSeesAnUnflushedRangeDeletion` each failed on theirs. With a
filter that ignores the deletions of GC, all tests of `internal/mvcc` pass, as expected of a change that alters no answer.

### One finding, by reading

Meta could propose the removal of a replaced store, and apply it after that store had returned and been reinstated. The running store
then exited and stayed out. It had no replicas, so no data was at risk. Commit `b5da078` fixed it before the runs.

### Runs

5 stores, 3 meta members, 1 MiB ranges and a GC retention of 6 s. **Neither run found a violation**, and no node exited by itself. Each
was run once.

| | One machine | Separate machines |
| --- | --- | --- |
| CPUs | 14 vCPUs for all processes, beside the simulation on 18 others | 2 for each store, 1 for each meta member, 8 for the clients |
| Capacity, closed loop for 20 s | **8,518**, 7,970 and 8,412 calls/s with 400, 800 and 1,600 callers | 3,720, 4,981 and **5,835** with 512, 1,536 and 3,072 |
| Offered, 70% | 5,962 calls/s from 1,024 callers | 4,084 calls/s from 3,072 callers |
| Achieved | 3,062 calls/s | 3,000 calls/s |
| Time under load; seed | 10 min; 1367762530 | 10 min; 1735241150 |
| Calls, without bursts and loads | 1,836,998 | 1,800,291 |
| Go client: committed transactions; batches; reads | 130,424; 208,191; 524,919 | 84,967; 150,062; 498,210 |
| Gateway: the same | 81,843; 147,929; 365,269 | 52,307; 110,941; 362,173 |
| TiKV: committed transactions; reads | 137,993; 371,983 | 96,226; 393,143 |
| Failed conditions; refused writes | 255,903; 5,740 | 207,767; 1,880 |
| Unknown outcomes, each resolved twice; those of bursts | 131,517; 88,011 | 300,604; 145,692 |
| Further resolutions: answered; failed | 30,829; 15,351 | 59,582; 26,132 |
| Unique keys verified; bulk gets sent | 259,116; 5,024 | 192,398; 4,888 |
| Loaded parts; restored backups | 671; 10 | 450; 10 |
| Skipped comparisons | 9,498 | 13,047 |
| Node faults | 36 SIGKILL, 37 SIGSTOP, 13 SIGTERM; SIGKILL: 13 during recovery, 14 of a majority, 13 of all | Power loss: 5 on one node, 3 on two stores, 1 on all meta members, 3 on all nodes |
| Disks | 6 empty, 6 old, 5 absent for one start | 3 limited to 20 operations/s; 1 store destroyed and replaced |
| Network | 54 partitions, of which 14 one-way | 7 partitions, of which 3 one-way; 10 s of 5% packet loss and duplication on one store |
| Clock jumps | None | 6: meta an hour back, meta a day forward, two stores a day forward, and the reverse of each |
| Kills of the gateway or TiKV front end | 90 | 86 |
| Splits; moves; leader transfers | 105; 315; 535 | 92; 285; 433 |
| Replica checksums | Equal after each round | Equal in all 265 ranges at the end |

The simulation passed seeds 1 to 5,000, with 65,165 faults, in 3.4 CPU hours.

Limits and observations:

- **The achieved load was 36% and 51% of the capacity**, because a caller waits through an outage.
- **The capacity counts calls that conflict or time out.** On separate machines it still rose with the last step in callers, while
  commits fell from 1,392/s to 1,099/s. In the run with faults there, a quarter of the Go client's batches had an unknown outcome,
  against 5% on one machine. The shares of outages and of 3,072 callers on a few hot keys were not separated.
- The workload has changed, so the capacities are not comparable with earlier ones.
- Only the run on one machine checks that nothing succeeds without a majority. It does not record whether a store that returned with
  its disk kept its id.
- TLS is not audited.

### Repeat on d0aa8ed

This commit delays a checkpoint for up to 3 s after a flush of at least 248 MiB. Both runs were repeated once, at the same time, with the
same CPU and caller counts. **Neither found a violation**, and no node exited by itself. The simulation was not repeated.

| | One machine | Separate machines |
| --- | --- | --- |
| Capacity, closed loop for 20 s | Not measured again | 3,611, 5,219 and **5,603** calls/s |
| Offered; achieved | 5,962; 3,427 calls/s | 3,922; 2,950 calls/s |
| Time under load; seed | 10 min; 3128129436 | 10 min; 294735302 |
| Calls; commits, with bursts and loads | 2,056,003; 811,957 | 1,770,029; 527,774 |
| Unknown outcomes; those of bursts | 127,544; 85,002 | 285,269; 149,755 |
| Unique keys verified; restored backups; skipped comparisons | 293,340; 10; 11,406 | 199,192; 10; 11,896 |
| Node faults | 33 SIGKILL, 44 SIGSTOP; 15 each of SIGTERM, SIGKILL during recovery, of a majority and of all | The same 12 power losses and 6 clock jumps |
| Disks | 8 empty, 8 old, 2 absent for one start | 3 slow; 1 store destroyed and replaced |
| Network | 63 partitions, of which 16 one-way | 7 partitions, of which 3 one-way; 10 s of packet loss and duplication |
| Kills of the gateway or TiKV front end | 87 | 86 |
| Splits; moves; leader transfers | 131; 405; 619 | 85; 243; 447 |
| Replica checksums | Equal after each round | Equal in all 243 ranges at the end |

- The fault schedule of the separate machines had not been saved, and was reconstructed from the earlier run's logs. The types and
  counts are the same. The times are approximate, and the logs did not show the target or direction of every network fault.
- **These runs do not cover the 3 s delay**, because their memtables have 8 and 16 MiB. A test build with `fullMemTableSize = 1`, in which
  every flush starts the delay, therefore ran for 2 minutes on one machine. It had no violation in 344,088 calls, with 25 node faults,
  3 disk faults and 10 partitions.
- By reading, the change cannot lose data: log truncation and a replica's tombstone still follow a successful `Flush`. The wait is not
  on a Raft loop, and lasts for one running flush plus at most 3 s. `Host.Close` does not cancel it, so it can add 3 s to a stop.

## Check of the fault model

A model that had written none of the product listed the promises added since `a125263`, and compared them with both checkers.

### Gaps

- Real processes ran only with 3 replicas and 3 meta members, and with one old disk of each role in a round.
- An old disk was 2 s old and from an earlier process, so meta's records always exposed it. The restart rules never decided anything.
- No link was delayed, no setting changed, and nothing read the incidents.
- The fault test resolved no token after GC. The audit did, but accepted an expiry.
- Every gateway commit had all of its mutations, so a gateway that ignored the count would have passed.

### An old disk that no record exposes

The test pauses a minority, copies its directories, resumes it, kills it within 0.6 s and restores the copies. A second minority lags meanwhile, and
the other holders are then killed, isolated or slow. A build whose restarted replicas are never suspended measured how well that works.

| Schedule of `TestTwoOldDisksOfFiveLoseNoCommit` | Runs that failed on that build |
| --- | --- |
| As above, 7.5 s of faults | 0 of 6 |
| The proxies also drop the bytes that they hold for the lagging nodes, and the holders stay away for up to 3 s longer | 0 of 5 |
| The stores also lose their links to meta just before the minority resumes, 12 s of faults | 3 of 6 |

The first guess was that the held appends repaired the lagging nodes. The logs showed instead that the old disks had been detected at their start,
probably because a resumed store sends its overdue heartbeat at once. With the last schedule, a store stopped on a conflict with a committed entry in
each of the three runs, and in one the wallet mix also reported acknowledged transfers missing.

No run used a build that lacks only the term promises: that loss needs a schedule that only the simulation controls. The checks of incidents,
of token expiry, of the mutation count and of old disks on all members were not tried against planted bugs.

### One lost commit

`TestTwoOldDisksOfFiveLoseNoCommit` failed once in about 35 runs of that schedule, at `52465ad`. Two stores restarted on old disks within 4 ms of each
other, while the third holder was cut off. They elected a leader with the two lagging stores, and the holder later stopped on a conflict with its committed
entries in ranges 5 and 10.

Both stores had a checkpoint of one range only, and replayed the splits that created the others. A peer that is still replaying does not know its voters, so
the asking store marks that peer's log ends as provisional from its own checkpoints. A range without a checkpoint counted as one with 0 replicas, so the two
old disks vouched for each other there. Such a range now takes the highest replica count of the checkpointed ones
(`TestRecoveringPeerIsProvisionalInAGroupFromAReplayedSplit`, which failed before).

A [later review](bugs/old-disk-forgets-that-its-group-is-large.md) reproduced the schedule in virtual time, and found related losses.
The cause was found by reading the code against the logs. The test covers the rule, not the whole schedule. A temporary variant on real processes held both old
stores away from meta, so that they registered together: it lost a commit in 2 of 24 runs before the fix, and in 0 of 24 after it, which are too few to prove the fix.
The unchanged test then passed 20 runs. `test/restartmodel` and the simulation had not found it.

### Runs

These precede that fix. Each had 10 rounds of 30 s with `-old-meta-majority`, on 3 or 4 vCPUs that other runs shared, with 5 stores for 3 replicas and 7 for 5. The runs with
3 replicas changed the count 10 times under faults. **None found a violation**, and the cluster recovered after every round.

| Fault test at `52465ad` | 3 replicas, 3 members | 5 replicas, 5 members |
| --- | --: | --: |
| Seed | 3405254405 | 3268813902 |
| Wallet mix: transfers; reads; failed calls | 40,647; 178,813; 55,108 | 35,863; 162,428; 80,646 |
| History: records; commits; resolved outcomes | 66,211; 6,808; 678 | 41,895; 4,076; 495 |
| SIGKILL: of one node; during recovery; of a majority; of all | 15; 5; 4; 5 | 12; 5; 5; 5 |
| SIGSTOP; SIGTERM | 18; 5 | 18; 5 |
| Partitions; delayed links | 20; 5 | 19; 5 |
| Old disks on a minority: stores; members | 7; 5 | 11; 8 |
| Faults with recent images, which are among those | 7 | 9 |
| Empty disks; old disks on all members | 3; 4 | 5; 4 |
| Splits; moves; leader transfers | 34; 50; 228 | 29; 49; 131 |
| Incidents, each `peer_lost` for a faulty disk | 0 | 4 |

| Audit | 3 replicas, 3 members, `aa9bbf3` | 5 replicas, 6 members, `8af1a5f` |
| --- | --: | --: |
| Seed | 1019003199 | 197791085 |
| Calls; commits, with bursts and loads | 51,692; 23,182 | 68,657; 30,876 |
| Late resolutions that answered | 5,746 | 4,517 |
| Incomplete gateway transactions, of which none committed | 107 | 157 |
| Node faults; network faults; kills of a front end | 36; 16; 45 | 33; 15; 46 |
| Old disks on a minority; empty or absent; old disks on all members | 7; 4; 3 | 14; 5; 3 |

- Faults follow each other within 1.5 s, so a fifth to a third of the wallet mix's calls failed. The load was far below the capacity.
- Two earlier pairs of fault tests passed too, one before the last schedule above and one at `8af1a5f`.
- One further run ended because a store exited with status 0. The shell that had started the test in the background had ended while that store was
  paused, and the store then got SIGHUP and SIGCONT. A small script reproduced those signals. Start such a run with `nohup`.
- `TestClusterIDSelectsTheClusterOfEveryCommand` failed once: a node of another cluster listened on the port reserved for its gateway. The demo, which ran
  beside it, released its reservation after its start, so the ports of its killed store were free. It now keeps them
  (`TestDemoKeepsItsPortsReservedAfterItsStart`, which failed before). Clusters on fixed ports ran on the machine too, so that cause is not proven.

### After the last fix

At 085b717, seeds 1 to 2,000 of the simulation passed. Both five-minute fault tests ran again, together on 3 vCPUs, without a violation. With 3 replicas changing to 5
and back, they committed 44,916 transfers and 17,085 transactions of the history driver; with 5 replicas and 5 members, 45,610 and 12,705. 42,259 and 44,219 calls of
the wallet mix failed, in runs that also stop majorities and whole clusters. They raised 3 and 1 incidents.

## Check of the new request path

A model-run check, by a model that had written none of memory locks, one-phase commits, the fast path, eager followers, deferred resolutions or priorities.

| Promise | Evidence |
| --- | --- |
| A snapshot shows whole transactions, and every acknowledged one | **Broken, and fixed:** [a memory lock outlived its term](bugs/memory-lock-outlives-its-term.md). A split under memory locks was correct. |
| A batch applies at most once, and any error but `ErrCommitUnknown` is final | **Broken with duplicated frames, and fixed:** [a starting proxy](bugs/proxy-rejects-a-request-that-its-duplicate-executes.md). |
| A token resolves, also after GC | New tests for the fast path, with a version, a deletion and a lock record as the primary. No violation. |
| A failed operation is the first, and was true during the call; batches are serializable | By reading, and by the audit. No violation. |

The simulation had not found the first bug, so it has a new fault: a leadership leaves and returns while its store waits for the oracle. With that fault
alone, 1 of 25 seeds failed without the fix, and 0 of 71 with it. Those of the 71 that start finalized had 15,358 one-phase commits, 1,072 fast-path commit responses
and 17,743 batches at their homes. Hot keys kept the batches off the fast path, so every tenth seed now has none. 188 seeds with that workload passed,
with 18,332 fast-path commit responses beside 128,398 at homes.

| Run, on 3 vCPUs that the runs shared | Load | Result |
| --- | --- | --- |
| Simulation before the new fault, 197 seeds from 1,000 | | No failure |
| Simulation with it, 67 seeds from 1,300 | | No failure |
| `TestRandomFaultsLoseNoCommit`, 4 minutes | 52,180 transfers; 26,440 history records; 209,883 calls of the wallet mix failed | No violation |
| Audit, 3 replicas, 4 minutes | 63,225 calls; 38 kills of a front end | No violation |
| Audit, 5 replicas, 4 minutes | 78,004 calls; 34 kills of a front end; 132 pauses of the gateway, of 0.1 to 0.9 s | No violation |

One sample of the stores' counters, which restart with their processes, showed 1,619 fast-path commit responses in the fault test, and 31 beside 622 one-phase
commits in the first audit. The previous release's client ran 600 transfers/s for 25 s on the same 2,000 wallets as a new client that abandoned 1,543
batches: neither had an error or a violation. These runs precede reads that the client confirms, which this check only read.

No changed test had a weaker limit than [its entry](changed-tests.md) states. Four unchanged ones no longer had to reach a home, and now run on both paths.

## Check of every feature

A model that had written none of the product listed the promises of the features since `a125263`, and added the rows marked A+. **No run found a lost commit or a wrong answer.**

### Findings

- The gateway's `/health` answered 200 while every store was down, because it only opened a snapshot. It now reads from up to eight ranges with different leaders.
  One answer suffices: a read of one fixed key would have removed every gateway from its load balancer while that range was unavailable. Test: `TestHealthFollowsTheCluster`.
- `docs/guarantees.md` promised a failover within 2 s and without an error, although loaded clusters had taken 2.1 and 2.7 s. It now calls that a target.

These changes were also read, with no finding: pairs, overlapping rounds, the bypass of package raft in followers and leaders, hedged attestations, the groups of
callers for a timestamp, the fence of a promotion, unsynced fences, and the rules for forgotten voters. The last two were read only as diffs.

### Planted bugs

Each ran alone for 20 to 30 s with faults. The audit caught all 20, but five only in a second run.

| Planted bug | Violations |
| --- | --: |
| A round evaluates each batch on the same value | 684 |
| The later primaries of a round have no mark during the fetch, which the simulation had missed | 1 |
| The queued key's memory lock only locks | 5 |
| An overlapping round ignores the value of its predecessor | 180 |
| The release of a memory lock drops its successor | 133 |
| A pair reverses its sequence numbers | 4 |
| An overlap home swaps sequence numbers | 619 |
| Apply adds no key to the key filter | 3,457 |
| A load keeps the key filter | 8 |
| A TiKV one-phase commit reports a wrong timestamp | 7,355 |
| It reports an unknown outcome as an abort | 0, then 103 |
| It reports a conflict after a lost reply | 0, then 151 |
| The feed ignores locks | 51 |
| The applier omits one change of a step | 3 |
| A restore replays past its time | 1 |
| A promotion does not wait for the applier | 0, then 1 |
| A fenced range accepts writes | 1 |
| A revert overwrites later writes | 5 |
| `complete_ts` is 3 s too high | 0, then 1 |
| A recovery lists no partial transaction | 0, then 1 |

What the first workloads missed:

- At 50 one-phase commits a second, a fault seldom met one in flight, and the front end's timeout outlasted its caller's. Six callers now repeat them, and that timeout is 750 ms.
- A recovery lost nothing, because the few ranges of the written keys seldom had both their leader and their majority on the lost stores. The audit now splits
  them into 24, and the survivors lag for longer.
- The promotion's check did not change. In its first run the applier had probably caught up by itself.
- Under faults only 6 of 2,757 batches shared a command, probably because a client whose attempts have failed tries the fast path for one batch in 32. The waves now use new clients.

### Runs

Each had rounds of 40 s on 3 vCPUs, which all nodes and clients shared, so the load was 160 to 300 commits/s. Each included both recoveries and a fenced promotion.

| Commit | Replicas; stores; members | Time with faults | Seed | Commits | Reads | Process; network; disk faults | Lost; partial writes, all reported |
| --- | --- | --: | --: | --: | --: | --- | --- |
| `33e8f27` | 3; 5; 3 | 120 s | 3134678263 | 29,959 | 34,210 | 19; 10; 5 | 45; 85 |
| `ea01f13` | 3 and 5; 5; 3, upgraded | 320 s | 1241024016 | 63,326 | 66,866 | 57; 26; 11 | 929; 33 |
| `35349cb` | 5; 7; 5 | 280 s | 2269336941 | 44,048 | 46,790 | 39; 17; 14 | 49; 141 |
| `6ba77b0` | 3; 3; 3 | 200 s | 1753097352 | 60,801 | 66,951 | 33; 17; 8 | 729; 34 |
| `7e7724b` | 3 and 5; 5; 3, upgraded | 280 s | 116335600 | 71,820 | 80,118 | 48; 22; 11 | 296; 480 |

The script itself also passed with 160 s at `cd4a65f`, on the same 3 vCPUs. These runs do not check power loss, clock errors, TLS or S3. Loopback connections are not paced, and at this load a client seldom has enough callers to group them.

## Final check

These ran on `85c0195`, side by side on disjoint cores of one saturated 32-vCPU machine with one disk.

| Check | vCPUs | Result |
| --- | --: | --- |
| Simulation, seeds 1 to 5,000 | 7 to 24 | All pass |
| Fault test, 10 minutes, seed 3535946052 | 2 | Passes: 96,606 transfers and 17,700 recorded commits |
| Audit, five replicas, 10 minutes, seeds 3732309150 and 3784334821 | 6 for both audits | Pass: 131,566 and 190,488 commits |
| Audit, three replicas, seed 517909706 | | No violation in 10 minutes and 145,053 commits. **Failed** in the recovery of ranges (below). |
| The same with the corrected checker, seed 2380312761 | | No violation in 4 minutes and 76,291 commits. **Failed**, because [a store exited](bugs/late-heartbeat-refuses-a-successor.md). |
| Both audits for 2 minutes on `a63d7b0`, seeds 2695973231 and 2712859401 | 8 | Pass, with their recoveries and promotions: 69,113 commits, and 170 partial writes, all reported |

### A partial write that seemed unreported

A batch with an unknown outcome had two of its three keys after `perkv recover`, and the checker found its first key in no listed transaction. The report was not saved, so the
sequence comes from the survivors' Raft logs:

1. Both secondaries were locked. The primary's commit reached only the log of the survivor, as the partition began.
2. At least 0.75 s later, when the other side had elected leaders, the secondary in a range with a majority was rolled back.
3. The recovery applied the survivor's uncommitted entry, as documented. The other secondary committed only in its rebuilt range.

The search lists such a transaction by its primary, whose commit is above `last_commit_ts`, and omits a secondary that still has its lock
(since [fixed](bugs/incomplete-recovery-report.md)). The checker looked only for that secondary. It [now accepts any present key](changed-tests.md#the-audits-check-of-a-recovery-report).

### Load and reproduction cases

These use harnesses outside the repository, except for the last row. None found a lost commit or a wrong answer.

| Run | vCPUs | Result |
| --- | --: | --- |
| 8,000 and 40,000 callers | 3 | Pass |
| 201 stores with restarts of a zone and of all nodes; 60 stores with a graceful stop; 20,000 ranges; growth from 3 to 6 stores | 9 | Pass |
| Surges of 1.5, 3 and 10 times the peak | 6 + 10 | 89, 109 and 109% of the peak from one client; 94, 98 and 95% from 16 |
| A kill of one of three stores at 80% of the peak | 6 + 10 | 16 clients recover in 4 s. With one client, 70% of the peak commits, and 36,565 transfers fail up to the run's end after 16 s: **failed**. |
| Five slow-node faults at 500 transfers/s, p99 within 1.25 times, 3 stores | 8 | The faults pass. The step without a fault **failed**: 6 to 8 ms. |
| The same, 6 stores | 8 | A delayed oracle (9 to 13.5 ms) and a blocked store (8 to 11.5 ms) **failed**. |
| The same, 24 stores | 8 | No verdict in three attempts: handshakes through the harness's proxy timed out before any fault. With `801dc0e` they did too, and the harness took 5 of the 8 vCPUs, but that one run finished its step without a fault. The proxy reads `/proc/net/tcp` for each connection, but sharing those reads did not help. |
| The same, 24 stores, as two halves on an otherwise idle machine | 16 each | Pass, at up to 1.25 times |
| 136 reproduction cases, 13 at a time | 9 | 133 hold. Two fail on outdated assumptions of their harness, and hold once those are corrected. Exports raised the statements' median from 5.4 to 23 ms, against a limit of 16: **failed**. On idle cores it was 3.9 ms twice, and 4.0 and 4.2 with `801dc0e`. |
| Those cases at `d1757d0`, with a load average of up to 400 | 6 | A restart with 20,000 ranges failed 19 writes, and 8 of 10 client-go commits exceeded 2 s beside reads of an unavailable range. Both hold on idle cores. On one core, the second also fails with `801dc0e`. Two setups failed, and did not in 4 and 12 repetitions: a meta member did not listen, and a store refused leadership. |
| `TestFaultsAtThePeakDelayNoCall` | 5 + 3 | **Failed**: a store refused calls 4 s after its restart and 0.5 s before the kill of the oracle leader. 2,121 calls failed, and the slowest took its timeout of 10 s. |

## Check of 1fbf02a6

These ran side by side on one saturated 32-vCPU machine, so the rates were low. The load tests and the overload cases had 11 vCPUs of their own.

| Check | Result |
| --- | --- |
| Simulation, seeds 1 to 5,000, at `725965d6`, which lacks only the nonce of a term's first witnessed entry | All pass |
| Audit, five replicas, 10 minutes, seed 3646882269 | Passes: 120,277 calls |
| Audit, three replicas and an upgrade, 10 minutes, seed 198344431 | Passes: 125,867 calls. Its recovery reported each of 58 lost and 110 partial writes. At 66b744cb, [its short retention](changed-tests.md) had ended a run. |
| Fault test, 10 minutes, three and five replicas, seeds 2154751977 and 20537229 | **Both failed**, in their seventh and second round, on [a gap in the backup](bugs/lost-peer-causes-no-gap.md). With less other load, both seeds then passed without a gap: 214,104 transfers and 112,188 recorded commits. |
| A model's own recorder and checker, 12 runs with 1,701 fault actions | No lost commit or wrong answer in 357,206 calls. It rejected 18 planted errors. Two of five promotions were refused at such gaps. |
| 231 reproductions of earlier bugs | 225 held at once, and 4 more when rerun alone. Two are invalid, because they assume a former recipe and a readable unfinished restore. |
| Load tests: 8,000 callers, growth, 20,000 ranges | Pass |
| Load test of surges and kills | 103, 118 and 110% of the peak at 1.5, 3 and 10 times. **Failed:** after the oracle's kill at 80%, 73% committed, and calls were still rejected 16 s later. |
| Load test of slow nodes among three stores | **Failed:** a delayed store raised the p99 from 5 to 8 ms. The other four faults stayed within 1.25 times. |
| Load tests with 40,000 callers, and with 6, 24 and 201 stores | Not run |
| `perkv demo` in a fresh clone | Passes |

The model's checker did not cover latency bounds, security, reverts, S3, encryption or wall-clock errors.
