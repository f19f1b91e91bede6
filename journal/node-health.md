# One model of node health

## Problem

One store of three whose packets were 60 ms late took the transfers' p99 from 15 to 559 ms, and kept its leaders. `status` listed nothing. Three rules
existed, and none covered it:

| Rule | Why it failed |
| --- | --- |
| A penalty from each store's own replication latency | It needed five stores with leaders, grew for 30 s, and only weighted the balance. A store without leaders had no measurement, so it attracted them again. |
| The oracle's median round trip to five stores | It covered only the meta leader, and reported nothing. |
| A sync of over 400 ms | It is a failure detector, and stays one: it works without meta. |

## Measurements

| Option | Outcome |
| --- | --- |
| The latency of appends or confirmations | Rejected. It needs traffic, which a store loses with its leaders, and it includes any deliberate delay of appends. |
| A ping of its own | Rejected. It doubles the idle messages. |
| Timestamps that the heartbeats echo, with their hold time | Chosen. No new message or method, so no feature gate, and ten samples a second for each peer. |

A heartbeat echoes the oldest timestamp that it has not echoed. A pause then yields one long sample and not ten, so one stall is no verdict, while a
process that is stopped for 180 of every 200 ms has nothing but long samples. The 75th percentile of 12 samples follows a delay in 0.4 s. It misses loss, which
delays one packet in twenty by a retransmission timeout, so the estimate adds the mean of the tail if that recurs in five of six blocks of 25 samples. A 95th
percentile over 20 s was the first design for loss; it would have kept a node slow for 20 s after a delay of one second.

The ticks can synchronize with the 100 ms period of a CPU quota, and then every heartbeat finds the process running. Each node therefore also measures one timer
a tick, at a random phase.

## Decision

A round trip is symmetric, so the slow node sees the same delay as its peers. What identifies it is that each peer sees the delay on only one of its links. An
observer therefore compares its links with each other, and a majority of the observers must agree. That one rule covers a slow or lying observer, a uniform
load and a single slow link. For meta the probed stores are the observers, so the same function decides for both roles.

A distant zone of one store looks exactly like a slow store, except that it always has. The baseline of a pair of zones is therefore the lower quartile of the
links' own minima. A baseline for each link would have accepted a store that is slow from its start.

Meta decides, because only it sees all observers. It publishes the nodes to avoid in the heartbeat responses, and a slow store then yields all of its groups at
once. Through the planner alone it would take one round trip to the slow store for each 64 leaders. The other members copy that list, so a failover of meta
returns no leader to a slow store.

## A busy store

A store that is late because of its own load is cured by an eviction, and the next store becomes late. In the script `internal/health/testdata/oscillation`:

| Rule | Moves of the hot range in an hour |
| --- | --- |
| A hold that doubles with each relapse | 12 |
| Also tolerate a delay that has followed the leaders | 2 |

Before either rule applies, a node that uses most of its CPUs, or more than its peers, is busy and not slow. A starved node uses less than its peers.

## The zone of a meta member

A member registered only when it joined, and nothing used its zone before. Three members that had kept the example's `zone-a` were then listed as a problem
that no restart could end, and a distant member could not be given the zone that keeps it from counting as slow. The leader now compares each record with the
member's own description in the health probes, and repeats the registration command, which the previous release also applies.

## Results

Real processes at 500 transfers/s, behind a proxy that injects the delay. The three clusters ran at the same time on separate cores of an idle 32-core machine, and
shared its disk. Each fault lasted 12 s. A cell has the median of each second's p99 in ms, before the fault and from 5 s into it, for three runs. The target is a
ratio of 1.25, and the runs that miss it are bold.

| Fault | 3 stores | 6 stores | 24 stores |
| --- | --- | --- | --- |
| A store is 60 ms late | 20/18, 8/10, 7/8 | 14/17, 9/9, 8/8 | 41/36, 51/52, 51/45 |
| A store is stopped for 180 of every 200 ms | 15/17, **8/13**, **7/11** | 15/14, 8/8, 7/8 | 23/15, **18/38**, 13/10 |
| The oracle leader is late | 14/13, 8/8, 7/8 | 13/14, 8/9, 8/9 | 13/15, 12/10, 10/9 |
| The oracle leader is stopped likewise | **10/13**, 7/8, 7/8 | 12/12, 8/8, 9/8 | 13/13, 9/11, 9/9 |
| The client alone cannot reach a store | **11/14**, **7/14**, **7/12** | **9/15**, **8/14**, **7/10** | 15/14, **10/14**, 9/10 |

The p99 is high for 3 to 4 s in each run. [The misses](bugs/two-partial-faults-raise-the-p99.md) remain. With three stores, a stopped one leaves no second follower to cover a late sync, which may
explain those. The last fault makes no node slow: the client's calls take an extra hop through another node.

Saturated clusters of 3 and 6 stores on three shared cores had no verdict in 100 s each, under uniform, merchant and single skew.

## Jitter

On separate machines, stores with a normal median and tails of 20 to 80 ms set the p99, and the rules above rarely marked them. The 75th percentile ignores
stalls that take a tenth of the time, and the estimate for loss must exceed 5 ms.

| Question | Choice |
| --- | --- |
| The signal | The mean excess of a link's round trips over their median. The guest's steal time would miss the host's network, and exists only on some hypervisors. |
| One incident | The two worst of six blocks are omitted, so a failover's backlog moves no leader. The price is a reaction time of 10 to 20 s. |
| How many | A fifth of the stores, the worst first, since the others take their load. |
| Reporting | `status` shows the cause, but lists no problem, and no alert fires: on shared hosts some store always has it. |
| A share of the leaders that follows the jitter, hot ranges first | Not built. A hot leader's own load raises its jitter, and the noisy hosts change every minute, so hot ranges would keep moving. |

In virtual time, with 12 stores, a round trip of 4 ms and 800 transfers/s, every node stalled for 2 to 22 ms three times a second, and the noisy ones for 20 to
80 ms twice a second. The cells have the median of each second's p99 in ms, from one run each.

| Noisy nodes | Transfers before | After | Reads before | After |
| --- | --: | --: | --: | --: |
| None | | 46 | | 29 |
| Two stores | 77 | 46 | 43 | 31 |
| Two stores and the oracle leader | 98 | 47 | 69 | 32 |

A late attestation now asks the other follower, instead of waiting for three times the latency and repeating the read. With both changes the second row was 47 and 31 ms,
so that run shows no gain of its own: the verdicts had already removed the noisy followers.

On 60 machines with a median steal of 14%, the rule took the leaders from four of the six stores that lost 45% or more at 80,000 transfers/s, but left them on three of five
that lost 46 to 61% at 40,000. In two later runs it had taken them from six of six and from two of four that lost 47% or more, and the oracle was on the member with the least steal. All
these runs precede the last two corrections below. There is no run without the rule on the same hosts.

**Wrong guesses.**
- That a slow host inflates a store's CPU time, and so makes it look busy. Such stores used 0.9 times the median, so the usual test for a busy node applies.
- That jitter alone finds the worst hosts. One that loses half of its time delays most round trips, which raises the median, yet stays below the limit for `network`. The
  rise of the median now counts too, on a link that has jitter.
- That five stores are five observers of a meta member. They were probed at the same instant, and so saw the same stalls. With equal noise on all nodes, a member had a
  verdict about twice a minute. The probes now have their own phases, and the oracle moves only once a small excess has lasted 3 s beyond its verdict.

## An overloaded store

On 60 machines at saturation, one store led 222 ranges against a mean of 133, because slow peers had yielded theirs. It rejected 100,000 requests a second, and the cluster
committed 115,000 transfers/s while the median store had CPU to spare. Rejected requests count as no load, so the balance did not relieve it. Every client also lowered its limit
for those rejections, and repeated each rejected read ten times.

A store now reports whether it is congested or rejects, and its share of the leaders falls while few stores do. Rejections by a minority of the stores set no limit, and their
retries wait 50 to 100 ms. The next run reached 264,000 transfers/s without an error. It had quieter hosts and changes to pacing and hot keys too, so this change's own gain is
unknown. In virtual time, a forced report took a store from 40 leaders to 14.
