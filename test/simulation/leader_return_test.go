package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// returnLeadership moves a range's leadership away and back while the leader's link to meta is stalled. The commits that wait for the
// oracle then continue in a later term of the same leader, after another leader has written their keys.
func (s *simulation) returnLeadership(random *rand.Rand) {
	for range 8 {
		s.returnLeadershipOnce(random)
		time.Sleep(drawDuration(random, 0, 300*time.Millisecond))
	}
}

func (s *simulation) returnLeadershipOnce(random *rand.Rand) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	key := s.drivers[0].GetKey(random.IntN(s.keyCount))
	route, err := s.cluster.LocateKey(ctx, key)
	if err != nil {
		return
	}
	leader, err := s.cluster.FindRangeLeader(ctx, key)
	if err != nil {
		return
	}
	leaderID, err := s.cluster.GetNodeID(ctx, leader)
	if err != nil {
		return
	}
	members := s.listActiveNodesOfRole(testcluster.RoleMeta)
	defer s.holdDirections(func(from, to string) bool {
		return from == leader.Name && slices.ContainsFunc(members, func(member *testcluster.Node) bool { return member.Name == to })
	})()
	time.Sleep(drawDuration(random, 0, 100*time.Millisecond))
	for _, targetID := range []kv.NodeID{kv.GetNodeID(drawElement(random, route.Range.Membership.Voters...)), leaderID} {
		err := s.cluster.TransferLeader(ctx, key, targetID)
		s.cluster.Logger.Info("simulation: transfer the leader", "range_id", route.Range.RangeId, "to", targetID, "error", err)
		time.Sleep(drawDuration(random, 0, 150*time.Millisecond))
	}
}
