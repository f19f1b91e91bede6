package recovery

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestRebuiltRangeHasTheRestoreStateThatItsSourceMissed(t *testing.T) {
	standby := &pb.RestoreState{RestoreTs: 1, Phase: pb.RestorePhase_RESTORE_PHASE_STANDBY}
	finished := &pb.RestoreState{RestoreTs: 1, Phase: pb.RestorePhase_RESTORE_PHASE_FINISHED}
	for name, test := range map[string]struct {
		received, missed *pb.RestoreState
		isEmpty          bool
	}{
		"the fence of a promotion":   {missed: kv.NewReplacedState()},
		"a standby without a source": {missed: standby, isEmpty: true},
		"the end of a restore":       {received: standby, missed: finished},
	} {
		t.Run(name, func(t *testing.T) {
			testtier.RequireIntegration(t)
			t.Parallel()
			// A fenced cluster never becomes healthy, which scenario.Run would require.
			testcluster.RunSimulated(t, testcluster.Config{StoreCount: 4}, func(t *testing.T, cluster *testcluster.Cluster) {
				s := &scenario.Scenario{Cluster: cluster, T: t, Context: t.Context()}
				s.Context = s.WithTimeout(time.Minute)
				admin, err := connection.Open(connection.WithFencedClusterAccess(s.Context), s.GetHostNetwork(testcluster.AdminHost), nil, s.Endpoints)
				s.Require(err)
				s.Admin.Close()
				s.Admin = admin
				dropRaftMessages(s, func(_, _ string) bool { return false })
				time.Sleep(replicationDelay)
				leader := s.FindLeader("a")
				voters := append(scenario.ExcludeNodes(s.ListReplicaStores("a"), leader), leader)
				setState := func(state *pb.RestoreState) {
					if state.Phase == pb.RestorePhase_RESTORE_PHASE_REPLACED {
						s.Require(s.Admin.Meta.Call(s.Context, transport.MethodRecordLineage, &pb.Lineage{SuccessorClusterId: 1}, &pb.Empty{}))
					} else {
						s.Require(s.Admin.Meta.Call(s.Context, transport.MethodReportRestore, &pb.RestoreRecord{State: state, RunTs: 1}, &pb.Empty{}))
					}
					request := &pb.SetRestoreStateRequest{Key: []byte("a"), State: state}
					s.Require(s.Admin.Router.CallKey(s.Context, request.Key, transport.MethodSetRestoreState, request, &pb.SetRestoreStateResponse{}))
					time.Sleep(replicationDelay)
				}
				if test.received != nil {
					setState(test.received)
				}
				dropRaftMessages(s, func(_, to string) bool { return to == voters[0].Name })
				setState(test.missed)
				lost := voters[1:]
				if test.isEmpty {
					lost = voters
				}
				s.RecoverRanges(destroyDisks(s, lost...)...)
				response := &pb.ListRangesResponse{}
				s.Require(s.Admin.Meta.Call(s.Context, transport.MethodListRanges, &pb.ListRangesRequest{}, response))
				if actual := response.Ranges[0].Route.Range.Restore; !actual.EqualVT(test.missed) {
					s.T.Fatalf("the rebuilt range has the state {%v}: expected {%v}", actual, test.missed)
				}
			})
		})
	}
}
