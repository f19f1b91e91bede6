# The CPU time of a busy client

## Problem
One client with 4,096 callers committed 0.94 times the release's rate on 32 cores, at 92 us of its own CPU time for a transfer instead of 76.

## What bounds that run
Switches alternated the variants on one running cluster of an idle 32-core machine, 6 to 10 times for 0.5 s each. Compare a figure only with the first of its
block; differences below about 4% are noise. CPU is that of the stores + meta + the client, for a transfer.

| Variant of `801dc0e` | Transfers/s | CPU, us |
| --- | --- | --- |
| Unchanged | 64,400 | 279 + 16 + 90 |
| No limit on the calls in flight | 66,200 | 267 + 17 + 91 |
| 8 threads in the client | 68,100 | 278 + 15 + 85 |
| Four connections to each store | 69,500 | 260 + 15 + 97 |
| The leader confirms reads | 69,300 | 261 + 15 + 86 |

It is not one goroutine: the client's readers together were busy for 0.96 s in each second, and more of them gained little. The limiter never made a call wait.
In every variant the processes used 25 to 27 of the 32 vCPUs, and the rate followed the CPU time of a transfer. That time falls with the size of the bursts: with
12,288 callers, on the first two changes below, it was 229 + 11 + 79 us at 82,200 transfers/s.

The client's profile is flat, and consists of cache misses. A transfer with its reads wakes a goroutine about ten times, each time on any processor, with a cold stack, context and channel.
Allocation was 5% of it. A first profile had 27% there, which was the first touch of the heap.

## Changes
| Change | Gain by itself |
| --- | --- |
| The call counters, the open snapshots and the generator's histograms have a shard for each processor. A read joins an attestation without a mutex. | Not measured apart. Together with the next, 90 to 88 us in separate runs. |
| Timestamps and reads of a busy client wait without a `select`. The callers of one processor share a group of timestamps, and take no mutex. A timer or sweep wakes whoever still waits after 50 ms, who then observes its context. | 87 to 77 us, and 71,800 to 75,900 transfers/s. On 8 cores, 2% at most. |
| Fewer clock reads and context look-ups, and a pooled request | Not measured apart. |
| The leader confirms the reads while 256 calls are pending at it, on a fast network | Measured with the leader always confirming: 77 to 72 us, and 75,900 to 77,000 transfers/s. Interactive: 112 to 103 us, and 74,000 to 78,700. |
| A local store has 9 threads instead of 11, and a meta member 2 instead of 4 | With 8 threads: 67,500 to 74,500, and 65,600 to 68,200 transfers/s. With 9, and 8 in the client: 69,700 beside the latter. A [cold cache](version-gc.md) needs more than 8. |

At 30,000 transfers/s from 8 clients, 8 threads for a store and 2 for meta lowered the p99 from 14.9 to 13.1 ms, and that of reads from 6.5 to 5.0.

## Not kept
| Design | Result |
| --- | --- |
| The transport holds the leader's response until the attestation has arrived, so that a read wakes once | Second wake-ups fell from 130,000 to 14,500 a second. 80 to 77 us with one client, beside the same change in the stores; nothing with 32 clients or the interactive API. |
| The attestation request precedes the reads in its write | 10% fewer second wake-ups, and no CPU time, on 8 cores |
| No count of the calls in flight | No gain, so the limiter's counter stays shared. |
| Fewer threads in the generator | 6% before these changes, and nothing after them. |
| Oracle requests at least 2.5 or 4 ms apart | Meta's CPU time falls by a third or more, and the rate of 32 clients rises by 3 to 5%. Reads take 0.3 to 0.7 ms longer. |
| The generator's open loop on a `timerfd`, instead of timers of whole milliseconds | The read p99 rose from 5.0 to 6.7 ms. |
| Only the fast path; one shared home for a range; shared homes from 16 batches | 70,200 and 77,300 against 75,900 transfers/s; no gain in the comparison below. |

## What stands in the way
The target was 1.3 times the release, about 95,000 transfers/s. At 26 vCPUs that leaves 275 us for all processes, and the stores and meta take 250. So a client with a
goroutine for each call cannot reach it. 32 clients stay near 64,000 transfers/s: each of their writes carries few frames, and they take 145 us. At 30,000 transfers/s the
processes use 23 vCPUs, at 8.5 socket writes for a transfer, and no variant had a read p99 below 4.4 ms.

**On 8 cores a single client has the release's rate, at more CPU time of its own.** Each build ran its own servers and client, alternately, on a busy machine with 500,000 wallets.

| Warm-up + run | Transfers/s | The release's | CPU of servers + client, us | The release's |
| --- | --- | --- | --- | --- |
| 6 + 6 s | 25,316, 24,304, 24,392 | 32,160, 29,734, 25,621 | 214 + 74 | 191 + 58 |
| 12 + 6 s | 22,444, 26,260, 28,816, 25,430 | 26,232, 24,418, 25,215, 26,807 | 198 + 64 | 205 + 57 |

Short runs remain slower: 0.83 and 0.98 times the release in the first 8 s, and 0.85 to 1.07 in four runs with both builds at once on the same cores. The release's client ran at 1.04 times its own rate on the
new servers, and both clients caused about the same commands, entries, syncs and socket writes there. Shared homes from 0 or 16 batches, and a leader that always confirms reads, gave 0.84 to 1.04 with both builds at once, so no
threshold changed. The difference is in the client. In simultaneous profiles a transfer took 80 us against 65: 3.9 more in the recording of waits and slow calls, 3.6 in the first touch of the heap, 3.2 in routing
and 2.8 in the choice of a batch's path.

## Against PostgreSQL
One wallet workload with merchant skew and its reads, on 12 vCPUs for three replicas and 4 for the client. Each run had 6 s after 3 s, and the databases alternated. The perkv runs with
8,192 callers followed those with 2,048 on the same data.

| Database, callers | Transfers/s | Median over PostgreSQL's |
| --- | --- | --- |
| PostgreSQL 18, 192 | 9,111, 10,227, 10,052 | |
| perkv, 8,192 | 47,843, 58,266, 55,405 | 5.5, against a target of 7 |
| The same, with shared homes from 16 batches | 52,263, 49,031, 60,382 | 5.2 |
| The release, 8,192 | 49,673, 56,056, 58,226 | 5.6 |
| perkv, 2,048 | 40,720, 42,659, 45,086 | 4.2 |
| The release, 2,048 | 41,981, 48,476, 44,449 | 4.4 |

The servers used 10.4 to 11 of their vCPUs and the client 3.6 to 3.8 of its 4, so both would have to become a fifth cheaper. On 6 + 2 vCPUs of a busy machine, with 2,048 callers, the release's
client was still the faster one against today's servers: 23,050, 26,321 and 27,796 transfers/s against 21,538, 22,268 and 20,300, at 56 to 60 us against 74 to 86. The profiles attribute most of that
to the batches on the fast path. TigerBeetle was not measured, because neither Debian nor conda-forge packages its server.
