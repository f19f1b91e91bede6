# The aged run on one machine

## Problem
On 40 million wallets, 40,000 transfers/s failed 788,000 calls after a restart, and 1.6 million with cgo ([version-gc.md](version-gc.md#memtable-allocation)).

## Method
An idle machine with 32 vCPUs, `perkv cluster start`, 40 million wallets and 8 client processes in an open loop. Each row is one run of 25 to 80 s after 5 s of
warm-up, with a retention of 15 to 60 s, and without the final check of the ledgers. The runs of one table share their data, so later ones are older. Latencies
are p99 in ms. Every run but the first follows a restart of all nodes.

## Why calls failed
| Code | Threads of a store | Transfers/s offered | Transfer, read | Server CPU, µs | Failed calls |
| --- | --: | --: | --- | --: | --: |
| The release, fresh | 8 | 40,000 | 243, 65 | 495 | 0 |
| The release | 8 | 40,000 | 501, 124 | 559 | 0 |
| The release | 8 | 30,000 | 178, 62 | 716 | 0 |

| Code | Threads of a store | Transfers/s offered | Transfer, read | Server CPU, µs | Failed calls |
| --- | --: | --: | --- | --: | --: |
| The new request path, fresh | 8 | 40,000 | 43, 19 | 444 | 0 |
| The same | 8 | 40,000 | 1,744, 125 | 535 | 19,107 |
| The same | 12 | 40,000 | 258, 81 | 546 | 0 |
| With cgo | 12 | 40,000 | 3,658, 993 | 560 | 0 |

The stores were out of CPU time, and an open loop above capacity must fail calls. The release refused requests after a restart too, at about the same cost for a
transfer. Its clients had two threads each and the newer ones only one, so the two are not equal, but no regression of the stores shows. The CPU time went to:

1. **Point reads for an empty version cache**, 36% of a store. The cache refilled by one miss for each key, with a time constant of 3 minutes. It now
   [reads ahead](disk-reads.md).
2. **Compactions**, 14 to 19%. They cannot yield, because each sorted run adds an iterator to every read. Flushes are now larger.
3. **A pass over every range**, 4 to 6%. A restart forgot how much had been written. Checkpoints now hold that, and a pass gets a quarter of its share under
   overload. `TestRestartKeepsTheWeightOfTheWrites` reads the whole range without the first change.

A store could use only 8 of the 32 processors, and used 7.3. It now gets 11. That costs some latency at a low load: at 30,000 transfers/s on a million wallets, for 8 s,
the read p99 was 7.7 ms with 11 threads, 6.4 with 7 and 5.3 with 5.

## The memory regime
Pebble selects `malloc` whenever cgo is enabled, and a module cannot change that. So both regimes must work. The releases stay without cgo, which gains nothing
that would pay for C cross compilers: a mark took 25 to 45 ms of CPU with it and 85 without, but seconds with a collection were slower in both.

With the changes above, the two builds alternated:

| Build | Transfers/s offered | Transfer, read | Longest commit to Pebble in the slowest seconds, ms | Cores of the least and most busy store |
| --- | --: | --- | --: | --- |
| Without cgo | 40,000 | 138, 33 | 33 | 4.9, 7.3 |
| With cgo | 40,000 | 4,985, 183 | 553 | 2.2, 8.9 |
| Without cgo | 30,000 | 88, 27 | 56 | 5.7, 7.4 |
| With cgo | 30,000 | 2,820, 209 | 2,667 | 2.6, 8.1 |

With cgo, calls to C took up to 8% of a store, and elections followed its long commits. The stores that took the leaders had cold caches. The bound on the block
cache's entries is the likely cause: it evicted up to a memtable's size each second, with one `free` for each block under a shard's mutex, and Pebble evicted
the rest under its commit mutex when it allocated a memtable. The bound exists for Go's collector, so a build with cgo no longer has it. Both builds also stop
making room once Pebble has its two memtables. The two changes were measured together:

| Build | Transfers/s offered | Transfer, read | Median of the last 7 seconds | Longest commit, ms | Cores of the stores | Server CPU, µs |
| --- | --: | --- | --- | --: | --- | --: |
| Without cgo | 40,000 | 943, 55 | 109, 60 | 62 | 5.5, 7.6 | 504 |
| With cgo | 40,000 | 3,131, 346 | 30, 20 | 127 | 4.8, 7.6 | 486 |
| With cgo | 30,000 | 68, 25 | 53, 28 | 29 | 4.7, 7.2 | 622 |
| Without cgo | 30,000 | 190, 49 | 35, 27 | 123 | 4.9, 7.2 | 637 |

No call failed in either table. At 40,000 the p99 is that of the backlog of the first 10 to 20 s, while the caches fill.

Wrong guess: more `malloc` arenas. With 16 or 256 instead of 2, a loop of cold reads on busy cores was no faster, and still had commits of 0.3 and 1.4 s.
Evicting in steps of 1 MiB raised that loop's rate by 7 to 14% on idle cores (one run each).

## Larger flushes
`BenchmarkSteadyState`, with a checkpoint interval of 4 minutes. Table bytes for a transfer on one replica, in consecutive windows of 5 minutes:

| Memtable MiB, sublevels, base level MiB, multiplier | Windows | Mean | Scan, µs |
| --- | --- | --: | --: |
| 256, 4, 1024, 10 (before) | 1,545, 2,412, 3,490, 2,138, 3,361, 4,193 | 2,857 | 42 |
| **512, 4, 1024, 10 (kept)** | 1,229, 1,963, 2,493, 1,665, 3,172, 3,457 | 2,330 | 43 |
| 512, 6, 1024, 10 | 1,220, 1,735, 2,591, 1,775, 2,716, 3,240 | 2,213 | 48 |
| 512, 8, 1024, 10 | 914, 1,795, 2,144, 1,288, 2,983, 3,158 | 2,047 | 69 |
| 512, 6, 512, 10 | 1,248, 1,656, 2,267, 2,593, 2,549, 3,553 | 2,311 | 60 |
| 512, 8, 1024, 4 | 948, 1,413, 2,005, 2,226, 2,898, 2,486 | 1,996 | 75 |
| 1024, 4, 1024, 10 | 841, 2,054, 1,591, 1,978, 2,502, 3,425 | 2,065 | 59 |

The times are from busy cores. More sublevels give back in scans what they save. A memtable of 512 MiB needs a log of 2 GiB, or the log's limit flushes it early;
one of 1 GiB would double the log and the replay again for 11%.

A store with 4,000 transfers/s never filled its memtable in 30 s, and each small flush added a sublevel. Steady writes now delay the checkpoint up to 4 minutes.

## The kernel's run queues
At 20,000 and at 40,000 transfers/s alike, the machine is 76 to 81% busy, because smaller groups cost more for each transfer, and about 20 threads wait in
the kernel's run queues. At 30,000 transfers/s on a million wallets, one run of 8 s each:

| Variant | Transfer, read | Waiting threads |
| --- | --- | --: |
| Defaults | 16, 7.7 | 17 |
| No session for each node, so no automatic scheduling group | 17, 6.7 | 16 |
| That, and time slices of 0.2 ms | 17, 6.9 | 15 |
| `SCHED_BATCH` | 17, 8.2 | 17 |
| Each store pinned to 7 CPUs | 12, 7.5 | 9 |
| 7 threads for a store, 2 for meta, one for each client process | 74, 102 | 4 |

None was kept. The last row is why a busy benchmark process now has two threads.

## The longest run
The same machine, with default settings and the retention of 10 minutes: 810 s at 40,000 transfers/s without cgo, from freshly loaded wallets. A continuous run of
20 minutes was not made. The host took 5% of the CPU time, and up to 49% in the ten slowest seconds, so the latencies are worse than on a quiet host.

The rate held and no call failed, but the p99 was 1,480 ms for transfers and 159 ms for reads, and 473 seconds were above 100 ms. CPU was 453 and 151 µs, and a
store had 10.7 GB of tables and as much resident memory. No version was collected, because the report's snapshot held the safe point for the first 10 minutes.

| Interval of 90 s | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| Median of each second's transfer p99, ms | 82 | 457 | 105 | 100 | 124 | 81 | 72 | 183 | 185 |
| The same for reads | 61 | 169 | 80 | 74 | 81 | 55 | 44 | 70 | 88 |
| Table bytes for a transfer on one replica | 370 | 992 | 1,796 | 1,567 | 1,810 | 1,930 | 2,018 | 2,195 | 2,442 |

The log added about 1,080 bytes throughout, so the end is at 3.5 KB. A sync took 5.4 ms on average. At the end, compactions were 26% of a store's CPU, the
transport 14% and scans 9%. Restarts on that data followed, in this order:

| Build | Transfers/s offered | Seconds, after the warm-up | Transfer, read | Failed calls |
| --- | --: | --- | --- | --: |
| With cgo | 40,000 | 80, after 5 | 10 s, 10 s | **1,020,800** |
| Without cgo | 15,000 | 20, after 15 | 61, 12 | 0 |
| With cgo | 10,000 | 20, after 15 | 20, 8.1 | 0 |
| Without cgo | 5,000 | 20, after 15 | 9.8, 4.3 | 0 |

A last run checked all ledgers and the sum of the balances, and found no violation.

**A restart of all nodes at the full rate still fails calls on this much data.** The stores were working off their backlog after 50 s, when the host took CPU time and
elections followed. In the profile after that, cold point reads were 41% of a store and calls to C 9%, but the read-ahead only 0.8%, against 18% at 15,000
transfers/s. Its goroutines probably wait in the run queue behind the requests, so the cache fills most slowly under overload. That run was not repeated without
cgo, so the share of the build is unknown.
