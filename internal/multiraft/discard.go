package multiraft

import (
	"cmp"
	"maps"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A group that must outlive one faulty disk sometimes gives up entries that are uncommitted only if no second disk has lost
// them. No node can verify that, so the application records each such decision. A crash or a leader change needs none: the entries
// that a leader replaces are uncommitted by Raft's own rules.

// DiscardCause is the reason for a Discard.
type DiscardCause int

const (
	// DiscardCorruptEntries means that the local log has lost entries that no other voter has.
	DiscardCorruptEntries DiscardCause = iota
	// DiscardLostPeer means that the node, after its restart, votes without the log of the lost node PeerID.
	DiscardLostPeer
	// DiscardLogConflict means that the leader on PeerID lacks entries that the local replica has committed.
	DiscardLogConflict
)

// Discard describes entries that groups give up, although they may have been committed.
type Discard struct {
	Cause  DiscardCause
	PeerID kv.NodeID          // 0 for DiscardCorruptEntries.
	Groups []DiscardedEntries // Not empty. Ascending by GroupID.
}

// DiscardedEntries is the part of a Discard that concerns one group.
type DiscardedEntries struct {
	GroupID    uint64
	Membership *pb.Membership // Nil if the replica is uninitialized.
	Term       uint64         // Of the last entry that the node knows of.
	FirstIndex uint64
	LastIndex  uint64 // 0 if unknown.
}

func (h *Host) recordDiscard(discard Discard) error {
	if h.config.RecordDiscard == nil || len(discard.Groups) == 0 {
		return nil
	}
	err := h.config.RecordDiscard(discard)
	if err != nil {
		h.logger.Warn("recording a discard of log entries failed", "error", err)
	}
	return err
}

// recordSkippedLog precedes the end of the comparison with p, whose state is result, without p's log. A peer that was drained and
// removed has left no entry behind.
func (p *peer) recordSkippedLog(result peerResult) error {
	h := p.host
	if !h.isDeclaredLost(p.nodeID) {
		return nil
	}
	var unansweredIDs []kv.NodeID
	for nodeID, other := range h.peerCheck.state.Load().peers {
		if other.ends == nil && (other.isRequired || other.isSkipped) {
			unansweredIDs = append(unansweredIDs, nodeID)
		}
	}
	if !result.hasBindingFloors() {
		result.floors = nil
	}
	if result.isAwaited() || result.hasBindingFloors() {
		if err := h.recordForgottenVoter(p.nodeID, h.peerCheck.state.Load().reportedVoters); err != nil {
			return err
		}
	}
	return h.recordLostPeer(p.nodeID, unansweredIDs, nil, result.floors)
}

func (h *Host) isDeclaredLost(nodeID kv.NodeID) bool {
	return h.fencer != nil && slices.ContainsFunc(h.fencer.response.Load().LostPeers, func(lost *pb.StorePeer) bool { return lost.NodeId == nodeID })
}

// recordForgottenVoters precedes the use of reported, the voters in an answer. It is recordForgottenVoter for each peer that was
// required when it was lost.
func (h *Host) recordForgottenVoters(reported map[uint64]*voterSet) error {
	state := h.peerCheck.state.Load()
	if len(state.lostRequiredNodeIDs) == 0 {
		return nil
	}
	newVoters := maps.Clone(reported)
	maps.DeleteFunc(newVoters, func(groupID uint64, _ *voterSet) bool { return state.reportedVoters[groupID] != nil })
	for _, lostID := range state.lostRequiredNodeIDs {
		if h.isDeclaredLost(lostID) {
			if err := h.recordForgottenVoter(lostID, newVoters); err != nil {
				return err
			}
		}
	}
	return nil
}

// recordForgottenVoter is recordLostPeer for the groups in which only reported, and not the disk, lists lostID. It records those in which
// the lost peers are a majority with this node.
func (h *Host) recordForgottenVoter(lostID kv.NodeID, reported map[uint64]*voterSet) error {
	discard, state, localEnds := Discard{Cause: DiscardLostPeer, PeerID: lostID}, h.peerCheck.state.Load(), indexLogEnds(h.listLogEnds())
	for _, groupID := range slices.Sorted(maps.Keys(reported)) {
		voters, lost := reported[groupID], h.getPeer(lostID)
		if local := h.getLeaderlessVoters(groupID); local == nil || local.isSharedWith(lost) || !voters.isSharedWith(lost) {
			continue
		}
		lostMask := state.selectVoters(voters, func(result peerResult) bool { return result.isSkipped && result.ends == nil })
		if end := localEnds[groupID]; voters.hasAnyMajority(voters.selfMask | lostMask | 1<<slices.Index(voters.peers, lost)) {
			discard.Groups = append(discard.Groups,
				DiscardedEntries{GroupID: groupID, Membership: voters.membership, Term: end.GetTerm(), FirstIndex: end.GetIndex() + 1})
		}
	}
	return h.recordDiscard(discard)
}

// recordPeersLostBeforeStart is recordSkippedLog for the lost peers with which loadRecord would otherwise begin a comparison.
func (f *fencer) recordPeersLostBeforeStart(isLogComplete bool) error {
	h, response := f.host, f.response.Load()
	var unansweredIDs []kv.NodeID
	floors := map[kv.NodeID]map[uint64]*pb.RaftLogEnd{}
	for _, lost := range response.LostPeers {
		switch isPending := slices.Contains(response.Record.GetPendingNodeIds(), lost.NodeId); {
		case !isPending && (isLogComplete || f.fences[lost.NodeId] != nil):
		case lost.Fence != nil:
			floors[lost.NodeId] = indexLogEnds(lost.Fence.UncommittedEnds)
		default:
			unansweredIDs = append(unansweredIDs, lost.NodeId)
		}
	}
	// A peer that has fenced this node has outlived it, and has recorded a position that its disk must reach. That proves nothing if
	// both had restarted before, and were still waiting for the lost peer.
	var verifiedIDs []kv.NodeID
	for _, other := range response.Peers {
		if other.Fence.GetPeerPosition() != nil && len(response.Record.GetPendingNodeIds()) == 0 {
			verifiedIDs = append(verifiedIDs, other.NodeId)
		}
	}
	for _, lost := range response.LostPeers {
		if err := h.recordLostPeer(lost.NodeId, unansweredIDs, verifiedIDs, floors[lost.NodeId]); err != nil {
			return err
		}
	}
	return nil
}

// recordLostPeer records the leaderless groups in which lostID may have a commit that the local log lacks. That holds if the log is
// behind the group's entry in floors, or if lostID is in unansweredIDs and those nodes are a majority with this one. In a large
// group, voters that have not verified their own logs count toward that majority as they do for a suspension, unless they are in
// verifiedIDs.
func (h *Host) recordLostPeer(lostID kv.NodeID, unansweredIDs, verifiedIDs []kv.NodeID, floors map[uint64]*pb.RaftLogEnd) error {
	discard, state := Discard{Cause: DiscardLostPeer, PeerID: lostID}, h.peerCheck.state.Load()
	for _, end := range h.listLogEnds() {
		voters := h.getLeaderlessVoters(end.GroupId)
		if voters.isUnknown() || !voters.isSharedWith(h.getPeer(lostID)) {
			continue
		}
		unknownMask, verifiedMask := voters.selfMask, state.selectVoters(voters, func(result peerResult) bool {
			return result.ends != nil && result.provisionalEnds[end.GroupId] == nil
		})
		for index, replicaID := range voters.replicaIDs {
			if slices.Contains(unansweredIDs, kv.GetNodeID(replicaID)) {
				unknownMask |= 1 << index
			} else if slices.Contains(verifiedIDs, kv.GetNodeID(replicaID)) {
				verifiedMask |= 1 << index
			}
		}
		entries := DiscardedEntries{GroupID: end.GroupId, Membership: voters.membership, Term: end.Term, FirstIndex: end.Index + 1}
		if floor := floors[end.GroupId]; floor != nil && isLogEndAfter(floor, end.Term, end.Index) {
			entries.Term, entries.FirstIndex, entries.LastIndex = floor.Term, min(entries.FirstIndex, floor.Index), floor.Index
		} else if !slices.Contains(unansweredIDs, lostID) || !voters.hasAnyMajorityWithSuspects(unknownMask, ^verifiedMask) {
			continue
		}
		discard.Groups = append(discard.Groups, entries)
	}
	slices.SortFunc(discard.Groups, func(a, b DiscardedEntries) int { return cmp.Compare(a.GroupID, b.GroupID) })
	return h.recordDiscard(discard)
}

// getLeaderlessVoters returns nil if the node has no replica of groupID, or if that has a leader.
func (h *Host) getLeaderlessVoters(groupID uint64) *voterSet {
	h.groupMutex.RLock()
	g := h.groups[groupID]
	h.groupMutex.RUnlock()
	if g == nil || g.GetLeadership().LeaderNodeID != 0 {
		return nil
	}
	if voters := g.view.Load().voters; !voters.isUnknown() {
		return voters
	}
	return g.newVoterSet(h.startupMemberships[groupID])
}
