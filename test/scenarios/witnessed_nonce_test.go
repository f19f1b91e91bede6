package scenarios

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Old disks cannot resume beside an entry without a nonce, and the first round of a term may be its last.
func TestFirstWitnessedEntryOfATermHasItsNonce(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		time.Sleep(time.Second)
		var entryCount atomic.Int64
		s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			request := &pb.MetaPositionsRequest{}
			if frame.Method != transport.MethodGetMetaPositions || frame.IsReply() || request.UnmarshalVT(frame.Payload) != nil {
				return simnet.Action{}
			}
			if entry := request.WitnessedEntry; entry != nil {
				if entryCount.Add(1); entry.LeaderNonce == 0 {
					t.Errorf("witnessed_entry={%v}: expected a leader_nonce", entry)
				}
			}
			return simnet.Action{}
		})
		for range 3 {
			s.RestartNodes(findMetaLeader(s))
			time.Sleep(2 * time.Second)
		}
		if s.Network.SetFilter(nil); entryCount.Load() == 0 {
			t.Error("entry_count=0: expected rounds of the witnesses")
		}
	})
}
