package multiraft

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The restart rules judge a replica by the voters that the disks list. After a change of the voters, old disks on a majority of the
// former ones are within the fault model, and would list none of the nodes that have the later commits.
//
// Invariant: a set of voters stops counting only after a quorum of it has recorded, outside their own disks, a log position that covers
// a membership with both that set and its successor.
//
// That membership is joint, or has a learner that getRestartVoters counts. Its leader appends a barrier entry, which reaches no log
// without the commit index of the membership. Each voter that has the barrier saves its position through Config.UpdateFences, and then
// responds, so every later start of it is compared with that position. Each quorum of the former voters thus has a replica that fails
// with ErrRolledBack, or one that rejects every earlier term and every log without the barrier. No restart needs a rule for them.
//
// Meta has no such record, because its witnesses save the members' positions before it acknowledges a change.

// membershipBarrier is a leader's progress toward the invariant for one membership.
type membershipBarrier struct {
	voters    *voterSet
	index     uint64            // Of the barrier entry.
	positions []*pb.LogPosition // By index in voters. Each covers that voter's barrier entry, or is nil.
	// requestedMask has the voters whose call is running or has succeeded, and recordedMask the latter.
	requestedMask, recordedMask uint64
}

// needsJointChange reports whether the invariant forbids a direct change to the voters of next.
func (g *Group) needsJointChange(next *pb.Membership) bool {
	return g.host.fencer != nil && !slices.Equal(next.Voters, g.membership.Voters) && !slices.Equal(next.Voters, listAssumedVoters(g.membership))
}

// advanceBarrier reports whether the leader may replace the voters of the applied membership. Otherwise it takes the next step toward
// that, and the caller repeats the call.
func (g *Group) advanceBarrier() (isComplete bool) {
	if g.host.fencer == nil {
		return true
	}
	barrier := g.leader.barrier
	if barrier == nil || barrier.voters != g.voters {
		if !g.proposeEntry(raftpb.EntryNormal, nil) {
			return false
		}
		g.markDirty()
		barrier = &membershipBarrier{voters: g.voters, index: g.lastIndex, positions: make([]*pb.LogPosition, len(g.voters.peers))}
		g.leader.barrier = barrier
	}
	if g.voters.hasQuorum(barrier.recordedMask) {
		return true
	}
	holderMask := g.selectFollowers(g.voters, func(f *follower) bool { return f.match >= barrier.index })
	if g.leader.syncedIndex >= barrier.index {
		holderMask |= g.voters.selfMask
	}
	for index := range g.voters.peers {
		if (holderMask&^barrier.requestedMask)>>index&1 != 0 {
			g.startPositionRecord(barrier, index)
		}
	}
	return false
}

// startPositionRecord makes the voter at index record a position that covers its barrier entry.
func (g *Group) startPositionRecord(barrier *membershipBarrier, index int) {
	h, p, bit := g.host, barrier.voters.peers[index], uint64(1)<<index
	if barrier.positions[index] == nil { // A repeated call names the same position, so that a slow update completes it.
		barrier.positions[index] = h.GetPosition()
		if p != nil {
			barrier.positions[index] = p.getPosition()
		}
	}
	position := barrier.positions[index]
	barrier.requestedMask |= bit
	h.startGoroutine(func() {
		var err error
		if p == nil {
			err = h.recordOwnPosition(h.ctx, position)
		} else {
			// A node of the previous release ignores RequiredPosition, and responds at once.
			err = p.callPosition(&pb.RaftPositionRequest{
				FromNodeId: h.config.NodeID, ToNodeId: p.nodeID, FromAddress: h.config.Address,
				GroupIds: []uint64{g.id}, RequiredPosition: position,
			}, &pb.RaftPositionResponse{})
		}
		if err != nil && retry.Sleep(h.ctx, tickInterval) != nil {
			return
		}
		g.loop.postTask(func() {
			if err != nil {
				barrier.requestedMask &^= bit
			} else if barrier.recordedMask |= bit; !g.isRemoved && g.isLeader() {
				g.leaveJointMembership()
			}
		})
	})
}

// recordOwnPosition returns once the local log has reached required, and an update of this process has recorded that.
func (h *Host) recordOwnPosition(ctx context.Context, required *pb.LogPosition) error {
	if !h.isRunning() || required.GetNodeId() != h.config.NodeID {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "node_id=%d cannot record a position of node_id=%d: expected its own, after its start",
			h.config.NodeID, required.GetNodeId())
	}
	if err := h.CheckPosition(required); err != nil || h.fencer == nil {
		return err
	}
	isRecorded := func() (bool, error) { return h.fencer.recordedSequence.Load() >= required.Sequence, nil }
	if isDone, _ := isRecorded(); !isDone {
		h.fencer.needsPosition.Store(true)
		syncutil.SendSignal(h.fencer.wakeup)
	}
	ctx, cancel := context.WithTimeout(ctx, positionQueryTimeout)
	defer cancel()
	return h.pollUntil(ctx, time.Millisecond, isRecorded)
}
