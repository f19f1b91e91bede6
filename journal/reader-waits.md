# Readers and undecided locks

## Problem
A quarter of the reads go to a wallet of a recent transfer, and a hot wallet is locked nearly all the time. Such a reader
waited for the lock's release: the other prewrites, a timestamp and a replicated commit. More than 1% of the reads did, so
that wait was the read p99. `min_commit_ts` rarely helped, because a fresh read timestamp is above it.

Most of these waits are needless. If the commit timestamp has not been fetched yet, it will exceed the reader's.

## Options
1. **Ask the primary at once, with a replicated push.** It costs a Raft entry for each reader. Not built.
2. **Push in memory.** A new leader does not know the pushes, so it must refuse a caller's commit timestamp that predates
   its term. Not built: it adds a rule to the TiKV path, which gains nothing from it.
3. **Leader-timed locks.** The native coordinator never chose a commit timestamp anyway. Its prewrites now promise that,
   and the primary's leader marks the lock in memory before it asks the oracle. A reader ignores an unmarked primary, and
   secondaries in its range. For any other secondary it asks the primary at once, which answers without a latch or a write.

The third was built. The mark needs no replication: the read's quorum confirmation shows that any later leader fetches
its timestamp after the reader did. TiKV clients choose their timestamps, so their locks keep the replicated push.

## Gain
Virtual time, a round trip of 3.5 ms, 6 stores, 5,000 transfers/s. Read p99 / p99.9 in ms, two runs; the p50 is 12.9.

| Variant | One payee | Merchants | Uniform |
| --- | --- | --- | --- |
| Wait for the release | 20.0 / 22.4, 20.1 / 22.1 | 15.2 / 26.1, 15.2 / 22.7 | 14.8 / 15.7, 14.8 / 16.1 |
| Leader-timed, but wait at a remote secondary | 15.5 / 34.1, 15.4 / 21.6 | 14.9 / 24.5, 14.9 / 24.3 | 14.8 / 15.6, 14.8 / 15.7 |
| Leader-timed | 15.3 / 17.4, 15.3 / 17.2 | 14.9 / 20.4, 14.9 / 20.3 | 14.8 / 15.7, 14.8 / 15.6 |

**Wrong guess: that locks also set the p99 on one machine under merchant skew.** At 30,000 transfers/s on 32 vCPUs it was
7.9, 5.1 and 6.1 ms with leader-timed locks, and 6.8, 4.6 and 5.6 ms without. The former always ran first, and other
variants with leader-timed locks later in the same rounds had 4.5 to 7.5 ms, so there is no gain and perhaps a small loss.
That tail is made of scheduling, collections and flushes ([single-machine.md](single-machine.md)).

## Waits that did not overlap
On three machines the read p99 with one hot wallet was still 21 ms, for a median of 10. A read that met a lock first
awaited its leadership confirmation, and then acted on what it had seen a round trip earlier:

1. The commit timestamp had arrived meanwhile, above the reader's, and its notification had been missed. The reader waited
   for the release. It now checks the primary's lock again after it has registered for a change.
2. It asked a remote primary even if the lock was gone by then, and did not notice a release during that look-up. The
   look-up now starts with the confirmation, and the first of its answer and the release ends the wait. The primary
   likewise overlaps its own confirmation with its wait for the oracle.
3. A hot lock lives about as long as a reader expects, so some of these waits timed out. The settlement that followed waited
   twice for the next group's latch, about 6 round trips in all. A release now ends that wait too.

Virtual time, 3 stores, a round trip of 3.5 ms, 5,000 transfers/s. The last three columns are p99s in round trips.

```sh
go test ./test/hotkeys -v -run ReadOfAHotWallet -mix-rate 5000 -mix-skew single
```

| Skew, variant | All reads, p99 / p99.9 in ms | Unlocked key | Hot balance | Hot statement |
| --- | --- | --- | --- | --- |
| Single, before | 16.5 / 35.5, 17.7 / 35.7, 20.6 / 36.5 | 4.2 to 4.3 | 9.8 to 10.5 | 9.9 to 10.5 |
| Single, 1 and 2 | 15.2 / 15.9, 15.1 / 15.9, 15.2 / 16.1 | 4.2 to 4.3 | 4.3 | 4.3 |
| Merchant, before | 15.5 / 22.4 | 4.4 | 7.5 | 7.6 |
| Merchant, 1 and 2 | 15.4 / 18.3 | 4.4 | 8.2 | 7.9 |
| Merchant, all three | 15.4 / 17.4 | 4.3 | 5.4 | 5.7 |

An unlocked key takes 3.7 round trips at the median, because requests to the oracle and confirmations are paced. Under
merchant skew the busiest wallet is also a secondary of the cashback wallet's groups, and a reader that must see such a
commit waits for its resolution.

A queued batch no longer prefetches a start timestamp, since that request delayed the running group's commit timestamp. The
transfer p99 went from 42.9, 41.1 and 41.4 ms to 41.1, 39.3 and 39.2 ms. A whole round trip would need the next group to
prewrite before the previous one has committed, and so a prewrite that requires a particular version. It was not built.

## A bug that review found
A split moved the same lock object to the new range. A commit that still waited for the oracle under the old range's latch
could then fail and restore the mark, while its retry in the new range had a timestamp. Readers skipped a commit at or
below their timestamp. A moved lock is now a copy with its own mark ([independent-check.md](independent-check.md)).
