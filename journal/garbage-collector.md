# Go's collector and Pebble's block cache

## Problem
The first run of 20 minutes on 40 million wallets held 30,000 transfers/s with a p99 of 375 ms, reads at 141 ms, and 52,377
failed calls. It degraded from the tenth minute, when version garbage collection reads every range and so fills the block cache.
Without cgo each cached block is three objects on the Go heap, in linked lists. A store had 7 million.

`GODEBUG=gctrace=1` showed the same shape much earlier. With 200,000 blocks a mark took 200 to 300 ms of CPU, 70% of it in assists,
and every collection matched a second whose read p99 was 50 to 200 ms. The store served almost nothing during the mark.

## Three causes
1. **The minimum assist.** A goroutine that allocates during a mark phase needs credit for at least 64 KiB of scan work
   (`gcOverAssistWork`), however distant the heap goal is. Scan work counts bytes with pointers, so 64 KiB are about 600 cache entries,
   each with cache misses: 0.8 ms. A store then completes fewer requests than arrive. Each waiting request gets another goroutine,
   which pays too, until the assists have done the whole mark.
2. **A late trigger.** The runtime starts a mark 75 to 130 MB below the goal. A new memtable of 256 MiB jumps past both, and then every
   allocation waits for the end of the mark.
3. **Eviction on the write path.** When Pebble has no spare memtable, it allocates one and evicts as many bytes from the block cache,
   holding the commit mutex. An execution trace showed every apply waiting 95 ms. The spare is missing when a checkpoint follows a
   flush that has not ended.

## Options
Stores on 14 vCPUs of a busy machine, 40 million wallets after 7 million transfers, 10,000 transfers/s, one run of 40 s each:

| Variant | Transfer p99 / p99.9, ms | Read p99 / p99.9, ms | Block cache misses |
| --- | --- | --- | --- |
| Before | 102 / 233 | 20 / 95 | 1.4 million |
| A cache of 1.1 GiB instead of 5.8 | 113 / 396 | 11 / 44 | 1.8 million |
| A slice of 256 MiB of nil pointers | 24 / 50 | 9.3 / 19 | 1.1 million |

The slice is scan work that costs almost nothing, and the background workers turn it into credit for everyone else. With a pointer in
every word it still took 150 ms a collection. The runtime counts an object up to its last pointer, so one pointer in 32 KiB gives
the same credit for a few thousand loads. That is `creditBlock`. It relies on how the runtime counts; a test checks that, and a
runtime that counts otherwise only makes the slice useless.

32 vCPUs, 40 million wallets, 30,000 transfers/s, a GC retention of 40 s, one run of 100 s each:

| Variant | Transfer p99 / p99.9, ms | Read p99 / p99.9, ms | Server CPU, µs | Kept |
| --- | --- | --- | --: | --- |
| Neither credit nor an early start | 66 / 138 | 14 / 68 | 622 | |
| Credit, and a start at two thirds of the distance to the goal | 30 / 51 | 7.3 / 14 | 608 | Yes |
| The same with a cache of 1.3 GiB | 30 / 55 | 7.2 / 15 | 615 | As a bound on entries |
| That, collecting after 5 GB instead of 1.5 | 47 / 169 | 7.7 / 43 | 638 | No |

The last run had the quietest host and the best typical second, but a dozen seconds with stalls. We attribute them to the third cause
and did not repeat it. At 45,000 transfers/s the third variant gave 96 / 172 and 18 / 39 ms; with 10 threads for each store instead of
8, 60 / 104 and 17 / 30.

**The bound on entries** gains nothing in such short runs. It keeps a mark at about 300 ms of CPU, whatever the data and the memory
limit: the collector's workers and assists were 1.0% of a profile after 11 million transfers, where marking had been 4.9% in the long
run. It costs half a block read for each transfer. It bounds entries, not bytes, because the filters and indexes of 100 GB need
gigabytes but are few objects. A build with cgo does not need it and has it too.

The same code evicts in the background and leaves room for one memtable, and a checkpoint now waits for a running flush. In 200 s at
saturation no commit to Pebble then took more than 25 ms. These two were not measured by themselves. The first rotations after a start
still take up to 120 ms, while the memtables grow.

All changes together (`508ea7f`) against the code before them (`ce88f8c`), alternately: 40 million wallets, 30,000 transfers/s, a
retention of 30 s, 60 s. The second and third runs of the old code waited 500 and 670 vCPU-seconds for their host, so only the first compares.

| Code | Transfer p99, ms | Read p99, ms | Read p99.9, ms |
| --- | --- | --- | --- |
| Before | 111, 172, 594 | 68, 71, 332 | 334, 129, 468 |
| After | 25, 26, 25 | 6.4, 7.4, 7.0 | 15, 15, 16 |

At saturation with a million wallets, `ce88f8c` and `d0aa8ed` do not differ. Alternately on a contended host, batches reached 59,824, 63,776 and 64,550
transfers/s before and 60,433, 61,729 and 69,185 after; interactive transfers 47,603, 44,349 and 47,598 against 47,214, 45,065 and 51,857.

## Stalls of a second
The repeated run of 20 minutes still had several seconds in which transfers stopped while reads went on, all after version garbage collection had
begun. With a retention of 15 s they appeared within two minutes. A goroutine dump, taken when a proposal had waited 150 ms, showed a checkpoint
zeroing a new memtable: 256 MiB of pages that the virtual machine had to fault in, for 0.4 to 1.2 s.

Deletions fill the memtable before the checkpoint is due. Waiting for that flush had not been enough, since iterators keep the flushed memtable in
use. A checkpoint now waits 3 s longer after the flush of a full memtable (`d0aa8ed`). Alternately, with 3 million wallets at 45,000 transfers/s for 85 s:

| Code | Transfer p99, ms | p99.9, ms | Longest time without a commit, ms |
| --- | --- | --- | --- |
| Before | 695, 45, 49 | 1,107, 117, 95 | 944, 34, 28 |
| After | 42, 42, 38 | 83, 78, 69 | 23, 28, 16 |

Only the first run had such stalls. It was the first on a fresh machine, whose memory is slowest to touch, so the large difference is not proof. The
delay is an estimate, as Pebble does not report its spare. It can make a store's exit up to 3 s later.

## Wrong guesses
- An early start had been tried alone and removed ([single-machine.md](single-machine.md#what-the-tail-is-made-of)). It cannot help while every
  goroutine pays the minimum.
- We expected the smaller cache to be the fix. It shortens the stall, and adds the third cause.
- Keeping Pebble's memory in the Go heap had looked like a pure gain, because short runs never fill the cache.

Not built: blocks of 16 KiB, which make every miss four times as large, and releases with cgo, which the design rules out.
