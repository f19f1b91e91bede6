# Secondary commits that share an entry

## Problem
One of a transfer's three commands only commits its secondary locks. No caller waits for it, yet it took a goroutine, an entry, an append, an
acknowledgement and two syncs of its own. A transfer between two ranges took 8.05 Raft messages in virtual time with it alone in its entry, and the target was 7.

## Design
The coordinator marks a background resolution with `may_defer`. The store evaluates it on the connection's reader, which needs only the locks in
memory, and keeps its latches. The command joins the next entry of its range. One timer for each event loop flushes what remains, so those entries
share a sync. The transfer now takes 6.25 messages.

| Question | Choice | Reason |
| --- | --- | --- |
| The delay | 5 ms | 20 ms gave the same 1.66 entries for a transfer on 12 saturated stores, against 1.82 without a delay, and keeps locks four times as long. |
| A request that meets the lock or latch | Flushes at once | It then waits for one replication, as it would have just after the resolution arrived. |
| A caller that uses its keys after each commit | The next 8 resolutions of the range are not deferred | It would otherwise wait for that replication every time. |
| A reply | Kept | Without it a leader transfer strands the deferred locks until a reader or the sweep finds them. It mostly shares a write with the reply of the command whose entry it joins. |
| A delay in the client, for another frame | Not built | A reader can flush only what the store has. For the same reason, requests that have queued in the client behind another are not deferred. |
| Rollbacks, contended keys, callers that wait | Not deferred | Someone is about to need those keys. |

The delay is no sample of the replication time, from which readers estimate how long a lock lasts.

## Tests
Each planted bug failed a test of `deferred_resolution_test.go` in 5 of 5 runs: no flush for a latch's waiter, none for a lock's, no check for
an earlier reader, no suspension after a flush, a deferred rollback, and a lost error after a leader transfer.

## Point reads pass a committed lock

The leader now marks a secondary lock with its commit timestamp when it evaluates the resolution, and a point read takes the value from the lock. Only
writers and scans still end a deferral, so the delay can be longer. That suits ranges that see few commands. Three stores, 200 ranges and 8 cores, alternately:

| Build | Entries for each transfer | Transfer p99, ms |
| --- | --- | --- |
| Before | 2.10, 2.13 | 59, 53 |
| The mark, 5 ms | 2.12, 2.19 | 46, 46 |
| The mark, 50 ms | 1.97, 1.95 | 47, 73 |

The mark alone saves no entry, although each flush also suspends eight deferrals. Prewrites and commits alone are 1.9 commands. The difference in throughput
was below the noise. The delay is 20 ms: with 50, a caller that rewrote its keys every 30 ms waited a further round trip in every ninth batch. A scan that merged locks into its rows was not built: scans are a tenth of the reads.

## A busy node

On 60 stores a range has about 20 commands a second, so most resolutions still took an entry of their own. A node with more than 12 entries in flight now defers for 120 ms. Callers
that are bound by latency stay below that count. Three stores, 1,000 ranges and 8,000 transfers/s on 8 cores, alternately:

| Delay | Entries for each transfer | Raft messages | Server CPU, us | Transfer p99, ms |
| --- | --- | --- | --- | --- |
| 20 ms | 2.52, 2.68 | 9.6, 10.2 | 665, 635 | 125, 93 |
| 120 ms | 2.04, 2.07 | 7.8, 7.9 | 648, 636 | 136, 131 |

Those cores were nearly saturated, and these runs resolve no difference in CPU time or latency.
