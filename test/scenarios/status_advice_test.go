package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestStatusOffersNoRecoveryThatGivesUpARunningStore(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		stores := s.ListStores()
		down, emptied, restarted := stores[0], stores[1], stores[2]
		downID, emptiedID, restartedID := s.FindNodeID(down), s.FindNodeID(emptied), s.FindNodeID(restarted)
		down.Kill()
		time.Sleep(5 * time.Second)
		emptied.Kill()
		image := emptied.CopyDisk()
		emptied.WipeDisk()
		s.RestartNodes(emptied, restarted)
		time.Sleep(30 * time.Second)
		status, err := s.GetStatus(s.Context)
		s.Require(err)
		if expected := fmt.Sprintf("--lost-stores %d,%d ", min(downID, emptiedID), max(downID, emptiedID)); !hasProblem(status, expected) {
			s.T.Errorf("problems=%q: expected %q", status.Problems, expected)
		}
		if state := findStoreStatus(status, restartedID).State; state != "waiting" {
			s.T.Errorf("the restarted store has state=%q: expected waiting", state)
		}
		emptied.Kill()
		emptied.RestoreDisk(image)
		s.RestartNodes(down, emptied)
	})
}

func TestStoreCanBeDeclaredLostAsSoonAsStatusListsItAsDown(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		store := s.ListStores()[0]
		nodeID := s.FindNodeID(store)
		store.Kill()
		for isDown := false; !isDown; time.Sleep(5 * time.Millisecond) {
			status, err := s.GetStatus(s.Context)
			s.Require(err)
			isDown = findStoreStatus(status, nodeID).State == "down"
		}
		s.Require(s.Admin.Meta.Call(s.Context, transport.MethodDeclareNodeLost, &pb.DeclareNodeLostRequest{NodeId: nodeID}, &pb.Empty{}))
		s.RestartNodes(store)
	})
}

func TestStatusAnnouncesNoFinishedRepair(t *testing.T) {
	t.Parallel()
	config := testcluster.Config{StoreCount: 4, Settings: &pb.ClusterSettings{StoreRepairDelayMs: 6000}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		store := s.FindLeader("a")
		store.Kill()
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
			return hasProblem(status, "its replicas are rebuilt after 6s")
		})
		status := s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return hasProblem(status, "no range has a replica on it") })
		if hasProblem(status, "rebuilt") {
			s.T.Errorf("problems=%q: expected no announcement of a repair", status.Problems)
		}
		s.RestartNodes(store)
	})
}

func TestStatusWarnsOfMetaLayoutsThatOneFaultStops(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		metaCount  int
		zonedHosts string // A prefix of their names.
		expected   string
	}{
		{1, "none", "a single member"}, {2, "none", "both of its 2 members"}, {3, "store", "have no zone"}, {3, "none", ""}, {3, "", ""},
	} {
		configureNode := func(n *testcluster.Node, config *node.Config) {
			if strings.HasPrefix(n.Name, testCase.zonedHosts) {
				config.Zone = n.Name
			}
		}
		scenario.Run(t, testcluster.Config{MetaCount: testCase.metaCount, ConfigureNode: configureNode}, func(s *scenario.Scenario) {
			status, err := s.GetStatus(s.Context)
			s.Require(err)
			isExpected := func(warning string) bool { return strings.Contains(warning, testCase.expected) }
			if slices.ContainsFunc(status.Warnings, isExpected) != (testCase.expected != "") {
				s.T.Errorf("warnings=%q: expected those of %+v", status.Warnings, testCase)
			}
		})
	}
}
