package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func hasProblem(status *pb.GetStatusResponse, text string) bool {
	return strings.Contains(strings.Join(status.Problems, "\n"), text)
}

func findStoreStatus(status *pb.GetStatusResponse, nodeID kv.NodeID) *pb.NodeStatus {
	for _, store := range status.Stores {
		if store.NodeId == nodeID {
			return store
		}
	}
	return nil
}

func listHostNames(nodes []*testcluster.Node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}

func waitForNoProblems(s *scenario.Scenario) {
	s.T.Helper()
	s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return len(status.Problems) == 0 })
}

// waitForUnavailableRanges also expects the gauge of the alert to have the same count.
func waitForUnavailableRanges(s *scenario.Scenario, rangeCount uint32) (status *pb.GetStatusResponse) {
	s.T.Helper()
	s.RequireDuration(15*time.Second, func() {
		status = s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return status.UnavailableRangeCount == rangeCount })
	})
	if gauge := s.SumMetric("perkv_meta_unavailable_ranges", s.ListMetaMembers()...); gauge != float64(rangeCount) {
		s.T.Fatalf("perkv_meta_unavailable_ranges=%v: expected %d", gauge, rangeCount)
	}
	return status
}

func TestUnreportedRangesCountAsUnavailable(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SplitRanges("m")
		for _, n := range s.ListStores() {
			n.Kill()
		}
		waitForUnavailableRanges(s, 2)
		s.RestartNodes(s.ListMetaMembers()...)
		if status := waitForUnavailableRanges(s, 1); !hasProblem(status, `keys in ["", max) are unavailable`) {
			t.Errorf("problems=%q: expected the unreported span", status.Problems)
		}
		s.RestartNodes(s.ListStores()...)
	})
}

func TestRangeThatCannotCommitIsUnavailableWhileItsStoresAreUp(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*scenario.Scenario, []*testcluster.Node){
		"partition": func(s *scenario.Scenario, stores []*testcluster.Node) {
			s.Network.PartitionHosts(listHostNames(stores), listHostNames(stores))
		},
		"hung disks": func(s *scenario.Scenario, stores []*testcluster.Node) {
			for _, n := range stores {
				n.HangSyncs()
			}
			_ = s.WriteValues(s.WithTimeout(time.Second), "value", "unchecked") // Only starts the syncs.
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				s.SplitRanges("m")
				defer func() {
					for _, n := range s.ListStores() {
						n.ResumeSyncs()
					}
				}()
				injectFault(s, s.ListStores())
				status := waitForUnavailableRanges(s, 2)
				if !hasProblem(status, `keys in ["m", max) is unavailable`) || hasProblem(status, "restore a backup") {
					t.Errorf("problems=%q: expected the range, and no advice to restore", status.Problems)
				}
			})
		})
	}
}

func TestStoresAreUnhealthyWhileAllDisksHang(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		leader := s.FindLeader("a")
		for _, n := range s.ListStores() {
			n.HangSyncs()
			defer n.ResumeSyncs()
		}
		_ = s.WriteValues(s.WithTimeout(5*time.Second), "value", "a") // Only starts the syncs.
		if leader.CheckHealth() == nil {
			t.Errorf("%s is healthy: expected its hung disk", leader.Name)
		}
	})
}

func TestRemovalOfAMetaMemberSaysWhyItCannotFinish(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		leader, err := s.FindMetaLeader(s.Context)
		s.Require(err)
		followers := scenario.ExcludeNodes(s.ListMetaMembers(), leader)
		removedID := s.FindNodeID(followers[0])
		s.Require(s.RemoveNode(s.Context, removedID))
		followers[1].Kill()
		s.WaitForProblem(fmt.Sprintf("the removal of meta member %d cannot finish", removedID))
		s.Require(followers[1].Start())
		s.RequireCode(waitForExit(s, followers[0]), pb.Code_CODE_NODE_REMOVED)
	})
}

// The advice must also suit a store that is down.
func TestBlockedRemovalOfADownStoreSaysNotToStopIt(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 4}, func(s *scenario.Scenario) {
		holders := s.ListReplicaStores("a")
		spare, removedID := scenario.ExcludeNodes(s.ListStores(), holders...)[0], s.FindNodeID(holders[0])
		s.Require(s.RemoveNode(s.Context, removedID))
		spare.Kill()
		holders[0].Kill()
		prefix := fmt.Sprintf("the removal of store %d cannot finish ", removedID)
		s.WaitForProblem(prefix + "with fewer than replica_count=3 other usable stores: do not stop it,")
		holders[1].Kill()
		s.WaitForProblem(prefix + "while a range is unavailable: do not stop it,")
		s.RestartNodes(spare, holders[0], holders[1])
		s.RequireCode(waitForExit(s, holders[0]), pb.Code_CODE_NODE_REMOVED)
	})
}

func TestRangeOfAStaleReportIsUnavailable(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		stores := s.ListStores()
		deposed, err := s.AddNode(testcluster.RoleStore)
		s.Require(err)
		deposedID := s.FindNodeID(deposed)
		for _, n := range stores {
			n.Kill()
		}
		s.RestartNodes(s.ListMetaMembers()...)
		s.Require(s.Admin.Meta.Call(s.Context, transport.MethodStoreHeartbeat, &pb.StoreHeartbeatRequest{
			Statistics: &pb.StoreStatistics{Version: version.NewNodeVersion(version.Latest)},
			NodeId:     deposedID, Address: deposed.Address, Ranges: []*pb.RangeReport{{
				Range: &pb.RangeDescriptor{RangeId: 1, Version: 1, Membership: kv.NewMembership(deposedID)}, Term: 6,
			}},
		}, &pb.StoreHeartbeatResponse{}))
		waitForUnavailableRanges(s, 1)
		s.RestartNodes(s.ListMetaMembers()...) // Discards the report, whose membership version equals the real one.
		s.RestartNodes(stores...)
	})
}

func TestSplitsAndLeaderTransfersCauseNoProblem(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		for index := range 20 {
			key := fmt.Appendf(nil, "%02d", index)
			s.Require(s.SplitRange(s.Context, key))
			s.Require(s.TransferLeader(s.Context, key, s.FindNodeID(s.ListStores()[index%3])))
			for range 10 {
				status, err := s.GetStatus(s.Context)
				if s.Require(err); len(status.Problems) > 0 {
					t.Fatalf("problems=%q: expected none", status.Problems)
				}
				time.Sleep(50 * time.Millisecond)
			}
		}
	})
}

func TestStatusNamesAStoreThatIsCatchingUp(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		restarted := scenario.ExcludeNodes(s.ListStores(), s.FindLeader("a"))[0]
		s.Require(restarted.Stop())
		s.SetValues(strings.Repeat("v", 64<<10), "a")
		s.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: to == restarted.Name && len(frame.Payload) > 64<<10}
		})
		s.Require(restarted.Start())
		expectedProblem := restarted.Address + " has restarted and is catching up"
		s.WaitForProblem(expectedProblem)
		for range 50 {
			status, err := s.GetStatus(s.Context)
			if s.Require(err); !hasProblem(status, expectedProblem) {
				t.Fatalf("problems=%q: expected %q", status.Problems, expectedProblem)
			}
			time.Sleep(100 * time.Millisecond)
		}
		s.Network.SetFilter(nil)
		waitForNoProblems(s)
	})
}

func TestDeadStoresLeadNothingAndGetNoRefusedAdvice(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		for range 200 {
			s.SetValues("value", "a")
		}
		leader := s.FindLeader("a")
		leaderID, follower := s.FindNodeID(leader), scenario.ExcludeNodes(s.ListStores(), leader)[0]
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
			s.SetValues("value", "a") // Load is sampled at random, so no fixed write count is sure to show.
			return len(status.HottestRanges) > 0
		})
		leader.Kill()
		follower.Kill()
		status := s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return hasProblem(status, leader.Address+" is down") })
		if findStoreStatus(status, leaderID).Statistics.LeaderCount > 0 || len(status.HottestRanges) > 0 {
			t.Errorf("status={%v}: expected no leader and no load", status)
		}
		waitForUnavailableRanges(s, 1)
		ranges, err := (&admin.Session{Connection: s.Admin}).ListRanges(s.Context)
		if s.Require(err); ranges[0].LeaderNodeID != 0 || ranges[0].Load != 0 || ranges[0].IsAvailable {
			t.Errorf("range=%+v: expected an unavailable range without leader and load", ranges[0])
		}
		s.Require(leader.Start())
		s.RequireCode(s.RemoveNode(s.Context, s.FindNodeID(follower)), pb.Code_CODE_INVALID_ARGUMENT)
		if status = waitForUnavailableRanges(s, 0); hasProblem(status, "node remove") {
			t.Errorf("problems=%q: expected no advice that is refused", status.Problems)
		}
		s.Require(follower.Start())
	})
}

func TestRangeCheckFailsForADeadStoreWhoseAddressIsTaken(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		leader := s.FindLeader("a")
		followers := scenario.ExcludeNodes(s.ListStores(), leader)
		dead, moved := followers[0], followers[1]
		deadID, deadDisk, movedDisk := s.FindNodeID(dead), stopAndCopyDisk(dead), stopAndCopyDisk(moved)
		dead.RestoreDisk(movedDisk)
		s.Require(dead.Start())
		s.SetValues("value", "a")
		check, err := (&admin.Session{Connection: s.Admin}).CheckRange(s.Context, nil)
		s.Require(err)
		failed := slices.DeleteFunc(check.Replicas, func(replica admin.ReplicaCheck) bool { return replica.Failure == "" })
		if check.IsConsistent || len(failed) != 1 || failed[0].NodeID != deadID {
			t.Errorf("is_consistent=%t, failed=%+v: expected only node_id=%d to fail", check.IsConsistent, failed, deadID)
		}
		moved.RestoreDisk(deadDisk)
		s.Require(moved.Start())
	})
}

func stopAndCopyDisk(n *testcluster.Node) *vfs.MemFS {
	_ = n.Stop() // A failure leaves the disk as after a crash.
	return n.CopyDisk()
}

func TestRangeCheckStartsBelowASplitAtTheLowestKey(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SplitRanges("\x00")
		check, err := (&admin.Session{Connection: s.Admin}).CheckRange(s.Context, nil)
		if s.Require(err); string(check.NextKey) != "\x00" {
			t.Errorf("check=%+v: expected the first range", check)
		}
	})
}

func TestRequestWithoutAHandlerNamesTheCauses(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		err := s.CallNode(s.Context, s.ListStores()[0], transport.MethodGetStatus, &pb.Empty{}, nil)
		if s.RequireCode(err, pb.Code_CODE_UNAVAILABLE); !strings.Contains(err.Error(), "not the kind of node") {
			t.Errorf("error=%v: expected the causes", err)
		}
	})
}

func TestStoresThatCannotReachMetaAreNotTakenForStopped(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, test := range map[string]struct {
		storeCount  int
		isPartition bool // Meta cannot dial the stores either.
	}{"two partitioned": {2, true}, "two cannot dial": {2, false}, "all cannot dial": {3, false}} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				s.SplitRanges("m")
				stores, members := s.ListStores()[:test.storeCount], listHostNames(s.ListMetaMembers())
				for _, store := range stores {
					for _, member := range members {
						s.Network.BlockDials(store.Name, member)
						s.Network.ResetConnections(store.Name, member)
					}
				}
				if test.isPartition {
					s.Network.PartitionHosts(listHostNames(stores), members)
				}
				time.Sleep(12 * time.Second)
				status, err := s.GetStatus(s.Context)
				s.Require(err)
				if hasProblem(status, "restart it with") || hasProblem(status, "restore a backup") {
					t.Errorf("problems=%q: expected no advice to restart or restore", status.Problems)
				}
				for _, store := range stores {
					if !hasProblem(status, store.Address+" is down only to meta") || store.CheckHealth() == nil {
						t.Errorf("problems=%q, health=%v: expected %s in both", status.Problems, store.CheckHealth(), store.Name)
					}
				}
				if test.storeCount == 2 {
					s.SetValues("value", "a", "z")
					waitForUnavailableRanges(s, 0)
				}
				stores[0].Kill()
				s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
					return !hasProblem(status, stores[0].Address+" is down only to meta")
				})
				s.Require(stores[0].Start())
			})
		})
	}
}

func TestStoreThatReachesNoPeerIsUnhealthy(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.Network.PartitionHosts(listHostNames(s.ListStores()), listHostNames(s.ListStores()))
		time.Sleep(10 * time.Second)
		for _, store := range s.ListStores() {
			if store.CheckHealth() == nil {
				t.Errorf("%s is healthy: expected an error", store.Name)
			}
		}
	})
}

func TestStatusListsAStoreAsSoonAsItHasStopped(t *testing.T) {
	t.Parallel()
	for name, interruptStore := range map[string]func(*scenario.Scenario, *testcluster.Node){
		"killed": func(_ *scenario.Scenario, store *testcluster.Node) { store.Kill() },
		"emptied": func(s *scenario.Scenario, store *testcluster.Node) {
			s.Require(store.Stop())
			store.WipeDisk()
			s.Require(store.Start())
			time.Sleep(500 * time.Millisecond) // Its registration waits until the former id is down.
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				waitForNoProblems(s)
				store := s.ListStores()[0]
				interruptStore(s, store)
				status, err := s.GetStatus(s.Context)
				if s.Require(err); !hasProblem(status, store.Address) {
					t.Errorf("problems=%q: expected %s", status.Problems, store.Address)
				}
				if !store.IsRunning() {
					s.Require(store.Start())
				}
				waitForNoProblems(s)
			})
		})
	}
}
