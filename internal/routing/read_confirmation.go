package routing

import (
	"context"
	"math"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A read needs proof that no later term of its range had a leader when the read timestamp was issued. The leader can get it
// from its followers, which takes a round trip. The caller saves that round trip by querying the followers itself:
//
//  1. A response of the leader carries a voter list: its term, and the replica id and incarnation of each voter.
//  2. A later read names that list, and the caller asks enough followers to attest the term, in parallel with the read.
//  3. The leader replies without a confirmation if the list is still current after the read.
//  4. The caller uses the response once the leader and the attesting followers form a quorum.
//
// Invariant: a read counts only queries that are sent after its attempt began, and so after its timestamp was issued. With an
// earlier query, follower B could attest leader A's term, B and C could then elect C and commit below the timestamp, and A
// would return the overwritten value.

const (
	// probeInterval is the minimum time between two queries to a store or voter that no read selects.
	probeInterval = 500 * time.Millisecond
	// A follower is not selected if its latency exceeds the leader's by both this factor and this margin.
	maxLatencyFactor = 4
	latencyMargin    = 10 * time.Millisecond
)

// errUnconfirmed discards the response of an attempt whose attestations have failed.
var errUnconfirmed = kv.NewError(pb.Code_CODE_UNAVAILABLE, "no quorum of the range's replicas has attested the leader's term")

// voterList indexes a pb.RangeVoterList. Bit i of a mask stands for voters[i].
type voterList struct {
	id, rangeID, term uint64
	storeEpoch        uint32
	quorum            kv.Quorum
	leader            *voter // Nil if the leader is no voter.
	leaderMask        uint64
	voters            []*voter
}

// voter is one incarnation of a replica in a voterList.
type voter struct {
	list      *voterList
	store     *node
	replicaID kv.ReplicaID
	nonce     uint64 // 0 for the leader, and for a follower that cannot attest.
	// rejectionTime is 0 unless the voter has rejected its last query. It is then the attester's time of that query or of
	// the latest probe.
	rejectionTime atomic.Int64

	// queryPosition is the sequence number of the voter's last batch, followed by queryIndexBitCount bits with its index there. It
	// changes under the mutex of the store's queue.
	queryPosition atomic.Uint64
}

// readResponse is a pb.GetResponse or a pb.ScanResponse.
type readResponse interface {
	GetIsUnconfirmed() bool
	GetVoterList() *pb.RangeVoterList
}

// readConfirmation is the caller's part in the confirmation of a Call's current attempt.
type readConfirmation struct {
	isLeftToLeader bool // An earlier attempt has ended with errUnconfirmed.
	isOffered      bool // The request has is_confirmed_by_caller.
	list           *voterList
	queries        [4]query // Enough for nine voters.
	queryCount     int
}

// startConfirmation precedes each attempt of call on route. It has no effect unless call is a read that stores do not pace. A paced
// read takes longer than the leader's confirmation, which it overlaps.
func (r *Router) startConfirmation(call *Call, route *Route) {
	var listID *uint64
	var isConfirmedByCaller *bool
	var isPaced bool
	switch request := call.Request.(type) {
	case *pb.GetRequest:
		listID, isConfirmedByCaller = &request.VoterListId, &request.IsConfirmedByCaller
		isPaced = request.IsBackground || request.IsLowPriority
	case *pb.ScanRequest:
		listID, isConfirmedByCaller = &request.VoterListId, &request.IsConfirmedByCaller
		isPaced = request.IsBackground || request.IsLowPriority
	}
	if _, isRead := call.Response.(readResponse); listID == nil || !isRead || isPaced {
		return
	}
	confirmation, list := &call.confirmation, route.voters.Load()
	*confirmation, *listID = readConfirmation{isLeftToLeader: confirmation.isLeftToLeader}, kv.UnknownVoterListID
	if list != nil {
		*listID = list.id
		confirmation.isOffered = !confirmation.isLeftToLeader && !route.prefersLeaderConfirmation() && r.queryFollowers(confirmation, list)
	}
	*isConfirmedByCaller = confirmation.isOffered
}

// queryFollowers queries the fastest followers that form a quorum with the leader, and reports whether it has done so.
func (r *Router) queryFollowers(confirmation *readConfirmation, list *voterList) bool {
	now := r.attester.getTime()
	confirmation.list = list
	mask, isReached := list.selectQuorum()
	if bits.OnesCount64(mask&^list.leaderMask) > len(confirmation.queries) {
		mask, isReached = 0, false
	}
	for index, v := range list.voters {
		if mask&^list.leaderMask>>index&1 != 0 {
			confirmation.queries[confirmation.queryCount] = r.attester.addQuery(v, now)
			confirmation.queryCount++
		} else if v.claimProbe(now) {
			r.attester.addQuery(v, now)
		}
	}
	return isReached
}

// selectQuorum returns the mask of the leader and the fastest usable followers, and whether that is a quorum.
func (l *voterList) selectQuorum() (mask uint64, isReached bool) {
	maxLatency := time.Duration(math.MaxInt64 - 1)
	if l.leader != nil {
		if latency := l.leader.store.queries.getLatency(); latency != unusableLatency {
			maxLatency = maxLatencyFactor*latency + latencyMargin
		}
	}
	for mask = l.leaderMask; !l.quorum.IsReached(mask); {
		index := l.quorum.SelectVoter(mask, func(index int) time.Duration { return l.voters[index].getCost() })
		if l.voters[index].getCost() > maxLatency {
			return 0, false
		}
		mask |= 1 << index
	}
	return mask, true
}

// getCost returns the latency of the voter's store, halved if a query would join a batch and so cost no frame.
func (v *voter) getCost() time.Duration {
	switch latency := v.store.queries.getLatency(); {
	case v.nonce == 0 || v.rejectionTime.Load() != 0:
		return unusableLatency
	case latency != unusableLatency && v.store.queries.openBatch.Load() != nil:
		return latency / 2
	default:
		return latency
	}
}

// claimProbe reports whether the caller should send a query that no read awaits, to update the latency of the voter's store or
// to end a rejection.
func (v *voter) claimProbe(now time.Duration) bool {
	lastTime := &v.store.queries.lastQueryTime
	if v.nonce != 0 && v.rejectionTime.Load() != 0 {
		lastTime = &v.rejectionTime
	}
	previous := lastTime.Load()
	return now-time.Duration(previous) >= probeInterval && lastTime.CompareAndSwap(previous, int64(now))
}

// finishConfirmation follows a successful attempt of call. It returns errUnconfirmed or ctx.Err() if the response is void.
func (r *Router) finishConfirmation(ctx context.Context, call *Call) error {
	response, isRead := call.Response.(readResponse)
	if !isRead {
		return nil
	}
	if update := response.GetVoterList(); update != nil {
		r.cache.updateVoters(update)
	}
	if !response.GetIsUnconfirmed() {
		return nil
	}
	confirmation := &call.confirmation
	if confirmation.isOffered && (r.awaitAttestations(ctx, confirmation) || r.queryOtherFollowers(ctx, confirmation)) {
		return nil
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	confirmation.isLeftToLeader = true
	return errUnconfirmed
}

// awaitAttestations reports whether every query of confirmation succeeds.
func (r *Router) awaitAttestations(ctx context.Context, confirmation *readConfirmation) bool {
	for _, q := range confirmation.queries[:confirmation.queryCount] {
		if !r.attester.awaitAttestation(ctx, q) {
			return false
		}
	}
	return true
}

// queryOtherFollowers follows a query of first that has failed or is overdue, and so made its voter unusable. It reports whether
// another quorum attests the term, or the first one has done so meanwhile. That takes one round trip, and repeating the read two.
func (r *Router) queryOtherFollowers(ctx context.Context, first *readConfirmation) bool {
	var second readConfirmation
	return ctx.Err() == nil &&
		(r.queryFollowers(&second, first.list) && r.awaitAttestations(ctx, &second) || r.awaitAttestations(ctx, first))
}

// updateVoters merges the route of report into the cache, and attaches the list to the cached route of that range.
func (c *routeCache) updateVoters(report *pb.RangeVoterList) {
	descriptor := report.GetRoute().GetRange()
	findRoute := func() *Route {
		if route := c.findRoute(descriptor.GetStartKey(), false); route != nil && route.Range.RangeId == descriptor.GetRangeId() {
			return route
		}
		return nil
	}
	if route := findRoute(); route != nil && route.voters.Load() != nil && route.voters.Load().id == report.Id {
		return
	}
	c.updateRoutes([]*pb.RangeRoute{report.Route}, false)
	route, list := findRoute(), &voterList{id: report.Id, rangeID: descriptor.GetRangeId(), term: report.GetRoute().GetTerm()}
	if route == nil || len(report.Voters) > kv.MaxVoterCount {
		return
	}
	list.quorum, list.storeEpoch = kv.NewQuorum(report.Voters), report.StoreEpoch
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, reported := range report.Voters {
		v := &voter{list: list, store: c.getNode(kv.GetNodeID(reported.ReplicaId)), replicaID: reported.ReplicaId, nonce: reported.Nonce}
		if list.voters = append(list.voters, v); reported.IsLeader {
			list.leader, list.leaderMask = v, 1<<index
		}
	}
	route.voters.Store(list)
}
