package kv

import "testing"

func TestAlignedTimestampsAndTheirPredecessorsBelongToOneBand(t *testing.T) {
	for band := range TimestampBand(4) {
		for _, count := range []uint32{1, 2, 1 << 15} {
			for ts := Timestamp(1 << LogicalBits); ts <= 2<<LogicalBits; ts++ {
				alignedTS := AlignTimestamp(ts, band, count)
				lastTS, otherBand := alignedTS+Timestamp(count), (band+1)%4
				if alignedTS < ts || alignedTS > ts+1<<LogicalBits || alignedTS>>bandBits != lastTS>>bandBits || GetTimestampBand(lastTS) != band ||
					!IsForeignTimestamp(alignedTS, otherBand) || !IsForeignTimestamp(lastTS, otherBand) {
					t.Fatalf("AlignTimestamp(%#x, band=%d, count=%d)=%#x: expected the next room in that band", ts, band, count, alignedTS)
				}
			}
		}
	}
}
