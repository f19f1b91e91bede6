# Meta names the silent stores

## Problem
A cut-off zone delayed a transfer by 2.7 s on 12 separate machines, and by 3.9 s on 60, although the elections end after 0.9 s.

The wallet mix in virtual time, with a round trip of 4 ms and a trace of every attempt, gave these parts for the slowest transfers.

| Part | Time |
| --- | --- |
| The client finds the store silent | 0.6 s |
| The followers find it unreachable, and campaign | At 0.7 to 0.8 s |
| The election, the first commit and the client's next probe | At 0.8 to 0.95 s |
| A home, or a store that resolves a lock, calls a dead store for the first time | 0.6 s more, or 1 s if it has to dial |
| It then meets a lock whose primary was on another dead store | The same again |

Each process detects silence by itself, from its first unanswered request. A store exchanges heartbeats with about 8 of 59 others, and calls the rest
rarely. With 12 stores nearly every pair shares a range, which is why [an earlier run in virtual time](backlogs.md) found no such wait. The logs of the 60
machines confirmed it: one store found dead stores silent in several waves, from 0.6 to 4.2 s after the cut.

## Options
| Option | Outcome |
| --- | --- |
| Ping idle connections | Not built. The pings grow with the square of the cluster, and most pairs have no connection. |
| Pass silent peers on in Raft's heartbeats | Not built. The peers of a store mostly share its own peers. |
| Ask a follower for the leader when a call is overdue | Not built. It needs a timer for each call, and still waits once for each dead store. |
| Meta's list of down stores | It takes 3 s, and clients do not get it. |
| A shorter election timeout | Not built. It shortens only the first 0.8 s, and hosts that stall for 0.5 s are common. |
| The oracle's directive lists the silent stores | Chosen. Every busy process gets it with its next timestamp, without a new message. |

A store is listed if a peer reports it unreachable and meta has had no heartbeat from it for 0.5 s. New leaders send a heartbeat at once, so the list follows
the elections by a few round trips. A listed store that is alive refutes the report with its next byte. Otherwise the pending calls fail after 50 ms with an unknown outcome, as
after a timeout, so a false report costs only a retry.

## Result
The slowest call after the loss of the oracle leader's zone, with 30 stores, 240 ranges and 2,000 transfers/s, in virtual time:

| Before | After |
| --- | --- |
| 1.90, 1.91, 1.94 s | 0.96, 0.99, 0.99 s |

`TestCallerLearnsOfASilentStoreFromMeta` covers the path.

## On 60 machines
At 80,000 transfers/s, with this change and the [corrected limit](backlogs.md#the-limit-on-a-slow-network), a cut-off zone failed no call, against 450,000 before at 64,000. The slowest transfer still took
3.3 s, in one run.

| Time after the cut | Event |
| --- | --- |
| 0.7 to 0.9 s | The followers find their leaders unreachable. |
| Up to 0.4 s later | Most elections end: 101 of the 113 that the logs record. |
| 1.0 to 1.7 s later | The other 12 end. |
| Until about 4 s | The backlog drains, at 1.2 times the offered rate. |

A store with a verdict of slowness campaigned 1 s late, so that a healthy voter would win. It did so even if the other survivor was slow too, or had the shorter log, and the
[rule for jitter](node-health.md#jitter) gives a verdict to up to a fifth of the stores. The delay now applies only beside a healthy voter, and ends once that voter shows a shorter
log (`TestSlowVerdictDelaysNoElectionThatNeedsTheSlowNode`). That run precedes this correction. The one run after it was worse: no failed call, but a slowest transfer of 5.7 s, and
almost no commit in the first second. Its logs were not analysed, so the correction is not shown to help on machines.
