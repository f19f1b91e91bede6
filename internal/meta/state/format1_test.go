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
