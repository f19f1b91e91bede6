package multiraft

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A required voter that has not responded may be a leader or a candidate, which still counts an acknowledgement or a vote that
// the disk has lost. The other voters' log ends do not cover a quorum that it completes later. For example, B acknowledges an
// entry to A, loses it, and finds it on none of C, D and E. A then commits it with C, while B, D and E elect a leader.
//
// The replica therefore skips terms, and asks the other voters for a promise: a voter syncs the skipped term, after which it
// rejects every earlier leader and candidate. The log end that it reports after that replaces its vote floor.
//
// Invariants:
//  1. While a required voter has not responded, a replica counts toward no quorum until it and the voters without a promise
//     are no majority.
//  2. A promise passes no fence, so the position in a later fence covers it, as it covers a Raft message.
//  3. In a large group, a promise counts only from a voter that knows the group as large. No other reports an unfinished comparison.
//  4. If that voter awaits a peer, its promise counts for no newer voters than it has applied. The peer may be one of those, and the voter
//     then reports no unfinished comparison either.

// maxPromisedTerm leaves room for later terms, as the bound on the term of a snapshot does.
const maxPromisedTerm = math.MaxInt64 - 1

// promiseRequests holds the terms, by group id, that the next call asks one peer to promise.
type promiseRequests struct {
	mutex sync.Mutex
	terms map[uint64]uint64
}

func (r *promiseRequests) addTerm(groupID, term uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.terms == nil {
		r.terms = map[uint64]uint64{}
	}
	r.terms[groupID] = term
}

func (r *promiseRequests) takeTerms() map[uint64]uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	terms := r.terms
	r.terms = nil
	return terms
}

// lacksPromises reports whether invariant 1 suspends the replica. Any goroutine may call it.
func (g *Group) lacksPromises(state *checkState, voters *voterSet) bool {
	if voters.isUnknown() || g.hasPromises.Load() {
		return false
	}
	voters = g.getNewestVoters(state, voters)
	var suspectMask uint64 // A lost voter and the replica are already as many faulty disks as five voters allow.
	switch {
	case voters.selfMask == 0:
		return false
	case state.getAwaitedMask(voters) != 0:
		suspectMask = state.getProvisionalMask(g.id, voters)
	case !g.needsPromisesBesideLostVoter(state, voters):
		return false
	}
	if voters.hasAnyMajorityWithSuspects(voters.selfMask|g.getUnpromisedMask(state, voters), suspectMask) || g.mayHaveNewerVoters(state, voters) {
		return true
	}
	g.hasPromises.Store(true) // A voter that joins later has no part in a quorum of the earlier terms.
	return false
}

// WaivePromises follows the AddGroup of a split of g, in ApplyCommands. If the split is from the terms that g has skipped to, it
// is later than the restart, so the disk has lost nothing of the group childID.
func (g *Group) WaivePromises(childID uint64) {
	g.host.groupMutex.RLock()
	defer g.host.groupMutex.RUnlock()
	switch child, skippedTerm := g.host.groups[childID], g.skippedTerm.Load(); {
	case child == nil:
	case skippedTerm != 0 && g.appliedTerm >= skippedTerm:
		child.hasPromises.Store(true)
	case skippedTerm == 0 && g.host.isRecovered.Load() && !g.isSuspended(g.voters): // The same voters have needed no promise in g.
		child.mayBeForgottenSplit.Store(false)
	}
}

// getUnpromisedMask returns the queried voters that have not promised the skipped term. Beside a lost voter alone, no return ends the
// wait, so invariants 3 and 4 do not apply, and a voter without a replica, which cannot promise, is omitted. That excepts a new split,
// which the voter gets from the same leader as the local replica.
func (g *Group) getUnpromisedMask(state *checkState, voters *voterSet) uint64 {
	skippedTerm, hasAwaitedVoter := g.skippedTerm.Load(), state.getAwaitedMask(voters) != 0
	return state.selectVoters(voters, func(result peerResult) bool {
		terms := result.promisedTerms
		if hasAwaitedVoter && len(voters.replicaIDs) >= minLargeGroupSize {
			if result.promiseVersions[g.id] < voters.version {
				return true
			}
			terms = result.largeGroupTerms
		} else if !hasAwaitedVoter && !g.mayBeForgottenSplit.Load() && result.ends != nil && result.ends[g.id].GetIndex() == 0 {
			return false
		} else if !hasAwaitedVoter && result.ends[g.id].GetMembership() == nil && voters.isAssumedVoter(result.position.GetNodeId()) {
			return false // A learner without its snapshot was not promoted, and only a leader can give it a replica.
		}
		return skippedTerm == 0 || terms[g.id] < skippedTerm
	})
}

// listPromiseVersions returns the bounds of invariant 4 for the promises of terms, which have preceded the answer with r.ends.
func (r *peerResult) listPromiseVersions(terms map[uint64]uint64, isAwaitingPeer bool) map[uint64]uint64 {
	versions := make(map[uint64]uint64, len(terms))
	for groupID := range terms {
		versions[groupID] = math.MaxUint64
		if isAwaitingPeer {
			versions[groupID] = getVersionNumber(r.ends[groupID].GetMembership())
		}
	}
	return versions
}

// requestPromises sends the skipped term to the voters that have not promised it. The Raft message spares each a failed
// campaign, and raises the term of a voter that ignores RaftPositionRequest.PromisedTerms.
func (g *Group) requestPromises() {
	state := g.host.peerCheck.state.Load()
	voters := g.getNewestVoters(state, g.voters)
	requestMask := uint64(0)
	if g.lacksPromises(state, g.voters) {
		requestMask = g.getUnpromisedMask(state, voters) &^ state.getAwaitedMask(voters)
	}
	for i, p := range voters.peers {
		if p != nil {
			g.loop.sendMessage(new(g.newMessage(raftpb.MsgAppResp, voters.replicaIDs[i])))
		}
		if requestMask>>i&1 != 0 {
			p.promiseRequests.addTerm(g.id, g.skippedTerm.Load())
			syncutil.SendSignal(p.queryWakeup)
		}
	}
}

// collectPromises sends the pending requests, and returns the terms that the peer has promised, by group id. A replica that
// still lacks a promise repeats its request at its next election timeout.
func (p *peer) collectPromises() map[uint64]uint64 {
	h, terms := p.host, p.promiseRequests.takeTerms()
	if len(terms) == 0 {
		return nil
	}
	request, response := &pb.RaftPositionRequest{
		FromNodeId: h.config.NodeID, ToNodeId: p.nodeID, FromAddress: h.config.Address,
		GroupIds: slices.Collect(maps.Keys(terms)), PromisedTerms: terms,
	}, &pb.RaftPositionResponse{}
	if p.callPosition(request, response) != nil {
		return nil
	}
	// The order is that of handleFrames: a new fence either has the position, or voids the promises.
	if !p.recordPosition(&frame{position: convertToLogPosition(response.ReceiverPosition)}) || p.isFenced.Load() {
		return nil
	}
	promisedTerms := map[uint64]uint64{}
	for _, end := range response.LogEnds {
		if term := terms[end.GroupId]; term != 0 && end.CurrentTerm >= term {
			promisedTerms[end.GroupId] = term
		}
	}
	return promisedTerms
}

// promiseTerms raises the local replicas to terms, whose keys are group ids, and returns their terms once those are durable. It
// omits a group without a replica, one whose replay may still change the voters, and every group while the node has fenced requester.
func (h *Host) promiseTerms(ctx context.Context, requester *peer, terms map[uint64]uint64) ([]*pb.RaftLogEnd, error) {
	if !h.isRunning() {
		return nil, kv.NewError(pb.Code_CODE_UNAVAILABLE, "node_id=%d has not started, and cannot sync a term", h.config.NodeID)
	}
	termsByLoop := map[*loop]map[uint64]uint64{}
	for groupID, term := range terms {
		if term > maxPromisedTerm {
			return nil, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "group_id=%d has promised term=%d: expected at most %d",
				groupID, term, uint64(maxPromisedTerm))
		}
		l := h.getLoop(groupID)
		if termsByLoop[l] == nil {
			termsByLoop[l] = map[uint64]uint64{}
		}
		termsByLoop[l][groupID] = term
	}
	results := make(chan []*pb.RaftLogEnd, len(termsByLoop))
	for l, loopTerms := range termsByLoop {
		l.postTask(func() {
			var ends []*pb.RaftLogEnd
			for groupID, term := range loopTerms {
				if g := l.groups[groupID]; g != nil && !g.isRemoved && !requester.isFenced.Load() &&
					(h.isRecovered.Load() || !g.hasUnappliedCommits()) {
					g.adoptTerm(term)
					ends = append(ends, &pb.RaftLogEnd{GroupId: groupID, ReplicaId: g.replicaID, CurrentTerm: g.term})
				}
			}
			l.runAfterSync(func() { results <- ends })
		})
	}
	ctx, cancel := context.WithTimeout(ctx, positionQueryTimeout)
	defer cancel()
	var allEnds []*pb.RaftLogEnd
	for range termsByLoop {
		select {
		case ends := <-results:
			allEnds = append(allEnds, ends...)
		case <-ctx.Done():
			return nil, kv.NewError(pb.Code_CODE_UNAVAILABLE, "node_id=%d has not synced the promised terms: %v", h.config.NodeID, ctx.Err())
		}
	}
	return allEnds, nil
}
