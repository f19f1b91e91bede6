package mvcc

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

const (
	// maxEmptySpanSize bounds the memory of the empty spans of a range. A span counts emptySpanOverhead and its bounds.
	maxEmptySpanSize, emptySpanOverhead = 32 << 10, 96
	// maxWrittenBoundsCount bounds spanScan.written.
	maxWrittenBoundsCount = 32
	// emptySpanMergeAge is the age of emptyTS from which adjacent spans always merge.
	emptySpanMergeAge = kv.Timestamp(time.Minute/time.Millisecond) << kv.LogicalBits
)

// emptySpanPolicy differs from its default only in tests.
type emptySpanPolicy struct {
	minRecordCount uint64 // The records that a scan must step over to create a span.
	probeInterval  uint64 // The deletes of a range for each spanProbe, or 0 for no probes.
	isVerified     bool   // Every scan also reads the spans that it skips.
}

var (
	defaultEmptySpanPolicy  = emptySpanPolicy{minRecordCount: 64, probeInterval: 1024}
	verifiedEmptySpanPolicy = emptySpanPolicy{minRecordCount: 1, probeInterval: 4, isVerified: true}
)

// EnableEmptySpanVerification makes scans create an empty span for every deleted key, and panic if a span that they skip
// has a row. A test binary calls it before it opens an engine.
func EnableEmptySpanVerification() { defaultEmptySpanPolicy = verifiedEmptySpanPolicy }

// emptySpan is a part of the write column in which no read at or above emptyTS finds a value. Its bounds separate whole
// keys, and their bytes are never modified.
type emptySpan struct {
	keyBounds
	emptyTS     kv.Timestamp
	oldestTS    kv.Timestamp // The lowest emptyTS of the spans that were merged into this one.
	recordCount uint64       // An estimate of the records that a scan skips.
}

// emptySpanTable lets the scans of a range skip deleted rows, such as those at the head of a queue. Scans add spans, and
// each put removes its key from them before Pebble shows it. A delete and garbage collection give no key a value.
//
// A new Range has no spans. That covers a restart, a snapshot, a table repair, Reassign and the right parts of a split.
// The left part keeps its spans, because a Range never widens. See journal/empty-spans.md.
type emptySpanTable struct {
	mutex   sync.Mutex
	spans   []emptySpan // Disjoint and in key order.
	scans   []*spanScan
	pending pendingVersions // Between beginWrite and endWrite.
	buffer  []byte
}

// pendingVersions describes the versions of one write to Pebble.
type pendingVersions struct {
	updates  []cacheUpdate
	ingested keyBounds // Encloses the versions of an ingestion, or is the zero value.
}

// spanScan is the registration of a running scan.
type spanScan struct {
	keyBounds
	// written encloses the puts that the scan's iterator may not show. The table's mutex guards it.
	written []keyBounds
}

// beginWrite precedes the write of pending to Pebble. The table retains pending until endWrite.
func (t *emptySpanTable) beginWrite(pending pendingVersions) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.pending = pending; len(t.spans) == 0 && len(t.scans) == 0 {
		return
	}
	for written := range t.iteratePendingPuts {
		for _, scan := range t.scans {
			scan.addWritten(written)
		}
		if first, end := findOverlappingSpans(t.spans, written); first < end {
			t.spans = cutSpans(t.spans, written.cloneBounds())
			t.evictSpans()
		}
	}
}

// endWrite follows the write to Pebble.
func (t *emptySpanTable) endWrite() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pending = pendingVersions{}
}

// iteratePendingPuts yields bounds that are valid until the next iteration.
func (t *emptySpanTable) iteratePendingPuts(yield func(keyBounds) bool) {
	if t.pending.ingested.lower != nil && !yield(t.pending.ingested) {
		return
	}
	for index := range t.pending.updates {
		if update := &t.pending.updates[index]; update.written.hasValue {
			t.buffer = appendPrefix(t.buffer[:0], columnWrite, update.key.key)
			size := len(t.buffer)
			if t.buffer = appendPrefixEnd(t.buffer, t.buffer); !yield(keyBounds{t.buffer[:size], t.buffer[size:]}) {
				return
			}
		}
	}
}

func (s *spanScan) addWritten(written keyBounds) {
	if !s.hasOverlap(written) {
		return
	}
	if len(s.written) < maxWrittenBoundsCount {
		s.written = append(s.written, written.cloneBounds())
		return
	}
	last := &s.written[len(s.written)-1]
	if bytes.Compare(written.lower, last.lower) < 0 {
		last.lower = append(last.lower[:0], written.lower...)
	}
	if bytes.Compare(written.upper, last.upper) > 0 {
		last.upper = append(last.upper[:0], written.upper...)
	}
}

// beginScan precedes the creation of the scan's iterator. It returns the disjoint parts of scan's bounds that a read at
// readTS may skip, in key order.
func (t *emptySpanTable) beginScan(scan *spanScan, readTS kv.Timestamp) (skipped []keyBounds) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.scans = append(t.scans, scan)
	for written := range t.iteratePendingPuts {
		scan.addWritten(written)
	}
	first, end := findOverlappingSpans(t.spans, scan.keyBounds)
	for _, span := range t.spans[first:end] {
		if span.emptyTS > readTS {
			continue
		}
		if bounds := span.intersectBounds(scan.keyBounds); len(skipped) > 0 && bytes.Equal(skipped[len(skipped)-1].upper, bounds.lower) {
			skipped[len(skipped)-1].upper = bounds.upper
		} else {
			skipped = append(skipped, bounds)
		}
	}
	return skipped
}

// isWritten reports whether recordKey may have been written since just before scan began.
func (t *emptySpanTable) isWritten(scan *spanScan, recordKey []byte) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(scan.written, func(written keyBounds) bool { return written.containsKey(recordKey) })
}

// endScan adds the spans that scan has found, which are disjoint and in key order, without the keys written meanwhile.
func (t *emptySpanTable) endScan(scan *spanScan, found []emptySpan, readTS kv.Timestamp) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.Index(t.scans, scan)
	if t.scans = slices.Delete(t.scans, index, index+1); len(found) == 0 {
		return
	}
	for _, written := range scan.written {
		found = cutSpans(found, written)
	}
	for _, span := range t.spans {
		found = cutSpans(found, span.keyBounds)
	}
	for _, span := range found {
		index, _ := findOverlappingSpans(t.spans, span.keyBounds)
		t.spans = slices.Insert(t.spans, index, span)
	}
	t.mergeSpans(readTS)
	t.evictSpans()
}

// findOverlappingSpans returns the indexes [first, end) of the spans that overlap bounds.
func findOverlappingSpans(spans []emptySpan, bounds keyBounds) (first, end int) {
	first, isAdjacent := slices.BinarySearchFunc(spans, bounds.lower,
		func(span emptySpan, lower []byte) int { return bytes.Compare(span.upper, lower) })
	if isAdjacent {
		first++
	}
	for end = first; end < len(spans) && bytes.Compare(spans[end].lower, bounds.upper) < 0; {
		end++
	}
	return first, end
}

// cutSpans removes bounds from spans, which retain its bytes. The parts of a span share its recordCount, and a part
// whose share is 0 is dropped.
func cutSpans(spans []emptySpan, bounds keyBounds) []emptySpan {
	first, end := findOverlappingSpans(spans, bounds)
	var remaining []emptySpan
	for _, span := range spans[first:end] {
		parts := span.subtractBounds(bounds)
		for _, part := range parts {
			if recordCount := span.recordCount / uint64(len(parts)); recordCount > 0 {
				remaining = append(remaining, emptySpan{part, span.emptyTS, span.oldestTS, recordCount})
			}
		}
	}
	return slices.Replace(spans, first, end, remaining...)
}

// mergeSpans merges adjacent spans if the difference of their timestamps is at most their age at nowTS. A merged span
// has the higher emptyTS, so merging all of them would make a read just below the newest delete step over every record.
// With this rule, a read that lags by d steps over the deletes of the last 2d, and a queue has a logarithmic number of spans.
func (t *emptySpanTable) mergeSpans(nowTS kv.Timestamp) {
	merged := t.spans[:0]
	for _, span := range t.spans {
		if len(merged) > 0 && bytes.Equal(merged[len(merged)-1].upper, span.lower) {
			last := &merged[len(merged)-1]
			emptyTS, oldestTS := max(last.emptyTS, span.emptyTS), min(last.oldestTS, span.oldestTS)
			if emptyTS <= nowTS && min(emptyTS-min(oldestTS, emptyTS), emptySpanMergeAge) <= nowTS-emptyTS {
				*last = emptySpan{keyBounds{last.lower, span.upper}, emptyTS, oldestTS, last.recordCount + span.recordCount}
				continue
			}
		}
		merged = append(merged, span)
	}
	clear(t.spans[len(merged):])
	t.spans = merged
}

func (s *emptySpan) getSize() int { return emptySpanOverhead + len(s.lower) + len(s.upper) }

// evictSpans enforces maxEmptySpanSize. It evicts the span with the lowest recordCount and subtracts that count from the
// others, so that a large span whose records were compacted away is eventually evicted too.
func (t *emptySpanTable) evictSpans() {
	size := 0
	for index := range t.spans {
		size += t.spans[index].getSize()
	}
	for size > maxEmptySpanSize {
		evicted := slices.MinFunc(t.spans, func(a, b emptySpan) int { return cmp.Compare(a.recordCount, b.recordCount) })
		index, _ := findOverlappingSpans(t.spans, evicted.keyBounds)
		t.spans, size = slices.Delete(t.spans, index, index+1), size-evicted.getSize()
		for index := range t.spans {
			t.spans[index].recordCount -= evicted.recordCount
		}
	}
}
