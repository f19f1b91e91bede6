package scenarios

import (
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestConcurrentRegistrationsOfAReplacedStoreAllSucceed(t *testing.T) {
	t.Parallel()
	config := testcluster.Config{StoreCount: 5, Settings: &pb.ClusterSettings{ReplicaCount: 5}} // Three witnesses stay up.
	scenario.Run(t, config, func(s *scenario.Scenario) {
		s.SetValues("value", "key")
		store, other := s.ListStores()[0], s.ListStores()[1]
		request := &pb.RegisterStoreRequest{NodeId: s.FindNodeID(store), Address: store.Address, Version: version.NewNodeVersion(version.Latest)}
		other.Kill() // No repair can finish, so the id stays replaced.
		store.Kill()
		disk := store.CopyDisk()
		store.WipeDisk()
		s.Require(store.Start())
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return len(status.Stores) > len(s.ListStores()) })
		store.Kill()
		time.Sleep(10 * time.Second) // The successor counts as down.
		for _, member := range s.ListMetaMembers() {
			member.SetSyncDelay(20 * time.Millisecond)
		}
		var attempts errgroup.Group
		for range 200 {
			time.Sleep(time.Millisecond)
			attempts.Go(func() error {
				return s.Admin.Meta.Call(s.Context, transport.MethodRegisterStore, request, &pb.RegisterStoreResponse{})
			})
		}
		s.Require(attempts.Wait())
		store.RestoreDisk(disk)
		s.Require(store.Start())
		s.Require(other.Start())
	})
}
