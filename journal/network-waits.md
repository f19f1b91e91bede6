# The waits of a transfer on 60 stores

## Questions that one machine cannot answer

A packet costs almost nothing on one machine, and 55 to 90 µs between the available separate ones. The [earlier table](time-breakdown.md) gave the client's two requests only by subtraction.
The waits depend on the number of peers of each process, so they need the full size: 60 stores, 48 clients and 3 meta members.

1. At 80,000 transfers/s, how long is each wait of a transfer and of a read, and how much of it is pacing?
2. Which pacing points can go without overloading the machines with packets, at 80,000/s, at 160,000/s and at saturation?
3. With the fixes for overloads and failovers, do the faults of docs/scaling.md delay any call by over 2 s, and does the backlog after a power loss drain?

[time-breakdown.md](time-breakdown.md) and [docs/scaling.md](../docs/scaling.md) answer the first and the last. This entry is about the second.

## Method

A patched build of `d5e6506f` timed every frame in each queue, every call on both sides, and every proposal. All processes switched variants by the wall clock every 5 to 7 s, and
omitted the first 1.2 s of a period. The data set had 40 million wallets without history, and merchant skew. The patch is not kept.

The 111 machines were the least delayed of 148. Their hosts still took a median of 2 to 12% of a store's CPU time, and 45 to 65% from five to ten stores. A TCP connect took 3.4 ms (p99 38). The
hosts changed more than some variants, so only figures of one round compare. Each is a median in ms, and a cell has one for each round.

## Each pacing point at 80,000 transfers/s

Each row adds to the one above it. From the second on, the budget was fixed, and processes requested timestamps every 7 ms.

| Variant | Transfer | Read | Packets that a store sent in a second | Its idle time, % |
| --- | --- | --- | --- | --- |
| The release's pacing | 45.7, 44.2 | 20.1, 20.5 | 9,900, 9,500 | 34, 35 |
| Reads wait up to 8 ms, not about 15 | 42.7, 40.9 | 16.8, 16.7 | 11,600, 11,700 | 35, 36 |
| Reads leave 0.3 ms after their timestamp | 54.9, 49.8 | 17.1, 14.6 | 12,800, 12,900 | 31, 32 |
| Proposals and Raft frames do not wait | 44.1, 36.7 | 15.4, 14.3 | 14,400, 15,100 | 29, 30 |
| No frame waits, apart from lock resolutions | 40.9, 33.1 | 15.0, 13.7 | 15,100, 15,600 | 30, 30 |

The third row is slower for transfers partly because the exceeded budget lengthened the wait of proposals to 4 ms. **The machines could afford 15,000 packets a second, and the budget held them to 9,500.**

| Also tried | Result |
| --- | --- |
| Stores and clients with 2 threads | A tenth less CPU time, and transfers 5 to 7 ms slower. Clients with 1 thread fell behind. |
| Timestamp requests every 5, 7 or 10 ms | The oracle's round trip falls from 5 to 2.8 ms at 7 ms, and the wait rises as much. A timestamp takes 7 to 9 ms with each. |
| Clients every 10 ms and stores every 5 | Moves 1.5 ms from the transfers to the reads |
| The lazy follower's fallback after 40 ms | No change |

## At 160,000/s and at saturation

| Variant | At 160,000/s: transfer | Read | Packets | 96,000 callers, thousands of transfers/s | Idle time, % |
| --- | --- | --- | --- | --- | --- |
| No frame waits | 83.8, 79.8 | 24.1, 20.9 | 17,200 | | |
| Reads in phase with the timestamps, commits wait up to 3 ms | 73.7, 73.7, 67.9 | 20.2, 22.2, 19.0 | 14,400 | | |
| The release's pacing | 68.6, 62.6 | 22.5, 19.7 | 8,300 | 339, 383, 329 | 21 |
| One interval of 8 ms for all frames | 62.1, 64.9 | 18.3, 18.2 | 9,500 | 291, 353 | 18 |
| One of 16 ms | 73.3, 69.7 | 22.7, 21.2 | 6,600 | 357, 377 | 20 |
| One of 32 ms | | | | 340, 333, bound by the callers | 27 |

So pacing pays from between 80,000 and 160,000/s on, and once it does, a shorter interval for commits gains nothing.

## Design

| Question | Choice | Reason |
| --- | --- | --- |
| Intervals | One for every frame that a caller waits for | As fast as a sixth for commits, and one rule less |
| Lock resolutions | Always wait about 8 ms | Nobody waits for them, and within the budget they would be a sixth of the writes. |
| The budget | Four times as steep, from 22% of idle time | Idle time falls by only 5 points between 9,500 and 15,000 packets, and is 20% at saturation. |
| Proposals | Follow the budget for each CPU, and wait for at most 4 ms | They followed the round trip, which is long whether or not the machine is busy. |
| The 1 ms between writes | Only on a connection that writes more often than every 2 ms | At 8 ms it cost a transfer 3 ms, and saved 3% of the packets. |

| Budget for each idle CPU; reserve | At 80,000/s: transfer | Read | At 160,000/s: transfer | Read |
| --- | --- | --- | --- | --- |
| The release's pacing | 46.7 | 18.1 | 69.2, 69.6, 59.8 | 18.8, 20.7, 17.6 |
| 22,000; 20% | 45.1 | 14.1 | 64.7, 65.5 | 17.5, 18.0 |
| 40,000; 20% | 40.0 | 14.1 | 64.6, 68.5 | 17.3, 19.3 |
| 40,000; 24% | 40.7 | 13.8 | 69.5, 66.2 | 18.3, 17.8 |

The chosen 22% lies between the last two. Two earlier rounds at 80,000/s followed a restart and are omitted. In them, in the rounds at 160,000/s and in a saturated run, calls failed under every variant, because of
[one slow store](bugs/slow-store-excused-by-another.md). The longest interval of 24 ms is therefore an interpolation.

## Not built

| Idea | Estimate |
| --- | --- |
| A budget that follows the queueing delay | The round trip of an attestation was 4.3 ms where no pacing was best, and 5.1 where 8 ms were. Hosts differ by more. |
| Fewer TCP acknowledgements | A quarter of the packets carry no data. Linux acknowledges every second small segment once the reader has emptied the socket, whatever `TCP_QUICKACK` says. Leaving a byte unread would hide the end of a connection. |
| The commit timestamp fetched while the first range replicates | Saves about 7 ms, for two more packets and a lock that counts before it is durable. |

## Wrong guesses

- That the client's two requests waited mostly for the next write. That median was under 2 ms. Two Raft rounds and a timestamp take 26 of the 45 ms.
- That reads in phase with the oracle's replies would be free, since they arrive in batches. A batch has about 40 reads for 60 stores, so it merges little.
