package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// TestWitnessOnAnOldDiskRegistersUnderANewID rolls back one of the last two witnesses while a meta member is down.
func TestWitnessOnAnOldDiskRegistersUnderANewID(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		member, stores := s.ListMetaMembers()[0], s.ListStores()
		member.Kill()
		stores[2].Kill()
		restoreDisk := copyDisks(stores[1])
		s.SetValues("new", "a")
		time.Sleep(5 * time.Second) // Meta records the stores' positions, and selects the two witnesses.
		restoreDisk()
		s.Require(stores[1].Start())
		time.Sleep(5 * time.Second) // The store retires its id.
		s.Require(stores[2].Start())
		s.Require(s.WriteValues(s.WithTimeout(10*time.Second), "after the rollback", "a"))
		s.Require(member.Start())
	})
}

func TestStoreOutageThatOverlapsTheLossOfAMachineStopsNoTimestamps(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, outageDuration := range []time.Duration{2 * time.Second, 70 * time.Second} {
		t.Run(fmt.Sprint("outage_duration=", outageDuration), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				s.SetValues("old", "a")
				member, stores := s.ListMetaMembers()[0], s.ListStores()
				s.Network.IsolateHost(stores[2].Name)
				time.Sleep(outageDuration)
				member.CutPower(0)
				stores[0].CutPower(0)
				time.Sleep(3 * time.Second)
				s.Network.HealPartitions()
				s.Require(s.WriteValues(s.WithTimeout(4*time.Second), "new", "a"))
				s.RestartNodes(member, stores[0])
			})
		})
	}
}

// TestStoreThatReturnsAfterTheLossOfAMachineIsAWitness also restarts the meta leader while the store is down.
func TestStoreThatReturnsAfterTheLossOfAMachineIsAWitness(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		stores := s.ListStores()
		leader, err := s.FindMetaLeader(s.Context)
		s.Require(err)
		s.Require(stores[2].Stop())
		leader.Kill()
		time.Sleep(5 * time.Second)
		s.Require(leader.Start())
		time.Sleep(3 * time.Second)
		leader.CutPower(0)
		stores[0].CutPower(0)
		time.Sleep(2 * time.Second)
		s.Require(stores[2].Start())
		s.Require(s.WriteValues(s.WithTimeout(4*time.Second), "new", "a"))
		s.RestartNodes(leader, stores[0])
	})
}

func TestWitnessThatIsCutOffFromMetaIsCalledThroughAnother(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		members, stores := s.ListMetaMembers(), s.ListStores()
		members[0].CutPower(0)
		stores[0].CutPower(0)
		time.Sleep(4 * time.Second)
		s.Network.PartitionHosts([]string{members[1].Name, members[2].Name}, []string{stores[1].Name})
		for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
			s.Require(s.WriteValues(s.WithTimeout(4*time.Second), "new", "a"))
		}
		s.RestartNodes(members[0], stores[0])
	})
}

func TestMachineOutageThatOverlapsTheLossOfAnotherStopsNoTimestamps(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	knownbug.ExpectFailure(t, "the loss of one of the last two witnesses stops the oracle", func() (violation error) {
		scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
			s.SetValues("old", "a")
			members, stores := s.ListMetaMembers(), s.ListStores()
			lostID := s.FindNodeID(stores[0])
			s.Network.IsolateHost(members[2].Name)
			s.Network.IsolateHost(stores[2].Name)
			time.Sleep(5 * time.Second)
			members[0].CutPower(0)
			stores[0].CutPower(0)
			s.Network.HealPartitions()
			if violation = s.WriteValues(s.WithTimeout(10*time.Second), "new", "a"); violation != nil {
				s.WaitForProblem(fmt.Sprintf("`perkv node declare-lost %d`", lostID))
				s.Require(declareNodeLost(s, lostID))
				s.Require(s.WriteValues(s.WithTimeout(4*time.Second), "new", "a"))
			}
			s.RestartNodes(members[0], stores[0])
		})
		return violation
	})
}

// TestHungWitnessDelaysNoQuorumOfTheOthers fails the calls to one witness for a second, while those to another never end.
func TestHungWitnessDelaysNoQuorumOfTheOthers(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		member, stores := s.ListMetaMembers()[0], s.ListStores()
		member.Kill()
		time.Sleep(3 * time.Second)
		s.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Method == transport.MethodGetMetaPositions && to == stores[0].Name}
		})
		stores[1].Kill()
		time.Sleep(time.Second)
		s.Require(stores[1].Start())
		s.Require(s.WriteValues(s.WithTimeout(3*time.Second), "new", "a"))
		s.Require(member.Start())
	})
}

// TestStoreReturnsWhileWitnessRoundsExceedTheCallTimeout delays each round by as much as two syncs of 1.2 s would.
func TestStoreReturnsWhileWitnessRoundsExceedTheCallTimeout(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		_, returned, failed := findReplicaStores(s)
		member := s.ListMetaMembers()[0]
		member.Kill()
		returned.Kill()
		time.Sleep(3 * time.Second)
		s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			if frame.Method == transport.MethodGetMetaPositions && frame.IsReply() {
				return simnet.Action{Delay: 2400 * time.Millisecond}
			}
			return simnet.Action{}
		})
		s.Require(returned.Start())
		s.Require(retry.WaitUntil(s.WithTimeout(time.Minute), returned.CheckHealth))
		time.Sleep(20 * time.Second) // The other stores lift their fences.
		failed.Kill()
		s.Require(s.WriteValues(s.WithTimeout(20*time.Second), "new", "a"))
		s.Network.SetFilter(nil)
		s.RestartNodes(member, failed)
	})
}

func TestMemberRestartsBesideAQuorumOfWitnessesThatCanWrite(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 5}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		members, hungNames := s.ListMetaMembers(), listHostNames(s.ListStores()[:2])
		members[0].Kill()
		s.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: slices.Contains(hungNames, to) && frame.Method == transport.MethodGetMetaPositions && !isPositionQuery(frame)}
		})
		time.Sleep(3 * time.Second)
		s.RestartNodes(members[1])
		s.Require(s.WriteValues(s.WithTimeout(5*time.Second), "new", "a"))
		s.Require(members[0].Start())
	})
}

func TestStoreReturnsAfterTheStaggeredLossOfAMachine(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		stores := s.ListStores()
		leader, err := s.FindMetaLeader(s.Context)
		s.Require(err)
		s.Require(stores[2].Stop())
		time.Sleep(4 * time.Second) // The next leader inherits that the store is down.
		leader.Kill()
		time.Sleep(5 * time.Second)
		stores[0].Kill()
		time.Sleep(15 * time.Second)
		s.Require(stores[2].Start())
		s.Require(s.WriteValues(s.WithTimeout(4*time.Second), "new", "a"))
		s.RestartNodes(leader, stores[0])
	})
}

func TestStoreThatIsCutOffFromMetaStaysAWitness(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		members, stores := s.ListMetaMembers(), s.ListStores()
		members[0].Kill()
		time.Sleep(3 * time.Second)
		s.Network.PartitionHosts(listHostNames(members), []string{stores[2].Name})
		time.Sleep(15 * time.Second)
		stores[0].Kill()
		time.Sleep(3 * time.Second) // The oracle's last bound expires.
		s.Require(s.WriteValues(s.WithTimeout(4*time.Second), "new", "a"))
		s.RestartNodes(members[0], stores[0])
	})
}

func TestMetaRecoversFromPowerLossWithoutAMemberAndADownStore(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	knownbug.ExpectFailure(t, "a store that was down before a power loss is still a witness", func() (violation error) {
		scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
			s.SetValues("old", "a")
			member, store := s.ListMetaMembers()[0], s.ListStores()[0]
			memberID := s.FindNodeID(member)
			store.Kill()
			time.Sleep(5 * time.Second)
			member.CutPower(0)
			s.RestartNodes(scenario.ExcludeNodes(s.ListNodes(), member, store)...)
			if violation = s.WriteValues(s.WithTimeout(10*time.Second), "new", "a"); violation != nil {
				s.Require((&admin.Session{Connection: s.Admin}).DeclareMemberLost(s.Context, memberID))
				s.Require(s.WriteValues(s.WithTimeout(8*time.Second), "new", "a"))
			}
			s.RestartNodes(member, store)
		})
		return violation
	})
}

func TestMachineRestartsBesideAStoreThatIsCutOffFromMeta(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		members, stores := s.ListMetaMembers(), s.ListStores()
		members[0].Kill()
		time.Sleep(3 * time.Second)
		s.Network.PartitionHosts(listHostNames(members), []string{stores[2].Name})
		time.Sleep(3 * time.Second)
		s.RestartNodes(members[1], stores[1])
		s.Require(s.WriteValues(s.WithTimeout(8*time.Second), "new", "a"))
		s.Require(members[0].Start())
	})
}

// isPositionQuery reports whether frame asks a store for its record of the members' positions, with none to save.
func isPositionQuery(frame simnet.FrameInfo) bool {
	request := &pb.MetaPositionsRequest{}
	return frame.Method == transport.MethodGetMetaPositions && !frame.IsReply() && request.UnmarshalVT(frame.Payload) == nil &&
		len(request.Positions) == 0
}
