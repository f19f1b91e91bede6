# Version GC and table writes as data grows

## Problem
A transfer stores 0.3 KB, and wrote 5 KB on each replica after 20 minutes on 40 million wallets. Version GC read every range each hour,
and whenever a range fell idle, however little had been written.

## Method
`BenchmarkSteadyState` in `internal/mvcc` applies the mix to a real engine with version GC and outcomes, with all sizes divided by 64.
*Wide* is minutes 15 to 25 of 40,000 transfers/s on 40 million wallets. *Deep* is hours 4 to 8 of a store with 100 GB and 4,000 transfers/s.
Each figure is one run on three busy cores, so trust the bytes and not the times. The Raft log is not included.

## Compactions

| Variant | Wide, bytes for a transfer | Deep | Kept |
| --- | --: | --: | --- |
| Before | 3,411 | 6,667 | |
| No tombstone-density compactions | 2,761 | 6,408 | Yes |
| That, and 8 sublevels instead of 4 | 2,491 | | No: every scan reads two more runs |
| Memtable of 512 MiB; with 6 sublevels | 2,357; 2,228 | | No: see below |
| Memtable of 1 GiB | 2,349 | | No: the checkpoint after 30 s flushes it first |
| 512 MiB, and a base level of 2 GiB | 3,138 | | No |

With 512 MiB and the new schedule below, minutes 13 to 22 wrote 2,724 bytes. In that interval, a level multiplier of 4 gave 2,662, and of 20 3,422;
a base level of 512 MiB with a multiplier of 5 gave 3,011, of 1.5 GiB 3,359, and of 4 GiB 3,629; tables of 8 MiB gave 2,552; multi-level compactions changed
under 2%. The variants that leave two levels below level 0, instead of three, are the worst. The interval matters as much as most options: full passes come in bursts.

The log took 800 to 1,080 bytes on each replica at 40,000 transfers/s, so no variant reaches 3 KB in total.

A checkpoint that is due by size now waits for a nearly full memtable. Before, tombstones could fill the memtable first, and the checkpoint
then flushed a small one, which adds a sublevel too. The benchmark always flushes full memtables, and this change was not measured by itself.

## Passes
The plan was a queue of superseded versions, to delete without a read. It was not built. Apply does not know the superseded version on a follower,
and the [outcome](commit-outcomes.md) needs that record's value. Remembering both for 40 million keys would take gigabytes.

The queue holds written keys instead, and a pass seeks to them. A seek costs about as much as 40 scanned records, and a full pass reads only four records for
each write. So the queue is small, and serves ranges with few writes, which used to pay a full pass for one write. Busy ranges overflow it. Their passes now follow
the weight of their writes, with a day as the bound instead of an hour. Loads cause no pass.

In the deep shape, passes took 12 µs for a transfer instead of 37, and tables 6,345 bytes instead of 6,408.

## Memory
40,000 transfers/s on 40 million wallets, 8 client processes, an idle 32-core machine, a memtable of 512 MiB and a retention of 30 s. The request path was
still that of the release. Each build ran three times for 105 s, alternately, and restarted on its own data. A restart makes a full pass due in every range.

| Run | Without cgo: transfer p99, read p99, failed calls | With cgo |
| --- | --- | --- |
| Fresh, no pass | 1,714 ms, 166 ms, 0 (the host took 8% of the CPU time) | 45 ms, 15 ms, 0 |
| Second, passes throughout | 421 ms, 152 ms, 0 | 10 s, 10 s, 2.1 million |
| Third, passes throughout | 8.2 s, 219 ms, 0 | 10 s, 10 s, 1.1 million |

- Without cgo, a commit to Pebble twice took 1.9 s, each time while the memtables grew. Go zeroes a new memtable under Pebble's mutex.
  That costs more than the 15% of table writes that it saves, so **memtables stay at 256 MiB**. The stall remains at that size ([garbage-collector.md](garbage-collector.md#stalls-of-a-second)).
- Without cgo, passes raised the allocation from 5 KB for a transfer to 11 to 14, and doubled the collections. Pebble has no iterator that bypasses the block cache.
- With cgo, the first run had two seconds above 100 ms. The others collapsed with a fifth to a third of the CPU time idle, and reads timed out for 30 s. The cause
  was not found. The two malloc arenas are a guess.

Neither regime won in these runs.

## The queue against the model
The ranges of `TestEngineMatchesModel` are too small for a queue. `TestQueuedPassesMatchModel` counts them as large, which combines queued passes with crashes,
splits, snapshots, long values and outcomes. 2,000 histories found no fault. A planted bug, in which only full passes save outcomes, fails it and passes the other.

## Memtable allocation
Pebble keeps one spare memtable, and allocates another under its commit mutex if the spare is missing. Two changes address that stall.

- **A pass yields to flushes.** Its iterator kept the flushed memtable in use for seconds, while its tombstones filled the next one. It now closes the iterator
  between two keys, waits for the flush, and resumes. It then runs for half of that wait before it waits again, so consecutive flushes cannot starve it.
  Without the yield, `TestPassReleasesFlushedMemTablesAndResumesAtTheNextKey` finds a second flushed memtable.
- **The heap is faulted in ahead of its growth.** Go skips the zeroing only if no page of an allocation is resident, and the page faults are the slow part.
  A store with a heap above 512 MiB keeps up to 768 MiB above it resident.

Rejected without a measurement: allocating both memtables at Open, which needs a batch of 128 MiB because Pebble starts at 256 KiB, and makes every idle store
large; and `NewExternalIter`, which bypasses the block cache but does not see the memtables.

The same machine and load with both changes, the new request path, memtables of 256 MiB and a retention of 20 s. One run each, in this order, on the same data.
The changes were not measured separately, and the final check of the ledgers was skipped.

| Run | Transfers/s | Transfer p99, read p99 | Seconds with a p99 above 100 ms | Failed calls | Longest commit to Pebble in the 20 slowest seconds | Server CPU |
| --- | --: | --- | --: | --: | --: | --: |
| Fresh, no pass, without cgo | 40,004 | 58 ms, 20 ms | 7 of 100 | 0 | 17 ms | 465 µs |
| Restarted, passes, without cgo | 34,919 | 10 s, 10 s | 126 of 130 | 788,210 | 34 ms | 648 µs |
| Restarted, passes, with cgo | 20,773 | 11 s, 4 s | 90 of 90 | 1.6 million | 1,004 ms | 966 µs |

**The rate is still not held after a restart.** The idle CPU time needs no blocked store to explain it: a local cluster gives each store 8 of the 32 processors, and the
second run used 22.6 of those 24. In a profile of 15 s of one store, point reads from Pebble took 27%, reservations of contended keys 10%, compactions 8%, and
the pass 4%. A restart empties the version cache, so these runs measure a cold cache together with passes, and overload probably moves transfers to the
slower path for contended keys. Calls reached their timeout of 10 s; whether only through the backlog was not traced. With 10 threads for each store, an [earlier run](garbage-collector.md#options) had a lower p99.

With cgo, a dump had over 500 goroutines in the block cache's lookup, against a few without, and calls to C took 7% of the CPU time. Pebble frees evicted blocks
under a shard's mutex, which may be the cause. **The build without cgo is the one to run**; the other keeps its workarounds, because a plain `go build` selects it.

The cgo build failed no call during passes at 9,000 transfers/s on 300,000 wallets and 8 cores, with 1 or 16 GiB for each store.
