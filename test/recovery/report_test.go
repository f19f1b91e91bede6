package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/recovery"
	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// splitOffLiveRange leaves the range of "a" on voters, and gives that of "z" a majority on the two spares, of which the first leads it.
func splitOffLiveRange(s *scenario.Scenario, voters, spares []*testcluster.Node) {
	s.Require(s.SplitRange(s.Context, []byte("m")))
	moveReplica(s, "z", voters[1], spares[0])
	moveReplica(s, "z", voters[2], spares[1])
	moveLeaders(s, spares[0], "z")
	moveLeaders(s, voters[2], "a")
	time.Sleep(replicationDelay)
}

func newOnePhaseCommit(startTS kv.Timestamp, key, value string) *pb.PrewriteRequest {
	return &pb.PrewriteRequest{
		StartTs: startTS, PrimaryKey: []byte(key), LockTtlMs: 60_000, IsLeaderTimed: true,
		Mutations: []*pb.Mutation{{Key: []byte(key), Value: []byte(value)}},
	}
}

// Only the lost stores have the secondary locks. The coordinators resume after the report, also on stores that have restarted since, and
// after meta has lost its state too.
func TestTransactionFromBeforeARecoveryDoesNotCommit(t *testing.T) {
	runWithSpareStores(t, 5, func(s *scenario.Scenario, voters, spares []*testcluster.Node) {
		splitOffLiveRange(s, voters, spares)
		dropRaftMessages(s, func(from, to string) bool { return from == voters[2].Name && to == voters[0].Name })
		locked := s.BeginTransaction("z", "partial", time.Hour).LockKeys("a", "z")
		unlocked := s.BeginTransaction("y", "partial", time.Hour).LockKeys("b")
		application, err := s.Client.BeginTransaction(s.Context)
		s.Require(err)
		s.Require(application.SetValue([]byte("x"), []byte("derived from a lost commit")))
		lostIDs := destroyDisks(s, voters[1:]...)
		ranges := s.OpenRangeRecovery()
		plan, err := ranges.CreatePlan(s.Context, lostIDs)
		s.Require(err)
		interruptPlan(s, ranges, plan, "Waiting") // The lock of "z" is not resolved yet.
		_, err = locked.CommitPrimary(0)
		s.RequireCode(err, pb.Code_CODE_ROLLED_BACK)
		_, err = ranges.ApplyPlan(s.Context, plan, s.LogStep)
		s.Require(err)
		if _, err := application.Commit(s.Context); !errors.Is(err, client.ErrConflict) {
			s.T.Fatalf("error is %v: expected ErrConflict", err)
		}

		s.Network.SetFilter(nil)
		startNodes(s, voters[1:]...)
		s.Require(s.WaitUntilHealthy(s.Context))
		loseMeta(s)
		s.RecoverMeta()
		s.RestartNodes(s.ListStores()...)
		_, err = unlocked.PrewriteKeys("y")
		s.RequireCode(err, pb.Code_CODE_WRITE_CONFLICT)
		s.ExpectValues(scenario.Absent, "b", "x", "y")
	})
}

// A batch on the fast path has no lock at its primary, so only the fence can reject its commit.
func TestOnePhaseCommitFromBeforeARecoveryIsRejected(t *testing.T) {
	runWithSpareStores(t, 5, func(s *scenario.Scenario, voters, spares []*testcluster.Node) {
		splitOffLiveRange(s, voters, spares)
		ranges := s.OpenRangeRecovery()
		plan, err := ranges.CreatePlan(s.Context, destroyDisks(s, voters[1:]...))
		s.Require(err)
		var batchID, startTS kv.Timestamp
		_, err = ranges.ApplyPlan(s.Context, plan, func(description string) {
			if strings.HasPrefix(description, "Rebuilding") {
				batchID, startTS = s.GetTimestamp(), s.GetTimestamp()
			}
		})
		s.Require(err)
		commitBatch := func(batchID kv.Timestamp, key string) error {
			return s.CallNode(s.Context, spares[0], transport.MethodCommitOperations, &pb.OperationsRequest{
				StartTs: batchID, PrimaryKey: []byte(key), LockTtlMs: 60_000, Operations: []*pb.BatchOperation{{Key: []byte(key), Value: []byte("batch")}},
			}, &pb.ExecuteBatchResponse{})
		}
		s.RequireCode(commitBatch(batchID, "w"), pb.Code_CODE_WRITE_CONFLICT)
		s.RequireCode(s.CallNode(s.Context, spares[0], transport.MethodCommitOnePhase, newOnePhaseCommit(startTS, "x", "partial"), &pb.PrewriteResponse{}),
			pb.Code_CODE_WRITE_CONFLICT)
		s.Require(commitBatch(s.GetTimestamp(), "y"))
		s.ExpectValues(scenario.Absent, "w", "x")
		s.ExpectValues("batch", "y")
		s.Network.SetFilter(nil)
		startNodes(s, voters[1:]...)
	})
}

// The commit record of the primary is lost, and its coordinator resolves the other locks only after the report.
func TestKeyOfALiveRangeThatLosesACommitIsReported(t *testing.T) {
	runWithSpareStores(t, 5, func(s *scenario.Scenario, voters, spares []*testcluster.Node) {
		splitOffLiveRange(s, voters, spares)
		aborted := s.BeginTransaction("b", "aborted", time.Millisecond).LockKeys("b", "x")
		s.WaitForLockCount(0)
		time.Sleep(2 * replicationDelay)
		dropRaftMessages(s, func(from, to string) bool { return from == voters[2].Name && to == voters[0].Name })
		transaction := s.BeginTransaction("a", "lost", time.Hour).LockKeys("a", "y", "z")
		commitTS := transaction.RequireCommit()
		report := s.RecoverRanges(destroyDisks(s, voters[1:]...)...)
		if requireSpans(s, report, `-m y-y\x00 z-z\x00`); !report.Ranges[1].IsLive || report.Ranges[1].CompleteTS >= commitTS {
			s.T.Fatalf("ranges=%+v: expected live keys in doubt before commit_ts=%d, and none of start_ts=%d", report.Ranges, commitTS, aborted.StartTS)
		}
		resolution := &pb.LockResolution{StartTs: transaction.StartTS, CommitTs: commitTS, Keys: [][]byte{[]byte("z")}}
		s.Require(s.CallNode(s.Context, spares[0], transport.MethodResolveLocks,
			&pb.ResolveLocksRequest{Resolutions: []*pb.LockResolution{resolution}}, &pb.Empty{}))
		s.CheckValues()
		s.Network.SetFilter(nil)
		startNodes(s, voters[1:]...)
	})
}

// The first plan rebuilds the range of "a", which has lost a commit. The second one rebuilds only that of "z".
func TestReportListsTheSpansOfAnUnfinishedRecovery(t *testing.T) {
	for name, losesMeta := range map[string]bool{"meta survives": false, "meta is lost in between": true} {
		t.Run(name, func(t *testing.T) {
			runWithSpareStores(t, 5, func(s *scenario.Scenario, voters, spares []*testcluster.Node) {
				splitOffLiveRange(s, voters, spares)
				dropRaftMessages(s, func(from, to string) bool { return from == voters[2].Name && to == voters[0].Name })
				lostTS := s.BeginTransaction("a", "lost", time.Minute).LockKeys("a").RequireCommit()
				ranges := s.OpenRangeRecovery()
				plan, err := ranges.CreatePlan(s.Context, destroyDisks(s, voters[1:]...))
				s.Require(err)
				interruptPlan(s, ranges, plan, "Waiting")
				time.Sleep(2 * replicationDelay)
				if s.SetValues("after the first rebuild", "b"); losesMeta {
					loseMeta(s)
					s.RecoverMeta()
				}
				report := s.RecoverRanges(destroyDisks(s, spares...)...)
				if requireSpans(s, report, "-m m-"); report.Ranges[0].CompleteTS >= lostTS {
					s.T.Fatalf("ranges=%+v: expected the first to be in doubt before commit_ts=%d", report.Ranges, lostTS)
				}
				s.Network.SetFilter(nil)
				startNodes(s, slices.Concat(voters[1:], spares)...)
			})
		})
	}
}

// Meta has removed the lost stores when the operator, who no longer has the first plan, names them again.
func TestUnfinishedRecoveryIsAProblemUntilANewPlanReports(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		_, lost := writeTwoRanges(s)
		ranges, lostIDs := s.OpenRangeRecovery(), destroyDisks(s, lost...)
		plan, err := ranges.CreatePlan(s.Context, lostIDs)
		s.Require(err)
		interruptPlan(s, ranges, plan, "Waiting")
		s.WaitForProblem("the recovery of epoch 1 has no report yet")
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return len(status.Stores) == 1 })
		requireSpans(s, s.RecoverRanges(lostIDs...), "-m m-")
		startNodes(s, lost...)
	})
}

// The survivor cannot register, so the plan has only the state of its last flush.
func TestBoundsOfARestartedSurvivorCoverItsLog(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		survivor, lost := writeTwoRanges(s)
		expectedTS := s.GetTimestamp()
		time.Sleep(1500 * time.Millisecond)
		for _, value := range []string{"late", "syncs the commit index"} {
			s.SetValues(value, "a", "z")
			time.Sleep(replicationDelay)
		}
		lostIDs := destroyDisks(s, lost...)
		s.RestartNodes(survivor)
		if report := s.RecoverRanges(lostIDs...); report.CompleteTS < expectedTS || report.UnverifiedTransactionCount > 1 {
			s.T.Fatalf("report=%+v: expected a complete_ts of at least %d, and at most the last transaction as unverified", report, expectedTS)
		}
		startNodes(s, lost...)
	})
}

// recoverBelowSafePoint passes the plan and the report to check. The range of "a" keeps its majority while the survivor is down, so the safe
// point passes the survivor's last commit.
func recoverBelowSafePoint(t *testing.T, check func(s *scenario.Scenario, plan *recovery.Plan, report *recovery.Report)) {
	config := testcluster.Config{StoreCount: 5, Settings: &pb.ClusterSettings{GcRetentionMs: 3000}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		dropRaftMessages(s, func(_, _ string) bool { return false })
		s.SetValues("before", "a", "z")
		time.Sleep(replicationDelay)
		voters := s.ListReplicaStores("a")
		splitOffLiveRange(s, voters, scenario.ExcludeNodes(s.ListStores(), voters...))
		voters[0].CutPower(0)
		s.SetValues("partial", "b", "y")
		partialTS := s.GetTimestamp()
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return status.GcSafePoint > partialTS })
		ranges, lostIDs := s.OpenRangeRecovery(), destroyDisks(s, voters[1:]...)
		startNodes(s, voters[0])
		plan, err := ranges.CreatePlan(s.Context, lostIDs)
		s.Require(err)
		report, err := ranges.ApplyPlan(s.Context, plan, s.LogStep)
		s.Require(err)
		s.ExpectValues(scenario.Absent, "b")
		check(s, plan, report)
		s.Network.SetFilter(nil)
		startNodes(s, voters[1:]...)
	})
}

func TestReportOfASurvivorBelowTheSafePointIsMarked(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	recoverBelowSafePoint(t, func(s *scenario.Scenario, plan *recovery.Plan, report *recovery.Report) {
		isPartial := func(transaction recovery.Transaction) bool { return fmt.Sprint(transaction.CommittedKeys) == "[y]" }
		if len(plan.Warnings) != 1 || len(report.Warnings) != 1 || report.CompleteTS != 0 || !report.IsAuditTruncated ||
			!slices.ContainsFunc(report.UnverifiedTransactions, isPartial) {
			s.T.Fatalf("report=%+v: expected the plan's warning, no complete_ts, is_audit_truncated, and the transaction of y", report)
		}
		if !slices.ContainsFunc(report.Ranges, func(span recovery.PlannedRange) bool { return span.IsLive && len(span.StartKey)+len(span.EndKey) == 0 }) {
			s.T.Fatalf("ranges=%+v: expected one that covers every key", report.Ranges)
		}
		requireIncident(s, pb.IncidentKind_INCIDENT_KIND_RANGES_RECOVERED, "could not cover them all")
	})
}

func TestSurvivorBelowTheSafePointLeavesAConsistentSnapshot(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	knownbug.ExpectFailure(t, "GC has passed the last complete snapshot of an old survivor", func() (violation error) {
		recoverBelowSafePoint(t, func(s *scenario.Scenario, _ *recovery.Plan, report *recovery.Report) {
			completeTS := report.Ranges[0].CompleteTS
			snapshot, err := s.Client.OpenSnapshotAt(s.Context, client.Timestamp(completeTS))
			if err == nil {
				defer snapshot.Close()
				_, _, err = snapshot.GetValue(s.Context, []byte("z"))
			}
			if errors.Is(err, client.ErrSnapshotTooOld) {
				violation = fmt.Errorf("read at the span's complete_ts=%d: %w", completeTS, err)
			} else {
				s.Require(err)
			}
		})
		return violation
	})
}

// recoverFromDeposedLeader has the leader append a commit of "a" and then stop. isReplicated tells whether the followers receive that entry,
// and isMetaRestarted whether meta forgets their term. Both followers are then lost.
func recoverFromDeposedLeader(s *scenario.Scenario, isReplicated, isMetaRestarted bool) (report *recovery.Report, startTS kv.Timestamp) {
	survivor, lost := writeTwoRanges(s)
	moveLeaders(s, survivor, "a")
	s.SetValues("before", "a")
	time.Sleep(replicationDelay)
	s.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
		return simnet.Action{Drop: frame.Method == transport.FirstRaftMethod && (to == survivor.Name || from == survivor.Name && !isReplicated)}
	})
	startTS = s.GetTimestamp()
	_ = s.CallNode(s.WithTimeout(150*time.Millisecond), survivor, transport.MethodCommitOnePhase, newOnePhaseCommit(startTS, "a", "tail"), &pb.PrewriteResponse{})
	survivor.CutPower(0)
	s.Network.SetFilter(nil)
	commitTS, err := s.Admin.Coordinator.ResolveCommit(s.Context, []byte("a"), startTS)
	if s.Require(err); commitTS != 0 != isReplicated {
		s.T.Fatalf("commit_ts=%d: expected a commit only if is_replicated=%t", commitTS, isReplicated)
	}
	time.Sleep(replicationDelay)
	lostIDs := destroyDisks(s, lost...)
	if startNodes(s, survivor); isMetaRestarted {
		s.RestartNodes(s.ListMetaMembers()...)
	}
	report = s.RecoverRanges(lostIDs...)
	startNodes(s, lost...)
	return report, startTS
}

func TestEntryIsDroppedOnlyOnProofOfAnotherTerm(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, test := range map[string]struct {
		isReplicated, isMetaRestarted bool
		expectedValue                 string
	}{
		"meta knows the term that replaced it": {expectedValue: "before"},
		"the later term has kept it":           {isReplicated: true, expectedValue: "tail"},
		"nothing proves that it failed":        {isMetaRestarted: true, expectedValue: "tail"},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				report, startTS := recoverFromDeposedLeader(s, test.isReplicated, test.isMetaRestarted)
				s.ExpectValues(test.expectedValue, "a")
				var listed, expected []string
				for _, transaction := range report.UnconfirmedTransactions {
					listed = append(listed, fmt.Sprint(transaction.StartTS, transaction.CommittedKeys))
				}
				if test.expectedValue == "tail" {
					expected = []string{fmt.Sprint(startTS, " [a]")}
				}
				if !slices.Equal(listed, expected) {
					s.T.Fatalf("unconfirmed transactions are %v: expected %v", listed, expected)
				}
			})
		})
	}
}
