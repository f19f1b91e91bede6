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
| Spans built by apply from deletes | Apply does not know that no live key lies between two deleted ones. So the first scan pays in full. |
