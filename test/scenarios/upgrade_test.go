package scenarios

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/releasecheck"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

var unfinalizedConfig = testcluster.Config{IsUnfinalized: true}

// readClusterVersion returns what the disk of n durably records.
func readClusterVersion(s *scenario.Scenario, n *testcluster.Node) version.Pair {
	directory, err := datadir.Open(n.CopyDisk(), "/data", string(n.Role))
	s.Require(err)
	defer directory.Close()
	return directory.GetClusterVersion()
}

func requireRecordedVersion(s *scenario.Scenario, expected version.Version, nodes ...*testcluster.Node) {
	s.T.Helper()
	for _, n := range nodes {
		if recorded := readClusterVersion(s, n); recorded != version.NewPair(expected) {
			s.T.Fatalf("%s records %+v: expected version %d", n.Name, recorded, expected)
		}
	}
}

func waitForUpgradeState(s *scenario.Scenario, expected string) {
	s.T.Helper()
	s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return admin.ConvertStatus(status).Upgrade.State == expected })
}

// switchBinary restarts n with the old or the new binary.
func switchBinary(s *scenario.Scenario, n *testcluster.Node, isOld bool) {
	n.Kill()
	n.SetOldBinary(isOld)
	s.Require(n.Start())
}

func requireVersionRejection(s *scenario.Scenario, n *testcluster.Node) {
	s.T.Helper()
	s.Require(retry.WaitUntil(s.WithTimeout(30*time.Second), func() error {
		if err := n.GetExitError(); err == nil || !strings.Contains(err.Error(), "start the newer binary") {
			return fmt.Errorf("%s has exit_error=%v: expected the rejection of its binary", n.Name, err)
		}
		return nil
	}))
}

// beginFinalization returns once meta has accepted the first step.
func beginFinalization(ctx context.Context, s *scenario.Scenario) error {
	return s.Admin.Meta.Call(ctx, transport.MethodFinalizeUpgrade, &pb.Empty{}, &pb.ClusterVersion{})
}

func TestNewClusterStartsFinalizedAndRejectsOldBinaries(t *testing.T) {
	t.Parallel()
	isOld := func(n *testcluster.Node) bool { return strings.HasSuffix(n.Name, "3") }
	config := testcluster.Config{ConfigureNode: func(n *testcluster.Node, config *node.Config) {
		if isOld(n) {
			config.MaxClusterVersion = version.Oldest
		}
	}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		requireRecordedVersion(s, version.Latest, s.ListNodes()...)
		s.Require(s.FinalizeUpgrade(s.Context))
		for _, role := range []testcluster.Role{testcluster.RoleStore, testcluster.RoleMeta} {
			n, err := s.AddNode(role)
			s.Require(err)
			requireVersionRejection(s, n)
			_ = n.TakeExitError()
		}
		status, err := s.GetStatus(s.Context)
		if s.Require(err); len(status.Stores) != 3 || len(status.MetaMembers) != 3 {
			s.T.Fatalf("status=%v: expected no record of a rejected node", status)
		}
		// A member of the previous release sends no version, and exits if its own record has another address.
		probe, peer := &pb.ProbeMemberResponse{}, s.Admin.Pool.GetPeer(s.Endpoints[0], transport.LaneRequest)
		s.Require(peer.Call(s.Context, transport.FirstMetaPeerMethod, &pb.ProbeMemberRequest{NodeId: 2}, probe, 0))
		if address := probe.Caller.GetAddress(); !strings.Contains(address, "start the newer binary") {
			s.T.Fatalf("the probe of an old member has caller_address=%q: expected the rejection of its binary", address)
		}
	})
}

func TestClusterWithAnOldFounderStartsUnfinalized(t *testing.T) {
	t.Parallel()
	isOld := true
	config := testcluster.Config{ConfigureNode: func(n *testcluster.Node, config *node.Config) {
		if n.Name == "meta2" && isOld {
			config.MaxClusterVersion = version.Oldest
		}
	}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		requireRecordedVersion(s, version.Oldest, s.ListNodes()...)
		waitForUpgradeState(s, admin.UpgradeBlocked)
		isOld = false
		s.RestartNodes(s.ListMetaMembers()[2])
		waitForUpgradeState(s, admin.UpgradeReady)
	})
}

func TestFinalizationNamesOldAndDownNodesAndChangesNothing(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{IsUnfinalized: true, MetaCount: 5, StoreCount: 4}, func(s *scenario.Scenario) {
		checker := releasecheck.NewChecker(s.Network)
		s.SetValues("old", "a", "z")
		s.SplitRanges("m")
		leader, err := s.FindMetaLeader(s.Context)
		s.Require(err)
		members, stores := scenario.ExcludeNodes(s.ListMetaMembers(), leader), s.ListStores()
		switchBinary(s, members[0], true)
		switchBinary(s, stores[0], true)
		s.Require(s.WaitUntilHealthy(s.Context))
		members[1].Kill()
		stores[1].Kill() // The status still lists it as up.

		err = s.FinalizeUpgrade(s.Context)
		s.RequireCode(err, pb.Code_CODE_INVALID_ARGUMENT)
		for _, expected := range []string{
			members[0].Address + " runs an old binary", stores[0].Address + " runs an old binary",
			members[1].Address + " is down: start it", stores[1].Address + " is down: start it",
		} {
			if !strings.Contains(err.Error(), expected) {
				s.T.Fatalf("error=%v: expected %q", err, expected)
			}
		}
		for _, n := range []*testcluster.Node{members[0], members[1], stores[0], stores[1]} {
			switchBinary(s, n, false)
		}
		waitForUpgradeState(s, admin.UpgradeReady)
		requireRecordedVersion(s, version.Oldest, s.ListNodes()...)
		checker.CheckDisks(s.ListNodes()...)

		s.Require(s.FinalizeUpgrade(s.Context))
		requireRecordedVersion(s, version.Latest, s.ListNodes()...)
		s.Require(checker.GetError())
		stores[1].Kill()
		s.WaitForProblem("is down")
		s.Require(s.FinalizeUpgrade(s.Context))
		s.Require(stores[1].Start())
	})
}

func TestFinalizationWithALostReplyWarnsAgainstTheOldBinary(t *testing.T) {
	t.Parallel()
	scenario.Run(t, unfinalizedConfig, func(s *scenario.Scenario) {
		s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.IsReply() && frame.Method == transport.MethodFinalizeUpgrade}
		})
		if err := s.FinalizeUpgrade(s.WithTimeout(3 * time.Second)); !strings.Contains(fmt.Sprint(err), "may have begun") {
			s.T.Fatalf("error=%v: expected an unknown outcome", err)
		}
		waitForUpgradeState(s, admin.UpgradeFinalized)
	})
}

func TestNodeThatReturnsToTheOldBinaryDuringAFinalizationIsRejected(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, role := range []testcluster.Role{testcluster.RoleStore, testcluster.RoleMeta} {
		scenario.Run(t, unfinalizedConfig, func(s *scenario.Scenario) {
			s.SetValues("old", "a")
			leader, err := s.FindMetaLeader(s.Context)
			s.Require(err)
			n := s.ListStores()[0]
			if role == testcluster.RoleMeta {
				n = scenario.ExcludeNodes(s.ListMetaMembers(), leader)[0]
			}
			image := n.CopyDisk()
			s.Require(beginFinalization(s.Context, s))
			n.Kill()
			if readClusterVersion(s, n).Required != version.Oldest { // A store's heartbeat can coincide with the response.
				n.RestoreDisk(image)
			}
			switchBinary(s, n, true)
			requireVersionRejection(s, n)

			// The finalization must neither activate a feature nor depend on its first leader.
			s.RestartNodes(leader)
			if err := s.FinalizeUpgrade(s.WithTimeout(15 * time.Second)); role == testcluster.RoleStore && !strings.Contains(fmt.Sprint(err), n.Address) {
				s.T.Fatalf("error=%v: expected a wait for %s", err, n.Address)
			}
			for _, other := range s.ListNodes() {
				if recorded := readClusterVersion(s, other); recorded.Active != version.Oldest || other == n && recorded.Required != version.Oldest {
					s.T.Fatalf("%s records %+v while %s has an unconverted directory", other.Name, recorded, n.Name)
				}
			}
			switchBinary(s, n, false)
			waitForUpgradeState(s, admin.UpgradeFinalized)
		})
	}
}

// The registration passes the check of its version before the finalization, and is replicated after it.
func TestOldStoreThatJoinsDuringAFinalizationIsRejected(t *testing.T) {
	t.Parallel()
	scenario.Run(t, unfinalizedConfig, func(s *scenario.Scenario) {
		// A registration at the address of a store that has just stopped waits until that store is down.
		displaced := s.ListStores()[0]
		s.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: from == displaced.Name && frame.Method == transport.MethodStoreHeartbeat}
		})
		result := make(chan error)
		go func() {
			request := &pb.RegisterStoreRequest{Address: displaced.Address, RegistrationToken: 99}
			leader := s.Admin.Pool.GetPeer(s.Admin.Meta.GetCluster().LeaderAddress, transport.LaneRequest)
			result <- leader.Call(s.Context, transport.MethodRegisterStore, request, &pb.RegisterStoreResponse{}, 0)
		}()
		s.Require(beginFinalization(s.Context, s))
		displaced.Kill()
		if err := <-result; !strings.Contains(fmt.Sprint(err), "start the newer binary") {
			s.T.Fatalf("the registration has error=%v: expected the rejection of its binary", err)
		}
		s.Network.SetFilter(nil)
		s.Require(displaced.Start())
		waitForUpgradeState(s, admin.UpgradeFinalized)
	})
}

func TestFinalizationSurvivesAPowerLossAtEachWriteOfTheConversion(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	// Each of the two steps creates, writes, syncs and renames a file.
	for writeCount := range 8 {
		scenario.Run(t, unfinalizedConfig, func(s *scenario.Scenario) {
			s.SetValues("old", "a")
			nodes := []*testcluster.Node{s.ListStores()[0], s.ListMetaMembers()[0]}
			for _, n := range nodes {
				n.CutPowerAtWrite(1+writeCount, "identity.json", 50)
			}
			s.Require(beginFinalization(s.Context, s))
			for len(nodes) > 0 {
				s.Require(retry.Sleep(s.Context, 100*time.Millisecond))
				for _, n := range nodes {
					if !n.IsRunning() {
						s.Require(n.Start())
						nodes = scenario.ExcludeNodes(nodes, n)
					}
				}
			}
			s.Require(s.FinalizeUpgrade(s.Context))
			requireRecordedVersion(s, version.Latest, s.ListNodes()...)
		})
	}
}

func TestNodesOnDisksFromBeforeTheFinalizationLearnOfIt(t *testing.T) {
	t.Parallel()
	scenario.Run(t, unfinalizedConfig, func(s *scenario.Scenario) {
		images := map[*testcluster.Node]*vfs.MemFS{s.ListStores()[0]: nil, s.ListMetaMembers()[0]: nil}
		for n := range images {
			images[n] = n.CopyDisk()
		}
		s.Require(s.FinalizeUpgrade(s.Context))
		s.SetValues("new", "a")
		for n, image := range images {
			n.RestoreDisk(image)
			switchBinary(s, n, true)
			requireVersionRejection(s, n)
			switchBinary(s, n, false)
			s.Require(s.WaitUntilHealthy(s.Context))
			requireRecordedVersion(s, version.Latest, n)
		}
	})
}

// Such a store has outlived the loss of the finalization's entries on every meta member.
func TestMetaRestoresTheVersionThatAStoreRecords(t *testing.T) {
	t.Parallel()
	scenario.Run(t, unfinalizedConfig, func(s *scenario.Scenario) {
		store := s.ListStores()[0]
		s.Require(store.Stop())
		image := store.CopyDisk()
		directory, err := datadir.Open(image, "/data", "store")
		s.Require(err)
		s.Require(directory.RaiseClusterVersion(version.NewPair(version.Latest)))
		s.Require(directory.Close())
		store.RestoreDisk(image)
		s.Require(store.Start())
		waitForUpgradeState(s, admin.UpgradeFinalized)
	})
}

func TestReleaseCheckDetectsAnUngatedMethod(t *testing.T) {
	t.Parallel()
	scenario.Run(t, unfinalizedConfig, func(s *scenario.Scenario) {
		checker := releasecheck.NewChecker(s.Network)
		s.SetValues("old", "a")
		s.Require(checker.GetError())
		pool := transport.NewPool(transport.PoolConfig{Network: s.GetHostNetwork(scenario.ClientHost)})
		defer pool.Close()
		_ = pool.GetPeer(s.Endpoints[0], transport.LaneRequest).Call(s.Context, transport.MethodFinalizeUpgrade, &pb.Empty{}, &pb.Empty{}, 0)
		if err := checker.GetError(); !strings.Contains(fmt.Sprint(err), "method=104 is new") {
			s.T.Fatalf("error=%v: expected the new method", err)
		}
	})
}
