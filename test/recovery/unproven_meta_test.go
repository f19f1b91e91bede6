package recovery

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/recovery"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func addStores(s *scenario.Scenario, count int) (added []*testcluster.Node) {
	for range count {
		store, err := s.AddNode(testcluster.RoleStore)
		s.Require(err)
		added = append(added, store)
	}
	return added
}

func loseMeta(s *scenario.Scenario) {
	destroyDisks(s, s.ListMetaMembers()...)
	startNodes(s, s.ListMetaMembers()...)
}

// Only a store that has missed five registrations takes part in the recovery. The last two of those stores hold the only copies of a commit.
func TestUnprovenRecoveryIssuesNoIDOfAnAbsentStore(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("before", "a")
		stores := s.ListStores()
		dropRaftMessages(s, func(_, _ string) bool { return false })
		stores[0].CutPower(0)
		added := addStores(s, 5)
		moveReplica(s, "a", stores[0], added[3])
		moveReplica(s, "a", stores[1], added[4])
		time.Sleep(replicationDelay)
		s.Require(stores[2].Stop())
		s.SetValues("on the new stores", "a")
		addedIDs, issuedTS := listNodeIDs(s, added...), s.GetTimestamp()
		for _, store := range append(slices.Clip(added), stores[1]) {
			s.Require(store.Stop())
		}
		loseMeta(s)
		startNodes(s, stores[0])
		_, err := s.OpenMetaRecovery(issuedTS).Recover(s.Context, s.LogStep)
		s.Require(err)
		if emptyIDs := listNodeIDs(s, addStores(s, 2)...); slices.Min(emptyIDs) <= slices.Max(addedIDs) {
			s.T.Fatalf("the empty stores have the ids %v: expected ids above those of the absent stores, %v", emptyIDs, addedIDs)
		}

		startNodes(s, stores[2])
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
			return slices.ContainsFunc(status.Stores, func(store *pb.NodeStatus) bool { return store.NodeId == addedIDs[4] })
		})
		startNodes(s, append(slices.Clip(added), stores[1])...)
		if returnedIDs := listNodeIDs(s, added...); !slices.Equal(returnedIDs, addedIDs) {
			s.T.Fatalf("the stores have returned with the ids %v: expected %v", returnedIDs, addedIDs)
		}
		s.Network.SetFilter(nil)
		s.CheckValues()

		s.Require(s.WaitUntilHealthy(s.Context))
		loseMeta(s)
		if report := s.RecoverMeta(); len(report.AbsentStoreIDs) > len(s.ListNodes()) {
			s.T.Fatalf("a later recovery lists %d absent stores: expected none of the reserved ids", len(report.AbsentStoreIDs))
		}
	})
}

// The surviving member has missed the registration of a store, which keeps running and takes no part in the recovery.
func TestRunningStoreOutlastsAnUnprovenRecovery(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{IsUnfinalized: true}, func(s *scenario.Scenario) {
		s.SetValues("before", "a")
		members := s.ListMetaMembers()
		s.Require(members[0].Stop())
		added := addStores(s, 1)[0]
		addedID, issuedTS := s.FindNodeID(added), s.GetTimestamp()
		destroyDisks(s, members[1:]...)
		startNodes(s, members...)
		meta := recovery.OpenMeta(recovery.MetaOptions{Endpoints: s.Endpoints, MinTimestamp: issuedTS},
			transport.PoolConfig{Network: s.GetHostNetwork(testcluster.AdminHost)})
		defer meta.Close()
		_, err := meta.Recover(s.Context, s.LogStep)
		s.Require(err)
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
			return slices.ContainsFunc(status.Stores, func(store *pb.NodeStatus) bool { return store.NodeId == addedID && store.IsLive })
		})
	})
}

func TestStoppedBackupAndStandbyAreProblemsAfterARecoveryOfMeta(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		reportJobs := func(runTS kv.Timestamp, phase pb.RestorePhase) {
			backup := &pb.ReportBackupRequest{Record: &pb.BackupRecord{BackupId: "id", Location: "/backup", RunTs: runTS}}
			s.Require(s.Admin.Meta.Call(s.Context, transport.MethodReportBackup, backup, &pb.Empty{}))
			restore := &pb.RestoreRecord{State: &pb.RestoreState{RestoreTs: 1, Phase: phase}, RunTs: runTS}
			s.Require(s.Admin.Meta.Call(s.Context, transport.MethodReportRestore, restore, &pb.Empty{}))
		}
		reportJobs(s.GetTimestamp(), pb.RestorePhase_RESTORE_PHASE_STANDBY)
		loseMeta(s)
		s.RecoverMeta()
		s.WaitForProblem("1 continuous backups have not reported")
		s.WaitForProblem("this cluster is a standby or an unfinished restore")
		reportJobs(s.GetTimestamp(), pb.RestorePhase_RESTORE_PHASE_FINISHED)
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
			return !slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, "not reported since") })
		})
	})
}
