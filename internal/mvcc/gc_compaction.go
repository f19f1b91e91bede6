package mvcc

import (
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A collected record keeps its space until a compaction joins it with its tombstone. Further writes cause such
// compactions, so a range that is overwritten at a steady rate needs no other. A range that shrinks does.
const (
	// minCompactionSize is the size of deleted records from which a manual compaction may follow.
	minCompactionSize = 128 << 10
	// A compaction follows once the deleted records are the inverse of one of these ratios of the range.
	largeCompactionRatio    = 2   // The records of one pass, or those of deleted rows.
	removalCompactionRatio  = 4   // The records of deleted rows, if the range has no delete above the safe point.
	idleCompactionRatio     = 16  // All deleted records, if the range has no commit above the safe point.
	fullDiskCompactionRatio = 256 // All deleted records, on a full disk.
)

// compactionDebt counts what a range has deleted since its last manual compaction. The range's mutex guards it.
type compactionDebt struct {
	deletedSize    int64        // The bytes that passes or a snapshot have deleted.
	removedSize    int64        // The part of deletedSize that belongs to deleted rows.
	newestDeleteTS kv.Timestamp // No applied delete has a higher commit timestamp.
	isDue          bool
}

func reachesRatio(deletedSize, remainingSize, ratio int64) bool {
	return deletedSize >= max(minCompactionSize, (deletedSize+remainingSize)/ratio)
}

// recordPass adds the deletions of pass, which s already reflects.
func (d *compactionDebt) recordPass(pass *garbagePass, s *rangeStatistics) {
	d.deletedSize, d.removedSize = d.deletedSize+pass.deletedSize, d.removedSize+pass.removedSize
	d.isDue = d.isDue || pass.deletedSize >= max(minCompactionSize, pass.statistics.versions.size/largeCompactionRatio)
	d.updateIsDue(s, pass.safePoint)
}

// updateIsDue lets a series of deletes end first, so that the range is rewritten once.
func (d *compactionDebt) updateIsDue(s *rangeStatistics, safePoint kv.Timestamp) {
	d.isDue = d.isDue || reachesRatio(d.removedSize, s.versions.size, largeCompactionRatio) ||
		d.newestDeleteTS <= safePoint && reachesRatio(d.removedSize, s.versions.size, removalCompactionRatio) ||
		s.maxCommitTS <= safePoint && reachesRatio(d.deletedSize, s.versions.size, idleCompactionRatio)
}

// IsCompactionDue reports whether the range has enough deleted records for a compaction. On a full disk, less suffices.
func (r *Range) IsCompactionDue() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.debt.isDue || r.engine.config.IsDiskFull() &&
		r.debt.deletedSize >= max(minCompactionSize, r.statistics.versions.size/fullDiskCompactionRatio)
}

// CompactGarbage compacts the range. On a full disk it may block until other ranges have had their passes, because Pebble
// first repeats any automatic compaction that does not fit.
func (r *Range) CompactGarbage(ctx context.Context) error {
	return r.engine.CompactRanges(ctx, []*Range{r})
}

// SelectJointCompaction returns the first run of ranges, which are in key order, whose deletions together justify a compaction
// on a full disk, or nil. Small ranges share tables, and none of them may ever reach minCompactionSize.
func SelectJointCompaction(ranges []*Range) (selected []*Range) {
	var firstIndex int
	var totalDeletedSize, totalSize int64
	for index, r := range ranges {
		r.mutex.Lock()
		deletedSize, size := r.debt.deletedSize, r.statistics.versions.size
		r.mutex.Unlock()
		totalDeletedSize, totalSize = totalDeletedSize+deletedSize, totalSize+size
		switch isSparse := totalDeletedSize == 0 || totalDeletedSize < totalSize/fullDiskCompactionRatio; {
		case isSparse && selected != nil:
			return selected
		case isSparse:
			firstIndex, totalDeletedSize, totalSize = index+1, 0, 0
		case deletedSize > 0 && totalDeletedSize >= minCompactionSize:
			selected = ranges[firstIndex : index+1]
		}
	}
	return selected
}

// CompactRanges is CompactGarbage for the span from the first to the last of ranges, which are in key order.
func (e *Engine) CompactRanges(ctx context.Context, ranges []*Range) error {
	var span *pb.KeySpan
	deletedSizes := make([]int64, len(ranges))
	for index, r := range ranges {
		r.mutex.Lock()
		deletedSizes[index], r.debt.removedSize, r.debt.isDue = r.debt.deletedSize, 0, false
		if r.span != nil {
			span = &pb.KeySpan{StartKey: cmp.Or(span, r.span).StartKey, EndKey: r.span.EndKey}
		}
		r.mutex.Unlock()
	}
	if span == nil {
		return nil
	}
	if err := e.compactSections(ctx, listColumnSections(span)); err != nil {
		return err
	}
	for index, r := range ranges {
		r.mutex.Lock()
		r.debt.deletedSize = max(r.debt.deletedSize-deletedSizes[index], 0)
		r.mutex.Unlock()
	}
	return nil
}

// compactSections returns the space of sections that were mostly deleted. Without further writes, Pebble might not.
func (e *Engine) compactSections(ctx context.Context, sections []keyBounds) error {
	if err := e.Flush(); err != nil {
		return err
	}
	var spaceError error
	for _, section := range sections {
		bounds, err := e.db.ListCompactionBounds(section.lower, section.upper)
		if err != nil {
			return err
		}
		for index, upper := range bounds[1:] {
			switch err := engine.ClassifyError(e.db.Compact(ctx, bounds[index], upper, false)); {
			case errors.Is(err, ErrDiskFull): // A later part may free the space for the next attempt.
				spaceError = err
			case err != nil && !errors.Is(err, pebble.ErrCancelledCompaction):
				return err
			}
		}
	}
	return spaceError
}
