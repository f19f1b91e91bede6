package multiraft

import (
	"slices"

	"github.com/perkv/perkv/internal/kv"
)

// ListUnreachablePeers returns the monitored peers with which this node exchanges no frames, and the number of the others.
func (h *Host) ListUnreachablePeers() (nodeIDs []kv.NodeID, reachableCount uint32) {
	for _, p := range h.listPeers() {
		switch {
		case !p.isMonitored():
		case p.isReachable():
			reachableCount++
		default:
			nodeIDs = append(nodeIDs, p.nodeID)
		}
	}
	return nodeIDs, reachableCount
}

// ListHeardPeers returns the reachable peers that are proven to run. A new peer counts as reachable without that proof.
func (h *Host) ListHeardPeers() (nodeIDs []kv.NodeID) {
	for _, p := range h.listPeers() {
		if p.isMonitored() && p.isHeard.Load() && p.isReachable() {
			nodeIDs = append(nodeIDs, p.nodeID)
		}
	}
	return nodeIDs
}

// SetWatchedPeers keeps nodeIDs monitored even if they share no group with this node. It replaces the previous set.
func (h *Host) SetWatchedPeers(nodeIDs []kv.NodeID) {
	for _, nodeID := range nodeIDs {
		if nodeID != h.config.NodeID {
			h.getPeer(nodeID)
		}
	}
	for _, p := range h.listPeers() {
		p.isWatched.Store(slices.Contains(nodeIDs, p.nodeID))
	}
}

// IsStalled reports whether a log sync or an event loop has been blocked for seconds, whatever the state of the peers.
func (h *Host) IsStalled() bool { return h.isStalled.Load() }

// ListServingGroups returns the groups that this node leads with a quorum that can commit now.
func (h *Host) ListServingGroups() (groupIDs []uint64, err error) {
	if h.IsStalled() {
		return nil, nil
	}
	err = h.visitGroups(func(g *Group) {
		canAppend := func(f *follower) bool { return f.isProvenLive() && f.match >= g.appliedIndex }
		if g.isServing() && g.hasFollowerQuorum(g.voters, canAppend) {
			groupIDs = append(groupIDs, g.id)
		}
	})
	if err != nil {
		return nil, err
	}
	return groupIDs, nil
}
