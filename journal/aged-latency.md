# The latency on aged data

## Problem
40,000 transfers/s on 40 million wallets had p99s of 1,480 and 159 ms, and a restart at that rate failed calls ([long-run.md](long-run.md)). The previous release had held
three times the rate within the bounds on another machine, so a regression was possible.

Each figure below is one run. Pairs are the p99 of transfers and of reads, in ms. *The large machine* has 32 idle vCPUs, three stores and 40 million wallets. *The small
store* has one replica, 4 or 5 threads and 8 reserved vCPUs of a busy machine, whose disk it shares.

## No regression
Both builds on one large machine, each on its own data after 100 s at saturation, with a retention of a minute and one client process:

| Build | Saturated, transfers/s | 15,000/s | 10,000/s |
| --- | --: | --- | --- |
| `a125263` | 55,491 (the host took 5%) | 15, 5.9 | 10, 3.3 |
| `801dc0e` | 62,896 (2%) | 10, 4.1 | 8, 2.8 |

The earlier figure of 5,000 came from cold stores. The host matters more than any change here: 40,000/s had 52 and 21 ms when it took 0.4% of the CPU time, and 1,255 and 295 when
it took 18%. Syncs took 1.2 and 5.7 ms in those runs.

## What the tail is made of
An instrumented build kept a histogram for each 100 ms, logged each background task, and switched causes off in turns of 4 s. The large machine, quiet, at 30,000/s:

| Variant, 13 s each | p99 of a transfer, and of a balance read |
| --- | --- |
| Everything on | 20, 8.1 |
| Flushes, compactions and filter builds suspended | 17, 8.5 |
| No scans and no report | 16, 7.2 |
| Flushes and compactions on `SCHED_IDLE` threads | 16, 6.8 |

No storage work explains the read tail at that rate. In a run of 40 s, it was 9 ms without any collection, 12 during one in a store and 18 during one in a client. Flushes, compactions,
measurements of ranges and filter builds added under 2 ms. Scans were within 0.5 ms of cached reads, the timestamp alone had a p99 of 5 ms, and the load generator started 1% of
its reads over 3.5 ms late. On average 16 threads waited in the kernel's run queues, on a machine that was 77% busy. **That queue stands in the way of 5 ms.**

`SCHED_IDLE` was not kept. Its gain is near the spread of the turns, and a starved thread holds a processor of the Go runtime, and delays every stop of the world.

[The long run](earlier-figures.md#40000-transferss-on-40-million-wallets) adds a second obstacle. From the eighth minute the three stores wrote 380 to 420 MB/s to their one disk. In nine of its ten
slowest seconds, a log write took 29 to 111 ms on average, with a quiet host. Whether that is the disk's throughput limit or the bursts of compactions was not tested; a bound on their
bytes for each second is the next experiment. The log's 1.1 KB and the tables' 2.4 KB remain, and [no option of Pebble](long-run.md#larger-flushes) saves over 15% of the latter.

## The block cache
The collector marks every entry. The small store, with 4 million aged wallets at 6,000/s:

| Bound on small blocks | Mark, ms | Read p99 during collections; otherwise |
| --- | --- | --- |
| 512 MiB (before) | 194 to 282 | 15 to 17; 4.9 to 8.0 |
| **128 MiB, plus room for indexes (kept)** | 52 to 63 | 7.5; 3.6 |
| 48 MiB | 22 to 31 | 7.0; 5.4 |

On the large machine at 30,000/s, a mark took 55 ms instead of 160, but more misses made collections twice as frequent. The p99s were equal: 28 and 10, against 26 and 10.
A limit of 4 GiB instead of 1.5 on the garbage between collections was part of both runs, and was not measured by itself.

The costs: a ten-row scan of 2.2 GB takes 75 µs instead of 55. A pass of version GC over 400 MB took 1.6 to 1.8 µs a version, and 1.0 to 1.2 in the previous release. Tables that fit into the old
bound therefore keep it, which took that pass from 2.4 µs to 1.3 and 1.6 on busy cores. In alternation it took 0.8, 1.0 and 1.1, against the release's 1.2 and 1.3;
a third pass of the release took under a second, for which its benchmark reports no figure.

Two faults showed under overload. Each reservation of 1 MiB takes every shard's lock, and waits for readers that are in the run queue, so the first call after a start blocked the sampler of
the metrics for 20 s. It now precedes the first read, and any call stops after 100 ms. Making room for the next memtable evicted blocks for up to 470 ms each second, and is gone.

## One memory regime
Both builds now have the same cache bounds, and `internal/engine` has no build tag. With cgo only the package tests ran. Two workarounds stay, because Pebble selects `malloc` whenever a C compiler is
present: the limit on malloc's arenas, and the lower limit of the Go runtime. A plain `go build` would exceed `--memory-limit` without them. The build without cgo still needs its scan credit and its prefaulted heap.

## Deep ledgers
The small store with 17 GB of `--history-depth 350`, a `--memory-limit` of 1.8 GiB and no cgroup, at 5,333/s, from 10 to 45 s after a start with no file cached. Its filters and indexes
take over 500 MB, and do not fit. Reading them again helps to allocate 300 MB/s, so the collector runs each second. Reads have a p99 of 8 to 12 ms then, and of 4 otherwise.

| Variant | Result |
| --- | --- |
| Room of 1/128 of the tables for indexes | 38, 7.4 |
| As much as the engine's share allows | 17, 5.5. The room is now 1/32 of the tables, up to 512 MiB, which was not run again. |
| No filters for the last level | 10% less allocation at 2,000/s, and half as many misses again |
| That, index blocks of 16 KiB, and a room that follows the reads of large blocks | Overloaded for 38 s, with slow syncs. Compressed index blocks probably counted as small ones, because the room shrank. |

The last two were discarded. Such a store needs a cache that prefers indexes to data blocks, which Pebble's does not.

## Restarts
A read-ahead is a goroutine, and under overload it waited behind the requests. Every eighth miss now runs one itself then. The large machine, restarted at 40,000/s for 36 to 40 s:

| Read-aheads under overload | Data | Misses a second after 18 s; 22 s | Failed calls |
| --- | --- | --- | --: |
| In the background only | 10 million transfers | 167,000; 168,000 | 72,506 |
| Also in every eighth miss | The same | 75,000; 64,000 | 388,865 |
| **Also in every eighth miss that holds no latch (kept)** | 25 million transfers | 155,000; 152,000 | 1,305,680 |

**The cache no longer starves, but the restart still fails calls, and the change is not shown to help.** We guessed that the second variant was worse because the rounds of hot keys waited, hence the
third, which was not compared on equal data. On three busy cores, none of four variants differed beyond the noise.

The wrong guess was that a warm cache ends the overload. The second variant was warm after 20 s, and still served only about the offered rate, with a backlog of 10 s. A scan takes 0.7 to 1 µs a key, so
warming 40 million balances costs about 100 CPU-seconds, besides 40 µs for each miss. That builds the backlog, and an overloaded cluster commits well below its peak of 62,000/s, so nothing drains it.
At 25,000/s no call failed, and no second was above 200 ms after the eighth.

## 30,000 transfers/s
[docs/performance.md](../docs/performance.md#40-million-wallets) has the result: p99s of 12 and 5.5 ms for 8.5 minutes, against bounds of 20 and 5.

An instrumented build counted the reads above 5 ms and the transfers above 20 ms (*slow* ones; the bounds allow 1%) for each 10 ms, and logged every background task. It switched variants in turns
of 3 to 12 s on the large machine, with 8 client processes, after 60 to 235 s at saturation. Runs A to E each had a new machine. The vCPUs of D and E waited for the host for 80 to 100 s, and those of the others for 4 to 26.

### The tail
Run A, before any change, over all its turns: 6.4% of the reads and 0.9% of the transfers were slow. A read took 0.4 ms to start, 1.3 for its timestamp and 1.0 at the store. Each period counts in its first row.

| Periods | Share of the time | Of the slow reads | Of the slow transfers |
| --- | --: | --: | --: |
| A commit to Pebble took over 8 ms | 0.2% | 1% | 5% |
| A log write took over 4 ms | 12% | 17% | 61% |
| A store marked its heap (56 ms, every 14 s); swept it | 1%; 5% | 3%; 6% | 8%; 3% |
| A client marked its heap (11 ms) | 3% | 6% | 4% |
| Only flushes, compactions and filter builds ran | 79% | 67% | 19% |

**The slow reads are not bursts.** The worst 1% of the time had 3% of them. The machine was 19 to 23% idle, while 10 to 15 threads waited in its run queues (`schedstat`). In the 1% of run B without any background task, 0.4% of the reads were slow.
The wrong guesses were the clients' collector and the compactions' bytes. A sync took 0.5 ms on average beside 250 MB/s, so no bound on bytes was built. Slow transfers were 6 times as frequent during the
deletion of a table, which takes 4 to 7 ms on a disk mounted with `discard`, and 11 times while the log recycled or deleted segments.

### Kept
| Change | Result |
| --- | --- |
| Background tasks call `sched_yield` every 30 µs | Slow reads, without and with: 6.2 and 3.0% (C, every 60 µs), 10.2 and 8.1% (D), 17.0 and 15.1% (E), and 12.4 and 9.4% (E, 7 threads). Saturated: 64,300 and 64,600 transfers/s (E). |
| A large log keeps the segments that a truncation releases | 24 zero-filled segments in 210 s instead of 240 to 330. The long runs wrote 2.5 KB of log for a transfer instead of 3.8. A store keeps up to 768 MiB more in spares, which its start reads. |
| A pause after the deletion of a table | Transfers during a deletion were slow 1.6 times as often as overall (D), against 4 to 6 times (A, C). Not switched by itself. |
| The measurement of a range pauses and yields | It had taken a whole processor for 1.4 s at a time. Not measured by itself. A split comes up to twice as late. |
| Each worker of the benchmark has up to 1 GiB between collections, as a separate instance does | Reads during a mark fell from 0.5 to 0.1%. This changes the load generator, not the library. |

Yields count toward a task's pause and end after 1 ms, so a machine without an idle CPU cannot starve the task. A first version yielded only while the task also paused, which excludes a lagging compaction, and gained nothing (10.6 against 10.2%).

### Not kept
| Variant | Slow reads, without and with | Remark |
| --- | --- | --- |
| 7 threads for a store instead of 9 | 6.1, 2.8% (A); 2.7, 2.3 (B); 10.4, 6.2 (C); 15.1, 9.4 (E) | Saturation is equal (59,200 and 62,500; 64,600 and 63,700). Restarts were worse, and one load took 30 s instead of 24 to 28. |
| A store calls `sched_yield` after each socket write | 10.6, 5.4% (D) | **The best lead.** It needs a bound for machines without an idle CPU, and a run on a network. In clients it is worse (13.1%). |
| A timer slack of 200 µs | 6.2, 4.1% (C) | It lengthens every timer. |
| Each store on 7 CPUs of its own | 2.3, 1.1% (B) | Several local clusters would share those CPUs. |
| Proposals 1.5 ms apart | 2.3, 1.3% (B); 6.2, 4.5 (C) | |
| Socket writes 300 µs apart, in clients; in stores | 6.2, 9.6; 6.8% (C) | |
| Writers that do not yield to other goroutines | 2.3, 6.8% (B) | |
| Clients of 4 threads; of one | 6.1, 7.7% (A); 2.3, 6.9 (B) | |
| Twice the garbage between a store's collections | | Marks took 1.2 to 1.7% of the time instead of 1.5 to 2.1, for 2.6 GB more. |

Single turns of one variant differ by a factor of 3 and more, so differences under a third mean little.

### Cold stores
After a SIGKILL of all nodes, at 36,000 transfers/s, point reads were 26 to 28% of a store's CPU time and read-aheads 11 to 17%. A miss under latches could start none while their few slots were taken.
Every eighth miss may now start one beyond that limit. One restart each, in this order, on the data of run E and with a warm page cache:

| Variant | Transfer p99 at 4, 8, 14, 18 and 24 s, ms | Failed calls in every other second |
| --- | --- | --: |
| Before | 2,261, 3,194, 2,310, 1,028, 55 | 2 |
| **Extra read-aheads** | 1,409, 372, 67, 171, 3,326 | 2 |
| The same with 7 threads | 1,450, 733, 4,325, 2,605, 716 | 243, until 28 s |

**Each of them had a second backlog**, from 26, 20 and 10 s, which lasted until the end at 30 s in the first two. It was not traced. In run D, commits to Pebble took up to 450 ms just before a collection, which suggests a new
memtable in untouched memory. Runs C and D, before this change and with more data, failed calls from 21 and 12 s until their end. A cold page cache was not tried.

## The long run against `469ac2b4`

The command is that of [the manual](../docs/performance.md#40-million-wallets), and "current" is the build that `a46f8e39` recorded. † marks a contended host.

One run of each build, without cgo, with default settings and from freshly loaded wallets. Both held their rate without an error, ran the report and verified every ledger.
**Transfers are within their bound, and reads just outside theirs.**

| Build | Transfer p50 / p99 / p99.9, ms | Read p50 / p99 / p99.9, ms | Busiest merchant p99, ms | Server / client CPU, µs | Log; table KB for a transfer, on all replicas |
| --- | --- | --- | --: | --- | --- |
| Current | 6.0 / 12 / 21 | 2.0 / 5.5 / 12 | 16 | 580 / 234 | 2.5; 3.6 |
| `469ac2b4`† | 7.1 / 18 / 31 | 2.3 / 8.0 / 15 | 26 | 568 / 229 | 3.8; 3.6 |

The vCPUs waited for the host for 5 s in the first row and for 43 s in the second, which explains an unknown part of the difference. The goal is 15 minutes within both bounds.
These runs ended before the GC retention had passed, and compactions grow with the data.
