package scenarios

import (
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The checking store first reaches a voter through a proxy, which then loses that voter too. Both bulk connections stay idle.
func TestRangeCheckPassesAfterAHealedPartition(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SplitRanges("b")
		s.SetValues("old", "a", "b")
		checker, voter := s.ListStores()[0], s.ListStores()[1]
		transferLeader := func(key string, store *testcluster.Node) {
			s.Require(s.TransferLeader(s.Context, []byte(key), s.FindNodeID(store)))
		}
		executeTransfer := func() {
			_, err := s.Client.ExecuteBatch(s.Context, client.AddInt64([]byte("a/balance"), -1), client.AddInt64([]byte("b/balance"), 1))
			s.Require(err)
		}
		transferLeader("a", checker)
		transferLeader("b", voter)
		s.Network.PartitionHosts([]string{checker.Name}, []string{voter.Name})
		executeTransfer()
		s.Network.IsolateHost(voter.Name)
		executeTransfer()
		time.Sleep(10 * time.Second) // The connections stop redialing.
		s.Network.HealPartitions()
		time.Sleep(5 * time.Second)

		transferLeader("a", checker)
		response := &pb.CheckRangeResponse{}
		s.Require(s.Admin.Router.CallKey(s.Context, []byte("a"), transport.MethodCheckRange, &pb.CheckRangeRequest{Key: []byte("a")}, response))
		if !response.IsConsistent {
			s.T.Errorf("replicas=%v: expected equal checksums", response.Replicas)
		}
	})
}
