package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/recovery"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const changedRangeSize = 64 << 20

// issuedValues holds what meta has acknowledged last.
type issuedValues struct {
	status  *pb.GetStatusResponse
	ts      kv.Timestamp
	rangeID kv.RangeID
}

func allocateRangeID(s *scenario.Scenario) kv.RangeID {
	response := &pb.AllocateRangeIdsResponse{}
	s.Require(s.Admin.Meta.Call(s.Context, transport.MethodAllocateRangeIDs, &pb.AllocateRangeIdsRequest{Count: 1}, response))
	return response.FirstRangeId
}

// issueValues ends with an oracle that is an hour ahead of the clock, and of every timestamp that a store has seen.
func issueValues(s *scenario.Scenario) (issued issuedValues) {
	s.SplitRanges("m")
	s.SetValues("before", "a", "z")
	request := &pb.ChangeSettingRequest{Change: &pb.ClusterSettings{RangeSizeBytes: changedRangeSize}, RequestTs: s.GetTimestamp()}
	s.Require(s.Admin.Meta.Call(s.Context, transport.MethodChangeSetting, request, &pb.ClusterSettings{}))
	s.Require(s.Admin.Meta.Call(s.Context, transport.MethodAdvanceOracle, &pb.AdvanceOracleRequest{MinimumTs: s.GetTimestamp(), DiscardsHistory: true}, &pb.Empty{}))
	s.Require(s.Client.CreateHold(s.Context, "report", client.Timestamp(s.GetTimestamp()), time.Hour))
	time.Sleep(replicationDelay)
	issued.status = s.WaitForStatus(func(*pb.GetStatusResponse) bool { return true })
	ahead := &pb.AdvanceOracleRequest{MinimumTs: kv.NewTimestamp(time.Now().Add(time.Hour))}
	s.Require(s.Admin.Meta.Call(s.Context, transport.MethodAdvanceOracle, ahead, &pb.Empty{}))
	issued.rangeID, issued.ts = allocateRangeID(s), s.GetTimestamp()
	return issued
}

// requireNoRegression returns the status of the recovered cluster.
func (issued issuedValues) requireNoRegression(s *scenario.Scenario) *pb.GetStatusResponse {
	s.T.Helper()
	if ts, rangeID := s.GetTimestamp(), allocateRangeID(s); ts <= issued.ts || rangeID <= issued.rangeID {
		s.T.Fatalf("ts=%d range_id=%d: expected values above ts=%d range_id=%d", ts, rangeID, issued.ts, issued.rangeID)
	}
	before, after := issued.status, s.WaitForStatus(func(*pb.GetStatusResponse) bool { return true })
	if after.ClusterId != before.ClusterId || !after.Settings.EqualVT(before.Settings) || !after.ClusterVersion.EqualVT(before.ClusterVersion) ||
		after.ReadSafePoint < before.ReadSafePoint || after.GcSafePoint < before.GcSafePoint || after.OutcomeSafePoint < before.OutcomeSafePoint ||
		after.CreationTs != before.CreationTs || before.ReadSafePoint == 0 {
		s.T.Fatalf("status is {%v}: expected the id, settings, version and safe points of {%v}", after, before)
	}
	for _, member := range after.MetaMembers {
		if int(member.NodeId) <= len(before.MetaMembers)+len(before.Stores) {
			s.T.Fatalf("member {%v} has an id that was issued before", member)
		}
	}
	return after
}

func hasReportHold(status *pb.GetStatusResponse) bool {
	return slices.ContainsFunc(status.Holds, func(hold *pb.Hold) bool { return hold.Name == "report" })
}

func TestMetaIsRecoveredFromASurvivingMember(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		_, err := s.OpenMetaRecovery(0).CreatePlan(s.Context)
		requireErrorText(s, err, "needs no recovery")
		survivor, lost := s.ListMetaMembers()[2], s.ListMetaMembers()[:2]
		issued := issueValues(s)
		destroyDisks(s, lost...)
		startNodes(s, lost...)
		meta := recovery.OpenMeta(recovery.MetaOptions{Endpoints: s.Endpoints}, transport.PoolConfig{Network: s.GetHostNetwork(testcluster.AdminHost)})
		defer meta.Close()
		report, err := meta.Recover(s.Context, s.LogStep) // The survivor knows the stores.
		s.Require(err)
		if status := issued.requireNoRegression(s); !report.IsProven || report.SourceAddress != survivor.Address || !hasReportHold(status) ||
			len(status.MetaMembers) != 3 {
			s.T.Fatalf("report is %+v, status is {%v}: expected a proof, three members, and the hold of %s", report, status, survivor.Name)
		}
		requireIncident(s, pb.IncidentKind_INCIDENT_KIND_META_RECOVERED, "in epoch 1")
		s.WaitForProblem("create the lost holds again")
		if report = s.RecoverMeta(); !report.IsAlreadyRecovered || report.MetaEpoch != 1 {
			s.T.Fatalf("the repetition has the report %+v: expected no change", report)
		}
		requireWorkingCluster(s)
	})
}

// replaceMetaAddresses starts three empty members at new addresses, which later starts of nodes and clients use.
func replaceMetaAddresses(s *scenario.Scenario) {
	firstIndex := len(s.ListMetaMembers())
	s.Endpoints = nil
	for index := range 3 {
		s.Endpoints = append(s.Endpoints, fmt.Sprintf("meta%d:7400", firstIndex+index))
	}
	for range s.Endpoints {
		_, err := s.AddNode(testcluster.RoleMeta)
		s.Require(err)
	}
}

func reconnectClients(s *scenario.Scenario) {
	reconnected, err := connection.Open(s.Context, s.GetHostNetwork(testcluster.AdminHost), nil, s.Endpoints)
	s.Require(err)
	s.Admin.Close()
	s.Admin, s.Client = reconnected, s.MustNewClient(s.T)
}

func TestMetaIsRecoveredFromTheStoresAtNewAddresses(t *testing.T) {
	t.Parallel()
	for name, restartsStores := range map[string]bool{"running stores": false, "restarted stores": true} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				issued := issueValues(s)
				destroyDisks(s, s.ListMetaMembers()...)
				if restartsStores {
					s.RestartNodes(s.ListStores()...) // They still have the former addresses in --join.
				}
				replaceMetaAddresses(s)
				report := s.RecoverMeta()
				reconnectClients(s)
				if status := issued.requireNoRegression(s); !report.IsProven || hasReportHold(status) ||
					!strings.Contains(strings.Join(report.Losses, ""), "every hold (meta had 1)") {
					s.T.Fatalf("report is %+v: expected a proof, and the loss of the hold", report)
				}
				requireWorkingCluster(s)
			})
		})
	}
}

func TestStoreThatMissedTheRecoveryOfMetaKeepsItsID(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		issued, absent := issueValues(s), s.ListStores()[0]
		absentID := s.FindNodeID(absent)
		absent.Kill()
		destroyDisks(s, s.ListMetaMembers()...)
		startNodes(s, s.ListMetaMembers()...)
		if report := s.RecoverMeta(); !report.IsProven || !slices.Equal(report.AbsentStoreIDs, []kv.NodeID{absentID}) {
			s.T.Fatalf("report is %+v: expected a proof, and the absent store %d", report, absentID)
		}
		issued.requireNoRegression(s)
		s.SetValues("without one store", "a")
		startNodes(s, absent)
		if nodeID := s.FindNodeID(absent); nodeID != absentID {
			s.T.Fatalf("node_id=%d: expected %d", nodeID, absentID)
		}
	})
}

// Two of three machines are lost, each with a member and a store. The survivors have missed the last timestamps.
func TestMetaWithoutAReadQuorumNeedsTheOperatorsBound(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("before", "b")
		time.Sleep(replicationDelay)
		members, stores := s.ListMetaMembers(), s.ListStores()
		lostIDs, lost := listNodeIDs(s, stores[1:]...), slices.Concat(members[1:], stores[1:])
		members[0].Kill()
		stores[0].Kill()
		ahead := &pb.AdvanceOracleRequest{MinimumTs: kv.NewTimestamp(time.Now().Add(time.Hour))}
		s.Require(s.Admin.Meta.Call(s.Context, transport.MethodAdvanceOracle, ahead, &pb.Empty{}))
		issuedTS, issuedRangeID := s.GetTimestamp(), allocateRangeID(s)
		destroyDisks(s, lost...)
		startNodes(s, members[0], members[1], members[2], stores[0])

		_, err := s.OpenMetaRecovery(0).Recover(s.Context, s.LogStep)
		requireErrorText(s, err, "too few witnesses")
		_, err = s.OpenMetaRecovery(kv.NewTimestamp(time.Now().AddDate(1, 0, 0))).Recover(s.Context, s.LogStep)
		requireErrorText(s, err, "can never be moved back")
		report, err := s.OpenMetaRecovery(issuedTS).Recover(s.Context, s.LogStep)
		s.Require(err)
		if ts, rangeID := s.GetTimestamp(), allocateRangeID(s); report.IsProven || ts <= issuedTS || rangeID <= issuedRangeID {
			s.T.Fatalf("is_proven=%t ts=%d range_id=%d: expected no proof, and values above %d and %d", report.IsProven, ts, rangeID, issuedTS, issuedRangeID)
		}
		requireIncident(s, pb.IncidentKind_INCIDENT_KIND_META_RECOVERED, "the proof that no timestamp or id is issued twice")
		s.RecoverRanges(lostIDs...)
		startNodes(s, lost...)
		requireWorkingCluster(s)
	})
}

// The former members were only cut off. They keep their quorum, and later reach every node and client again.
func TestFormerMetaGroupIssuesNoTimestampOfTheRecoveredOne(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("before", "a")
		former := s.ListMetaMembers()
		unaware, err := connection.Open(s.Context, s.GetHostNetwork("unaware"), nil, s.Endpoints)
		s.Require(err)
		defer unaware.Close()
		s.Network.PartitionHosts(listNames(former...), append(listNames(s.ListStores()...), testcluster.AdminHost))
		replaceMetaAddresses(s)
		report := s.RecoverMeta()
		reconnectClients(s)
		s.Network.HealPartitions()
		s.RestartNodes(s.ListStores()...)
		for range 20 {
			if ts, err := unaware.Meta.GetTimestamp(s.WithTimeout(500 * time.Millisecond)); err == nil && ts > report.TimestampBound {
				s.T.Fatalf("the former group has issued ts=%d: expected at most %d", ts, report.TimestampBound)
			}
			time.Sleep(100 * time.Millisecond)
		}
		s.SetValues("recovered", "a")
		err = s.CallNode(s.Context, former[0], transport.MethodGetCluster, &pb.GetClusterRequest{}, &pb.GetClusterResponse{})
		requireErrorText(s, err, "recovery epoch 0")
		for _, member := range former {
			member.Kill()
		}
	})
}

func TestLostMembersThatRestartTogetherServeNothing(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		issued, lost := issueValues(s), s.ListMetaMembers()[1:]
		lost[0].Kill()
		lost[1].Kill()
		if report := s.RecoverMeta(); len(report.AbsentEndpoints) != 2 {
			s.T.Fatalf("report is %+v: expected two absent endpoints", report)
		}
		startNodes(s, lost...)
		for _, member := range lost {
			waitForHealthText(s, member, "has replaced the group of this meta member")
		}
		if status := issued.requireNoRegression(s); len(status.MetaMembers) != 1 {
			s.T.Fatalf("members are %v: expected only the founder", status.MetaMembers)
		}
		s.RecoverMeta() // It adds them under new ids.
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return len(status.MetaMembers) == 3 })
	})
}

func TestInterruptedRecoveryOfMetaIsRepeated(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, method := range []transport.Method{transport.MethodSealStore, transport.MethodRebuildMeta} {
		t.Run(fmt.Sprint("method=", method), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				issued, members := issueValues(s), s.ListMetaMembers()
				destroyDisks(s, members[1:]...)
				startNodes(s, members...)
				s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
					return simnet.Action{Drop: frame.Method == method && frame.IsReply()}
				})
				if _, err := s.OpenMetaRecovery(0).Recover(s.WithTimeout(5*time.Second), s.LogStep); !errors.Is(err, context.DeadlineExceeded) {
					s.T.Fatalf("error is %v: expected a timeout", err)
				}
				s.Network.SetFilter(nil)
				s.RestartNodes(s.ListNodes()...)
				s.RecoverMeta()
				if status := issued.requireNoRegression(s); !hasReportHold(status) {
					s.T.Fatalf("holds=%v: expected the survivor's", status.Holds)
				}
			})
		})
	}
}

func TestFencedStoreStaysFencedAfterTheLossOfMeta(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		_, lost := writeTwoRanges(s)
		lostIDs := listNodeIDs(s, lost...)
		lost[0].Kill()
		lost[1].Kill()
		s.RecoverRanges(lostIDs...)
		for range 2 { // The second recovery needs the summary of the first one's group.
			issuedTS := s.GetTimestamp()
			destroyDisks(s, s.ListMetaMembers()...)
			startNodes(s, s.ListMetaMembers()...)
			if report := s.RecoverMeta(); report.TimestampBound < issuedTS {
				s.T.Fatalf("timestamp_bound=%d: expected at least %d", report.TimestampBound, issuedTS)
			}
		}
		startNodes(s, lost...)
		for _, store := range lost {
			waitForHealthText(s, store, "has given up this store")
			store.WipeDisk()
		}
		startNodes(s, lost...)
	})
}

// The operator interrupts the recovery after the stores have fenced the group, whose members then return.
func TestFencedGroupThatHasALeaderAgainIsRecovered(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		issued, absent := issueValues(s), s.ListMetaMembers()[1:]
		absent[0].Kill()
		absent[1].Kill()
		s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Method == transport.MethodRebuildMeta}
		})
		_, err := s.OpenMetaRecovery(0).Recover(s.WithTimeout(8*time.Second), s.LogStep)
		requireErrorText(s, err, "deadline exceeded")
		s.Network.SetFilter(nil)
		startNodes(s, absent...)
		s.WaitForProblem("no transaction can start")
		s.RecoverMeta()
		issued.requireNoRegression(s)
	})
}

// Two of three machines are lost during an upgrade. The witnesses have saved no summary.
func TestRecoveryOfMetaFinalizesAnUpgrade(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{IsUnfinalized: true}, func(s *scenario.Scenario) {
		_, lostStores := writeTwoRanges(s)
		issuedTS, lostMembers := s.GetTimestamp(), s.ListMetaMembers()[1:]
		lostIDs := destroyDisks(s, slices.Concat(lostStores, lostMembers)...)[:2]
		startNodes(s, lostMembers...)
		_, err := s.OpenMetaRecovery(0).Recover(s.Context, s.LogStep)
		requireErrorText(s, err, "--min-timestamp")
		_, err = s.OpenMetaRecovery(issuedTS).Recover(s.Context, s.LogStep)
		s.Require(err)
		requireIncident(s, pb.IncidentKind_INCIDENT_KIND_META_RECOVERED, "the rollback of the upgrade")
		s.RecoverRanges(lostIDs...)
		startNodes(s, lostStores...)
		requireWorkingCluster(s)
	})
}

// The operator has initialized the empty members, which created another cluster.
func TestStoreOfALostMetaIsToldToKeepItsDirectory(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		issued, members := issueValues(s), s.ListMetaMembers()
		destroyDisks(s, members...)
		startNodes(s, members...)
		pool := transport.NewPool(transport.PoolConfig{Network: s.GetHostNetwork("operator")})
		defer pool.Close()
		s.Require(pool.GetPeer(s.Endpoints[0], transport.LaneRequest).Call(s.Context, transport.MethodInit, &pb.InitRequest{}, &pb.GetClusterResponse{}, 0))
		s.RestartNodes(s.ListStores()...)
		for _, store := range s.ListStores() {
			waitForHealthText(s, store, "so keep it: correct --join; if that cluster's meta is lost, start empty members without `perkv init`")
		}
		for _, member := range members {
			member.WipeDisk()
		}
		startNodes(s, s.ListNodes()...)
		s.RecoverMeta()
		issued.requireNoRegression(s)
	})
}
