package mvcc

import (
	"slices"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A snapshot has one table for each bucket with outcomes of its range. A table over several buckets would overlap the outcomes
// of all other ranges, and its ingestion would wait for a flush.

// beginOutcomeBucket starts the table of the bucket of recordKey, which follows every other column and the earlier buckets.
func (s *SnapshotSink) beginOutcomeBucket(recordKey []byte) error {
	bucket, isValid := decodeOutcomeBucket(recordKey)
	if !isValid || s.header.outcomeSafePoint == 0 || len(s.buckets) > 0 && bucket <= s.buckets[len(s.buckets)-1] {
		return s.newDamageError("a record is outside the range")
	}
	s.buckets = append(s.buckets, bucket)
	return s.beginSection(bucket.getBounds(s.span))
}

// stageOutcomeRemoval stages the deletion of the local outcomes that no received table replaces, in the snapshot's span and in
// replacedSpan, which may be nil. GC of the replaced range has stopped.
func (s *SnapshotSink) stageOutcomeRemoval(replacedSpan *pb.KeySpan) error {
	for _, bucket := range s.engine.outcomes.buckets.listBuckets() {
		var sections []keyBounds
		if !slices.Contains(s.buckets, bucket) {
			sections = append(sections, bucket.getBounds(s.span))
		}
		if replacedSpan != nil {
			sections = append(sections, bucket.getBounds(replacedSpan).subtractBounds(bucket.getBounds(s.span))...)
		}
		for _, bounds := range sections {
			hasRecords, err := s.engine.hasRecords(bounds)
			if err == nil && hasRecords {
				err = s.stageTable(bounds.lower, bounds.upper, nil, nil)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
