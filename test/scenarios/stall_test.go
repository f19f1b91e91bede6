package scenarios

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// healthyLatency bounds a transaction that waits for no timeout and no slow disk.
const healthyLatency = 50 * time.Millisecond

// writeRepeatedly commits to keys for duration, and requires each commit to take at most maxLatency.
func writeRepeatedly(s *scenario.Scenario, duration, maxLatency time.Duration, keys ...string) {
	s.T.Helper()
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(100 * time.Millisecond) {
		s.RequireDuration(maxLatency, func() { s.SetValues(time.Now().String(), keys...) })
	}
}

func getTerm(s *scenario.Scenario, key string) uint64 {
	route, err := s.LocateKey(s.Context, []byte(key))
	s.Require(err)
	return route.Term
}

var diskFaults = map[string]func(*testcluster.Node){
	"slow disk": func(n *testcluster.Node) { n.SetSyncDelay(time.Second) }, // Each sync takes at least 500 ms.
	"hung disk": (*testcluster.Node).HangSyncs,
}

func healDisk(n *testcluster.Node) {
	n.SetSyncDelay(0)
	n.ResumeSyncs()
}

func TestOP3aLeadershipLeavesABadDiskAndStaysAway(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, breakDisk := range diskFaults {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				s.SplitRanges("b", "c", "d", "e", "f")
				leader := s.FindLeader("a")
				breakDisk(leader)
				writeRepeatedly(s, scenario.FailoverBound, scenario.FailoverBound, "a", "c", "e")
				if s.FindLeader("a") == leader {
					s.T.Fatalf("%s still leads", leader.Name)
				}
				for range 20 {
					if writeRepeatedly(s, time.Second, healthyLatency, "a", "c", "e"); s.FindLeader("a") == leader {
						s.T.Fatalf("leadership returned to %s", leader.Name)
					}
				}
				s.WaitForProblem(leader.Address + " is slow")
				healDisk(leader)
			})
		})
	}
}

func TestOP3bCommitLatencyFollowsTheHealthyMajority(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, breakDisk := range diskFaults {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				s.SetValues("old", "a")
				follower := scenario.ExcludeNodes(s.ListStores(), s.FindLeader("a"))[0]
				breakDisk(follower)
				writeRepeatedly(s, 10*time.Second, healthyLatency, "a")
				healDisk(follower)
			})
		})
	}
}

func TestOP4aFaultyLeaderIsReplacedWithinTheFailoverBound(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, injectFault := range map[string]func(*scenario.Scenario, *testcluster.Node){
		"killed":     func(_ *scenario.Scenario, n *testcluster.Node) { n.Kill() },
		"power loss": func(_ *scenario.Scenario, n *testcluster.Node) { n.CutPower(0) },
		"isolated":   func(s *scenario.Scenario, n *testcluster.Node) { s.Network.IsolateHost(n.Name) },
		"cannot receive": func(s *scenario.Scenario, n *testcluster.Node) {
			for _, peer := range scenario.ExcludeNodes(s.ListNodes(), n) {
				s.Network.BlockLink(peer.Name, n.Name)
			}
		},
		"cannot send": func(s *scenario.Scenario, n *testcluster.Node) {
			for _, peer := range scenario.ExcludeNodes(s.ListNodes(), n) {
				s.Network.BlockLink(n.Name, peer.Name)
			}
		},
	} {
		for _, role := range []testcluster.Role{testcluster.RoleStore, testcluster.RoleMeta} {
			t.Run(fmt.Sprint(role, " ", name), func(t *testing.T) {
				scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
					s.SplitRanges("b", "c")
					s.SetValues("old", "a", "b", "c")
					leader, err := s.FindMetaLeader(s.Context)
					if s.Require(err); role == testcluster.RoleStore {
						leader = s.FindLeader("a")
					}
					injectFault(s, leader)
					s.RequireDuration(scenario.FailoverBound, func() { s.SetValues("new", "a", "b", "c") })
					writeRepeatedly(s, 3*time.Second, healthyLatency, "a", "b", "c")
					s.Require(leader.Start())
				})
			})
		}
	}
}

func TestOP4bLostFollowerLinkCausesNoElection(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		leader, term := s.FindLeader("a"), getTerm(s, "a")
		follower := scenario.ExcludeNodes(s.ListStores(), leader)[0]
		s.Network.PartitionHosts([]string{leader.Name}, []string{follower.Name})
		writeRepeatedly(s, 10*time.Second, healthyLatency, "a")
		s.Network.HealPartitions()
		writeRepeatedly(s, 5*time.Second, healthyLatency, "a")
		if finalTerm := getTerm(s, "a"); finalTerm != term {
			s.T.Errorf("term=%d: expected it to stay %d", finalTerm, term)
		}
	})
}

func TestOP4cLeaderWithoutTheOracleIsBypassed(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		leader := s.FindLeader("a")
		s.Network.PartitionHosts([]string{leader.Name}, []string{"meta0", "meta1", "meta2"})
		s.CheckValues()
		s.RequireDuration(2*scenario.FailoverBound, func() { s.SetValues("new", "a") })
		s.WaitForProblem(leader.Address + " is down")
		writeRepeatedly(s, 5*time.Second, healthyLatency, "a")
	})
}

func TestOP4cClientWithoutAnyReplicaFailsRequestsByTheirDeadline(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		s.Network.PartitionHosts([]string{"store0", "store1", "store2"}, []string{scenario.ClientHost})
		s.RequireDuration(timeout, func() {
			if err := s.WriteValues(s.WithTimeout(timeout), "new", "a"); !errors.Is(err, client.ErrUnavailable) {
				s.T.Fatalf("the write returned %v: expected ErrUnavailable", err)
			}
		})
		s.Network.HealPartitions()
		s.RequireDuration(scenario.FailoverBound, s.CheckValues)
	})
}

func TestOP6aStoreThatLeadsManyRangesFailsOverWithFewLookups(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const rangeCount, clientCount = 600, 8
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		keys := makeKeys("k", rangeCount)
		s.Require(s.Admin.Coordinator.SplitRanges(s.Context, scenario.ConvertKeys(keys)))
		s.Require(s.WaitUntilHealthy(s.Context))
		var clients []*client.Client
		for range clientCount {
			clients = append(clients, s.MustNewClient(s.T))
		}
		readAllKeys := func() {
			var readers errgroup.Group
			for _, database := range clients {
				snapshot, err := database.OpenSnapshot(s.Context)
				s.Require(err)
				defer snapshot.Close()
				for _, key := range keys {
					readers.Go(func() error {
						_, _, err := snapshot.GetValue(s.Context, []byte(key))
						return err
					})
				}
			}
			s.Require(readers.Wait())
		}
		readAllKeys()
		var lookupCount atomic.Int64
		s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			if frame.Method == transport.MethodLocateRanges && !frame.IsReply() {
				lookupCount.Add(1)
			}
			return simnet.Action{}
		})
		leader := s.FindLeader(keys[0])
		leader.CutPower(0)
		s.RequireDuration(scenario.FailoverBound, readAllKeys)
		if count := lookupCount.Load(); count > clientCount*rangeCount/5 {
			s.T.Errorf("lookup_count=%d: expected far fewer than one for each client and range", count)
		}
		s.Require(leader.Start())
	})
}

func TestOP6cCachedRoutesServeOpenSnapshotsWithoutMeta(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SplitRanges("m")
		s.SetValues("old", "a", "z")
		readTS, leader := s.GetTimestamp(), s.FindLeader("a")
		s.RequireValueAt("a", readTS, "old")
		s.RequireValueAt("z", readTS, "old")
		for _, member := range s.ListMetaMembers() {
			member.Kill()
		}
		leader.Kill()
		s.RequireDuration(scenario.FailoverBound, func() {
			s.RequireValueAt("a", readTS, "old")
			s.RequireValueAt("z", readTS, "old")
		})
		if err := s.WriteValues(s.WithTimeout(time.Second), "new", "a"); !errors.Is(err, client.ErrUnavailable) {
			s.T.Errorf("a write without the oracle returned %v: expected ErrUnavailable", err)
		}
		s.RestartNodes(append(s.ListMetaMembers(), leader)...)
	})
}

func TestRollingRestartDelaysNoCommitByAnElection(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SplitRanges("b", "c")
		var restarts errgroup.Group
		restarts.Go(func() error {
			for _, n := range s.ListNodes() {
				if err := errors.Join(n.Stop(), n.Start(), s.WaitUntilHealthy(s.Context)); err != nil {
					return err
				}
				time.Sleep(time.Second)
			}
			return nil
		})
		writeRepeatedly(s, 10*time.Second, 500*time.Millisecond, "a", "b", "c")
		s.Require(restarts.Wait())
	})
}

func TestRangeWithoutAMajorityServesNothing(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 5}, func(s *scenario.Scenario) { // The other stores keep the oracle available.
		s.SetValues("old", "a")
		leader, readTS := s.FindLeader("a"), s.GetTimestamp()
		followers := scenario.ExcludeNodes(s.ListReplicaStores("a"), leader)
		followers[0].CutPower(0)
		followers[1].CutPower(0)
		_, _, err := s.Admin.Coordinator.GetValue(s.WithTimeout(3*time.Second), readTS, []byte("a"))
		s.RequireCode(err, pb.Code_CODE_UNAVAILABLE)
		if err := s.WriteValues(s.WithTimeout(3*time.Second), "new", "a"); !errors.Is(err, client.ErrUnavailable) {
			s.T.Errorf("the write returned %v: expected ErrUnavailable", err)
		}
		s.WaitForProblem("lost a majority")
		s.RestartNodes(followers...)
	})
}

func TestMetaOutageMovesNoRangeLeader(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		loadSpreadKeys(s)
		time.Sleep(5 * time.Second) // Placement finishes.
		electionCount := s.SumMetric("perkv_raft_elections_total", s.ListStores()...)
		for _, member := range s.ListMetaMembers() {
			member.CutPower(0)
		}
		time.Sleep(10 * time.Second)
		s.RestartNodes(s.ListMetaMembers()...)
		writeRepeatedly(s, 5*time.Second, 2*scenario.FailoverBound, spreadKeys...)
		if addedCount := s.SumMetric("perkv_raft_elections_total", s.ListStores()...) - electionCount; addedCount > 0 {
			s.T.Errorf("the stores held %g elections: expected none", addedCount)
		}
	})
}
