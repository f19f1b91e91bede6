package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	resolutionLatency = 50 * time.Microsecond // Of every link.
	// undeferredDuration covers any of these tests' requests, and is less than the deferral.
	undeferredDuration = 25 * resolutionLatency
)

// resolutionScenario has the primary "a" and the secondary "z" in different ranges.
type resolutionScenario struct {
	*scenario.Scenario
	leader *testcluster.Node // Of "z".
}

func runResolutionScenario(t *testing.T, script func(resolutionScenario)) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.Network.SetDefaultLink(simnet.Link{Latency: resolutionLatency})
		s.SplitRanges("m")
		s.SetValues("old", "a", "z")
		time.Sleep(3 * time.Second) // Meta may move a leader after the split.
		script(resolutionScenario{s, s.FindLeader("z")})
	})
}

// commitPrimary leaves the secondary "z" locked.
func (s resolutionScenario) commitPrimary(value string) (startTS, commitTS kv.Timestamp) {
	transaction := s.BeginTransaction("a", value, time.Minute).LockKeys("a", "z")
	return transaction.StartTS, transaction.RequireCommit("a", "z")
}

// startResolution returns once the leader of "z" has evaluated the request. getDuration waits for its response.
func (s resolutionScenario) startResolution(startTS, commitTS kv.Timestamp) (getDuration func() time.Duration) {
	request := &pb.ResolveLocksRequest{
		MayDefer: true, Resolutions: []*pb.LockResolution{{StartTs: startTS, CommitTs: commitTS, Keys: [][]byte{[]byte("z")}}},
	}
	startTime, result := time.Now(), make(chan error, 1)
	var duration time.Duration
	go func() {
		err := s.CallNode(s.Context, s.leader, transport.MethodResolveLocks, request, &pb.Empty{})
		duration = time.Since(startTime)
		result <- err
	}()
	time.Sleep(6 * resolutionLatency) // The leader may first validate commitTS with the oracle, in up to two round trips.
	return func() time.Duration {
		s.Require(<-result)
		return duration
	}
}

func (s resolutionScenario) requireUndeferred(getDuration func() time.Duration) {
	s.T.Helper()
	if duration := getDuration(); duration > undeferredDuration {
		s.T.Errorf("resolution_duration=%v: expected at most %v", duration, undeferredDuration)
	}
}

func TestSecondaryCommitWaitsForAnotherCommandOfItsRange(t *testing.T) {
	runResolutionScenario(t, func(s resolutionScenario) {
		duration := s.startResolution(s.commitPrimary("first"))()
		if duration < multiraft.MaxProposalDelay || duration > multiraft.MaxProposalDelay+undeferredDuration {
			t.Errorf("resolution_duration=%v in an idle range: expected about %v", duration, multiraft.MaxProposalDelay)
		}
		getDuration := s.startResolution(s.commitPrimary("second"))
		s.BeginTransaction("y", "other", time.Minute).LockKeys("y").RequireCommit("y")
		s.requireUndeferred(getDuration)
	})
}

func TestWaiterEndsTheDeferralOfASecondaryCommit(t *testing.T) {
	for name, useKey := range map[string]func(resolutionScenario){
		"scan": func(s resolutionScenario) {
			snapshot, err := s.Client.OpenSnapshot(s.Context)
			s.Require(err)
			defer snapshot.Close()
			var values []string
			for row, err := range snapshot.ScanRange(s.Context, []byte("z"), nil, client.ScanOptions{}) {
				s.Require(err)
				values = append(values, string(row.Value))
			}
			if !slices.Equal(values, []string{"new"}) {
				s.T.Errorf(`values=%q: expected "new"`, values)
			}
		},
		"write": func(s resolutionScenario) {
			s.BeginTransaction("z", "next", time.Minute).LockKeys("z").RequireCommit("z")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runResolutionScenario(t, func(s resolutionScenario) {
				getDuration := s.startResolution(s.commitPrimary("new"))
				s.RequireDuration(undeferredDuration, func() { useKey(s) })
				s.requireUndeferred(getDuration)
				// The caller may use the key after every commit.
				s.requireUndeferred(s.startResolution(s.commitPrimary("last")))
			})
		})
	}
}

func TestPointReadsPassADeferredSecondaryCommit(t *testing.T) {
	runResolutionScenario(t, func(s resolutionScenario) {
		startTS, commitTS := s.commitPrimary("new")
		getDuration := s.startResolution(startTS, commitTS)
		s.RequireDuration(undeferredDuration, func() {
			s.RequireValueAt("z", commitTS, "new")
			s.RequireValueAt("z", commitTS-1, "old")
			var value string
			s.Require(s.Admin.Coordinator.GetValues(s.Context, commitTS, [][]byte{[]byte("y"), []byte("z")}, func(_, found []byte) { value += string(found) }))
			if value != "new" {
				s.T.Errorf(`a read of two keys returned %q: expected "new"`, value)
			}
		})
		if duration := getDuration(); duration < multiraft.MaxProposalDelay {
			t.Errorf("resolution_duration=%v: expected the reads to leave the deferral of %v", duration, multiraft.MaxProposalDelay)
		}
	})
}

func TestSecondaryCommitThatAReadAwaitsIsNotDeferred(t *testing.T) {
	runResolutionScenario(t, func(s resolutionScenario) {
		startTS, commitTS := s.commitPrimary("new")
		readTS, isRead := s.GetTimestamp(), make(chan struct{})
		go func() {
			defer close(isRead)
			s.RequireValueAt("z", readTS, "new")
		}()
		time.Sleep(6 * resolutionLatency)
		if duration := s.startResolution(startTS, commitTS)(); duration > 10*resolutionLatency {
			t.Errorf("resolution_duration=%v: expected at most five round trips", duration)
		}
		<-isRead
	})
}

func TestRollbackIsNotDeferred(t *testing.T) {
	runResolutionScenario(t, func(s resolutionScenario) {
		s.requireUndeferred(s.startResolution(s.BeginTransaction("a", "new", time.Minute).LockKeys("z").StartTS, 0))
	})
}

func TestDeferredSecondaryCommitSurvivesALeaderTransferAndASplit(t *testing.T) {
	for name, interrupt := range map[string]func(resolutionScenario){
		"transfer": func(s resolutionScenario) {
			s.Require(s.TransferLeader(s.Context, []byte("z"), s.FindNodeID(scenario.ExcludeNodes(s.ListStores(), s.leader)[0])))
		},
		"split": func(s resolutionScenario) { s.SplitRanges("x") },
	} {
		t.Run(name, func(t *testing.T) {
			runResolutionScenario(t, func(s resolutionScenario) {
				startTS, commitTS := s.commitPrimary("new")
				s.Admin.Coordinator.ResolveLocksInBackground(startTS, commitTS, [][]byte{[]byte("z")})
				time.Sleep(2 * resolutionLatency)
				interrupt(s)
				time.Sleep(time.Second)
				s.RequireValueAt("z", s.GetTimestamp(), "new")
				if count := s.SumMetric("perkv_store_status_lookups_total", s.ListStores()...); count != 0 {
					t.Errorf("status_lookup_count=%g: expected the coordinator to have removed the lock", count)
				}
			})
		})
	}
}
