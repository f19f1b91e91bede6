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
