# Appends go at once only to a quorum

## Problem
A transfer between two ranges took 24 Raft messages in virtual time, and 17.9 on 12 stores at 3,000 transfers/s. Each entry went to both
followers, each follower synced and acknowledged it alone, and a commit index update followed within 4 ms. A commit needs one of the two.

## Design
| Question | Options | Choice |
| --- | --- | --- |
| Where to defer | Withhold entries in `Storage.Entries`, or merge Raft's messages | Merge. Raft reads new entries from its unstable log, so the storage cannot withhold them. A deferred message is only a delay of the network, so no rule for restarts changes. |
| Who is eager | For each group, or for each peer | For each peer. A fault that one group finds then moves the role in all, and frames fill. |
| Among equal peers | The lowest id, a symmetric pairing, or the next id on a ring | The ring. With three stores the other two make one store eager for both others, and one for none. |
| When the role moves | When a response is overdue, or when another follower then responds first | The second. Otherwise one late response hands the role to a follower in another region, and a pause of the leader demotes everyone. |
| What "overdue" is | 3 ms, a multiple of the commit latency, or a multiple of the followers' acknowledgement latency | The last. See below. |

A fixed 3 ms sent 0.55 fallback appends for 2.16 entries on 12 saturated stores; three times the acknowledgement latency sends 0.02. The commit
latency cannot serve: with a slow disk on the leader it includes the fallback delay, so the delay would triple with each sample. The round trip of the
heartbeats omits the queue of the follower's event loop, so it only ranks the peers.

## Traps
Each has a test in `lazy_follower_test.go`, which failed in 5 of 5 runs with the bug planted.

| Planted bug | Effect |
| --- | --- |
| No fallback | A dead eager follower or a slow leader's disk delays commits by 20 ms |
| No demotion | Every commit waits 3 ms until the peer counts as unreachable |
| The leader's own sync latency is ignored | Every commit waits 3 ms for as long as its disk is slow |
| A fixed fallback delay | Round trips of 4 ms make every follower eager |
| The deferred append follows the step-down | The follower trusts the former leader again |
| No flush for a split or a membership change | The lazy follower lacks the new group when it campaigns; the change waits |
| No campaign on a pre-vote with a shorter log | The lazy follower campaigns first in half of the groups and loses, which delays their failover by 0.2 s or more |

The last was not foreseen: before, both followers nearly always had the same log.

## Results
One build with switches, alternating on one cluster of 8 vCPUs of a busy machine, 400,000 wallets, merchant skew, 2 s for each run. "Before" has
neither eager followers nor [deferred resolutions](deferred-resolutions.md). These runs precede the rule for single callers below.

| 12 stores, saturated | Transfers/s, in thousands | Server CPU, us | Raft messages | Socket writes | Syncs |
| --- | --- | --- | --- | --- | --- |
| Before | 11.7, 10.5, 11.0, 11.4, 10.9 | 576 | 7.6 | 10.3 | 0.88 |
| Both | 11.5, 11.7, 11.6, 11.7, 11.5 | 531 | 3.9 | 8.9 | 0.90 |
| And at most one sync each millisecond | 12.1, 11.3, 11.7, 11.7, 11.6 | 531 | 3.8 | 8.7 | 0.50 |

The guess that syncs would fall with the messages was wrong: a saturated store syncs continuously. In two earlier series a fixed interval of 1 ms
lowered the CPU from 532 to 454 us and from 485 to 449 us, so its gain is between nothing and 15%. Pacing the event loops as well raised the median
from 26 to 29 ms for no throughput. With 200 ranges on 3 stores, the messages fell from 9.5 to 5.5 and the CPU from 310 to 289 us.

## Single callers
A single caller's median was 1.24 ms with a lazy follower, and 1.10 ms with all followers eager. Its reads slowed by the same ratio, so the cause may be
vCPUs that sleep more deeply, and not only the wait for the slower of two syncs. A loop with at most two entries in flight therefore sends to every follower.
Where syncs are a negligible part of a commit, as on a slow network, it still defers. [Contended keys](side-workloads.md) later raised the limit to 12 entries on a node.
