# Batching proposals

## Problem
An entry costs package raft about 17 µs and 170 allocations over three replicas, whatever its size, and half of its
eight messages only carry the commit index.

## Decision
- The proposals of a group in one loop turn become one entry. With two entries unapplied, a group adds at most one more
  every 500 µs. A fixed limit of two would add up to a round trip to each commit between zones.
- Raft's appends without entries are dropped. A commit notice, which gets no reply, follows only if no append has carried
  the index: in another frame after 1 ms, or alone after 4 ms. A sequential commit takes four frames instead of eight.
- A follower's acknowledgement is sent from the log's sync callback, without waking the loop again.
- A leader applies a committed entry without waiting for its own sync. Followers do wait: otherwise a restarted replica
  could not tell how far it had applied before the crash (`Group.HasReplayedLog`).

## Measurements
`BenchmarkPropose`: three hosts in one process, loopback TCP, a real disk, 48 groups, 512 proposals of 200 bytes in
flight, 8 threads. The variants ran alternately on a 32-vCPU VM at a load average of 40, so the spread is wide.

| Pacing | CPU µs per command, all hosts, three runs | Allocations per command |
| --- | --- | --- |
| None | 33, 34, 38 | 64 to 66 |
| From 2 entries, 500 µs (chosen) | 30, 35, 35 | 48 to 54 |
| From 1 entry, 1 ms | 27, 29, 44 | 34 to 46 |
| From 2 entries, 2 ms | 21, 23, 27 | 33 to 40 |

The chosen pacing saves a fifth of the allocations, and no CPU that these runs can tell from noise. An interval of 2 ms
saves about 30% of the CPU, but can delay a commit by that much, and a contended key pays the delay twice while it is
locked. Latency was not measured here.
