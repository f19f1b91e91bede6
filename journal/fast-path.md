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
