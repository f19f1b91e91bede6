# Confirming the oracle's term, and limiting its request rate

Figures in virtual time are exact. The others come from 16 cores of a machine with a load average of 50 to 140, so
rates are lower bounds and tail latencies are mostly the operating system's run queue.

## Problem

The leader confirmed its term before it replied, so a timestamp took two round trips. A read needs one timestamp and a
transfer one or two. Separately, the leader's cost follows requests: 1,100 busy callers at a 3.5 ms round trip would
send about 600,000 a second, and a request with its reply costs about 80 us on a virtual machine.

## Is an attestation before the allocation enough?

The caller sends the request and the attestation requests together, so a follower may answer before the leader
allocates, and a new leader may be elected between the two. That is safe. Let the batch leave the queue at t0. The
leader of term T and the followers form a quorum, and each was at a term of at most T at some time after t0. Terms only
rise, so no later leader had been elected at t0. Every timestamp that any caller had received by t0 is thus of term T,
where the counter is monotonic, or of an earlier term, below the stored bound. A timestamp that a new leader issues after
t0 may be higher and arrive sooner, but those two calls overlap. Percolator needs no more: a reader that missed a lock
had its timestamp before the writer requested the commit timestamp.

Two things that the leader's own confirmation gets for free had to be added:

- **Membership.** The leader skips its confirmation only if the request names its current directive, and its applied
  voters are still those of that directive. Otherwise it confirms as before and attaches the new directive. No request
  fails because of a change, and the first request of a caller needs no special case.
- **Old disks.** The leader drops the frames of a member that restarted behind its recorded position. A caller has no
  such record, so a rolled-back member that had forgotten a vote could have attested to it. The directive names the
  nonce of the incarnation that the leader accepts, and a follower attests only with that nonce and replica id.

The first idea for the test, a plain partition, cannot be relied on: the leader steps down at about the time of the
election. `TestTS1CallersDiscardTimestampsOfADeposedLeader` instead delays the followers' frames by up to 1.25 s before it
drops the leader's, and requires that the old leader replied after its successor. It fails when the quorum check is removed.

## Comparison

At a 3.5 ms round trip, in virtual time, with two callers. Frames are those sent or received in a second, Raft included.
`go test ./test/oracle -run Adaptive -v`:

| Members | Load | Confirmed by | p50 | p99 | Frames: each caller | Leader | All followers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 1 loop | leader | 7.0 ms | 8.9 ms | 120 | 584 | 368 |
| 3 | 1 loop | caller | 3.5 ms | 3.5 ms | 306 | 414 | 448 |
| 3 | 30 loops | leader | 8.5 ms | 10.1 ms | 1,055 | 3,920 | 1,828 |
| 3 | 30 loops | caller | 4.4 ms | 5.2 ms | 2,302 | 2,402 | 2,430 |
| 5 | 30 loops | leader | 8.5 ms | 10.3 ms | 1,052 | 5,626 | 3,780 |
| 5 | 30 loops | caller | 4.4 ms | 5.2 ms | 3,448 | 2,476 | 5,044 |

CPU was not measured at this round trip. At 40 us a frame, a busy caller pays 14% of a core instead of 4% with five
members. A caller that asks followers sends every half round trip, not every quarter, or it would pay twice that.

On loopback, with three meta processes, three alternating runs. CPU is for one request, and meta's is the sum of all
members, their idle work included. `go test ./test/oracle -run xxx -bench Confirmation -perkv $PWD/perkv`:

| Load | Confirmed by | p50, us | Caller CPU, us | Meta CPU, us |
| --- | --- | --- | --- | --- |
| 240 requests/s | leader | 430, 363, 434 | 406, 332, 396 | 769, 704, 849 |
| 240 requests/s | caller | 405, 367, 389 | 423, 401, 459 | 510, 473, 545 |
| 240 requests/s | adaptive | 387, 324, 345 | 403, 414, 398 | 489, 470, 466 |
| 4 callers, closed loop | leader | 548, 508, 502 | 70, 69, 69 | 127, 127, 127 |
| 4 callers, closed loop | caller | 473, 427, 396 | 90, 98, 84 | 114, 123, 104 |
| 4 callers, closed loop | adaptive | 492, 582, 483 | 63, 79, 66 | 116, 149, 122 |

The guess was that caller confirmation would lose clearly on loopback. With four callers it does not: it is about 0.1 ms
faster, costs the caller 22 us more and meta 14 us less. The leader shares a confirmation among all requests in a round
trip, so its advantage grows with the number of callers. The default is adaptive: the caller confirms, except when it
is busy on a network under 0.5 ms, where client CPU is the scarcer resource. The test is the lowest recent round trip,
because the average on a loaded machine is queueing. `metaclient.SetConfirmation` keeps both fixed designs.

## Round trips at light load

`TestLightLoadRoundTrips` counts 1 for a timestamp, 3 for a read and 8 for an interactive transfer. A batch took 7, and 8
after a pause of 700 ms, against a target of 6:

| Cause | Change | Gain |
| --- | --- | --- |
| The home's prefetched start timestamps were older than 50 ms or than the versions read | An idle store requests new ones while it reserves the keys | 1 |
| The client's prefetched ids expired after 50 ms, a limit meant for start timestamps | Ids last 1 s | 1 |

A client that has been idle for over a second still pays a round trip for the id.

## Pacing and relays

A switch at a threshold was rejected on paper. Once callers use relays the leader no longer sees the demand, so it would
oscillate; and at 60 stores a relay adds two round trips where 3 ms of pacing suffices. The leader instead moves through
levels ordered by the latency that they add, with its own request rate as the only input: an interval up to 4 ms, then
sixteenths of the callers sent to relays, then an interval up to 16 ms.

Virtual time, 3.5 ms round trip, five members, 1.1 busy callers and a limit of 40 requests/s for each store.
`go test ./test/oracle -run AtScale -v -store-count 256`:

| Stores | Calls/s | Leader: requests/s, frames/s | Frames/s of all followers | Of each caller | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 64 | 20,200 | 2,026, 4,800 | 8,600 | 390 | 10.8 ms | 14.8 ms |
| 256 | 81,100 | 8,100, 18,400 | 33,000 | 392 | 10.8 ms | 14.8 ms |
| 1,000, extrapolated | 317,000 | 32,000, 72,000 | 129,000 | 392 | | |

The rate had settled in the first measurement, 2 s after the load began. At 40 us a frame, 1,000 stores take 2.9 cores
of the leader, and at most 2.6 of a follower. A relay handles about 5,000 frames/s, 20% of a core: more relays would
lower that and raise either the leader's rate or the interval.

With one relay for each caller, chosen by rendezvous hashing, eight relays received 1,152 to 2,715 requests/s. With four
used in turn they received 1,532 to 1,870; 32 relays received 991 to 2,408.

## Capacity

`GOMAXPROCS=8 go test ./internal/meta -run xxx -bench Oracle -benchtime 2s`, real TCP, 100 timestamps a request, confirmed
by the leader, three runs. The members and the callers share a process. In the loaded rows 1,000 simulated stores, each
on its own connection, send 4,000 heartbeats, 60,000 range reports and up to 20,000 look-ups a second for 150,000 ranges.

| Connections x in flight | Directory | Thousand requests/s | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 1 x 1 | empty | 15, 13, 15 | 0.042, 0.042, 0.042 | 0.38, 0.40, 0.43 |
| 1 x 1 | loaded | 5.6, 4.2, 6.3 | 0.047, 0.045, 0.056 | 2.4, 5.0, 1.8 |
| 100 x 1 | empty | 40, 52, 49 | 2.1, 1.6, 1.7 | 10, 7.7, 8.3 |
| 100 x 1 | loaded | 29, 26, 84 | 2.4, 2.5, 1.0 | 20, 24, 3.3 |
| 100 x 8 | empty | 239, 189, 286 | 2.9, 3.5, 2.5 | 11, 16, 8.2 |
| 100 x 8 | loaded | 153, 183, 356 | 4.0, 3.5, 2.0 | 21, 17, 5.5 |

100 x 8 gives 15 to 36 million timestamps/s in every run, and 200,000 requests/s in three of six. The machine's load fell
during the last run. An unaffected p99 is **not** shown: on one connection it rose 4 to 13 times. Timestamps share no
lock with the directory, and the process and the stores together used 1.5 cores, but the garbage collector's
stop-the-world phases took 9 to 29 ms because their threads were descheduled. This needs a quiet machine. With the
simulated stores in the members' process, p99 on one connection was 9 to 105 ms. Go has no priorities, so a meta leader
that is short of CPU delays timestamps behind directory work; look-ups at followers would be the next design to try.

On a virtual machine of 8 vCPUs that ran nothing else, the p99 is still affected. In ms, three runs:

| Connections x in flight | Empty | Loaded | Loaded, with cheaper reports and the server's heap policy | The same, simulated stores on 2 other vCPUs |
| --- | --- | --- | --- | --- |
| 1 x 1 | 0.35, 0.41, 0.55 | 1.4, 1.6, 1.7 | 1.0, 1.3, 1.5 | 0.57, 0.71, 1.3 |
| 100 x 1 | 1.6, 1.8, 2.0 | 4.6, 6.3, 7.6 | 4.6, 5.0, 5.2 | 3.2, 4.3, 5.0 |
| 100 x 8 | 3.3, 3.4, 3.7 | 7.8, 9.5, 10.3 | 7.6, 7.9, 8.3 | 6.3, 6.5, 7.6 |

The median of one caller is unchanged (0.17 to 0.21 ms). A report that changes only the size or the load no longer clones
the descriptor or recounts the range; reports had been 15% of the CPU time and 36% of the allocations. The two changes were not
measured apart. What remains is competition for CPUs with the system calls of 24,000 requests a second, and with a planner
that never finishes in this benchmark, because its actions fail.

## Idle replicas

A store process with 10,000 idle replicas and an advancing safe point used 6.2% of a core, and 4.7% a minute later. The
Raft loops were asleep; about a third of the profile was periodic scans of all replicas (statistics, lock sweep, load,
GC), which miss the cache on every visit. Each scan now pauses for at least 200 us per replica, 2 s here. Result: 3.2 to
4.0% on the same data, and 3.0 and 3.6% in `go test ./test/oracle -run xxx -bench IdleStore -perkv $PWD/perkv`.

## A busy caller with many waiters
At 30,000 transfers/s on 32 vCPUs, one request of the load generator serves about 60 calls, so the extra packets cost each
of them little. With caller confirmation from 16 waiters on, the read p50 was 2.19, 1.95 and 2.13 ms against 2.71, 2.32 and
2.65, for 4 to 7 µs more client CPU per transfer. The p99 did not change clearly (7.9, 5.1, 6.1 against 6.6, 4.7, 6.4 ms),
nor did the closed loop on 12 + 4 vCPUs (32,117, 43,531, 50,625 against 38,201, 47,249, 46,769 transfers/s; the first run
was disturbed by the host). It is the default.
