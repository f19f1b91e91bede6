package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/recovery"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// writeTwoRanges returns the store that survives, and the two others.
func writeTwoRanges(s *scenario.Scenario) (survivor *testcluster.Node, lost []*testcluster.Node) {
	s.SplitRanges("m")
	s.SetValues("before", "a", "z")
	time.Sleep(replicationDelay)
	return s.ListStores()[0], s.ListStores()[1:]
}

func requireSpans(s *scenario.Scenario, report *recovery.Report, expected string) {
	s.T.Helper()
	var spans []string
	for _, planned := range report.Ranges {
		spans = append(spans, fmt.Sprintf("%s-%s", planned.StartKey, planned.EndKey))
	}
	if actual := strings.Join(spans, " "); actual != expected {
		s.T.Fatalf("the report has the spans %q: expected %q", actual, expected)
	}
}

func TestRangesAreRecoveredFromOneOfThreeStores(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		_, lost := writeTwoRanges(s)
		lostIDs := destroyDisks(s, lost...)
		command := fmt.Sprintf("`perkv recover plan --lost-stores %d,%d --output FILE`", slices.Min(lostIDs), slices.Max(lostIDs))
		s.WaitForProblem(command)
		requireErrorText(s, s.RemoveNode(s.Context, lostIDs[0]), "recover plan")
		requireSpans(s, s.RecoverRanges(lostIDs...), "-m m-")
		requireIncident(s, pb.IncidentKind_INCIDENT_KIND_RANGES_RECOVERED, "of which it found 0 incomplete")
		s.SetValues("on one store", "b", "y")
		startNodes(s, lost...)
		requireWorkingCluster(s)
	})
}

// The new store has an id in meta, but cannot save it before the lost witnesses are declared lost.
func TestPlanNamesTheRemedyForAStoreThatCannotJoin(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		_, lost := writeTwoRanges(s)
		lostIDs := destroyDisks(s, lost...)
		s.WaitForProblem("no store can register")
		startNodes(s, lost[0])
		s.WaitForProblem("which was replaced")
		_, err := s.OpenRangeRecovery().CreatePlan(s.WithTimeout(5*time.Second), lostIDs)
		requireErrorText(s, err, "run `perkv node declare-lost ID` for each lost store")
		s.WaitForProblem("unless another problem says that no store can register")
		for _, nodeID := range lostIDs {
			s.Require((&admin.Session{Connection: s.Admin}).DeclareNodeLost(s.Context, nodeID))
		}
		s.RecoverRanges(lostIDs...)
		startNodes(s, lost[1])
		requireWorkingCluster(s)
	})
}

// The survivor cannot register, because the lost stores were a write quorum of the witnesses. New stores wait at their addresses.
func TestRangesAreRecoveredAfterARestartOfEveryNode(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		_, lost := writeTwoRanges(s)
		lostIDs := destroyDisks(s, lost...)
		s.RestartNodes(s.ListNodes()...)
		s.RecoverRanges(lostIDs...)
		requireWorkingCluster(s)
	})
}

func TestBestOfTwoSurvivingLogsIsKept(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 5, Settings: &pb.ClusterSettings{ReplicaCount: 5}}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		stores := s.ListStores()
		slices.SortFunc(stores, func(a, b *testcluster.Node) int { return int(s.FindNodeID(a)) - int(s.FindNodeID(b)) })
		moveLeaders(s, stores[4], "a")
		dropRaftMessages(s, func(_, to string) bool { return to == stores[0].Name })
		s.SetValues("new", "a")
		time.Sleep(replicationDelay)
		lostIDs := destroyDisks(s, stores[2:]...)
		s.Network.SetFilter(nil)
		s.RecoverRanges(lostIDs...)
		startNodes(s, stores[2:]...)
		requireWorkingCluster(s)
	})
}

func TestUncommittedSplitInTheSurvivingLogIsOmitted(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("before", "a", "z")
		survivor, lost := s.ListStores()[0], s.ListStores()[1:]
		moveLeaders(s, survivor, "a")
		s.BeginTransaction("y", "never committed", time.Second).LockKeys("y")
		dropRaftMessages(s, func(_, to string) bool { return to == survivor.Name })
		if s.SplitRange(s.WithTimeout(300*time.Millisecond), []byte("m")) == nil {
			s.T.Fatal("the split has committed without an acknowledgement")
		}
		lostIDs := destroyDisks(s, lost...)
		s.Network.SetFilter(nil)
		requireSpans(s, s.RecoverRanges(lostIDs...), "-")
		s.ExpectValues(scenario.Absent, "y")
		startNodes(s, lost...)
		requireWorkingCluster(s)
	})
}

// The survivor has a split that a later leader has replaced with another one, whose right half is live. Both have the same version, so
// the directory would keep the void descriptor if the survivor ever reported it.
func TestVoidSplitInTheSurvivingLogReachesNoDirectory(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("before", "a", "z")
		survivor, lost := s.ListStores()[0], s.ListStores()[1:]
		moveLeaders(s, survivor, "a")
		s.Network.PartitionHosts([]string{survivor.Name}, listNames(lost...))
		voidSplit := &pb.SplitRangeRequest{Keys: [][]byte{[]byte("p")}}
		if s.CallNode(s.WithTimeout(200*time.Millisecond), survivor, transport.MethodSplitRange, voidSplit, &pb.Empty{}) == nil {
			s.T.Fatal("the split has committed without a quorum")
		}
		lostIDs := moveRightHalfAway(s, survivor, lost)
		s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			heartbeat := &pb.StoreHeartbeatRequest{}
			if frame.Method == transport.MethodStoreHeartbeat && !frame.IsReply() && heartbeat.UnmarshalVT(frame.Payload) == nil &&
				slices.ContainsFunc(heartbeat.LeaderlessRanges, func(reported *pb.RangeDescriptor) bool { return string(reported.EndKey) == "p" }) {
				s.T.Errorf("leaderless_ranges=%v: expected no descriptor of the void split", heartbeat.LeaderlessRanges)
			}
			return simnet.Action{}
		})
		survivor.SetSyncDelay(300 * time.Millisecond) // Heartbeats are sent during the retirement.
		requireSpans(s, s.RecoverRanges(lostIDs...), "-m")
		survivor.SetSyncDelay(0)
		requireWorkingCluster(s)
	})
}

// The survivor's log ends with the addition of a learner on a store that is lost too.
func TestUnappliedMembershipChangeInTheSurvivingLogIsReplaced(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 4}, func(s *scenario.Scenario) {
		s.SetValues("before", "a", "z")
		survivor := s.FindLeader("a")
		others := scenario.ExcludeNodes(s.ListStores(), survivor)
		targetID := s.FindNodeID(scenario.ExcludeNodes(s.ListStores(), s.ListReplicaStores("a")...)[0])
		dropRaftMessages(s, func(_, to string) bool { return to == survivor.Name })
		if s.MoveReplica(s.WithTimeout(300*time.Millisecond), []byte("a"), 0, targetID) == nil {
			s.T.Fatal("the membership change has committed without an acknowledgement")
		}
		lostIDs := destroyDisks(s, others...)
		s.Network.SetFilter(nil)
		requireSpans(s, s.RecoverRanges(lostIDs...), "-")
		startNodes(s, others...)
		requireWorkingCluster(s)
	})
}

func TestSplitThatTheSurvivorMissedIsReplaced(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("before", "a", "z")
		survivor, lost := s.ListStores()[0], s.ListStores()[1:]
		moveLeaders(s, lost[0], "a")
		time.Sleep(replicationDelay)
		dropRaftMessages(s, func(_, to string) bool { return to == survivor.Name })
		s.Require(s.SplitRange(s.Context, []byte("m")))
		s.SetValues("lost", "z")
		lostCommitBound := s.GetTimestamp()
		lostIDs := destroyDisks(s, lost...)
		s.Network.SetFilter(nil)
		report := s.RecoverRanges(lostIDs...)
		requireSpans(s, report, "-")
		if report.CompleteTS == 0 || report.RecoveryTS < lostCommitBound {
			s.T.Fatalf("complete_ts=%d recovery_ts=%d: expected a window that ends after %d", report.CompleteTS, report.RecoveryTS, lostCommitBound)
		}
		s.ExpectValues("before", "z")
		startNodes(s, lost...)
		requireWorkingCluster(s)
	})
}

// moveRightHalfAway splits the only range at "m" while survivor is cut off from lost, gives the right half a majority on two new stores,
// and destroys lost. It returns their ids. It follows moveLeaders, so meta moves no replica meanwhile.
func moveRightHalfAway(s *scenario.Scenario, survivor *testcluster.Node, lost []*testcluster.Node) []kv.NodeID {
	s.Require(s.SplitRange(s.Context, []byte("m")))
	var added []*testcluster.Node
	for range 2 {
		store, err := s.AddNode(testcluster.RoleStore)
		s.Require(err)
		added = append(added, store)
		s.Network.PartitionHosts([]string{survivor.Name}, []string{store.Name})
	}
	for index, from := range []*testcluster.Node{survivor, lost[1]} {
		s.Require(retry.WaitUntil(s.Context, func() error {
			return s.MoveReplica(s.Context, []byte("z"), s.FindNodeID(from), s.FindNodeID(added[index]))
		}))
	}
	s.SetValues("on the new stores", "z")
	defer s.Network.HealPartitions()
	defer s.Network.SetFilter(nil)
	return destroyDisks(s, lost...)
}

// The survivor missed a split whose right half has moved to stores that are intact. Its outdated copy of that half must go.
func TestOutdatedReplicaIsTrimmedToTheKeysOfNoLiveRange(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("before", "a", "z")
		survivor, lost := s.ListStores()[0], s.ListStores()[1:]
		moveLeaders(s, lost[0], "a")
		time.Sleep(replicationDelay)
		s.Network.PartitionHosts([]string{survivor.Name}, listNames(lost...))
		lostIDs := moveRightHalfAway(s, survivor, lost)
		requireSpans(s, s.RecoverRanges(lostIDs...), "-m")
		requireWorkingCluster(s)
	})
}

// interruptCopy adds a learner on the only store without a replica, and destroys the other stores at the frame of its snapshot for which
// isLastFrame returns true. It returns their ids.
func interruptCopy(s *scenario.Scenario, voters []*testcluster.Node, isLastFrame func(request *pb.RaftSnapshotRequest) bool) []kv.NodeID {
	learner, lostIDs := scenario.ExcludeNodes(s.ListStores(), s.ListReplicaStores("a")...)[0], listNodeIDs(s, voters...)
	var isCutOff atomic.Bool
	s.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
		request := &pb.RaftSnapshotRequest{}
		if to == learner.Name && frame.Kind == transport.FrameRequest && request.UnmarshalVT(frame.Payload) == nil &&
			request.TransferId != 0 && isLastFrame(request) {
			isCutOff.Store(true)
		}
		return simnet.Action{Drop: isCutOff.Load() && from == learner.Name && frame.Method >= transport.FirstRaftMethod}
	})
	_ = s.MoveReplica(s.WithTimeout(500*time.Millisecond), []byte("a"), 0, s.FindNodeID(learner))
	if !isCutOff.Load() {
		s.T.Fatal("no snapshot was sent")
	}
	for _, voter := range voters {
		voter.WipeDisk()
	}
	s.Network.SetFilter(nil)
	return lostIDs
}

func TestRangeIsRecoveredFromALearner(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 4}, func(s *scenario.Scenario) {
		s.SetValues("before", "a", "z")
		voters := s.ListReplicaStores("a")
		s.RecoverRanges(interruptCopy(s, voters, (*pb.RaftSnapshotRequest).GetIsLast)...)
		startNodes(s, voters...)
		requireWorkingCluster(s)
	})
}

func TestSnapshotInFlightDoesNotReplaceTheSurvivingCopy(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 4}, func(s *scenario.Scenario) {
		s.SetValues("before", "a", "z")
		time.Sleep(replicationDelay)
		lost := s.ListReplicaStores("a")
		lost = scenario.ExcludeNodes(lost, scenario.ExcludeNodes(lost, s.FindLeader("a"))[0])
		s.RecoverRanges(interruptCopy(s, lost, func(request *pb.RaftSnapshotRequest) bool { return request.Start != nil })...)
		startNodes(s, lost...)
		requireWorkingCluster(s)
	})
}

func TestRangeWithoutAReplicaIsRecreatedEmptyAndNamed(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 4}, func(s *scenario.Scenario) {
		s.SetValues("before", "a")
		lost := s.ListReplicaStores("a")
		report := s.RecoverRanges(destroyDisks(s, lost...)...)
		if requireSpans(s, report, "-"); !report.Ranges[0].IsEmpty || report.Ranges[0].SourceRangeID != 1 || report.CompleteTS != 0 {
			s.T.Fatalf("report is %+v: expected range 1 to be empty, and no complete timestamp", report)
		}
		requireIncident(s, pb.IncidentKind_INCIDENT_KIND_RANGES_RECOVERED, "1 of them empty")
		s.ExpectValues(scenario.Absent, "a")
		startNodes(s, lost...)
		requireWorkingCluster(s)
	})
}

func TestTransactionWhosePrimaryCommitIsLostIsReported(t *testing.T) {
	t.Parallel()
	for name, hasPrimaryLock := range map[string]bool{"the primary lock survives": true, "the primary has no trace": false} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				survivor, lost := writeTwoRanges(s)
				s.SetValues("advances the timestamps", "b", "y")
				time.Sleep(replicationDelay)
				s.SetValues("advances them again", "b", "y")
				moveLeaders(s, lost[0], "a")
				moveLeaders(s, survivor, "z")
				transaction := s.BeginTransaction("a", "partial", time.Minute)
				transaction.IsLeaderTimed = true
				if transaction.LockKeys("z"); hasPrimaryLock {
					transaction.LockKeys("a")
				}
				time.Sleep(200 * time.Millisecond)
				dropRaftMessages(s, func(from, to string) bool { return from == lost[0].Name && to == survivor.Name })
				commitTS := transaction.LockKeys("a").RequireCommit("z")
				s.RequireValueAt("z", s.GetTimestamp(), "partial")
				resolution := &pb.LockResolution{StartTs: transaction.StartTS, CommitTs: commitTS, Keys: [][]byte{[]byte("z")}}
				s.Require(s.CallNode(s.Context, survivor, transport.MethodResolveLocks,
					&pb.ResolveLocksRequest{Resolutions: []*pb.LockResolution{resolution}}, &pb.Empty{}))
				lostIDs := destroyDisks(s, lost...)
				s.Network.SetFilter(nil)

				report := s.RecoverRanges(lostIDs...)
				if found := report.IncompleteTransactions; len(found) != 1 || found[0].StartTS != transaction.StartTS ||
					found[0].CommitTS != commitTS || fmt.Sprint(found[0].CommittedKeys) != "[z]" || len(found[0].UncommittedKeys) > 0 != hasPrimaryLock {
					s.T.Fatalf("incomplete transactions are %+v: expected start_ts=%d, committed on z", found, transaction.StartTS)
				}
				s.RequireValueAt("a", report.CompleteTS, "before")
				s.RequireValueAt("z", report.CompleteTS, "before")
				startNodes(s, lost...)
			})
		})
	}
}

// Nothing contradicts the primary's commit record, because the other key has left no trace.
func TestTransactionWhoseSecondaryIsLostIsReported(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		survivor, lost := writeTwoRanges(s)
		moveLeaders(s, survivor, "a")
		moveLeaders(s, lost[0], "z")
		dropRaftMessages(s, func(from, to string) bool { return from == lost[0].Name && to == survivor.Name })
		transaction := s.BeginTransaction("a", "partial", time.Minute).LockKeys("a", "z")
		transaction.RequireCommit("a")
		lostIDs := destroyDisks(s, lost...)
		s.Network.SetFilter(nil)
		report := s.RecoverRanges(lostIDs...)
		if found := report.UnverifiedTransactions; len(found) != 1 || found[0].StartTS != transaction.StartTS ||
			fmt.Sprint(found[0].CommittedKeys) != "[a]" || report.UnverifiedTransactionCount != 1 || len(report.IncompleteTransactions) != 0 {
			s.T.Fatalf("audit is %+v: expected only start_ts=%d as unverified, committed on a", report.Audit, transaction.StartTS)
		}
		startNodes(s, lost...)
	})
}

func TestReportListsACommittedKeyThatStillHadItsLock(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		survivor, lost := writeTwoRanges(s)
		moveLeaders(s, survivor, "a")
		moveLeaders(s, lost[0], "z")
		transaction := s.BeginTransaction("a", "partial", time.Minute).LockKeys("a", "y")
		time.Sleep(replicationDelay)
		dropRaftMessages(s, func(from, to string) bool { return from == lost[0].Name && to == survivor.Name })
		transaction.LockKeys("z").RequireCommit("a")
		lostIDs := destroyDisks(s, lost...)
		s.Network.SetFilter(nil)
		report := s.RecoverRanges(lostIDs...)
		if found := report.UnverifiedTransactions; len(found) != 1 || found[0].StartTS != transaction.StartTS ||
			fmt.Sprint(found[0].CommittedKeys) != "[a y]" {
			s.T.Fatalf("audit is %+v: expected only start_ts=%d as unverified, committed on a and y", report.Audit, transaction.StartTS)
		}
		s.RequireValueAt("y", s.GetTimestamp(), "partial")
		s.RequireValueAt("z", s.GetTimestamp(), "before")
		startNodes(s, lost...)
	})
}

func TestInvalidPlansAreRejected(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		survivor, lost := writeTwoRanges(s)
		ranges, lostIDs := s.OpenRangeRecovery(), listNodeIDs(s, lost...)
		requirePlanError := func(expected string, lostIDs ...kv.NodeID) {
			s.T.Helper()
			_, err := ranges.CreatePlan(s.WithTimeout(5*time.Second), lostIDs)
			requireErrorText(s, err, expected)
		}
		requirePlanError("is not lost: it runs at", lostIDs...)
		requirePlanError("1 is not the id of a store", 1)
		lost[0].Kill()
		requirePlanError("no recovery is needed", lostIDs[0])
		lost[1].Kill()
		requirePlanError(fmt.Sprintf("store %d at %s does not report its replicas", lostIDs[1], lost[1].Address), lostIDs[0])

		plan, err := ranges.CreatePlan(s.Context, lostIDs)
		s.Require(err)
		requireApplyError := func(expected string, plan recovery.Plan) {
			s.T.Helper()
			_, err := ranges.ApplyPlan(s.WithTimeout(10*time.Second), &plan, s.LogStep)
			requireErrorText(s, err, expected)
		}
		foreign := *plan
		foreign.ClusterID = "0000000000000001"
		requireApplyError("the plan is for the cluster 0000000000000001", foreign)
		startNodes(s, lost...)
		s.Require(s.WaitUntilHealthy(s.Context))
		requireApplyError("is not lost", *plan)
		moveLeaders(s, survivor, "a")
		s.SetValues("after the plan", "a")
		lost[0].Kill()
		lost[1].Kill()
		requireApplyError("the plan is stale", *plan)
		startNodes(s, lost...) // No rejected plan has fenced them.
	})
}

func TestEditedPlanIsRejected(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SplitRanges("\xff\x00\\")
		plan, err := s.OpenRangeRecovery().CreatePlan(s.Context, destroyDisks(s, s.ListStores()[1:]...))
		s.Require(err)
		var file bytes.Buffer
		_, err = plan.WriteTo(&file)
		s.Require(err)
		for _, content := range []string{strings.Replace(file.String(), `"epoch": 1`, `"epoch": 2`, 1), file.String() + "{}"} {
			_, err = recovery.ReadPlan(strings.NewReader(content))
			requireErrorText(s, err, "the plan was edited")
		}
		_, err = recovery.ReadPlan(strings.NewReader(file.String()[:file.Len()/2]))
		requireErrorText(s, err, "expected the output file")
		plan, err = recovery.ReadPlan(strings.NewReader("\xef\xbb\xbf" + strings.ReplaceAll(file.String(), "\n", "\r\n")))
		s.Require(err)
		_, err = s.OpenRangeRecovery().ApplyPlan(s.Context, plan, s.LogStep)
		s.Require(err)
		startNodes(s, s.ListStores()...)
	})
}

func TestLostStoresThatRestartTogetherExit(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		survivor, lost := writeTwoRanges(s)
		lostIDs := listNodeIDs(s, lost...)
		lost[0].Kill()
		lost[1].Kill()
		s.RecoverRanges(lostIDs...)
		s.SetValues("recovered", "a")
		for range 2 { // The second time, meta has removed their ids.
			startNodes(s, lost...)
			for _, store := range lost {
				waitForHealthText(s, store, "has given up this store")
				s.RequireCode(store.TakeExitError(), pb.Code_CODE_NODE_REMOVED)
			}
			s.Require(survivor.GetExitError())
			s.CheckValues()
			s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return len(status.Stores) == 1 })
		}
		for range lost {
			_, err := s.AddNode(testcluster.RoleStore)
			s.Require(err)
		}
	})
}

// The stores were only cut off from meta and from the operator. They keep their quorum, and later reach the survivor and a client.
func TestLostStoresThatKeepRunningServeNoClientThatKnowsTheEpoch(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		survivor, lost := writeTwoRanges(s)
		lostIDs, others := listNodeIDs(s, lost...), append(listNames(s.ListMetaMembers()...), testcluster.AdminHost)
		moveLeaders(s, lost[0], "a", "z")
		s.CheckValues() // The client caches the routes, and the stores learn of the read timestamp.
		readTS := s.GetTimestamp()
		s.RequireValueAt("a", readTS, "before")
		s.Network.PartitionHosts(listNames(lost...), append(slices.Clone(others), survivor.Name))
		s.RecoverRanges(lostIDs...)
		s.Network.HealPartitions()
		s.Network.PartitionHosts(listNames(lost...), listNames(s.ListMetaMembers()...))
		s.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action { // No forwarded heartbeat ends them.
			return simnet.Action{Drop: slices.Contains(listNames(lost...), from) && frame.Method == transport.MethodForward}
		})
		time.Sleep(5 * time.Second)

		request := &pb.GetRequest{ReadTs: readTS, Keys: [][]byte{[]byte("a")}}
		callLostStores := func(pool *transport.Pool) error {
			var errs []error
			for _, store := range lost {
				err := pool.GetPeer(store.Address, transport.LaneRequest).Call(s.Context, transport.MethodGet, request, &pb.GetResponse{}, time.Second)
				if err == nil {
					return nil
				}
				errs = append(errs, err)
			}
			return errors.Join(errs...)
		}
		unaware := transport.NewPool(transport.PoolConfig{Network: s.GetHostNetwork("unaware")})
		defer unaware.Close()
		unaware.SetClusterID(s.Admin.Meta.GetCluster().ClusterId)
		s.Require(callLostStores(unaware)) // They do have a quorum.
		requireErrorText(s, callLostStores(s.Admin.Pool), "recovery epoch 0")
		s.SetValues("recovered", "a", "z")
		s.CheckValues()
		s.Require(survivor.GetExitError())

		s.Network.SetFilter(nil)
		s.Network.HealPartitions()
		for _, store := range lost {
			waitForHealthText(s, store, "has given up this store")
			store.WipeDisk()
		}
		startNodes(s, lost...)
	})
}

// Each subtest lets the first attempt end at its timeout, and then repeats it.
func TestInterruptedRecoveryIsRepeated(t *testing.T) {
	t.Parallel()
	for _, method := range []transport.Method{
		transport.MethodInspectStore, transport.MethodRecordRecovery, transport.MethodRebuildRanges, transport.MethodScanTransactions,
	} {
		t.Run(fmt.Sprint("method=", method), func(t *testing.T) {
			if method != transport.MethodInspectStore {
				testtier.RequireIntegration(t)
			}
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				survivor, lost := writeTwoRanges(s)
				ranges := s.OpenRangeRecovery()
				plan, err := ranges.CreatePlan(s.Context, destroyDisks(s, lost...))
				s.Require(err)
				s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
					return simnet.Action{Drop: frame.Method == method && frame.IsReply()}
				})
				s.RequireDuration(6*time.Second, func() { _, err = ranges.ApplyPlan(s.WithTimeout(5*time.Second), plan, s.LogStep) })
				if !errors.Is(err, context.DeadlineExceeded) {
					s.T.Fatalf("error is %v: expected a timeout", err)
				}
				s.Network.SetFilter(nil)
				leader, err := s.FindMetaLeader(s.Context)
				s.Require(err)
				s.RestartNodes(leader, survivor)
				for range 2 {
					_, err = ranges.ApplyPlan(s.Context, plan, s.LogStep)
					s.Require(err)
					s.CheckValues()
					s.SetValues("between the repetitions", "a")
				}
				if status := s.WaitForStatus(func(*pb.GetStatusResponse) bool { return true }); status.Epochs.StoreEpoch != 1 || status.RangeCount != 2 {
					s.T.Fatalf("epochs={%v} range_count=%d: expected one recovery of 2 ranges", status.Epochs, status.RangeCount)
				}
				startNodes(s, lost...)
			})
		})
	}
}

func TestUpgradeIsFinalizedForARecoveryOfRanges(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{IsUnfinalized: true}, func(s *scenario.Scenario) {
		_, lost := writeTwoRanges(s)
		lostIDs := destroyDisks(s, lost...)
		_, err := s.OpenRangeRecovery().CreatePlan(s.Context, lostIDs)
		requireErrorText(s, err, "run `perkv node declare-lost` for each lost store")
		for _, nodeID := range lostIDs {
			s.Require(retry.WaitUntil(s.Context, func() error {
				return s.Admin.Meta.Call(s.Context, transport.MethodDeclareNodeLost, &pb.DeclareNodeLostRequest{NodeId: nodeID}, &pb.Empty{})
			}))
		}
		s.Require(s.FinalizeUpgrade(s.Context))
		s.RecoverRanges(lostIDs...)
		startNodes(s, lost...)
		requireWorkingCluster(s)
	})
}

// The first plan has rebuilt every range, so the second has no span of its own.
func TestPlanThatReplacesAnUnfinishedOneReportsItsWindow(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		_, lost := writeTwoRanges(s)
		ranges, lostIDs := s.OpenRangeRecovery(), destroyDisks(s, lost...)
		first, err := ranges.CreatePlan(s.Context, lostIDs)
		s.Require(err)
		ctx, cancel := context.WithCancel(s.Context)
		defer cancel()
		_, err = ranges.ApplyPlan(ctx, first, func(description string) {
			if strings.HasPrefix(description, "Waiting") {
				cancel()
			}
		})
		requireErrorText(s, err, "canceled")
		report := s.RecoverRanges(lostIDs...)
		if expectedTS := min(first.Ranges[0].CompleteTS, first.Ranges[1].CompleteTS); report.CompleteTS != expectedTS || len(report.Warnings) != 1 {
			s.T.Fatalf("report is %+v: expected complete_ts=%d and a warning", report, expectedTS)
		}
		_, err = ranges.ApplyPlan(s.Context, first, s.LogStep)
		requireErrorText(s, err, "another recovery has reached epoch 2")
		startNodes(s, lost...)
	})
}

// The survivor has registered and opened its files when the other witnesses are lost, so meta answers none of its later requests.
func TestRangesAreRecoveredFromAStoreThatWasStarting(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		survivor, lost := writeTwoRanges(s)
		var hasRequestedFences atomic.Bool
		s.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
			isDropped := from == survivor.Name && frame.Method == transport.MethodUpdateFences
			if isDropped {
				hasRequestedFences.Store(true)
			}
			return simnet.Action{Drop: isDropped}
		})
		s.RestartNodes(survivor)
		for !hasRequestedFences.Load() {
			s.Require(retry.Sleep(s.Context, time.Millisecond))
		}
		lostIDs := destroyDisks(s, lost...)
		time.Sleep(replicationDelay)
		s.Network.SetFilter(nil)
		s.RecoverRanges(lostIDs...)
		startNodes(s, lost...)
	})
}
