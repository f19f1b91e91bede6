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

// ServingSample is the result of ListServingGroups.
type ServingSample struct {
	GroupIDs       []uint64    // The groups that this node leads with a quorum that can commit now.
	StuckNodeIDs   []kv.NodeID // The reachable nodes with a stuck voter.
	LaggingNodeIDs []kv.NodeID // The nodes with a voter of GroupIDs that lacks an entry which was applied at the previous sample.
}

// ListServingGroups takes one sample of the followers' progress, so calls must be about a second apart.
func (h *Host) ListServingGroups() (sample ServingSample, err error) {
	if h.IsStalled() {
		return sample, nil
	}
	err = h.visitGroups(func(g *Group) {
		if !g.isLeader() {
			return
		}
		for _, f := range g.leader.followers {
			if f.sampleProgress(); f.isStuck() && f.peer.isReachable() {
				sample.StuckNodeIDs = f.addVoterNode(sample.StuckNodeIDs)
			}
		}
		canAppend := func(f *follower) bool { return f.isProvenLive() && f.match >= g.appliedIndex && !f.isStuck() }
		if g.isServing() && g.hasFollowerQuorum(g.voters, canAppend) {
			sample.GroupIDs = append(sample.GroupIDs, g.id)
			for _, f := range g.leader.followers {
				if f.match < g.leader.sampledAppliedIndex {
					sample.LaggingNodeIDs = f.addVoterNode(sample.LaggingNodeIDs)
				}
			}
		}
		g.leader.sampledAppliedIndex = g.appliedIndex
	})
	if err != nil {
		return ServingSample{}, err
	}
	return sample, nil
}

// addVoterNode adds the node of f to the set nodeIDs, if f is a voter.
func (f *follower) addVoterNode(nodeIDs []kv.NodeID) []kv.NodeID {
	if slices.Contains(f.group.membership.Voters, f.replicaID) && !slices.Contains(nodeIDs, f.peer.nodeID) {
		return append(nodeIDs, f.peer.nodeID)
	}
	return nodeIDs
}
