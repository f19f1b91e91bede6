# The new request path on separate machines

The fast path, client-confirmed reads and node health were built and measured on one machine, where a round trip costs 0.05 ms and
a packet almost nothing. There they gave 1.0 to 1.3 times the release's throughput.

## Questions that one machine cannot answer

1. With round trips of several milliseconds and a CPU cost for each packet, do five round trips and a quarter of the Raft messages halve
   the median, and cut the p99 to a third? A busy client asks followers to confirm its reads only above 0.5 ms, so that path has not run under load.
2. What sets the p99 there: hot keys, the oracle, or the slowest host?
3. Does node health tell a slow store from hosts that differ by a factor of 2?
4. Does every acknowledged transfer survive a power loss on all nodes, now that one follower is lazy, and does the cluster return by itself?

The smallest cluster in which a transfer's ranges rarely share a store is a fifth of the target: 12 stores of 4 vCPUs in 3 zones, 8 million
wallets, 1,600 ranges and 16,000 transfers/s, with 3 meta members and 12 client processes on 3 machines.

## 12 stores

Commit `32609ad` and the release ran on the same machines, alternately, for 25 s each. The round trip is a TCP connect from the clients
during the run. Hosts stole up to 2 of a store's 4 vCPUs, and up to 4 of a client's 8. Latencies are p50 / p99 in ms. No run had a violation.

| Load | Build | Transfer | Busiest merchant's p99 | Read | Round trip | Server CPU, µs | TCP segments of the stores' machines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16,000/s | Release | 82/379, 87/402, 92/406 | 609, 718, 633 | 23/79, 26/108, 37/233 | 4.2/22, 4.7/51, 8.2/93 | 1,100 | 38 to 41 |
| | New | 53/297, 48/205, 49/195 | 565, 417, 282 | 17/72, 15/88, 16/62 | 4.7/24, 4.8/31, 5.0/27 | 990 | 29 to 32 |
| 16,000/s, uniform skew | Release | 69/238 | | 21/68 | 3.6/23 | 1,096 | 41 |
| | New | 44/180 | | 15/91 | 4.8/31 | 952 | 27 |
| Closed loop: 23,916/s | Release | 125/930 | 2,363 | 37/129 | 5.5/34 | 807 | 25 |
| Closed loop: 33,490/s | New | 110/627 | 934 | 23/68 | 4.8/19 | 591 | 14 |
| 1,600/s | New | 24/110 | 92 | 12/51 | 3.0/25 | | |

1. The median is 0.56 times the release's and the p99 0.51 times, against targets of a half and a third. An unloaded transfer takes 8 round
   trips and a read 4, not 5 and 2, because writes, syncs and timestamp requests each wait for their pacing interval.
2. Two stores on busy hosts, with a normal median and tails of 20 to 80 ms, were named by most slow calls. A hot key's group waits for them.
   With 400 ranges on a store, a transfer takes 11.4 Raft messages instead of 6.25, since few of them merge. The logs wrote 6 KB, mostly
   alignment. We took the 31 segments for 7.4 socket writes to be acknowledgements. That was wrong: the next run counted about 5 on perkv's own sockets, and
   the rest belong to the tunnel.
3. Node health rarely marked those two stores. It marked one meta member, 7 to 17 ms late, whose state changed every few seconds.
4. After a power loss on all 15 nodes under load, the stores served within 4.5 s of their start, without an operator, and the ledger check
   found every acknowledged transfer. The full rate returned after 12 s.

| Fault at 16,000/s | Slowest transfer, `32609ad` | At `8af9c5a` |
| --- | --- | --- |
| Power loss on a store | 1.8 s | |
| A store paused | 2.6 s | 1.6 s |
| The oracle leader killed | Invalid: the script also killed its successor | 1.1 s |
| A zone cut off | 5.3 s | 3.8 s |
| A store 60 ms late | The p99 of a second stayed at 260 to 680 ms, as it was before and after. | |

No call failed in these faults, apart from the invalid one.

## 12 stores again

That run led to [queued commits](fast-path.md) on hot keys, pacing only on busy connections, later commit notices and an ordered backlog after a
failover. Each targets a cost that only real round trips and packets have, so the same cluster must show whether they reach half the median and a
third of the p99, and whether a cut-off zone now delays no transfer by more than 2 s.

Commit `682e0d7`, on other machines of the same size. The hosts were busier, and the round trip varied by a factor of 3 between runs, so the latencies
of the alternating runs do not settle the first question. No run had a violation, or an error outside the power loss on all nodes.

| Load | Build | Transfer | Busiest merchant's p99 | Read | Round trip | Server CPU, µs |
| --- | --- | --- | --- | --- | --- | --- |
| 16,000/s | Release | 93/361, 75/520, 67/299 | 481, 852, 470 | 60/164, 29/118, 33/107 | 16/69, 5.8/40, 7.7/44 | 1,030 |
| | New | 74/240, 65/237, 50/246 | 251, 245, 592 | 49/176, 54/212, 31/107 | 13/62, 13/72, 9.8/46 | 860 |
| 32,000/s | New | 52/151 | 207 | 23/80 | 6.0/28 | 551 |
| Closed loop: 24,574/s | Release | 135/856 | 1,328 | 33/128 | 5.3/23 | 794 |
| Closed loop: 44,415/s | New | 70/333 | 1,466 | 23/71 | 7.1/31 | 462 |
| 1,600/s | New | 22/79 | 73 | 7.7/30 | 2.9/19 | |

- Saturation rose from 1.4 to 1.8 times the release's, in one run each. Twice the proportional peak held its bounds of 247 and 90 ms for 20 s.
- At saturation the busiest merchant's p99 is 4.4 times the overall one. An unloaded transfer still takes 7.5 round trips, and a read 2.7.
- The slowest transfer took 1.3 s after a power loss on a store, 1.4 s after a pause, and 2.7 s after a zone was cut off.
- With a store 60 ms late, the p99 of a second rose from about 78 to 380 ms, and was 85 to 150 ms from the fifth second on.
- After a power loss on all nodes, every acknowledged transfer was there. The backlog then overloaded the cold stores until they missed pings, and the
  full rate returned 12 s after their start.

## 60 stores

With 12 stores, a client or store has few peers, and many frames share a packet. Only the full size shows what a transfer costs when each
connection carries a twenty-fifth of that traffic, and when one of 60 hosts is always slow:

1. At 80,000 and 160,000 transfers/s and at saturation, how much of the machines' time goes to computing, sending, the disk and waiting?
2. Which phase of a transfer, and which machines, make the slowest 1%?
3. Do failovers take under 2 s with 8,000 ranges, and does every acknowledged transfer survive a power loss on all nodes?

Four clusters were used, each with 60 stores of 4 vCPUs in 3 zones, 3 meta members of 8 vCPUs, 40 million wallets in 8,000 ranges, and 48 client processes.
Their hosts differed, so only rows of one cluster compare. Each row is one run of 10 to 20 s without the final check of the ledgers. Latencies are p50/p99 in ms.

| Cluster, median steal | Build | Load | Transfer | Busiest merchant's p99 | Read | Failed calls |
| --- | --- | --- | --- | --: | --- | --: |
| 1, 3% | `801dc0e` | 8,000/s | 31/120 | 190 | 20/78 | 0 |
| | | 80,000/s | 101/10,000 | 10,000 | 32/10,000 | 324,313 |
| | | 80,000/s, uniform skew | 77/228 | | 23/124 | 11,553 |
| | | Closed loop: 100,401/s | 116/1,528 | 4,534 | 37/228 | 0 |
| 2, 6 to 14% | `0c5ae598` | 80,000/s | 242/11,985 | 12,509 | 50/10,000 | 449,277 |
| | `852461d6` | 80,000/s | 72/1,072 | 2,011 | 22/115 | 0 |
| | | Closed loop, uniform skew: about 205,000/s | 94/1,003 | | 28/287 | 0 |
| 3, 8 to 15% | `7e7724b1` | 80,000/s | 72/250 | 443 | 26/135 | 6,590 |
| | | 160,000/s | 830/10,000 | 10,527 | 581/10,000 | 4,230,383 |
| | | Closed loop: 114,841/s | 115/1,174 | 1,285 | 53/1,191 | 481 |
| 4, 2 to 10% | `d1757d06` | 80,000/s, 60 clients | 66/172 | 201 | 28/97 | 0 |
| | | 160,000/s | 79/188 | 263 | 23/66 | 0 |
| | | Closed loop: 264,475/s | 102/468 | 750 | 25/75 | 0 |

The build that reached 1.8 times the release on 12 stores was slower on 60 than the 132,000/s of `68fe341`. Each row exposed the next limit, and none of them
had shown on one machine:

| Limit | Evidence | Change |
| --- | --- | --- |
| Packets | 13,000 a second from each store; replication took 25 ms at a round trip of 5 | [A budget for writes](packet-budget.md) |
| The oracle's network path | A timestamp took 14 ms in a nearly idle cluster | [Pacing by its queue](oracle-pacing.md), which gained little |
| Payments between two hot wallets | A p99 of 1 s under merchant skew, 0.18 s under uniform skew | [Pairs and pipelined rounds](hot-pairs.md) |
| Hot keys that never left their homes after a stall | 1.4 requests to homes for each transfer | They [stay on the fast path](hot-pairs.md) |
| The client's limiter | Clients with idle CPUs rejected their own calls | [It follows the network's latency](backlogs.md) |
| One overloaded store | It had the most leaders and rejected 100,000 requests/s, and every client throttled all its calls | It [gives up leaders](node-health.md#an-overloaded-store), and throttles only its own calls |
| A cut-off zone | 450,000 failed calls at 64,000/s | [Meta names silent stores](reported-silence.md) |

Wrong guesses:

- The guests reported 27% idle time at saturation, which we took for waiting. Their hosts saw 91% of the quota in use: the rest is the host's work for the guest's packets and wake-ups.
- We first ran 3 client processes on each of 16 machines of 8 vCPUs. Their tunnels queued, and the round trip was 22 ms. One process on each of 48 machines had 5 ms.
- We blamed the oracle's relays and rate limit for its latency. Neither was in use.
- The store that limited the third cluster was expected to lead the busiest merchant. It led no hot key.

## The release 469ac2b4 on 60 stores

The cluster is that of [docs/scaling.md](../docs/scaling.md#60-stores). A store's host took a median of 4% of its CPU time. [time-breakdown.md](time-breakdown.md) shows where the time went.

Latencies are p50 / p99 in ms. The round trip is a client's TCP connect under the load, and its p99 sets the [bounds](../docs/benchmark.md#finding-the-rate). Each row is one run of commit `4a1512ad`.
The first has 13 GB on each store. The others have no history, and omit the final check of the ledgers. No run had a violation.

| Load | Transfers/s | Transfer | Busiest merchant's p99 | Read | Round trip | Bounds | Server CPU, µs | Failed calls |
| --- | --: | --- | --: | --- | --- | --- | --: | --: |
| 80,000/s for 15 minutes | 80,024 | 57 / 184 | 303 | 23 / 110 | 2.6 / 32 | 278; 102 | 1,041 | 26 |
| 160,000/s for 30 s | 156,720 | 92 / 11,100 | 12,501 | 27 / 767 | 2.9 / 22 | 194; 70 | 606 | 145,768 |
| 60,000 callers for 20 s | 256,379 | 106 / 423 | 1,823 | 27 / 80 | 2.8 / 19 | | 423 | 0 |

- At 80,000/s, transfers are within their bound and **reads miss theirs by 8%**. 42 of the 48 clients were within it. One client rejected 26 calls in the second second of the warm-up.
  Measured from the hosts, the median machine used 81 to 83% of its CPUs, and the busiest 95%.
- At 160,000/s, transfers of the hottest wallets timed out ([known issues](../docs/known-issues.md)). An earlier run on these machines, of `d1757d06`, had no error and p99s of 188 and 66 ms, against bounds of 170 and 61.
- At saturation the report ran at half of its rate.

The previous release, a125263, alternated with this version on the same machines, for 11 to 18 s each:

| Load | Version | Transfer | Read | Failed calls |
| --- | --- | --- | --- | --- |
| 40,000/s | a125263 | 87 / 588, 88 / 900, 90 / 528 | 35 / 132, 35 / 167, 34 / 129 | None |
| | This | 44 / 121, 46 / 130, 40 / 119 | 19 / 54, 19 / 79, 16 / 93 | None |
| 80,000/s | a125263 | Overloaded: it committed 28,000, 38,000 and 62,000/s | | 2 to 6 million |
| | This | 90 / 230, 63 / 152, 65 / 179 | 26 / 103, 25 / 72, 26 / 91 | 5,769 in the first run, from its start |

During the runs at 80,000/s, the machines also held the cluster of the long run, with little load but with its background work.

### Its faults

One run at 80,000 transfers/s on that cluster, without history. Its final check found every acknowledged transfer, and no violation. Before the first fault, the slowest
transfer of a second took 0.4 to 2.6 s. The target is 2 s.

| Fault | Slowest transfer | Failed calls |
| --- | --: | --- |
| Power loss on a store | 1.2 s | None |
| A store paused for 7 s | 1.5 s | None |
| The oracle leader killed | 2.1 s | None |
| A store 60 ms late for 18 s | 3.3 s | None. The median client's p99 was 130 ms before, up to 350 in the first 8 s, and 130 to 190 afterwards. |
| A zone cut off for 12 s | 5.7 s | None. The p99 was normal after 7 s. An earlier run had 3.3 s. |
| Power loss on every node, for 5 s | | 8.5 million. Without an operator, the first transfers committed 8 s after the restart, half of the load after 21 s, and all of it after 35 s. Calls of the backlog were still failing then, when the run ended. |

## `629b0e09` against the release, and a sequenced run

The cluster and the command are those of [the manual](../docs/scaling.md#60-stores).

The release alternated with `629b0e09` on the same machines, without history, for 15 s each at 80,000/s and 10 s at saturation. The idle cluster of the other version ran beside it.

| Load | Version | Transfers/s | Transfer | Read | Failed calls |
| --- | --- | --: | --- | --- | --- |
| 80,000/s | 469ac2b4 | Held | 73 / 301, 65 / 235 | 29 / 159, 28 / 128 | 0, 6,882 |
| | This | Held | 66 / 216, 59 / 191 | 25 / 134, 22 / 123 | None |
| 96,000 callers | 469ac2b4, 47 of the clients | 155,964 | 99 / 7,774 | 31 / 397 | 20,818 |
| | This | 292,667 | 120 / 1,249 | 30 / 132 | 56 |

This run of `562358d8` precedes [sequenced rounds](sequenced-rounds.md), which address its slowest transfers. It had no violation. Latencies are p50 / p99 in ms.

| Load | Transfers/s | Transfer | Busiest merchant's p99 | Read | Round trip | Bounds | Server CPU, µs | Failed calls |
| --- | --: | --- | --: | --- | --- | --- | --: | --: |
| `--api sequenced` without history, 80,000/s for 2 minutes, `562358d8` | 80,005 | 66 / 535 | 7,426 | 24 / 127 | 4.2 / 36 | 305; 112 | 942 | 5 |
