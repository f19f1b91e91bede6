package state

import (
	"errors"
	"testing"

	"github.com/perkv/perkv/internal/testutil/knownbug"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestRemovalUnderDataFormat1OutlastsAddressReuse(t *testing.T) {
	removed := &pb.NodeRecord{NodeId: 1, Address: "store:1", RegistrationToken: 1, Phase: pb.NodePhase_NODE_PHASE_REMOVED}
	successor := &pb.NodeRecord{NodeId: 2, Address: removed.Address, RegistrationToken: 2} // It registered before the upgrade.
	d := State{&pb.MetaState{Nodes: []*pb.NodeRecord{removed, successor}}}
	const description = "a store that data format 1 removed rejoins if another store had its address before the upgrade"
	knownbug.ExpectFailure(t, description, func() (violation error) {
		if !d.WasRemovalRequested(removed.NodeId) {
			violation = errors.New("node_id=1 counts as replaced: expected a requested removal")
		}
		return violation
	})
}
