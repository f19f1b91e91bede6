package scenarios

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/knownbug"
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
	if err := fetchTimestampWithSlowWitnesses(t, time.Second); err != nil {
		t.Fatalf("call_duration=1s: %v", err)
	}
	knownbug.ExpectFailure(t, "witnesses that take over 3 s stop timestamps", func() error {
		return fetchTimestampWithSlowWitnesses(t, 4*time.Second)
	})
}

// This is TestMachineRestartsBesideAStoreThatIsCutOffFromMeta, except that only the restarted store reaches the witness.
func TestRestartedMemberReachesAWitnessThroughARestartedStore(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	knownbug.ExpectFailure(t, "a restarted store forwards no call to a witness", func() (violation error) {
		scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
			s.SetValues("old", "a")
			members, stores := s.ListMetaMembers(), s.ListStores()
			members[0].Kill()
			time.Sleep(3 * time.Second)
			s.Network.PartitionHosts(append(listHostNames(members), stores[0].Name), []string{stores[2].Name})
			time.Sleep(3 * time.Second)
			s.RestartNodes(members[1], stores[1])
			_, violation = s.Admin.Meta.GetTimestamp(s.WithTimeout(30 * time.Second))
			s.Network.HealPartitions()
			s.Require(s.WriteValues(s.WithTimeout(30*time.Second), "new", "a"))
			s.Require(members[0].Start())
		})
		return violation
	})
}

func TestClientThatWasCutOffFollowsTheReplacementOfEveryMetaMember(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	knownbug.ExpectFailure(t, "a client learns the meta members only from meta members", func() (violation error) {
		scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
			s.SetValues("old", "a") // The client knows a store.
			s.Network.IsolateHost(scenario.ClientHost)
			replaceMetaMembers(s, s.ListMetaMembers()...)
			time.Sleep(5 * time.Second)
			s.Network.HealPartitions()
			violation = s.WriteValues(s.WithTimeout(30*time.Second), "old", "a")
			var endpoints []string
			for _, member := range s.ListMetaMembers() {
				endpoints = append(endpoints, member.Address)
			}
			s.Endpoints = endpoints
			s.Client = s.MustNewClient(s.T) // The final checks use new endpoints.
		})
		return violation
	})
}
