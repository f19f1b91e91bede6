# Placement

## Problem

Ranges need replicas in distinct zones, even size, leaders and load, and few peers for each store (about 12), at 3 to
1,000 stores. A new cluster starts with every range on the same three stores.

## Bounding the peers

| Option | Outcome |
| --- | --- |
| Greedy single swaps under a peer limit | Not built. Leaving the first three stores passes through sets with thousands of peers, and a new store cannot attach once the others are at the limit |
| Voter sets from hash rings | Not built. With zones, runs of one zone give uneven shares; ranking within zones moves half of the data for each added store |
| A stored layout | Chosen |

The layout has up to four layers. Each partitions the stores into groups that can hold one voter set, and changes only
where stores come or go. A range's voters lie in one group. Up to 13 stores form one group. An action names the final
voters and the executor takes the steps, so intermediate sets never enter a plan.

A move is planned only if it lowers the sum of the squared store scores by a margin, with actions in flight counted as
finished, so balancing ends. A replica first weighed 1 plus its size relative to the mean (see below); a leader weighs 1 plus up to 4
times its load relative to the mean.

Simulated, in three zones (`go test -v ./internal/meta/placement`):

| Case | Copies | Minimum | Most peers |
| --- | --- | --- | --- |
| Add 3 stores to 60 | 397 | 171 | 8 |
| Add 60 stores to 60 | 1,998 | 1,800 | 8 |
| Add 30 stores to 999 | 2,061 | 1,747 | 8 |
| Replace a store | 90 | 90 | 8 |
| Lose 1 of 60 stores | about 260 | 90 | 9 |

Losing one store costs about three times the minimum, because its groups dissolve. The first step of each action
already restores the third replica.

## What failed

- **13 peers under random churn.** The two stores left of a dissolved group joined one other group together, which
  saved copies (213 instead of 259 for a lost store) but made groups of five. Groups are now limited to the mean size,
  rounded up.
- **Two peers.** Adding stores three at a time balanced perfectly within the first layer and left the others empty, and
  six stores split into two disjoint sets. The bound held, but leaders could not move load between sets, and a failure
  fell on two stores. A small cluster now swaps one replica at a time, and a group with twice the mean number of ranges
  receives no more. Mean peers went from 2.0 to 7.8, for 43% more copies in that test.
- **A scatter that ended at once.** On 15 real stores, the first range was moving when it split, so all 3,000 ranges
  inherited its learner and looked like an administrator's moves. An inherited learner is now removed at once, and a
  scatter waits for ranges that are still changing. Such a run still took about 2 minutes for 1,000 ranges instead of
  10 s, probably because each range needed snapshots for the inherited replicas first. The layout is therefore not
  enforced while the cluster has too few ranges to exceed the peer limit.
- **Leaders that chased noise.** Stores sample one request in 32. At 100 transfers/s on 3,000 ranges, just after a bulk
  load, about 1,300 leaders moved in a second and counts ranged from 94 to 380. Load now fades in above 500 keys/s a
  store, the tolerance grows with the square root of the load, and transfers under load are limited. Simulated sampling
  noise moves 0, 51 and 33 of 900 leaders in 27 s at 130, 1,500 and 20,000 keys/s a store. A first limit of 8 transfers
  a second for each store left a store with triple load at 1.65 times the mean after 1 s; with 24 it is at 1.3.
- A new leader's load estimate starts at zero, which would attract more leaders. The directory keeps the previous
  leader's figure for 2 s, and a range is exempt for 3 s after a leader change. With 5 s, moved ranges kept the load of a
  finished bulk load and displaced further leaders.

## Bytes, steady load and concurrent scatters

| Problem | Cause | Change | Result |
| --- | --- | --- | --- |
| Appended data stayed on three of six stores: 0, 0, 2, 118, 120 and 120 MiB beside 600 empty ranges | One score added counts and sizes, so empty ranges compensated for full ones. Its unit was at least 128 MiB, whatever the range size. With a unit that follows the mean, at the default range size, half of the simulated stores still stayed empty. | The planner lowers the squares of both counts and sizes. Each range sees their projection on its own size. For equal ranges that is the former score. If a typical range gains nothing, the largest and the smallest are tried. | 57 to 62 MiB on real processes |
| 66 to 127 leader changes in 50 s at 600 transfers/s | One write in 64 was sampled, so a range's load jumped between 0 and five times its mean. A wider tolerance had only reduced this. | Every request is counted, with one atomic addition. Only keys are sampled. | 0 changes |
| A range that served 1.85 million scanned rows/s did not split | A scan counted as one key, and the threshold followed the machine's CPUs. | Rows and bytes have a cost, and the threshold follows `GOMAXPROCS`. | The busiest of three stores uses 34% of their CPU |
| Six clients that loaded 60 stores together caused 3,356 moves of 720 empty replicas, and timed out | The first client to finish the coarse stage of the split began the fine one, while the others restarted the coarse scatter. The two spans differ in their last 14 ranges, so each balance undid the other. | Scatters that share a range are balanced as one. | Simulated with those spans in three zones: 787 copies, against 9,261 in two minutes without an end. Not repeated on 60 machines. |

A simulated cluster of 60 stores without zones did not show the last problem (471 to 760 copies before, 475 to 662 after): there the two balances happen to agree.

Counting only the first page of a scan, which is the only foreground request, missed frequent long scans. Counting every page would let an export move each leader that
it passes. Later pages therefore count up to a credit that each first page grants to its range.

A cluster whose zones cannot survive the loss of one is listed as a problem, and not refused: replacing a zone's only store passes through that state.

## Cost

On a 32-core machine at a load average of about 29, with 150,000 ranges and 1,000 stores:

| Operation | Time |
| --- | --- |
| Plan, balanced | 66 ms |
| Plan, 200 stores added | 87 ms |
| Layout update, 200 stores added | 5 ms |
| Directory: one report, a look-up of 8 ranges | 8.5 us, 4.8 us |
| Directory: status counts, snapshot of all ranges | 76 us, 1.5 ms |

A plan reads every range, so the pause between plans grows with their duration: at this size one a second when idle.
Heartbeats update counts incrementally.

With real processes on that machine at a load average of about 60, 3,000 empty ranges spread over 15 stores in about
25 s (3,714 moves), ending at 198 to 202 leaders a store. The limit is 32 moves in flight from each leader's store.

## Not done

Replicas do not move by load, only leaders do. Stores count as equal whatever their disk size or cores. A full store
receives nothing and gives up its leaders, but keeps its replicas.
