package scenarios

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

// fetchTimestampWithSlowWitnesses stops one meta member, and returns the error of a later request for a timestamp while each call of a
// witness takes callDuration.
func fetchTimestampWithSlowWitnesses(t *testing.T, callDuration time.Duration) (fetchErr error) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		_, followers := findMetaRoles(s)
		followers[0].Kill()
		time.Sleep(3 * time.Second)
		s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			if frame.Method == transport.MethodGetMetaPositions && frame.IsReply() {
				return simnet.Action{Delay: callDuration}
			}
			return simnet.Action{}
		})
		time.Sleep(10 * time.Second)
		_, fetchErr = s.Admin.Meta.GetTimestamp(s.WithTimeout(20 * time.Second))
		s.Network.SetFilter(nil)
		s.RestartNodes(followers[0])
	})
	return fetchErr
}

func TestSlowWitnessesOnlyDelayTimestamps(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, callDuration := range []time.Duration{time.Second, 4 * time.Second} {
		if err := fetchTimestampWithSlowWitnesses(t, callDuration); err != nil {
			t.Errorf("call_duration=%s: %v", callDuration, err)
		}
	}
}

// This is TestMachineRestartsBesideAStoreThatIsCutOffFromMeta, except that only the restarted store reaches the witness.
func TestRestartedMemberReachesAWitnessThroughARestartedStore(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		members, stores := s.ListMetaMembers(), s.ListStores()
		members[0].Kill()
		time.Sleep(3 * time.Second)
		s.Network.PartitionHosts(append(listHostNames(members), stores[0].Name), []string{stores[2].Name})
		time.Sleep(3 * time.Second)
		s.RestartNodes(members[1], stores[1])
		_, err := s.Admin.Meta.GetTimestamp(s.WithTimeout(30 * time.Second))
		s.Require(err)
		s.Network.HealPartitions()
		s.Require(s.WriteValues(s.WithTimeout(30*time.Second), "new", "a"))
		s.Require(members[0].Start())
	})
}

func TestClientThatWasCutOffFollowsTheReplacementOfEveryMetaMember(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a") // The client knows a store.
		s.Network.IsolateHost(scenario.ClientHost)
		replaceMetaMembers(s, s.ListMetaMembers()...)
		time.Sleep(5 * time.Second)
		s.Network.HealPartitions()
		s.Require(s.WriteValues(s.WithTimeout(30*time.Second), "old", "a"))
	})
}
