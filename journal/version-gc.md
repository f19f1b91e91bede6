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

Neither regime won. The release stays without cgo, and both keep their workarounds: a plain `go build` selects cgo wherever a C compiler exists.

## The queue against the model
The ranges of `TestEngineMatchesModel` are too small for a queue. `TestQueuedPassesMatchModel` counts them as large, which combines queued passes with crashes,
splits, snapshots, long values and outcomes. 2,000 histories found no fault. A planted bug, in which only full passes save outcomes, fails it and passes the other.
