# One admission package

## Problem
Each overload bug had added a limiter where it showed. A store's memory shares summed to 17/16 of its limit before the bounds that no table listed, and the
policy for CPU overload lived in the transport.

## The limiters, and what became of them
| Limiter | Now |
| --- | --- |
| The transport's CPU admission, its pending limit, `IsBusy` and `WasOverloaded` | `Load` and `Shedder`. The transport only counts requests. |
| The second draw for bulk reads; the scan limiter's slots and pauses | Deleted. `Pacer` serves scans, large reads, the change feed and low-priority writes ([priorities](priorities.md)). |
| Unread replies; the gateway's requests and open transactions; the front ends' reads | `MemoryBudget`, in place of three counters with their own code |
| Reply memory of a server and of a connection | `MemoryQueue` |
| Three request budgets; lock memory; the log cache; the engine; Raft's inbox and two bounds on unsynced entries | Sized by `MemoryShares`. Raft's were constants of 64 to 256 MiB. |
| Buffers of idle connections | New, see below. |
| The client's limit, its queue and two retry budgets | Kept. Low-priority retries have a third budget. |
| Pacing of flushes, compactions, version GC and replica copies | Their share is `GetPauseFactor`; replica copies keep their rate. They read `Load`, but must not wait in a queue behind requests: their urgency follows a backlog. |
| The TiKV front end's semaphores for streamed messages | `StreamBudget` |
| Lock reservations, write pauses, disk space, the queues of hot keys | Kept. They order or bound one resource, and are no sign of load. |

## Memory
With 3,500 clients that read one value of 60 KB, a store of 512 MiB peaked at 456 MiB, although every budget held. Each connection kept two write buffers of
the size of its largest reply. Kept buffers above 8 KiB now share 1/64 of the limit, and the peak was 264 MiB (one run each). No store exited in either run, so
this is the likely cause of an earlier run that lost all three, not a proven one.

The engine gets what the other shares leave, since those have maximums: 13/32 of 2 or 4 GiB instead of a half, and a half from 9 GiB. Lowering the locks'
quarter instead would have lowered the largest transaction that a small store accepts. Stacks and replies below 32 KiB still have no share.

## Callers that repeat a rejection at once
A rejection never blocked, so such a caller kept its processor for Go's 10 ms, and thousands of them were ahead of every reply. With all processes on 3 vCPUs,
8,000 callers went from 15,000 commits/s to under 10 in most seconds once the queue was shortened, and 40,000 committed nothing for 7 s.

A rejection now waits 50 µs for each other one that is waiting. After the first two seconds, 8,000 callers kept 13,900 to 19,200 commits/s and 40,000 kept
14,000 to 19,200, against 16,400 to 20,400 with 2,048. The first seconds are slow because all callers start before there is a limit.

The delay harms an open loop, whose arrivals do not wait for their rejections: it only parks goroutines, whose stacks every collection scans. So it ends for
a while once 65,536 callers wait.

## The client's limit at ten times the capacity
One client on 4 vCPUs, 3 stores on 4 others, one run each. The load generator alone took three quarters of the client's CPUs, and the stores were half idle.

| Limit while the client's run queue is slow | Rejections | Share of the peak |
| --- | --- | --: |
| Falls by a fifth in each interval, to 50 ms of the throughput | Not delayed | 62% |
| The same | Delayed; after 65,536 callers, a yield each for 2 s | 39% |
| 150 ms of the throughput | Not delayed | 101% |
| 150 ms | Delayed; then a yield each for 2 s | 84% |
| 150 ms | Delayed; then no yield for 10 s | 96% |
| 400 ms | Not delayed | 89% |

The old rule took a slow run queue for too many admitted calls. Here the arrivals caused it, and each decrease gave them a larger part of the CPUs, which lowered
the throughput and with it the floor of the limit. The limit now stays at 150 ms unless a store rejects work. One undelayed rejection in 16 yields.

I had expected the queue of 131,072 calls to matter, because its stacks stall collections for 200 ms. A queue of 16,000 changed the share by -10 to +9 points in five
pairs of runs, which is the noise, so the long queue stays for failovers.

## The long queue after all
The timelines said otherwise than those means. In `TestOP5OverloadKeepsThroughputAndRecovers`, the first six seconds of a surge committed 5,400 to 14,500 transfers/s
and the later ones 13,600 to 19,900, of a peak of 18,000. The length of the queue was not the cause, but its wait: calls left it with little more than the mean latency,
which the reads set, and transfers then timed out in the stores. A waiter now needs three times that latency, and the long queue ends once it rejects a fifth of the
calls anyway. The two changes were measured only together, on one cluster with 3 vCPUs for the nodes and 5 for the client. Its closed-loop peak was 17,100, 14,300, 15,600
and 13,700 transfers/s between the runs, so only the latencies differ beyond the noise.

| Load | Share of the previous peak, before | After | Median latency in the sixth second, ms |
| --- | --: | --: | --- |
| 1.5 times | 84% | 90% | 1,178 to 344 |
| 3 times | 82% | 88%, 86% | 1,674 to 426, 364 |
| 10 times | 93% | 94% | 1,449 to 1,281, mostly in the generator |

**Not kept:** holding the limit at 50 ms of the throughput while a queue stands gave 99% at 1.5 times and 103% at 3 times, so saturated stores are more efficient with fewer
calls in flight than their target of 50 ms admits. But such a limit cannot grow where the network alone takes that long, and gave 62% above, where the client is the
bottleneck. A limit that follows the measured gain in throughput would serve all three cases.

On a new cluster with the same CPUs, the code before these two changes kept 78, 78 and 67% of the peak at 1.5, 3 and 10 times, and the code after them 94, 94 and 87%. Errors ended
within 3 s. That is one run each, on builds that also differ in other commits. With 4 + 4 vCPUs, `TestOP5OverloadKeepsThroughputAndRecovers` kept 81 and 75% before, and 93 and 78% after.
The run with 93% still had up to 3.6 times its earlier p99 in the last seconds, so the test stays an expected failure.
