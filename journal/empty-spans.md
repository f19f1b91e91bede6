# Empty spans

## Problem

A consumer polls a queue by scanning its prefix, and deletes what it has read. Each poll stepped over every row deleted within the GC
retention, and then over Pebble's tombstones until a compaction. With 300,000 deleted rows, eight consumers and 300 transfers/s, a poll took 2 s.

## Design

Each `Range` keeps disjoint spans in which no read at or above `emptyTS` finds a value (`empty_spans.go`). Scans find them, and read
the segments between them with one iterator.

- **Only a put can break a span**, and a put reaches Pebble in two functions: `publishWrites` (both apply paths) and `applyIngestion`. Both
  cut before they write. Every other source of versions creates a new `Range`.
- **A key joins a span only if its newest version is a delete** that the scan sees. The reverse scan therefore seeks to the newest version of a
  key with many, and seeks again only if that one is above the read.
- **Tombstones count too.** After GC the iterator returns nothing for the deleted rows, but its `PointCount` still grows.

## Options

These were rejected by reasoning, except where a count is given.

| Option | Why not |
| --- | --- |
| A fill token for the range, as in the version cache | An append during the scan would void the span, and a busy queue always has one. A scan registers instead, and collects up to 32 bounds of concurrent puts. |
| One span for each queue, extended by each poll | Its timestamp is that of the newest delete, so a second consumer whose snapshot is 1 ms older steps over everything. `TestActiveQueueHasBoundedPolls` fails with it. Adjacent spans merge only when their timestamps differ by less than their age. |
| Spans that reach the end of the scan | Each append would cut one. A span ends at its outermost deleted key, unless tombstones lie beyond. |
| Eviction by last use | One export over sparse data would evict a queue's large span. Eviction by record count, with aging, keeps it. |
| Spans built by apply from deletes | Apply does not know that no live key lies between two deleted ones. A background scan does, see [below](#the-first-poll). |

## Measurements

The machine was shared, and its speed varied by a factor of 1.7 between runs. The engine's rows are ranges over eight alternating runs, with cached blocks.

| Case | Before | After |
| --- | --- | --- |
| Engine, first empty poll over 300,000 deleted rows | 62-106 ms | 63-120 ms |
| Engine, repeated poll | 62-108 ms | 4-8 µs, no record met |
| Engine, scan of 11 live rows | 4.0-7.1 µs | 4.4-7.3 µs |
| Engine, 10,000 live rows, forward; reverse | 1.48-2.88; 1.87-3.51 ms | 1.54-2.97; 2.02-3.60 ms |
| Three stores, one consumer (one run) | | p50 0.2 ms, p99 3 ms, maximum 287 ms |
| Three stores, eight consumers and 300 transfers/s (one run) | 2 s | p50 0.6 ms, p99 7.6 ms |

A poll of a queue that gains and loses 10 rows between polls meets at most 150 records, in either direction.

## Planted bugs

The package's tests caught all of 16: no cut by apply or by an ingestion, a bound one key short, spans used by older reads or kept across a snapshot,
a merge with the lower timestamp or of all spans, three ways to lose a concurrent put, four ways to overlook a newer version, a span beyond the end of a
page, and one beyond a read error. The last survived at first: the span ended at the last deleted key anyway, until the test put another span behind it.

The simulation creates a span for every deleted key and rereads whatever a scan skips. Of 8 seeds, 8 failed without the cut by apply, 7 without the cut by an
ingestion, and 6 when older reads used the spans.

## The first poll

The first poll over 300,000 deleted rows still took up to 287 ms, against a target of 100. Stepping faster cannot reach it: the engine alone needs
90 ms for the 600,000 records. A leader now scans outward from every 1,024th key that it deletes, up to the nearest row on each side. Scattered
deletes cost two seeks for each sample, and a run is read once, because later samples skip its spans.

| Case, three stores on 3 shared vCPUs | Before | After |
| --- | --- | --- |
| Slowest poll of one consumer, 300,000 deleted rows (one run each) | 287 ms | 8.3 ms |
| First scan after a million deletes (before: the previous release) | 269, 385, 756 ms | 0.8, 0.9, 0.9 ms |

The samples took 1.7% of the servers' CPU in a run that writes, scans and deletes a million rows. Followers take none: that would triple the
cost, and would help only the first poll after a change of leader, which therefore still pays in full.

## The cost of a row

Full scans cost 8 to 26% more server CPU than in the previous release. The suspect was `Iterator.Stats`, which is called for each key, but it was
1.5% of a scan's profile, and the finder 7%. Undoing the escape of a key with zeros was 20%, because it searched and copied once for each zero,
and decoding a commit record 6%. Those two now have shorter paths, and the finder skips a call between adjacent rows.

## More queues than spans

One range with 300 deleted rows at the head of each queue, polled in turn, in the engine alone. Every poll returned its one row. The figures are of the fourth round, in one run.

| Queues | Records that a poll meets | Time of a poll |
| --- | --- | --- |
| 200 | 1 | 10 µs |
| 300 | 258 | 130 µs |
| 500; 1,000 | 301 | 106; 151 µs |

Beyond the 256 spans of a range, polls in a fixed order evict each other's spans, and cost about what the first poll does. Nothing was changed: the manual states the limit, and a split doubles it.
