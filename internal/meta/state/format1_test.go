package state

import (
	"errors"
	"testing"

	"github.com/perkv/perkv/internal/knownbug"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestRemovalUnderDataFormat1OutlastsAddressReuse(t *testing.T) {
	removed := &pb.NodeRecord{NodeId: 1, Address: "store:1", RegistrationToken: 1, Phase: pb.NodePhase_NODE_PHASE_REMOVED}
	d := State{&pb.MetaState{Nodes: []*pb.NodeRecord{removed}}}.NewDraft(1, 1)
	if err := d.registerNode(&pb.NodeRegistration{Node: &pb.NodeRecord{Address: removed.Address, RegistrationToken: 2}}); err != nil {
		t.Fatal(err)
	}
	var violation error
	if !d.WasRemovalRequested(removed.NodeId) {
		violation = errors.New("node_id=1 counts as replaced: expected a requested removal")
	}
	knownbug.ExpectFailure(t, "a store that data format 1 removed rejoins if another store has had its address", violation)
}

func TestClusterOfDataFormat1HasACreationTime(t *testing.T) {
	d := State{&pb.MetaState{OracleBound: 1 << 58}}.NewDraft(1, 1)
	if err := d.ApplyCommand(&pb.MetaCommand{Command: &pb.MetaCommand_RaiseOracleBound{RaiseOracleBound: d.OracleBound + 1}}); err != nil {
		t.Fatal(err)
	}
	var violation error
	if d.FirstOracleBound == 0 {
		violation = errors.New("first_oracle_bound=0: expected the bound at the cluster's creation")
	}
	knownbug.ExpectFailure(t, "data format 1 did not record the cluster's creation", violation)
}
