package meta

import (
	"context"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// While a member lags, the witnesses follow the stores that are up, so that a restart beside a dead store needs no operator.
// An old disk lists old witnesses, so a change is joint: both sets apply until its first entry is witnessed. Timeouts only
// select the next set.

const (
	// witnessSilenceMs is below downDelayMs, because a member that restarts before the change may wait for the silent stores.
	witnessSilenceMs = 1000
	// The store on a failing machine may outlive its member by machineFailureMs.
	machineFailureMs = 10_000
)

func (l *leader) runWitnessChanges(ctx context.Context) {
	l.witnesses.lastIntactUptimeMs = l.clock.readUptimeMs()
	for retry.Sleep(ctx, probeInterval) == nil {
		current := l.getState()
		nodeIDs := l.selectWitnesses(current)
		if !slices.Equal(nodeIDs, current.Witnesses.GetNodeIds()) || len(current.Witnesses.GetNextNodeIds()) > 0 {
			_ = l.changeWitnesses(ctx, current.Witnesses.GetNodeIds(), nodeIDs) // The next iteration repeats a failed change.
		}
	}
}

// selectWitnesses returns the next witnesses, or the current ones if too few of those stores have started.
func (l *leader) selectWitnesses(current state.State) (nodeIDs []kv.NodeID) {
	// A silent store that is no witness cannot make up for the loss of one when it returns. It is therefore left out only
	// if a restarted member would wait for it, or if its ranges are repaired. A new leader cannot tell yet whether a member lags.
	if len(l.listLaggingMembers()) > 0 || time.Since(l.startTime).Milliseconds() < witnessSilenceMs {
		nodeIDs = l.listRunningStores(current)
		if len(nodeIDs) < int(current.GetSettings().GetReplicaCount()) && l.omitsUsefulWitness(current, nodeIDs) {
			return current.Witnesses.GetNodeIds()
		}
	} else {
		nodeIDs, l.witnesses.lastIntactUptimeMs = l.listUnrepairedStores(current), l.clock.readUptimeMs()
	}
	// A store without a position may still wait for its id, and saves no positions until then.
	startedIDs := slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID kv.NodeID) bool { return current.GetPosition(nodeID) == nil })
	currentIDs, _ := current.ListWitnessSets()
	if len(startedIDs) < current.GetWitnessQuorum(max(len(currentIDs), len(nodeIDs))) {
		return current.Witnesses.GetNodeIds()
	}
	return nodeIDs
}

// listRunningStores returns the stores that have sent a heartbeat or answered as a witness within witnessSilenceMs.
func (l *leader) listRunningStores(current state.State) (nodeIDs []kv.NodeID) {
	uptimeMs := l.clock.readUptimeMs()
	for store := range current.ListStores() {
		// A new leader counts every store as just heard, which must not bring back a former witness.
		activity := l.stores.getActivity(store.NodeId)
		_, isWitness := slices.BinarySearch(current.Witnesses.GetNodeIds(), store.NodeId)
		isCandidate := isWitness || activity.statistics != nil || current.GetPosition(store.NodeId) == nil
		isRunning := uptimeMs < max(activity.contactUptimeMs, activity.witnessUptimeMs)+witnessSilenceMs
		if isCandidate && isRunning && !state.IsRetired(store) {
			nodeIDs = append(nodeIDs, store.NodeId)
		}
	}
	return nodeIDs
}

// omitsUsefulWitness reports whether nodeIDs lack a witness that did not fail together with the lagging member, and may have to
// make up for the loss of another: one that its peers still hear, or one that was silent before that member began to lag.
func (l *leader) omitsUsefulWitness(current state.State, nodeIDs []kv.NodeID) bool {
	uptimeMs, lagUptimeMs := l.clock.readUptimeMs(), l.witnesses.lastIntactUptimeMs
	return slices.ContainsFunc(current.ListWitnesses(), func(nodeID kv.NodeID) bool {
		activity := l.stores.getActivity(nodeID)
		wasSilentBefore := activity.contactUptimeMs+suspectDelayMs < lagUptimeMs && uptimeMs < lagUptimeMs+machineFailureMs
		return !slices.Contains(nodeIDs, nodeID) && (wasSilentBefore || uptimeMs < activity.sightingUptimeMs+witnessSilenceMs/2)
	})
}

// listUnrepairedStores returns the stores that ranges may count on: those that are not silent for the repair delay, or all if
// those are too few for a repair.
func (l *leader) listUnrepairedStores(current state.State) []kv.NodeID {
	uptimeMs, settings := l.clock.readUptimeMs(), current.GetSettings()
	var allIDs, recentIDs []kv.NodeID
	for store := range current.ListStores() {
		if state.IsRetired(store) || current.IsNodeLost(store.NodeId) {
			continue
		}
		allIDs = append(allIDs, store.NodeId)
		if l.stores.getActivity(store.NodeId).getSilenceMs(uptimeMs) < max(downDelayMs, settings.StoreRepairDelayMs) {
			recentIDs = append(recentIDs, store.NodeId)
		}
	}
	if len(recentIDs) < int(settings.ReplicaCount) {
		return allIDs
	}
	return recentIDs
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
