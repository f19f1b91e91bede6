# Timestamp oracle, safe points and the meta group

Figures are from a 32-core machine that other jobs kept at a load average of about 29, so they are lower bounds. The
three members and the clients shared one process and used loopback TCP and the real disk.

## Problem

Timestamps must increase in real-time order through failovers and clock jumps, stay close to the wall clock (reports
are taken "as of" a time), and cost little. GC and holds need elapsed time, which no single process can measure across
failovers.

## The stored bound

| Rule for the next bound | Result |
| --- | --- |
| Last timestamp + 3 s | Rejected on paper: a new leader starts at the bound, so each failover would add up to 3 s for good |
| max(wall clock + 3 s, last timestamp + 100 ms) | Chosen. After 1,000 failovers 150 ms apart the lead is at most 3 s |

100 ms of timestamp space is 26 million timestamps, 2.6 s at the target rate, so the small margin suffices while the
wall clock is behind. The bound is written about once a second, a second or more before it is needed; only the first
requests of a term and those after a forward jump wait for the log.

A request takes one short lock, then calls `ConfirmLeadership`, whose callback sends the reply. Allocating before the
confirmation is safe: the timestamp is below a bound that this term committed, and the confirmation proves that no
later term had served when the request arrived. The oracle does not batch confirmations, because the Raft host does.

`go test ./internal/meta -run xxx -bench Oracle`, 100 timestamps a request:

| Connections x requests in flight | Directory | Requests/s | Timestamps/s | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 1 x 1 | empty | 8,300 | 0.8 M | 0.10 ms | 0.52 ms |
| 100 x 1 | empty | 92,000 | 9.2 M | 0.93 ms | 3.3 ms |
| 100 x 8 | empty | 547,000 | 55 M | 1.1 ms | 6.6 ms |
| 1 x 1 | 150,000 ranges | 7,700 | 0.8 M | 0.12 ms | 0.40 ms |
| 100 x 1 | 150,000 ranges | 69,000 | 6.9 M | 0.98 ms | 8.2 ms |
| 100 x 8 | 150,000 ranges | 560,000 | 56 M | 1.2 ms | 5.7 ms |

With 150,000 ranges, 1,000 stores sent 60,000 range reports a second and the planner ran. An earlier run at a load
average of 55 gave 45,000 and 71,000 requests/s for 100 x 1. That row is bound by latency: its profile is system calls
(31%) and the scheduler (34%), and the oracle is not among the top entries. The p99 differences between the two halves
have both signs; they need a quiet machine to mean anything.

The replicated state is immutable and published through an atomic pointer. With a mutex, a status request could stall
the event loop, and with it the bound.

## Elapsed time: a replicated uptime

| Option | Flaw |
| --- | --- |
| Wall clock | A jump forward expires holds and lets GC take snapshots in use |
| Leader-local timers, restarted by a failover | If failovers are more frequent than the TTL, holds never expire and GC never runs |
| Each member times from its own apply | The same flaw when members restart more often than a long TTL |
| Uptime in the replicated state | Chosen |

The leader proposes a tick every 200 ms. It carries the uptime, a timestamp that is already issued, the log positions
that advanced, and the stores that are down. A new leader continues from the last tick, so time without a leader does
not count and every error is on the safe side. One step adds at most 1 s, so a paused single member expires nothing.
Hold expiry, the samples and the start of a GC round are computed when the tick is applied, which makes the check
against holds atomic. Store silence uses the same clock: a failover neither makes a live store look down nor restarts
the repair delay of a dead one.

## Bootstrap

`Init` needs agreement before any Raft group exists. All listed members must answer and be empty; the one with the
lowest address stores the genesis at most once, which decides races. The others find their registration token in it
when they next probe. A wiped member has a new token, so it joins under a new id instead of taking a founder's. The
cluster id is the first founder's token, so a crash between the identity file and the state file repeats harmlessly.

## A member with an old disk

The first version compared the disk with the peers' records and with the positions in any heartbeat that reached the
member. Reading the store's client showed the gap: heartbeats go only to the presumed leader. If that leader is down, a
rolled-back follower and a restarted, lagging one form a majority before any store speaks to them. A restarting member
that finds no leader now asks up to 16 stores of its checkpoint, and waits up to 1.5 s for an answer or a heartbeat
(`TestMemberAsksStoresBeforeItVotes`). It keeps checking heartbeats and its peers' records afterwards.

What remains: a rollback newer than every reachable record, or one during which no store and no informed peer answers
within 1.5 s. If a majority of the members has old disks, they retire their ids, keep the data and serve nothing.

## The race detector and synctest

With several processors, `go test -race` of this package often aborts inside ThreadSanitizer (a failed internal check
or a segmentation fault), without a race report. The stack ends in the runtime's
`maybeRunChan`, which fires a due timer on the selecting goroutine with a race context that the whole bubble shares. With `-cpu 1` the
tests pass and report no race.

## What delays timestamps beside a large directory

The p99 of a single caller tripled with 150,000 ranges and 1,000 simulated stores. Those stores already had their own process, but
shared its vCPUs. They send 4,000 heartbeats with 60,000 range reports, and 20,000 look-ups, each second. Their ranges violate the
layout and every move fails, so the planner never idles. All figures are from 4 vCPUs of a busy machine, in ms.

With the members and the caller in one process on 3 vCPUs, and the stores on the fourth, one run each:

| Load | p99 |
| --- | --- |
| Empty directory | 0.26 to 0.36 |
| 150,000 ranges, no requests and no planner | 0.25 |
| Heartbeats; the same with the planner | 0.63; 0.55 |
| Heartbeats and look-ups; the same with the planner | 1.56; 2.91 |

The size of the directory costs nothing, and **the request rate is the cause**: Go has no priorities, so a timestamp request waits
behind whatever is runnable. The first suspect, garbage collection, marked for 70 ms every 4 to 5 s and was not isolated further.

| Change | Effect |
| --- | --- |
| A report of a new size or load takes only the read lock and leaves the tree alone; the planner reuses 11 MB | 4.7 to 4.1 us for a report; p99 1.6 against 2.4 |
| Busy planner rounds take a tenth of a core instead of a third | p99 1.8 and 2.6: none. Reverted, since it also makes a large rebalancing plan up to 3.7 times less often |
| The stores tick at random phases instead of sleeping after each reply | None |
| Each member has its own process | None; see below |

With the leader alone on 2 vCPUs, the followers and the caller on one, and the stores on one. The empty directory had 0.26 to 0.49.

| Look-ups/s | Before the first two changes | After | Empty requests at the same rate, no ranges |
| --: | --- | --- | --- |
| 20,000 | 1.9, 3.7, 2.1, 5.3 | 3.1, 2.8, 1.8, 1.7 | 0.69, 0.75 |
| 1,000 | 0.74, 0.65, 0.87, 0.76 | 0.68, 0.73, 0.76, 0.77 | 0.40, 0.40 |

The changes are kept for their CPU time (the leader used 1.22 cores instead of 1.38, and 1.04 instead of 1.15, in one run each).
**Their effect on the p99 is within the noise, and the goal is missed.** Even empty requests raise it, so cheaper handlers cannot
reach the goal. The directory would have to be served by another process or by a follower; that was not built.

## A leader with two CPUs

Recorded in `76fa613d`. The size of the directory has no effect on the p99, but timestamp requests share the leader's
processors with heartbeats and look-ups. Below, each member has its own process, the leader has 2 vCPUs of a busy machine, and the
stores send 4,000 heartbeats a second from another vCPU. Each row has at least four runs.

```sh
taskset -c 2 go test ./internal/meta -run '^$' -bench 'Oracle/.*/connections=1$' -benchtime 40000x \
  -leader-cpus 0-1 -store-cpus 3 -lookup-interval 1s    # Or 50ms.
```

| Directory | p50 of a single caller, ms | p99, ms |
| --- | --- | --- |
| Empty | 0.16 to 0.20 | 0.26 to 0.35; once 0.75 |
| 150,000 ranges, 1,000 look-ups/s | 0.21 to 0.22 | 0.68 to 0.82 |
| 150,000 ranges, 20,000 look-ups/s | 0.21 to 0.23 | 1.7 to 3.1 |
