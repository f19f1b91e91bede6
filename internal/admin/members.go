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
			var state string
			switch response, err := s.queryMember(ctx, member.Address); {
			case isUnanswered(err):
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

// DeclareAwaitedMembersLost calls DeclareMemberLost for each meta member that does not respond, and returns those for which another
// has waited. A member may also wait for one that runs, which this must not give up.
func (s *Session) DeclareAwaitedMembersLost(ctx context.Context) (nodeIDs []kv.NodeID) {
	members := s.Meta.GetCluster().Members
	isDeclared := make([]bool, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			_, err := s.queryMember(ctx, member.Address)
			isDeclared[index] = isUnanswered(err) && s.DeclareMemberLost(ctx, member.NodeId) == nil
		})
	}
	calls.Wait()
	for index, member := range members {
		if isDeclared[index] {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	return nodeIDs
}

func (s *Session) queryMember(ctx context.Context, address string) (*pb.GetClusterResponse, error) {
	peer, response := s.Pool.GetPeer(address, transport.LaneRequest), &pb.GetClusterResponse{}
	return response, peer.Call(ctx, transport.MethodGetCluster, metaclient.NewClusterRequest(), response, memberCallTimeout)
}

func isUnanswered(err error) bool {
	return kv.HasCode(err, pb.Code_CODE_NOT_SENT) || kv.HasCode(err, pb.Code_CODE_OUTCOME_UNKNOWN)
}
