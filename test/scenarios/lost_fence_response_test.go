package scenarios

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// In a stop of all nodes, a store fences the peer that has stopped first, and meta stops between that update and its response.
func TestGracefulStopDuringAFenceUpdateNeedsNoAbsentStore(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		absent, first, fencing := findReplicaStores(s)
		var isApplied atomic.Bool
		s.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
			if frame.Method != transport.MethodUpdateFences {
				return simnet.Action{}
			}
			var response pb.UpdateFencesResponse
			if to == fencing.Name && frame.Kind == transport.FrameReply && response.UnmarshalVT(frame.Payload) == nil && response.IsApplied {
				isApplied.Store(true)
			}
			return simnet.Action{Drop: to == fencing.Name || from == absent.Name}
		})
		s.Require(first.Stop())
		for !isApplied.Load() {
			s.Require(retry.Sleep(s.Context, 10*time.Millisecond))
		}
		// The members stop together. A leader that outlasts another would drop the stopped store from its witnesses, and then need both others.
		for _, member := range s.ListMetaMembers() {
			member.Kill()
		}
		s.Require(absent.Stop())
		s.Require(fencing.Stop())
		s.Network.SetFilter(nil)
		s.RestartNodes(scenario.ExcludeNodes(s.ListNodes(), absent)...)
		s.RequireDuration(8*time.Second, s.CheckValues)
		s.Require(absent.Start())
	})
}
