package multiraft

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A replica that has acknowledged a split may hold the last copy of the new groups' data, even if it never learnt of
// the commit. A removal or a snapshot proves only that the group that was split no longer needs that data. Both
// therefore wait until the outcome of every split in the log is known, and until a committed one is applied.

// SplitOutcome is what the application can prove about a Split.
type SplitOutcome int

const (
	// SplitUnknown means that there is no proof yet.
	SplitUnknown SplitOutcome = iota
	// SplitCommitted means that the split's entry is committed.
	SplitCommitted
	// SplitVoid means that the split never creates a group with a replica on this node.
	SplitVoid
)

// Split is a command that creates groups from the data of its own group.
type Split interface {
	// GetGroupID returns the id of one of the new groups. No other log entry creates a group with that id.
	GetGroupID() uint64
	// IsVoidInSnapshot reports whether the snapshot of sink still covers the data of the new groups.
	IsVoidInSnapshot(sink SnapshotSink) bool
	// ResolveOutcome runs off the event loop. replicaID is the local replica of the group that has the command.
	ResolveOutcome(ctx context.Context, replicaID kv.ReplicaID) SplitOutcome
}

// loggedSplit is a Split above the commit index.
type loggedSplit struct {
	Split
	index, term uint64
}

var errSplitUnresolved = errors.New("log holds a split of unknown outcome")

// checkSplitsResolved returns nil if no split above the commit index needs the replica's data. Otherwise it starts to
// resolve the first such split, and the caller tries again later. sink is the snapshot that would replace the data,
// or nil for a removal.
func (g *Group) checkSplitsResolved(sink SnapshotSink) error {
	if g.stateMachine == nil || g.isExcluded || g.host.config.DecodeSplit == nil {
		return nil
	}
	if g.appendDetachedEntries() {
		return fmt.Errorf("%w: the log is being restored up to index=%d", errSplitUnresolved, g.lastIndex)
	}
	for index := g.commit + 1; index <= g.lastIndex; {
		entries, err := g.log.Entries(index, g.lastIndex+1, maxApplySize)
		if !g.checkError(err) {
			return err
		}
		for _, split := range g.host.decodeSplits(entries) {
			if !slices.Contains(g.voidSplitIDs, split.GetGroupID()) && (sink == nil || !split.IsVoidInSnapshot(sink)) {
				g.startSplitResolution(split)
				return fmt.Errorf("%w: index=%d new_group_id=%d", errSplitUnresolved, split.index, split.GetGroupID())
			}
		}
		index += uint64(len(entries))
	}
	return nil
}

func (h *Host) decodeSplits(entries []*raftpb.Entry) (splits []loggedSplit) {
	for _, entry := range entries {
		for d := (decoder{data: entry.Data}); entry.GetType() == raftpb.EntryNormal && len(d.data) > 0; {
			if split := h.config.DecodeSplit(d.readBytes()); split != nil {
				splits = append(splits, loggedSplit{split, entry.GetIndex(), entry.GetTerm()})
			}
		}
	}
	return splits
}

// startSplitResolution asks this node, the other members and the application, at most once a tick.
func (g *Group) startSplitResolution(split loggedSplit) {
	if g.isResolvingSplit {
		return
	}
	for _, member := range g.members {
		if member != g.replicaID {
			query := g.newMessage(msgSplitQuery, member)
			query.index, query.logTerm, query.rejectHint = split.index, split.term, split.GetGroupID()
			g.loop.sendMessage(&query)
		}
	}
	h := g.host
	g.isResolvingSplit = h.startGoroutine(func() {
		outcome := SplitCommitted
		if !h.HasSeenGroup(split.GetGroupID()) {
			outcome = split.ResolveOutcome(h.ctx, g.replicaID)
		}
		if outcome == SplitUnknown {
			_ = retry.Sleep(h.ctx, tickInterval)
		}
		g.loop.postTask(func() { g.finishSplitResolution(split, outcome) })
	})
}

func (g *Group) finishSplitResolution(split loggedSplit, outcome SplitOutcome) {
	g.isResolvingSplit = false
	switch {
	case g.isRemoved:
	case outcome == SplitCommitted:
		g.raiseCommitIndex(split.index, split.term)
	case outcome == SplitVoid:
		g.voidSplitIDs = append(g.voidSplitIDs, split.GetGroupID())
	}
	g.markDirty() // Repeats a pending removal.
}

// HasSeenGroup reports whether this node has or had a replica of groupID, which proves that the group was created.
func (h *Host) HasSeenGroup(groupID uint64) bool {
	h.groupMutex.RLock()
	defer h.groupMutex.RUnlock()
	return h.groups[groupID] != nil || h.tombstones[groupID] != 0
}

// answerSplitQuery needs no replica of the group that was split.
func (l *loop) answerSplitQuery(query *message) {
	if l.host.HasSeenGroup(query.rejectHint) {
		reply := *query
		reply.kind, reply.from, reply.to = msgSplitCommitted, query.to, query.from
		l.sendMessage(&reply)
	}
}

// ExcludesReplica reports whether replicaID left its group before membership took effect. A later split is void for it.
func ExcludesReplica(membership *pb.Membership, replicaID kv.ReplicaID) bool {
	return isRemovedFrom(membership, replicaID)
}
