package scenarios

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// slowNodeBound is the time in which a slow node loses its leaders.
	slowNodeBound = 5 * time.Second
	normalLatency = 400 * time.Microsecond
)

// setOutboundLatency sets the latency of everything that sender sends to another node.
func setOutboundLatency(s *scenario.Scenario, sender *testcluster.Node, latency time.Duration) {
	for _, receiver := range s.ListNodes() {
		s.Network.SetLink(sender.Name, receiver.Name, simnet.Link{Latency: latency})
	}
}

func fetchNodeStatus(s *scenario.Scenario, n *testcluster.Node) *pb.NodeStatus {
	status, err := s.GetStatus(s.Context)
	s.Require(err)
	nodes := slices.Concat(status.Stores, status.MetaMembers)
	return nodes[slices.IndexFunc(nodes, func(other *pb.NodeStatus) bool { return other.Address == n.Address })]
}

func countLeaders(s *scenario.Scenario, store *testcluster.Node) (leaderCount int) {
	routes, err := s.ListRanges(s.Context)
	s.Require(err)
	nodeID := s.FindNodeID(store)
	for _, route := range routes {
		if route.LeaderNodeId == nodeID {
			leaderCount++
		}
	}
	return leaderCount
}

// createBalancedRanges creates rangeCount ranges, and returns a key of each once their leaders are spread.
func createBalancedRanges(s *scenario.Scenario, rangeCount int) (keys []string) {
	for index := range rangeCount {
		keys = append(keys, fmt.Sprintf("key%03d", index))
	}
	s.SplitRanges(keys[1:]...)
	s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
		return !slices.ContainsFunc(status.Stores, func(store *pb.NodeStatus) bool { return store.Statistics.LeaderCount == 0 })
	})
	return keys
}

// writeForDuration writes keys ten times a second, so that their stores sync.
func writeForDuration(s *scenario.Scenario, duration time.Duration, keys []string) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(100 * time.Millisecond) {
		s.SetValues("value", keys...)
	}
}

func TestLeadersLeaveASlowStore(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		cause      string
		storeCount int
	}{{"network", 3}, {"disk", 3}, {"network", 15}} {
		t.Run(fmt.Sprint(c.cause, "_", c.storeCount), func(t *testing.T) {
			if c.storeCount > 3 {
				testtier.RequireIntegration(t)
			}
			scenario.Run(t, testcluster.Config{StoreCount: c.storeCount}, func(s *scenario.Scenario) {
				keys := createBalancedRanges(s, 2*c.storeCount)[:3]
				writeForDuration(s, 3*time.Second, keys)
				store := s.FindLeader(keys[0])
				if c.cause == "disk" {
					store.SetSyncDelay(60 * time.Millisecond)
				} else {
					setOutboundLatency(s, store, 60*time.Millisecond)
				}
				writeForDuration(s, slowNodeBound, keys)
				health := fetchNodeStatus(s, store).Health
				if leaderCount := countLeaders(s, store); leaderCount > 0 || health.GetState() != "slow" || health.GetCause() != c.cause {
					t.Fatalf("leader_count=%d health=%v: expected 0 leaders on a store that is slow with cause=%s", leaderCount, health, c.cause)
				}
				s.WaitForProblem(fmt.Sprintf("store %d at %s is slow", s.FindNodeID(store), store.Address))
				if excess := s.SumMetric("perkv_meta_slow_node_excess_seconds", s.ListMetaMembers()...); excess < 0.04 || excess > 0.15 {
					t.Errorf("the metrics have excess=%g s: expected about 0.06 s for one node", excess)
				}
			})
		})
	}
}

// The store acts only in 20 of every 200 ms, so each transfer takes several of its pauses.
func TestManyLeadersLeaveAStoreThatIsMostlyPaused(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.Require(s.Client.SplitRanges(s.Context, scenario.ConvertKeys(formatKeys(900, 1))))
		store := s.ListStores()[0]
		time.Sleep(3 * time.Second)
		initialCount := countLeaders(s, store)
		for range slowNodeBound / (200 * time.Millisecond) {
			s.Network.PauseHost(store.Name)
			time.Sleep(180 * time.Millisecond)
			s.Network.ResumeHost(store.Name)
			time.Sleep(20 * time.Millisecond)
		}
		if leaderCount := countLeaders(s, store); initialCount < 250 || leaderCount > 0 {
			t.Errorf("leader_count=%d of %d after %s: expected 0 of about 300", leaderCount, initialCount, slowNodeBound)
		}
	})
}

// One in six of the store's heartbeats is late, which leaves the 75th percentile of its round trips normal.
func TestLeadersLeaveAStoreWithJitter(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 5}, func(s *scenario.Scenario) {
		store := s.FindLeader(createBalancedRanges(s, 10)[0])
		delayHeartbeats(s, store, 6, 18*time.Millisecond)
		time.Sleep(25 * time.Second)
		status, err := s.GetStatus(s.Context)
		s.Require(err)
		health, leaderCount := fetchNodeStatus(s, store).Health, countLeaders(s, store)
		if leaderCount > 0 || health.GetCause() != "jitter" || len(status.Problems) > 0 {
			t.Errorf("leader_count=%d health=%v problems=%q: expected 0 leaders, cause=jitter and no problem", leaderCount, health, status.Problems)
		}
	})
}

// A lost packet arrives after a retransmission timeout.
func TestStoreThatLosesPacketsIsSlow(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		store := s.FindLeader("a")
		s.Network.SetFilter(func(from, to string, _ simnet.FrameInfo) (action simnet.Action) {
			if (from == store.Name || to == store.Name) && rand.IntN(20) == 0 {
				action.Delay = 200 * time.Millisecond
			}
			return action
		})
		s.WaitForProblem(store.Address + " is slow")
		if leaderCount := countLeaders(s, store); leaderCount > 0 {
			t.Errorf("leader_count=%d: expected 0", leaderCount)
		}
		s.Network.SetFilter(nil)
	})
}

func TestLeadersReturnSlowlyDespiteAMetaFailover(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		store := s.FindLeader(createBalancedRanges(s, 18)[0])
		setOutboundLatency(s, store, 60*time.Millisecond)
		s.WaitForProblem("is slow")
		setOutboundLatency(s, store, normalLatency)
		electionCount := s.SumMetric("perkv_raft_elections_total", store)
		findMetaLeader(s).Kill()
		time.Sleep(25 * time.Second)
		state := fetchNodeStatus(s, store).Health.GetState()
		if addedCount := s.SumMetric("perkv_raft_elections_total", store) - electionCount; addedCount > 0 || state != "recovering" {
			t.Fatalf("election_count=%g health=%s during the hold: expected 0 and recovering", addedCount, state)
		}
		time.Sleep(22 * time.Second)
		if leaderCount := countLeaders(s, store); leaderCount == 0 || leaderCount > 4 {
			t.Fatalf("leader_count=%d halfway through the return: expected 1 to 4 of 18", leaderCount)
		}
		time.Sleep(22 * time.Second)
		if leaderCount, health := countLeaders(s, store), fetchNodeStatus(s, store).Health; leaderCount < 5 || health.GetState() != "healthy" {
			t.Fatalf("leader_count=%d health=%v at the end: expected at least 5 of 18 on a healthy store", leaderCount, health)
		}
	})
}

func TestSlowStoreLeadsWhenItsPeersStop(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		slowStore := s.FindLeader("a")
		setOutboundLatency(s, slowStore, 60*time.Millisecond)
		s.WaitForProblem("is slow")
		leader := s.FindLeader("a")
		follower := scenario.ExcludeNodes(s.ListStores(), slowStore, leader)[0]
		s.Require(follower.Stop())
		s.SetValues("new", "a") // Only the slow store and the leader have this entry.
		leader.Kill()
		s.Require(follower.Start())
		s.SetValues("newer", "a")
		s.Require(leader.Start())
	})
}

func TestOracleLeavesASlowMemberWhichTheStatusNames(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		time.Sleep(slowNodeBound)
		member := findMetaLeader(s)
		setOutboundLatency(s, member, 60*time.Millisecond)
		if time.Sleep(slowNodeBound); findMetaLeader(s) == member {
			t.Fatalf("%s still leads after %s", member.Name, slowNodeBound)
		}
		s.WaitForProblem(fmt.Sprintf("meta member %d at %s is slow", s.FindNodeID(member), member.Address))
	})
}

func TestDistantZoneHasNoSlowNode(t *testing.T) {
	t.Parallel()
	getZone := func(name string) string { return "zone" + name[len(name)-1:] }
	config := testcluster.Config{ConfigureNode: func(n *testcluster.Node, config *node.Config) { config.Zone = getZone(n.Name) }}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		for _, sender := range s.ListNodes() {
			for _, receiver := range s.ListNodes() {
				if (getZone(sender.Name) == "zone3") != (getZone(receiver.Name) == "zone3") {
					s.Network.SetLink(sender.Name, receiver.Name, simnet.Link{Latency: 15 * time.Millisecond, Jitter: time.Millisecond})
				}
			}
		}
		s.RestartNodes(s.ListNodes()...) // The nodes forget the round trips from before the delay.
		time.Sleep(2 * slowNodeBound)
		for _, n := range s.ListNodes() {
			if health := fetchNodeStatus(s, n).Health; health.GetState() != "healthy" || strings.Contains(s.GetLogs(1<<20), "node health changed") {
				t.Errorf("%s has health=%v: expected every node to stay healthy", n.Name, health)
			}
		}
	})
}
