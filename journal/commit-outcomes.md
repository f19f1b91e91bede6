# Commit outcomes outlive version GC

## Problem

`ResolveCommit` read the primary's commit record, which version GC deletes 10 minutes after the key is overwritten. Below the safe point, even an
aborted transaction got an error, because "absent" could mean "collected". A payment service that is down for a quarter of an hour could not learn
whether its last transfers had happened. On real processes with a GC retention of 2 s, the release answered 0 of 60 tokens after 7 s.
[No bounded store answers for ever](bugs/commit-token-expires.md), but a day is cheap.

## Options

Only the chosen design was built. The other verdicts are from reading and arithmetic.

| Option | Verdict |
| --- | --- |
| A GC retention of a day | Keeps every version, and a hot balance has thousands a second. |
| An outcome record at each commit | One more write on the commit path, also for primaries that are never overwritten. |
| GC writes outcomes under `key, id` | Splits, snapshots and repair would work unchanged. But expiry is a scan and a tombstone for each outcome, and random inserts rewrite the whole column in compactions. |
| **GC writes outcomes under `time bucket, key, id`** | **Chosen.** Old buckets never change, and each expires with one range deletion. A range has one section for each bucket, 21 or 22 for a day. |
| One record for a group of batches | Smaller, but an id that never committed would need a scan of a hot key's whole day. One record for each id needs one Bloom filter probe for each bucket and table. |
| A bucket width that follows the retention | Replicas that collect under different settings would store one outcome under different keys, which the checksum could not tell from two. |

## Decisions

- **The flag marks secondaries, not primaries.** A record of an older format, or of a leader that had not heard of the finalization, then counts
  as a primary. A missing flag costs bytes, and never an answer.
- **A TiKV transaction has no flagged records.** Its caller names the key of `CheckTxnStatus`, and after GC a secondary key reported a commit as rolled back
  (`TestStatusCheckResolvesBelowTheGCSafePoint`, 3 of 3 runs). An error below the read safe point would also be safe, but no abort would resolve after 10 minutes. The cost is an outcome for each key.
- **The leader replicates the flag.** If each replica set it by its own gate, equal logs would give different records and different outcomes.
- **Each engine knows what it has lost.** Meta's outcome safe point alone would make safety depend on when a store hears of it. The engine's own
  bound starts at its safe point, and travels with snapshots and checkpoints. Meta's value bounds it, which table repair uses if the engine's record is lost.
  The read safe point would be safe there too, but one bad block would cost a day of outcomes, and snapshots would spread that to other stores.
- **Two outcome safe points**, as for versions. With one, a follower could delete at a value that the leader had not received, and `range check` would fail.
- **The checksum is a sum.** One replica has an outcome as a commit record, another as an outcome record, and after a replay a third has both.
- **A group's start timestamp gets an outcome too.** No token names it, but a paused coordinator or lock resolver can still ask for it.
- **Outcomes do not split ranges.** Ranges never merge, so a day's traffic would leave permanent splits, and a hot key cannot split anyway.

## What was wrong at first

- The index of a hot key's batch ids dropped all records below the safe point. Those that still await their pass have no outcome yet, so an old id would have
  been in neither. The index now drops only what is gone, and belongs to one generation of the range, because a snapshot can bring records back.
- A late resolution writes a rollback record at an old timestamp. That counted as garbage of that age, which forces an unpaced pass over the whole range.
- Under a retention below 70 minutes, the newest bucket is trimmed record by record. On a full 24 MiB disk with 1 MB of outcomes, the tombstones took the reserve
  and the ballast, and all three stores stopped (3 of 3 runs). The trim now alternates with compactions there
  (`TestShorterOutcomeRetentionFreesADiskThatOutcomesHaveFilled`).
- Raising the read safe point also discarded outcomes, which is right for a restore. The merge of a diverged meta member uses the same function, and would have discarded a day.

## Cost

`go test ./internal/mvcc -run '^$' -bench OutcomeCost -benchtime 1x`: one replica, one million transfers between 200,000 skewed wallets, balances only. The CPU time is that
of one pass, its flush and one full compaction. Three alternating runs on 4 cores of an Intel Xeon virtual machine, with a load average of 56 to 114.

| Transfers | CPU µs a transfer, without outcomes | With outcomes | Bytes an outcome | Bytes a transfer |
| --- | --- | --- | --- | --- |
| Transactions | 2.74, 2.70, 2.64 | 5.90, 5.72, 5.57 | 12.6 | 11.5 |
| Batches in groups of 2 | 3.10, 3.64, 3.38 | 6.78, 6.90, 6.12 | 10.1 | 15.1 |
| Batches in groups of 8 | 2.83, 2.78, 2.92 | 3.85, 4.94, 4.98 | 11.0 | 12.4 |

So outcomes add 1 to 3.7 µs to each replica's GC of a transfer, which about doubles it. A growing bucket is compacted more than once, which this omits.
At 80,000 transfers/s, 15 bytes are 104 GB a day for each copy. The sizes rely on primary keys that repeat within a bucket. With 64-byte random keys, each inserted and
deleted by its own batch, an outcome took about 56 bytes; deleting half of 20,000 such rows of 1 KiB from full 24 MiB disks freed 9.7 MB on each (one run).

## Planted bugs

| Bug | Detected by |
| --- | --- |
| GC saves no outcome | 10 of 10 simulation seeds: a commit later reported as aborted, or unequal checksums |
| The lookup skips the column | 10 of 10 seeds; `TestTokenResolvesAfterTheRetention` |
| Tokens expire with the GC retention, as before | 10 of 10 seeds; `TestTokenResolvesAfterTheRetention`, 40 of 40 runs |
| The first outcome safe point ignores earlier passes | `TestEngineMatchesModel` |
| The batch index survives a snapshot | `TestOldBatchOfAHotKeyResolvesBeforeAndAfterItsPass` |
| A lost outcome block quarantines nothing | `TestOutcomesAreCompleteOrQuarantinedAfterDamageToAnyTable` |
| The checksum counts a replayed record twice | `TestChecksumCoversOutcomesAboveItsSafePoint`, `TestEngineMatchesModel` |
| An ingestion precedes the flush of the format version | `TestNewFormatFromAPeerConvertsTheEngineFirst` |

The second lookup in `serveResolveBatch`, for a batch that commits and is collected between its search and its latch, has a [directed test](simulation.md#five-missed-bugs-and-two-unreached-steps).

On real processes, a cluster of the release was upgraded, returned to the release, upgraded again and finalized. All 60 later tokens resolved correctly, after GC, a split and a
restart, and also through the release's gateway. The 120 collected before the finalization got the error.

## Review

A model-run review read the paths of GC, snapshots, restarts, finalization and restore, and found no wrong answer other than that at a TiKV secondary key. On five real stores with a GC retention of 1 to 20 s,
it compared each resolution with a unique row of the same transaction or batch. The primaries were hot keys that were set, deleted or locked, and short deadlines left the outcomes unknown.

| Run | Tokens | Wrong | Expired |
| --- | --- | --- | --- |
| 170 s: splits, replica counts of 3, 4 and 5, a kill of each node | 87,693 | 0 | 0 |
| 100 s: outcome retentions of 8 s, 1 ms and 7 days, an empty disk, a kill of all nodes | 48,623 | 0 | 19,939 |
