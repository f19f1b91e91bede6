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

// The witnesses are a committee of at most state.MaxWitnessCount stores. While a member lags, it follows the stores that are
// up, so that a restart beside a dead store needs no operator. Timeouts only select the next committee.
//
// An old disk lists an old committee, so a change is joint: both committees apply until its first entry is witnessed. A write
// quorum of the old one then has positions that expose every disk from before the change, however many changes follow.

const (
	// witnessSilenceMs is below downDelayMs, because a member that restarts before the change may wait for the silent stores.
	witnessSilenceMs = 1000
	// The store on a failing machine may outlive its member by machineFailureMs.
	machineFailureMs = 10_000
)

func (l *leader) runWitnessChanges(ctx context.Context) {
	l.witnesses.lastIntactUptimeMs = l.clock.readUptimeMs()
	for retry.Sleep(ctx, probeInterval) == nil {
		if !l.confirmation.isComplete.Load() {
			continue
		}
		current := l.getState()
		committee, pending := current.GetCommittees()
		if next := l.selectWitnesses(current); !next.IsEqual(committee) || len(pending.NodeIDs) > 0 {
			_ = l.changeWitnesses(ctx, committee, next) // The next iteration repeats a failed change.
		}
	}
}

// selectWitnesses returns the next committee, or the current one if too few stores could replace it.
func (l *leader) selectWitnesses(current state.State) state.Committee {
	committee, _ := current.GetCommittees()
	runningIDs := l.listRunningStores(current)
	isRunning := func(nodeID kv.NodeID) bool {
		_, found := slices.BinarySearch(runningIDs, nodeID)
		return found
	}
	selectCommittee := func(candidateIDs []kv.NodeID) state.Committee {
		// A store without a position may not know its id. It could not answer, and its registration could wait for that answer.
		isUnstarted := func(nodeID kv.NodeID) bool {
			return current.GetPosition(nodeID) == nil && l.stores.getActivity(nodeID).position == nil
		}
		return current.SelectCommittee(slices.DeleteFunc(slices.Clone(candidateIDs), isUnstarted), func(nodeID kv.NodeID) bool {
			statistics := l.stores.getActivity(nodeID).statistics
			return isRunning(nodeID) && current.GetNode(nodeID).Phase == pb.NodePhase_NODE_PHASE_ACTIVE &&
				!statistics.GetIsDiskSlow() && !statistics.GetIsStalled() && !statistics.GetIsStopping() && !current.IsInMaintenance(nodeID)
		})
	}
	// A silent store that is no witness cannot make up for the loss of one when it returns. It therefore stays a candidate unless
	// a restarted member would wait for it, or its ranges are repaired. A new leader cannot tell yet whether a member lags.
	next := selectCommittee(l.listUnrepairedStores(current))
	isNewLeader := time.Since(l.startTime).Milliseconds() < witnessSilenceMs
	switch {
	case !isNewLeader && len(l.listLaggingMembers()) == 0:
		l.witnesses.lastIntactUptimeMs = l.clock.readUptimeMs()
	case len(runningIDs) < int(current.GetSettings().GetReplicaCount()) && l.omitsUsefulWitness(current, runningIDs):
		return committee
	default:
		next = selectCommittee(runningIDs)
	}
	// The next committee needs a write quorum. It may be smaller than that of a range only if the current one is.
	activeCount := len(slices.DeleteFunc(slices.Clone(next.NodeIDs), func(nodeID kv.NodeID) bool { return state.IsRetired(current.GetNode(nodeID)) }))
	if activeCount < max(1, current.GetWriteQuorum(next), min(current.GetWriteQuorum(committee), current.GetRangeQuorum())) {
		return committee
	}
	return next
}

// listRunningStores returns the stores that have sent a heartbeat or answered as a witness within witnessSilenceMs.
func (l *leader) listRunningStores(current state.State) (nodeIDs []kv.NodeID) {
	uptimeMs := l.clock.readUptimeMs()
	for store := range current.ListStores() {
		// A new leader counts every store as just heard, which must not bring back a former witness.
		activity := l.stores.getActivity(store.NodeId)
		_, isWitness := slices.BinarySearch(current.Witnesses.GetNodeIds(), store.NodeId)
		isCandidate := isWitness || activity.statistics != nil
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
// those are too few for a repair. While a range is unavailable it includes the replaced stores, because the remedy is to start
// their directories instead of their successors.
func (l *leader) listUnrepairedStores(current state.State) []kv.NodeID {
	uptimeMs, settings := l.clock.readUptimeMs(), current.GetSettings()
	var replacedIDs, recentIDs, silentIDs []kv.NodeID
	for store := range current.ListStores() {
		switch nodeID := store.NodeId; {
		case store.IsFenced:
		case state.IsRetired(store):
			replacedIDs = append(replacedIDs, nodeID)
		case current.IsNodeLost(nodeID):
		case l.stores.getActivity(nodeID).getSilenceMs(uptimeMs) < max(downDelayMs, settings.StoreRepairDelayMs),
			current.IsInMaintenance(nodeID):
			recentIDs = append(recentIDs, nodeID)
		default:
			silentIDs = append(silentIDs, nodeID)
		}
	}
	if len(replacedIDs) > 0 && l.getSummary().UnavailableCount == 0 {
		replacedIDs = nil
	}
	if len(recentIDs) < int(settings.ReplicaCount) {
		return slices.Concat(replacedIDs, recentIDs, silentIDs)
	}
	return slices.Concat(replacedIDs, recentIDs)
}

func (l *leader) changeWitnesses(ctx context.Context, current, next state.Committee) error {
	joint := &pb.WitnessSets{NodeIds: current.NodeIDs, Quorum: current.Quorum, NextNodeIds: next.NodeIDs, NextQuorum: next.Quorum}
	if err := l.setWitnesses(ctx, joint); err != nil {
		return err
	}
	// A restart replays only the entries that are known to be committed. A log that has the barrier knows that of the change.
	if err := l.commitBarrier(ctx); err != nil {
		return err
	}
	for index := l.getState().AppliedIndex; ; {
		waitContext, cancel := context.WithTimeout(ctx, watchInterval)
		err := l.witnesses.waitForIndex(waitContext, index)
		isExpired := waitContext.Err() != nil && ctx.Err() == nil
		if cancel(); err == nil {
			return l.setWitnesses(ctx, &pb.WitnessSets{NodeIds: next.NodeIDs, Quorum: next.Quorum})
		} else if !isExpired || !next.IsEqual(l.selectWitnesses(l.getState())) {
			return err
		}
	}
}

func (l *leader) setWitnesses(ctx context.Context, sets *pb.WitnessSets) error {
	return l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_SetWitnesses{SetWitnesses: sets}})
}
