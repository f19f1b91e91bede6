package scenarios

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestLeaderWhoseEntriesReachNoFollowerStepsDown(t *testing.T) {
	t.Parallel()
	for name, isOutbound := range map[string]bool{"from_the_leader": true, "to_the_followers": false} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				leader, isStore := s.FindLeader("a"), map[string]bool{}
				for _, store := range s.ListStores() {
					isStore[store.Name] = true
				}
				s.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
					isAffected := isStore[from] && isStore[to] && to != leader.Name && (from == leader.Name || !isOutbound)
					return simnet.Action{Drop: isAffected && len(frame.Payload) > 1400}
				})
				value := strings.Repeat("v", 3000)
				s.Require(s.WriteValues(s.WithTimeout(20*time.Second), value, "a"))
				if s.TransferLeader(s.WithTimeout(3*time.Second), []byte("a"), s.FindNodeID(leader)) == nil {
					t.Errorf("the transfer to %s succeeded: expected a refusal", leader.Name)
				}
				s.Require(s.WriteValues(s.WithTimeout(2*time.Second), value, "b"))
				s.Network.SetFilter(nil)
				waitForNoProblems(s)
			})
		})
	}
}

func TestMetaLeaderWhoseEntriesReachNoFollowerStepsDown(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		leader, err := s.FindMetaLeader(s.Context)
		s.Require(err)
		timestamp := client.Timestamp(s.GetTimestamp())
		var dropCount atomic.Int64
		s.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
			isDropped := from == leader.Name && strings.HasPrefix(to, "meta") && len(frame.Payload) > 1400
			if isDropped {
				dropCount.Add(1)
			}
			return simnet.Action{Drop: isDropped}
		})
		var callers sync.WaitGroup
		for index := range 64 { // Concurrent commands share an entry.
			callers.Go(func() {
				_ = s.Client.CreateHold(s.WithTimeout(5*time.Second), fmt.Sprintf("%0100d", index), timestamp, time.Hour)
			})
		}
		callers.Wait()
		s.Require(s.Client.CreateHold(s.WithTimeout(20*time.Second), "last", timestamp, time.Hour))
		if s.SetValues("value", "a"); dropCount.Load() == 0 {
			t.Error("drop_count=0: expected an entry above 1400 bytes")
		}
	})
}

// The entries of an idle meta group are small, so it keeps committing.
func TestMetaLeadershipLeavesAMemberThatLosesLargeFrames(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		leader, err := s.FindMetaLeader(s.Context)
		s.Require(err)
		s.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: (from == leader.Name || to == leader.Name) && len(frame.Payload) > 1400}
		})
		for deadline := time.Now().Add(20 * time.Second); s.SumMetric("perkv_meta_is_leader", leader) == 1; sleepOneSecond() {
			if time.Now().After(deadline) {
				t.Fatalf("%s still leads after 20 s: expected a transfer", leader.Name)
			}
		}
		s.SetValues("value", "a")
	})
}

func TestMetaMemberThatTakesNoEntriesIsReported(t *testing.T) {
	t.Parallel()
	for name, losesLargeFrames := range map[string]bool{"large_frames": true, "outbound_connections": false} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				leader, err := s.FindMetaLeader(s.Context)
				s.Require(err)
				followers := scenario.ExcludeNodes(s.ListMetaMembers(), leader)
				if losesLargeFrames {
					s.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
						return simnet.Action{Drop: to == followers[0].Name && len(frame.Payload) > 200}
					})
					s.Require(s.Client.CreateHold(s.Context, strings.Repeat("h", 200), client.Timestamp(s.GetTimestamp()), time.Hour))
				} else {
					s.Network.BlockDials(followers[0].Name, leader.Name)
					s.Network.ResetConnections(followers[0].Name, leader.Name)
				}
				s.WaitForProblem(followers[0].Address + " acknowledges no entries")
				if memberCount := s.SumMetric("perkv_meta_lagging_members", leader); memberCount != 1 {
					t.Errorf("perkv_meta_lagging_members=%v: expected 1", memberCount)
				}
				s.RequireCode(s.RemoveNode(s.Context, s.FindNodeID(followers[1])), pb.Code_CODE_INVALID_ARGUMENT)
				s.Network.SetFilter(nil)
				s.Network.HealPartitions()
				waitForNoProblems(s)
			})
		})
	}
}

// On TCP, each such frame blocks the connection for the frames of every group.
func TestRetransmissionsToAStuckFollowerPause(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		follower := scenario.ExcludeNodes(s.ListStores(), s.FindLeader("a"))[0]
		var lastDropTime atomic.Pointer[time.Time]
		s.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
			isDropped := to == follower.Name && len(frame.Payload) > 1400
			if isDropped && strings.HasPrefix(from, "store") { // The probes of meta have their own connection.
				lastDropTime.Store(new(time.Now()))
			}
			return simnet.Action{Drop: isDropped}
		})
		s.SetValues(strings.Repeat("v", 3000), "a")
		s.WaitForProblem(follower.Address + " acknowledges no entries")
		for deadline := time.Now().Add(10 * time.Second); time.Since(*lastDropTime.Load()) < 3*time.Second; {
			if time.Sleep(100 * time.Millisecond); time.Now().After(deadline) {
				t.Fatal("retransmissions continued for 10 s: expected a pause of 3 s")
			}
		}
		s.Network.SetFilter(nil)
		waitForNoProblems(s)
	})
}

func TestFormerStuckLeadersSucceedALeaderWithoutMeta(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		stuckLeaders := map[*testcluster.Node]bool{}
		for len(stuckLeaders) < len(s.ListStores()) {
			leader := s.FindLeader("a")
			stuckLeaders[leader] = true
			s.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
				return simnet.Action{Drop: from == leader.Name && strings.HasPrefix(to, "store") && len(frame.Payload) > 1400}
			})
			s.SetValues(strings.Repeat("v", 3000), "a")
			s.Network.SetFilter(nil)
			waitForNoProblems(s)
		}
		leader := s.FindLeader("a")
		for _, member := range s.ListMetaMembers() {
			s.Network.PartitionHosts([]string{leader.Name}, []string{member.Name})
		}
		s.RequireDuration(4*time.Second, func() { s.SetValues("value", "a") })
		s.Network.HealPartitions()
	})
}

func TestFullFollowerGetsEntriesOnceTheQuorumNeedsIt(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	// The delays cover one period of the retransmissions to a stuck follower.
	for _, delay := range []time.Duration{7 * time.Second, 9 * time.Second} {
		for _, isKilled := range []bool{true, false} {
			t.Run(fmt.Sprint(delay, ",is_killed=", isKilled), func(t *testing.T) {
				scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
					_, full, failed := findReplicaStores(s)
					full.SetDiskFull(true)
					s.WaitForProblem(full.Address + " is full")
					s.SetValues("old", "a")
					time.Sleep(delay)
					limit := 2 * time.Second
					if isKilled {
						failed.Kill()
					} else {
						limit = 8 * time.Second
						s.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
							return simnet.Action{Drop: to == failed.Name && len(frame.Payload) > 1400}
						})
					}
					s.RequireDuration(limit, func() { s.SetValues(strings.Repeat("v", 3000), "a") })
					s.Network.SetFilter(nil)
					full.SetDiskFull(false)
					s.RestartNodes(failed)
				})
			})
		}
	}
}
