package kv

// The counter of each millisecond is divided into four bands, and an oracle issues timestamps from only one. A promoted or restored
// cluster has another band than its source, so a feed cursor shows that it belongs to that source, whatever the clocks do.

// TimestampBand is the value of the two highest bits of a timestamp's counter.
type TimestampBand = uint32

const (
	// OriginalBand is that of a cluster that has replaced none, or has done so before cluster version 3.
	OriginalBand TimestampBand = 0
	// MaxBand is the highest band.
	MaxBand TimestampBand = 3

	bandBits    = LogicalBits - 2
	bandSize    = 1 << bandBits
	counterMask = 1<<LogicalBits - 1
)

// GetSuccessorBand returns the band for a cluster whose data begins with the snapshot at sourceTS of another. It differs from those of
// the two preceding clusters. A converted time shows no band, and selects the one that the fewest clusters have.
func GetSuccessorBand(sourceTS Timestamp) TimestampBand {
	if isConvertedTime(sourceTS) {
		return MaxBand
	}
	return GetTimestampBand(sourceTS)%MaxBand + 1
}

// isConvertedTime reports whether ts is the first timestamp of a millisecond, or its predecessor. No oracle with a band issues it.
func isConvertedTime(ts Timestamp) bool { return ts&counterMask == 0 || ts&counterMask == counterMask }

// GetTimestampBand returns the band that contains ts.
func GetTimestampBand(ts Timestamp) TimestampBand { return TimestampBand(ts & counterMask >> bandBits) }

// AlignTimestamp returns the lowest timestamp from ts on that lies in band, together with its count successors. It excludes the first
// and the last counter of a band, which IsForeignTimestamp may take for a converted time. It returns ts if no band has room for count.
func AlignTimestamp(ts Timestamp, band TimestampBand, count uint32) Timestamp {
	if count >= bandSize-2 {
		return ts
	}
	startTS := ts&^counterMask | Timestamp(band)<<bandBits
	if ts+Timestamp(count) >= startTS+bandSize-1 {
		startTS += 1 << LogicalBits
	}
	return max(ts, startTS+1)
}

// IsForeignTimestamp reports whether an oracle with another band than band has issued ts. A converted time, or its predecessor, belongs
// to every cluster.
func IsForeignTimestamp(ts Timestamp, band TimestampBand) bool {
	return GetTimestampBand(ts) != band && !isConvertedTime(ts)
}
