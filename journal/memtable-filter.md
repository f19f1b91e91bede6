# Point reads skip the memtables

## Problem
Every transfer checks that a new ledger key is absent, and no cache can know a new key. Pebble's tables have Bloom filters, but a
memtable is a skiplist of up to 256 MiB, and a seek in it is about 20 dependent cache misses. An earlier estimate put that at 2% of a
store. In a profile on a host whose memory was contended it was 14%, and point reads were 19% in all.

## Options
1. **Smaller memtables.** [wide-workloads.md](wide-workloads.md) measured them: compaction costs more than the seeks save.
2. **A filter for each range, kept by the leader only.** It saves two thirds of the insertions, but a new leader has unfiltered writes.
   Not built.
3. **One filter for the engine, filled where a batch is committed.** No write can bypass it. Built.

A read whose key is not in the filter uses Pebble's `OnlyReadGuaranteedDurable`, which ignores the memtables. Pebble does not say which
memtable a batch entered, so the filter has two generations, and drops the older one once a flush has passed its highest sequence number.
A range deletion makes its generation match every key.

## Gain
Point reads fell from 19 to 4.4% of that profile, and filling the filter costs 0.4%. Three alternating pairs on an otherwise idle
machine, 1,000,000 wallets; the first run without the filter had a contended host.

| Load | Without | With |
| --- | --- | --- |
| Closed loop, uniform, 12 + 4 vCPUs: transfers/s | 38,328, 49,762, 55,463 | 50,355, 50,333, 58,165 |
| The same: server CPU, µs | 269, 211, 192 | 205, 209, 183 |
| Closed loop, merchant, 32 vCPUs: transfers/s | 62,364, 81,333, 85,678 | 76,103, 81,848, 83,813 |
| 40,000/s, merchant: transfer p99, ms | 36, 28, 25 | 27, 24, 22 |
| The same: read p99, ms | 9.1, 7.7, 6.3 | 7.1, 5.6, 5.6 |

On a quiet host the throughput gain is within the noise, so the earlier estimate was about right there. The p99s were lower in every pair.

## Traps
- A batch above half a memtable gives up its bytes in `Commit`, after which `SeqNum` returns 0. The filter reads the number from the
  bytes that it saved before.
- A concurrent test of writes, reads and flushes did not notice a generation that was dropped at every flush, because flushes rarely
  lag by two. `TestMemTableFilterKeepsAGenerationThatAFlushDoesNotCover` reports such flushes itself.
