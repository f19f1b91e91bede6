package multiraft

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	idleTicks     = 5  // Ticks without a new entry, after which the followers must confirm the commit index.
	stepDownTicks = 2  // Ticks without a reachable quorum.
	transferTicks = 10 // The timeout of a leadership transfer, and the delay before an automatic one is repeated.
	// maxCaughtUpLag is the number of applied entries that a new leader or a new voter may lack.
	maxCaughtUpLag = 64
	pollInterval   = 5 * time.Millisecond
)

// leaderState lasts for one term.
type leaderState struct {
	term      uint64
	followers []*follower

	inflight      []inflightEntry
	lastEntryTime time.Time
	changeIndex   uint64 // The last membership change that this leader proposed.

	lastIndexAtTick           uint64
	idleTicks, noQuorumTicks  int
	transferTarget            *follower // Proposals wait while it is not nil.
	transferEndTick, nextTick int       // nextTick is the earliest tick for an automatic transfer.
}

// follower is the leader's view of another replica.
type follower struct {
	group     *Group
	peer      *peer
	replicaID kv.ReplicaID

	match, matchAtTick uint64
	sentCommit         uint64
	confirmedCommit    uint64 // From the last heartbeat response. 0 requests a heartbeat.
	isNoticeQueued     bool
	isUninitialized    bool

	snapshotIndex uint64       // The index of the snapshot in flight, or 0.
	copiedSize    atomic.Int64 // Bytes sent by the transfer that got furthest.
	snapshotTick  int          // The loop's tick before which no snapshot starts.
	stopSnapshot  context.CancelFunc
}

func (f *follower) requestHeartbeat() {
	f.confirmedCommit = 0
	f.group.wake()
}

func (f *follower) isCaughtUp() bool {
	return f.match != 0 && f.match+maxCaughtUpLag >= f.group.appliedIndex && !f.isUninitialized && f.peer.isReachable()
}

func (g *Group) findFollower(replicaID kv.ReplicaID) *follower {
	if g.leader != nil {
		for _, f := range g.leader.followers {
			if f.replicaID == replicaID {
				return f
			}
		}
	}
	return nil
}

// updateFollowers makes the leader track exactly the other members.
func (g *Group) updateFollowers() {
	g.leader.followers = slices.DeleteFunc(g.leader.followers, func(f *follower) bool {
		isMember := slices.Contains(g.members, f.replicaID)
		if !isMember {
			f.cancelSnapshot()
		}
		return !isMember
	})
	for _, member := range g.members {
		if member != g.replicaID && g.findFollower(member) == nil {
			f := &follower{group: g, peer: g.host.getPeer(kv.GetNodeID(member)), replicaID: member}
			g.leader.followers = append(g.leader.followers, f)
		}
	}
}

func (g *Group) recordResponse(m *message) {
	f := g.findFollower(m.from)
	switch {
	case f == nil || m.term != g.term:
	case m.kind == raftpb.MsgHeartbeatResp:
		f.confirmedCommit, f.isUninitialized = m.commit, m.reject
		if f.isUninitialized {
			g.wake()
		}
	case !m.reject:
		f.match = max(f.match, m.index)
		if f.sentCommit < g.appliedIndex {
			g.loop.queueNotice(f)
		}
	}
}

func (g *Group) newCommitNotice(f *follower) message {
	notice := g.newMessage(msgCommitNotice, f.replicaID)
	notice.index, notice.logTerm, notice.commit = g.appliedIndex, g.appliedTerm, g.appliedIndex
	f.sentCommit = g.appliedIndex
	return notice
}

// handleLeaderApply announces the new applied index and resumes the work that waited for it.
func (g *Group) handleLeaderApply(isUrgent bool) {
	replicatedIndex := g.appliedIndex
	for _, f := range g.leader.followers {
		if !f.peer.isReachable() {
			continue
		}
		replicatedIndex = min(replicatedIndex, f.match)
		if isUrgent {
			g.loop.sendMessage(new(g.newCommitNotice(f)))
		} else {
			g.loop.queueNotice(f)
		}
	}
	g.log.ReleaseCache(replicatedIndex)
	g.leaveJointMembership()
	g.continueTransfer()
	if g.queue.hasProposals() {
		g.markDirty()
	}
}

// handleLeaderTick returns false if every reachable follower has confirmed the last entry as committed.
func (g *Group) handleLeaderTick() bool {
	state := g.leader
	if g.voters.hasReachableQuorum() {
		state.noQuorumTicks = 0
	} else if state.noQuorumTicks++; state.noQuorumTicks >= stepDownTicks {
		g.stepDown()
		return true
	}
	if state.transferTarget != nil && g.loop.tickCount >= state.transferEndTick {
		g.raft.TransferLeader(g.replicaID) // Aborts the transfer.
		state.transferTarget, state.nextTick = nil, g.loop.tickCount+transferTicks
	}
	isYielding := g.yieldLeadership()
	g.continueTransfer()
	g.leaveJointMembership()
	g.startSnapshots()

	if state.idleTicks++; g.lastIndex != state.lastIndexAtTick {
		state.idleTicks = 0
	}
	isStable, needsHeartbeat := true, false
	for _, f := range state.followers {
		if f.peer.isReachable() && (f.confirmedCommit < g.lastIndex || f.isUninitialized) {
			isStable = false
			isStuck := f.match < state.lastIndexAtTick && f.match == f.matchAtTick
			needsHeartbeat = needsHeartbeat || isStuck || f.confirmedCommit == 0 || f.isUninitialized ||
				state.idleTicks >= idleTicks
		}
		f.matchAtTick = f.match
	}
	state.lastIndexAtTick = g.lastIndex
	if needsHeartbeat {
		g.raft.Tick()
	}
	hasProposals := g.queue.hasProposals()
	if needsHeartbeat || hasProposals {
		g.markDirty()
	}
	return !isStable || hasProposals || isYielding || state.transferTarget != nil || state.noQuorumTicks > 0 ||
		g.appliedIndex < g.lastIndex || isJoint(g.membership)
}

func (g *Group) stepDown() {
	g.handleReady()
	g.restartRaft()
	g.announceStepDown()
}

func (g *Group) announceStepDown() {
	for _, member := range g.members {
		if member != g.replicaID {
			g.loop.sendMessage(new(g.newMessage(msgNotLeader, member)))
		}
	}
}

// findSuccessor returns the most advanced incoming voter whose node has none of the given faults, or nil.
func (g *Group) findSuccessor(faults peerStatus, mustBeConnected bool) *follower {
	var best *follower
	count := uint64(len(g.leader.followers))
	for i := range count {
		f := g.leader.followers[(g.id%count+i)%count]
		if f.peer.getStatus()&(faults|peerUnreachable|peerResigning|peerStalled) == 0 &&
			(!mustBeConnected || !f.peer.isDisconnected.Load()) &&
			slices.Contains(g.membership.Voters, f.replicaID) && (best == nil || f.match > best.match) {
			best = f
		}
	}
	return best
}

// yieldLeadership starts a transfer if this replica should not lead, and reports whether it has a successor.
func (g *Group) yieldLeadership() bool {
	mustYield := g.host.isResigning.Load() || !slices.Contains(g.membership.Voters, g.replicaID)
	isOtherwiseFit := !mustYield && !g.host.isDiskSlow.Load()
	if isOtherwiseFit && !g.host.prefersConnectedLeader.Load() {
		return false
	}
	successor := g.findSuccessor(peerDiskSlow, isOtherwiseFit)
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
		g.continueTransfer()
		g.wake()
	}
}

// continueTransfer tells the target to campaign once every entry is applied, so that no outcome becomes unknown.
func (g *Group) continueTransfer() {
	if target := g.leader.transferTarget; target != nil && g.appliedIndex == g.lastIndex {
		g.loop.sendMessage(new(g.newCommitNotice(target)))
		g.raft.TransferLeader(g.replicaID) // Without the abort, Raft would not repeat a lost request.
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
			if target.peer.getStatus() != 0 {
				return false, kv.NewError(pb.Code_CODE_UNAVAILABLE, "node_id=%d is unreachable or refuses leadership", nodeID)
			}
			g.startTransfer(target)
			hasStarted, startTerm = g.leader.transferTarget == target, g.term
			return false, nil
		})
	})
}

// ResignLeadership hands every led group to another voter and refuses leadership from now on.
// It returns when the node leads no group that has another live voter, or when ctx ends.
func (h *Host) ResignLeadership(ctx context.Context) {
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

// listPausedFollowers returns the followers for which Raft has requested a snapshot.
func (g *Group) listPausedFollowers() (replicaIDs []kv.ReplicaID) {
	g.raft.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.State == tracker.StateSnapshot {
			replicaIDs = append(replicaIDs, replicaID)
		}
	})
	return replicaIDs
}
