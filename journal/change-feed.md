# The change feed

## Problem

An outbox that a consumer reads by cursor skips events, because a lower key can commit later. A feed must deliver whole transactions in commit
order, from thousands of ranges, while secondaries commit late and leaders move, and a consumer must not be able to hurt the payments.

## Decision: a series of snapshot reads

The consumer fetches T and reads the interval from its cursor to T. A store serves that as a read at T, through the lock check and the
`runRead` loop of a scan. The resolved timestamp is T itself.

| Option | Verdict |
| --- | --- |
| Stores push events and a resolved timestamp for each range | Not built. It needs a queue for each consumer, a catch-up that overlaps the stream, resubscription after each split, a buffer in the consumer while one range lags, and a second implementation of the rules for locks. |
| Polls, with T capped by the oldest lock | Not built. Each store returns another timestamp, so the consumer buffers again. A long transaction or an orphan would stall the feed, unless it also asked the primary. |
| Polls that resolve the locks below T | Chosen. Every span ends at the same timestamp, so any request can be repeated or continued on another store. |

Memory locks arrived after the feed, and needed no change in it, because `findBlockingLocks` sees them. The price of polling is latency:
150 ms from a 100 ms interval and a 40 ms wait, which lets ordinary locks clear before the request meets them.

Each poll still confirms every range. Messages follow the stores, but work follows the ranges, so the interval grows with their number. With
16,000 ranges on 3 stores, one burst of all confirmations raised the p99 of reads, which share the rounds. Three runs each, at 1,000 transfers/s:

| Confirmations | Read p99 without a feed, ms | With a feed |
| --- | --- | --- |
| All at once | 5.3, 3.6, 2.9 | 7.2, 6.5, 11.0 |
| 256 at a time | 5.8, 3.6, 3.1 | 5.0, 2.9, 4.8 |

The p99 of transfers ranged from 6 to 79 ms in these runs, with and without a feed, so they show nothing about it.

## Two sources, one order

A scan cannot skip memtables: 1,000 changes took 0.4 s of the stores' CPU beside a million others. Polls therefore read a log in memory, which
apply fills from its Pebble batch. The log is only a cache with a floor. Eviction, an ingested table and a new leader all just raise the floor,
and a request below it scans. A page from the log is sorted into the order of a scan, so both sources share one cursor.

In a profile of three saturated stores with one consumer, requests took 0.6% of the CPU and the log 0.5%. The block property costs every cluster
0.2% of the CPU. It made a test table 0.7% larger. A time-ordered copy on disk would cost each transfer hundreds of bytes.

## Sorting a backlog

Scans return key order. Shortening the interval until it fits in memory needs no disk, but compacted blocks mix all times, so each interval
scans the span again, and the cost is quadratic. An external merge sort scans once for each 4 GiB. The shorter intervals remain for a backlog
beyond that, and for a process without a temporary directory. For 4 million loaded wallets and a few seconds of transfers, on 3 busy cores,
`perkv watch` took 7.1 s and 163 MB with the file, and 12.0 s and 185 MB without, for identical changes.

A consumer that was stopped for 30 s beside a saturating load, all on 3 cores, caught up in 5 s. Transfers fell by about a quarter meanwhile.
An orphaned transaction of 500,000 keys arrived there as one batch, 4.4 s after its primary's commit.

## Holds

A hold moves when the loop body returns and continues. It is not renewed while the body runs: a consumer that hangs would otherwise stop GC for
good. A stream or a pipe cannot tell what its reader has processed, so the gateway's stream and the command take no hold. `WatchPage` does, since
each request states the caller's cursor.

## Wrong guesses

- The store first validated T against the oracle. That cost a request for each store and poll, which a scan does not pay. It would also have hidden the
  race that `TestWatchWaitsForACommitTimestampInFlight` looks for, because the validation waited behind the delayed commit timestamp.
- Each range's scan first took its own slot of background work, and so its own pause. A page now takes one slot for all of its ranges.
- The first tests missed a store that ignores the end of its range: the ranges share an engine, so only the log shows that bug.

## Planted bugs

| Bug in the product | Directed tests that fail | Simulation: failures among 7 seeds with a feed |
| --- | --- | --- |
| No lock check | 5 | 4. The fault test on real processes fails too. |
| A new log claims the past | Many | 7 |
| No check of the range's bounds | `TestWatchFollowsASplitThatItsRoutesLack` | 1 |
| No confirmation of the leader | `TestWatchResolvesNothingOnALeaderThatIsCutOff` | 0 |
| Memory locks ignored | `TestWatchWaitsForACommitTimestampInFlight` | Not run |
| Only the first page of locks checked | `TestWatchPassesPagesOfUndecidedLocks` | Not run |
| No check of the safe point | 2 | Not run |
| An ingested table leaves the floor | 2 | Not run |
| The hold moves before the loop body | `TestWatchHoldNeverPassesAnUnprocessedBatch` | Not run |
