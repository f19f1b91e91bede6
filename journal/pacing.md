# Pacing by load

The pacing of turns and syncs below was later replaced by that of [proposals](packet-budget.md).

## Problem
On the same 32 cores a transfer cost 24 stores twice the CPU time that it cost 3. Every queue sent as soon as it could: a transfer took 2.7
turns of a Raft loop, 1.3 entries, 0.3 syncs and 6.4 socket writes of the stores. On separate machines the opposite was wrong. Writes and syncs
were always 1 ms apart, which lengthened every step of a nearly idle cluster.

## Options
A build with switches in shared memory alternated the variants on one running cluster, four times for 0.6 s each, on an idle 32-core machine:
24 stores, 8 clients, 4,096 callers in a closed loop, a million wallets with merchant skew. The two clusters ran at different speeds, so
compare each figure with the first of its column. CPU is that of the stores.

| Variant | First cluster: transfers/s, CPU in us | Second cluster |
| --- | --- | --- |
| No pacing | 29,399, 717 | 36,920, 571 |
| Writes of each connection 3 ms apart | 25,458, 798 | |
| Syncs 4 ms apart | 32,055, 637 | |
| One entry in flight for each range | 31,752, 644 | |
| Turns of a loop 2 ms apart | 31,547, 646 | |
| **Turns 4 ms apart** | 31,888, 607 | |
| Turns 8 ms apart | | 38,457, 506 |
| Turns 4 ms and writes 3 ms apart | | 36,263, 491 |
| Sockets polled every 2 ms, without wake-ups (`SO_RCVLOWAT`) | | 35,143, 562 |
| The same, with turns 4 ms apart | | 40,461, 433 |
| Turns 4 ms apart, one confirmation in flight, oracle requests 2 ms apart | | 41,336, 475 |
| One thread for each store | 24,858, 559 | |
| The same, with turns 4 ms apart | | 41,786, 392 |
| `SCHED_BATCH` | 30,966, 640 | |
| The program's text on huge pages (`MADV_COLLAPSE`) | 28,877, 732 | |

Pacing the loop paces entries, appends, acknowledgements and syncs in one place, and leaves reads alone. It must not apply below saturation: at
30,000 transfers/s on 3 stores, turns 1 ms apart raised the median from 6.4 to 9.2 ms.

## The signal
Neither a store's CPU usage (44% of its threads with 24 saturated stores, 60% in the unsaturated run) nor its number of pending requests
separates the two cases. The time that messages already wait does: the excess of the heartbeats' round trip over its lowest value. Heartbeats
bypass the loops, so the pacing does not feed back into it. A loop with little input is never paced, so a single caller on a busy machine loses nothing.

The first rule took a third of that excess, and needed 8 inputs for a turn. It seldom applied: on 24 saturated stores the mean interval was 0.6 to
1.7 ms, because the pacing lowers the delay that it follows. The interval is now the whole excess over three times the lowest round trip. That
factor keeps the jitter of a real network from counting. With 24 stores on 8 idle cores, twelve alternations:

| Variant | Transfers/s | Store CPU, us | Entries | Syncs | Socket writes of stores |
| --- | --- | --- | --- | --- | --- |
| The first rule | 14,215 | 416 | 1.45 | 0.69 | 7.4 |
| Turns 4 ms apart | 18,109 | 306 | 0.77 | 0.24 | 5.9 |
| Turns 8 ms apart | 17,610 | 306 | 0.54 | 0.15 | 6.1 |
| 4 ms, and one entry in flight for each range | 17,220 | 315 | 0.42 | 0.25 | 6.1 |
| 4 ms, and syncs 8 ms apart | 18,784 | 293 | 0.73 | 0.13 | 6.1 |
| 4 ms, and the oracle's leader confirms every request | 18,497 | 298 | 0.75 | 0.24 | 5.9 |
| 4 ms, and one confirmation in flight for each peer | 18,215 | 303 | 0.75 | 0.24 | 6.1 |
| **4 ms, and clients confirm their reads** | 19,574 | 275 | 0.73 | 0.23 | 4.3 |

## Syncs again
On 32 cores that rule also limits itself: the mean interval was 1.1 to 2.4 ms. The gap between syncs, which the loops' pacing had replaced, turned out to be the
better second step. 24 stores, four clusters, three alternations in each, on a partly contended host:

| Variant | Transfers/s | Transfer p50, ms |
| --- | --- | --- |
| No pacing | 28,878, 35,287, 35,585, 31,358 | 38 to 47 |
| Loops paced by the rule | 28,810, 40,704, 35,210, 34,817 | 38 to 55 |
| Turns always 4 ms apart | 36,563, 39,629, 43,421, 38,171 | 41 to 47 |
| The rule, and syncs always 8 ms apart | 34,684, 42,739, 43,941, 42,307 | 38 to 47 |

Hysteresis would hold the turns at 4 ms, but could keep an unsaturated cluster paced after one burst. The gap between syncs instead scales with their latency, which is
2 ms when 24 stores share a disk and 0.5 ms for 3. That rule was measured only on 8 cores: 12,482 against 11,305 transfers/s with 24 stores, where it chose
6.5 ms on average. With 3 stores below saturation it never applied.

## Busy clients confirm their reads
A busy client on a fast network used to leave the confirmation of its reads to the leader, to save its own CPU time. That choice came from 3 stores.
With 24, a leader's round serves few reads and takes two writes, whereas a client's query often shares the write of another read. The exception is removed:

| Cluster | Leader confirms | Client confirms |
| --- | --- | --- |
| 24 stores, 32 cores, on a contended host | 25,387/s | 27,378/s |
| 3 stores, 8 clients, 8 cores | 24,078/s | 25,330/s |
| 3 stores, 32 clients, 32 cores, on a contended host | 48,274/s | 45,223/s |
| 3 stores at 30,000 transfers/s: read p50, and all CPU | 3.1 ms, 693 us | 2.4 ms, 741 us |

The oracle keeps its exception. Without it the last row had 2.7 ms and 749 us, and saturated clusters gained nothing.

## What still grows with the cluster
Stores as processes on 8 idle cores, with 8 ranges each, 8 clients and 4,096 callers, in a private network namespace. One run each. Counts are for one transfer.

| Stores | Transfers/s | Entries | Raft messages | Syncs | Socket writes: servers, clients | Oracle requests | Sockets of a store |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 29,438 | 0.17 | 0.4 | 0.03 | 1.3, 0.9 | 0.23 | 27 |
| 24 | 17,613 | 1.2 | 3.3 | 0.27 | 5.2, 1.9 | 0.48 | 93 |
| 60 | 7,876 | 1.9 | 6.9 | 1.15 | 11.7, 2.9 | 0.71 | 126 |

Most of that growth is lost batching: one of the 60 stores handles 130 transfers/s, and one of the 3 nearly 10,000. At 16 transfers/s for each store,
where nothing merges, 3 and 24 stores both took 20 Raft messages and 9 syncs. Placement bounds a store's Raft peers, and so its heartbeats.

| Grew with the number of stores | Now |
| --- | --- |
| A timer and a goroutine for each connection with pending calls, 40 wake-ups a second | One for each process |
| A pong on each busy connection, 10 writes a second | It shares the write of a reply |
| Oracle requests: each process sends about one in a round trip | Unchanged. The oracle's [rate limit](oracle-confirmation.md#pacing-and-relays) bounds them |
| Connections between all pairs of stores, for homes and status requests | Unchanged. Since hot keys are queued at their leaders, they carry 0.2 frames for a transfer |

The first two were not timed by themselves. Commit index updates now wait 200 ms for an append instead of 40. With 133 leaders on a store, a range gets an
entry about every 40 ms, so many of them had been separate messages. Code that waits for the followers of an idle range to apply must
call `AnnounceCommitIndex`: range checks had become four times slower without it.

## One stream for each pair of stores
Not built. A store exchanges Raft frames with at most 8 peers, and now sends few requests to any store, so a merged stream has little to merge. What remains is
that a Raft stream is one-way, and Linux acknowledges at least every second small segment with a packet. Those acknowledgements were 14% of all packets with 3 stores,
18% with 24 and 24% with 60, and 1.3% of the CPU time on loopback. Delaying them on loopback too (`TCP_QUICKACK`) lost 2 to 6% in three comparisons.

## Wrong guesses
- Profile-guided optimization gained nothing again: 179, 177 and 182 us against 179, 179 and 183, with both builds running at once on the same cores.
- Kernel time slices of 0.2 ms (`sched_setattr`) did not lower the p99, and cost 7% at saturation.
- A sender that writes to the socket itself, instead of waking the writer, halved a confirmation's round trip at 30,000 transfers/s. At saturation it
  made a third more writes with 24 stores and was 2 to 4% slower. Reads no longer wait for that round trip, so it was not kept.
- Fewer socket writes should have saved CPU time on one machine. A third fewer saved none, as in two earlier attempts.
- A copy of the text in anonymous huge pages gained 11% over a copy in small pages. That baseline was wrong: 24 private copies evict each other
  from the caches. Against the shared file mapping, huge pages gain nothing.
