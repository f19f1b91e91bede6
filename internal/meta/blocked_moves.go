package meta

import (
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	"github.com/perkv/perkv/internal/meta/placement"
	"github.com/perkv/perkv/internal/meta/state"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// findBlockedMoves returns placement.FindBlockedMoves as it will be once the stores that match isSelected are leaving
// too. It returns nil if none matches.
func findBlockedMoves(
	current state.State, ranges *directory.Directory, views []storeView, isSelected func(storeView) bool,
) map[kv.NodeID]placement.BlockedMoves {
	stores, hasMatch := make([]placement.Store, len(views)), false
	for index, view := range views {
		if stores[index] = view.Store; isSelected(view) {
			stores[index].IsLeaving, hasMatch = true, true
		}
	}
	if !hasMatch {
		return nil
	}
	return placement.FindBlockedMoves(stores, ranges.ListAllRanges(), int(current.GetSettings().ReplicaCount))
}

// checkRemovalSpace returns an error if the store nodeID is replicating, or lags only because its disk is full, and its
// replicas do not fit on the other stores.
func (l *leader) checkRemovalSpace(current state.State, stores []storeView, nodeID kv.NodeID) error {
	isRemoved := func(store storeView) bool {
		isFull := store.IsUp && store.statistics.GetIsDiskFull() && !store.statistics.GetIsStalled() && !store.isInCrashLoop()
		return store.NodeID == nodeID && (store.IsReplicating() || isFull)
	}
	if fullIDs := findBlockedMoves(current, &l.directory, stores, isRemoved)[nodeID].FullNodeIDs; len(fullIDs) > 0 {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "the replicas of node_id=%d do not fit on the stores %v, which "+
			"would have to take them: free disk space there, or add a store in the same zone first", nodeID, fullIDs)
	}
	return nil
}

// addBlockedMoves says why the drain or the repair of store cannot finish.
func (b statusBuilder) addBlockedMoves(store storeView, moves placement.BlockedMoves) {
	switch isDraining := store.record.Phase == pb.NodePhase_NODE_PHASE_DRAINING; {
	case isDraining && len(moves.FullNodeIDs) > 0:
		b.addProblem("the removal of store %d cannot finish without more disk space on the stores %v: free space there, "+
			"or add a store in the same zone", store.NodeID, moves.FullNodeIDs)
	case len(moves.FullNodeIDs) > 0:
		b.addProblem("the repair of the replicas of store %d cannot finish without more disk space on the stores %v: "+
			"free space there, or add a store", store.NodeID, moves.FullNodeIDs)
	case isDraining && len(moves.UnusableNodeIDs) > 0:
		b.addProblem("the removal of store %d cannot finish while the stores %v accept no replicas, because the zones and "+
			"the disk space permit no other target: repair them, or add a store in the same zone", store.NodeID, moves.UnusableNodeIDs)
	}
}
