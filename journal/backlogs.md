# Backlogs wait in the client

## Problem

At 80% of the peak, a killed store of three delayed transfers by 3.1 and 3.6 s, and the client rejected calls whose deadline was 10 s away. The slowest
transfer took 2.5 times the median of its second, so the backlog did not drain in order. Traces of the limiter showed four causes.

| Cause | Evidence |
| --- | --- |
| The limit grew until a store rejected work. | It cycled between 7,000 and 10,000 calls, where the closed-loop peak needs 2,000 to 3,000. In the stores, those calls conflict and overtake each other. |
| The calls that a failover had stalled reached the stores together. | After a pause of the oracle leader, the stores committed under a quarter of the peak for 2 s. |
| So did a burst. | 40,000 callers that started together had 18,000 calls in flight, and committed under 2,000 a second for 3 s. |
| The queue was shortened after 4 s, whatever its trend. | A backlog of 1 s needs 4 s to drain at 80%. A closed loop's queue never drains, so 36,000 callers kept repeating rejected calls. |

## Design

| Change | Alternative |
| --- | --- |
| A store with saturated CPUs marks its periodic pongs from a quarter of the delay at which it rejects. Marks lower the limit while calls wait. | A fixed 50 ms of throughput cannot grow where the network takes that long. A search for the best throughput is too slow: one interval's count varies by 25%. A lower threshold for rejections would waste the work of old clients. |
| While the oracle does not respond, the calls in flight stop growing. | A limit for any stall would let one locked key delay the others. |
| Batches that have waited for a leader resume through the retry queue. | Resuming every batch that had met `CODE_UNAVAILABLE` let a range without lock memory throttle its client, which a test caught. |
| Above 4,096 calls, a burst grows by a quarter for each probe of 20 ms that finds no overload. | A quarter in 100 ms delayed an unrelated call behind 9,000 batches for one locked key, which a test caught. |
| The queue is shortened once it has grown for 4 s. | "Unless it is below 90% of its peak" spared a backlog, but not a closed loop. |

With 6 stores in 3 zones on 5 vCPUs, one client on 3 others and 70% of the peak, the second and third change had this effect on the slowest transfer. Each figure is
one run on a machine with a shared disk, and the run without them had the lower peak, so part of the difference may be noise.

| SIGSTOP of | Without | With |
| --- | --- | --- |
| The oracle leader's zone | 2.9 s | 1.6 s |
| The oracle leader | 3.8 s | 1.3 s |
| A store | 3.4 s, and 8,200 rejections | 1.4 s |

In virtual time, where CPUs never saturate, the loss of the oracle leader's zone of 12 stores delayed a transfer by 1.1 and 1.3 s. The protocol thus has no further wait
that would explain the 3.8 s measured on separate machines before these changes.

## Killed processes

The kernel of a killed process closes its connections and refuses new ones. A peer now counts as unreachable once a dial is refused after a lost connection, and no frame
has arrived for a tick. In virtual time, a write after a kill took 674 to 763 ms before, in 10 of 10 runs. The report is made once for each lost connection: a firewall
that rejects one direction would otherwise fence and unfence a running peer on every late heartbeat.

## Clients that their own arrivals saturate

With 16 client processes on 10 vCPUs, ten times the peak left 22 to 39% of it. The generators took every CPU, a goroutine waited 100 to 200 ms for its turn, and a call needs
about four turns. A limit of 150 ms of throughput then lowers the throughput, until it reaches its minimum. The upper bound now adds that wait, unless a store has shown overload in the last second. **Wrong guess:** adding it to the lower bound too, from a single interval. One collection could then raise the
limit fivefold in front of saturated stores, and `TestOP5OverloadKeepsThroughputAndRecovers` kept 88, 80 and 77%.

The delay of rejections, which protects a client from callers that repeat them at once, cost such a process 14% of its CPU time and 65,536 stacks in each collection. It now ends
when it adds goroutines. **Wrong guess:** ending it for 1 s on that sign alone. The callers of a closed loop also add goroutines while they start, and then made 975,000
rejected calls in 2 s, during which the limiter's controller did not run. The delay now ends for 100 ms, and for longer only if goroutines end meanwhile.

## The oracle's handover

A slow leader did not lower its bound, because a failed transfer then needed an election. The oracle can now resume: it forgets its bound, and any write that was pending at the stop.
In virtual time with 20 ms of delay, the longest wait for a timestamp was 555 to 661 ms in 10 of 10 runs, and is now below 300 ms.

## Results

All runs have merchant skew. Unless stated, they had 8 otherwise idle vCPUs of a machine whose disk other jobs shared.

| Test | Setup | Result |
| --- | --- | --- |
| Three times the peak | 3 stores on 4 vCPUs, two clients on 4 | 97, 95 and 92% of the peak. One run had 2.7 times its earlier p99 in the seventh second afterwards. |
| 1.5, 3 and 10 times, one client | An idle 32-core machine: 3 stores on 6 vCPUs, the client on 10; before the changes for saturated clients | 95, 106, 94%; 94, 103, 97%; **76**, 109, 97% |
| The same with 16 client processes | The same | 97, 98, 98%; 113, 92, 102%; **22, 27, 39%** |
| Both again, with the changes for saturated clients | The same. Two of three runs are discarded: the host withheld about 1,140 CPU-seconds, and they committed 10 to 54%. It withheld 168 from the third, whose peaks were low (18,300 and 13,700/s). | One client: 93, 120 and 94%. 16 processes: 120, 93 and 135%. |
| 1.5, 3 and 10 times, 8 client processes on 5 vCPUs | With those changes | 89, **77**%; 91, 92%; **17, 39, 71%** |
| SIGKILL of a store, the oracle leader and a zone at 80% of the peak | 6 stores on 5 vCPUs, the client on 3 | Slowest transfer 1.46, 1.06, 0.75 s; 0.91, 1.10, **2.11** s; 0.89, 0.68, 0.73 s. No error. |
| 40,000 callers that repeat rejections | Everything on 3 shared vCPUs, one run | No rejection. 14,300 commits/s from the third second on, against 19,200 with 2,048 callers in another run. The slowest call took 3.9 s instead of 14.5. |

**Not kept:** resuming reads through the retry queue too. A read learns of the new leader only by its own attempt, so in a test of 3,000 reads, half still reached the store before the limit held.

## The limit on a slow network

On 60 machines at 80,000 transfers/s, some clients failed 10,000 to 36,000 calls with a full queue while their neighbours were fine, and a cut-off zone ended in 450,000 such
failures. Among 60 stores one is always congested. A client that had a queue for any reason therefore lowered its limit to 50 ms of its throughput. Its calls took 60 ms, so the
throughput fell, and the limit with it, down to 128 calls.

| Change | Reason |
| --- | --- |
| Congestion counts from a fifth of the stores, and rejections from 3% of the calls. | One store of many protects itself. |
| The limit is at least 8 round trips to the oracle. | That round trip includes the network and the client's own host, but not the stores' queues. |
| The estimate of the round trip rises by a quarter in each interval. | **Wrong guess:** the lower of two samples. One collection of 400 ms raised the limit from 1,700 to 15,000 in front of saturated stores, and three times the peak kept 68%. |

In the next runs on those machines, clients that lost up to 66% of their CPU time failed no call at 40,000 transfers/s, and none failed at 80,000 under uniform skew.

## Pools of workers, and the start of a surge

Delayed rejections made an open loop's pool of workers grow by 10,000 goroutines a second, to 70,000. Its workers do not exit, so no trial without delays was ever extended.
Successive trials now double, and the pool stayed at 24,000. With that and the slower estimate, three times the peak on 20,000 wallets kept 78% instead of 68%, in one run each.

## Arrivals that alone saturate the client

With 8 client processes on 4 vCPUs and 3 stores on 4 others, ten times the peak is 630,000 calls a second. The driver spends about 8 µs on a rejected call, mostly on its goroutine, context and
bookkeeping, so the arrivals alone need 5 vCPUs. A goroutine then waits 150 to 350 ms for its turn, and the driver starts calls with half of their 2 s gone.

| Design | Share of the peak, one run each |
| --- | --: |
| The limit follows the run queue's delay, up to 750 ms | 24, 28, 26% |
| Readers poll their sockets from a timer, which Go schedules ahead of the arrivals, and writers sleep instead of yielding | 35% |
| That, with a fixed limit of 128 | 54% |
| That, with a fixed limit of 12,000; errors then lasted 4 s after the surge | 53% |
| That, with a limit that follows the round trip, from 200 and from 512 | 33, 30% |

Polling cut a timestamp's round trip from 250 to 10 ms, but only while fewer goroutines wake than a processor's own run queue holds, and such a limit cannot fill a slow network. It was not kept.
No design can reach 85% here: the library cannot stop an application from creating goroutines. With 5 vCPUs for the clients and 3 for the stores, where the arrivals fit, the first design kept 110%.
