# Recovery that cannot feed itself

## Problem

Three faults showed on real processes. With 20,000 ranges on 3 stores, a store's return failed writes and exceeded the memory limit. With 201 stores on
6 cores, a zone's return or a restart of all stopped commits. After a graceful stop of all, two ranges of 297 waited for an absent store.

All figures are single runs on cores that other work shared, so only large differences mean anything.

## Many ranges

Each leader sent a heartbeat on every tick until its follower had confirmed the log. That is 200,000 messages a second for a store that is still
replaying. Its inbox took 44 MB, the collector took most of its CPU time, and it had led no range after 14 s.

| Change, each on top of the last | Failed writes | Resident memory of the returning store, limit 256 MiB |
| --- | --- | --- |
| None | 265 | 387 MiB |
| Windows for heartbeats, campaigns and leader queries (`multiraft/pacing.go`) | 0 | 274 MiB |
| The goroutine of a deferred range counts toward its memory share | 0 | 243 MiB, the peak of all stores in a similar workload |

The windows also shortened the longest write after the kill from 3.4 to 0.7 s. A backoff for each group was not built: it bounds no total, since the first
round alone has a message for each group. The 20,000 idle replicas take 150 MiB of heap, so little of that limit is left.

**Open.** With a limit of 4 GiB and 300 transfers/s, a graceful stop and a return fail no call, but delayed one by 4.1 and 6.6 s on shared cores, and the store was
healthy after 19 to 20 s. Before, about 12,500 calls failed, and it took 54 s. A kill and a return delayed one by 2.2 s.

## Many stores

| Cause | Change |
| --- | --- |
| When a store stopped watching a peer, it stopped its heartbeats at once. The peer, still subscribed, fenced it and reported a broken link. Meta told that peer to watch, and so on without end. | Heartbeats outlast the need by one subscription. |
| A restarted store queried every store at once, and all of them 5 times a second while a replica was suspended. | Unrelated peers are queried at a rate that does not depend on the cluster's size. A peer that becomes related is queried at once. |
| Each of those queries left a connection, or a redial loop. | `Peer.ReleaseConnection`. |
| Each response shortened the pending list, which is a meta command. | Changes that concern only unmonitored peers are batched. |
| Stores searched for the meta leader every 20 ms. | After 2 s of failures the rate falls with the cluster's size. |
| Meta scanned all fences for each update. | A binary search in each record. |

Querying only the stores that share a range, by meta's directory and the disk, was rejected: the directory lags, and an old disk does not list the peers
that it got later. A delayed query is the same as a slow link, which the rules already cover. For the same reason the comparison with an absent store does
not end when no range lists it. Only the report in `status` ends.

The table has the time until every range served, with 201 stores, 603 ranges and 50 transfers/s. The idle stores use 3 to 3.5 cores.

| Build and cores | A zone returns | All restart after SIGKILL | All but a store and a member, after SIGTERM | Sockets of an idle store |
| --- | --- | --- | --- | --- |
| Before, 6 shared cores | No commit for 26 s | Not within the 35 s that it ran | 2 ranges wait, with 99 stores | 107, and 213 after the zone's return |
| Without the last retry and first-query changes, 6 shared cores | No commit for 6 s | 31 s | 7.3 s | 57, and 64 |
| The same, 6 idle cores | No commit for 10 s | 49 s | 6.2 s | 44, and 57 |
| Now, 8 idle cores | No failed call | 13 s | 3.5 s | 42, and 70 |
| Now, 6 idle cores | No failed call, the longest 3.4 s | Not within 70 s | Not run | 44 |
| Now, 6 cores at a load average of 150 to 400 | Not run | Not within 4 minutes | Not run | 43 |

## Saturated cores

Once the cores are saturated, the meta leader gets the same share of them as each store, and needs ten times that. 201 stores that restarted on 3 cores showed what kept them saturated.

| Profile or log | Change |
| --- | --- |
| 46% of the stores' CPU time was the comparison of logs. Each response evaluated every peer against every group, with an allocation for each. | The evaluation is skipped while no group has five voters. |
| Stores that waited for meta kept querying each other, since each was still recovering. | Unrelated peers are queried one in 40 ms, after the start, and less often while timers fire late. In a large cluster, a query waits ten times the last one's round trip. |
| Meta spent 40% of its time on connections: the stores dropped 4,300 in 40 s. | A caller waits twice as long as two recent late responses took, and then uses no proxy (`transport/silence.go`). |
| The members found each other silent every few seconds. | A peer's silence limit follows its round trips. |
| Probes and heartbeats were sent whether or not meta kept up. Before its registration, a store did not know the cluster's size. | One probe is in flight to each member. Heartbeats pause for four round trips. `GetCluster` has the store count. |

One late response extends nothing, and neither does a failed dial, so a pause or a partition does not delay the next failover. A client waits at most 1.2 s. Keeping the connection
while failing its calls was not built: a server that is always a second late would then complete none.

| Build | Cores for the restart, and the share that idle stores use | Every range serves after |
| --- | --- | --- |
| Before | 3, 87% | Not within 70 s |
| Without the pacing of heartbeats and the rule on proxies | 4, 78% | 38 s |
| All changes | 5, 68% | 6.6 s |
| All changes, three restarts in a row | 6, about 55% | 8.5, 8.4 and 8.0 s |

On those 6 cores, the loss and return of the oracle leader's zone failed no call, and the longest took 1.3 and 0.7 s.

**Wrong guess.** The dropped connections were taken for the whole cause. With only the longer silence limits and the cheaper evaluation, the stores still spent half of their time on queries.
That run had 3 cores for stores that idle on 3.8, so it could not have recovered anyway. Idle CPU time, mostly the heartbeats between stores, is now the bound.

The longest call around a graceful stop with 20,000 ranges did not repeat: on 3 shared cores it was 1.1 s without these changes and 0.6 s with them, in one run each.

## Six meta members

Timestamps from one client process, on 8 idle cores over loopback, in three alternating runs of 2 s. Each caller pauses 1 ms between calls.

| Members, callers | p50, ms | p99, ms | Leader, millicores | All members |
| --- | --- | --- | --- | --- |
| 3, 1 | 0.24 to 0.36 | 0.38 to 1.2 | 140 to 152 | 232 to 256 |
| 6, 1 | 0.26 to 0.44 | 0.44 to 1.5 | 185 to 196 | 463 to 494 |
| 3, 64 | 0.35 to 0.52 | 0.58 to 1.7 | 166 to 171 | 297 to 305 |
| 6, 64 | 0.40 to 0.69 | 0.87 to 2.1 | 205 to 213 | 567 to 585 |

Six members add 0.02 to 0.23 ms to the median, and spare the waits after a failure beside a lost zone, so the manual recommends them. They were not measured at the peak rate.

## The stop record

A store had fenced a peer that stopped before it, and meta stopped between that update and its response. The record's version was then one above the
stop record's, which looked like a later start.

**Wrong guess.** The first fix accepted that version if meta's recorded position had the stop record's incarnation. But the first update of a start
precedes its incarnation, so an old image passed too. `TestOldImageOfAGracefulStopDoesNotVote` failed in 60 of 60 runs. The record now has the nonce of
the started process that wrote it, from the finalization on. Two updates at each start would also work, but add a meta command to every restart.

## Tests

| Test | Without its change |
| --- | --- |
| `TestReturnedNodeThatDoesNotRespondGetsBoundedHeartbeats` | 19,456 heartbeats for a bound of 3,712, in 10 of 10 runs |
| `TestCampaignsWithoutResponsesAreBounded` | 7,509 pre-votes for a bound of 3,072, in 10 of 10 |
| `TestSuspendedReplicaPollsAnUnrelatedPeerSlowly` | About 130 frames for a bound of 20, in 10 of 10 |
| `TestFormerlyWatchedPeerDoesNotFindItsWatcherUnreachable`, `TestUnrelatedPeerIsQueriedAtOnceWhenItGetsAGroup`, `TestReleasedPeerDialsOnlyForItsNextCall` | Fail in 10 of 10 |
| `TestCallersKeepTheirConnectionsToAStarvedMeta` | 225 to 333 dropped connections for a bound of 120, in 10 of 10. With the change, 2 to 42. |
| `TestMembersWithLongRoundTripsTolerateALongerSilence` | Fails in 10 of 10 |
| `TestGracefulStopDuringAFenceUpdateNeedsNoAbsentStore`, `TestStatusReportsAWaitOnlyWhileARangeListsTheAbsentStore` | Fail in 3 of 3 |

`TestGracefulStopDuringAFenceUpdateNeedsNoAbsentStore` first stopped the members one after another, and failed in 2 of 100 runs with
[a known wait](bugs/returning-store-is-no-witness.md): the last leader had dropped the stopped store from its three witnesses. It now stops them together.

The simulation has too few stores to reach the slow queries or the batched updates. Only the tests above and the runs on real processes do.
