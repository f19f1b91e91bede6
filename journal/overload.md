# A limit on calls in flight in the client

## Problem
The stores' admission control ([faults.md](faults.md#admission-control)) refuses a request only after the client has
fetched a timestamp, sent it and parked a goroutine for it. At three times the peak, one client kept 35% (batch, uniform),
25% (batch, merchant) and 24% (interactive) of the peak. Tens of thousands of its goroutines were runnable or waited for the
retry budget, so a transaction's later steps queued behind new work and timed out.

A refused call also came back only slowly. A load generator with bounded concurrency therefore queued its arrivals for the
whole timeout, and started each with almost no time left. That was the "no reply" after 10 s at 1.5 times capacity.

## Design
`internal/admission` counts calls with two atomic additions (16 ns alone, 34 ns on 7 CPUs), and has no limit until a store refuses
a request or the client's run queue delay exceeds 10 ms.

| Choice | Reason | Rejected without a run |
| --- | --- | --- |
| Refusals and the run queue are the signs. | They mean overload and nothing else. | Latency: a failover or a hot key would throttle every other key. |
| Calls are counted, not transactions. | A transaction's callback may call the client, or be abandoned. | A slot for each transaction: nested calls deadlock. |
| One limit, at least 50 ms of the recent throughput. | A healthy cluster needs about 5 ms, so one overloaded store of many throttles nothing. | A limit for each store: a transaction would pass one and fail the next. |
| The queue holds 131,072 calls for 4 s, then 4,096. | A failover's backlog drains within 4 s at 80% load. A closed loop of 4,096 callers never sees an error. | A short queue: errors in every failover. LIFO: unbounded latency in a closed loop. |
| A call is refused if its deadline is nearer than twice the predicted time. | An application's own queue delivers calls that are almost expired. | |

Calls that wait for a failed store [are excluded from the limit](bugs/one-key-throttles-client.md).

## Steps
`TestOP5OverloadKeepsThroughputAndRecovers` on 7 vCPUs. The host had other tenants, and the peak of one binary ranged from
6,000 to 13,000 transfers/s within an hour, so only large differences count. Each figure is one run.

| Step | Share of the peak | What it showed |
| --- | --- | --- |
| No limit | 0.35 uniform, 0.25 merchant, 0.24 interactive | Servers on 3 CPUs; the later rows have 4. |
| Multiplicative decrease down to 512 | 0.47 uniform | Refusals outlast an overload, so the limit fell to its minimum, where groups are small: 1,024 callers reach 60% of what 3,072 do. The generator also kept every worker of the burst, and each collection stalled it for 250 ms. |
| The floor of 50 ms; idle workers exit | 0.85 uniform | |
| The test collects its heap as `perkv bench` does | 0.87 uniform, 0.80 to 0.84 merchant, 1.09 interactive | I blamed the disk for dips of 2 to 3 s. They also occur on tmpfs and in a closed loop, about every 13 s; memtable flushes on 2 CPUs are the unconfirmed cause. |
| Refused requests retry under the limit | | See [Failover](#failover). |
| Waiters start in groups of 32, outside the mutex | | On 32 CPUs a start-up backlog at 85% of capacity had never drained: throughput stayed at 35,000 to 45,000/s of 50,000. Each waiter was woken under one mutex, the likely bound. On 7 CPUs such a backlog now drains. |
| The generator wakes one worker for a tick's refusals | 0.81 against 0.76, merchant | With servers and generator on the same 7 CPUs. Within the noise. |
| The same code on a busier host | 0.84, 0.98 uniform; 0.87, 0.61 merchant; 1.11, 1.17 interactive | The third second fell to 5 to 30%. The controller needed five probes of 150 ms for its first limit, stray refusals held it at 512, and an idle store refused for 1.5 s more. |
| A first limit at the first slow probe; a decrease by the refused share; the store's share grows up to fourfold; late waiters are refused | 0.92 against 0.52 in the first 6 s, merchant | Kept. These four were measured only together. |

With the generator on the servers' CPUs, the offered load itself takes capacity: about 4 µs for each of 13 refused arrivals per
commit, beside 220 µs for the commit.

## Failover
At 75% of the peak, the calls that had waited for a new oracle leader reached the stores together. They were refused, used up
the retry budget, and failed (2,086 errors) or waited 2 s for its refill: the longest gap was 2.3 s. The first refusal now sets
the limit from the throughput before the stall, retries queue ahead of new work, and the first two need no budget. The same
test then had a gap of 1.1 s and no error. Free retries without an active limiter broke the bound on retry amplification
(`TestOP5FewCallersWaitForTheBudgetInsteadOfFailing`), so they require one.

Two faults were in the test. Each proxied connection listed the machine's sockets when a partition began, which stalled every
link for seconds and gave gaps of 7 to 8 s. The probes also listed the ranges while the oracle leader was being killed, and so
could miss that outage.

## Final runs
[earlier-figures.md](earlier-figures.md#failover-and-overload) has the commands and the summary. Overload, in the order of the runs:

| Load | Peak, transfers/s | Share | Transfer p99 before, ms | In seconds 1 to 8 after the surge, ms |
| --- | --: | --: | --: | --- |
| Uniform | 8,948 | 0.74 | 420 | 1,004, 412, 408, 449, 444, 436, 408, 444 |
| Merchant | 6,381 | 0.82 | 440 | 1,253, 212, 614, 528, 1,004, 1,122, 532, 594 |
| Interactive | 6,688 | 0.94 | 406 | 1,065, 418, 153, 150, 114, 136, 122, 162 |
| Uniform | 9,053 | 0.99 | 196 | 1,004, 307, 252, 202, 268, 184, 346, 360 |
| Merchant | 8,099 | 0.93 | 778 | 1,262, 1,004, 324, 354, 338, 498, 586, 446 |
| Interactive | 7,608 | 1.29 | 166 | 750, 137, 190, 305, 206, 108, 72, 70 |
| Uniform | 9,089 | 1.04 | 144 | 672, 144, 234, 215, 185, 338, 477, 528 |
| Merchant | 7,217 | 1.04 | 169 | 537, 211, 264, 223, 183, 186, 155, 183 |
| Interactive | 9,800 | 0.80 | 110 | 1,004, 100, 81, 137, 151, 165, 111, 79 |

Both runs that failed the latency condition had recovered in the second second, and rose again later.

The hot key's leader was also killed three times at 8,000 transfers/s: no commit for 0.97, 1.50 and 1.05 s. These CPUs did not
sustain 20,000/s even before the kill; that run had overload errors and no wrong answer. Two runs at 12,000/s and 7,000/s on
earlier code had gaps of 1.56 s (overloaded before the kill) and 1.03 s.

With 5 stores on 5 CPUs at 4,000 transfers/s, the orphan test failed its bound of 100 ms on the slowest read, as did the same
load without crashes (138 and 172 ms against 107 and 165 ms). The final runs therefore use 3 stores at 2,000/s.

## Not solved
- In all three runs the p99 was 1.4 to 1.9 s about 3 s after a killed store had restarted. A paused store at 4,500
  transfers/s showed no such rise. The cause was found later: see [catch-up.md](catch-up.md).
- Failover at 75% was measured under merchant skew only. The fix for the backlog on 32 CPUs was checked only on 7.

## On more CPUs
With 8 vCPUs for the nodes and 6 for the clients, nine runs kept 87 to 102% of the peak. The p99 was 537 to 1,253 ms in
the first second after the surge, and 57 to 406 ms in the next.
One failed the test in its last second, with 301 ms against a limit of 272. Rises of
that size also come long after the rebuild in the runs below, on a disk that other tests were writing to; we did not trace them.

With 10 vCPUs for 5 stores at 70% of the peak, replicas were rebuilt 6.0 to 7.3 s after a kill. The median p99 afterwards was
144, 125 and 160 ms, against 127, 141 and 134 before; the worst second had 1,671, 897 and 942 ms.

## Batches beside overloaded transactions
In the audit on separate machines, batches stayed at 3,400 to 4,700 of 10,165 transfers/s long after the last fault. The same
mix was run in virtual time, with 5% interactive transfers and all stores down for 12 s
(`TestBatchesRecoverBesideOverloadedTransactions`).

The interactive transfers alone overload the busiest merchant: at a round trip of 3.5 ms and without a fault, their p99 grew by
0.4 s every second. Two defects passed that overload on to the batches.

1. **A reservation outlived its caller.** In an overloaded queue a transaction gets its turn close to its deadline. If it gave up while
   its request waited for the key's lock, its release arrived first and the request then acquired the key again. The key stayed
   blocked for the TTL, which follows the previous attempt's duration and was 5 s after an outage. More transactions timed out
   meanwhile, and the batches of that key occupied the generator's workers. The request now ends if it no longer holds the key.
2. **Batches of another home waited behind every older transaction.** A cashback payment to the busiest merchant timed out for as long
   as the queue was 10 s old. Such batches now alternate with the transactions.

Batch transfers/s in seconds 3 to 7 after the restart, while the generator had a backlog. One run each:

| Offered; round trip | Before | After |
| --- | --- | --- |
| 2,000/s; 11.5 ms | 1,416 to 2,950, with 15 to 98 errors/s | 4,209 to 4,404, no error |
| 10,165/s; 5.5 ms | 15,119 to 33,643, with 6 to 527 errors/s | 33,358 to 34,082, no error (seconds 3 to 5, with the first option below) |

The alternation has a cost. In a model with only the contended transfers, interactive commits on the overloaded keys fell from
about 35 to 32/s, and from 10 to 8/s with 15 ms of jitter.

Two options were dropped. Capping the TTL at the caller's deadline was not needed once the request ended. Leaving the queue 500 ms
before the deadline gained no interactive commits in that model. The model itself never collapsed, which cost time: it began
with a backlog but without an outage, so its TTLs were short.

**Limits.** In virtual time CPUs are free, and the old code recovered by itself after about 7 s. The collapse of 30 s was not
reproduced, and the audit has not been repeated on separate machines, so these may not be its only causes.

## Replica copies yield
Copies ran at up to 200 MiB/s whatever the load; with 4 million wallets and one CPU for each store, a rebuild had raised the p99 from
0.2 to 1.9 s. Sender and receiver now check at each chunk whether 16 requests are pending and a runnable goroutine waits 1 ms, or the
engine is backlogged. If so, the next chunk waits as at 1 MiB/s. The rate thus follows the busy share of the time without a controller.

- Meta's timeout assumed 1 MiB/s. The leader now answers `CODE_OVERLOADED` every 10 s while the copy advances, and meta repeats the call.
  A call without a timeout would have waited for good after a lost frame.
- A slow copy pins the log, and is wasted once that is truncated. Copies therefore stop yielding at 9/8 of the log's limit.
- Placement removed an administrator's learner after 30 s. That time now grows with the range's size.

`TestLatencyRecoversWhileReplicasAreRebuilt`, alternating, at 4,500 transfers/s with 3 million wallets on 5 + 3 vCPUs:

| Copies | Rebuilt after the kill, with a repair delay of 5 s | Worst p99 of a second in the rebuild | Median p99 before |
| --- | --- | --- | --- |
| At full speed | 5.9, 6.1, 6.0 s | 238, 251, 236 ms | 113, 81, 92 ms |
| Yielding | 10.5, 13.0, 10.0 s | 135, 208, 97 ms | 103, 123, 50 ms |

The gain is modest at this size, and the range lacks a replica for 4 to 7 s longer.

## Flushes and compactions yield
The late rises of the p99 in `TestOP5OverloadKeepsThroughputAndRecovers` do not come from the surge. Sampling each store once a second
showed them at flushes and compactions, which the three replicas start together and which take one of a store's two processors. At half
of the peak the nodes already use about 85% of 5 CPUs, because batches are small. A steady load has the same rises.

Table writes now pause for 3 ms after each 1 ms of work while the store is busy, unless the engine has over 3 memtables or 10 sublevels.
At a steady 8,500 transfers/s for 32 s, alternating, while another process loaded the disk:

| Table writes | Transfer p99 | Worst second | Read p99 |
| --- | --- | --- | --- |
| At full speed | 492, 241, 267 ms | 627, 328, 375 ms | 73, 56, 59 ms |
| Paced | 149, 148, 164 ms | 209, 186, 228 ms | 39, 37, 40 ms |

Every run of the overload test on 5 + 3 vCPUs, on the disk. A miss gives its p99 and the highest one before the surge.

| Code | Uniform | Merchant | Interactive |
| --- | --- | --- | --- |
| `07a2eff`, not paced | 0.99 (miss: 569, 175 ms), 0.81, 0.96 (miss: 385, 128 ms) | 1.02 | 0.90 |
| `1fb571a`, paced; another process loaded the disk for the first six | 1.09, 0.87, 1.02 | 0.89, 1.05, 1.01 | 0.87 (miss: 172, 69 ms), 0.93, 0.92 |
| `3d5b3fe`, paced | 0.94, 1.03 (miss: 211, 100 ms), 1.03 | 1.01, 0.88, 0.90 (miss: 211, 93 ms) | 0.92, 0.85, 0.98 |

The misses were smaller and not gone. The last two fell on a flush, with a normal sync latency. In the interactive one, the mean sync
latency of all three stores rose from 2 to 8 ms for a second, during a compaction. I suspected the deletion of tables on a file system
with `discard`, but writing or deleting 48 MiB did not slow the syncs of a separate file.

## Pacing that does not wait for a queue
All runs below are on 5 + 3 vCPUs of a shared host, with 3 stores of 2 processors and 1 GiB unless stated.

### Where a transfer waits
An execution trace of one store at 9,000 transfers/s, half of the peak, showed no single long wait. A batch took 50 ms: half a group
of waiting, and its own group's reservations, timestamps and Raft commits. A Raft commit took 6.7 ms, of which the sync was 0.75 ms.
The rest is wake-ups. The nodes use 84% of their CPUs at any such load, since smaller groups fill the spare time, and a store's threads
wait 0.5 to 1.3 s per second in the kernel's run queues. The median therefore follows every loss of CPU: 20 to 30 ms in quiet
seconds, and 50 to 97 ms in those with a flush or compaction. Mutexes and lock checkpoints were negligible.

**The pacing was mostly off.** It required a wait of 1 ms in Go's run queue, which does not show a wait in the kernel's. A flush paused
at 27 of 227 checks, and a compaction at 38 of 898.

### Scheduling changes gained nothing
Separate runs differed more than the variants did, so one run switched between them every 2 s. Geometric means of 16 seconds each:

| Variant | Transfer p50 | Transfer p99 | Read p99 |
| --- | --: | --: | --: |
| Unchanged | 45 ms | 105 ms | 31 ms |
| A kernel time slice of 0.3 ms instead of 2.8 | 50 | 120 | 35 |
| A slice of 10 ms | 45 | 118 | 35 |
| The log releases its processor before each sync | 48 | 108 | 31 |
| `GOMAXPROCS` 3 | 43 | 106 | 30 |
| 2 ms between syncs | 60 | 134 | 38 |
| 0.5 ms between writes to a socket | 61 | 126 | 36 |

One run each with the data on tmpfs and with 200 MiB more heap headroom had a p99 of 157 and 232 ms, within the noise of that hour.

### Changes
1. **Table writes pause whenever the store applies writes** (`0c1aed8`), down to a sixteenth of the processors for each task. The pause
   shrinks linearly with the task's own backlog, so there is no threshold at which a compaction jumps to full speed.
2. **A memtable is 1/16 of the engine's limit, not 1/24.** It held 21 MiB and a checkpoint came after 25, so each cycle flushed twice
   and added two sublevels to level 0.
3. **A checkpoint is due at a random size**, so the replicas flush and compact at different times (`bd46965`, with 2).
4. Only one follower window is applied at a time, because a checkpoint seals all of them together. No gain; not kept.

At a steady 9,000 transfers/s for 28 s, in three alternating rounds. Each row includes those above it.

| Code | Transfer p99, ms | Worst second, ms | Read p99, ms |
| --- | --- | --- | --- |
| Before | 104, 111, 100 | 155, 146, 135 | 29, 32, 27 |
| 1 | 67, 78, 54 | 101, 111, 69 | 24, 27, 21 |
| 2 | 68, 66, 54 | 93, 115, 67 | 24, 24, 20 |
| 3 | 68, 70, 54 | 103, 117, 75 | 23, 24, 20 |
| 4 (the host took CPU time in rounds 1 and 3) | 89, 69, 71 | 125, 99, 96 | 27, 20, 24 |

Changes 2 and 3 gain nothing there. They were kept for the time after a surge, when the tree is larger and compactions run all the time.
In four alternating pairs of the overload test, the worst p99 of seconds 6 to 8 was 215, 174, 96 and 144 ms with change 1 alone, and
97, 110, 122 and 84 ms with both. They were not measured apart under a surge. Of two earlier runs with a prototype of change 1, one
failed with 365 against 84 ms.

With 5 processors and 4 GiB for each store, at 11,000 transfers/s under merchant skew, the three changes show **no clear gain**: a p99 of
119, 118 and 123 ms against 130, 124 and 100. Those 15 processors shared 5 vCPUs. Their cost at a sustained peak was not measured.

### Heap headroom
Stores peaked at 683 to 963 MiB of their 1,024 in eleven surges. I first blamed the slower flushes, but the growth was in the Go heap: the
headroom was four times the scan size, and one goal was 499 MB for 111 MB of live data. The scan size also counts what was allocated
since the collection, which probably inflates it under overload. With the headroom at most doubled (`2470c0f`), 17 runs
peaked at 500 to 811 MiB. In a build with cgo, the runtime's limit still does not count Pebble's caches.

### Nine consecutive runs of `bd46965`
| Load | Peak, transfers/s | Share | MiB | Transfer p99 before, ms | In seconds 2 to 5 after the surge | In seconds 6 to 8 |
| --- | --: | --: | --: | --- | --- | --- |
| Uniform | 25,624 | 0.93 | 776 | 61, 47, 61, 84 | 205, 103, 116, 127 | 83, 73, 86 |
| Merchant | 24,144 | 0.90 | 784 | 63, 61, 86, 108 | 461, 125, 110, 131 | 125, 131, 93 |
| Interactive | 22,586 | 0.93 | 568 | 25, 51, 36, 42 | 55, 50, 55, 57 | 52, 45, 44 |
| Uniform | 20,369 | 1.01 | 671 | 51, 61, 50, 67 | 155, 159, 326, 87 | 128, 119, **199 (miss)** |
| Merchant | 17,095 | 0.93 | 708 | 91, 71, 64, 72 | 328, 115, 146, 178 | 128, 179, 89 |
| Interactive | 18,964 | 0.90 | 519 | 37, 44, 45, 50 | 90, 65, 63, 59 | 79, 61, 56 |
| Uniform | 14,612 | 1.17 | 654 | 72, 69, 120, 80 | 86, 146, 121, 109 | 122, 81, 83 |
| Merchant | 17,171 | 1.04 | 659 | 105, 135, 60, 58 | 245, 114, 122, 132 | 123, 81, 91 |
| Interactive | 21,200 | 0.90 | 500 | 38, 40, 45, 51 | 62, 91, 91, 70 | 59, 48, 57 |

**One miss remains**, and that run was not traced. The bound is relative, so it fell with the p99 before the surge. Sampled runs show
three things that use up its margin:

- The surge about doubles the data. Reads then search 5 to 9 sorted runs instead of 3 or 4, and the p99 is about 1.5 times as high.
- The load generator's first collection after the surge stops it for 10 to 17 ms and marks for 20 to 40 ms. It often falls in seconds 6 to 8.
- The host's speed varies: the peak of one load ranged from 14,600 to 25,600 transfers/s within these seven minutes.

Nine more runs on `1d8abcd`, on an otherwise idle machine, were worse: five passed. One kept only 72% of its peak while its host was contended.
Three had a late second at 2.6 to 2.9 times the earlier p99 (181 against 70, 176 against 61 and 155 against 59 ms), two of them under merchant
skew on a quiet host. So other jobs on the machine were not the cause, and the larger tree is the first suspect.

### Version garbage collection
The gain of pacing the passes (`f44f60d`), with a retention of 6 s, at 9,000 transfers/s for 36 s, alternating. Flushes and
compactions are paced in both rows.

| Passes | Transfer p99, ms | Worst second, ms | Read p99, ms | Thousand records deleted by one store |
| --- | --- | --- | --- | --- |
| At full speed | 179, 196, 191 | 319, 371, 299 | 44, 42, 40 | 402, 402, 399 |
| Paced | 80, 74, 78 | 108, 98, 109 | 25, 25, 26 | 407, 406, 404 |

## The late second after a surge
### Method
A temporary copy of the overload test logged each operation, collection, flush and compaction, and sampled the stores' metrics, the
stolen CPU time and the speed of a fixed loop. Its control left out the surge. All runs have merchant skew and 5 + 3 vCPUs unless
stated. A *ratio* is the test's: the worst transfer p99 of seconds 6 to 8 after the surge over the worst of the 4 s before it.

### Causes
**Half of the peak leaves no idle capacity.** The three stores use 3.5 CPUs there and 4.4 at the peak, because larger groups need fewer
Raft commands: 3.2 for each transfer, against 0.7. Any extra work is therefore paid for with larger groups, which means latency. A least-squares
fit of the logarithm of each second's p99, over 359 seconds of 12 runs on a busy machine:

| In that second | Change of the p99, with its standard error |
| --- | --- |
| One more sorted run in the stores | +8 ± 2% |
| One store flushes; compacts | +8 ± 2%; +6 ± 2% |
| A collection in one store; in the load generator | +4 ± 1%; +11 ± 6% |
| The host steals 1.25% of the CPU time; the fixed loop is 10% slower | +10 ± 1%; +9 ± 1% |
| Otherwise unexplained: after a surge; within 9 s of it, in addition | +14 ± 5%; +10 ± 4% |

In the four runs that were checked, no store's number of leaders changed after the surge.

**A late second also occurs without a surge.** The p99 follows level 0, from about 60 ms with 3 sorted runs to about 120 ms with 6 or 7, in
a cycle of 20 to 25 s. The test's first 4 s lie near the bottom of it, because compactions finish unpaced after the peak is measured.
Three controls on a quiet host had a worst second of 1.9, 2.2 and 2.0 times that baseline within 48 s.

**But the surge made it likely.** In the test's own three seconds, seven controls had ratios of 0.6 to 1.6, while 6 of 13 surges exceeded 2.
The test was therefore left as it is. A surge left two things behind:

1. Compactions kept their sixteenth of the processors during it, so it ended with 6 to 9 sorted runs and a compaction due on every store.
2. Each store kept 3,000 to 7,000 idle workers for 5 to 10 s. A collection then took 25 to 35 ms of marking instead of 12 to 18.

### Changes
- **Compactions omit three quarters of their pauses under overload, and for up to 3 s afterwards** (`4a81f87`). The sign is over 512
  pending requests with a run queue. Refusals would not do: once clients limit themselves, a store refuses nothing for seconds.
- **Idle workers end after 1 s** (`100b182`). By itself this showed no gain: four runs on the busy machine had ratios of 1.1, 1.5, 1.6 and,
  with a disk stall, 11.8. Two runs of the first change by itself had 1.5 and, with stolen CPU time, 2.9.

Both together, alternating, with three clusters at a time on 32 vCPUs; every third figure has uniform skew. The host stole CPU time in the
first three of each row.

| Code | Worst p99 of seconds 6 to 8, ms | Ratio | Sorted runs then | Share of the peak |
| --- | --- | --- | --- | --- |
| Before | 250, 163, 124, 133, 114, 131, 111, 146, 126 | **4.4**, **2.2**, 1.8, 1.7, 1.5, 1.6, 1.2, 1.3, **2.1** | 4 to 7 | 0.89 to 1.10, mean 0.98 |
| After | 83, 91, 103, 82, 110, 105, 100, 131, 141 | 1.2, 1.0, 1.3, 1.2, 1.2, 1.4, 1.0, 1.6, 1.4 | 3 to 6 | 0.81 to 1.09, mean 0.98 |

**Memory.** Those runs peaked at 747 to 967 MiB of 1,024, against at most 811 before `9fd290c` raised the heap goal. In a build with
cgo nothing bounded the sum of the Go heap and Pebble's 120 to 190 MiB, so the runtime now gets two thirds of the limit there (`0fb6364`).

### Not kept
| Option | Result |
| --- | --- |
| Compact from 2 sublevels instead of 4, with pauses that fade out from 2 to 7 | It passed 6 of 6 runs against 3 of 6, but only by being slower before the surge. The worst late second was 82 to 152 ms against 96 to 164, and the median p99 of the controls 94, 85 and 103 ms against 83, 69 and 82. |
| Share homes from 3, 4 or 8 batches instead of 16, or use one home for each range | Up to 45% fewer Raft commands, the same CPU time, and a p99 of 55 to 117 ms against 64 and 92. No variant won under both skews. |
| Pause table writes for longer while more requests than usual are pending | The p99 fell by 4 and 13%, but those seconds also did a quarter less background work. |
| Write tables only while no goroutine is runnable | The p99 of a store without background work, a third lower or more, but only a third of the work got done. |

The first option was compared in separate runs, and the others by switching every 2 s within a run.

### Fifteen consecutive runs of `0fb6364`
One cluster on an otherwise idle machine. The host took CPU time in runs 10 to 14.

| Load | Peak, transfers/s | Share | MiB | Transfer p99 before, ms | In seconds 2 to 5 after the surge | In seconds 6 to 8 |
| --- | --: | --: | --: | --- | --- | --- |
| Uniform | 18,104 | 1.13 | 691 | 69, 48, 56, 45 | 88, 93, 70, 51 | 45, 45, 34 |
| Merchant | 27,942 | **0.77 (miss)** | 781 | 44, 65, 76, 92 | 213, 162, 148, 153 | 151, 132, 167 |
| Interactive | 23,030 | 0.83 | 661 | 36, 43, 49, 50 | 66, 47, 38, 31 | 84, 42, 43 |
| Uniform | 22,710 | 0.99 | 861 | 69, 56, 70, 76 | 134, 89, 93, 77 | 70, 73, 89 |
| Merchant | 27,190 | 0.89 | 815 | 44, 54, 45, 48 | 422, 92, 79, 92 | 68, 93, 85 |
| Interactive | 23,855 | 0.97 | 755 | 55, 40, 45, 41 | 49, 40, 45, 52 | 33, 46, 41 |
| Uniform | 25,976 | 1.06 | 817 | 39, 56, 48, 44 | 88, 62, 105, 89 | 70, 67, 71 |
| Merchant | 23,858 | 0.86 | 870 | 67, 82, 73, 77 | 582, 90, 80, 86 | 57, 62, 89 |
| Interactive | 24,972 | 0.86 | 533 | 33, 25, 47, 41 | 57, 34, 45, 38 | **105 (miss)**, 35, 46 |
| Uniform | 18,600 | 0.91 | 848 | 41, 87, 96, 89 | 373, 164, 96, 145 | 80, 79, 121 |
| Merchant | 17,939 | 1.06 | 712 | 58, 72, 84, 61 | 885, 504, 91, 103 | 89, 96, 61 |
| Interactive | 20,880 | 0.86 | 595 | 32, 54, 53, 42 | 40, 81, 45, 75 | 32, 52, 40 |
| Uniform | 20,545 | 1.09 | 782 | 52, 58, 57, 73 | 103, 86, 116, 95 | 115, 78, 109 |
| Merchant | 18,219 | 1.05 | 824 | 68, 63, 63, 54 | 403, 132, 95, 79 | 75, 71, 58 |
| Interactive | 22,051 | 0.88 | 657 | 39, 80, 48, 54 | 61, 57, 34, 51 | 76, 94, 49 |

Thirteen passed, and all ten with batches recovered. Neither miss was traced. The first had the highest peak of the series, which the first
4 s of overload still matched. The second is one second between seconds of 38 and 35 ms.

**Not solved: the load generator's CPUs bound the share.** Five interactive runs on the busy machine kept 0.73, 0.74, 0.78, 0.89 and 1.02 of the
peak. The generator used 2.8 of its 3 CPUs, and in most seconds the stores refused nothing. For the first 4 s the clients' queues hold 40,000 to
70,000 goroutines, and a collection of their stacks takes 150 to 680 ms. A shorter queue while the client's own CPUs are saturated might help.
It was not tried: a failover's backlog saturates them too, and needs the long queue.

## The last runs before [the admission package](admission.md)

Two clients offer three times the closed-loop peak for 15 s, with a 1 s timeout, and then half of it. Each row has five runs,
with 5 vCPUs for the nodes and 3 for the clients, built with cgo. The peak was 17,900 to 27,900 transfers/s. A run has recovered if no
second from the sixth to the eighth has an error or over twice the earlier p99.

| Load | Commits, as a share of the peak | Largest store, of 1,024 MiB | Recovered |
| --- | --- | --- | --- |
| Batch API, uniform skew | 113, 99, 106, 91, 109% | 861 MiB | 5 of 5, at 0.7, 1.2, 1.3, 1.3 and 1.6 times the earlier p99 |
| Batch API, merchant skew | **77**, 89, 86, 106, 105% | 870 MiB | 5 of 5, at 1.8, 1.7, 1.1, 1.1 and 1.1 times |
| Interactive API, uniform skew | 83, 97, 86, 86, 88% | 755 MiB | 4 of 5, at 1.7, 0.8, **2.3**, 1.0 and 1.2 times |

The target is 80% and recovery within 5 s, which two of the 15 runs missed. The p99 falls from about 1 s to at most 148 ms by the fourth second
after the surge. Without any surge, the p99 of a second also varies by a factor of 2 with the cycle of compactions. The interactive runs
saturate the clients' CPUs, and kept as little as 73% beside other jobs.
