package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func getSizeMiB(entry *directory.Range, _ kv.NodeID) float64 {
	return float64(entry.SizeBytes) / (1 << 20)
}

// Ascending keys fill one range after another, and each new range starts on the stores of the previous one.
func TestAppendedBytesAreBalancedBesideEmptyRanges(t *testing.T) {
	for _, c := range []struct {
		storeCount, rangeCount int
		rangeSize              uint64
	}{{6, 30, 4 << 20}, {6, 30, defaultRangeSize}, {18, 120, defaultRangeSize}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			s := newSimulation(t, c.storeCount, 3)
			s.RangeSizeBytes = c.rangeSize
			s.addBalancedRanges(600, 0)
			for range c.rangeCount {
				s.addRanges(1, c.rangeSize*3/4, s.Ranges[len(s.Ranges)-1].Voters...)
				s.runRound()
			}
			s.runUntilStable()
			s.checkSpread("MiB", s.sumByStore(getSizeMiB), 0.25, 0)
			s.checkSpread("replicas", s.sumByStore(countReplica), 0.1, 2)
			if s.copyCount > 6*c.rangeCount {
				t.Errorf("copy_count=%d for %d new ranges: expected at most 6 for each", s.copyCount, c.rangeCount)
			}
		})
	}
}

// Clients that load one data set together are in different stages of its split, so their spans overlap.
func TestOverlappingScattersConverge(t *testing.T) {
	s := newSimulation(t, 60, 3)
	s.addRanges(240, 0, 1, 2, 3)
	for _, bounds := range [][2]int{{1, 226}, {1, 240}} {
		s.ScatterSpans = append(s.ScatterSpans, &pb.KeySpan{StartKey: encodeKey(bounds[0]), EndKey: encodeKey(bounds[1])})
	}
	s.runUntilStable()
	s.checkBalance(3)
	if s.copyCount > 4*len(s.Ranges) {
		t.Errorf("copy_count=%d for %d ranges: expected at most 4 for each", s.copyCount, len(s.Ranges))
	}
}

func TestLeaderReductionScalesAStoresShare(t *testing.T) {
	s := newSimulation(t, 3, 1)
	s.Stores[0].LeaderReduction = 0.75
	s.addBalancedRanges(90, 0)
	if leaderCounts := s.sumByStore(countLeader); leaderCounts[0] < 12 || leaderCounts[0] > 18 || slices.Max(leaderCounts) > 39 {
		t.Errorf("leader_counts=%v: expected about 15 on the first store, which is 0.75 times the mean fewer than the others", leaderCounts)
	}
}
