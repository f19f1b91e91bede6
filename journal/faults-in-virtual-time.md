# Faults at 80% of the capacity, in virtual time

## Problem
With 48 clients at 80% of what two of three stores carry, a rolling restart delayed sequenced transfers by 2.5 to 4.0 s, and a paused zone by 2.0 to 4.2 s ([runs](overload-on-idle-cores.md#faults)). The targets are 0.8 and 2 s.
Real processes could not show why: the host withheld about 40% of the CPU time, and the capacity varied by the minute.

## Method
A patched build ran the simulated cluster with one queue for each store. Each transactional request cost 0.1 ms plus 0.5 µs a byte there, and the shedder took that queue's delay for its run queue's. Replication cost nothing.
Three stores held 100 ranges, with round trips of 4 ms. Two of them carried 5,400 sequenced transfers/s of the wallet mix, and 48 clients offered 4,300 for 8 s. Each call recorded its waits. No call failed. The patch is not in the repository.

## Rolling restart
Each store stopped 1 s after the previous one was healthy. The slowest calls spent over 95% of their time in the client's queue, while the stores together were busy for 55 to 75% of what two can do. [The leaders were uneven](bugs/rolling-restart-overloads-one-store.md).

| Build | Slowest transfer of each run, s |
| --- | --- |
| Before | 3.2, 4.0 |
| The handover equalizes the leaders | 0.9, 1.2, 3.2 |
| Meta's transfers follow no redirect | 1.5, 2.4, 2.5, 2.7, 3.3 |
| Both, as kept | 0.7, 0.8, 0.8, 0.8, 0.9 |
| Neither, without the 3 s for which the balance spares a range with a new leader | 1.9 |
| Neither, with leaders returning 1 s after a restart instead of 2 s | 0.9 |

The last depends on how soon the next store stops, and on a catch-up within 1 s. Of the remaining 0.8 s, about 0.3 s is the handover. The rest is the backlog, and the slowest calls then go to a hot key's home.

**Wrong guesses:** that the backlogs of successive restarts add up, and that sequenced transfers leave the fast path for good. Nine in ten stayed on it.

## Paused zone
The oracle leader and the busiest merchant's store were paused. The slowest transfer took 4.4 to 5.2 s, and this [remains open](bugs/faults-at-the-peak.md).

| Cause | Evidence |
| --- | --- |
| The failover | Nearly nothing commits for 1 s. |
| One survivor wins nearly all of the paused store's ranges, probably as their eager follower with the longer log. | It led 64 to 67 of 100, and the cluster committed 3,600 to 4,400 a second. |
| The new meta leader starts no action for 3 s, while it awaits the paused store's report. | The first leader moved 3 s after the election. |
| A retry that the store rejects joins the end of its budget's queue, which holds the backlog. | The slowest 0.1% waited there for 2.7 s in the mean, up to 2 s in each pass. |
| The slowest 1% wait longer than the mean. | 2.8 to 3.1 s against 0.8 to 0.9 s, much of it in their clients' queues. |

| Attempt | Mean of each run, s | Slowest, s |
| --- | --- | --- |
| Meta waits 0.5 s for the report | 0.78 | 4.6 |
| That, and the balance spares no range and moves 100 leaders a second | 0.77 | 4.8 |
| A call that has already waited for a store's budget goes to the front of its queue | 0.75, 0.86, 0.88 | 3.6, 3.9, 4.2 |

None was kept, since none comes near 2 s. With the last, a few requests that a store always rejects would also take all of its probes.
What stands in the way is the order of the backlog: 48 clients drain theirs independently, each under its own limit. An even split of the ranges would need a handover right after each election.
