package routing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/fakecluster"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestRecentQuorumNeedsEvidenceOfTheLeaderAndOfTheVoterSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxAge = 40 * time.Millisecond
		cache, rangeID := newTestCache(), kv.RangeID(0)
		addRoute := func(leaderAndFollowers ...kv.NodeID) *Route {
			rangeID++
			startKey := []byte{byte(rangeID)}
			report := fakecluster.NewRoute(rangeID, string(startKey), string([]byte{byte(rangeID + 1)}), leaderAndFollowers...)
			report.LeaderNodeId = leaderAndFollowers[0]
			cache.updateRoutes([]*pb.RangeRoute{report}, true)
			return cache.findRoute(startKey, false)
		}
		requireQuorum := func(expected bool, leaderAndFollowers ...kv.NodeID) {
			t.Helper()
			if actual := addRoute(leaderAndFollowers...).HasRecentQuorum(maxAge); actual != expected {
				t.Fatalf("HasRecentQuorum = %t for the stores %v: expected %t", actual, leaderAndFollowers, expected)
			}
		}
		requireQuorum(false, 1, 2, 3)
		addRoute(1, 2, 3).RecordQuorumResponse()
		requireQuorum(true, 1, 3, 2)
		requireQuorum(false, 2, 1, 3)
		requireQuorum(false, 1, 4, 5)
		time.Sleep(maxAge / 2)
		addRoute(4, 1, 5).RecordQuorumResponse()
		requireQuorum(true, 1, 4, 5)
		time.Sleep(maxAge / 2)
		requireQuorum(false, 1, 4, 5)
		requireQuorum(true, 4, 1, 5)
	})
}
