# One-phase commits, and batches that their client coordinates

## Problem

A transfer between two ranges took 6 round trips and 4 commands. Its home store sent a reservation, a prewrite and a resolution to the
other store, so every pair of stores exchanged small frames. Cost follows socket writes and syncs, and on the same 32 cores 24 stores
committed 31,000 transfers/s where 3 committed 72,000.

## Design

1. **One-phase commit.** The other ranges are prewritten first. The primary's leader locks in memory, fetches the commit timestamp, and
   proposes the existing prewrite and commit effects as one command. No format changes.
2. **A prewrite evaluates its operations**, which replaces the reservation's round trip.
3. **The client coordinates** a small batch without a hot key, on the connections that its reads use.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Where memory locks live | A second tree in the lock table, behind the same filter and mutex. `GetLock` returns either kind, so every read, reservation, watcher and status request sees them without a check of its own. | A separate table, with a check in each of five kinds of read. |
| When a rejection is final | The request is sent once, and its start timestamp passes the store's filter of batch ids first. | A rollback record after each rejection: one more command, and every redirect would have been an unknown outcome. |
| A duplicated prewrite | It finds the original's lock or commit and is rejected. The client takes one response, and a success belongs to the only lock. | Returning the lock's value, which loses the results of earlier operations on the key. |
| A failed condition | Reported at once if every earlier operation was evaluated. No key has a commit above the start timestamp, so all values held together at the first read, and a quorum confirms each response. | Always falling back, which would make a declined transfer cost more than before. |
| The primary of a batch | The last key that is incremented. The payer's conditions then fail in the first request, before any lock. | The home key, which evaluates them last. |
| A commit above the start timestamp | Rejected, so that the commit intervals of a key stay disjoint. | A second start timestamp for the primary's range. It would save an estimated 1% of attempts. |
| Batches that keep falling back | A rejection counts toward the key's rank. If over a quarter of a client's attempts are wasted, one batch in 32 tries. | |

## Measurements

In virtual time a transfer between two ranges takes 5 round trips and 3 commands, instead of 6 and 4. An interactive one takes 8 and 3.

The wallet mix with merchant skew, in a closed loop of 2,048 callers, with servers and clients on 8 cores of a busy machine. Runs last 4 to 5 s and
alternate. Differences below about 10% are noise. First the fast path alone, as the previous client against the new one on one cluster:

| Cluster | Transfers/s, at the home | On the fast path | Server CPU, us | Socket writes |
| --- | --- | --- | --- | --- |
| 12 stores, 4 clients | 14,032, 13,477 | 15,630, 16,231 | 480 to 393 | 9.2 to 7.1 |
| The same, uniform skew | 14,662, 12,432 | 15,487, 16,135 | 488 to 375 | 9.0 to 5.7 |
| 3 stores, 1 client, shared homes against none | 29,038, 27,055 | 27,061, 27,952 | 195 to 199 | 1.3 to 1.4 |
| 3 stores, 8 clients with 128 callers each, one run | 21,198 | 20,917 | 251 to 243 | 3.4 to 3.3 |

The client's CPU rises by 5 to 15 us. Shared homes stay from 16 batches in flight to one range: they are as fast there, with 0.7 commands for a
transfer instead of 1.9. A threshold of 4 gave 19,103 in the last row. The threshold is [now 48](side-workloads.md#after-queued-commits-and-overlap-homes).

Then the previous release against the build with this change, [eager followers](eager-followers.md) and deferred resolutions:

| Cluster | Release | This build |
| --- | --- | --- |
| 12 stores, 4 clients | 13,077, 12,828, 12,785 | 14,777, 13,924, 13,648 |
| 3 stores, 200 ranges, 4 clients | 20,099, 22,788, 23,966 | 24,152, 26,556, 25,575 |
| 3 stores, 1 client | 33,390, 31,385 | 31,637, 29,357 |
| The same, interactive, uniform skew | 22,794, 24,731 | 24,866, 24,961 |

On an idle 32-core machine, with 4,096 callers and runs of 12 s, and also with the storage changes of that day:

| Cluster | Release | This build | Server CPU, us |
| --- | --- | --- | --- |
| 24 stores, 8 clients | 28,055, 27,212, 31,212 | 36,255, 32,850, 37,346 | 841 to 624 |
| 3 stores, 1 client | 74,645, 68,798, 70,019 | 44,720 (the host withheld CPU time), 70,071, 73,588 | 263 to 259 |

The gain is far below the 1.7 times of an unsafe prototype. With 200 ranges, the fast path's handlers are 9% of a store's profile and the homes 7%;
the Raft loops are 34%. With 8 stores, system calls are 20%. About 27% of the transfers have a ranked key and go to their homes. Committing those
together at the primary was not built: uniform skew, which has none, is not measurably faster.

With 128 callers, declined and repeated transfers run at 1.3 to 1.5 times the release's rate, and at 1.0 to 1.2 times if their keys span four
ranges. With 1% of the coordinators crashing at 8,000 transfers/s, the read p99 was 8.5, 7.3 and 4.6 ms against 4.6, 8.0 and 5.0, and the slowest
read 85, 132 and 80 ms against 11, 25 and 117.

## Planted bugs

Each of these fails a test of `client/one_phase_test.go` or `client/fast_path_test.go`, or the tests of lost replies: a cached read, a point read,
a scan or a status request that ignores memory locks; their release before the proposal; a rollback after an absent primary; no filter of
duplicates; an unknown outcome taken for a rejection; no wait for the oracle; an evaluation that ignores a lock or a commit above the start
timestamp; a failure reported before an unevaluated operation; an unlocked compared key; no rank after a rejection; no probe; no limit for an
unresponsive range; no wait for a failing range. Of four that ran in the simulation, it caught the early release, the ignored lock and the
ignored commit. It missed the absent filter of duplicates in 30 seeds.

The TiKV front end commits a prewrite with `try_one_pc`. Its clients may repeat that request through another process, or through an older front end that
declines it. So the secondary locks are those of any TiKV transaction, and only the primary decides a rollback. An unknown outcome fails the call, as for a commit.

## What went wrong

- **Unknown outcomes where a prewrite had failed definitely.** A one-phase commit to an unreachable leader may have been applied, so its
  secondaries stay locked for the whole outage. A fault test showed it first as `ErrCommitUnknown` instead of `ErrUnavailable`. An idle
  coordinator now has a quorum confirm the primary's leader while it prewrites the secondaries, which costs frames but no latency. A busy
  one stops sending to a range that has not responded within a lock TTL. A transaction on one range that has read nothing takes two phases.
- **A range's rejection throttled the whole client.** A full lock memory answers `CODE_OVERLOADED`, which the fast path took for an overloaded
  store. It now falls back.
- **A caller that repeats its keys became slower.** Its prefetched start timestamp lay below its own last commit, so each batch fell back and
  took 7 round trips instead of 6. The client now sends a batch to its home if it has committed one of the keys in the last 50 ms.
- **An absent primary was answered for any read timestamp.** The answer without a latch skipped the check against the oracle.
