package mvcc

import (
	"testing"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// No caller measures the range, as on a follower. It has every row of its parent, and a quarter of the parent's totals.
func TestFullPassCorrectsTheTotalsOfAnUnevenSplit(t *testing.T) {
	f, puts := newLargeFixture(t)
	parts, err := f.Split(newState(1, "", "!", 0), []*pb.RangeState{newState(2, "!", "#", 0), newState(3, "#", "0", 0), newState(4, "0", "", 0)})
	requireNoError(t, err)
	f.Range = parts[2]
	f.engine.queueBudget.availableSize.Store(0)
	f.write(20, puts[0])
	f.deleteGarbageAt(21) // The pass is full, because the range seems small.
	f.expectRecordCount(columnWrite, largeRowCount)
	if count := f.getStatistics().versions.count; count != largeRowCount {
		t.Errorf("version_count=%d: expected %d", count, largeRowCount)
	}
	f.write(30, puts[0])
	if visitedCount := f.countPassRecords(31); visitedCount != 0 {
		t.Errorf("visited_count=%d: expected no full pass for one write", visitedCount)
	}
}
