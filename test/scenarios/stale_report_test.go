package scenarios

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A new meta leader has only the report of a deposed range leader, while the range's stores run on empty directories.
func TestUnconfirmedRangeReportReleasesNoStore(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		stores := s.ListStores()
		deposed, err := s.AddNode(testcluster.RoleStore)
		s.Require(err)
		deposedID := s.FindNodeID(deposed)
		var disks []*vfs.MemFS
		for _, n := range stores {
			n.Kill()
			disks = append(disks, n.CopyDisk())
			n.WipeDisk()
		}
		s.RestartNodes(s.ListMetaMembers()...)
		s.RestartNodes(stores...)
		time.Sleep(20 * time.Second)
		s.Require(s.Admin.Meta.Call(s.Context, transport.MethodStoreHeartbeat, &pb.StoreHeartbeatRequest{
			Statistics: &pb.StoreStatistics{Version: version.NewNodeVersion(version.Latest)},
			NodeId:     deposedID, Address: deposed.Address, Ranges: []*pb.RangeReport{{
				Range: &pb.RangeDescriptor{RangeId: 1, Version: 1, Membership: kv.NewMembership(deposedID)}, Term: 6,
			}},
		}, &pb.StoreHeartbeatResponse{}))
		time.Sleep(10 * time.Second)
		s.RestartNodes(s.ListMetaMembers()...) // Discards the report, whose membership version equals the real one.
		for index, n := range stores {
			n.RestoreDisk(disks[index])
			s.Require(n.Start())
		}
		s.CheckValues()
	})
}
