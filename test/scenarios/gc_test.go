package scenarios

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const gcRetention = 2 * time.Second

func newGCConfig() testcluster.Config {
	return testcluster.Config{Settings: &pb.ClusterSettings{GcRetentionMs: uint64(gcRetention.Milliseconds())}}
}

// waitForGC waits until the GC safe point is above ts, and gives the stores time to collect.
func waitForGC(s *scenario.Scenario, ts kv.Timestamp) {
	s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return status.GcSafePoint > ts })
	time.Sleep(2 * time.Second)
}

func TestGC1SecondaryIsCommittedBeforeItsPrimaryIsCollected(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const unavailableRangeCase = "range is unavailable"
	for name, disturb := range map[string]func(s *scenario.Scenario, commitTS kv.Timestamp){
		"range splits": func(s *scenario.Scenario, _ kv.Timestamp) {
			for _, key := range makeKeys("n", 60) { // Each split moves the lock to a new range.
				s.Require(s.SplitRange(s.Context, []byte(key)))
				time.Sleep(gcRetention / 20)
			}
		},
		"primary is unreachable": func(s *scenario.Scenario, commitTS kv.Timestamp) {
			s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
				return simnet.Action{Drop: frame.Method == transport.MethodCheckStatus}
			})
			requireBlockedGC(s, commitTS)
			s.Network.SetFilter(nil)
		},
		unavailableRangeCase: func(s *scenario.Scenario, commitTS kv.Timestamp) {
			stopped := s.ListReplicaStores("z")[:2]
			stopped[0].Kill()
			stopped[1].Kill()
			requireBlockedGC(s, commitTS)
			s.RestartNodes(stopped...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			config := newGCConfig()
			config.StoreCount = 6
			scenario.Run(t, config, func(s *scenario.Scenario) {
				s.SplitRanges("m")
				if name == unavailableRangeCase {
					waitForDisjointReplicas(s, "a", "z")
				}
				separateLeaders(s, "a", "z")
				commitTS := s.BeginTransaction("a", "first", longTTL).LockKeys("a", "z").RequireCommit("z")
				s.SetValues("second", "a")
				overwriteTS := s.GetTimestamp()
				disturb(s, commitTS)
				waitForGC(s, overwriteTS)
				s.WaitForLockCount(0)
			})
		})
	}
}

// waitForDisjointReplicas waits until balancing has given the ranges of two keys three stores each. During a move, a
// listed replica may have left its range, and stopping two of them would not remove the majority.
func waitForDisjointReplicas(s *scenario.Scenario, key, otherKey string) {
	s.WaitForStatus(func(*pb.GetStatusResponse) bool {
		stores, otherStores := s.ListReplicaStores(key), s.ListReplicaStores(otherKey)
		return len(stores) == 3 && len(otherStores) == 3 && len(scenario.ExcludeNodes(stores, otherStores...)) == 3
	})
}

// separateLeaders makes sure that two keys have different leaders.
func separateLeaders(s *scenario.Scenario, key, otherKey string) {
	if leader := s.FindLeader(otherKey); s.FindLeader(key) == leader {
		target := scenario.ExcludeNodes(s.ListReplicaStores(key), leader)[0]
		s.Require(s.TransferLeader(s.Context, []byte(key), s.FindNodeID(target)))
	}
}

func requireBlockedGC(s *scenario.Scenario, commitTS kv.Timestamp) {
	time.Sleep(5 * gcRetention)
	status, err := s.GetStatus(s.Context)
	s.Require(err)
	if status.GcSafePoint > commitTS {
		s.T.Fatalf("gc_safe_point=%d: expected at most commit_ts=%d while the secondary is locked",
			status.GcSafePoint, commitTS)
	}
}

func TestGC3aOpenSnapshotStaysCompleteThroughFailovers(t *testing.T) {
	t.Parallel()
	scenario.Run(t, newGCConfig(), func(s *scenario.Scenario) {
		keys := makeKeys("k", 100)
		s.SetValues("old", keys...)
		snapshot, err := s.Client.OpenSnapshot(s.Context)
		s.Require(err)
		s.SetValues("new", keys...)
		time.Sleep(3 * gcRetention)
		s.RestartNodes(s.ListNodes()...)
		time.Sleep(10 * gcRetention)
		rowCount := 0
		for row, err := range snapshot.ScanRange(s.Context, nil, nil, client.ScanOptions{}) {
			if s.Require(err); string(row.Value) == "old" {
				rowCount++
			}
		}
		if rowCount != len(keys) {
			s.T.Errorf("the snapshot has %d old rows: expected %d", rowCount, len(keys))
		}
		snapshot.Close()
		waitForGC(s, kv.Timestamp(snapshot.GetTimestamp()))
	})
}

func TestGC3bHoldOfADeadClientIsNamedAndExpires(t *testing.T) {
	t.Parallel()
	scenario.Run(t, newGCConfig(), func(s *scenario.Scenario) {
		reporter, err := s.NewClient(s.Context, "reporter")
		s.Require(err)
		snapshot, err := reporter.OpenSnapshot(s.Context)
		s.Require(err)
		requireBlockedGC(s, kv.Timestamp(snapshot.GetTimestamp()))
		s.Network.CrashHost("reporter", simnet.CrashSilently)
		status, err := s.GetStatus(s.Context)
		if s.Require(err); len(status.Holds) != 1 || !strings.HasPrefix(status.Holds[0].Name, transport.ClientHoldPrefix) {
			s.T.Fatalf("holds=%v: expected the client's", status.Holds)
		}
		s.RequireDuration(15*time.Second, func() { waitForGC(s, kv.Timestamp(snapshot.GetTimestamp())) })
	})
}

func TestGC3cOvertakenScanFailsInsteadOfOmittingRows(t *testing.T) {
	t.Parallel()
	scenario.Run(t, newGCConfig(), func(s *scenario.Scenario) {
		s.SplitRanges("m")
		s.SetValues("old", "a", "z")
		readTS := s.GetTimestamp()
		s.SetValues("new", "a", "z")
		var scanError error
		for _, err := range s.Admin.Coordinator.ScanPages(s.Context, coordinator.Scan{ReadTS: readTS, Limit: 2}) {
			scanError = err
			waitForGC(s, s.GetTimestamp())
		}
		s.RequireCode(scanError, pb.Code_CODE_SNAPSHOT_TOO_OLD)
		// A restarted store must refuse the read even before it has heard the safe point from meta.
		s.RestartNodes(s.ListStores()...)
		_, _, err := s.Admin.Coordinator.GetValue(s.Context, readTS, []byte("z"))
		s.RequireCode(err, pb.Code_CODE_SNAPSHOT_TOO_OLD)
		if _, err := s.Client.OpenSnapshotAt(s.Context, client.Timestamp(readTS)); !errors.Is(err, client.ErrSnapshotTooOld) {
			s.T.Errorf("OpenSnapshotAt returned %v: expected ErrSnapshotTooOld", err)
		}
	})
}

func TestCollectedCommitIsNeverReportedAsAborted(t *testing.T) {
	t.Parallel()
	scenario.Run(t, newGCConfig(), func(s *scenario.Scenario) {
		transaction := s.BeginTransaction("a", "first", longTTL).LockKeys("a")
		commitTS := transaction.RequireCommit()
		s.SetValues("second", "a")
		waitForGC(s, s.GetTimestamp())
		for name, resolve := range map[string]func() (kv.Timestamp, error){
			"prewrite": func() (kv.Timestamp, error) { return transaction.PrewriteKeys("a") },
			"commit":   func() (kv.Timestamp, error) { return transaction.CommitPrimary(0) },
			"resolution": func() (kv.Timestamp, error) {
				return s.Admin.Coordinator.ResolveCommit(s.Context, transaction.PrimaryKey, transaction.StartTS)
			},
		} {
			if ts, err := resolve(); ts != commitTS && !kv.HasCode(err, pb.Code_CODE_SNAPSHOT_TOO_OLD) {
				s.T.Errorf("%s returned commit_ts=%d error=%v: expected %d or CODE_SNAPSHOT_TOO_OLD", name, ts, err, commitTS)
			}
		}
	})
}
