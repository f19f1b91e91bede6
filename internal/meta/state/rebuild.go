package state

import (
	"cmp"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// A rebuilt group starts at the term metaEpoch << epochTermShift, above every term of an earlier group, and at rebuiltIndex.
	epochTermShift = 40
	rebuiltIndex   = 10
	// unprovenRangeIDMargin exceeds the range ids that a group can have issued after the last summary that has survived.
	unprovenRangeIDMargin = 1 << 24
	// absentStoreSilenceMs makes a store that has not responded to the recovery count as down from the start.
	absentStoreSilenceMs = 3000
)

// Remains is what has survived of a meta group that has lost its majority.
type Remains struct {
	ClusterID uint64
	Members   []*pb.InspectMemberResponse
	Stores    []*pb.InspectStoreResponse // Each has a node id.
}

// Rebuild is the first state of a recovered meta group, and the evidence for it.
type Rebuild struct {
	State // It has no membership until AddFounder.

	Source  *pb.InspectMemberResponse // The member with the newest state, or nil.
	Summary *pb.MetaSummary           // The newest one of the stores, or nil.
	// IsProven means that the stores include a read quorum of the committees of Summary, which therefore covers every acknowledged
	// entry. Otherwise MissingWitnessIDs may have a later one.
	IsProven          bool
	MissingWitnessIDs []kv.NodeID
	FinalizesUpgrade  bool // No node had the features active that this recovery needs.
}

// GetMetaEpoch returns the highest meta epoch that a node has seen.
func (r Remains) GetMetaEpoch() (metaEpoch uint32) {
	for _, member := range r.Members {
		metaEpoch = max(metaEpoch, member.State.GetGenesis().GetMetaEpoch())
	}
	for _, store := range r.Stores {
		metaEpoch = max(metaEpoch, store.Epochs.GetMetaEpoch())
	}
	return metaEpoch
}

// findSource returns the member with the newest state, or nil.
func (r Remains) findSource() (source *pb.InspectMemberResponse) {
	for _, member := range r.Members {
		if member.State.GetAppliedIndex() > 0 && (source == nil || kv.CompareEntries(getEntry(member.State), getEntry(source.State)) > 0) {
			source = member
		}
	}
	return source
}

// mergeMembers adds to d, the source's state, what the other members of its group have and it lacks. The source has the latest term, but
// members on old disks may have written that in a second history.
func (r Remains) mergeMembers(d Draft) {
	for _, member := range r.Members {
		if member.State.GetAppliedIndex() == 0 || member.State.GetGenesis().GetMetaEpoch() != d.GetGenesis().GetMetaEpoch() {
			continue
		}
		discarded := State{member.State}.ExtractDiscardedState(d.State)
		discarded.ClusterVersion = nil // It may be uncommitted, and restoreGenesis takes that of the stores.
		if len(discarded.Holds) > 0 || len(d.ListLostChanges(discarded)) > 0 {
			d.mergeDiscardedState(discarded)
		}
	}
}

// HasWitnessedEntry reports whether the source has applied the entry of the summary, which the witnesses prove to be the last.
func (r *Rebuild) HasWitnessedEntry() bool {
	source, entry := State{r.Source.GetState()}, r.Summary.GetEntry()
	return r.IsProven && source.GetAppliedTerm() == entry.Term && source.AppliedIndex >= entry.Index &&
		source.GetLeaderNonce(entry.Term) == entry.LeaderNonce
}

func getEntry(state *pb.MetaState) *pb.EntryId {
	return &pb.EntryId{Term: state.GetAppliedTerm(), Index: state.GetAppliedIndex()}
}

// findSummary returns the newest summary, or nil. isLatest is false if a store has witnessed a later entry without a summary.
func (r Remains) findSummary() (newest *pb.MetaSummary, isLatest bool) {
	var lastEntry *pb.EntryId
	for _, store := range r.Stores {
		lastEntry = slices.MaxFunc([]*pb.EntryId{lastEntry, store.WitnessRecord.GetWitnessedEntry()}, kv.CompareEntries)
		summary := &pb.MetaSummary{}
		if summary.UnmarshalVT(store.WitnessRecord.GetMetaSummary()) == nil && kv.CompareEntries(summary.Entry, newest.GetEntry()) > 0 {
			newest = summary
		}
	}
	if newest == nil || kv.CompareEntries(newest.Entry, lastEntry) != 0 {
		return newest, false
	}
	newest.Entry = lastEntry // Only that has the leader's nonce.
	return newest, true
}

// RebuildState merges the remains into the first state of the group metaEpoch, whose oracle starts above minTimestamp. It returns
// nil if neither a state nor a summary has survived.
func (r Remains) RebuildState(metaEpoch uint32, minTimestamp kv.Timestamp) *Rebuild {
	rebuild := &Rebuild{Source: r.findSource()}
	summary, isLatest := r.findSummary()
	if rebuild.Summary = summary; rebuild.Source == nil && summary == nil {
		return nil
	}
	d := Draft{State{cmp.Or(rebuild.Source.GetState().CloneVT(), &pb.MetaState{})}}
	r.mergeMembers(d)
	settings := d.GetSettings()
	isSummaryNewer := kv.CompareEntries(summary.GetEntry(), getEntry(d.MetaState)) > 0
	if isSummaryNewer {
		// A lost store may have returned since, unless it is fenced. It may then have the only copy of a commit or of the last summary.
		d.LostNodeIds = slices.DeleteFunc(d.LostNodeIds, func(nodeID kv.NodeID) bool { return !d.GetNode(nodeID).GetIsFenced() })
	}
	r.restoreNodes(d, summary)
	if summary != nil {
		d.Witnesses = summary.Witnesses
		for _, nodeID := range summary.ExcusedNodeIds {
			d.addLostNode(nodeID)
		}
		hasAnswered := func(nodeID kv.NodeID) bool { return r.findStore(nodeID) != nil }
		rebuild.MissingWitnessIDs = d.ListUnconfirmingWitnesses(nil, hasAnswered, hasAnswered)
		rebuild.IsProven = isLatest && len(d.ListWitnesses()) > 0 && rebuild.MissingWitnessIDs == nil
		// A member's later entries may be from a history that began on old disks, and that no store has witnessed.
		if rebuild.IsProven || isSummaryNewer {
			settings = summary.Settings
		}
		d.mergeSummary(summary)
	}
	r.restoreGenesis(d, metaEpoch, settings)
	// Version 1 would ignore the epochs, and version 2 the reserved ids.
	rebuild.FinalizesUpgrade = !d.IsActive(version.MajorityRecovery) || !rebuild.IsProven && !d.IsActive(version.ReservedNodeIDs)
	if rebuild.FinalizesUpgrade {
		d.raiseClusterVersion(version.NewPair(version.Latest).Encode())
	}
	if isSummaryNewer && d.IsActive(version.UnreportedBackups) {
		d.recordUnreportedJobs(summary.BackupJobs)
	}
	d.OracleBound = max(d.OracleBound, minTimestamp)
	if !rebuild.IsProven {
		d.NextRangeId += unprovenRangeIDMargin
		d.reserveNodeIDs()
		committee := d.SelectCommittee(r.listUsableStores(d.State), func(kv.NodeID) bool { return true })
		d.Witnesses = &pb.WitnessSets{NodeIds: committee.NodeIDs, Quorum: committee.Quorum}
	}
	rebuild.State = d.State
	return rebuild
}

func (r Remains) findStore(nodeID kv.NodeID) *pb.InspectStoreResponse {
	if index := slices.IndexFunc(r.Stores, func(store *pb.InspectStoreResponse) bool { return store.Store.NodeId == nodeID }); index >= 0 {
		return r.Stores[index]
	}
	return nil
}

func (r Remains) listUsableStores(rebuilt State) (nodeIDs []kv.NodeID) {
	for _, store := range r.Stores {
		if node := rebuilt.GetNode(store.Store.NodeId); !node.IsFenced && node.Phase != pb.NodePhase_NODE_PHASE_REMOVED {
			nodeIDs = append(nodeIDs, node.NodeId)
		}
	}
	return nodeIDs
}

// restoreNodes gives every issued id a record. The former meta members are removed. An id of which nothing else is known becomes a
// replaced store, which its directory can reinstate until no range includes it.
func (r Remains) restoreNodes(d Draft, summary *pb.MetaSummary) {
	getNode := func(nodeID kv.NodeID) *pb.NodeRecord {
		for kv.NodeID(len(d.Nodes)) < nodeID {
			d.Nodes = append(d.Nodes, newUnknownNode(kv.NodeID(len(d.Nodes)+1), summary))
		}
		return cmp.Or(d.GetNode(nodeID), &pb.NodeRecord{})
	}
	getNode(summary.GetNodeCount())
	for _, store := range r.Stores {
		d.restoreReservedStore(store.Store.NodeId)
	}
	for _, member := range r.Members {
		for _, nodeID := range append(slices.Clip(member.FormerNodeIds), member.Member.GetNodeId()) {
			node := getNode(nodeID)
			node.IsMeta, node.Address = true, member.Member.GetAddress()
		}
	}
	for _, store := range r.Stores {
		for _, position := range store.WitnessRecord.GetPositions() {
			getNode(position.NodeId).IsMeta = true
		}
		for _, nodeID := range store.FormerNodeIds {
			getNode(nodeID)
			d.addLostNode(nodeID)
		}
		node := getNode(store.Store.NodeId)
		if node.RegistrationToken == 0 {
			node.RegistrationToken, node.Phase = store.Store.RegistrationToken, pb.NodePhase_NODE_PHASE_ACTIVE
		}
		node.Address, node.HttpAddress, node.Zone = store.Store.Address, store.Store.HttpAddress, store.Store.Zone
	}
	for _, nodeID := range summary.GetFencedNodeIds() {
		getNode(nodeID)
		d.fenceStore(nodeID)
	}
	d.UptimeMs, d.DownStores = max(d.UptimeMs, absentStoreSilenceMs), nil
	for _, node := range d.Nodes {
		hasAddress := func(store *pb.InspectStoreResponse) bool { return store.Store.Address == node.Address }
		switch {
		case node.IsMeta:
			node.Phase, node.IsReserved = pb.NodePhase_NODE_PHASE_REMOVED, false
		case node.Phase != pb.NodePhase_NODE_PHASE_REMOVED && r.findStore(node.NodeId) == nil:
			if slices.ContainsFunc(r.Stores, hasAddress) {
				node.Phase = pb.NodePhase_NODE_PHASE_REPLACED
			}
			d.DownStores = append(d.DownStores, &pb.DownStore{NodeId: node.NodeId, LastHeartbeatUptimeMs: d.UptimeMs - absentStoreSilenceMs})
		}
	}
}

// mergeSummary raises the values that must not decrease, and deletes the holds that the safe point has passed.
func (d Draft) mergeSummary(summary *pb.MetaSummary) {
	d.OracleBound, d.NextRangeId = max(d.OracleBound, summary.OracleBound), max(d.NextRangeId, summary.NextRangeId)
	d.FirstOracleBound = cmp.Or(summary.FirstOracleBound, d.FirstOracleBound)
	d.raiseReadSafePoint(summary.ReadSafePoint)
	d.GcSafePoint = max(d.GcSafePoint, summary.GcSafePoint)
	d.OutcomeSafePoint, d.OutcomeGcSafePoint = max(d.OutcomeSafePoint, summary.OutcomeSafePoint), max(d.OutcomeGcSafePoint, summary.OutcomeGcSafePoint)
	d.raiseStoreEpoch(summary.Epochs)
	d.mergeLineage(summary.Lineage)
}

func (d Draft) raiseStoreEpoch(epochs *pb.RecoveryEpochs) {
	fenceTS := max(epochs.GetFenceTs(), d.RangeRecovery.GetFenceTs())
	if epochs.GetStoreEpoch() > d.RangeRecovery.GetStoreEpoch() {
		d.RangeRecovery = &pb.RangeRecovery{StoreEpoch: epochs.StoreEpoch}
		if epochs.FirstUnreportedEpoch != 0 {
			d.RangeRecovery.UnreportedBounds = &pb.RecoveryBounds{FirstEpoch: epochs.FirstUnreportedEpoch}
		}
	}
	if fenceTS > d.RangeRecovery.GetFenceTs() {
		d.RangeRecovery = d.RangeRecovery.CloneVT()
		d.RangeRecovery.FenceTs = fenceTS
	}
}

// restoreGenesis makes d the first state of the group metaEpoch.
func (r Remains) restoreGenesis(d Draft, metaEpoch uint32, settings *pb.ClusterSettings) {
	clusterVersion := d.GetVersion()
	for _, store := range r.Stores {
		clusterVersion = clusterVersion.Merge(version.DecodePair(store.ClusterVersion))
		d.raiseStoreEpoch(store.Epochs)
	}
	d.ClusterVersion = clusterVersion.Encode()
	d.Genesis = &pb.Genesis{ClusterId: r.ClusterID, Settings: settings, MetaEpoch: metaEpoch, ClusterVersion: uint32(clusterVersion.Active)}
	if d.Administration != nil {
		d.Administration.Settings = settings
	}
	d.AppliedTerm, d.AppliedIndex, d.Membership = uint64(metaEpoch)<<epochTermShift, rebuiltIndex, nil
	// A store may have lifted a fence since the source recorded it. Without fences, restarted stores ask each other.
	d.FenceRecords = nil
	d.FirstRange, d.IsFirstRangeReported = &pb.RangeDescriptor{RangeId: FirstRangeID}, true
}

// AddFounder returns s with a new id for founder, which is its only voter.
func (s State) AddFounder(founder *pb.NodeRecord) State {
	d, founder := s.NewDraft(s.AppliedIndex, s.AppliedTerm), founder.CloneVT()
	founder.NodeId = kv.NodeID(len(s.Nodes) + 1)
	d.Nodes, d.Membership = append(slices.Clip(d.Nodes), founder), kv.NewMembership(founder.NodeId)
	return d.State
}

// AddIncident returns s with recorded in its log.
func (s State) AddIncident(recorded *pb.Incident) State {
	d := s.NewDraft(s.AppliedIndex, s.AppliedTerm)
	d.recordIncident(&pb.IncidentReport{Incident: recorded})
	return d.State
}
