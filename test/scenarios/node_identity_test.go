package scenarios

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestCopyOfAMetaDirectoryNeverReplacesItsOriginal(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, isCorrupt := range map[string]bool{"old": false, "corrupt": true} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				time.Sleep(time.Minute) // The checkpoints now list the stores.
				_, followers := findMetaRoles(s)
				nodeID, image := s.FindNodeID(followers[0]), followers[0].CopyDisk()
				time.Sleep(3 * time.Second)
				duplicate, err := s.AddNode(testcluster.RoleMeta)
				s.Require(err)
				duplicate.RestoreDisk(image)
				if isCorrupt {
					_, err := duplicate.FlipBit("/state", rand.New(rand.NewPCG(1, 1)))
					s.Require(err)
				}
				for range 2 {
					s.Require(duplicate.Start())
					requireExit(s, duplicate, "is registered at "+followers[0].Address)
				}
				requireNodeID(s, followers[0], nodeID)
				waitForMembers(s, 3)
			})
		})
	}
}

// registerEmptyStore sends the registration of a process that ran on an empty directory at the address of n.
func registerEmptyStore(s *scenario.Scenario, n *testcluster.Node) error {
	request := &pb.RegisterStoreRequest{Address: n.Address, RegistrationToken: 99, Version: version.NewNodeVersion(version.Latest)}
	return s.Admin.Meta.Call(s.Context, transport.MethodRegisterStore, request, &pb.RegisterStoreResponse{})
}

// A store sends no heartbeats while it replays its log or waits for its peers.
func TestRunningStoreWithoutHeartbeatsIsNotDisplaced(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		store := s.ListStores()[0]
		nodeID := s.FindNodeID(store)
		s.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: from == store.Name && frame.Method == transport.MethodStoreHeartbeat}
		})
		time.Sleep(5 * time.Second)
		s.RequireCode(registerEmptyStore(s, store), pb.Code_CODE_INVALID_ARGUMENT)
		duplicate, err := s.AddNode(testcluster.RoleStore)
		s.Require(err)
		duplicate.RestoreDisk(store.CopyDisk())
		s.Require(duplicate.Start())
		requireExit(s, duplicate, "is a copy")
		requireNodeID(s, store, nodeID)
	})
}

func TestStoreThatWasReplacedDuringAPartitionResumesItsID(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{MetaCount: 1}, func(s *scenario.Scenario) {
		store := s.ListStores()[0]
		nodeID := s.FindNodeID(store)
		s.Network.PartitionHosts([]string{store.Name}, []string{s.ListMetaMembers()[0].Name})
		s.Require(registerEmptyStore(s, store))
		s.Network.HealPartitions()
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
			return !store.IsRunning() || len(status.Stores) == 3 && len(status.Problems) == 0
		})
		requireNodeID(s, store, nodeID)
	})
}

func TestStoreThatMissedItsRemovalDoesNotRejoin(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 4}, func(s *scenario.Scenario) {
		removed := s.FindLeader("a")
		s.Require(removed.Stop())
		removeNode(s, removed)
		for range 2 {
			s.Require(removed.Start())
			s.RequireCode(waitForExit(s, removed), pb.Code_CODE_NODE_REMOVED)
		}
		removed.WipeDisk()
		s.Require(removed.Start())
	})
}

func TestRemovedReplacedStoreDoesNotRejoin(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, returnsEarly := range map[string]bool{"during the removal": true, "after the removal": false} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{StoreCount: 4}, func(s *scenario.Scenario) {
				removed := s.FindLeader("a")
				removedID := s.FindNodeID(removed)
				s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
					return simnet.Action{Drop: frame.Method == transport.MethodChangeReplicas}
				})
				restoreDisks := startOnEmptyDisks(s, removed)
				waitForState := func(state string) {
					s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
						return findStoreStatus(status, removedID).GetState() == state
					})
				}
				waitForState("replaced")
				s.Require(s.RemoveNode(s.Context, removedID))
				if returnsEarly {
					restoreDisks()
					waitForState("draining")
				}
				s.Network.SetFilter(nil)
				if waitForState(""); !returnsEarly {
					restoreDisks()
				}
				s.RequireCode(waitForExit(s, removed), pb.Code_CODE_NODE_REMOVED)
				removed.WipeDisk()
				s.Require(removed.Start())
			})
		})
	}
}

func TestDiskFaultDoesNotCancelTheRemovalOfAStore(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, hasOldDisk := range map[string]bool{"old disk": true, "failed mount": false} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{StoreCount: 4}, func(s *scenario.Scenario) {
				removed := s.FindLeader("a")
				oldDisk := removed.CopyDisk()
				s.SetValues("old", "a")
				time.Sleep(3 * time.Second)
				s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
					return simnet.Action{Drop: frame.Method == transport.MethodChangeReplicas}
				})
				s.Require(s.RemoveNode(s.Context, s.FindNodeID(removed)))
				if hasOldDisk {
					removed.RestoreDisk(oldDisk)
					s.Require(removed.Start())
				} else {
					restoreDisks := startOnEmptyDisks(s, removed)
					time.Sleep(5 * time.Second)
					restoreDisks()
				}
				time.Sleep(5 * time.Second)
				s.Network.SetFilter(nil)
				s.RequireCode(waitForExit(s, removed), pb.Code_CODE_NODE_REMOVED)
			})
		})
	}
}

func TestDrainingStoreServesAfterARestart(t *testing.T) {
	t.Parallel()
	config := testcluster.Config{StoreCount: 2, Settings: &pb.ClusterSettings{ReplicaCount: 1}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		draining := s.FindLeader("a")
		draining.Kill()
		s.Require(s.RemoveNode(s.Context, s.FindNodeID(draining)))
		s.Require(draining.Start())
		s.RequireCode(waitForExit(s, draining), pb.Code_CODE_NODE_REMOVED)
		s.CheckValues()
	})
}

// The machine of a lost store returns with its old --advertise address, which now leads to its successor's machine.
func TestStoreThatAnswersAtItsAddressRegainsIt(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, isRemoved := range map[string]bool{"replaced": false, "removed": true} {
		t.Run(name, func(t *testing.T) {
			config := testcluster.Config{ConfigureNode: func(n *testcluster.Node, config *node.Config) {
				if n.Name == "store3" {
					config.AdvertiseAddress = "store0:7400"
				}
			}}
			scenario.Run(t, config, func(s *scenario.Scenario) {
				s.SetValues("value", "a")
				successor := s.ListStores()[0]
				lostID := s.FindNodeID(successor)
				if !isRemoved {
					s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
						return simnet.Action{Drop: frame.Method == transport.MethodChangeReplicas}
					})
				}
				successor.Kill()
				lostDisk := successor.CopyDisk()
				startOnEmptyDisks(s, successor)
				s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
					lost := findStoreStatus(status, lostID)
					return lost == nil || !isRemoved && lost.State == "replaced"
				})
				successor.Kill()
				returned, err := s.AddNode(testcluster.RoleStore)
				s.Require(err)
				returned.RestoreDisk(lostDisk)
				s.Require(returned.Start())
				time.Sleep(15 * time.Second)
				s.Network.SetFilter(nil)
				s.Require(successor.Start())
				time.Sleep(15 * time.Second)
				s.Require(successor.GetExitError())
				requireExit(s, returned, "is running and advertises "+successor.Address)
			})
		})
	}
}
