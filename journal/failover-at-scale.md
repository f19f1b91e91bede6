# The waits of a failover at scale

## Problem
On 60 stores with 8,000 ranges at 80,000 transfers/s, the slowest transfer took 5.7 s after a zone was cut off, 3.3 s beside a store that was 60 ms late, and 2.1 s after the oracle leader was killed. The
target is 2 s.

## Method
The wallet mix ran in virtual time, with a log of every election and slow call, and a count of the frames by method. Partitions dropped packets without a reset. Nodes stalled at random, as those hosts do.
The largest run had 60 stores in three zones, 2,000 ranges, 48 clients, 1,000 transfers/s and round trips of 3 ms. It costs about 10 CPU seconds for each virtual second, so most runs had 6 to 18 stores.
The harness is not in the repository.

## The slowest call's path
| Wait | Time | Now |
| --- | --- | --- |
| The client finds the store or the oracle silent | 0.6 s | The same, in parallel with the next row |
| The followers find their leaders silent | 0.7 to 0.8 s | The same. A shorter limit would raise the false suspicions. |
| The election | 10 ms, or 0.2 s for the second voter in turn | The same |
| [A slow voter](bugs/slow-voter-delays-an-election.md) waits for a healthy one | 1 s | 0.2 s |
| [Two stalled survivors split the vote](bugs/late-pre-votes-split-the-vote.md) | 0.4 to 0.6 s for each split | Removed |
| A new oracle leader has its voters confirmed and its bound witnessed | About 9 round trips, mostly in parallel with the ranges' elections | The same |
| A store's first timestamp request [stays on the former leader](bugs/pauses-lengthen-the-next-failover.md), and with it meta's report of the silent stores | 0.6 s more, or up to 4.8 s after earlier pauses | It ends 50 ms after the store learns of the successor. |
| A batch locks its other keys before it finds its range's store silent | A rollback and a second attempt | It finds the leader first. That removed about a third of the surplus prewrites, in one pair of runs. |
| The backlog drains | [Seconds near the peak](#the-backlog) | Open |

With 60 stores, the slowest transfer took 1.39 s before these changes. That run was not repeated.

## The directory
Virtual time has no bandwidth limit, so only the count of frames showed this. Within 0.2 s of the elections, one client at 1,667 transfers/s fetched 779 KiB of routes for 2,000 ranges, and each store
315 KiB. For 48 clients and 40 stores that is 50 MB over the oracle leader's link, and more with 8,000 ranges. Such look-ups are now [paced](bugs/failover-floods-the-directory.md).

## Results
On 60 machines, in one run of a build without the fix of split votes. No call failed. That build also changed the client's limits, the pacing and the deadlines, and the hosts differ, so no change's own gain is known.

| Fault | Slowest transfer before | After |
| --- | --: | --: |
| Power loss on a store | 1.2 s | 1.3 s |
| A store paused | 1.5 s | 1.3 s |
| The oracle leader killed | 2.1 s | 1.5 s |
| A store 60 ms late | 3.3 s | 1.0 s |
| A zone cut off | 5.7 s | **3.0 s** |

The servers' logs of that run were lost, so the zone's 3.0 s are untraced. The median client's slowest read took 1.8 s, which fits a few late elections, and the backlog had drained after 4 s.

In virtual time, with free CPUs and 48 clients, on builds from before the last two fixes. No call failed. Each figure is the slowest transfer of one fault, or of all restarts.

| Fault | Batch, 4 ms | Sequenced, 4 ms | Sequenced, 30 ms |
| --- | --: | --: | --: |
| The hot key's leader is cut off or paused | 1.0 s | 1.0 to 1.3 s | 1.4 s |
| The oracle leader is paused | Not run | 0.9 s | 1.7 s |
| The oracle leader's zone is cut off | 1.1 s | 0.9 to 1.0 s | **2.0 s** |
| The hot key's leader is 60 ms late | 0.8 to 1.5 s | 1.3 s | Not run |
| Graceful restarts | 0.14 s | 0.18 s | 0.6 to **0.9 s** |

A late store delays its hot key until meta's verdict moves its leaders, 2.1 s after the fault. With all of 2,000 transfers/s on one key that commits at its home, the slowest took 1.6 and **2.1 s**. An earlier
verdict was not built: the estimate stays high for 1.2 s after any delay of 0.4 s, so each backlog would cause verdicts.

## The backlog
Real processes on one machine gave no usable figure at 80% of the peak, because the host withheld half of the CPU time. A patched build in virtual time instead charged each key a service time on its store,
with the shedder's counts scaled to match. It had 6 stores, 6 clients, 500 transfers/s on 20,000 wallets and round trips of 4 ms.

| The oracle leader's zone is cut off | Load on the survivors | Slowest transfer | Slowest read |
| --- | --: | --: | --: |
| Batch | 80% | 1.4 s | **2.1 s** |
| Sequenced | 76% | **5.5 s** | 1.5 s |

Each row is one run with every fix above, and no call failed. The slow reads were retries at one store that rejected work. The slow sequenced transfers began up to 2 s after the fault, and spent 3.6 to 4.9 s in requests
to their homes. The stores then did a quarter more work than before, and had not drained the backlog after 7 s. Why the homes kept them that long is not traced.

**Wrong guess:** a first model delayed the requests in the network, where no store notices its queue. Each hop then took 0.35 s, and sequenced transfers took 5 to 6 s. That resembles the 60 machines, but omits the client's limit.

## Not changed
A transfer request that was in flight at a partition can arrive when it heals. Its target then deposes the leader with a log that cannot win, and the range has no leader for 0.4 to 0.6 s.

A slow voter that wins hands the range over at once, and the second election needs its vote again. With every fifth node stalled for over half of the time, the slowest of 12 zone faults therefore still took 2.0 s, against 1.9 s
in 8 faults before the fix of split votes. These runs show no gain from that fix, and only its test does.
