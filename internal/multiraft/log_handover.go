package multiraft

import (
	"bytes"
	"context"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A node that has lost all of its state machines never starts its host, but its log still sets vote floors on restarted peers.
// Those peers copy the entries that they lack, and can then be elected in its place. The same holds for a running learner
// that does not know of its promotion.

// ServeLog lets peers copy entries. The host must never be started.
func (h *Host) ServeLog() {
	transport.Handle(h.config.Server, methodGetEntries, transport.Handler[frame, frame]{Serve: h.serveEntries})
}

// serveLearnerEntries is serveEntries for a started host.
func (h *Host) serveLearnerEntries(ctx context.Context, request, response *frame) error {
	groupID := new(decoder{data: request.body}).readMessage(request).groupID
	l, ownRequest := h.getLoop(groupID), &frame{from: request.from, to: request.to, body: bytes.Clone(request.body)}
	reply, err := callOnLoop(ctx, l, func() (reply frame, err error) {
		g := l.groups[groupID]
		if g == nil || g.isRemoved || g.hasDiverged || !g.mayVoteWith(g.view.Load(), h.getPeer(ownRequest.from)) {
			return reply, kv.NewError(pb.Code_CODE_NOT_FOUND, "node_id=%d has no learner of group_id=%d", h.config.NodeID, groupID)
		}
		g.handleReady()
		err = h.serveEntries(ctx, ownRequest, &reply)
		return reply, err
	})
	*response = reply
	return err
}

func (h *Host) serveEntries(_ context.Context, request, response *frame) (err error) {
	d := decoder{data: request.body}
	query := d.readMessage(request)
	h.groupMutex.RLock()
	g := h.groups[query.groupID]
	h.groupMutex.RUnlock()
	if d.err != nil || g == nil || g.replicaID != query.to {
		return kv.NewError(pb.Code_CODE_NOT_FOUND, "node_id=%d has no entry of group_id=%d at index=%d",
			h.config.NodeID, query.groupID, query.index)
	}
	log, reply := h.log.GetGroup(g.id), g.newMessage(raftpb.MsgApp, query.from)
	reply.term, _, _ = log.GetHardState()
	log = findEntriesAfter(log, query.index)
	_, _, reply.commit = log.GetHardState()
	firstIndex, _ := log.FirstIndex()
	_, lastIndex := log.GetEnd()
	reply.index = min(max(query.index, firstIndex-1), lastIndex)
	reply.logTerm, _ = log.Term(reply.index)
	reply.entries, err = log.Entries(reply.index+1, lastIndex+1, maxAppendSize)
	*response = frame{from: request.to, to: request.from, body: appendMessage(nil, &reply)}
	return err
}

// copyFloorEntries asks each peer that has set a vote floor for its entries. A running voter refuses, and campaigns itself.
func (g *Group) copyFloorEntries() {
	for _, result := range g.host.peerCheck.state.Load().peers {
		if floor := result.floors[g.id]; floor != nil {
			g.copyEntries(floor.ReplicaId, g.commit)
		}
	}
}

// copyEntries fetches the entries of holderID after index, one message at a time.
func (g *Group) copyEntries(holderID kv.ReplicaID, index uint64) {
	h, query := g.host, g.newMessage(msgEntryQuery, holderID)
	query.index = index
	request := &frame{from: h.config.NodeID, to: kv.GetNodeID(holderID), body: appendMessage(nil, &query)}
	route := h.getPeer(request.to).getRoute()
	if route == nil {
		return
	}
	g.entryCopyCount++
	h.startGoroutine(func() {
		response := &frame{}
		err := h.config.Pool.GetPeer(route.address, transport.LaneBulk).Call(h.ctx, methodGetEntries, request, response, snapshotIdleTimeout)
		d := decoder{data: response.body}
		m := d.readMessage(response)
		g.loop.postTask(func() {
			if g.entryCopyCount--; err == nil && d.err == nil && !g.isRemoved && g.appendPeerEntries(&m) {
				g.loop.runAfterSync(func() { g.copyEntries(holderID, m.index+uint64(len(m.entries))) })
			}
		})
	})
}
