# The simulation and the history checker

## Problem
The guarantees must hold under combinations of faults that no scripted test lists, and thousands of runs must be cheap.

## Decisions
- **Real servers in a `synctest` bubble**, not a deterministic rewrite around one event loop. The code under test is
  the code that ships. The cost is that a seed fixes the random choices but not the goroutine schedule.
- **One process for each seed**, with the log and history written straight to files. Of the first four failures, one
  was a panic and three stopped virtual time; none would have left a log from inside a shared process.
- **A random subset of the faults for each seed**, so that some seeds repeat two or three faults many times.
- **The checker replays by timestamp** instead of searching for a serial order as Porcupine does. The database reports
  its own order, so checking is a sort and binary searches: 1.47 million records in 3.2 s. A search is left only for
  batches of one group whose `Sequence` was lost with the reply.
- **An unreported commit gets the highest timestamp that is possible.** The first version then rejected a correct
  history, in which a second unreported transaction followed the real commit but preceded the inferred one. Random
  histories from a model database found that.

## Cost
A seed takes about 2.1 CPU seconds on a busy machine. The profile is flat: the largest item is `MemFS` copying a whole
log segment on each sync, at 7%, so a file system with page tracking was not worth writing.
80 seeds executed 89.5% of the statements of the store, meta, Raft, log, engine, batch and coordinator packages.

## Does it find bugs?
One bug at a time was planted in the servers, and up to 45 seeds were run.

| Planted bug | First failing seed |
| --- | --- |
| The log does not sync | 1 |
| A new oracle leader ignores the stored bound | 1 |
| Prewrite ignores newer commits | 2 |
| Prewrite ignores the rollback record of a batch id | 2 |
| Reads and timestamps skip the leadership confirmation | 4 |
| A split drops the locks of the right half | 5 |
| Reads below the safe point are served | 22 |
| A follower acknowledges before its sync | 33 |
| A reader ignores a lock without pushing it | none; 2 after the change below |
| GC does not wait for old locks to be settled | none; 40 once faults could last 12 s |
| A node does not compare its log position with the recorded one | none |
| A batch reports a failed condition without validating its reads | none |

The push was missed because the native client never fetches a commit timestamp: the primary's leader does, under the
latch. The simulation gained a coordinator that fetches its own, as TiKV clients do. The last two rows are blind spots
at this number of seeds. Peers also ignore frames from a rolled-back disk, which probably hides the first. The second
needs a condition that fails on a deposed leader's stale read.

## Result
After the fixes in [bugs/README.md](bugs/README.md), seeds 1201 to 3137 passed: 1,937 seeds with 26,056 faults, 1.5 million commits and
17.2 million checked key reads. Unresolved batches left 18,791 key reads unchecked.

## Two runs of 5,000 seeds
At `78b6b75`, 3 seeds failed: two lost a range's quorum and one was a mistake of the checker (see `bugs/README.md`). At `8429d9c`,
with those fixed, all 5,000 passed.

## After deferred apply and bulk loading
With the product code of `845ee95`, 4,998 of 5,000 seeds passed. Seed 2184 found a store that could not stop after its engine
had failed, and seed 2335 stopped virtual time (see `bugs/README.md`). With the fix, `ad42826`, 4,999 passed and none had a violation.
Seed 3480 stopped virtual time as 2335 had, so it has no verdict: a forced flush waited in a write stall while it held Pebble's
commit mutex.

Making only `Engine.Flush` wait would have left the same wait in any stalled write, so the stall moved out of Pebble
([bugs/README.md](bugs/README.md#a-write-stall-held-pebbles-commit-mutex)). Seeds 3400 to 3559 then passed.

At `a0c74a0`, all 5,000 seeds passed.

At `0fb6364`, all 5,000 seeds passed. At `d0aa8ed`, 4,999 passed, and seed 4023 stopped virtual time, so it has no verdict. A store had
started with a damaged table and its engine had reported the corruption. The only runnable goroutine was Pebble's collector of table
statistics, about a million goroutines later: it restarts after each error. Nothing was in `delayRetry`, so this error probably arrives
through `BackgroundError`, which has no delay, and not through `DataCorruption`. In real time the loop should end when the failed store
closes its engine. That is not confirmed, and it is not fixed.

## Larger groups, old disks and delayed messages
Two ways to lose a commit had survived several runs of 5,000 seeds: a lost acknowledgement among five replicas, and old disks on every meta
member. Reviews found both. The simulation could not: every range had three replicas, a seed damaged one disk of each role, and a
partition lasted too long and changed too seldom for a leader to outlive it.

- **Sizes follow the seed's residue** modulo 7, not a random draw, so that the default seeds cover every combination of 3 and 5 replicas
  with 3, 5 and 6 members, whatever draws are added later.
- **Any minority loses its disks**, also at once, and with images of one instant.
- **Partial replication.** A leader reaches one or two random followers for up to 200 ms, then none, then others. TCP holds the rest of
  its messages and delivers them later. Each follower that it has reached may restart on an image from the start of that round. Nothing
  inspects a frame or waits for a protocol step, so the fault does not depend on the restart rule that it tests.
- **Old disks on all members**, with clocks that are behind. That is outside the fault model, so meta may refuse to serve, and the operator
  then restores the newest disks. It must not serve wrongly.
- **A third of the seeds** draw only from these faults and from lost, delayed and duplicated frames. Otherwise other faults spend the
  budget of damaged disks first.

| Without the fix for | Failed seeds among 1 to 143 | How it shows |
| --- | --- | --- |
| A lost acknowledgement among five replicas | 13, 114 | Two stores exit, because the leader's log conflicts with a committed entry. |
| Old disks on all members | 4, 34, 56, 110, 122, 139 | Timestamps out of order, and then stale reads. |

Seed 13 failed in both of its two runs, and seed 4 too.

The first version of the meta fault failed only 3 of about 390 seeds. In 60 runs of it alone, meta rejected every image older than 0.85 s,
and the oracle seldom passes its stored bound that soon. Two general additions widened that window: a clock that is
ahead before the crash, and stores that hear nothing from meta meanwhile. Seed 34 first failed with "no reply" to a timestamp request,
because clients discard timestamps below those that they have seen. The fault therefore records a timestamp from a new client, and the history
is now checked even after another step has failed.

A seed now takes 6.6 CPU seconds on a busy Xeon. The profile is still flat: `MemFS` syncs took 12% in two seeds with five replicas.

## The table format and the pacing
The engine used to detect virtual time and write columnar tables there, because Pebble's row writer takes channels from a process-wide pool,
and a channel of one `synctest` bubble is a fatal error in another. No simulated fault met the format that ships.

| Option | Verdict |
| --- | --- |
| A configuration field for the format | Row tables only where a process has one bubble: the simulation, but none of the scenarios. |
| Empty the pool between bubbles, with two collections | Parallel tests run several bubbles at once. |
| Create the pooled channels outside all bubbles (`pebblepool`) | Chosen. It names a private variable of Pebble, but only in tests, and panics if that is gone. |

Pacing measures work time, which is zero in a bubble, so the clock of that measurement is injected. Adding a random time to the result was
not enough: a counter showed no pause in two seeds, because a pause also needs a write to be applied during the work. The steps now sleep,
and five seeds paused 0 to 2,087 times.

## Expected failures
An expected failure whose bug was gone only logged a line. It now fails, after five attempts, since a schedule could avoid a bug by chance.
The four measurements in real time are exempt: `TestOP5OverloadKeepsThroughputAndRecovers`, for example, misses its target in 2 of 15 runs.

Each of the 18 others showed its bug at the first attempt in 100 of 100 runs: 50 on 2 threads, and 50 on 16 threads that shared 7 cores.

## Runs with the larger groups
On builds with only some of the fixes for lost commits, 1,581 of 1,584 runs of consecutive seeds passed.

| Seed | Failure | State |
| --- | --- | --- |
| 523 | A restarted meta waited for a witness that had never received its id. | Fixed in the [selection of the committee](witness-committee.md). |
| 1103 | A store exited when it found its disk old late in its start. | [Fixed](bugs/old-disk-found-during-the-start.md). |
| 1132 | A store that had reopened after a full disk did not catch up. | [Fixed](bugs/reopened-store-keeps-catching-up.md) in the transport. |

At `c68412c` or just before it, each of the 8 default seeds passed 100 of 100 runs. At `52465ad`, 1,458 further seeds from 1620 and from 3000 on
all passed, at 6.6 CPU seconds each.

## Reverts, relocations and blind writes
No seed had run any of the three.

- **A revert** records each transaction before its commit, through a hook, and each value that it reports as a read. The checker adds two rules: no written key has a
  commit between the window and that transaction, and a finished revert reports every key that the window has changed.
- **A relocation** needs 64 MiB of entries that a replica cannot apply, and a seed writes a few MiB. A switch therefore relocates the oldest entries of every log four
  times a second, which also mixes relocations with appends, truncations and power losses.
- **Blind writers** come in bursts of 72 commits on a hot key and its neighbours, beside a reader. Half are transactions, which then commit in one phase, and half batches.

| Planted bug | Failed seeds |
| --- | --- |
| A revert does not read the changes after its window | 6 of 24 |
| A revert that divides its span skips the middle key | 5 of 24 |
| The replay of a relocation reverses its entries | 13 of the 13 with relocations |
| A relocation does not wait for its sync | None of those 13. The release of a segment follows the copy in the log, so a crash loses nothing. Only a read of the unwritten copy could fail. |
| A continuous blind transaction reports an unknown outcome as an abort | 4 of 24, through the history checker |
| A round of several batches does not lock its queued key | 10 of 24, first through the earlier check of bursts |
| A round does not mark its later primaries during the fetch | 1 of 24, also through that check |

With all three, 608 seeds from 70000, 80000 and 90000 on passed, and none failed. They ran on successive builds.

## Five missed bugs and two unreached steps
Other entries record five planted bugs that the seeds had missed. Each was planted again, alone, through `go test -overlay`. The seeds are those of CI, 1 to 8, of which 1 and 4 have a backup.

| Planted bug | What detects it in the simulation | Failed runs | Directed test, which failed 5 of 5 runs |
| --- | --- | --- | --- |
| A leader's bypass counts its unsynced entry | `hangMajoritySyncs`: a write commits while only a minority of followers can sync. | 7 of 8 seeds | `TestBypassCommitsOnlyWhatAQuorumHasSynced` |
| A feed does not confirm the leader | `watchDeposedLeader`: a client with the old route passes a commit of the successor. | 7 of 8 seeds | `TestWatchResolvesNothingOnALeaderThatIsCutOff` |
| One-phase commits and the fast path have no filter of duplicates | `duplicateCommit`: the client receives the rejection of the duplicate, repeats the batch, and adds twice. | 8 of 8 seeds | `TestDuplicateOfARejectedOnePhaseCommitHasNoEffect` |
| A sequenced row has no memory lock | `checkNumberedWallet`: the entries lag the counter of the same snapshot. | 5 of 8 seeds | `TestSequencedRowIsLockedBeforeItsCommitTimestampExists` |
| The backup's cursor passes a failed upload of a log object | `logCursorChecker`: an object starts after the end of the stored ones. | 6 of 6 runs of seeds 1 and 4 | `TestCursorDoesNotPassAFailedUploadOfALogObject`, which is new |

- **The first three are directed faults** after the recovery, not new random ones. A longer list would change the draws of every seed, and only some seeds would draw the new fault.
  They also need a cluster without other faults: another injector could resume the syncs or replace the filter. They take 0.25 to 1.1 s of virtual time without the drivers. So they cover the
  cluster shapes and the states that the faults leave, but no combination with another fault. One that meets an error logs it and checks nothing.
- **The check of sequenced rows hid the missing lock.** It read the counter first, and that read waited for the commit. The three parts of a wallet now have concurrent reads.
- **The backup needed three attempts.** A restore shows nothing, because the uploader's audit fills the gap. A check that an object does not start at the end of a failed write found the bug in 0 of 8 runs:
  the upload can also fail in the reads that precede its write. A check of each process's chain found it in 1 of 6. Each backup now also fails one write after the faults.
- **`TestCheckpointCoversOnlyStoredObjectsAfterAFailedUpload` passes with that bug**, in 5 of 5 runs. Its outage also fails the end record, which stops the cursor.

The eight seeds took 93, 82 and 97 CPU seconds before, and 98, 83 and 92 with all this, in alternating runs on three shared cores.

Two steps guard against a goroutine that is descheduled inside a request, which virtual time cannot produce. Their tests run the two halves of that request themselves, through `txn_delay_export_test.go`.

| Removed code | Test that fails | How |
| --- | --- | --- |
| The second lookup of `serveResolveBatch` | `TestBatchThatIsCollectedBetweenItsSearchAndItsLatchResolvesAsCommitted` | A committed batch resolves as not committed. |
| The barrier of a load, or only its increment of the range version | `TestLoadBarrierRejectsAPrewriteThatIsProposedAfterTheLoad` | A prewrite locks a key that has a later commit. |
| The barrier of a load | `TestLoadBarrierWaitsForAProposedPrewrite`, which needs only hung syncs | The load and the transaction both write the key. |
