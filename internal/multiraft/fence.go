package multiraft

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A fence spares a restarted node the wait for a peer. A node fences a peer that is silent: it stops all Raft messages
// between the two, and then records both log positions outside its own disk, through Config.UpdateFences. A disk that
// has reached its recorded position has lost no message that passed between the two. A leader also commits entries before
// it syncs them, so a fence lists where those end, and the ends become vote floors of the restarted leader.
//
// Invariants:
//  1. No Raft message passes between two nodes while the record of either has a fence against the other.
//  2. A peer that was required at a start stays pending in the record, and so required, until its comparison has ended.
//  3. A fence spares its owner the wait only once the recorded position covers it. While the owner's disk hangs, the record lists the
//     fenced peer as pending, so that the fence spares only that peer.
//
// Timeouts only decide when to fence.

const (
	// maxFenceSilence keeps a node from adding fences that it could neither record nor lift.
	maxFenceSilence = 400 * time.Millisecond
	// fenceRefreshInterval is the period of the checks for lost peers and for newly committed ends.
	fenceRefreshInterval = 300 * time.Millisecond
	// fenceCallTimeout covers two rounds of meta's witnesses on disks that are not yet slow.
	fenceCallTimeout = 3 * time.Second
	// slowFenceCallTimeout applies after a timeout, unless the node is cut off from meta and must try a relay.
	slowFenceCallTimeout = 15 * time.Second
	finalFenceTimeout    = 500 * time.Millisecond
)

var errSyncAbandoned = errors.New("the wait for a sync was abandoned")

// fencer maintains the node's FenceRecord.
type fencer struct {
	host                  *Host
	wakeup                chan struct{}
	response              atomic.Pointer[pb.UpdateFencesResponse] // The last one.
	startRecord           atomic.Pointer[pb.FenceRecord]          // The one that loadRecord has read, or nil.
	downNodeIDs           atomic.Pointer[[]kv.NodeID]
	isStopping, isStopped atomic.Bool
	needsPosition         atomic.Bool   // The next update is sent even if the record is unchanged.
	areVotersRecorded     atomic.Bool   // Set once, by loadRecord. See hasBegunWithRecordedVoters.
	recordedSequence      atomic.Uint64 // Of the position in the last update that was applied.

	// Only Start and then runUpdates use the remaining fields.
	fences      map[kv.NodeID]*pb.PeerFence // For the next update. The values are immutable.
	saved       *pb.FenceRecord             // Without its version. Nil while the outcome of an update is unknown.
	needsSync   bool                        // The next update relies on records that the log may not have synced.
	hasTimedOut bool                        // The last update exceeded its timeout.
	refreshTime time.Time
	routineTime time.Time // When the work for unmonitored peers was last done. See getRoutineDelay.
}

func newFencer(h *Host) *fencer {
	if h.config.UpdateFences == nil {
		return nil
	}
	return &fencer{host: h, wakeup: make(chan struct{}, 1), fences: map[kv.NodeID]*pb.PeerFence{}}
}

// loadRecord restores the fences, compares the disk with the recorded positions, and returns what the records say of
// each peer.
func (f *fencer) loadRecord(ctx context.Context) (map[kv.NodeID]peerResult, error) {
	h := f.host
	response, err := h.config.UpdateFences(ctx, &pb.UpdateFencesRequest{NodeId: h.config.NodeID})
	if err != nil {
		return nil, err
	}
	f.storeResponse(response)
	f.downNodeIDs.Store(&response.DownNodeIds)
	f.areVotersRecorded.Store(hasBegunWithRecordedVoters(response))
	for _, fence := range response.Record.GetFences() {
		f.fences[fence.NodeId] = fence
		h.getPeer(fence.NodeId).isFenced.Store(true)
	}
	peers, isLogComplete := map[kv.NodeID]peerResult{}, h.applyStopRecord(response.Record)
	localEnds := indexLogEnds(h.listLogEnds())
	for index, other := range slices.Concat(response.Peers, response.LostPeers) {
		if err := h.CheckPosition(other.Fence.GetPeerPosition()); err != nil {
			return nil, err
		}
		result := peerResult{isRequired: true}
		switch isPending := slices.Contains(response.Record.GetPendingNodeIds(), other.NodeId); {
		case isPending && !slices.Contains(response.Record.GetFloorNodeIds(), other.NodeId):
		case !isPending && (isLogComplete || f.fences[other.NodeId] != nil):
			result.isRequired = false
		case other.Fence != nil:
			result.isRequired, result.floors = false, h.listUnreachedEnds(indexLogEnds(other.Fence.UncommittedEnds))
			// A leader has synced its vote, so the node has led no group of which it has no log.
			maps.DeleteFunc(result.floors, func(groupID uint64, _ *pb.RaftLogEnd) bool { return localEnds[groupID] == nil })
			result.hasFencedEnds = len(result.floors) > 0
		}
		if isLost := index >= len(response.Peers); isLost {
			result = peerResult{isSkipped: true, needsSubstitutes: result.isRequired}
		}
		result.wasLostBeforeRestart = slices.Contains(response.Record.GetLostRequiredNodeIds(), other.NodeId)
		if h.openedPosition.Incarnation != 0 || response.Record.GetVersion() != 0 {
			peers[other.NodeId] = result
		}
	}
	if err := h.CheckPosition(response.RecordedPosition); err != nil {
		return nil, err
	}
	f.startRecord.Store(response.Record)
	return peers, f.recordPeersLostBeforeStart(isLogComplete)
}

func (f *fencer) isPeerLost(nodeID kv.NodeID) bool {
	return !slices.ContainsFunc(f.response.Load().Peers, func(other *pb.StorePeer) bool { return other.NodeId == nodeID })
}

// SetDownPeers names the nodes that are known to be down, which the node fences even if it does not monitor them. It
// requires Config.UpdateFences.
func (h *Host) SetDownPeers(nodeIDs []kv.NodeID) { h.fencer.downNodeIDs.Store(&nodeIDs) }

// FenceAllPeers ends the node's part in Raft before a graceful stop, so that neither it nor its peers wait for each
// other after a restart. It requires Config.UpdateFences, and gives up after finalFenceTimeout.
func (h *Host) FenceAllPeers() {
	ctx, cancel := context.WithTimeout(h.ctx, finalFenceTimeout)
	defer cancel()
	h.fencer.isStopping.Store(true)
	syncutil.SendSignal(h.fencer.wakeup)
	_ = h.pollUntil(ctx, pollInterval, func() (bool, error) { return h.fencer.isStopped.Load(), nil })
}

// recordFencedFrame requests that the fence against p be lifted.
func (p *peer) recordFencedFrame() {
	if !p.hasFrameSinceFence.Swap(true) {
		syncutil.SendSignal(p.host.fencer.wakeup)
	}
}

func (f *fencer) runUpdates() {
	for h := f.host; ; {
		isStopping := f.isStopping.Load()
		if f.updateRecord(isStopping) == nil && isStopping && !f.needsSync {
			if len(f.selectFences(true, true)) > 0 { // The response has named a new store.
				continue
			}
			f.isStopped.Store(true)
			return
		}
		select {
		case <-f.wakeup:
		case <-time.After(tickInterval):
		case <-h.ctx.Done():
			return
		}
	}
}

// updateRecord makes one attempt to bring the record up to date.
func (f *fencer) updateRecord(isStopping bool) error {
	h := f.host
	isRefreshDue := time.Since(f.refreshTime) >= fenceRefreshInterval
	if isRefreshDue {
		f.refreshTime = time.Now()
		if err := f.dropCommittedEnds(); err != nil {
			return err
		}
	}
	isRoutineDue := isStopping || time.Since(f.routineTime) >= getRoutineDelay(len(f.response.Load().Peers))
	if isRoutineDue && isRefreshDue {
		f.routineTime = time.Now()
	}
	if err := f.addFences(f.selectFences(isStopping, isRoutineDue)); err != nil {
		return err
	}
	timeout := fenceCallTimeout
	if f.hasTimedOut && h.canRecordFences() {
		timeout = slowFenceCallTimeout
	}
	ctx, cancel := context.WithTimeout(h.ctx, timeout)
	defer cancel()
	defer func() { f.hasTimedOut = ctx.Err() != nil }()
	if err := f.saveRecord(ctx, isRoutineDue); err != nil || !isRefreshDue || !isRoutineDue || len(h.ListPendingPeers()) == 0 {
		return err
	}
	response, err := h.config.UpdateFences(ctx, &pb.UpdateFencesRequest{NodeId: h.config.NodeID})
	if err != nil {
		return err
	}
	if f.storeResponse(response); response.Record != nil {
		return nil
	}
	f.saved, f.needsSync = nil, true // A recovery of meta has deleted the record, which must list the pending peers.
	return f.saveRecord(ctx, true)
}

// selectFences deletes the fences that the next update lifts, and returns the peers that need a new one.
func (f *fencer) selectFences(isStopping, isRoutineDue bool) (selected []*peer) {
	h, downNodeIDs := f.host, *f.downNodeIDs.Load()
	for _, nodeID := range downNodeIDs {
		if nodeID != h.config.NodeID {
			h.getPeer(nodeID)
		}
	}
	isListed := map[kv.NodeID]bool{}
	if isStopping { // Any store may become a voter beside this one, and crash before it has fenced it.
		for _, other := range f.response.Load().Peers {
			isListed[h.getPeer(other.NodeId).nodeID] = true
		}
	}
	isRecovered := h.isRecovered.Load() // Until then, the node does not know its peers.
	canRecord := h.canRecordFences()
	for _, p := range h.listPeers() {
		isMonitored, isDown := p.isMonitored(), slices.Contains(downNodeIDs, p.nodeID)
		isAbsent := p.silentTicks.Load() >= unreachableTicks && p.progress.receivingTicks.Load() == 0 || isDown && !isMonitored && isRoutineDue
		switch hasFence := f.fences[p.nodeID] != nil; {
		case hasFence && !isStopping && (p.hasFrameSinceFence.Load() || isRecovered && !isMonitored && !isDown && isRoutineDue):
			delete(f.fences, p.nodeID)
		case !hasFence && isRecovered && (isAbsent && canRecord || isStopping && isMonitored || isListed[p.nodeID]):
			selected = append(selected, p)
		}
	}
	return selected
}

// addFences stops the Raft messages to and from peers, and then collects what the node knows of their logs.
func (f *fencer) addFences(peers []*peer) error {
	if len(peers) == 0 {
		return nil
	}
	for _, p := range peers {
		p.hasFrameSinceFence.Store(false)
		p.isFenced.Store(true)
		fence := &pb.PeerFence{NodeId: p.nodeID, PeerPosition: p.getPosition()}
		if fence.PeerPosition == nil {
			fence.PeerPosition = f.host.peerCheck.state.Load().peers[p.nodeID].position
		}
		f.fences[p.nodeID], f.needsSync = fence, true
	}
	return f.host.visitGroups(func(g *Group) {
		g.handleReady()
		index := min(g.followedIndex, g.lastIndex)
		term, _ := g.log.Term(index)
		if g.hasLostEntries() {
			term, index = g.detachedLog.GetEnd()
		}
		end := &pb.RaftLogEnd{GroupId: g.id, ReplicaId: g.replicaID, Term: term, Index: index}
		if isLargeMembership(g.membership) { // The peer's disk may have lost the change that made the group large.
			end.Membership = g.membership
		}
		// With fewer than five voters, every quorum that lacks such a commit includes its leader.
		isForEveryPeer := g.followedNodeID == 0 || g.hasLostEntries() || isLargeMembership(g.membership)
		for _, p := range peers {
			if fence := f.fences[p.nodeID]; (isForEveryPeer || p.nodeID == g.followedNodeID) && g.isEndAtRisk(end, p.nodeID) {
				fence.UncommittedEnds = append(fence.UncommittedEnds, end)
			}
		}
	})
}

// isEndAtRisk reports whether the vote of nodeID could discard the entries up to end.
// It cannot once a later leader has committed or replaced them.
func (g *Group) isEndAtRisk(end *pb.RaftLogEnd, nodeID kv.NodeID) bool {
	commitTerm, _ := g.log.Term(g.commit)
	return end.Term != 0 && end.Term >= commitTerm &&
		(g.membership == nil || g.isRestoring.Load() || kv.FindReplica(g.membership, nodeID) != 0)
}

// dropCommittedEnds removes from each fence the ends that are no longer at risk.
func (f *fencer) dropCommittedEnds() error {
	for nodeID, fence := range f.fences {
		if len(fence.UncommittedEnds) == 0 {
			continue
		}
		ends := indexLogEnds(fence.UncommittedEnds)
		isUncommitted := map[uint64]bool{}
		if err := f.host.visitGroups(func(g *Group) {
			if end := ends[g.id]; end != nil {
				isUncommitted[g.id] = g.isEndAtRisk(end, nodeID)
			}
		}); err != nil {
			return err
		}
		fence = fence.CloneVT()
		fence.UncommittedEnds = slices.DeleteFunc(fence.UncommittedEnds,
			func(end *pb.RaftLogEnd) bool { return !isUncommitted[end.GroupId] })
		f.fences[nodeID] = fence
	}
	return nil
}

// saveRecord writes the record if it has changed, and then resumes the messages to the peers that it does not fence.
// The version keeps a delayed update, of this process or an earlier one, from replacing it.
func (f *fencer) saveRecord(ctx context.Context, isRoutineDue bool) error {
	h := f.host
	state := h.peerCheck.state.Load()
	mayExtend := h.mayExtendFenceRecord()
	if f.needsPosition.Swap(false) {
		f.saved = nil
	}
	record := &pb.FenceRecord{NodeId: h.config.NodeID, PendingNodeIds: state.pendingNodeIDs, AreVotersRecorded: h.areVotersRecorded()}
	record.FloorNodeIds = slices.DeleteFunc(slices.Clone(state.pendingNodeIDs),
		func(nodeID kv.NodeID) bool { return state.peers[nodeID].isRequired })
	if mayExtend {
		record.LostRequiredNodeIds = state.lostRequiredNodeIDs
	}
	if lostIDs := h.listPendingLostPeers(state, mayExtend); len(lostIDs) > 0 {
		record.PendingNodeIds = slices.Compact(slices.Sorted(slices.Values(slices.Concat(state.pendingNodeIDs, lostIDs))))
	}
	for _, nodeID := range slices.Sorted(maps.Keys(f.fences)) {
		record.Fences = append(record.Fences, f.fences[nodeID])
	}
	if f.addCaughtUpGroups(state, record, f.saved) {
		f.needsSync = true
	}
	if !isRoutineDue && f.hasOnlyRoutineChanges(record) {
		record = f.saved
	}
	// The entries that reached a floor must be within the recorded position.
	hasFewerPending := len(record.PendingNodeIds) < len(f.response.Load().Record.GetPendingNodeIds())
	if f.needsSync || hasFewerPending && h.isStarted.Load() {
		// Without the previous record, every fence would count as unsynced.
		err := h.waitForAppendSyncs(func() bool { return h.isStalled.Load() && f.response.Load().Record != nil })
		if f.needsSync = err != nil; errors.Is(err, errSyncAbandoned) {
			record = addUnsyncedPeers(record, f.response.Load().Record)
		} else if err != nil {
			return err
		}
	}
	for !record.EqualVT(f.saved) {
		request := &pb.UpdateFencesRequest{NodeId: record.NodeId, Record: record.CloneVT(), Position: h.GetPosition()}
		f.saved, request.Record.Version = nil, f.response.Load().Record.GetVersion()
		request.Record.WriterNonce = h.getWriterNonce()
		response, err := h.sendFenceUpdate(ctx, request)
		if err != nil {
			return err
		}
		if f.storeResponse(response); response.IsApplied {
			f.saved = record
			f.recordedSequence.Store(request.Position.Sequence)
		}
	}
	for _, p := range h.listPeers() {
		if f.fences[p.nodeID] == nil && p.isFenced.Swap(false) && p.isMonitored() {
			p.sendHeartbeat()
		}
	}
	return nil
}

// addUnsyncedPeers upholds invariant 3. It returns a copy of record that relies on no sync since previous: the pending peers of previous
// stay pending, and the peer of each new fence becomes one whose own fence can replace its answer.
func addUnsyncedPeers(record, previous *pb.FenceRecord) *pb.FenceRecord {
	pendingIDs := slices.Concat(record.PendingNodeIds, previous.PendingNodeIds)
	for _, fence := range record.Fences {
		if !slices.ContainsFunc(previous.Fences, func(saved *pb.PeerFence) bool { return saved.NodeId == fence.NodeId }) {
			pendingIDs = append(pendingIDs, fence.NodeId)
		}
	}
	slices.Sort(pendingIDs)
	needsAnswer := func(r *pb.FenceRecord, nodeID kv.NodeID) bool {
		return slices.Contains(r.PendingNodeIds, nodeID) && !slices.Contains(r.FloorNodeIds, nodeID)
	}
	extended := record.CloneVT()
	extended.CaughtUpGroupIds, extended.FencedAwaitedNodeIds = nil, nil
	extended.PendingNodeIds = slices.Compact(pendingIDs)
	extended.FloorNodeIds = slices.DeleteFunc(slices.Clone(extended.PendingNodeIds),
		func(nodeID kv.NodeID) bool { return needsAnswer(record, nodeID) || needsAnswer(previous, nodeID) })
	return extended
}

func (h *Host) mayExtendFenceRecord() bool {
	return h.config.MayExtendFenceRecord != nil && h.config.MayExtendFenceRecord()
}

// waitForAppendSyncs returns once every entry that was appended before the call is durable, or errSyncAbandoned once isAbandoned, which
// may be nil, holds during the wait for the disk.
func (h *Host) waitForAppendSyncs(isAbandoned func() bool) (err error) {
	for _, l := range h.loops {
		var syncCount uint64
		for range 2 { // A turn requests its sync after its tasks.
			if syncCount, err = callOnLoop(h.ctx, l, func() (uint64, error) { return l.requestedSyncCount, nil }); err != nil {
				return err
			}
		}
		isSynced := func() (bool, error) {
			if l.completedSyncCount.Load() >= syncCount {
				return true, nil
			} else if isAbandoned != nil && isAbandoned() {
				return true, errSyncAbandoned
			}
			return false, nil
		}
		if err := h.pollUntil(h.ctx, time.Millisecond, isSynced); err != nil {
			return err
		}
	}
	return nil
}
