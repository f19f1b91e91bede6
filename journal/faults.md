# Faults on real processes, and overload

## Partitions without root
Each node advertises the address of a TCP proxy in the test process. A directed partition needs the caller of each
connection, and all callers come from 127.0.0.1. The proxy finds the caller's socket in `/proc/net/tcp` and its owner in
`/proc/<pid>/fd`. Doing that for every connection cost more than a core during restarts, so it now happens only while a
partition exists. A blocked link holds bytes and closes back and delivers them later, which also yields stale messages.

## Long runs
| Run | Result |
| --- | --- |
| Random faults, seed 1, 6 min | No violation. |
| Random faults, seed 2, 10 min: 222 faults, 66 splits, 162 moves, 273 leader transfers | No violation. |
| 5 stores, 4 million wallets, 4 MiB ranges, 30 s retention, merchant skew, 3,000 transfers/s for 5 min; a store killed for 75 s and the oracle leader for 20 s. Interactive API, before reservations existed | No violation; 4,570 timeouts, the first ones on the cashback wallet. |
| The same with the batch API | 899,833 transfers, 3,374,790 reads, no error, no violation. 50 ranges became 163, each of two sampled stores collected about 980,000 records and installed over 20 snapshots, and the longest commit gap was 727 ms. |

## Bugs
| Bug | Found by | Fix |
| --- | --- | --- |
| A leader that reached its followers but not meta kept its ranges for ever, and could commit nothing, because it fetches the commit timestamp. Meta cannot move a leader that it cannot reach. | `TestOP4cLeaderWithoutTheOracleIsBypassed` | The store yields by itself. It announces the condition earlier and longer than it acts on it, so an outage of meta moves nothing. The flag is no `peerStatus`, because election ranks skip peers with a status and would all become 0. |
| A store could not restart after every member of `--join` was replaced. | `TestEveryMetaMemberCanMoveToANewAddress` | Stores save the member list. |
| A new cluster could stay leaderless after losing one store. Meta stopped sending the first range at its first report, so one follower had a log and no state. It acknowledged entries, could not campaign, and outranked the other follower. | `TestST3FailedLogSyncStopsOnlyThatStore`, in one run of a few hundred | Meta sends the range until the replica exists. |
| The status kept a meta member's first HTTP address after a restart on another port. | The random test's health check | The status uses the member's own answer. |

## Admission control
Before it, the limits were 16,384 handlers and 8,192 batches for each store: over a second of work on a small store. At
three times capacity nearly every transfer timed out, after using its CPU time.

**What to refuse.** Refusing each request independently with probability 2/3 would pass an interactive transfer, which has
four requests, once in 81 tries. Only first steps are refused, and a hash of the timestamp selects them, so the stores agree.
Reads are refused at the same rate as transfers, although a cached read costs little more than a refusal. Otherwise three
times the reads would take the CPU time of the commits.

**When.** A bound on pending requests alone would also refuse work during a failover or behind a hot key. Latency alone would
do so on a slow network. The controller therefore needs two signs: goroutines wait for a CPU (it times `runtime.Gosched`), and
pending requests exceed 50 ms of the completion rate. It runs only while more than 128 requests are pending. The hot path
pays two atomic additions. It does not see a queue in the socket, or overload at a store that only serves later steps.

Share of the peak at three times the peak, batch API, uniform skew, 3 stores on 3 CPUs. The peak was 4,000 to 10,400
transfers/s. Rows marked "shared" ran on CPUs with a load of 2 to 8 runnable threads each, so their peak is unreliable.

| Step | CPUs | Share | What it showed |
| --- | --- | --- | --- |
| No admission control | shared | 0.07 | Errors continued 8 s after the surge. |
| A share, adjusted every 100 ms, target 100 ms | shared | 0.46, 0.72 | 7,000 requests piled up before the first adjustment, the controller's own interval grew to 1.2 s, and ranges lost their leaders. |
| Plus an immediate limit on pending requests | shared | 0.35, 0.18 | The stores were idle half of the time. I suspected the controller, but the load generator was stalling. |
| A parent context for each generator worker | shared | 1.12, 0.58 | 46% of the generator's CPU time had been `runtime.adjustsudogs`: shrinking the stack of a goroutine that waits for a mutex took time in proportion to the other waiters. |
| Mean instead of maximum completion rate, target 50 ms, retry budget of 20,000 | shared | 1.32, 0.23 | Bursts had tripled the estimated rate, and a transfer takes about five times the mean delay. |
| Refused calls wait for the retry budget | shared | 0.61, 0.10 | Errors of a closed loop with 3,072 clients fell from 27,878 to 83 or fewer. |
| The same | own | 0.10, 0.42 | I had blamed the shared CPUs, wrongly. A connection's reader needed the mutex on which thousands of callers queued, once for each reply. |
| Callers queue on a mutex of their own | own | 0.92, 0.97, 0.91 | Kept. |
| Callers spin and yield instead | own | 0.59 | Rejected. 0.10 with the interactive API. |

Two of the three runs of the kept version failed the test's latency condition, twice the p99 before the surge, in one of
the last three seconds (289 against 67 ms, and 144 against 69 ms). Neither had an error then.

**Not solved by the stores alone** ([overload.md](overload.md) continues). The interactive API reached 0.36, with a store at 1,068 MiB of 1,024. Without keep-alives in the completion
rate it reached 0.30 and 442 MiB. The stores were often idle while the client's goroutines queued to send, so the next step
is a limit on calls in flight inside the client.

Merchant skew reached 0.74, and 4% of the transfers, about the busiest merchant's share, still timed out 8 s after the surge.
A second run on shared CPUs reached 0.53 and showed no such stuck key. It did show groups of 20 to 200 batches that abort on
one conflicting key. My unconfirmed guess is that reservations expire while their group waits.

Leaving out the keep-alives was the last change. The only later run of the batch API with uniform skew was the one with
spinning callers, so 0.91 to 0.97 is from just before that change.

## Failover and orphans
[overload.md](overload.md) has the later runs. Before the client had a limit, on 5 stores that shared 9 CPUs with meta and the
client, the longest gap was 0.76 to 0.97 s at 4,000 transfers/s and 0.84 to 2.4 s at 10,000/s. Other runs, all on the same 9 CPUs at 10,000 transfers/s, which is near
their capacity, and before callers had their own mutex: the rolling restart had no error, but the transfer p99 rose to 1.7 s; the slowest read was over 100 ms both
with and without coordinator crashes. Failover takes about 0.8 s whether the process is killed or paused, because followers
wait for the same silence in both cases.

## Two more hours
- **Random faults** at `629d190`: 60 rounds in 74 minutes, 1,530 faults, 564,966 transfers and 218,110 commits of the history
  driver, with no violation.
- **No faults** at `845ee95`, on 4 vCPUs for the nodes and 2 for the client: 5,262 transfers/s, 80% of a closed loop measured after
  90 s. Other jobs on the machine lowered the capacity, and 273 seconds had errors, 328,082 in all. There was no violation, no
  silent peer and no meta election, and the longest time without a commit was 156 ms. The stores had 63 candidacies and 18
  splits. Planned transfers were not counted, so the run does not prove that none of the other 45 was spurious.

## An hour of process faults, repeated
At `27bffd0`, 60 rounds in 74 minutes had 1,519 faults, 661 splits, 1,769 moves and 3,164 leader transfers, and no violation.
At `1d8abcd`, simulation seeds 1 to 5,000 passed.
