package scenarios

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The client only reads, so it needs no more than the readonly role.
func TestOperatorEndsTheHoldOfAnOpenSnapshot(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const retention = 16 * time.Second
	config := testcluster.Config{Settings: &pb.ClusterSettings{GcRetentionMs: uint64(retention.Milliseconds())}}
	knownbug.ExpectFailure(t, "a connected reader sets its released hold again", func() (violation error) {
		scenario.Run(t, config, func(s *scenario.Scenario) {
			snapshot, err := s.Client.OpenSnapshot(s.Context)
			s.Require(err)
			defer snapshot.Close()
			status := s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return len(status.Holds) == 1 })
			s.Require(s.MustNewClient(s.T).DeleteHold(s.Context, status.Holds[0].Name))
			time.Sleep(3 * retention)
			status, err = s.GetStatus(s.Context)
			s.Require(err)
			if readTS := kv.Timestamp(snapshot.GetTimestamp()); status.GcSafePoint <= readTS {
				violation = fmt.Errorf("gc_safe_point=%d holds=%v: expected a safe point above read_ts=%d", status.GcSafePoint, status.Holds, readTS)
			}
		})
		return violation
	})
}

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

func TestStatusOffersNoRecoveryThatGivesUpARunningStore(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	knownbug.ExpectFailure(t, "a restarted store that cannot register counts as lost", func() (violation error) {
		scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
			s.SetValues("old", "a")
			stores := s.ListStores()
			down, emptied, restarted := stores[0], stores[1], stores[2]
			restartedID := fmt.Sprint(s.FindNodeID(restarted))
			down.Kill()
			time.Sleep(5 * time.Second)
			emptied.Kill()
			image := emptied.CopyDisk()
			emptied.WipeDisk()
			s.RestartNodes(emptied, restarted)
			time.Sleep(30 * time.Second)
			status, err := s.GetStatus(s.Context)
			s.Require(err)
			match := regexp.MustCompile(`--lost-stores ([0-9,]+)`).FindStringSubmatch(strings.Join(status.Problems, "\n"))
			if match != nil && restarted.IsRunning() && slices.Contains(strings.Split(match[1], ","), restartedID) {
				violation = fmt.Errorf("status offers %q: expected no node_id=%s, which runs on its disk", match[0], restartedID)
			}
			emptied.Kill()
			emptied.RestoreDisk(image)
			s.RestartNodes(down, emptied)
		})
		return violation
	})
}
