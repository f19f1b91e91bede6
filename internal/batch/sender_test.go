package batch

import (
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestRankOutlastsAChangeOfLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, operations := NewSender(t.Context(), nil), []*pb.BatchOperation{{Key: []byte("payer")}}
		for _, step := range []struct {
			name                       string
			delay                      time.Duration
			reportedRank, expectedRank uint32
		}{
			{"the key becomes hot", 0, 2, 2},
			{"a rise", 0, 7, 7},
			{"a repetition", 2500 * time.Millisecond, 7, 7},
			{"the first reply after a failover", 2 * time.Second, 0, 7},
			{"a lasting fall", 2 * time.Second, 1, 1},
			{"the end of the contention", 0, 0, 0},
		} {
			time.Sleep(step.delay)
			sender.learnRanks(operations, []uint32{1 + step.reportedRank})
			if _, rank, _ := sender.selectHome(operations); rank != step.expectedRank {
				t.Errorf("rank=%d after %s: expected %d", rank, step.name, step.expectedRank)
			}
		}
	})
}
