package mvcc

import (
	"bytes"
	"slices"

	"github.com/perkv/perkv/internal/kv"
)

// maxFoundSpanCount bounds the empty spans that one page adds.
const maxFoundSpanCount = 64

// scanSegment is a part of a scan's bounds between the empty spans that it skips.
type scanSegment struct {
	keyBounds
	followsSpan, precedesSpan bool // In scan order.
}

// listSegments returns the parts of bounds outside skipped, in scan order.
func listSegments(segments []scanSegment, bounds keyBounds, skipped []keyBounds, isReverse bool) []scanSegment {
	for index := range len(skipped) + 1 {
		segment := scanSegment{bounds, index > 0, index < len(skipped)}
		if segment.followsSpan {
			segment.lower = skipped[index-1].upper
		}
		if segment.precedesSpan {
			segment.upper = skipped[index].lower
		}
		if isReverse {
			segment.followsSpan, segment.precedesSpan = segment.precedesSpan, segment.followsSpan
		}
		if bytes.Compare(segment.lower, segment.upper) < 0 {
			segments = append(segments, segment)
		}
	}
	if isReverse {
		slices.Reverse(segments)
	}
	return segments
}

// emptySpanFinder turns the runs of deleted keys that a scan meets into empty spans. A run may also consist of Pebble's
// tombstones, which only the iterator's count of records reveals. Each position below is a value of that count.
type emptySpanFinder struct {
	isReverse      bool
	minRecordCount uint64
	found          []emptySpan // In scan order.

	segment scanSegment
	// The prefixes of the key before the run, and of the run's first and last key. Each is empty if there is no such key.
	previous, first, last                      []byte
	startPosition, firstPosition, lastPosition uint64
	emptyTS                                    kv.Timestamp
}

func (f *emptySpanFinder) beginSegment(segment scanSegment, position uint64) {
	f.segment = segment
	f.beginRun(nil, position)
}

func (f *emptySpanFinder) beginRun(previous []byte, position uint64) {
	f.previous, f.first, f.last = append(f.previous[:0], previous...), f.first[:0], f.last[:0]
	f.startPosition, f.emptyTS = position, 0
}

// visitKey accounts for the key with prefix. deleteTS is the timestamp of its newest version if that is a delete that the
// scan sees, and otherwise 0.
func (f *emptySpanFinder) visitKey(prefix []byte, deleteTS kv.Timestamp, position uint64) {
	if deleteTS == 0 {
		if position-f.startPosition >= f.minRecordCount { // The common case, a row after a row, saves the call.
			f.endRun(prefix, position)
		}
		f.beginRun(prefix, position)
		return
	}
	if len(f.first) == 0 {
		f.first, f.firstPosition = append(f.first, prefix...), position
	}
	f.last, f.lastPosition, f.emptyTS = append(f.last[:0], prefix...), position, max(f.emptyTS, deleteTS)
}

// endPage ends the run at its last key, because the scan has not read beyond that.
func (f *emptySpanFinder) endPage() {
	if len(f.last) > 0 && f.lastPosition-f.startPosition >= f.minRecordCount {
		f.addSpan(f.getFarBound(f.last), f.lastPosition)
	}
}

// endRun ends the run before the key with the prefix next or, if next is nil, at the end of the segment.
func (f *emptySpanFinder) endRun(next []byte, position uint64) {
	precedesSpan := next == nil && f.segment.precedesSpan
	isBetweenSpans := precedesSpan && len(f.previous) == 0 && f.segment.followsSpan
	if position-f.startPosition < f.minRecordCount && !isBetweenSpans {
		return
	}
	// A span ends at its outermost deleted keys unless tombstones or another span lie beyond, so that appends do not cut it.
	switch {
	case len(f.last) > 0 && !precedesSpan && position-f.lastPosition < f.minRecordCount:
		f.addSpan(f.getFarBound(f.last), position)
	case next != nil:
		f.addSpan(f.getNearBound(next), position)
	case f.isReverse:
		f.addSpan(bytes.Clone(f.segment.lower), position)
	default:
		f.addSpan(bytes.Clone(f.segment.upper), position)
	}
}

// addSpan adds the span from the start of the run to farBound.
func (f *emptySpanFinder) addSpan(farBound []byte, position uint64) {
	var nearBound []byte
	switch followsSpan := len(f.previous) == 0 && f.segment.followsSpan; {
	case len(f.first) > 0 && !followsSpan && f.firstPosition-f.startPosition < f.minRecordCount:
		nearBound = f.getNearBound(f.first)
	case len(f.previous) > 0:
		nearBound = f.getFarBound(f.previous)
	case f.isReverse:
		nearBound = bytes.Clone(f.segment.upper)
	default:
		nearBound = bytes.Clone(f.segment.lower)
	}
	span := emptySpan{keyBounds{nearBound, farBound}, f.emptyTS, f.emptyTS, max(position-f.startPosition, 1)}
	if f.isReverse {
		span.lower, span.upper = farBound, nearBound
	}
	if f.emptyTS == 0 { // The span has no version, so it does not delay a merge.
		span.oldestTS = maxTimestamp
	}
	if bytes.Compare(span.lower, span.upper) < 0 && len(f.found) < maxFoundSpanCount {
		f.found = append(f.found, span)
	}
}

// getNearBound returns the bound that precedes the key with prefix in scan order.
func (f *emptySpanFinder) getNearBound(prefix []byte) []byte {
	if f.isReverse {
		return appendPrefixEnd(nil, prefix)
	}
	return bytes.Clone(prefix)
}

// getFarBound returns the bound that follows the key with prefix in scan order.
func (f *emptySpanFinder) getFarBound(prefix []byte) []byte {
	if f.isReverse {
		return bytes.Clone(prefix)
	}
	return appendPrefixEnd(nil, prefix)
}

// takeSpans returns the spans found, in key order, and removes them from f.
func (f *emptySpanFinder) takeSpans() (found []emptySpan) {
	if found, f.found = f.found, nil; f.isReverse {
		slices.Reverse(found)
	}
	return found
}
