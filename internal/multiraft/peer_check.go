package multiraft

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A restarted node cannot tell from its own disk whether it has lost its last syncs. It therefore compares its log
// with that of each required peer, which is any peer that may share such a sync. No timeout ends the comparison.
//
// Invariant: a replica counts toward no quorum while it could form one with voters that have not answered, one of them
// required. After an answer, the vote floors protect the entries that only the peer holds. A replica that continues without a
// required voter also needs promises (term_promises.go), and a large group discounts provisional ends (provisional_ends.go)
// and lost voters (lost_voters.go). A leader or candidate must have answered too (unanswered_leader.go), and unapplied
// voters count as well (unapplied_memberships.go). Replaced voters have no quorum (recorded_voters.go), except before an upgrade is
// finalized (unrecorded_voters.go). isSuspendedIn makes the decision, and caught_up_groups.go limits what a replica reports. Package restartmodel checks the rules for fixed voters.

const (
	positionQueryTimeout     = time.Second
	maxPositionQueryInterval = 200 * time.Millisecond
)

// peerCheck is the comparison that follows a restart.
type peerCheck struct {
	mutex sync.Mutex                 // Serializes the writers of state.
	state atomic.Pointer[checkState] // Never nil.

	slowQuerySlot chan struct{} // A semaphore with one slot. See waitForQuerySlot.
}

// checkState is immutable.
type checkState struct {
	peers              map[kv.NodeID]peerResult
	startupGroups      map[uint64]startupGroup
	reportedTerms      map[uint64]uint64    // The highest term of each group that a peer has reported with a new floor.
	reportedVoters     map[uint64]*voterSet // The newest that the answers have named for each group.
	round              uint64               // See startRound.
	groupRounds        map[uint64]uint64    // The round in which the answers for each group were last outdated.
	hasUnansweredPeer  bool                 // A required peer has not answered, awaits a voter, or has an outdated answer.
	hasOnlySmallGroups bool                 // Neither startupGroups nor reportedVoters has a large group. It is false during updateState's modify.
	pendingNodeIDs     []kv.NodeID          // Those peers, and the ones with binding floors or unadopted terms. Ascending.

	lostRequiredNodeIDs []kv.NodeID // The peers with needsSubstitutes or wasLostBeforeRestart. Ascending.
	awaitedNodeIDs      []kv.NodeID // The required peers that have not answered. Ascending.
	removedNodeIDs      []kv.NodeID // The stores that no group includes any more. Ascending.
}

// startupGroup describes the last committed membership of a group at the start.
type startupGroup struct {
	membershipVersion uint64
	replicaCount      int
	membership        *pb.Membership
	newerVoters       *voterSet // Those of membership if that is from Config.GetNewerMembership, and otherwise nil.
}

// peerResult is what the node has learnt from one peer. Its maps have group ids as keys.
type peerResult struct {
	isRequired       bool
	isSkipped        bool                      // The comparison has ended early, because the peer is lost or dispensable.
	needsSubstitutes bool                      // The peer was lost while it was required and pending. See requireSubstitutes.
	isRecovering     bool                      // The last answer preceded the end of the peer's replay. It is false without a fencer.
	isAwaitingPeer   bool                      // The last answer preceded that of a peer that this peer requires. It is false without a fencer.
	hasFencedEnds    bool                      // The peer's fence supplied floors, which bind without its answer.
	position         *pb.LogPosition           // Of the peer's own log.
	ends             map[uint64]*pb.RaftLogEnd // Of the last answer. Nil before the first.
	floors           map[uint64]*pb.RaftLogEnd // The ends of the first answer that the local log has not reached.

	wasLostBeforeRestart bool                      // An earlier process has set needsSubstitutes, and the peer has not answered since.
	endsOfLostPeer       map[uint64]*pb.RaftLogEnd // Of the last answer of a skipped peer, or nil. Only their memberships count.

	unappliedMemberships map[uint64][]*pb.Membership // Those of the answer that set the floor, while later answers list them.

	provisionalEnds map[uint64]*pb.RaftLogEnd // The ends whose floors the next answer replaces, because the peer is suspended.
	promisedTerms   map[uint64]uint64         // The terms that the peer had synced before the answer that set its floor.
	largeGroupTerms map[uint64]uint64         // Those of promisedTerms for which the end in that answer had a large membership.
	promiseVersions map[uint64]uint64         // The highest voterSet.version for which each of largeGroupTerms counts.
	unadoptedTerms  map[uint64]uint64         // The terms that a required peer has reported, and the local replicas have not reached.
	recoveredNonce  uint64                    // Of the first process that has answered after its recovery, or 0.
	round           uint64                    // The value of checkState.round before the last answered query.
	lossRound       uint64                    // The first round after the loss that set needsSubstitutes, or 0 if that preceded the start.
}

func (r peerResult) isAwaited() bool { return r.isRequired && r.ends == nil }

func (s *checkState) hasAwaitedPeer() bool { return len(s.awaitedNodeIDs) > 0 }

// requirePeer makes nodeID required, unless it is skipped, removed or newer than the restart.
func (s *checkState) requirePeer(nodeID kv.NodeID) {
	if result, isQueried := s.peers[nodeID]; isQueried && !result.isSkipped && !result.isRequired {
		result.isRequired = true
		s.peers[nodeID] = result
	}
}

func (s *checkState) isUnanswered(result peerResult) bool {
	return result.isAwaited() || result.isRequired && (s.mayAwaitVoter(result) || s.hasOutdatedEnd(result))
}

// selectVoters returns the mask of the voters whose result satisfies isSelected. A peer without a result is newer than the restart,
// or is removed.
func (s *checkState) selectVoters(voters *voterSet, isSelected func(peerResult) bool) (mask uint64) {
	for i, p := range voters.peers {
		if p == nil {
			continue
		}
		if result, isQueried := s.peers[p.nodeID]; isQueried && isSelected(result) {
			mask |= 1 << i
		}
	}
	return mask
}

// getAwaitedMask returns the required voters that have not answered.
func (s *checkState) getAwaitedMask(voters *voterSet) uint64 {
	return s.selectVoters(voters, peerResult.isAwaited)
}

func (r peerResult) hasBindingFloors() bool {
	return (r.isRequired || r.hasFencedEnds) && len(r.floors) > 0
}

// updateState publishes a copy of the state that modify has changed.
func (c *peerCheck) updateState(modify func(*checkState)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.state.Load()
	next := &checkState{
		peers: maps.Clone(previous.peers), startupGroups: previous.startupGroups,
		reportedVoters: previous.reportedVoters, reportedTerms: previous.reportedTerms,
		round: previous.round, groupRounds: previous.groupRounds, removedNodeIDs: previous.removedNodeIDs,
	}
	modify(next)
	next.requireSubstitutes()
	next.hasOnlySmallGroups = !next.hasLargeGroup()
	for nodeID, result := range next.peers {
		if result.needsSubstitutes || result.wasLostBeforeRestart {
			next.lostRequiredNodeIDs = append(next.lostRequiredNodeIDs, nodeID)
		}
		if result.isAwaited() {
			next.awaitedNodeIDs = append(next.awaitedNodeIDs, nodeID)
		}
		if isUnanswered := next.isUnanswered(result); isUnanswered || result.hasBindingFloors() || len(result.unadoptedTerms) > 0 {
			next.hasUnansweredPeer = next.hasUnansweredPeer || isUnanswered
			next.pendingNodeIDs = append(next.pendingNodeIDs, nodeID)
		}
	}
	slices.Sort(next.pendingNodeIDs)
	slices.Sort(next.lostRequiredNodeIDs)
	slices.Sort(next.awaitedNodeIDs)
	c.state.Store(next)
}

// startPeerCheck queries peers in the background, and waits up to absentPeerTimeout for the required
// ones, so that a node with a stale disk usually never starts.
func (h *Host) startPeerCheck(
	ctx context.Context, peers map[kv.NodeID]peerResult, startupGroups map[uint64]startupGroup,
) error {
	h.peerCheck.updateState(func(state *checkState) {
		state.startupGroups = startupGroups
		maps.Copy(state.peers, peers)
	})
	h.markStartupPeers(startupGroups)
	for nodeID, result := range peers {
		if p := h.getPeer(nodeID); result.isSkipped {
			h.startGoroutine(p.queryMembershipsOnRequest)
		} else {
			h.startGoroutine(p.compareLogs)
		}
	}
	deadline := time.Now().Add(absentPeerTimeout)
	return h.pollUntil(ctx, time.Millisecond, func() (bool, error) {
		return !h.peerCheck.state.Load().hasAwaitedPeer() || !time.Now().Before(deadline), nil
	})
}

// compareLogs queries the peer until the local log has reached its floors, or its answer is no longer needed. It
// continues while a replica is suspended, since a later answer may name the voters that end the doubt. While a required peer
// has not answered, it then waits for requests for promises, which a later split or snapshot may cause.
func (p *peer) compareLogs() {
	h, check := p.host, &p.host.peerCheck
	backoff := retry.Backoff{Initial: positionQueryInterval, Maximum: maxPositionQueryInterval}
	for p.waitUntilQueryIsNeeded() && p.waitForQuerySlot() {
		result := check.state.Load().peers[p.nodeID]
		var reportedTerms map[uint64]uint64
		var roundTrip time.Duration // Of a query that has succeeded.
		wasAwaited, promisedTerms := result.isAwaited(), p.collectPromises()
		stateAtQuery, queryTime := check.state.Load(), time.Now()
		membershipVersions := p.listNewerMembershipVersions(stateAtQuery, result)
		response := p.sendPositionQuery(&pb.RaftPositionRequest{MembershipVersions: membershipVersions})
		// A node that cannot finish its recovery still answers, and may be declared lost.
		if response != nil && (!response.IsRecovering || !h.isPeerLost(p.nodeID)) {
			if err := h.CheckPosition(response.Position); err != nil {
				h.stopWithError(err)
				return
			}
			roundTrip = time.Since(queryTime)
			stateAtQuery.markRecoveringEnds(response)
			reportedTerms = result.applyAnswer(stateAtQuery, response, promisedTerms, membershipVersions)
			// A lost peer that has returned is compared as it would have been without its loss.
			result.isRequired, result.wasLostBeforeRestart = result.isRequired || result.wasLostBeforeRestart, false
			result.isRecovering = response.IsRecovering && h.fencer != nil
			result.isAwaitingPeer = response.IsAwaitingPeer && h.fencer != nil
		} else if h.isPeerLost(p.nodeID) && p.recordSkippedLog(result) == nil {
			p.skipComparison(result)
			p.queryMembershipsOnRequest()
			return
		}
		result.floors = h.listUnreachedEnds(result.floors)
		result.isRequired = result.isRequired || result.ends != nil && stateAtQuery.hasLargeGroupFloor(result)
		if result.isRequired {
			result.unadoptedTerms = h.listUnadoptedTerms(mergeMaxima(result.unadoptedTerms, reportedTerms))
		}
		voters := h.listReportedVoters(result.ends)
		if h.recordForgottenVoters(voters) != nil { // The answer is dropped, like a lost one.
			if p.requestQuery(); retry.Sleep(h.ctx, maxPositionQueryInterval) != nil {
				return
			}
			continue
		}
		var previousState *checkState
		check.updateState(func(state *checkState) {
			previousState = check.state.Load()
			result.isRequired = result.isRequired || state.peers[p.nodeID].isRequired
			state.peers[p.nodeID] = result
			state.mergeReportedVoters(voters)
			state.reportedTerms = mergeMaxima(state.reportedTerms, reportedTerms)
			if wasAwaited {
				state.startRound(result)
			}
		})
		h.resumeQueries(previousState)
		if !p.waitForNextQuery(result, &backoff, roundTrip) {
			return
		}
	}
}

// resumeQueries wakes the queries that the updates since previousState have made necessary.
func (h *Host) resumeQueries(previousState *checkState) {
	if h.peerCheck.state.Load().round != previousState.round {
		h.repeatOutdatedQueries()
	}
	h.repeatInconclusiveQueries(previousState)
	h.queryNewlyRequiredPeers(previousState)
}

// waitUntilQueryIsNeeded returns false if the host has stopped. The loss of another peer can make this one required at any time.
func (p *peer) waitUntilQueryIsNeeded() bool {
	for {
		state := p.host.peerCheck.state.Load()
		if result := state.peers[p.nodeID]; p.hasQueryRequest.Swap(false) || result.isRequired || result.hasFencedEnds ||
			result.wasLostBeforeRestart || state.hasUnansweredPeer {
			return true
		}
		if !p.waitForQueryTimer(nil) {
			return false
		}
	}
}

// waitForNextQuery returns false if the comparison with the peer, whose result is given, has ended. With a fencer it only pauses,
// because the loss of another peer can outdate the answer.
func (p *peer) waitForNextQuery(result peerResult, backoff *retry.Backoff, roundTrip time.Duration) bool {
	state := p.host.peerCheck.state.Load()
	needsAnswer := state.hasUnansweredPeer && (result.ends == nil || result.isRecovering || len(result.provisionalEnds) > 0 ||
		state.hasOutdatedEnd(result) || state.mayAwaitVoter(result))
	var retryTimer <-chan time.Time
	if needsAnswer || result.wasLostBeforeRestart || len(result.floors) > 0 || len(result.unadoptedTerms) > 0 || p.host.needsNewerAnswers() {
		delay := backoff.DrawDelay() * p.selectQuerySlowdown(result)
		if len(state.peers) > peersPerSlowdown {
			delay = max(delay, min(latenessFactor*roundTrip, maxLatenessDelay))
		}
		retryTimer = time.After(delay)
	} else if p.host.fencer == nil && !state.hasUnansweredPeer && !result.mayBecomeInconclusive() {
		return false
	}
	p.isQueryPaused.Store(retryTimer == nil)
	defer p.isQueryPaused.Store(false)
	return p.waitForQueryTimer(retryTimer)
}

// queryPosition asks the peer for its record of this node and its log ends. It returns nil if the call fails.
// groupIDs, if any, replace the shared groups.
func (p *peer) queryPosition(groupIDs ...uint64) *pb.RaftPositionResponse {
	return p.sendPositionQuery(&pb.RaftPositionRequest{GroupIds: groupIDs})
}

// sendPositionQuery is queryPosition for request, whose sender and receiver it sets.
func (p *peer) sendPositionQuery(request *pb.RaftPositionRequest) *pb.RaftPositionResponse {
	h, response := p.host, &pb.RaftPositionResponse{}
	request.FromNodeId, request.ToNodeId, request.FromAddress = h.config.NodeID, p.nodeID, h.config.Address
	if p.callPosition(request, response) == nil {
		return response
	}
	if p.isQueriedSlowly() {
		p.releaseConnection() // The transport would redial several times before the next query.
	}
	p.resolveAddress()
	// One broken link must not stop the groups that both nodes share with a third.
	relays := slices.DeleteFunc(h.listPeers(), func(other *peer) bool { return other == p || !other.isAnswering() })
	if request.IsForRelay = true; len(relays) == 0 || relays[rand.IntN(len(relays))].callPosition(request, response) != nil {
		return nil
	}
	return response
}

// isAnswering reports whether the peer sends heartbeats, even if it is fenced.
func (p *peer) isAnswering() bool { return p.isMonitored() && p.silentTicks.Load() < suspectTicks }

func (p *peer) callPosition(request *pb.RaftPositionRequest, response *pb.RaftPositionResponse) error {
	route := p.getRoute()
	if route == nil {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "node_id=%d has no known address", p.nodeID)
	}
	p.unusedTicks.Store(0)
	return route.connection.Call(p.host.ctx, methodGetPosition, request, response, positionQueryTimeout)
}

// relayPosition passes request on to its node, if that answers this one.
func (h *Host) relayPosition(request *pb.RaftPositionRequest, reply *pb.RaftPositionResponse) error {
	target := h.getPeer(request.ToNodeId)
	if !target.isAnswering() {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "node_id=%d does not hear node_id=%d", h.config.NodeID, request.ToNodeId)
	}
	request.IsForRelay = false
	return target.callPosition(request, reply)
}

// applyAnswer sets the floors from the first answer, and from one that follows a provisional end, an outdated end or
// promisedTerms, first describes a forgotten group or one of membershipVersions, or withdraws a floor. It returns the terms that came
// with those floors. It raises no other floor: later entries were not acknowledged before the restart. It lowers one if a leader has
// replaced the peer's entries, and drops one whose holder cannot be elected.
func (r *peerResult) applyAnswer(
	stateAtQuery *checkState, response *pb.RaftPositionResponse, promisedTerms, membershipVersions map[uint64]uint64,
) (terms map[uint64]uint64) {
	previous, didAwaitVoter := *r, r.awaitsVoter() || r.isRecovering || r.isAwaitingPeer
	r.position, r.ends, r.round = response.ReceiverPosition, indexLogEnds(response.LogEnds), stateAtQuery.round
	r.floors, r.provisionalEnds, terms = map[uint64]*pb.RaftLogEnd{}, map[uint64]*pb.RaftLogEnd{}, map[uint64]uint64{}
	if r.recoveredNonce == 0 && !response.IsRecovering {
		r.recoveredNonce = response.ReceiverPosition.GetNonce()
	}
	isSameProcess := !response.IsRecovering && response.ReceiverPosition.GetNonce() == previous.recoveredNonce
	r.promisedTerms = mergeMaxima(previous.promisedTerms, promisedTerms)
	largeGroupTerms := maps.Clone(promisedTerms)
	maps.DeleteFunc(largeGroupTerms, func(groupID, _ uint64) bool { return !hasLargeMembership(r.ends[groupID]) })
	r.largeGroupTerms = mergeMaxima(previous.largeGroupTerms, largeGroupTerms)
	r.promiseVersions = mergeMaxima(previous.promiseVersions, r.listPromiseVersions(largeGroupTerms, response.IsAwaitingPeer))
	r.unappliedMemberships = map[uint64][]*pb.Membership{}
	for groupID, end := range r.ends {
		floor := previous.floors[groupID]
		setsFloor := previous.ends == nil || previous.provisionalEnds[groupID] != nil || stateAtQuery.isEndOutdated(previous, groupID) ||
			promisedTerms[groupID] != 0 || didAwaitVoter && isFirstDescription(previous.ends[groupID], end) ||
			membershipVersions[groupID] != 0 && previous.ends[groupID] == nil || isSameProcess && isFloorWithdrawn(floor, end)
		if len(end.UnappliedMemberships) > 0 {
			r.unappliedMemberships[groupID] = selectUnappliedMemberships(previous.unappliedMemberships[groupID], end, setsFloor || previous.isRecovering)
		}
		switch {
		case setsFloor:
			r.floors[groupID], terms[groupID] = end, end.CurrentTerm
			if end.IsSuspended {
				r.provisionalEnds[groupID] = end
			}
		case floor == nil:
		case end.IsSuspended || isLogEndAfter(end, floor.Term, floor.Index):
			r.floors[groupID] = floor
		default:
			r.floors[groupID] = end
		}
	}
	return terms
}

// mergeMaxima returns the higher value for each key of two maps. It modifies neither.
func mergeMaxima(values, newValues map[uint64]uint64) map[uint64]uint64 {
	if len(newValues) == 0 {
		return values
	}
	merged := maps.Clone(newValues)
	for key, value := range values {
		merged[key] = max(merged[key], value)
	}
	return merged
}

func (h *Host) isPeerLost(nodeID kv.NodeID) bool {
	if h.fencer != nil {
		return h.fencer.isPeerLost(nodeID)
	}
	return h.config.IsPeerDispensable != nil && h.config.IsPeerDispensable(nodeID)
}

// isSuspended reports whether the replica, whose voters are given, must count toward no quorum. Any goroutine may call
// it.
func (g *Group) isSuspended(voters *voterSet) bool {
	return g.isSuspendedIn(g.host.peerCheck.state.Load(), voters)
}

func (g *Group) isSuspendedIn(state *checkState, voters *voterSet) bool {
	return state.maySuspend() && (g.lacksAnswers(state, voters) || g.lacksPromises(state, voters))
}

// maySuspend is false if no replica is suspended.
func (s *checkState) maySuspend() bool {
	return s.hasUnansweredPeer || len(s.lostRequiredNodeIDs) > 0 && !s.hasOnlySmallGroups
}

// lacksAnswers reports whether the replica is suspended whatever its voters promise.
func (g *Group) lacksAnswers(state *checkState, voters *voterSet) bool {
	if !state.hasUnansweredPeer {
		return false
	}
	if voters.isUnknown() { // The replay of a split may be about to supply them.
		return !g.host.isRecovered.Load()
	}
	// The replica cannot learn a newer membership from a leader while it is suspended. Its floors cover the older ones.
	newest, voters := g.getNewestVoters(state, voters), voters.getRestartVoters()
	if g.hasRemovedVoter(state, newest) || g.mayHaveNewerVoters(state, newest) {
		return true
	}
	if !g.hasUnknownMajority(state, newest) {
		return false
	}
	return voters.selfMask == 0 || state.getAwaitedMask(newest) != 0 || g.hasUnknownMajority(state, voters)
}

// isUnconfirmed reports whether voters are from the disk or from an answer, and not from a change that groupID has applied since the start.
func (s *checkState) isUnconfirmed(groupID uint64, voters *voterSet) bool {
	return voters.version <= s.startupGroups[groupID].membershipVersion || voters == s.reportedVoters[groupID]
}

// hasUnknownMajority reports whether the replica may have formed a majority of voters whose logs it does not know.
func (g *Group) hasUnknownMajority(state *checkState, voters *voterSet) bool {
	mayBeReplaced := !g.host.areVotersRecorded() && state.isUnconfirmed(g.id, voters)
	unknownMask, suspectMask, isInDoubt := voters.selfMask, state.getProvisionalMask(g.id, voters), false
	for i, p := range voters.peers {
		if p == nil {
			continue
		}
		result, isQueried := state.peers[p.nodeID]
		switch {
		case !isQueried: // The peer is newer than the restart, or is removed.
		case result.ends == nil || state.isEndOutdated(result, g.id):
			// A lost voter cannot report that an unanswered peer has replaced it.
			isLost := mayBeReplaced && (result.needsSubstitutes || result.wasLostBeforeRestart)
			unknownMask, isInDoubt = unknownMask|1<<i, isInDoubt || result.isRequired || isLost
		case result.ends[g.id] == nil && mayBeReplaced:
			// The disk may have lost the change that replaced this voter with the unanswered peer.
			unknownMask, isInDoubt = unknownMask|1<<i, true
		case result.isRequired && result.provisionalEnds[g.id].GetAwaitsVoter():
			isInDoubt = true
		case result.isRequired && len(voters.replicaIDs) >= minLargeGroupSize && !hasLargeMembership(result.ends[g.id]) &&
			state.mayAwaitVoter(result):
			// The peer may have led the group, and lost the split or the membership change that made it large. Its disk is then old.
			suspectMask, isInDoubt = suspectMask|1<<i, true
		}
	}
	return isInDoubt && voters.selfMask != 0 && voters.hasAnyMajorityWithSuspects(unknownMask, suspectMask)
}

// ListAwaitedPeers returns the required peers that have not answered or await a voter, if a replica is suspended.
func (h *Host) ListAwaitedPeers() []kv.NodeID {
	state := h.peerCheck.state.Load()
	if !state.hasUnansweredPeer || !h.hasSuspendedReplica(state) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(state.pendingNodeIDs), func(nodeID kv.NodeID) bool { return !state.isUnanswered(state.peers[nodeID]) })
}

func (h *Host) hasSuspendedReplica(state *checkState) bool {
	h.groupMutex.RLock()
	defer h.groupMutex.RUnlock()
	for _, g := range h.groups {
		if g.isSuspendedIn(state, g.view.Load().voters) {
			return true
		}
	}
	return false
}

// ListPendingPeers returns the required peers with which the comparison is unfinished. The caller must not modify them.
func (h *Host) ListPendingPeers() []kv.NodeID { return h.peerCheck.state.Load().pendingNodeIDs }
