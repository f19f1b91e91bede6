package meta

import (
	"context"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The witnesses follow the stores that are up, so that a restart beside a dead store needs no operator. An old disk lists
// old witnesses, so a change is joint: both sets apply until its first entry is witnessed. Timeouts only select the next set.

func (l *leader) runWitnessChanges(ctx context.Context) {
	for retry.Sleep(ctx, probeInterval) == nil {
		current := l.getState()
		nodeIDs := selectWitnesses(current)
		if !slices.Equal(nodeIDs, current.Witnesses.GetNodeIds()) || len(current.Witnesses.GetNextNodeIds()) > 0 {
			_ = l.changeWitnesses(ctx, current.Witnesses.GetNodeIds(), nodeIDs) // The next iteration repeats a failed change.
		}
	}
}

// selectWitnesses returns the stores that are not down, or the current witnesses if too few of them have started.
func selectWitnesses(current state.State) (nodeIDs []kv.NodeID) {
	startedCount := 0 // A store without a position may still wait for its id, and saves no positions until then.
	for store := range current.ListStores() {
		if !state.IsRetired(store) && current.FindDownStore(store.NodeId) == nil {
			if nodeIDs = append(nodeIDs, store.NodeId); current.GetPosition(store.NodeId) != nil {
				startedCount++
			}
		}
	}
	currentIDs, _ := current.ListWitnessSets()
	minCount := min(len(currentIDs), int(current.GetSettings().GetReplicaCount())) // The quorum stays that of a range.
	if startedCount < current.GetWitnessQuorum(max(minCount, len(nodeIDs))) {
		return current.Witnesses.GetNodeIds()
	}
	return nodeIDs
}

func (l *leader) changeWitnesses(ctx context.Context, currentIDs, nextIDs []kv.NodeID) error {
	if err := l.setWitnesses(ctx, &pb.WitnessSets{NodeIds: currentIDs, NextNodeIds: nextIDs}); err != nil {
		return err
	}
	// A restart replays only the entries that are known to be committed. A log that has the barrier knows that of the change.
	if err := l.commitBarrier(ctx); err != nil {
		return err
	}
	waitContext, cancel := context.WithTimeout(ctx, watchInterval)
	defer cancel()
	if err := l.waitForWitnesses(waitContext); err != nil {
		return err
	}
	return l.setWitnesses(ctx, &pb.WitnessSets{NodeIds: nextIDs})
}

func (l *leader) setWitnesses(ctx context.Context, sets *pb.WitnessSets) error {
	return l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_SetWitnesses{SetWitnesses: sets}})
}
