# The wallet mix on one machine

The goal: 80,000 transfers/s on 32 cores, at 300 µs of server CPU each, and three times PostgreSQL on 12 + 4 cores, which
needs about 240 µs. The current figures are in `docs/performance.md`.

## Measuring was the first problem
- The development machine lost up to 38% of its CPU time to its host, and ran other jobs. The same binary gave 12,000 and
  37,000 transfers/s. Only proportions within one profile were usable there.
- On a fresh machine, the first touch of a page is a fault in the host too. It was 15% of a 4 s profile. Short runs
  therefore overstate the cost of everything that allocates.
- What worked: two clusters side by side, on disjoint sets of 16 CPUs, and the client's CPU time per transfer as a
  measure of how fast the machine was at that moment.

## What each change gained
Closed loop, 1,000,000 wallets, server CPU per transfer.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Huge pages for the Go heap, build with cgo (32 cores, interactive, 3 runs) | 742, 445, 460 µs | 514, 419, 429 µs | Yes |
| Pebble's memory in that heap too (a build without cgo) | 514, 419, 429 µs | 402, 385, 416 µs | Yes. With cgo, `cluster start` asks malloc for huge pages. |
| `GOMAXPROCS` of a store: 12 to 5, on 12 cores (1 run) | 311 µs | 286 µs | Yes: a share of the cores, plus 1 |
| The same: 32 to 8, on 32 cores (1 run) | 414 µs, 45,358/s | 316 µs, 57,148/s | |
| Shared homes, uniform skew (3 side-by-side pairs) | 421, 357, 380 µs | 313, 289, 284 µs | Yes |
| Shared homes, merchant skew (1 pair) | 413 µs | 366 µs | |
| Pinning each store to 4 cores (1 pair) | 355 µs | 359 µs | No |
| At least 300, 700 or 1,500 µs between writes to a socket | 287 to 316 µs | 298, 295, 309 µs; read p50 up to twice as long | No |
| One range and one leader, so no request between stores | 316 µs, 34,705/s | 273 µs, 28,318/s | No: one apply loop limits it |

Not measured by themselves, because each is below the noise: small writes fill the version cache; the Go heap is
collected after a fixed amount of allocation; the first 16 bytes of a key are inline in the lock column; the reservation
table chains its entries; a local call derives no context. The profile had put each at 2 to 6 µs, except the heap policy,
which removes first-touch faults during the warm-up.

## Shared homes
**Problem.** After the obvious costs were gone, the profile was flat. A batch took about eight goroutine wake-ups and 2.5
requests between stores, and every wake-up pulls a cold stack to another core. Two-phase commit, scheduling and the
system calls for those requests were a third of the time.

**Options.**
1. Serve remote prewrites and reservations on the connection's reader, with callbacks. Estimated at 10 µs; not built.
2. One transaction with an anchor for each batch. It changes the lock format, the rollback check and `Sequence`; not built.
3. Give unrelated batches one anchor: a key of their range that has no value. The group takes a lock record on it.
   Grouping, exactly-once resolution and `Sequence` are those of a hot key, so the storage protocol does not change.

The third took two-phase commit from 15% to 7% of the profile. Each home runs one group at a time, so a batch waits for
about half a group. A client therefore shares homes only with 16 or more batches in flight to the range, and never in a
retry. With 1, 2 and 4 homes per range, the cost was 333, 313 and 365 µs. The price is shared fate: a group that aborts
delays all of its batches by one attempt.

The first comparison with PostgreSQL then gave 32,649 transfers/s at 199 µs: half of the cores were idle. The load meter
capped the weight of one request, so a range that received a few large groups did not split, and one apply loop was the
limit. Sampling requests in proportion to their keys fixed it. Up to 8 homes for a busy range were tried next and were
slower: 43,154 and 44,291 transfers/s, against 46,574 and 47,847 with 2. Those runs lasted 5 s. The full
comparison gave 38,460 against PostgreSQL's 15,159, a ratio of 2.54 after 2.45: a smaller gain than they had suggested.

A read of the home key does not show the previous group's lock record, so a start timestamp that was fetched in advance
would conflict with it. The executor remembers the last such commit timestamp.

## The tail is Go's collector
At 20,000 transfers/s on 12 + 4 cores, read p99 was 6 to 9 ms in most seconds and 13 to 43 ms in several, mostly those with
a collection. Each of the four processes collected every 3 s. The mark phase took 7 to 30 ms, and the runtime starts it so
close to the heap goal that every allocating goroutine has to assist. That touches more than 1% of the requests. A store
now collects after 1.5 GiB instead of 512 MiB, and the load generator after 1 GiB instead of 256 MiB. That makes
collections rarer, not shorter; the remedy is to allocate less than the present 25 KB per transfer in the stores.

## What the tail is made of
The load generator was instrumented to time the three stages of a read, and to list the 50 ms intervals with many slow reads
beside the stores' events. At 30,000 transfers/s a median read spent 0.2 ms in the generator's queue, 1.1 to 1.4 ms on its
timestamp and 0.9 to 1.4 ms at the store. Over half of the reads above 5 ms came in bursts, and nearly every burst
coincided with a collection in one of the four processes or with a flush. The three stores flush at the same moment, since
they receive the same bytes.

| Change | Runs | Result | Kept |
| --- | --- | --- | --- |
| [Sorted windows on followers](deferred-apply.md) | 3 pairs | 250 to 240 and 244 to 209 µs; 304 to 317 in a disturbed pair | Yes |
| [Leader-timed locks](reader-waits.md) | 3 pairs | No gain here; a quarter off the read p99 of one payee on a network | Yes |
| [The caller confirms the oracle](oracle-confirmation.md) when many calls share a request | 3 pairs | Read p50 lower by 0.4 to 0.5 ms | Yes |
| The generator has 8 threads instead of 32 | 2 pairs | Transfer p50 11.1 to 9.2 and 9.8 to 6.9 ms | Yes |
| A store has 8 threads instead of 11 | Not paired | Closed loop with 5, 6 and 8 threads: 59,386, 63,718 and about 63,000/s. With 6, compactions of 40 million wallets raised the read p99 to 32 ms | Yes |
| The generator reuses its most recent worker, and uses huge pages; a checkpoint every 200 MiB instead of 128 | | Not measured by themselves | Yes |
| Pinning each process to its own CPUs | 3 pairs | From 11 free threads to 8 pinned ones, the wait in the kernel's run queues fell from 4.4 to 1.0 cores. With 6 it was as low without pinning: 63,441 against 63,718/s | No |
| Starting a collection at 80% of the heap goal (added in `98cff21`, removed in `538b105`) | 3 pairs | Read p99 7.9, 5.1, 6.1 ms against 7.5, 4.5, 5.9 without | No |
| Profile-guided optimization | 2 pairs | 43,843 and 44,019/s against 38,673 and 45,312 without; CI would compile everything twice | No |
| No leadership confirmation, as the [bound on a lease](read-confirmation.md) | 1 pair | Read p50 3.1 to 2.1 ms, and no CPU | No |

An early collection should have ended the assists. It did not: 61 of a mark phase's 90 ms of CPU were still assists. Our
reading of the runtime is that each goroutine without credit does a minimum amount of work, however distant the goal is.

## Less allocation gained nothing
Cached reads, scan pages and commands reuse their memory (`019d71c`). Together with the pipe of [transport.md](transport.md), three
pairs of closed loops gave 69,158, 76,336 and 73,256 transfers/s against 53,485 (a contended host), 74,554 and 77,909. The allocator
was still 7% of the profile; about 30% of its bytes belong to Raft's messages and entries. Reuse in batches and reservations, which
had allocated a fifth of the bytes, changed no CPU time either ([hot-keys.md](hot-keys.md)).

With 10 threads for each store and 8,192 callers, the rate stayed near 75,000/s with about 7 vCPUs idle. We suspected the one
reader of each client connection. An execution trace at 52,600/s on 22 vCPUs showed no saturated goroutine: that reader ran 23% of the time and the busier
event loop 39%, and the loops waited for a processor for another 30%. Work arrives in bursts of hundreds of goroutines, behind which they queue.

## Scans beside transfers
The benchmark had run the scans and the transfers in one process, so it timed that process's collections too. With the transfers in
their own process, eight scans raised the p99 at 10,000 transfers/s by 34 and 35% on a quiet host, and by 34 to 44% once pages were reused.

A page during which the store committed now keeps its slot for three times as long (`cba7e56`). Six pairs on contended hosts:

| Variant | Million rows/s | Change of the transfer p99, % |
| --- | --- | --- |
| No pause | 9.7, 13.7, 11.0, 16.3, 17.0, 18.4 | -85 (a stall without scans), +76, +45, +20, +18, +57 |
| Pause (kept) | 6.9, 6.6, 2.7, 4.6, 7.0, 10.2 | +44, +52, 0, +33, -8, -2 |

The cost was clear and the gain within the noise. A repeat at 20,000 transfers/s compared two pauses; the first three pairs of each had a contended host.

| Pause | Million rows/s | Change of the transfer p99, % |
| --- | --- | --- |
| 3 times the page | 5.2 to 9.0 | +65, +97, +1,884; +12, -30, +30, +20, +33, +26 |
| 7 times (kept, `1d8abcd`) | 1.6 to 4.6 | +27, +6, +30; +12, +9, +8, +4, -33, +6 |

## Garbage collection comes in bursts
No run at load had outlasted the GC retention with a profile. In two runs at 80% of an early capacity, with all nodes on 3 vCPUs, throughput
fell by over half for about a minute, at intervals of five minutes, and calls timed out. Profiles from minute 23 had 16% in collection passes
and 39% in compactions. All ranges are written at the same rate, so they become due together.

Passes now take about a sixteenth of the processors while the store applies writes (`f44f60d`). A later pass reads no more for each record that it
deletes. Garbage that is two hours below the safe point is not paced. [overload.md](overload.md#version-garbage-collection) has the gain.

## Twenty minutes
A closed loop on 40 million wallets had averaged 50,883 transfers/s for 9 minutes, with p99s of 107 and 26 ms, and used 48 GiB of disk. The first run of
20 minutes held 30,000 transfers/s, but from the tenth minute most seconds had a read p99 of 40 to 300 ms (`docs/performance.md`). Version garbage
collection starts then, yet its passes were 2% of the profile, and each store had idle processors.

The cause was Go's collector, which had to mark Pebble's block cache: [garbage-collector.md](garbage-collector.md). With that fixed, the same run had no
error and p99s of 152 and 20 ms, against 375 and 141. Latency still doubles around the ninth minute, when the ranges split for the second time, and
rises again from the seventeenth. Compactions were then 20% of the profile and the machine 80% busy. We did not isolate the first step.

Half as many level 0 sublevels (compaction from 2, full speed at 6) were tried at this size, in one closed loop each on 14 busy vCPUs. After 11 million
transfers, compactions, scans and point reads were 20.3, 9.3 and 7.4% of the profile against 20.5, 10.0 and 7.9%, and 11.8 million transfers took 411 s
against 425. That is within the noise, and it was not kept.

## Against the roofline
80,000 transfers/s at 32 vCPUs allows 400 µs for servers and client together. On 16 vCPUs they take 250; on 32 they take
290 to 310 and leave a fifth of the machine idle. Twice the vCPUs thus give about half as much throughput again. The same code is
slower there, the client's too (70 against 57 µs), which suggests that the vCPUs share cores and caches; the guest cannot see
that, and has no hardware counters. With a million wallets the machine saturates just above 80,000/s, and the gap from
30,000 within the bounds is queueing behind collections, flushes and wake-ups.

The costs above 5% of a store, and what was measured against each:

| Cost | Share, 40 million wallets | Designs measured | Why it stays |
| --- | --- | --- | --- |
| Flushes and compactions | 21% | The shapes, block formats and compression of [wide-workloads.md](wide-workloads.md); fewer sublevels | With the inserts, 92 µs against the roofline's 72 for a smaller tree |
| Applying | 13% | At once against sorted windows | No part has more than 5% |
| Scans | 10% | The same shapes | One seek in each sorted run, and fewer runs cost compaction |
| The absence check | 8% | Cache against Pebble; [a filter of the memtables' keys](memtable-filter.md) | Probably removable: see below |
| Sockets | 7% | Event-driven against paced writes, on loopback and between machines | Pacing saved nothing on loopback |

A new key probes the filter of one table in each sorted run, at about 3 µs each. One in-memory filter of all of a store's keys would replace that by a
cache miss, and add one to each insert, for an estimated gain of 7%. It needs a scan after each start, snapshot and ingestion, and a missed key would
pay a transfer twice. It is not built.

## Wrong guesses
- Pacing the sockets should have halved the 15% spent in system calls. At saturation each stream already wrote only
  once in 300 µs, and longer pauses left the closed loop short of work.
- Pinning should have removed cache misses. The misses are on data that every request touches once (skiplist nodes,
  cache buckets, fresh allocations), not on lines that move between cores.
- The huge page advice allocated the memory limit as one slice, on the belief that nothing touches it. See `bugs/README.md`.

## A profile at saturation

Recorded in `a73394c1`. Shares of a 40 s CPU profile of the three stores (`/debug/pprof/profile`) at saturation on 14 vCPUs, with 40 million wallets after 11 million
transfers, applied to their 365 µs. The floor is an estimate from the costs of the building blocks on the same kind of machine, for a tree of
3 to 4 levels. This one had 10 sorted runs.

| Component | Floor, µs | Measured, µs |
| --- | --: | --: |
| Memtable inserts; flushes and compactions | 72 | 17; 75 |
| The rest of applying: locks, version cache, recent writes | | 32 |
| Point reads, nearly all the absence check of the payer's ledger entry | 17 | 29 |
| Scans | 19 | 36 |
| Raft's `Step` | 10 | 8 |
| Log and syncs | 17 | 7 |
| Sockets | 9 | 25 |
| Goroutine scheduling; marking by Go's collector | | 11; 4 |
| Batches, two-phase commit, latches, routing, encoding and the rest | 7 | 121 |
| **Stores** | **151** | **365** |
