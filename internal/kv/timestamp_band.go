package kv

// The counter of each millisecond is divided into four bands, and an oracle issues timestamps from only one. A promoted or restored
// cluster has another band than its source, so a feed cursor shows that it belongs to that source, whatever the clocks do.

// TimestampBand is the value of the two highest bits of a timestamp's counter.
type TimestampBand = uint32

const (
	// OriginalBand is that of a cluster that has replaced none, or has done so before cluster version 3.
	OriginalBand TimestampBand = 0
	// RestoredBand is that of a cluster that a restore has loaded.
	RestoredBand TimestampBand = 3

	bandBits    = LogicalBits - 2
	bandSize    = 1 << bandBits
	counterMask = 1<<LogicalBits - 1
)

// GetPromotedBand returns the band of a cluster with promotionEpoch. It differs from the previous epoch's, and from both constants.
func GetPromotedBand(promotionEpoch uint32) TimestampBand { return 2 - promotionEpoch%2 }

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
	return GetTimestampBand(ts) != band && ts&counterMask != 0 && ts&counterMask != counterMask
}
