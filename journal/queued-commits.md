# Hot keys on the fast path

## Problem

The [fast path](fast-path.md) rejected every hot key, so 27% of the wallet mix went to homes. Most of those keys are merchants with a few
batches in flight. Their groups saved no command, and cost a reservation, a prewrite and a resolution between two stores. A group also
prewrites all of its payers together, so it waits for the slowest of their stores, and the next group waits for it. On 12 separate
machines the busiest merchant's p99 was 1.5 to 2 times the overall one, and uniform skew had a p99 of 180 ms against 200 to 300.

Uniform skew bounded the gain in throughput: 17,359 against 16,257 transfers/s on 12 stores.

## Design

The client prewrites the other ranges first, as for any batch, and names one key of the primary's range as *queued*. The leader collects
the requests that wait for that key in a *round*. It evaluates them in order, each on the value that the previous one has left, locks their
keys in memory, fetches one timestamp for each, and replicates one command. The hot key is thus occupied for one oracle request and one
replication, and never for a request to another store.

| Question | Choice | Rejected |
| --- | --- | --- |
| The transaction of a round | Each batch stays one, with its own primary, commit timestamp and token. | One transaction with a list of ids. The secondaries are locked before the round exists, so they cannot name it. |
| The primary | Another key of the batch in that range. Without one, a hot key goes to its home. | The hot key. A status request finds a commit record as the first one above its start timestamp, which needs disjoint intervals. |
| The queued key's record | It keeps the batch's start timestamp, so its interval may overlap others. `findOwnCommit` no longer infers anything from the newest record's start timestamp. | A second start timestamp. The audit after a recovery groups records by it, and would have omitted the credit. |
| Its memory lock | Only the first batch's, of the kind put. A reader that may pass the first commit may pass the later ones. | |
| A failed condition | Reported only if the key has had its value since the start timestamp. Otherwise the batch falls back. | Reporting it at the round's position. A secondary may have expired unnoticed by then. |
| A lock or reservation of another writer | The round queues for a reservation, as a transaction does, for at most one lock TTL. It does so only for a hot key, which is never a secondary. | The front of the queue, as for a home. A home and a round would have alternated there and starved all others. |
| Which hot keys | Any, if it is the batch's only one. | Only those that may share a home. The cashback wallet and the busiest merchant then stayed at their homes, and kept most of the tail. |
| Very hot keys | A client prefers the home for a second after a batch has followed 16 others, and one for each range, in a round or group. Groups then share prewrites. | |

A batch with a sequenced insert is not queued, because its row's key depends on a second hot key.

## Measurements

In virtual time: 9 stores, 45 ranges, 2 ms each way, 3,000 transfers/s for 8 s, one run each. With the tail, 1% of one store's frames take 20 to 80 ms
longer. Latencies are in ms.

| Build | Batches at homes | p99 | Busiest merchant's p99 | With the tail: p99 | Its merchant's p99 |
| --- | --- | --- | --- | --- | --- |
| Homes | 7,162 | 45.8 | 68.4 | 53.7 | 79.6 |
| Rounds, only for keys that may share a home | 1,119 | 40.0 | 57.4 | 41.6 | 66.8 |
| Rounds | 199 | 31.6 | 51.7 | 34.8 | 50.9 |

The median is 22 ms in all, and uniform skew has a p99 of 26 ms. What remains is the cashback wallet paying a hot merchant: that batch has two hot
keys, and its group holds the merchant for about 40 ms.

On real processes, with 12 stores and two clients on 8 cores, alternately, before the last choice of the table:

| Build | Transfers/s | Server CPU, us | Socket writes | Commands |
| --- | --- | --- | --- | --- |
| Homes | 10,974, 12,378, 11,163 | 554, 492, 540 | 9.2 to 10.3 | 2.77 |
| Rounds | 11,189, 13,604, 14,284 | 513, 446, 424 | 8.3 to 8.8 | 2.57 |

## Planted bugs

Each failed a test of `client/queued_commit_test.go` or `internal/mvcc/memory_locks_test.go` in 3 of 3 runs: no mark on the later primaries during
the fetch; a memory lock that only locks, for a first batch that compares the key; the old `findOwnCommit`; a stale value for the next batch; a
failure reported from a newer value; no reservation. The simulation sends bursts of such batches. It caught the stale value in 6 of 12 seeds, and missed
the absent mark in 12.

## What went wrong

- The channel of a waiting request was kept in a pool, and so crossed between the virtual clocks of two tests.
- A round first took at most 256 batches. On 12 separate machines in a closed loop, the busiest merchant's p99 was then 1,466 ms against 333 overall. The probable
  cause is that only one round runs between two groups of the cashback wallet. The limit is now 2,048; those machines have not measured it.
- A scan that passed a round's first commit waited for the later ones. It now compares the first start timestamp of the round (`firstStartTS`). The p99 of a hot
  wallet's statement fell from 3.59 to 4.09 round trips to 3.52 to 3.66.
- The first simulation run hung, for a bug next door: [row latches across a change of view](bugs/sequenced-row-latches.md).
