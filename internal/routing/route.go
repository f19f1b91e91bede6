package routing

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// node is a store. All routes share one node for each id, so a change of address reaches them together.
type node struct {
	id       kv.NodeID
	endpoint atomic.Pointer[endpoint] // Nil while the address is unknown.
	queries  queryQueue

	quorumTime quorumTime // Of the ranges that it leads.
}

// endpoint is the address of a node with its LaneRequest connection.
type endpoint struct {
	address string
	peer    *transport.Peer
}

// Route is a cached range. A newer descriptor replaces the Route; a new leader does not.
type Route struct {
	// Range is immutable. After a split whose other half is not known yet, it is the parent's descriptor with narrowed
	// bounds: the parent's replicas serve that half or redirect.
	Range *pb.RangeDescriptor

	replicas     []*node              // Never empty.
	target       atomic.Pointer[node] // Receives the next attempt. Never nil.
	failureCount atomic.Int32         // Changes of target since the last success.
	// unansweredCount is the part of failureCount since a replica of the range last responded.
	unansweredCount    atomic.Int32
	awaitsPacedRefresh atomic.Bool // See schedulePacedRefresh.
	// hasReverseCall makes the next refresh also load the preceding ranges, which a reverse scan reads next.
	hasReverseCall atomic.Bool
	isRefusing     atomic.Bool               // See recordPrewrite.
	voters         atomic.Pointer[voterList] // Nil until a read has returned one.

	rangeQuorumTime    quorumTime
	voterSetQuorumTime *quorumTime // Never nil.

	mutex       sync.Mutex
	term        uint64    // Highest term whose leader is known.
	cursor      int       // Index in replicas of the last target that was chosen without a hint.
	refreshTime time.Time // When the directory last answered for this range.
	isQueued    bool      // A refresh is pending.
}

func (r *Route) isLocal() bool {
	endpoint := r.target.Load().endpoint.Load()
	return endpoint != nil && endpoint.peer.IsLocal()
}

// prefersLeaderConfirmation reports whether a read gains nothing from its caller's attestations. A leader in this process is as near to
// its followers as the caller. Behind a backlog, one confirmation of the leader serves many reads, whose responses then share a write.
func (r *Route) prefersLeaderConfirmation() bool {
	endpoint := r.target.Load().endpoint.Load()
	return endpoint != nil && (endpoint.peer.IsLocal() || endpoint.peer.IsBacklogged())
}

// listAddresses returns the known addresses of the replicas.
func (r *Route) listAddresses() (addresses []string) {
	for _, replica := range r.replicas {
		if endpoint := replica.endpoint.Load(); endpoint != nil {
			addresses = append(addresses, endpoint.address)
		}
	}
	return addresses
}

// setLeader follows a report that leader leads in term, unless a later term is known. A report for the known term
// counts only from a replica, because the directory repeats a dead leader until its successor reports.
func (r *Route) setLeader(leader *node, term uint64, isFromDirectory bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isFromDirectory {
		r.refreshTime = time.Now()
		r.awaitsPacedRefresh.Store(false)
	}
	if leader != nil && (term > r.term || term == r.term && !isFromDirectory) {
		r.term = term
		r.target.Store(leader)
	}
}

// inheritLeader copies the leader of the Route that r replaces, if it still is a replica.
func (r *Route) inheritLeader(previous *Route) {
	previous.mutex.Lock()
	term, target := previous.term, previous.target.Load()
	previous.mutex.Unlock()
	if slices.Contains(r.replicas, target) {
		r.setLeader(target, term, false)
	}
}

// IsFailing reports whether attempts have gone around the replicas twice since the last success.
func (r *Route) IsFailing() bool { return int(r.failureCount.Load()) >= 2*len(r.replicas) }

// HasFailed reports whether the last attempt found no leader, or the next one would find a store that is known to be silent. A
// transaction that learned so from its own attempt would have to roll back its locks in other ranges.
func (r *Route) HasFailed() bool {
	endpoint := r.target.Load().endpoint.Load()
	return r.failureCount.Load() > 0 || endpoint != nil && endpoint.peer.IsSilent()
}

// MayRefusePrewrite reports whether the last attempt found no leader, or the last prewrite was refused.
func (r *Route) MayRefusePrewrite() bool { return r.HasFailed() || r.isRefusing.Load() }

// recordPrewrite records whether the leader admits new locks, if request is a prewrite with the result err.
func (r *Route) recordPrewrite(request transport.Message, err error) {
	switch prewrite, isPrewrite := request.(*pb.PrewriteRequest); {
	case !isPrewrite:
	case err == nil:
		if r.isRefusing.Load() && !kv.HasOnlyDeletes(prewrite.Mutations) {
			r.isRefusing.Store(false)
		}
	case kv.HasCode(err, pb.Code_CODE_DISK_FULL), kv.HasCode(err, pb.Code_CODE_OVERLOADED),
		kv.HasCode(err, pb.Code_CODE_UNAVAILABLE):
		r.isRefusing.Store(true)
	}
}

// skipTarget selects the next replica if failed still is the target, so concurrent failures advance by one step.
// The cursor is independent of hints: a replica that keeps naming a dead leader cannot hide the others.
func (r *Route) skipTarget(failed *node) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.target.Load() != failed {
		return
	}
	r.cursor = (r.cursor + 1) % len(r.replicas)
	if r.replicas[r.cursor] == failed {
		r.cursor = (r.cursor + 1) % len(r.replicas)
	}
	r.target.Store(r.replicas[r.cursor])
	r.failureCount.Add(1)
	r.unansweredCount.Add(1)
}

// narrowBounds returns a Route with the replicas and leader of r for [startKey, endKey).
func (r *Route) narrowBounds(startKey, endKey []byte) *Route {
	narrowed := &Route{replicas: r.replicas, voterSetQuorumTime: r.voterSetQuorumTime, Range: &pb.RangeDescriptor{
		RangeId: r.Range.RangeId, StartKey: startKey, EndKey: endKey, Version: r.Range.Version,
		Membership: r.Range.Membership,
	}}
	narrowed.target.Store(r.replicas[0])
	narrowed.inheritLeader(r)
	return narrowed
}
