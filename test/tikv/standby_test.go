package tikv

import (
	"testing"

	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestStandbyRefusesWritesAndServesReads(t *testing.T) {
	testtier.RequireIntegration(t)
	f := newFixture(t, testcluster.Config{})
	f.requireSuccess(f.beginTransaction("1", "a").Commit(f.ctx))
	request := &pb.SetRestoreStateRequest{Key: []byte("a"), State: &pb.RestoreState{RestoreTs: 1, Phase: pb.RestorePhase_RESTORE_PHASE_STANDBY}}
	f.requireSuccess(f.cluster.Admin.Router.CallKey(f.ctx, request.Key, transport.MethodSetRestoreState, request, &pb.SetRestoreStateResponse{}))
	f.requireError(f.beginTransaction("2", "a", "b").Commit(f.ctx), "read-only standby")
	_, err := f.tikv.DeleteRange(f.ctx, []byte("a"), []byte("z"), 1)
	f.requireError(err, "read-only standby")
	f.requireRows(f.getTimestamp(), "a=1")
}
