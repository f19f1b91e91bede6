# Workloads beyond the wallet mix, and Pebble's options

## Problem
Only short runs of the wallet mix had been timed. `test/benchmarks` now times other workloads at several sizes, and
`BenchmarkSteadyState` in `internal/mvcc` times Pebble under the mix's writes. `docs/workloads.md` has the current figures.
The 16 vCPUs were at a load average of 50 to 130, so only CPU times are compared, and only within one batch of runs.

In the first run no cost grew clearly faster than its workload. The real gaps were in the steady state and in memory.

## Pebble's options
The benchmark divides every size by 16 and runs 2 million transfers: the tree of 40 million wallets after 7 minutes at
peak. CPU is for one transfer on one replica, with a third of the transfer's absence check and scan. Rows of one batch
ran side by side, once each. The shape is memtable MiB, level 0 sublevels, base level MiB and level multiplier.

| Batch | Variant | CPU µs | Bytes written | Absent key µs | Scan µs |
| --- | --- | --- | --- | --- | --- |
| 1 | 64, 2, 256, 10 (the former options) | 54.2 | 3,283 | 12.3 | 42.6 |
| 1 | 64, 6, 512, 10 | 48.6 | 2,685 | 13.7 | 45.4 |
| 1 | 256, 2, 1024, 10 | 46.8 | 2,776 | 11.1 | 32.6 |
| 1 | 256, 4, 1024, 10 | 43.4 | 2,232 | 12.7 | 36.6 |
| 1 | 256, 8, 2048, 10 | 41.5 | 1,844 | 17.4 | 47.7 |
| 2 | 256, 4, 2048, 5 | 54.1 | 2,307 | 22.0 | 51.8 |
| 2 | 128, 4, 512, 5 | 50.6 | 2,263 | 19.1 | 53.4 |
| 2 | Former shape, uncompressed 4 KiB blocks | 60.5 | 4,193 | 17.7 | 47.2 |
| 2 | Former shape, uncompressed 16 KiB blocks | 54.0 | 4,140 | 16.7 | 43.7 |
| 2 | Former shape, uncompressed columnar 8 KiB blocks | 69.3 | 4,136 | 17.1 | 45.5 |
| 3 | 256, 4, 1024, 10 | 44.1 | 2,205 | 15.5 | 41.0 |
| 3 | Former shape, buffered files | 40.9 | 3,206 | 11.0 | 38.1 |
| 3 | **256, 4, 1024, 10, buffered files (kept)** | 33.2 | 2,181 | 11.0 | 34.0 |
| 3 | The same with 8 KiB blocks | 33.9 | 2,252 | 11.6 | 35.4 |
| 3 | The same with level 0 uncompressed | 33.9 | 2,289 | 12.0 | 35.8 |

- **Buffered table files: 44.1 to 33.2 µs.** Pebble writes a table through a 4 KiB buffer and reads each block of a
  compaction with its own `pread`; system calls were 18% of the profile, and 8% with 128 KiB buffers in the file system
  wrapper. No option controls this. Pebble does not close a table whose sync fails, so the wrapper closes it at the first
  failed write; otherwise a full disk would stay full.
- **The shape: 40.9 to 33.2 µs, and a third fewer bytes written.** Eight sublevels save 4% more, but slow reads by a third.
- **The scaled benchmark hides a cost of the large memtable.** At true size, inserting a transfer's four versions took
  4.3-5.6 µs with 64 MiB and 6.9-9.9 µs with 256 MiB. So the shape's net gain is nearer 4 µs than 8, and the loss is on
  the apply path. A checkpoint flushes the memtable after 128 MiB of log, so it rarely reaches 256 MiB.
- **Wrong guess: ledger values are incompressible, so Snappy is wasted.** It is 7% of the profile, but timestamps and key
  suffixes compress: without it the tables were a third larger (763 against 575 MiB), with no clear gain in CPU.

## Garbage collection of a growing range
A pass was scheduled when an eighth of the range's size *at that time* had been written, and ran ten minutes later. In the
first ten minutes at peak a range grows almost sixfold, so about 15 passes each read the grown range. Found by reading the
code. Writes are now counted in intervals and compared with the present size, and the ratio is a quarter. In
`TestPassesOfGrowingRangeReadFewRecordsForEachWrite`, passes read 20 records for each write before, and at most 4 now. The
price is up to 25% of collectable versions on disk instead of 12%. Not measured in a 20-minute run.

## Resident memory with cgo
With 2.3 GiB of tables and a 512 MiB limit, the peak was 631 MiB with cgo and 495 MiB without. `smaps` showed 15 malloc
arenas that held about 260 MiB for a 140 MiB block cache. With `MALLOC_ARENA_MAX=2` the peak was 478 MiB, and the load
cost the same 8.5 µs for each row. `mallopt` would need cgo in this repository, so the store re-executes itself with the
variable. Contention on two arenas was not measured with more than 4 processors.

A run with 15 GiB was stopped at 9 GiB because the disk was short of space; the largest complete run has 5 GiB.

## Scans
- **Sizing a page's slices in advance**, on the store and in the client, instead of growing them. CPU for each of 5
  million rows, in three alternating runs: server 0.32, 0.44, 0.43 to 0.39, 0.36, 0.40 µs (no clear gain); client 0.29,
  0.39, 0.39 to 0.26, 0.22, 0.22 µs. Packing the rows into one byte string would save more, and was not built.
- **Long scans get half of the processors.** Beside 8 scans, with 2 processors for each store, the transfer p50 was 51, 70
  and 58 ms before and 28, 39 and 38 ms after (9 to 16 ms without scans); the p99 176, 238 and 166 ms before and 101, 152
  and 120 ms after (36 to 84 ms). The scans slowed from 3.8-4.7 to 3.3-4.0 million rows/s. That is far from the target of
  20%, but the scans also compete for the saturated machine. It needs a run on idle cores.
- **A queue costs 0.4 µs for each retained deleted key.** A delete marker hides older versions in other tables, so a block
  property filter cannot skip it. Unchanged.

## Bulk load: not improved
A row costs about 5 µs on each replica, at 4 and at 40 million rows. The profile is flat: the lock column's B-tree 24%, the
version cache's write fill 19%, growing slices 7%, the memtable 6%, the recent-write table 6%.

- **Path hints for the B-tree.** User CPU of 30 transactions of 50,000 keys: 4.84, 5.01 and 4.48 s without; 4.92, 4.40 and
  4.36 s with. The tree's share of the profile went from 26% to 24%, and for transfers from 12% to 14%. Not kept.
- The write fill stays: without it the first read of every wallet goes to Pebble, at 14 µs.
- A large gain needs a load that bypasses locks and ingests tables. Not built.

## The cost of the storage engine's operations

`go test ./internal/mvcc -run '^$' -bench 'Wallets|LargeTransaction|ManyVersions'`: one million wallets with two versions of the balance and two ledger entries each.
Recorded in `c4f019cb`. Flushes and compactions run on other cores and are not included. Reads from Pebble are means of two runs with a block cache smaller than the tables, as on a large store,
so most blocks come from the page cache. The collected version is the median of three runs, with the default cache, which holds these tables.

| Operation | Time |
| --- | --- |
| Point read from the version cache; from Pebble; of an absent key | 1.2; 25; 7.0 µs |
| Key of an ascending 1,000-key read, cached; not cached | 0.58; 1.9 µs |
| Scan of 11 rows | 37 µs |
| Row of a long scan, forward; reverse | 0.80; 0.75 µs |
| Nine reads of a key with 100,000; a million versions | 30; 28 µs |
| Prewrite and commit of 4 keys, evaluated and applied; applied only | 20; 15 µs |
| Key of a 500,000-key transaction, with a checkpoint | 2.7 µs |
| Collected version; its share of the compaction that follows in an idle range | 1.0; 2.6 µs |

One range applies its log on one thread, which limits it to about 65,000 four-key transactions a second here.
