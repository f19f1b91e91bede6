package scenarios

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const incidentMetric = "perkv_meta_unacknowledged_incidents"

// waitForIncident returns the first incident of kind, once the problems and the metric report it too.
func waitForIncident(s *scenario.Scenario, kind pb.IncidentKind) *pb.Incident {
	s.T.Helper()
	hasKind := func(incident *pb.Incident) bool { return incident.Kind == kind }
	status := s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return slices.ContainsFunc(status.Incidents, hasKind) })
	incident := status.Incidents[slices.IndexFunc(status.Incidents, hasKind)]
	s.WaitForProblem(fmt.Sprintf("`perkv incident acknowledge %d`", incident.Id))
	if count := s.SumMetric(incidentMetric, s.ListMetaMembers()...); count == 0 {
		s.T.Errorf("%s=0: expected a positive value", incidentMetric)
	}
	return incident
}

// requireAffectedRange returns the range of incident that contains key.
func requireAffectedRange(s *scenario.Scenario, incident *pb.Incident, key string) *pb.AffectedRange {
	s.T.Helper()
	route, err := s.LocateKey(s.Context, []byte(key))
	s.Require(err)
	for _, affected := range incident.Ranges {
		if affected.RangeId == route.Range.RangeId && len(affected.StoreIds) == 3 &&
			string(affected.Span.GetStartKey()) <= key && kv.IsBeforeEnd([]byte(key), affected.Span.GetEndKey()) {
			return affected
		}
	}
	s.T.Fatalf("incident={%v}: expected range_id=%d with three stores and key=%q", incident, route.Range.RangeId, key)
	return nil
}

// requireIncidentCount waits for any further report first.
func requireIncidentCount(s *scenario.Scenario, expectedCount int) {
	s.T.Helper()
	s.Require(s.WaitUntilHealthy(s.Context))
	time.Sleep(2 * time.Second)
	status, err := s.GetStatus(s.Context)
	s.Require(err)
	if len(status.Incidents) != expectedCount {
		s.T.Fatalf("incidents=%v: expected %d", status.Incidents, expectedCount)
	}
}

func waitForLog(s *scenario.Scenario, text string) {
	s.T.Helper()
	s.Require(retry.WaitUntil(s.Context, func() error {
		if !strings.Contains(s.GetLogs(1<<20), text) {
			return fmt.Errorf("no node has logged %q", text)
		}
		return nil
	}))
}

func allocateRangeIDs(s *scenario.Scenario, count uint32) (firstID uint64) {
	request, response := &pb.AllocateRangeIdsRequest{Count: count}, &pb.AllocateRangeIdsResponse{}
	s.Require(s.Admin.Meta.Call(s.Context, transport.MethodAllocateRangeIDs, request, response))
	return response.FirstRangeId
}

func advanceOracle(s *scenario.Scenario, lead time.Duration) {
	request := &pb.AdvanceOracleRequest{MinimumTs: kv.NewTimestamp(time.Now().Add(lead))}
	s.Require(s.Admin.Meta.Call(s.Context, transport.MethodAdvanceOracle, request, &pb.Empty{}))
}

// loseMetaChanges leaves a hold, range ids and an oracle bound only on holder, which is down. The other member that had them and
// every store run on old disks. requireMerge checks that the changes are back, and reported once.
func loseMetaChanges(s *scenario.Scenario) (holder *testcluster.Node, requireMerge func()) {
	s.SetValues("value", "a")
	var rangeID uint64
	var issuedTS kv.Timestamp
	holder, followers := rollBackMetaFollower(s, func() {
		restoreDisks := copyDisks(s.ListStores()...)
		rangeID = allocateRangeIDs(s, 1000) + 999
		advanceOracle(s, time.Hour)
		createReportHold(s)
		issuedTS = s.GetTimestamp()
		restoreDisks()
	})
	s.RestartNodes(append(followers, s.ListStores()...)...)
	ts := s.GetTimestamp()
	if status, err := s.GetStatus(s.Context); err != nil || len(status.Holds) > 0 || ts > issuedTS {
		s.T.Fatalf("status={%v} error=%v ts=%d: expected that meta has lost the hold and issued_ts=%d", status, err, ts, issuedTS)
	}
	return holder, func() {
		s.T.Helper()
		incident := waitForIncident(s, pb.IncidentKind_INCIDENT_KIND_META_STATE_LOST)
		for _, change := range []string{"the oracle's bound", "the next range id", `the hold "report" at`} {
			if !strings.Contains(incident.Summary, change) {
				s.T.Errorf("summary=%q: expected %q", incident.Summary, change)
			}
		}
		waitForReportHold(s)
		if ts, nextID := s.GetTimestamp(), allocateRangeIDs(s, 1); ts <= issuedTS || nextID <= rangeID {
			s.T.Errorf("ts=%d range_id=%d: expected more than %d and %d", ts, nextID, issuedTS, rangeID)
		}
		requireIncidentCount(s, 1)
	}
}

func TestMetaChangesThatOldDisksLostAreMergedAndReported(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		holder, requireMerge := loseMetaChanges(s)
		s.Require(holder.Start())
		requireMerge()
	})
}

// The leader's log no longer has the index at which the histories fork, so Raft finds no conflict.
func TestLostMetaChangesAreMergedAfterTheLeaderHasTruncatedItsLog(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		holder, requireMerge := loseMetaChanges(s)
		time.Sleep(time.Minute)
		s.Require(holder.Start())
		requireMerge()
		if strings.Contains(s.GetLogs(1<<20), "conflicts with a committed entry") {
			t.Error("the member found a conflict in the log: expected that only the snapshot reveals the loss")
		}
	})
}

func TestMergeOfLostMetaChangesSurvivesPowerLosses(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		holder, requireMerge := loseMetaChanges(s)
		dropMethod(s, transport.MethodReportIncident)
		s.Require(holder.Start())
		waitForLog(s, "installed snapshot")
		s.RestartNodes(holder) // Only its outbox has the changes now.

		// The leader merges them, and the member, which gets no response, repeats its report to the next leader.
		dropIncidentResponses(s)
		waitForReportHold(s)
		s.RestartNodes(s.ListMetaMembers()...)
		s.Network.SetFilter(nil)
		requireMerge()
	})
}

// The stores keep their commits, and lose only their records of meta's log positions. The holder never returns.
func TestOracleIsAdvancedPastTheCommitsOfARange(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		_, followers := rollBackMetaFollower(s, func() {
			restoreFiles := copyFiles(s, "meta-positions", s.ListStores()...)
			advanceOracle(s, time.Hour)
			s.SetValues("new", "a")
			restoreFiles()
		})
		s.RestartNodes(append(followers, s.ListStores()...)...)
		requireAffectedRange(s, waitForIncident(s, pb.IncidentKind_INCIDENT_KIND_ORACLE_BEHIND), "a")
		s.RequireValueAt("a", s.GetTimestamp(), "new")
	})
}

// While the oracle is ahead of the clock, it advances by half of the elapsed time, whatever commit timestamp a caller has chosen.
func TestCallersCommitTimestampMovesNoOracle(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		const tickInterval = 200 * time.Millisecond
		advanceOracle(s, time.Hour)
		for _, key := range []string{"b", "c", "d"} { // Each handover lowers the bound, and makes every range report again.
			s.SetValues("value", "a")
			startTime := time.Now()
			transaction := s.BeginTransaction(key, "value", time.Minute).LockKeys(key)
			chosenTS := transaction.StartTS + kv.MaxUnvalidatedCommitLead*9/10
			if commitTS, err := transaction.CommitPrimary(chosenTS); err != nil || commitTS != chosenTS {
				t.Fatalf("commit_ts=%d error=%v: expected %d", commitTS, err, chosenTS)
			}
			leader, err := s.FindMetaLeader(s.Context)
			s.Require(err)
			s.Require(errors.Join(leader.Stop(), leader.Start()))
			requireIncidentCount(s, 0)
			advance := kv.GetTime(s.GetTimestamp()).Sub(kv.GetTime(transaction.StartTS))
			if limit := (time.Since(startTime) + tickInterval) / 2; advance > limit {
				t.Errorf("the oracle has advanced by %v: expected at most %v", advance, limit)
			}
		}
	})
}

func TestCrashesAndLeaderChangesAreNoIncidents(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		leader, first, second := findReplicaStores(s)
		first.CutPower(0)
		second.CutPower(0)
		if s.WriteValues(s.WithTimeout(50*time.Millisecond), "uncommitted", "b") == nil {
			t.Fatal("the write succeeded: expected an entry that only the leader has")
		}
		s.RestartNodes(s.ListNodes()...)
		s.SetValues("new", "a")

		// A store that the others have fenced takes no entry with it.
		leaderID := s.FindNodeID(leader)
		leader.CutPower(0)
		s.Require(retry.WaitUntil(s.Context, func() error { return declareNodeLost(s, leaderID) }))
		s.RestartNodes(first, second)
		s.CheckValues()
		s.Require(leader.Start())
		requireIncidentCount(s, 0)
	})
}

func TestStoreThatRestartsWithoutTheLogOfALostStoreReportsIt(t *testing.T) {
	t.Parallel()
	for _, isDeclaredFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("is_declared_first=", isDeclaredFirst), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				s.SetValues("old", "a")
				holder, damaged, lagging := findReplicaStores(s)
				lagging.Kill()
				time.Sleep(2 * time.Second)
				dropHeartbeats(s)
				time.Sleep(10 * time.Millisecond)
				restoreDisk := copyDisks(damaged)
				s.SetValues("new", "a")
				s.SetValues("newer", "a") // Its sync also saves the holder's commit index of the previous write.
				holder.Kill()
				restoreDisk()
				s.Network.SetFilter(nil)
				holderID, damagedID := s.FindNodeID(holder), s.FindNodeID(damaged)
				if !isDeclaredFirst {
					s.RestartNodes(damaged, lagging)
				}
				s.Require(retry.WaitUntil(s.Context, func() error { return declareNodeLost(s, holderID) }))
				if isDeclaredFirst {
					s.RestartNodes(damaged, lagging)
				}
				s.ExpectValues("old", "a")
				s.CheckValues()
				s.WaitForProblem(fmt.Sprintf("store %d continued without the log of the lost store %d", damagedID, holderID))
				requireAffectedRange(s, waitForIncident(s, pb.IncidentKind_INCIDENT_KIND_PEER_LOST), "a")

				s.Require(holder.Start())
				requireAffectedRange(s, waitForIncident(s, pb.IncidentKind_INCIDENT_KIND_LOG_CONFLICT), "a")
				s.Require(retry.WaitUntil(s.Context, func() error {
					if holder.TakeExitError() == nil {
						return errors.New("the store with the conflicting log has not exited")
					}
					return nil
				}))
				holder.WipeDisk()
				s.Require(holder.Start())
			})
		})
	}
}

// The lost store is no majority with either restarted store alone.
func TestLostStoreBesideTwoOldDisksOfFiveIsReported(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, isDeclaredFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("is_declared_first=", isDeclaredFirst), func(t *testing.T) {
			runWithFiveReplicas(t, func(s *scenario.Scenario) {
				holder, rolledBack := rollBackTwoOfThreeHolders(s)
				holderID := s.FindNodeID(holder)
				if !isDeclaredFirst {
					s.RestartNodes(rolledBack...)
				}
				s.Require(retry.WaitUntil(s.Context, func() error { return declareNodeLost(s, holderID) }))
				if isDeclaredFirst {
					s.RestartNodes(rolledBack...)
				}
				s.WaitForProblem(fmt.Sprint("continued without the log of the lost store ", holderID))
				s.SetValues("repeated", "a")
				holder.WipeDisk()
				s.Require(holder.Start())
			})
		})
	}
}

func TestIncidentSurvivesPowerLossesUntilItIsAcknowledged(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		dropMethod(s, transport.MethodReportIncident)
		s.RestartNodes(loseUncommittedEntry(s))
		s.SetValues("new", "a") // The store has discarded the entry, so it cannot find the loss again.
		s.RestartNodes(s.ListNodes()...)
		s.Network.SetFilter(nil)
		waitForIncident(s, pb.IncidentKind_INCIDENT_KIND_ENTRIES_DISCARDED)
		s.RestartNodes(s.ListNodes()...)
		id, session := waitForIncident(s, pb.IncidentKind_INCIDENT_KIND_ENTRIES_DISCARDED).Id, &admin.Session{Connection: s.Admin}

		s.RequireCode(session.AcknowledgeIncidents(s.Context, id, id+1), pb.Code_CODE_NOT_FOUND)
		s.WaitForProblem("incident acknowledge")
		s.Require(session.AcknowledgeIncidents(s.Context, id))
		s.RestartNodes(s.ListNodes()...)
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return len(status.Problems) == 0 })
		requireIncidentCount(s, 1)
		if count := s.SumMetric(incidentMetric, s.ListMetaMembers()...); count != 0 {
			t.Errorf("%s=%v: expected 0", incidentMetric, count)
		}
	})
}

func TestIncidentIsDeliveredOnlyAfterTheFinalization(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{IsUnfinalized: true}, func(s *scenario.Scenario) {
		s.RestartNodes(loseUncommittedEntry(s))
		waitForLog(s, "reporting an incident")
		requireIncidentCount(s, 0)
		s.Require(s.FinalizeUpgrade(s.Context))
		waitForIncident(s, pb.IncidentKind_INCIDENT_KIND_ENTRIES_DISCARDED)
	})
}

func dropIncidentResponses(s *scenario.Scenario) {
	s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
		return simnet.Action{Drop: frame.Method == transport.MethodReportIncident && frame.Kind != transport.FrameRequest}
	})
}

// copyFiles returns a function that stops nodes, and restores the current content of their files whose path contains pathPart.
func copyFiles(s *scenario.Scenario, pathPart string, nodes ...*testcluster.Node) (restoreFiles func()) {
	contents := map[*testcluster.Node]map[string][]byte{}
	for _, n := range nodes {
		disk := n.CopyDisk()
		contents[n] = map[string][]byte{}
		for _, entry := range listDamages(s, disk, "/data") {
			if entry.isRemoval && strings.Contains(entry.path, pathPart) {
				content, err := disk.UnsafeGetFileDataBuffer(entry.path)
				s.Require(err)
				contents[n][entry.path] = content
			}
		}
	}
	return func() {
		for _, n := range nodes {
			n.Kill()
			disk := n.CopyDisk()
			for path, content := range contents[n] {
				file, err := disk.OpenReadWrite(path, "")
				s.Require(err)
				_, err = file.WriteAt(content, 0)
				s.Require(errors.Join(err, file.Sync(), file.Close()))
			}
			n.RestoreDisk(disk)
		}
	}
}
