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

// witnessSilenceMs is below downDelayMs, because a member that restarts before the change may wait for the silent stores.
const witnessSilenceMs = 1000

func (l *leader) runWitnessChanges(ctx context.Context) {
	for retry.Sleep(ctx, probeInterval) == nil {
		current := l.getState()
		nodeIDs := l.selectWitnesses(current)
		if !slices.Equal(nodeIDs, current.Witnesses.GetNodeIds()) || len(current.Witnesses.GetNextNodeIds()) > 0 {
			_ = l.changeWitnesses(ctx, current.Witnesses.GetNodeIds(), nodeIDs) // The next iteration repeats a failed change.
		}
	}
}

// selectWitnesses returns the stores that send heartbeats, or the current witnesses if too few of them have started.
func (l *leader) selectWitnesses(current state.State) (nodeIDs []kv.NodeID) {
	startedCount := 0 // A store without a position may still wait for its id, and saves no positions until then.
	uptimeMs := l.clock.readUptimeMs()
	for store := range current.ListStores() {
		// A new leader counts every store as just heard, which must not bring back a former witness.
		activity := l.stores.getActivity(store.NodeId)
		_, isWitness := slices.BinarySearch(current.Witnesses.GetNodeIds(), store.NodeId)
		isCandidate := isWitness || activity.statistics != nil || current.GetPosition(store.NodeId) == nil
		if isCandidate && !state.IsRetired(store) && activity.getSilenceMs(uptimeMs) < witnessSilenceMs {
			if nodeIDs = append(nodeIDs, store.NodeId); current.GetPosition(store.NodeId) != nil {
				startedCount++
			}
		}
	}
	currentIDs, _ := current.ListWitnessSets()
	if startedCount < current.GetWitnessQuorum(max(len(currentIDs), len(nodeIDs))) {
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
	for index := l.getState().AppliedIndex; ; {
		waitContext, cancel := context.WithTimeout(ctx, watchInterval)
		err := l.waitForWitnessedIndex(waitContext, index)
		isExpired := waitContext.Err() != nil && ctx.Err() == nil
		if cancel(); err == nil {
			return l.setWitnesses(ctx, &pb.WitnessSets{NodeIds: nextIDs})
		} else if !isExpired || !slices.Equal(nextIDs, l.selectWitnesses(l.getState())) {
			return err
		}
	}
}

func (l *leader) setWitnesses(ctx context.Context, sets *pb.WitnessSets) error {
	return l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_SetWitnesses{SetWitnesses: sets}})
}
