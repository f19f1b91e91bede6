# Confirming leadership for reads

## Problem
Every read and every timestamp must confirm leadership with a quorum after it arrives: about 400,000 calls a second.
Raft's ReadIndex costs 4 to 5 µs and four messages for each call before any transport, and queues behind the applies of
an event loop.

## Decision
A confirmation bypasses Raft. The leader asks followers for their terms, and a follower answers on the connection's
reader goroutine from a value that it publishes before it sends any vote.

- Calls for one group share a question until it is sent. The questions of all groups share one frame for each peer.
- While a frame is unanswered, the next one waits a quarter of a round trip, and at least 250 µs. One frame at a time
  would add up to a whole round trip between zones.
- Only a quorum is asked, fastest peer first. After three round trips, and at least 3 ms, all voters are asked.
- A reply names the frame's sequence and the asker's incarnation nonce, so a late reply confirms no later call.

## Measurements
`BenchmarkConfirmLeadership`: three hosts in one process, loopback TCP, 48 groups, 512 calls in flight, 8 threads. The
variants ran alternately on a 32-vCPU VM at a load average of 40, so only the ratios are meaningful.

| Variant | CPU µs per call, all hosts, three runs |
| --- | --- |
| As above | 1.40, 1.40, 1.38 |
| Ask every follower | 2.35, 1.85, 2.03 |
| Send each question at once | 11.8, 11.2, 8.9 |

The closed loop batches well. At a low rate each call costs a frame in both directions.

## Membership changes
The quorum is that of the membership that the leader has applied. The first leader of a later term has every committed
change in its log, and package raft lets it campaign only after it has applied those that it knows to be committed. The
old leader proposes a change only after it has applied the previous one. Their memberships are therefore at most one
change apart, and their quorums intersect. This needs the commit index to be written atomically with appended entries:
a log with two changes and an older commit index would campaign under a membership that is two changes old.

## Splits
Bypassing the loop opens a hole that ReadIndex does not have. If a leader announces that a split is committed and then
stalls before it applies it, the followers can elect a leader of the new range and accept writes, while the old leader
still confirms reads of those keys. Checking for unapplied entries on each call would make reads wait under load.
Instead, a leader never announces a commit index above its applied index (`TestRF3FollowersDoNotSplitBeforeTheLeader`).

## A lease
A lease would let a leader without a majority answer, which promise 5 forbids, so it could only be an option. Its best case
was measured with a temporary switch that skipped every confirmation, at 30,000 transfers/s on 32 vCPUs, once each:

| Reads | Read p50 / p99, ms | The store's part, p50 | Server CPU per transfer, µs |
| --- | --- | --- | --- |
| Confirmed by a quorum | 3.1 / 9.0 | 1.3 ms | 614 |
| Not confirmed | 2.1 / 6.0 | 0.45 ms | 608 |

A real lease was then built (`619aaff`) and removed (`0360403`). The leader fetches a timestamp X, confirms its term, and serves reads
up to X plus 200 ms. A new leader fetches Y and writes only once the oracle has passed Y plus 200 ms. It needs no clock and no log
entry, and only ranges that are read renew it. Three alternating pairs at 40,000 transfers/s, on 32 vCPUs of a contended host:

| Reads | Read p50, ms | Read p99, ms | Server CPU per transfer, µs |
| --- | --- | --- | --- |
| Confirmed by a quorum | 8.1, 8.5, 4.5 | 445, 63, 21 | 380, 380, 420 |
| Lease | 2.8, 2.9, 2.9 | 18, 25, 15 | 410, 406, 420 |

The contention inflates the gain, since each hop then waits for a vCPU. The lease was not measured between machines.

With it, 6 of 30 simulation seeds failed. Three had reads that succeeded without a majority, as expected. One had reads of 2.3 s,
and two had locks that were never settled. The likely cause of those three is that the wait for an old lease is in oracle time, which
nearly stops after a clock has jumped back. No seed had a wrong value. Every split and leader transfer also delays writes by 200 ms.
