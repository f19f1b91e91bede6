# Slow calls and the event history

## Problem

Stopping a store for 500 ms raised the p99 from 40 to 502 ms, and no process logged a line. The failure detectors start at 600 to 800 ms, the
verdicts on slow nodes ignore a single stall on purpose, and the dashboard's charts began when the page was opened. Clients coordinate most
batches, so no server even sees the whole call.

## The stages of a call

| Option | Verdict |
| --- | --- |
| A trace in `context.WithValue` | One or two allocations for each call. |
| A pooled trace | Background work retains the context, and would see the deadline of a later call. |
| Waits in a ring, matched to slow calls by time | Wrong with thousands of concurrent calls. |
| A trace that is itself the context, inside memory that the call allocates anyway | Chosen, for batches and commits. |

A wait looks up the trace only if it has taken a sixteenth of the threshold. A read has no trace: its one request is a slow call by itself, and it
gets a trace at its first retry, because every attempt during a failover is fast.

A fast call with one wait costs 155 ns, for four clock readings and two atomic additions (`BenchmarkFastCall`). A transfer with its reads makes
about 8.5 calls, so that is about 1.3 us, of 205 us in the client and 1,030 us in all at 6,000 transfers/s. In the profile of a store, the hooks have 0.2%
of the samples. The allocations of a batch, a read and a transaction, with the servers in the same process, were 177, 28 and 337 before and after,
each within 1.

Three alternating runs of 12 s, on 8 cores of a busy machine, could not resolve a difference of that size:

| CPU for each transfer | Before | After |
| --- | --- | --- |
| Client | 196, 205, 211 us | 208, 213, 209 us |
| Servers | 757, 835, 852 us | 809, 832, 826 us |

## Naming the right node

The first version listed 26 lines for two pauses, and most of them named a healthy node.

- **A stopped process finds all of its peers slow**, and its disk too. Each process therefore watches a 50 ms timer, reports its own pause, and
  subtracts the pause from its waits. That also finds a pause without any load. A virtual timer is never late, so the simulation names a paused
  node only through the calls that waited for it.
- **Waits cascade.** During a pause of the oracle, clients wait for every store. A store's write now has the oracle as a stage, the listing merges the slow
  calls of one node, and each names the fault that it coincides with. The same two pauses then gave 9 lines.
- **A follower that redirects is not at fault.** After a kill, 534 of 591 slow reads named a follower, because their first failure was its
  `CODE_NOT_LEADER`. Retries now count against the first node with another failure.
- **An election was dated from the leader's silent ticks.** A refused connection sets those to their limit at once, which put the event 0.5 s
  before the kill. It now starts when the follower gives the leader up.

A fixed threshold would make every batch of a distant client slow, so it includes eight of the lowest round trips. The average would hide an overload.

## Where the history lives

| Option | Verdict |
| --- | --- |
| Meta's replicated state | It would be in every checkpoint and snapshot, share the log with the oracle's bound, and be unreadable without a leader. |
| Keys of the database | Written exactly when the database is slow, and visible to scans, backups and feeds. |
| Each node keeps its own | A query would call 1,000 stores, and a dead store would take its explanation with it. |
| Blocks on each meta member, copied outside Raft | Chosen. Only this one was built. |

Only one process writes a block, so the highest version wins and there is nothing to reconcile. The price is that an event of the last second
is on one member only. The files avoid the data directory's write mutex, which the state file needs.

Stores report in their heartbeats, and clients in their refresh of the members, so there is no new request from either. Load by name is counted
by the clients, not by the stores: that adds no byte to a request, includes the oracle and the retries, and needs no sum over 1,000 stores. It misses
clients of the earlier release, and trusts what a client says. A client can report only slow calls, which never displace a fault.

## Tests

Each of these changes failed a test in its one run: no report from clients, no copies between members, no files, and a redirect that counts as a fault.
The scenario with a killed store missed the last one, because its first failure was the dead node's. It has a unit test now.

The test of a healthy cluster first required no event at all, and failed once in 100 runs. The event was true: just after four splits and a leader
transfer, a batch took 106 ms, of which its prewrite waited 82 ms. The cause of that wait is not known. The test now allows 10 slow calls, and no fault.
