package scenarios

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func getNodeNumber(n *testcluster.Node) int {
	number, _ := strconv.Atoi(strings.TrimPrefix(n.Name, string(n.Role))) // The name is the role and a number.
	return number
}

// newCommitteeConfig assigns the nodes of each role to zoneCount zones in turn. A zoneCount of 0 assigns no zones.
func newCommitteeConfig(memberCount, storeCount, zoneCount int) testcluster.Config {
	return testcluster.Config{MetaCount: memberCount, StoreCount: storeCount, ConfigureNode: func(n *testcluster.Node, config *node.Config) {
		if config.Zone = ""; zoneCount > 0 {
			config.Zone = fmt.Sprint("zone", getNodeNumber(n)%zoneCount)
		}
	}}
}

// listNodesInZone returns those of nodes that newCommitteeConfig assigns to zoneIndex of three zones.
func listNodesInZone(nodes []*testcluster.Node, zoneIndex int) []*testcluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *testcluster.Node) bool { return getNodeNumber(n)%3 != zoneIndex })
}

func isPositionSave(frame simnet.FrameInfo) bool {
	return frame.Method == transport.MethodGetMetaPositions && !frame.IsReply() && !isPositionQuery(frame)
}

// findWitnesses waits until the committee is stable, and returns the stores that the leader then asks to save positions.
func findWitnesses(s *scenario.Scenario) []*testcluster.Node {
	time.Sleep(2 * time.Second)
	var calledNames sync.Map
	s.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
		if isPositionSave(frame) {
			calledNames.Store(to, true)
		}
		return simnet.Action{}
	})
	time.Sleep(time.Second)
	s.Network.SetFilter(nil)
	status, err := s.GetStatus(s.Context)
	s.Require(err)
	return slices.DeleteFunc(s.ListStores(), func(store *testcluster.Node) bool {
		_, isCalled := calledNames.Load(store.Name)
		isListed := slices.ContainsFunc(status.Stores, func(n *pb.NodeStatus) bool { return n.IsWitness && n.Address == store.Address })
		if isCalled != isListed {
			s.T.Fatalf("%s has is_called=%t and is_witness=%t: expected equal values", store.Name, isCalled, isListed)
		}
		return !isCalled
	})
}

func cutPowerOfNodes(nodes ...*testcluster.Node) {
	for _, n := range nodes {
		n.CutPower(0)
	}
}

// TestLargeClusterStartsWithSixWitnesses also covers the change from the committees of the previous release.
func TestLargeClusterStartsWithSixWitnesses(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	config := newCommitteeConfig(3, 15, 3)
	config.IsUnfinalized = true
	scenario.Run(t, config, func(s *scenario.Scenario) {
		for _, requiredCount := range []int{8, 6} {
			witnesses := findWitnesses(s)
			for zoneIndex := range 3 {
				if inZone := listNodesInZone(witnesses, zoneIndex); len(inZone) != 3 {
					t.Fatalf("zone %d has the witnesses %v: expected 3", zoneIndex, listHostNames(inZone))
				}
			}
			cutPowerOfNodes(s.ListNodes()...)
			absent := witnesses[requiredCount-1:]
			s.RestartNodes(scenario.ExcludeNodes(s.ListNodes(), absent...)...)
			requireUnconfirmedStart(s)
			cutPowerOfNodes(s.ListNodes()...)
			s.RestartNodes(append(s.ListMetaMembers(), witnesses[:requiredCount]...)...)
			s.RequireDuration(5*time.Second, func() { s.GetTimestamp() })
			s.RestartNodes(scenario.ExcludeNodes(s.ListStores(), witnesses[:requiredCount]...)...)
			s.Require(s.WaitUntilHealthy(s.Context))
			s.Require(s.FinalizeUpgrade(s.Context))
		}
	})
}

func TestGracefullyStoppedClusterStartsWithoutAMemberAndAWitness(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, newCommitteeConfig(3, 12, 3), func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		absent := []*testcluster.Node{findWitnesses(s)[0], s.ListMetaMembers()[0]}
		var stops sync.WaitGroup
		for _, n := range s.ListNodes() {
			stops.Go(func() {
				if err := n.Stop(); err != nil {
					t.Error(err)
				}
			})
		}
		stops.Wait()
		s.RestartNodes(scenario.ExcludeNodes(s.ListNodes(), absent...)...)
		s.RequireDuration(5*time.Second, func() { s.GetTimestamp() })
		s.RestartNodes(absent...)
	})
}

func TestMetaServesAndRestartsAfterTheLossOfEachZone(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, size := range []struct{ memberCount, storeCount int }{{3, 4}, {5, 7}, {6, 6}, {3, 9}, {6, 12}, {3, 15}} {
		t.Run(fmt.Sprintf("%+v", size), func(t *testing.T) {
			scenario.Run(t, newCommitteeConfig(size.memberCount, size.storeCount, 3), func(s *scenario.Scenario) {
				s.SetValues("old", "a")
				for zoneIndex := range 3 {
					time.Sleep(3 * time.Second) // The committee includes the zone that has returned.
					lost := listNodesInZone(s.ListNodes(), zoneIndex)
					cutPowerOfNodes(lost...)
					s.RequireDuration(scenario.FailoverBound, func() {
						time.Sleep(time.Second) // The oracle's last bound expires.
						s.GetTimestamp()
					})
					time.Sleep(3 * time.Second)
					s.RestartNodes(listNodesInZone(s.ListNodes(), (zoneIndex+1)%3)...)
					s.RequireDuration(5*time.Second, func() { s.GetTimestamp() })
					s.RestartNodes(lost...)
					s.Require(s.WaitUntilHealthy(s.Context))
				}
			})
		})
	}
}

// TestFaultyMinorityOfWitnessesDelaysNoRequest uses the largest minority, and then fails over beside it.
func TestFaultyMinorityOfWitnessesDelaysNoRequest(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, storeCount := range []int{3, 9} {
		for name, action := range map[string]simnet.Action{"hung": {Drop: true}, "slow": {Delay: 700 * time.Millisecond}, "down": {}} {
			t.Run(fmt.Sprintf("store_count=%d/%s", storeCount, name), func(t *testing.T) {
				scenario.Run(t, testcluster.Config{StoreCount: storeCount}, func(s *scenario.Scenario) {
					faulty := findWitnesses(s)[:storeCount/2]
					faultyNames := listHostNames(faulty)
					s.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
						if frame.Method == transport.MethodGetMetaPositions && slices.Contains(faultyNames, from) {
							return action
						}
						return simnet.Action{}
					})
					if name == "down" {
						cutPowerOfNodes(faulty...)
						defer s.RestartNodes(faulty...)
					}
					for range 60 {
						s.RequireDuration(5*time.Millisecond, func() { s.GetTimestamp() })
						s.RequireDuration(30*time.Millisecond, func() { createReportHold(s) })
						time.Sleep(50 * time.Millisecond)
					}
					leader, _ := findMetaRoles(s)
					leader.CutPower(0)
					s.RequireDuration(scenario.FailoverBound, func() { s.GetTimestamp() })
					s.Require(leader.Start())
				})
			})
		}
	}
}

// TestRollingRestartOfMembersNeedsNoReadQuorum leaves a write quorum of the witnesses, but no read quorum.
func TestRollingRestartOfMembersNeedsNoReadQuorum(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 5}, func(s *scenario.Scenario) {
		hungNames := listHostNames(findWitnesses(s)[:2])
		s.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
			isAnswer := frame.Method == transport.MethodGetMetaPositions || frame.Method == transport.MethodStoreHeartbeat
			return simnet.Action{Drop: isAnswer && slices.Contains(hungNames, from)}
		})
		for _, member := range s.ListMetaMembers() {
			member.Kill()
			s.Require(member.Start())
			time.Sleep(4 * time.Second)
		}
		leader, _ := findMetaRoles(s)
		leader.Kill()
		s.RequireDuration(scenario.FailoverBound, func() { s.GetTimestamp() })
		s.Require(leader.Start())
	})
}

// TestStoreWithoutItsIDIsNoWitness loses the replies to a new store's registration. As a fourth witness it would raise the read
// quorum to three.
func TestStoreWithoutItsIDIsNoWitness(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		absent := s.ListStores()[0]
		s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Method == transport.MethodRegisterStore && frame.IsReply()}
		})
		_, err := s.AddNode(testcluster.RoleStore)
		s.Require(err)
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return len(status.Stores) == 4 })
		time.Sleep(time.Second) // The leader selects the witnesses.
		absent.Kill()
		s.RestartNodes(s.ListMetaMembers()...)
		s.Network.SetFilter(nil)
		s.RequireDuration(5*time.Second, func() { s.GetTimestamp() })
		s.Require(absent.Start())
	})
}
