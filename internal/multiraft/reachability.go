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

// maxStuckSampleCount samples without progress make a follower stuck.
const maxStuckSampleCount = 5

// progressWatch detects a follower that answers heartbeats but takes no entries, as on a link that loses large packets.
type progressWatch struct {
	match            uint64
	copiedSize       int64
	stuckSampleCount int
	lostSampleCount  int // Those since the leader last withheld entries.
}

// sampleProgress counts only samples in which nothing else explains the lag.
func (f *follower) sampleProgress() {
	g, copiedSize := f.group, f.copiedSize.Load()
	if f.match >= g.lastIndex || f.match != f.watch.match || copiedSize != f.watch.copiedSize {
		f.watch = progressWatch{match: f.match, copiedSize: copiedSize}
	} else if f.peer.isReachable() && !f.peer.isReceivingSlowly.Load() && f.snapshotIndex == 0 && !g.isQueuedForSlot() {
		f.watch.stuckSampleCount++
		if f.watch.lostSampleCount++; f.isSpared() {
			f.watch.lostSampleCount = 0
		}
	}
}

func (f *follower) isStuck() bool { return f.watch.stuckSampleCount >= maxStuckSampleCount }

// losesEntries reports whether f has acknowledged none of the entries sent during the last sampleCount samples.
func (f *follower) losesEntries(sampleCount int) bool {
	return f.watch.lostSampleCount >= sampleCount && f.match == f.watch.match
}

// ListServingGroups returns the groups that this node leads with a quorum that can commit now, and the reachable nodes
// with a stuck voter. Each call takes one sample of the followers' progress, so calls must be about a second apart.
func (h *Host) ListServingGroups() (groupIDs []uint64, stuckNodeIDs []kv.NodeID, err error) {
	if h.IsStalled() {
		return nil, nil, nil
	}
	err = h.visitGroups(func(g *Group) {
		if !g.isLeader() {
			return
		}
		for _, f := range g.leader.followers {
			if f.sampleProgress(); f.isStuck() && f.peer.isReachable() && slices.Contains(g.membership.Voters, f.replicaID) &&
				!slices.Contains(stuckNodeIDs, f.peer.nodeID) {
				stuckNodeIDs = append(stuckNodeIDs, f.peer.nodeID)
			}
		}
		canAppend := func(f *follower) bool { return f.isProvenLive() && f.match >= g.appliedIndex && !f.isStuck() }
		if g.isServing() && g.hasFollowerQuorum(g.voters, canAppend) {
			groupIDs = append(groupIDs, g.id)
		}
	})
	if err != nil {
		return nil, nil, err
	}
	return groupIDs, stuckNodeIDs, nil
}
