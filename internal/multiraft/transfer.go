package multiraft

import (
	"context"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// findSuccessor returns the best incoming voter that has a state machine, and whose node has none of the given faults, or nil.
func (g *Group) findSuccessor(faults peerStatus, mustBeConnected bool) *follower {
	var best *follower
	count := uint64(len(g.leader.followers))
	for i := range count {
		f := g.leader.followers[(g.id%count+i)%count]
		if f.peer.getStatus()&(faults|peerUnreachable|peerResigning|peerStalled) == 0 &&
			(!mustBeConnected || !f.peer.isDisconnected.Load()) && !f.isUninitialized &&
			slices.Contains(g.membership.Voters, f.replicaID) && (best == nil || f.isBetterSuccessor(best)) {
			best = f
		}
	}
	return best
}

func (f *follower) isBetterSuccessor(other *follower) bool {
	if wasStuck := f.peer.wasStuckLeader.Load(); wasStuck != other.peer.wasStuckLeader.Load() {
		return !wasStuck
	}
	if isSlow := f.peer.latency.isSlow.Load(); isSlow != other.peer.latency.isSlow.Load() {
		return !isSlow
	}
	if f.group.host.isResigning.Load() && f.acceptsExtraLeaders() && other.acceptsExtraLeaders() {
		if share, otherShare := f.peer.getLeaderShare(), other.peer.getLeaderShare(); share != otherShare {
			return share < otherShare
		}
	}
	return f.match+f.getDeferredCount() > other.match+other.getDeferredCount()
}

// acceptsExtraLeaders is false for a follower whose node may lead few groups because of a fault.
func (f *follower) acceptsExtraLeaders() bool {
	return f.isCaughtUp() && !f.peer.isCatchingUp.Load() && !f.peer.isDisconnected.Load() && f.peer.getDiskState() < DiskFull
}

// getLeaderShare returns the fraction of the groups shared with p that p leads. A resigning node equalizes it, because a peer that has
// just restarted leads nothing: with half of this node's groups, the other peer of three would lead three quarters of all.
func (p *peer) getLeaderShare() float64 {
	return float64(p.leaderCount.Load()) / float64(max(p.groupCount.Load(), 1))
}

// countPeerLeaders sets the leaderCount of each peer.
func (h *Host) countPeerLeaders() {
	leaderCounts := map[kv.NodeID]int32{}
	h.groupMutex.RLock()
	for _, g := range h.groups {
		leaderCounts[g.GetLeadership().LeaderNodeID]++
	}
	h.groupMutex.RUnlock()
	for _, p := range h.listPeers() {
		p.leaderCount.Store(leaderCounts[p.nodeID])
	}
}

// yieldLeadership starts a transfer if this replica should not lead, and reports whether it has a successor.
func (g *Group) yieldLeadership() bool {
	mustYield := g.host.isResigning.Load() || !slices.Contains(g.membership.Voters, g.replicaID)
	isOtherwiseFit, isDisconnected := !mustYield && !g.host.isDiskSlow.Load(), g.host.prefersConnectedLeader.Load()
	if isOtherwiseFit && !isDisconnected && !g.host.latency.isSlow.Load() {
		return false
	}
	successor := g.findSuccessor(peerDiskSlow|peerSlow, isOtherwiseFit)
	if successor == nil && (!isOtherwiseFit || isDisconnected) { // A slow leader is better than one with a fault.
		successor = g.findSuccessor(peerDiskSlow, isOtherwiseFit)
	}
	if successor == nil && mustYield {
		successor = g.findSuccessor(0, false)
	}
	if successor != nil && g.loop.tickCount >= g.leader.nextTick {
		g.startTransfer(successor)
	}
	return successor != nil
}

// startTransfer holds back new proposals, unless target lags or another transfer is in progress.
func (g *Group) startTransfer(target *follower) {
	if g.leader.transferTarget == nil && target.isCaughtUp() {
		g.leader.transferTarget, g.leader.transferEndTick = target, g.loop.tickCount+transferTicks
		target.peer.leaderCount.Add(1)
		g.leader.sendDeferredAppends()
		g.continueTransfer()
		g.requestTicks()
	}
}

// continueTransfer tells the target to campaign once every entry is applied, so that no outcome becomes unknown.
func (g *Group) continueTransfer() {
	if target := g.leader.transferTarget; target != nil && g.appliedIndex == g.lastIndex {
		target.sendCommitIndex(g.appliedIndex, g.appliedTerm)
		g.ensureRaft().TransferLeader(g.replicaID) // Without the abort, Raft would not repeat a lost request.
		g.raft.TransferLeader(target.replicaID)
		g.markDirty()
	}
}

// successor is the leader that most recently replaced this replica. It may lead for less than one pollInterval.
type successor struct {
	nodeID    kv.NodeID
	term      uint64
	isPending bool // This replica is the last leader that it knows of.
}

func (g *Group) recordSuccessor() {
	if g.leaderID == g.replicaID {
		g.successor.isPending = true
	} else if g.leaderID != 0 && g.successor.isPending {
		g.successor = successor{nodeID: kv.GetNodeID(g.leaderID), term: g.term}
	}
}

// TransferLeadership returns when the voter on nodeID has taken over, or with an error after an election timeout.
func (g *Group) TransferLeadership(ctx context.Context, nodeID kv.NodeID) error {
	deadline, hasStarted := time.Now().Add(transferTicks*tickInterval), false
	var startTerm uint64
	return g.host.pollUntil(ctx, pollInterval, func() (bool, error) {
		return callOnLoop(ctx, g.loop, func() (bool, error) {
			switch {
			case g.leaderID != 0 && kv.GetNodeID(g.leaderID) == nodeID,
				hasStarted && g.successor.nodeID == nodeID && g.successor.term > startTerm:
				return true, nil
			case !g.isLeader() && !hasStarted:
				return false, ErrNotLeader
			case time.Now().After(deadline):
				return false, kv.NewError(pb.Code_CODE_UNAVAILABLE,
					"node_id=%d did not take over group_id=%d within an election timeout", nodeID, g.id)
			case !g.isLeader() || hasStarted:
				return false, nil
			}
			target := g.findFollower(kv.FindReplica(g.membership, nodeID))
			if target == nil || !slices.Contains(g.membership.Voters, target.replicaID) {
				return false, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "node_id=%d is no voter of group_id=%d", nodeID, g.id)
			}
			if target.peer.getStatus() != 0 || target.peer.wasStuckLeader.Load() {
				return false, kv.NewError(pb.Code_CODE_UNAVAILABLE, "node_id=%d is unreachable or refuses leadership", nodeID)
			}
			if !target.peer.isCatchingUp.Load() {
				g.startTransfer(target)
			}
			hasStarted, startTerm = g.leader.transferTarget == target, g.term
			return false, nil
		})
	})
}

// StepDown ends the leadership of this replica in term, if it still has it. The group then holds an election.
func (g *Group) StepDown(ctx context.Context, term uint64) error {
	_, err := callOnLoop(ctx, g.loop, func() (bool, error) {
		if g.isLeader() && g.term == term {
			g.stepDown()
		}
		return true, nil
	})
	return err
}

// ResignLeadership hands every led group to another voter and refuses leadership from now on.
// It returns when the node leads no group that has another live voter, or when ctx ends.
func (h *Host) ResignLeadership(ctx context.Context) {
	h.countPeerLeaders()
	h.isResigning.Store(true)
	_ = h.pollUntil(ctx, 2*pollInterval, func() (bool, error) {
		isDone := true
		for _, l := range h.loops {
			if !h.isStarted.Load() {
				break
			}
			isYielding, err := callOnLoop(ctx, l, func() (bool, error) { return l.yieldLeaderships(), nil })
			if err != nil {
				return false, err
			}
			isDone = isDone && !isYielding
		}
		return isDone, nil
	})
}

func (l *loop) yieldLeaderships() (isYielding bool) {
	for _, g := range l.groups {
		if g.isLeader() && g.yieldLeadership() {
			isYielding = true
		}
	}
	return isYielding
}
