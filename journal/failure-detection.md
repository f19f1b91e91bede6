# Failure detection and quiescence

## Problem
A node holds up to 10,000 replicas, most of them idle. With Raft's own ticks and heartbeats, one tick of 10,000 groups
costs about 110 ms of CPU over three replicas, so ten ticks a second take more than a core. A dead leader must still be
replaced in about a second.

## Decision
Package raft gets no election ticks. Each node sends one heartbeat every 100 ms to each peer that shares a group. It
states whether the sender hears the receiver, whether its disk is slow, and whether its disk or a loop has stalled. A
change in a peer's status or incarnation wakes the groups that involve the peer; all other groups get no ticks.

- Silence is counted in ticks of the monitor goroutine, not by the clock. A paused or starved process therefore accuses
  nobody when it resumes, and a blocked event loop gets one tick, not a backlog.
- A follower campaigns after 8 silent ticks, but grants pre-votes after 5, because the followers' ticks are out of phase.
- Voters campaign 200 ms apart, in an order that rotates with the group id, which also spreads the new leaders.
- A slow disk is a preference, not a ban: the leader transfers to a peer that is not slow, and stays if there is none.
- Every 31 s each group checks its view once. This covers a leader that vanished from a node that stayed healthy.

`BenchmarkIdleReplicas`, 10,000 replicas on each of three hosts, one run of 10 s on a busy 32-vCPU VM: 1.1% of a core
for each host. In simulated time, 20 groups replace a killed, isolated or deaf leader within 1.2 s, in one term each.

One run with real processes (six stores, 1,500 ranges, load average 31): stopping all nodes with SIGSTOP for 3 s caused
no election. After one store was stopped, its 249 groups had new leaders within about 0.9 s, sampled every 0.18 s.

## Options not taken
| Option | Reason |
| --- | --- |
| Coalesce per-group heartbeats into one frame | Saves frames, but not the work for each group |
| `CheckQuorum` in package raft | Needs ticks and heartbeats in every group |
| A timeout that the event loops measure | A write stall of the engine would look like a dead node |

## What went wrong
- **Split votes on a shared slow disk.** With syncs of 500 ms on every node, the two survivors of a crash were still
  both candidates after 10 s. The first guess was that the election timeout was shorter than the syncs of an election.
  It was, and it now grows with the recent sync time, but the test still failed at least 10 times in 30. The cause was the rank:
  it counted only healthy voters, so with none healthy all had rank 0 and campaigned in the same tick. Slow nodes now
  rank among themselves, and of two pre-votes that cross only one is granted. After both changes: 0 failures in 30.
- **A group that lost its quorum for good** (`TestRandomFaults`, 1 seed in 400). The leader of two voters removed the
  other one, which destroyed itself. The leader then crashed before the commit index was on its disk, came back with the
  old membership and asked a replica that no longer existed for its vote. Delaying only the message that announces the
  commit had not been enough: the commit index also travels in later notices, and the new membership through the
  application. A membership change is now applied only after its commit index is synced.
- **A lost snapshot reply** left a follower without data for the minute of the call's timeout (49 seeds in 400). A step
  is now repeated after 3 s, and the receiver ignores duplicates.
- **Found by reading package raft:** with asynchronous writes a candidate sends vote requests before its own term is
  durable. It could win, crash, and win the same term again with other entries. Vote requests now wait for the sync.
- **Connections closed as malformed** while 3,000 ranges were scattered. The probable cause, reproduced in a test: a
  leader that is deposed in the turn in which it repeats a transfer request makes package raft forward the request, and
  the decoder refuses that type. The request is now dropped, and every test fails if a host rejects a peer's frame.
- **A 10 s wait at each start after a node was removed.** The peers to ask about an old disk came from the checkpoints,
  which can be 30 s old. They now come from the last committed membership in the log, which also includes new members.

## A pre-vote that arrives a tick early
Two followers can notice a leader that no longer receives one tick apart. The later one ignored the earlier one's pre-votes, and then won every group
while that one waited to repeat them. `TestOP4IdleLeaderIsReplacedInOneElection` failed for that reason in 10 of 5,000 runs, and a case that staggers the
fault in 2 of 20. A follower now responds to the last ignored pre-vote when it loses its leader. Both cases then passed 2,000 runs.
