package admin

import (
	"context"
	"fmt"
	"sync"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// DescribeMembers returns one line for each meta member, with its response to a request that needs no leader.
func (s *Session) DescribeMembers(ctx context.Context) []string {
	members := s.Meta.GetCluster().Members
	lines := make([]string, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			peer, response := s.Pool.GetPeer(member.Address, transport.LaneRequest), &pb.GetClusterResponse{}
			var state string
			switch err := peer.Call(ctx, transport.MethodGetCluster, metaclient.NewClusterRequest(), response, memberCallTimeout); {
			case kv.HasCode(err, pb.Code_CODE_NOT_SENT), kv.HasCode(err, pb.Code_CODE_OUTCOME_UNKNOWN):
				state = fmt.Sprintf("does not respond (%v)", err)
			case err != nil:
				state = fmt.Sprintf("runs, but does not serve (%v)", err)
			case response.ClusterId == 0:
				state = "runs on an empty data directory"
			case response.LeaderAddress == "":
				state = "runs without a leader"
			default:
				state = "runs, and follows " + response.LeaderAddress
			}
			lines[index] = fmt.Sprintf("member %d at %s %s", member.NodeId, member.Address, state)
		})
	}
	calls.Wait()
	return lines
}
