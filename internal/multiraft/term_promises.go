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
//  5. Beside a lost voter alone, a voter without a replica creates an uninitialized one for its promise. It would otherwise accept a
//     snapshot or a split in an earlier term, and no leader may exist that could give it a replica first.

// maxPromisedTerm leaves room for later terms, as the bound on the term of a snapshot does.
const maxPromisedTerm = math.MaxInt64 - 1

// promiseRequests holds what the next call asks one peer to promise. Its maps have group ids as keys.
type promiseRequests struct {
	mutex      sync.Mutex
	terms      map[uint64]uint64
	replicaIDs map[uint64]kv.ReplicaID // For RaftPositionRequest.MissingReplicaIds.
}

// addTerm requests a promise of term. If missingReplicaID is not 0, a peer without a replica creates that one.
func (r *promiseRequests) addTerm(groupID, term uint64, missingReplicaID kv.ReplicaID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.terms == nil {
		r.terms, r.replicaIDs = map[uint64]uint64{}, map[uint64]kv.ReplicaID{}
	}
	r.terms[groupID] = term
	if missingReplicaID != 0 {
		r.replicaIDs[groupID] = missingReplicaID
	}
}

func (r *promiseRequests) takeTerms() (map[uint64]uint64, map[uint64]kv.ReplicaID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	terms, replicaIDs := r.terms, r.replicaIDs
	r.terms, r.replicaIDs = nil, nil
	return terms, replicaIDs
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
// wait, so invariants 3 and 4 do not apply.
func (g *Group) getUnpromisedMask(state *checkState, voters *voterSet) uint64 {
	skippedTerm, hasAwaitedVoter := g.skippedTerm.Load(), state.getAwaitedMask(voters) != 0
	return state.selectVoters(voters, func(result peerResult) bool {
		terms := result.promisedTerms
		if hasAwaitedVoter && len(voters.replicaIDs) >= minLargeGroupSize {
			if result.promiseVersions[g.id] < voters.version {
				return true
			}
			terms = result.largeGroupTerms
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
	requestMask, awaitedMask := uint64(0), state.getAwaitedMask(voters)
	if g.lacksPromises(state, voters) {
		requestMask = g.getUnpromisedMask(state, voters) &^ awaitedMask
	}
	for i, p := range voters.peers {
		if p != nil {
			g.loop.sendMessage(new(g.newMessage(raftpb.MsgAppResp, voters.replicaIDs[i])))
		}
		if requestMask>>i&1 != 0 {
			var missingReplicaID kv.ReplicaID
			if awaitedMask == 0 {
				missingReplicaID = voters.replicaIDs[i]
			}
			p.promiseRequests.addTerm(g.id, g.skippedTerm.Load(), missingReplicaID)
			syncutil.SendSignal(p.queryWakeup)
		}
	}
}

// requestPromisesForVote follows a vote request that a suspension among reportedVoters has dropped. An uninitialized replica has no
// election timeout, and gets its own voters only from a leader, so nothing else would request its promises.
func (g *Group) requestPromisesForVote(state *checkState, reportedVoters *voterSet) {
	switch {
	case !g.voters.isUnknown() || !g.host.isRecovered.Load() || g.lacksAnswers(state, reportedVoters):
	case g.skippedTerm.Load() == 0:
		g.skipTermsOfNewestVoters(state, skippedTermCount)
	default:
		g.requestPromises()
	}
}

// collectPromises sends the pending requests, and returns the terms that the peer has promised, by group id. A replica that
// still lacks a promise repeats its request at its next election timeout.
func (p *peer) collectPromises() map[uint64]uint64 {
	h := p.host
	terms, missingReplicaIDs := p.promiseRequests.takeTerms()
	if len(terms) == 0 {
		return nil
	}
	request, response := &pb.RaftPositionRequest{
		FromNodeId: h.config.NodeID, ToNodeId: p.nodeID, FromAddress: h.config.Address,
		GroupIds: slices.Collect(maps.Keys(terms)), PromisedTerms: terms, MissingReplicaIds: missingReplicaIDs,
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

// promiseTerms raises the local replicas to request.PromisedTerms, and returns their terms once those are durable. It omits every group
// while the node has fenced requester.
func (h *Host) promiseTerms(ctx context.Context, requester *peer, request *pb.RaftPositionRequest) ([]*pb.RaftLogEnd, error) {
	if !h.isRunning() {
		return nil, kv.NewError(pb.Code_CODE_UNAVAILABLE, "node_id=%d has not started, and cannot sync a term", h.config.NodeID)
	}
	termsByLoop := map[*loop]map[uint64]uint64{}
	for groupID, term := range request.PromisedTerms {
		if replicaID := request.MissingReplicaIds[groupID]; replicaID != 0 && kv.GetNodeID(replicaID) != h.config.NodeID {
			return nil, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "group_id=%d has missing replica_id=%x: expected one of node_id=%d",
				groupID, replicaID, h.config.NodeID)
		}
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
				if requester.isFenced.Load() {
					break
				}
				if end := l.promiseTerm(groupID, term, request.MissingReplicaIds[groupID]); end != nil {
					ends = append(ends, end)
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

// promiseTerm raises the replica of groupID to term. It returns nil if there is none and missingReplicaID is 0, or if its replay may
// still change the voters.
func (l *loop) promiseTerm(groupID, term uint64, missingReplicaID kv.ReplicaID) *pb.RaftLogEnd {
	h, g := l.host, l.groups[groupID]
	if g == nil && missingReplicaID != 0 {
		h.groupMutex.RLock()
		tombstone := h.tombstones[groupID]
		h.groupMutex.RUnlock()
		if missingReplicaID <= tombstone { // That replica supports no leader again.
			return &pb.RaftLogEnd{GroupId: groupID, ReplicaId: missingReplicaID, CurrentTerm: term}
		}
		g = l.findReplica(groupID, missingReplicaID, true)
	}
	if g == nil || g.isRemoved || !h.isRecovered.Load() && g.hasUnappliedCommits() {
		return nil
	}
	g.adoptTerm(term)
	return &pb.RaftLogEnd{GroupId: groupID, ReplicaId: g.replicaID, CurrentTerm: g.term}
}
