# Storage layout

## Problem
A transfer inserts 12 versions over its three replicas and needs 5.4 point reads, 4 conflict checks and one absence
check. A Pebble point read costs 10 to 25 µs, and a lock in Pebble doubles the cost of a write, so the layout has to keep
Pebble off everything but the inserts. Figures below are from `BenchmarkWallets` on a 32-vCPU virtual machine that other
work kept at a load average of 17 to 66; differences under 20% are noise. `docs/storage.md` has the formats.

## Decisions
- **Escaped keys, so that the comparer is `bytes.Compare`.** It costs 12 bytes for each key, before prefix compression.
- **Column first, not key first.** With the column after the user key, a range would be one span, but scans would step
  over rollback records and long values. Not built.
- **Rollback and lock records have their own columns.** A read never skips them, and they cannot overwrite a version.
- **The own commit record is the oldest one above `start_ts`**, since no other commit falls inside a transaction's
  interval. A retried prewrite on a key with a million versions costs two seeks.
- **Lock lookups go through a counting filter**, so reads of unlocked keys take no mutex. Locks copy their key and value
  (2 allocations each) instead of aliasing the log entry, which a long-lived lock would pin.
- **The version cache packs variable-length entries into 512-byte buckets.** Fixed 64-byte slots would hold only 49 bytes
  of key and value. At 80 bytes of budget for each 22-byte row, over 97% of the rows stay cached. A read costs 1.0 µs
  against 14 to 16 µs from Pebble.
- **An absent key is cached until its first write, and then dropped.** The entry answers the prewrite's absence check.
  Updating it in place would fill the cache with ledger entries that are never read by key.
- **Range size is a counter of uncompressed bytes.** Pebble's estimate omits the memtable. After a split, the leader
  measures each part when it first asks for the size.
- **A collection pass waits for enough garbage.** A pass reads the whole range, and with 100 GB on a node nearly every
  range has a little garbage at every safe point. A block property filter on timestamps would turn the pass into one
  seek for each written key; not built.

## Tried
| Change | Result |
| --- | --- |
| Padding between the fields that readers load and those that `Apply` writes | Apply time for a transfer beside 4 spinning readers, before and after, run side by side: 34.6 and 23.6, 45.1 and 38.1, 29.8 and 21.5 µs. Kept. |
| Inserting a large `Apply` from 4 goroutines (254acd3, removed in f606bc1) | 14.8, 18.2 and 18.6 µs without; 15.1, 16.6 and 16.2 µs with. No clear gain, but the machine had no idle cores. Worth repeating on an idle one if a single range is the limit. |
| `MADV_HUGEPAGE`, in a separate pointer-chasing program | A dependent load in 64 MiB: 248-304 ns without, 280-385 ns with. In 1 GiB: 470-486 ns and 296-416 ns, with page faults 3 to 6 times slower. Not adopted. |

Half of `Apply` is Pebble's skiplist search, which waits for memory. Reusing iterators was not built: creating and closing
one is under a tenth of a point read in the profile, and a pooled one pins memtables.

## Wrong guesses and bugs
- **MinLZ with row blocks does not exist.** Pebble falls back to Snappy below table format v6, which is columnar. The
  profile showed `snappy.encodeBlock`. The options now say Snappy.
- **The first point read figure was 100 µs**, with a cold block cache. The benchmark now loads it first.
- **Pebble's row block writer pools channels for the whole process.** The second `testing/synctest` bubble dies with
  "send on synctest channel from outside bubble". Engines in a bubble write columnar blocks, so simulations do not cover
  the row format; the tests outside bubbles do.
- **A flushable ingestion is not durable without the write-ahead log.** With it enabled, the power loss test of snapshot
  installation fails. It is disabled.
- **A failing `pebble.Open` leaves compactions running**, and they panic on the closed file cache. The damaged-file test
  hit this in one of a few dozen runs; a restart on a full disk takes the same path. The engine has its own compaction
  scheduler, which starts after `Open`.
- **`Logger.Fatalf` must not exit, but Pebble continues if it returns.** It could then delete a table that a manifest
  record with a failed sync names. After a failure, the file system wrapper refuses further changes.
- **Collection during replay could revive a deleted key.** A pass sees only a delete marker, replay rewrites the put below
  it, and the pass deletes the marker. Found on paper. A pass stops once a version at or below its safe point is applied.
- **A collected delete could hide a conflict with `read_ts`**, because only `start_ts` is checked against the safe point.
  Found on paper. A key without versions now conflicts if a delete after `read_ts` may have been collected.
- **A destroyed range kept its space on a small store.** No table lay wholly inside one range deletion, and nothing else
  triggered a compaction. Found by the space reclamation test; `Destroy` now compacts a span that was a large share of the disk.

## Do the tests detect faults?
Ten faults were injected, one at a time: floors lost in recovery or a split, a shared cache generation, no fill check, a
lock replaced before its version is visible, no removal of the span outside a snapshot, and the reverse of three fixes
above. Nine failed a test. The span removal did not, because the stale keys in the test were unflushed and vanished in
the crash anyway; the test now flushes some, and fails.
