# Bugs

Each entry gives the symptom, the cause, how it was found and the test that covers it.

## Found by the simulation

Seeds refer to the simulation at the time. Later changes to its faults gave the same seeds other meanings.

### A restarted replica dropped a split that it had not replayed, and one lost disk then lost the range
- **Found:** seed 372, 1 of about 900: the keys of one range never had a leader again.
- **Cause:** a split becomes durable in the engine only with a later flush; until then the parent's log is the only
  trace of the new range's data. A store restarted, heard that it had been removed from the parent, and dropped that log
  before the replay had reached the split. Of the new range's other voters, one lagged and one had lost its disk.
  The existing guard, a flush before the tombstone, covered only splits that the same process had applied.
- **Fix:** a replica applies every entry that it knows to be committed before it is removed or accepts a snapshot.
  Recovered replicas without a state machine are not removed until all replays have ended.
- **Test:** `TestRemovedReplicaFirstReplaysItsSplit`.
- **A second window, found by reasoning:** the parent's commit index was written after the split had been applied. The
  new range, on another event loop, could sync an acknowledgement first; after a crash the voter then held the split
  without knowing that it was committed, and could still drop it. The commit index is now written before any entry is
  applied, and the log recovers a prefix of its records. **Test:** `TestCommitIndexIsLoggedBeforeItsEntriesAreApplied`.

### Two racing moves left a range with two voters, and one lost disk then took the range
- **Found:** seeds 373, 625 and 650, 3 of about 940: after one empty disk, a range never became available again.
- **Cause:** placement and an administrator each moved a replica to the same store. `ChangeReplicas` is idempotent, so
  the second call found its target added and went on to remove its own source. Until the repair, which a partition or
  placement's backoff could delay for seconds, the range had no redundancy. A stale directory entry can do the same.
- **Fix:** the leader refuses any step that leaves fewer voters than the replica count. It checks its own membership,
  so no caller's view matters. The simulation now fails on such a descriptor directly, without needing the lost disk.
- **Test:** `TestMoveToAnExistingVoterRemovesNoReplica`.

### A voter stayed without data for 25 s
- **Found:** seed 538: a voter produced no checksum although the status showed a healthy cluster.
- **Cause:** a store missed both a split and its removal from the left half. Its idle replica still covered the old
  span, so the store refused the snapshot of the right half until the periodic audit, up to 30 s later.
- **Fix:** refusing an overlapping snapshot audits the replica that is in the way. Only the simulation covers it.

### A full disk stopped the store
- **Found:** 9 of 150 seeds, as soon as a full disk returned `ENOSPC` instead of only reporting that it was full.
- **Cause:** the Raft host retries a flush that fails with `ENOSPC`, but the engine's `ErrDiskFull` did not wrap it.
  Each package's own test passed.
- **Test:** `TestST5FullDiskDelaysFlushWithoutFailure` now checks the property on which the host relies.

### A failed sync in the engine panicked, or spun forever
- **Found:** seed 2 panicked; seeds 74 and 449 stopped virtual time.
- **Cause:** Pebble panics if the directory sync fails while it rotates its manifest. After a manifest error it retries
  flushes and move compactions without a backoff, and `pebble.Open` waits for such a flush, so the store never exited.
- **Wrong fix:** hiding only the directory error replaced the panic with the endless `Open`.
- **Fix:** any error on a file other than a table fails the engine, freezes its files and is hidden from Pebble.
- **Test:** `TestST3FailedSyncDuringOpenIsAnError` fails each sync of `Open` in turn.

### A corrupt table made Pebble spin until the store closed
- **Found:** seed 10 stopped virtual time after a bit flip.
- **Cause:** the collector of table statistics rereads a corrupt table without a backoff.
- **Fix:** a repeated corruption report sleeps. Only the simulation covers it.

### A move followed by the loss of the leader's disk left a range without a quorum for good
- **Found:** seed 1668 of 5,000: the leader lost its disk 5 ms before the outgoing voter destroyed its replica.
- **Cause:** only the outgoing voter had learnt that the joint change had ended. The two other voters were still in it, and
  needed a majority of the old set, of which they were one replica.
- **Fix:** a voter is demoted to a learner, which still answers votes, and is removed by a further change. That alone
  failed the test: a learner with the longer log refuses its vote and does not campaign. It now also tells a candidate
  its applied index. An interrupted
  move can now leave a learner, which placement removes; two tests that expected it to be gone remove it the same way.
- **Test:** `TestGroupSurvivesItsLeaderWhenOnlyTheOutgoingVoterKnowsThatAMoveEnded`.

### A power loss while the engine opened made the disk unusable
- **Found:** seed 3478 of 5,000: a store lost power 2 ms after it had registered, and then called its engine corrupt.
  Another store had just come back with an old disk, so five ranges lost their majority.
- **Cause:** Pebble creates a new manifest and the marker that names it, and then syncs the directory once. The crash kept
  the marker's directory entry and lost the manifest's.
- **Fix:** the engine's file system syncs the directory before it creates a marker.
- **Test:** `TestPowerLossDuringOpenLeavesAnEngineThatOpens`.

### The checker misjudged a group with an unresolved member
- **Found:** seed 2892 of 5,000 reported a violation of promise 2: a batch returned 25 where the checker expected 102.
- **Cause:** the database was right. The group had sequence numbers 0 (90 - 11), 1 (set 2) and 2 (+ 23). The client of
  number 1 timed out, and asked for the outcome only after the safe point had passed, so the checker replayed 0 and 2 alone.
- **Fix:** at a gap in the sequence numbers, the keys that an unresolved batch may have written are unknown. Without a gap
  the check is as strict as before. **Test:** two cases of `TestFormatVersion1`.

## Found by repeating the test suite

### A starting node sometimes touched its whole memory limit
- **Found:** a store in a command line test reached 47 GB resident in a minute, and the test still passed. A watchdog
  that sent SIGQUIT above 1.5 GB caught it in 2 of 24 runs.
- **Cause:** `AdviseHugePages` allocated the memory limit as one slice, and assumed that nothing touches it. The runtime
  zeroes all of an allocation that starts in pages that it has used before. The first guess, a loop in recovery after
  the test's SIGKILL, was wrong.
- **Fix:** it allocates 32 MiB chunks, so only the first can be zeroed. With a limit of 63 GiB, the peak resident size
  of 40 starts was 118 to 151 MiB.
- **Test:** `TestHugePageAdviceTouchesNoMemoryAfterTheHeapWasUsed`.

### The starvation tests could not detect starvation
- **Found:** by reviewing a latency bound that had been raised from 500 ms to 2 s. The first bound was wrong: 3 of 180
  runs exceed it, the longest with 540 ms. But the load lasted 1 s, and a starved transfer completes when the load ends.
- **Fix:** the load now lasts longer than the bound. With a planted reservation queue that serves the newest
  waiter first, the old latency bounds held for batches (1.06 s of 2 s) and for transactions on one key (9.2 s of
  12.5 s). The new ones fail: 1.59 s of 1 s, and 2.2 s of 0.6 s.

### An unreachable range stalled a hot key that was idle for a moment
- **Found:** `TestUnreachableRangeDoesNotStallAHotKey` failed in 2 of 5 runs on two threads, with a stall of 1.5 s.
- **Cause:** to save a timer, a group had a prewrite timeout only if other batches already waited at its home. The
  result depended on which batch arrived first.
- **Fix:** a group at a key with a rank always has the timeout. A key that is not yet hot can still wait up to 2 s.
- **Test:** the same, which now sends the unreachable batch both alone and among the others.

### A killed loopback node kept sending, and could not listen again
- **Found:** the TiKV fault test timed out in 2 of 6 runs on two threads. The killed store's log was one write behind
  its peers' record, so it rejoined under a new id, and then received no replica.
- **Cause:** two bugs in `testcluster`, none in the node. A kill closed the connections in the background, so the dead
  process reported a sync that the copy of its disk lacked. And a second `Listen` returned the closed listener.
- **Test:** `TestLoopbackStoreListensAgainWhenItRejoins` covers the second.

### Clusters that started together could choose the same ports
- **Found:** by reading, not in a run. `--base-port 0` checked its random ports, and the nodes bound them up to a second
  later. The command line tests start about 14 clusters at once, and two runs of 13 ports overlap one time in 400.
- **Fix:** a start holds the UDP ports of the same numbers until its nodes listen. Tests hold them until they end, since
  they also stop and restart their clusters.
- **Test:** `TestReservedPortsAreDisjoint`.

## A failed engine kept its store from stopping
Found by simulation seed 2184, in a run of 5,000. A store found a corrupt table while a Raft event loop was installing a
snapshot. Pebble's ingestion waits for a flush and cannot be interrupted, and a failed engine refuses every new table, so the
loop never returned. The store had left its groups and lost nothing, but it neither exited nor rejoined. A stalled write would
have hung the same way. After a failure, a flush now ends without writing a file. Test:
`TestWaitForAFlushEndsAfterTheEngineHasFailed`.

## A write stall held Pebble's commit mutex
- **Found:** seeds 2335 and 3480 stopped virtual time. A forced flush waited in a write stall while it held the commit mutex,
  a write or an ingestion waited for that `sync.Mutex`, and the flush that would end the stall waited for a simulated sync.
- **Cause:** each concurrent `Engine.Flush` added a memtable, and Pebble stalls under its mutex. A real store only waits
  there, but that wait also blocks ingestions and cannot be interrupted.
- **Fix:** concurrent flushes share one. Pebble's stall is disabled, and the engine applies the same limits before a batch
  enters Pebble. Pebble's metrics are too slow for each write, so a sample grants the free bytes and writes count them off.
- **Test:** `TestHungFlushStallsWritesOutsidePebble`.

## Resolving an old batch id read the anchor's whole history under its latch
- **Found:** a ledger check after a long run on a hot key was stopped after 11 minutes.
- **Cause:** only the absence of an id from every later commit record proves that it never committed, and each id read them all.
- **Fix:** the search runs before the latch, which then covers only the records that were written meanwhile. After 256 records it
  uses an in-memory index of the anchor: for each run of 64 records, the lowest id that it or any later run lists. The ids of an anchor
  share the pass that builds the index, and each reads only up to the last run that can list it. 500 ids on 100,000 records, in the worst
  order, read 9,835 blocks; one pass reads 1,014, and each id used to need half a pass on average.
- **Rejected without a run:** refusing a prewrite whose id is much older than its start timestamp would also bound the search, but
  existing data does not obey that rule. A record for each id would add a write to every batch.
- **Tests:** `TestUncommittedBatchIDsShareOnePassOutsideTheLatch`, `TestBatchSearchFindsEveryCommitHoweverLate`.

## A transaction that timed out kept a hot key reserved for up to 5 s
See [overload.md](../overload.md#batches-beside-overloaded-transactions). **Test:** `TestReservationReleasedDuringALockWaitStaysReleased`.

## A test that did not remove the majority
`TestGC1SecondaryIsCommittedBeforeItsPrimaryIsCollected` failed in about 1 run of 100. It killed two replicas from a route while balancing
moved one of them, so the range stayed available, its lock was settled and the safe point rightly advanced. The test now waits for the
replicas to settle, and passed 800 of 800 runs. With a planted bug that accepts partial span coverage, both versions fail 20 of 20.

## A leader transfer waited until its caller's deadline
- **Found:** `TestTX7FrequentSplitsAndLeaderChangesLoseNoLock` passes no deadline, and hung in 7 of 96 runs with 12 at once.
- **Cause:** two polls waited for a state that need not last. The command waited until the directory showed the target as the leader,
  and the old leader until it saw the target lead. Balancing or a split could replace the target between two polls.
- **Fix:** the old leader records its successor. The command also accepts a later term or another range.
- **Test:** `TestTransferLeaderReturnsIfTheTargetIsReplacedAtOnce`, which found the second poll.

## One forgotten `Close` stopped version GC for the whole cluster
- **Found:** by rereading the warning "always close it". The client's list of open snapshots kept each one reachable and renewed
  its hold, so one error path without `Rollback` let every store's disk grow until that process restarted.
- **Fix:** an entry that outlives an interval moves from the list to a weak pointer. A cleanup or weak pointer for every
  snapshot was rejected without a run: it would add an allocation and a runtime call to each read.
- **Test:** `TestUnreachableSnapshotAndTransactionStopHoldingBackGC`.

## A restored cluster answered reads from before the restore
- **Found:** by rereading the limit "older versions are not copied". `perkv get --at` the backup's timestamp reported every key as
  absent, and a timestamp inside the restore showed a part of the rows. A TiKV client that asked about a transaction of the former
  cluster was told that it had never committed. This lasted until the safe point passed the restore, 10 minutes after its end.
- **Cause:** the new cluster continues the old one's timestamps, but its safe point said that its history was complete from 0.
- **Fix:** the restore's last transaction raises the read safe point to its own start timestamp, and only if the marker still exists.
  Raising it to the current time would let a paused, replaced run discard the history and holds of a cluster that is in service.
- **The first fix was incomplete.** It changed only meta's safe point, which stores learn from a heartbeat, and its test slept for one.
  The audit read through the TiKV front end as soon as the restore returned, and got no rows. Waiting for every store's heartbeat would
  stop a restore while one store is down, so the restore now replicates the safe point in each range.
- **Tests:** `TestRestoredClusterRefusesOlderTimestamps`, `TestRestoreRaisesTheSafePointOfStoresThatGetNoHeartbeatReply`,
  `TestReplacedRestoreKeepsTheLaterHistory`.

## A start on empty directories made the intact directories unusable
- **Found:** by comparing the limit "unavailable until enough replicas return with their data" with the registration code.
- **Cause:** a store that registered at a known address retired that address's id for good. After a failed mount or a wrong
  `--data-directory` on two of three stores, meta refused their real directories as old copies, and they discarded their ids. Every
  commit was intact on three disks, and no range had a quorum again.
- **Fix:** a replaced store that returns is active again, and replaces its successor. To Raft it was only down, and it compares its
  log position as on any start. This is a new meta command, because old logs must replay to the same state. Meta members need no
  such rule: a replacement commits only while the others have a quorum.
- **A race in that fix,** found by reading: a removal that was proposed just before the return removed the running store. It now
  spares an active node (`TestDelayedRemovalSparesAReinstatedStore`).
- **Rejected without a run:** refusing the empty store while a range needs its predecessor depends on the directory, which is only a cache.
- **The same kind:** a new store with a copied `--advertise` address retired the *running* store at that address, which then exited
  with code 3. A registration now waits until the address's holder is down, for at most 3 s, and fails if it sends a heartbeat.
  A meta member with a copied address replaced the running one too; the leader now asks who answers at that address.
- **Tests:** `TestStoresReturnWithTheirDataAfterAStartWithoutIt`, `TestReplacedStoreThatReturnsWithAnOldDiskDoesNotVote`,
  `TestNewStoreCannotTakeTheAddressOfARunningStore`, `TestNewMemberCannotTakeTheAddressOfARunningMember`.

## Two backups to one directory both succeeded
- **Found:** by reading. The directory was checked for files long before the first one was written, and both runs use the same names.
  One acknowledged backup was overwritten; overlapping writes could damage both, and a failing run deleted the other's manifest.
- **Fix:** a backup holds a file lock in the directory from the check to its end.
- **Test:** `TestConcurrentBackupsToOneDirectoryLeaveTheAcknowledgedOne`.
