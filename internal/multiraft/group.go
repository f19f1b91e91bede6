package multiraft

import (
	"fmt"
	"io"
	"log"
	"math"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/wal"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	maxAppendSize         = 1 << 20
	maxApplySize          = 4 << 20 // For one group in one turn.
	maxInflightAppends    = 256
	maxInflightAppendSize = 16 << 20
)

// Group is the local replica of one Raft group. It is safe for concurrent use. Callbacks run exactly once, possibly
// before the method returns, and must not block.
type Group struct {
	host      *Host
	loop      *loop
	id        uint64
	replicaID kv.ReplicaID

	view          atomic.Pointer[groupView]
	isAuditQueued atomic.Bool
	isClaimed     bool            // AddGroup or a snapshot supplies a state machine. Guarded by Host.groupMutex.
	openRequest   *confirmRequest // A confirmation that no round has sent yet. Guarded by confirmer.mutex.
	queue         proposalQueue

	blockedVoterMask atomic.Uint64 // The voters that took no entries at the leader's last tick. See follower.isBlocked.

	// Only the loop's goroutine uses the remaining fields.
	log          *wal.GroupLog
	raft         *raft.RawNode // Nil during a bypass. See ensureRaft.
	stateMachine StateMachine  // Nil while the replica is uninitialized: it votes and appends, but applies nothing.
	membership   *pb.Membership
	members      []kv.ReplicaID
	voters       *voterSet

	isDirty, isAwake bool
	isRemoved        bool
	isRemovalPending bool // See removeAfterApply.
	isExcluded       bool // The replica has reached its own removal in the log, and applies nothing more.
	isRetained       bool // The replica waits for CompleteRemoval.
	needsReply       bool // A message other than a commit notice was stepped since the last Ready.

	// The state of the last Ready.
	term, vote, commit uint64
	lastIndex          uint64
	role               raft.StateType
	leaderID           kv.ReplicaID

	applyBatches     []applyBatch
	appendSyncNumber uint64 // The loop's sync that covers the last append.
	isWaitingForSync bool

	receivedIndex             uint64 // The end of the last append that was stepped.
	appliedIndex, appliedTerm uint64
	checkpointIndex           uint64 // Written, but not necessarily flushed.

	election  election
	successor successor
	leader    *leaderState // Nil unless role is StateLeader.

	groupRecovery
	groupCatchUp
	groupSplits
}

// groupRecovery is the part of a Group that detects and replaces lost entries. Only the loop's goroutine writes it.
type groupRecovery struct {
	recovered      recoveredLog // Zero if the replica is newer than OpenHost.
	isReplaying    atomic.Bool
	isRestoring    atomic.Bool   // The log has lost entries, which may hold a newer membership than the applied one.
	detachedLog    *wal.GroupLog // Nil unless log has lost entries.
	hasDiverged    bool          // The replica takes no entries until it has installed a snapshot.
	isCheckingLoss bool          // See startLossCheck.
	ledTerm        uint64        // The last term in which the replica led, since the node started.
	skippedTerm    atomic.Uint64 // The term to which the replica has skipped since the node started, or 0.
	hasPromises    atomic.Bool   // See lacksPromises, which may set it on any goroutine.
	// mayBeForgottenSplit means that a split has added the replica, and may precede the restart. See WaivePromises.
	mayBeForgottenSplit atomic.Bool
	// followedIndex bounds the entries that another leader may have committed with this replica's acknowledgement.
	followedIndex  uint64
	followedNodeID kv.NodeID // The leader that sent the entry at followedIndex, or 0 if that is unknown.

	unappliedMemberships []loggedMembership // Ascending by index. Views share its elements.
}

// groupCatchUp is the part of a Group that copies entries and snapshots. Only the loop's goroutine uses it.
type groupCatchUp struct {
	entryCopyCount   int // Calls of copyEntries in flight.
	catchUpTarget    catchUpTarget
	isOffering       bool // See offerSnapshot.
	isWaitingForSlot bool // The group is in snapshotTransfers.waiting.
}

// groupSplits is the part of a Group that follows its splits. Only the loop's goroutine uses it.
type groupSplits struct {
	// Before the loop's tick splitEndTick, the members of splitMembership get no snapshot.
	splitMembership  *pb.Membership
	splitEndTick     int
	voidSplitIDs     []uint64 // Split.GetGroupID of the splits with the outcome SplitVoid.
	isResolvingSplit bool
	hasAddedGroups   bool // AddGroup was called while the replica applied an entry.
}

// groupView is the immutable state that other goroutines read.
type groupView struct {
	Leadership
	voters    *voterSet
	isRunning bool

	unappliedMemberships []loggedMembership
}

func (h *Host) newGroup(groupID uint64, replicaID kv.ReplicaID) *Group {
	g := &Group{host: h, loop: h.getLoop(groupID), id: groupID, replicaID: replicaID}
	g.view.Store(&groupView{})
	return g
}

// GetTerm returns the replica's current term.
func (g *Group) GetTerm() uint64 { return g.view.Load().Term }

// GetLeadership returns the value of the current or imminent StateMachine.SetLeadership call.
func (g *Group) GetLeadership() Leadership { return g.view.Load().Leadership }

// HasReplayedLog reports whether the replica has applied every entry that it may have applied before the restart.
func (g *Group) HasReplayedLog() bool { return !g.isReplaying.Load() }

// checkReplayEnd relies on the fact that only a leader applies entries that its log has not synced.
func (g *Group) checkReplayEnd() {
	if g.isRestoring.Load() && !g.hasLostEntries() && g.appliedIndex >= g.commit {
		g.isRestoring.Store(false)
	}
	if r := &g.recovered; g.isReplaying.Load() && g.stateMachine != nil {
		mayHaveLed := r.vote == g.replicaID && (g.term != r.term || g.leaderID == 0)
		g.isReplaying.Store(g.appliedTerm <= r.term && (mayHaveLed || g.appliedIndex < r.lastIndex))
	}
}

func (g *Group) isLeader() bool { return g.leader != nil }

// checkError stops the node and returns false if err is not nil.
func (g *Group) checkError(err error) bool {
	if err != nil {
		g.host.stopWithError(fmt.Errorf("group_id=%d: %w", g.id, err))
	}
	return err == nil
}

func (g *Group) markDirty() {
	if !g.isDirty {
		g.isDirty, g.loop.dirtyGroups = true, append(g.loop.dirtyGroups, g)
	}
}

// requestTicks makes the group get ticks until it is stable again.
func (g *Group) requestTicks() {
	if !g.isAwake {
		g.isAwake, g.loop.awakeGroups[g] = true, struct{}{}
	}
}

// openReplica starts the replica as an uninitialized one, unless it has been opened before.
func (g *Group) openReplica() {
	if g.log != nil || g.isRemoved {
		return
	}
	if older := g.loop.groups[g.id]; older != nil {
		if older.replicaID > g.replicaID {
			g.isRemoved = true
			return
		}
		older.removeReplica()
	}
	g.loop.groups[g.id], g.log = g, g.host.log.GetGroup(g.id)
	g.detachedLog = g.log.GetDetachedLog()
	if g.log.GetReplicaID() != g.replicaID {
		g.log.SetReplicaID(g.replicaID)
	}
	g.isRestoring.Store(g.hasLostEntries())
	g.host.metrics.replicaCount.Inc()
	g.setMembership(nil)
	g.loadUnappliedMemberships()
	g.restartRaft()
	g.followedIndex = g.lastIndex
}

// attachStateMachine reconciles the log with checkpoint and starts to apply entries to stateMachine.
func (g *Group) attachStateMachine(checkpoint Checkpoint, stateMachine StateMachine) {
	g.handleReady()
	if g.term < checkpoint.Term {
		g.term, g.vote = checkpoint.Term, 0
		g.log.SetHardState(g.term, g.vote, g.commit)
	}
	if firstIndex, _ := g.log.FirstIndex(); firstIndex > checkpoint.Index+1 && !g.hasDiverged {
		g.checkError(fmt.Errorf("%w: checkpoint_index=%d first_index=%d", ErrStaleDisk, checkpoint.Index, firstIndex))
		return
	}
	hasEntry := g.containsEntry(checkpoint.Index, checkpoint.Term)
	if g.hasDiverged || !hasEntry {
		g.commit, g.hasDiverged = min(g.commit, checkpoint.Index), false
		g.log.SetHardState(g.term, g.vote, g.commit)
	}
	if !hasEntry {
		g.log.Reset(checkpoint.Index, checkpoint.Term)
		g.unappliedMemberships = nil
	}
	g.log.SetHardState(g.term, g.vote, max(g.commit, checkpoint.Index))
	g.stateMachine, g.isExcluded = stateMachine, false
	g.appliedIndex, g.appliedTerm, g.checkpointIndex = checkpoint.Index, checkpoint.Term, checkpoint.Index
	if checkpoint.Index == InitialIndex {
		g.splitMembership, g.splitEndTick = checkpoint.Membership, g.loop.tickCount+splitSnapshotDelayTicks
	}
	g.setMembership(checkpoint.Membership)
	previous := g.GetLeadership()
	leaderID, leaderIncarnation := g.leaderID, g.election.leaderIncarnation
	g.restartRaft()
	for g.appendDetachedEntries() { // The recovery must replay their splits.
	}
	g.checkReplayEnd()
	if g.GetLeadership() == previous {
		stateMachine.SetLeadership(previous)
	}
	if leaderID != 0 && g.term == previous.Term {
		// The leader may have stopped sending to a replica that rejected its appends.
		g.handleMessage(&message{
			kind: raftpb.MsgHeartbeat, from: leaderID, to: g.replicaID, term: g.term, incarnation: leaderIncarnation,
		})
		acknowledgement := g.newMessage(raftpb.MsgAppResp, leaderID)
		acknowledgement.index = checkpoint.Index
		g.loop.sendAfterSync(&acknowledgement)
	}
}

func (g *Group) containsEntry(index, term uint64) bool {
	logTerm, err := g.log.Term(index)
	return err == nil && logTerm == term
}

// restartRaft replaces the Raft state with a follower that is loaded from the log. The caller has handled any Ready.
// Package raft gets no election ticks and no snapshots: this package decides when to campaign and to step down.
func (g *Group) restartRaft() {
	firstIndex, _ := g.log.FirstIndex()
	g.lastIndex, _ = g.log.LastIndex()
	g.term, g.vote, g.commit = g.log.GetHardState()
	g.commit = min(max(g.commit, firstIndex-1), g.lastIndex)
	g.raft, g.applyBatches, g.role, g.leaderID = g.newRawNode(), nil, raft.StateFollower, 0
	g.handleRoleChange()
	g.markDirty()
}

// newRawNode returns a follower without a leader, whose state is that of the log.
func (g *Group) newRawNode() *raft.RawNode {
	node, err := raft.NewRawNode(&raft.Config{
		ID: g.replicaID, Storage: storage{g.log, g}, Applied: g.appliedIndex,
		ElectionTick: math.MaxInt32, HeartbeatTick: 1,
		AsyncStorageWrites: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxAppendSize, MaxCommittedSizePerReady: maxApplySize,
		MaxInflightMsgs: maxInflightAppends, MaxInflightBytes: maxInflightAppendSize,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		panic(err)
	}
	return node
}

// stopReplica ends the replica's part in Raft and fails its proposals.
func (g *Group) stopReplica() {
	if g.isRemoved {
		return
	}
	g.isRemoved, g.role, g.leaderID = true, raft.StateFollower, 0
	if g.log != nil {
		g.host.metrics.replicaCount.Dec()
	}
	g.handleRoleChange()
}

// handleRoleChange publishes a new term, role or leader.
func (g *Group) handleRoleChange() {
	previous := g.leader
	hasLostLeadership := previous != nil && (g.role != raft.StateLeader || previous.term != g.term)
	if hasLostLeadership {
		previous.sendDeferredAppends()
		g.leader = nil
		g.blockedVoterMask.Store(0)
		g.host.metrics.leaderCount.Dec()
	}
	if g.role == raft.StateLeader && g.leader == nil {
		g.leader, g.ledTerm = &leaderState{term: g.term}, g.term
		g.updateFollowers()
		g.host.metrics.leaderCount.Inc()
	}
	g.resetElectionTimer()
	g.checkReplayEnd()
	g.publishView()
	if hasLostLeadership {
		g.failProposals(previous)
		for _, f := range previous.followers {
			f.cancelSnapshot()
		}
	}
	g.requestTicks()
}

func (g *Group) publishView() {
	view := &groupView{voters: g.voters, isRunning: !g.isRemoved, unappliedMemberships: g.unappliedMemberships, Leadership: Leadership{
		Term: g.term, LeaderNodeID: kv.GetNodeID(g.leaderID), IsServing: g.isServing(),
	}}
	if g.view.Swap(view).Leadership != view.Leadership && g.stateMachine != nil {
		g.stateMachine.SetLeadership(view.Leadership)
	}
}

func (g *Group) isServing() bool { return g.isLeader() && g.appliedTerm == g.term }

// handleTick returns false if the group is stable.
func (g *Group) handleTick() bool {
	g.handleReady() // The messages of this turn may have changed the role.
	if g.isLeader() {
		return g.handleLeaderTick()
	}
	return g.handleFollowerTick()
}

func (g *Group) handleHealthChange(change healthChange) {
	if !g.isLeader() {
		if g.leaderID != 0 && slices.Contains(change.nodeIDs, kv.GetNodeID(g.leaderID)) {
			g.requestTicks()
		}
		return
	}
	for _, f := range g.leader.followers {
		if slices.Contains(change.nodeIDs, f.peer.nodeID) {
			f.requestHeartbeat()
		}
	}
	if change.isLocal {
		g.requestTicks()
	}
}

// auditView repairs a view that lost messages have left wrong, in a group that seems stable.
func (g *Group) auditView() {
	switch {
	case g.isRemoved:
	case g.isLeader():
		for _, f := range g.leader.followers {
			f.requestHeartbeat()
		}
	case g.leaderID != 0:
		g.sendLeaderQuery(g.leaderID)
	case g.stateMachine == nil:
		// The replica does not know which nodes could report its removal.
		for _, p := range g.host.listPeers() {
			g.sendLeaderQuery(kv.NewReplicaID(0, p.nodeID))
		}
	}
}

// RequestAudit makes the replica ask now, instead of at its next periodic audit, whether it is out of date or removed.
func (g *Group) RequestAudit() {
	if !g.isAuditQueued.Swap(true) {
		g.loop.postTask(func() {
			g.isAuditQueued.Store(false)
			g.auditView()
		})
	}
}
