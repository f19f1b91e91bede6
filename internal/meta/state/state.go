// Package state defines the replicated state of the meta group and its transitions. It performs no I/O and reads no
// clock. A State is immutable, so readers need no lock and cannot delay the Raft event loop.
//
// Invariants:
//  1. NextRangeId, UptimeMs, all safe points and each node's position never decrease. OracleBound is never below an
//     issued timestamp.
//  2. GcSafePoint <= ReadSafePoint <= the timestamp of every hold.
//  3. A node id is never reused, and only a replaced node returns to an earlier phase.
//  4. FirstRange is set at most once.
package state

import (
	"cmp"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// FirstRangeID is the id of the range that initially holds every key.
const FirstRangeID = 1

// State is one version of the replicated state. Neither it nor anything that it references may be modified.
type State struct{ *pb.MetaState }

// NewInitialState returns the state of a new cluster at the log position index and term.
func NewInitialState(genesis *pb.Genesis, index, term uint64) State {
	nodeIDs := make([]kv.NodeID, len(genesis.Founders))
	for founderIndex, founder := range genesis.Founders {
		nodeIDs[founderIndex] = founder.NodeId
	}
	return State{&pb.MetaState{
		AppliedIndex: index, AppliedTerm: term, Membership: kv.NewMembership(nodeIDs...),
		Genesis: genesis, Nodes: genesis.Founders, NextRangeId: FirstRangeID + 1,
	}}
}

// GetSettings returns the cluster's settings.
func (s State) GetSettings() *pb.ClusterSettings {
	return cmp.Or(s.GetAdministration().GetSettings(), s.GetGenesis().GetSettings())
}

// GetPosition returns the highest recorded position of nodeID, or nil.
func (s State) GetPosition(nodeID kv.NodeID) *pb.LogPosition {
	if index, found := findPosition(s.Positions, nodeID); found {
		return s.Positions[index]
	}
	return nil
}

// Draft is the next version of a State. It replaces the slices that it changes.
type Draft struct{ State }

// NewDraft returns a shallow copy of s at the log position index and term.
func (s State) NewDraft(index, term uint64) Draft {
	return Draft{State{&pb.MetaState{
		AppliedIndex: index, AppliedTerm: term, Membership: s.Membership, Genesis: s.Genesis, Nodes: s.Nodes,
		NextRangeId: s.NextRangeId, OracleBound: s.OracleBound, UptimeMs: s.UptimeMs, Positions: s.Positions,
		DownStores: s.DownStores, ReadSafePoint: s.ReadSafePoint, GcSafePoint: s.GcSafePoint,
		GcRoundUptimeMs: s.GcRoundUptimeMs, Samples: s.Samples, Holds: s.Holds, FirstRange: s.FirstRange,
		Incidents: s.Incidents, ReleasedOracleBound: s.ReleasedOracleBound,
		OutcomeSafePoint: s.OutcomeSafePoint, OutcomeGcSafePoint: s.OutcomeGcSafePoint, OutcomeSamples: s.OutcomeSamples,
		HoldChanges: s.HoldChanges, HoldChangeFloor: s.HoldChangeFloor,
		Administration: s.Administration, RetentionFloorExpiryUptimeMs: s.RetentionFloorExpiryUptimeMs,
		IsFirstRangeReported: s.IsFirstRangeReported, Layout: s.Layout,
		FirstOracleBound: s.FirstOracleBound,
		FenceRecords:     s.FenceRecords, LostNodeIds: s.LostNodeIds,
		Witnesses:      s.Witnesses,
		ClusterVersion: s.ClusterVersion,
		RangeRecovery:  s.RangeRecovery, UnreportedJobs: s.UnreportedJobs,
		Backups: s.Backups, Restore: s.Restore, Lineage: s.Lineage, TermLeaders: s.TermLeaders,
	}}}
}

// ApplyCommand applies command, or leaves d unchanged and returns the error for the proposer.
func (d Draft) ApplyCommand(command *pb.MetaCommand) error {
	switch command := command.Command.(type) {
	case *pb.MetaCommand_Tick:
		d.applyTick(command.Tick)
	case *pb.MetaCommand_RaiseOracleBound:
		if d.OracleBound == 0 {
			d.FirstOracleBound = command.RaiseOracleBound
		}
		d.OracleBound = max(d.OracleBound, command.RaiseOracleBound)
	case *pb.MetaCommand_LowerOracleBound:
		d.lowerOracleBound(command.LowerOracleBound)
	case *pb.MetaCommand_RecordIncident:
		d.recordIncident(command.RecordIncident)
	case *pb.MetaCommand_AcknowledgeIncidents:
		return d.acknowledgeIncidents(command.AcknowledgeIncidents.Ids)
	case *pb.MetaCommand_RaiseNextRangeId:
		d.NextRangeId = max(d.NextRangeId, command.RaiseNextRangeId)
	case *pb.MetaCommand_RegisterNode:
		return d.registerNode(command.RegisterNode)
	case *pb.MetaCommand_ReinstateStore:
		d.restoreReservedStore(command.ReinstateStore.GetNodeId())
		return d.reinstateStore(command.ReinstateStore)
	case *pb.MetaCommand_RestoreReservedStore:
		d.restoreReservedStore(command.RestoreReservedStore)
	case *pb.MetaCommand_ReinstateMember:
		d.reinstateMember(command.ReinstateMember)
	case *pb.MetaCommand_RequestRemoval:
		return d.requestRemoval(command.RequestRemoval)
	case *pb.MetaCommand_DrainNode:
		return d.drainNode(command.DrainNode)
	case *pb.MetaCommand_FinishNodeRemoval:
		d.finishRemoval(command.FinishNodeRemoval)
	case *pb.MetaCommand_FinishReplacement:
		d.finishReplacement(command.FinishReplacement)
	case *pb.MetaCommand_ChangeHold:
		return d.changeHold(command.ChangeHold)
	case *pb.MetaCommand_ChangeAdministration:
		return d.changeAdministration(command.ChangeAdministration)
	case *pb.MetaCommand_SetHold:
		return d.setHold(command.SetHold)
	case *pb.MetaCommand_DeleteHold:
		d.deleteHold(command.DeleteHold)
	case *pb.MetaCommand_RaiseReadSafePoint:
		d.raiseReadSafePoint(command.RaiseReadSafePoint)
		d.discardOutcomes(command.RaiseReadSafePoint) // A restore loads no outcomes.
	case *pb.MetaCommand_SetFirstRange:
		d.FirstRange = cmp.Or(d.FirstRange, command.SetFirstRange)
	case *pb.MetaCommand_UpdateFences:
		return d.updateFences(command.UpdateFences)
	case *pb.MetaCommand_DeclareNodeLost:
		return d.declareNodeLost(command.DeclareNodeLost)
	case *pb.MetaCommand_RaiseClusterVersion:
		d.raiseClusterVersion(command.RaiseClusterVersion)
	case *pb.MetaCommand_RecordRecovery:
		return d.recordRecovery(command.RecordRecovery)
	case *pb.MetaCommand_ReportBackup:
		return d.recordBackup(command.ReportBackup)
	case *pb.MetaCommand_ReportRestore:
		d.recordRestore(command.ReportRestore)
	case *pb.MetaCommand_RecordLineage:
		return d.recordLineage(command.RecordLineage)
	case *pb.MetaCommand_Barrier:
	case *pb.MetaCommand_SetWitnesses:
		d.Witnesses = command.SetWitnesses
	case *pb.MetaCommand_SetLayout:
		d.Layout = command.SetLayout
	default:
		return kv.NewError(pb.Code_CODE_INTERNAL, "meta command has the unknown type %T", command)
	}
	return nil
}

func (d Draft) applyTick(tick *pb.MetaTick) {
	uptimeMs := max(d.UptimeMs, tick.GetSample().GetUptimeMs())
	if tick.PausesRetention {
		d.pauseRetention(uptimeMs - d.UptimeMs)
	}
	if tick.PausesHolds {
		d.pauseHolds(uptimeMs - d.UptimeMs)
	}
	d.UptimeMs = uptimeMs
	d.DownStores = tick.DownStores
	d.RetentionFloorExpiryUptimeMs = max(d.RetentionFloorExpiryUptimeMs, tick.RetentionFloorExpiryUptimeMs)
	d.IsFirstRangeReported = d.IsFirstRangeReported || tick.IsFirstRangeReported
	d.recordTermLeader(tick.LeaderNonce)
	d.raisePositions(tick.Positions)
	d.clearReturnedNodes()
	d.advanceSafePoints(tick)
}

func (d Draft) raisePositions(positions []*pb.LogPosition) {
	d.Positions = slices.Clone(d.Positions)
	for _, position := range positions {
		if index, found := findPosition(d.Positions, position.NodeId); !found {
			d.Positions = slices.Insert(d.Positions, index, position)
		} else if IsPositionAhead(position, d.Positions[index]) {
			d.Positions[index] = position
		}
	}
}

// IsPositionAhead reports whether a is later than b in the log of one node. Either may be nil.
func IsPositionAhead(a, b *pb.LogPosition) bool {
	return cmp.Or(
		cmp.Compare(a.GetIncarnation(), b.GetIncarnation()),
		cmp.Compare(a.GetSequence(), b.GetSequence()),
	) > 0
}

func findPosition(positions []*pb.LogPosition, nodeID kv.NodeID) (int, bool) {
	return slices.BinarySearchFunc(positions, nodeID, func(position *pb.LogPosition, nodeID kv.NodeID) int {
		return cmp.Compare(position.NodeId, nodeID)
	})
}
