# Pacing by load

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

## Wrong guesses
- Fewer socket writes should have saved CPU time on one machine. A third fewer saved none, as in two earlier attempts.
- A copy of the text in anonymous huge pages gained 11% over a copy in small pages. That baseline was wrong: 24 private copies evict each other
  from the caches. Against the shared file mapping, huge pages gain nothing.
