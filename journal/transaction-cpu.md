# What limits three saturated stores

## Problem

Three stores and one client committed about 70,000 transfers/s on 32 vCPUs, as the release did, with a fifth of the machine idle.

## What the limit is

An idle 32-core machine, three runs of 3 s for each row, before the changes below:

| Client | Transfers/s | Read p50, ms | CPU of servers + client, us | Idle, % |
| --- | --- | --- | --- | --- |
| One process with 32 threads, 4,096 callers | 63,362 to 68,863 | 7.0 to 8.1 | 266 to 290 + 82 to 89 | 20 |
| The same with 12,288 callers | 63,428 to 72,565 | 27 to 35 | 250 to 265 + 84 to 108 | 21 |
| One process with 8 threads | 73,450 to 76,827 | 5.6 to 6.2 | 248 to 258 + 74 to 81 | 18 |
| Two processes with 5 threads each | 60,722 to 78,880 | 5.2 to 6.9 | 248 to 292 + 71 to 91 | 18 |

More callers only queue in the client, and fewer threads make it faster. No goroutine of a store is saturated, and no queue of a merchant grows. So the
client's contention costs about a tenth, and the rest is CPU time on vCPUs that share cores. The profile is flat: storage is 43% of a store, the batches' own
code about 15%, system calls 10%.

## Changes

| Change | Gain by itself |
| --- | --- |
| The callers of a timestamp request wait on one channel for each eight. Each of 700 had locked the same channel when it woke. | 68,146 to 70,134 transfers/s against 63,362 to 66,658, on 32 vCPUs |
| The first of the concurrent calls to a store queues the frames of all, from a lock-free stack. The table of hot keys is copied on write. | Their mutexes had 51% of the client's waiting time on 24 vCPUs. On 8 vCPUs the CPU time is unchanged. |
| A follower sorts its window by radix. | Building the index fell from 3.4 to 2.0% of a store's profile. |
| A one-phase commit bypasses the lock column on the leader, and a primary key is copied only for a lock that stays. | About 1.5% of a profile with 200 ranges, estimated |
| Range look-ups compare inline prefixes. | None with 13 ranges. With 200 they were 2% of the profile. |
| [Hot keys on the fast path](queued-commits.md) | 7 to 21% less server CPU time on 12 stores |
| [A longer deferral of secondary commits](deferred-resolutions.md) | 8% fewer entries with 200 ranges |

## A second run, without a conclusion

With these changes, and shared homes only from 96 batches in flight, the same machine committed 51,700 to 57,800 transfers/s at 285 + 103 us. The release committed
66,300, 29,100 and 66,500 at 266 + 80 us. The vCPUs waited 113 to 203 s for the host in the runs of the new build, and 10 to 85 s in those of the release. The
run therefore shows no gain, and does not exclude a loss. One wallet received 28,639 to 30,216 transfers/s, with a p99 of 38 to 239 ms, outside the bounds.

These variants made no measurable difference there: profile-guided optimization, three times the threshold of load splits (about 5% more on 8 cores), shared
homes from 16 batches, and no shared homes.

## Not built

- **A frame of requests as the unit of work.** With 12 stores, the workers' own cost, outside their handlers, is about 2% of the profile, and the whole scheduler
  8%. A check for absence may read Pebble, so the payer's request would keep its goroutine anyway.
- **A hash index of the locks.** Look-ups in their tree are 3% of the profile, but scans need the tree, and an index adds a cache miss to each insertion and removal.
