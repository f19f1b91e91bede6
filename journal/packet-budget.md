# A budget for packets

## Problem
On 60 stores of 4 vCPUs with 48 client processes, the fast path was no better than the release: 94,000 transfers/s at saturation, and a median of
77 ms at 80,000/s under uniform skew. Each of the 2,880 connections between clients and stores carried about 290 requests/s, so few frames shared a write.
The tunnel and the kernel took as much CPU time as the store, and the hosts saw 91% of each machine's quota in use.

| A store at 80,000 transfers/s, each second | Before | Floor at an interval of 8 ms | After |
| --- | --- | --- | --- |
| Socket writes to clients | 8,700 | 6,000 | 5,000 to 6,500 |
| Raft frames | 1,700 | 1,000 | 1,500 |
| Packets without data | 3,100 | 0 | 1,200 |
| All packets sent | 13,400 | 7,500 | 8,100 to 9,900 |
| The same at saturation | 15,000 | 4,000 at 16 ms | 6,200, for twice the transfers |

These are single stores of separate runs. Frames cannot be fewer than requests, so only a wait merges them: a store with N clients and an interval T sends N/T packets, whatever its load.

## Options
One build switched all processes between variants every 5 s, on that cluster, under uniform skew. The closed loop had 24,000 callers. Its first minute followed a restart and
is omitted. Each figure is one period of 4 s. Latencies are p50/p99 in ms. Idle time seldom fell below 27%, so that is a saturated machine.

| Clients' write interval | Raft | Closed loop, transfers/s | At 80,000/s: transfer | Read | A store's idle time |
| --- | --- | --- | --- | --- | --- |
| 1 ms | Turns and syncs paced by the queueing delay | 94,374 | 74/168 | 24/83 | 30% |
| 1 ms | Not paced | 77,294 | 69/171 | 25/86 | 28% |
| 4 ms | Turns 2 ms apart | 94,191, 110,053 | 67/207 | 22/86 | 30% |
| 4 ms | Proposals 4 ms apart | 90,686, 122,284 | 64/154 | 21/69 | 29% |
| 8 ms | Turns 2 ms apart | 133,698, 134,355 | 64/114 | 21/64 | 33% |
| **8 ms** | **Proposals 4 ms apart** | 135,840 | 62/175 | 22/61 | 34% |
| 8 ms, all connections on one tick | The same | 128,504 | 66/145 | 22/55 | 32% |
| 8 ms, stores with 2 threads | The same | 118,834 | 70/217 | 22/73 | 40% |
| 8 ms, on one tick | Proposals 8 ms apart | 128,110 | 73/159 | 23/54 | 33% |
| 16 ms | Proposals 8 ms apart | 107,963, bound by the callers | 81/147 | 28/58 | 40% |

Waiting 8 ms *lowers* the latency, because it empties the queues of the tunnel. The best interval rises with the load, so it is not a constant.

## Design
| Question | Choice | Reason |
| --- | --- | --- |
| The signal | The machine's idle time | The process sees half of a packet's cost. A fixed budget would also delay requests on idle machines with cheap packets. |
| Who waits | The client. The store asks for its interval in its pongs. | Only the store knows how many clients it has. |
| Replies | One write for each write of the client, once its reads are served | A read then waits once, and each packet carries the other side's acknowledgement. On one machine with a tunnel of 3 ms, the read median was 24 ms, against 30 ms with a timer on both sides. |
| Commits | A sixth of the interval | A transfer has four waits, and a read one. In virtual time, with a third and for the same writes, a commit step's median wait fell from 7.4 to 1.6 ms, and a read's rose by 1.7 ms. |
| Timestamps, and calls between nodes | No budget | The oracle's callers pace themselves. Hot keys wait for the calls between stores. |
| Raft | Only proposals wait | Paced turns and syncs delayed a commit at five points. Appends that leave in batches are synced and acknowledged in batches anyway. |
| The lazy follower | Committed entries wait 50 ms on a busy loop | A range gets an entry every 30 ms, so a flush every 20 ms merged little. |

## Results
With the budget, paced proposals and the longer deferral, on other hosts with a median steal of 6%, one run each, uniform skew:

| | Before | After |
| --- | --- | --- |
| Saturation, transfers/s | 94,000, with 24,000 callers | About 205,000, with more callers and other changes of that hour |
| Transfer at 80,000/s | 77/228 | 64/160 |
| Replication of a command, p50 | 22 ms | 11 ms |
| Raft messages for a transfer at 80,000/s | 9.4 | 7.3 |

The constants were then varied in the same way, on a third cluster, with one period of 4 s for each figure. These are medians in ms. The p99s were 180 to 300 ms
at 80,000/s and 330 to 520 ms at 144,000/s, and followed the hosts more than the variants. Periods with a client's backlog are omitted.

| Variant | At 80,000/s: transfer | Read | At 144,000/s: transfer | Read |
| --- | --- | --- | --- | --- |
| Commits wait a third of the interval, proposals two round trips | 55.9 | 23.6 | 77.8 | 23.8 |
| Commits wait the whole interval | 61.4 | 23.2 | 76.2 | 22.4 |
| **Commits wait a sixth** | 49.9 | 23.1 | 79.5 | 24.6 |
| 60% of the budget | 65.1, 63.9 | 25.3, 25.1 | 85.3 | 25.3 |
| 160% of the budget | 56.0 | 23.6 | 79.0 | 25.9 |
| **Proposals 2 ms apart**, which is one round trip | 53.7 | 24.0 | 82.8 | 25.8 |
| The same, without the 1 ms between turns | 53.8 | 24.3 | 109.6 | 41.6 |
| Proposals 6 ms and turns 2 ms apart | 60.6 | 25.4 | | |

Under a higher load, proposals wait for half of the commits' interval. The two chosen variants were not measured together.

On one machine of 32 vCPUs, where connections are not paced, the change is neutral. Alternating runs, in transfers/s; the first pair had a contended host:

| Row | Turns and syncs paced (`ea01f134`) | Proposals paced (`852461d6`) |
| --- | --- | --- |
| 24 stores | 35,378, 49,472, 50,528 | 43,461, 49,148, 51,488 |
| 400 ranges | 59,717, 66,128 | 63,715, 63,001 |
| 3 stores, saturated | 71,861, 67,376 | 69,275, 69,386 |
| At 30,000/s: transfer p99, ms | 20.6, 14.5 | 15.7, 13.1 |

Switches in one run had promised 20% for 24 stores and 12% for 400 ranges, with proposals always 4 ms apart. The rule applies only above a queueing delay, which
it lowers itself, as [the earlier one](pacing.md#syncs-again) did. Pacing the connections there too, at 4 ms, cut the stores' CPU time by 15 to 20% and gained at most 5%:
the 4,096 callers then wait for the intervals instead of the CPUs.

## Not built
| Idea | Estimate |
| --- | --- |
| One stream for each pair of stores | Removes about 700 acknowledgements of 8,000 packets/s, which is 2 to 3% of a machine. It changes failure detection. |
| Two layers of placement groups instead of four | Halves the Raft frames, but also the peers that take over a slow or failed store's leaders. |
| Leaders that confirm reads | An attestation now shares a packet that is sent anyway. |
| Writes in phase with the oracle's replies | Saves a read up to half an interval, but the replies vary by about as much. |

## Wrong guesses and limits
- The budget first counted only a store's own writes. An overloaded store made 2,300 a second, below its budget, while it received 23,000 packets, so it must have stopped
  asking its clients to wait. A store with under 20% idle time now derives its interval from the number of its clients.
- One tick for all connections should have let the tunnel handle bursts. It saved a client 0.05 cores and a store nothing, and 60 packets in a row wait for each other.
- Idle time does not show a saturated serial path, such as one tunnel thread on a machine with many idle CPUs, or a CPU quota on an idle host. The budget then stays
  at up to 8,000 writes for each CPU.
