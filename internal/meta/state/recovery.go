package state

import (
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// maxSummarizedFenceCount keeps a summary within kv.MaxMetaSummarySize.
const maxSummarizedFenceCount = 64

// GetEpochs returns nil before the first recovery.
func (s State) GetEpochs() *pb.RecoveryEpochs {
	last := s.GetRangeRecovery()
	epochs := &pb.RecoveryEpochs{
		StoreEpoch: last.GetStoreEpoch(), MetaEpoch: s.GetGenesis().GetMetaEpoch(), FenceTs: last.GetFenceTs(),
		FirstUnreportedEpoch: last.GetUnreportedBounds().GetFirstEpoch(),
	}
	if epochs.StoreEpoch == 0 && epochs.MetaEpoch == 0 {
		return nil
	}
	return epochs
}

// IsRecoveryRecorded reports whether the plan of request is the last one.
func (s State) IsRecoveryRecorded(request *pb.RecordRecoveryRequest) bool {
	return s.RangeRecovery != nil && s.RangeRecovery.StoreEpoch == request.StoreEpoch && s.RangeRecovery.PlanDigest == request.PlanDigest
}

func (d Draft) recordRecovery(request *pb.RecordRecoveryRequest) error {
	if d.IsRecoveryRecorded(request) {
		d.RangeRecovery = d.RangeRecovery.CloneVT()
		if request.UnreportedBounds == nil {
			d.RangeRecovery.UnreportedBounds = nil
			d.amendIncident(request.Incident)
		} else if d.RangeRecovery.UnreportedBounds != nil {
			d.RangeRecovery.FenceTs = max(d.RangeRecovery.FenceTs, request.FenceTs)
		}
		return nil
	}
	if epoch := d.GetEpochs().GetStoreEpoch(); request.StoreEpoch != epoch+1 {
		return kv.NewError(pb.Code_CODE_CONDITION_FAILED, "the plan has epoch=%d, but another recovery has reached epoch=%d", request.StoreEpoch, epoch)
	}
	for _, nodeID := range request.LostNodeIds {
		if err := d.CheckStoreID(nodeID); err != nil {
			return err
		}
		if !IsRetired(d.GetNode(nodeID)) && d.FindDownStore(nodeID) == nil {
			return kv.NewError(pb.Code_CODE_UNAVAILABLE, "store %d is not lost: it sent heartbeats to meta until the last tick", nodeID)
		}
	}
	for _, nodeID := range request.LostNodeIds {
		d.fenceStore(nodeID)
	}
	d.endReservations()
	d.NextRangeId = max(d.NextRangeId, request.FirstRangeId+uint64(request.RangeCount))
	d.RangeRecovery = &pb.RangeRecovery{
		StoreEpoch: request.StoreEpoch, PlanDigest: request.PlanDigest, FirstRangeId: request.FirstRangeId, UnreportedBounds: request.UnreportedBounds,
		FenceTs: d.RangeRecovery.GetFenceTs(),
	}
	d.IsFirstRangeReported = true // No store may create that range again.
	d.recordIncident(&pb.IncidentReport{Incident: request.Incident})
	return nil
}

// fenceStore makes nodeID a replaced, lost store that no registration reinstates.
func (d Draft) fenceStore(nodeID kv.NodeID) {
	node := d.GetNode(nodeID).CloneVT()
	node.IsFenced, node.Phase = true, max(node.Phase, pb.NodePhase_NODE_PHASE_REPLACED)
	d.replaceNode(node)
	d.addLostNode(nodeID)
}

// amendIncident replaces the summary of the incident with the fingerprint of amended, if the log has it.
func (d Draft) amendIncident(amended *pb.Incident) {
	index := slices.IndexFunc(d.Incidents, func(recorded *pb.Incident) bool { return recorded.Fingerprint == amended.Fingerprint })
	if index >= 0 {
		d.Incidents = slices.Clone(d.Incidents)
		d.Incidents[index] = d.Incidents[index].CloneVT()
		d.Incidents[index].Summary = amended.Summary
	}
}

// Summarize returns the values from which a recovery can rebuild meta.
func (s State) Summarize() *pb.MetaSummary {
	summary := &pb.MetaSummary{
		Entry: &pb.EntryId{Term: s.AppliedTerm, Index: s.AppliedIndex}, OracleBound: s.OracleBound, FirstOracleBound: s.FirstOracleBound,
		NextRangeId: s.NextRangeId, NodeCount: uint32(len(s.Nodes)), Witnesses: s.Witnesses, Settings: s.GetSettings(),
		ReadSafePoint: s.ReadSafePoint, GcSafePoint: s.GcSafePoint, OutcomeSafePoint: s.OutcomeSafePoint,
		OutcomeGcSafePoint: s.OutcomeGcSafePoint, Epochs: s.GetEpochs(), HoldCount: uint32(len(s.Holds)), Lineage: s.Lineage,
		ReservedNodeIdBounds: s.listReservedBounds(), BackupJobs: s.countBackupJobs(),
	}
	activeIDs := s.ListWitnesses()
	summary.ExcusedNodeIds = slices.DeleteFunc(slices.Concat(s.Witnesses.GetNodeIds(), s.Witnesses.GetNextNodeIds()),
		func(nodeID kv.NodeID) bool { return slices.Contains(activeIDs, nodeID) })
	for _, node := range slices.Backward(s.Nodes) {
		if node.IsFenced && len(summary.FencedNodeIds) < maxSummarizedFenceCount {
			summary.FencedNodeIds = append(summary.FencedNodeIds, node.NodeId)
		}
	}
	return summary
}

// EncodeSummary returns nil before the cluster is finalized, and while it has the large committee of the previous release.
func (s State) EncodeSummary() []byte {
	if !s.IsActive(version.MajorityRecovery) {
		return nil
	}
	encoded, err := s.Summarize().MarshalVT()
	if err != nil || len(encoded) > kv.MaxMetaSummarySize {
		return nil
	}
	return encoded
}
