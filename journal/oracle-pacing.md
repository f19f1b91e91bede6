# The queue in front of the oracle

## Problem
On 60 stores and 48 client machines, with a round trip of 2 ms, a timestamp took 14 ms at 8,000 transfers/s and 23 ms at 80,000 (medians, `801dc0e`).
The meta leader was over half idle, so the first suspects were its rate limit and the relays. Neither was active: no store relayed a request.

The leader received 12,000 to 18,000 requests/s at every load, and the thread that forwards its machine's packets was 71 to 84% busy, beside up to 35% of
steal. Each member that became the leader was marked as slow soon afterwards, 10 to 22 ms late. So the round trip itself was 11 to 17 ms. A caller sent a request every half
round trip, which is a window of two. If a machine forwards one request of each caller in a time T, that window makes the round trip 2 T, and a call
waits another T/2. With 108 callers and 12,000 requests/s that is 22.5 ms.

## Options
| Option | Latency | Result |
| --- | --- | --- |
| A lower `--max-oracle-request-rate` | | Rejected. The capacity is that of the network path, which the leader cannot know. It varied by half between runs. |
| One request in flight | 1.5 T | Rejected on paper: the queue remains. |
| An interval that follows the caller's round trip above its lowest | | Rejected on paper. A loaded store's own machine adds 3 to 6 ms, which a longer interval does not remove. |
| **An interval that follows the leader's delay behind the followers** | A round trip + about 0.7 T | Chosen. It needs no new message. |
| Followers as relays, whose own term is the attestation | 2 round trips + T/4 | Not built. With a round trip of 3 to 5 ms and T of 9 ms it is no faster. |
| Stores as relays, on the packets of reads | 2 round trips + 0.4 T | Not built, for the same reason. |

Each reply moves the interval by a sixteenth, up if the leader's delay exceeds a share of the interval and down otherwise. It thus follows the median, and a stall of the
leader's host does not lengthen it. In virtual time, with a round trip of 3.5 ms and T of 9 ms (`TestCallersDrainTheQueueAtTheLeader`):

| Interval | p50, ms | p99, ms |
| --- | --- | --- |
| Half a round trip, as before | 22.4 | 29.1 |
| 2 times the delay | 13.8 | 24.3 |
| 4 times | 11.5 | 19.4 |
| 8 times | 10.0 | 16.5 |

## On 60 stores
The variants alternated every 1.5 s in one run at each rate, three or four times each, under uniform skew. The medians are the clients', in ms.

| Interval | 8,000 transfers/s: requests/s | Timestamp | Leader, follower | 64,000 transfers/s: requests/s | Timestamp | Leader, follower |
| --- | --- | --- | --- | --- | --- | --- |
| Half a round trip, as before | 13,962 | 14.5 | 10.4, 3.9 | 17,984 | 12.5 | 8.4, 4.8 |
| 4 times the delay | 8,198 | 15.7 | 9.2, 3.8 | 15,003 | 12.5 | 7.6, 4.7 |
| **8 times the delay** | 7,171 | 13.8 | 7.4, 3.7 | 15,732 | 11.9 | 6.4, 4.7 |
| Always 6.5 ms | 12,692 | 14.3 | 9.8, 5.2 | 14,139 | 11.2 | 6.0, 4.9 |
| Always 9 ms | 9,980 | 13.1 | 7.2, 4.4 | 10,541 | 11.3 | 4.7, 3.8 |
| Always 13 ms | 7,363 | 14.2 | 6.3, 3.2 | 7,308 | 13.3 | 4.5, 3.1 |
| Always 9 ms, confirmed by the leader | 9,798 | 26.7 | 21.6 | 10,230 | 19.9 | 14.2 |

The rule saves 13 to 49% of the packets and 5% of the latency, far less than in virtual time. The model has a fixed capacity, whereas the leader's round trip rose
gradually with the rate. The 23 ms, on a host with 35% of steal, did not recur, so that case is unmeasured. **No interval reaches 1.5 round trips:** what a longer one removes
from the round trip it adds to the wait, and the sum is flat at 11 to 13 ms. A hop between the meta members cost 9 to 14 ms under the leader's confirmation, which speaks against
relays too. Only a machine that forwards more packets, or fewer client processes, shortens it.

The leader's own rate limit now lengthens the interval to 8 ms, not 4, before it uses relays. A relayed call waits for two intervals and another round trip, so
that order never has the higher maximum. This was not measured.
