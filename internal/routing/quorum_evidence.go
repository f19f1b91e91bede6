package routing

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A response that a quorum has replicated or confirmed is evidence for other ranges too: its leader's store works, and a majority of
// its voters' stores reach each other. A range with both kinds of evidence serves, or can elect a leader that does. Placement bounds the
// number of voter sets, so a busy client has such evidence for nearly every range, although it uses each one rarely.

// quorumTimeResolution bounds the rate of stores to a quorumTime, which all processors load.
const quorumTimeResolution = time.Millisecond

// quorumTime is the time of the latest such response, in Unix nanoseconds.
type quorumTime struct{ atomic.Int64 }

func (t *quorumTime) advanceTo(now int64) {
	if time.Duration(now-t.Load()).Abs() >= quorumTimeResolution {
		t.Store(now)
	}
}

// RecordQuorumResponse follows a response of the leader of r that a quorum has replicated or confirmed.
func (r *Route) RecordQuorumResponse() {
	now := time.Now().UnixNano()
	r.target.Load().quorumTime.advanceTo(now)
	r.voterSetQuorumTime.advanceTo(now)
	r.rangeQuorumTime.advanceTo(now)
}

// HasRecentResponse reports whether r itself has had a RecordQuorumResponse within maxAge. Unlike HasRecentQuorum, it does not rely on
// the cached voters, which are outdated if the range has moved while it was idle.
func (r *Route) HasRecentResponse(maxAge time.Duration) bool {
	return time.Duration(time.Now().UnixNano()-r.rangeQuorumTime.Load()) < maxAge
}

// HasRecentQuorum reports whether both the leader's store and the voters' stores have had a RecordQuorumResponse within maxAge.
func (r *Route) HasRecentQuorum(maxAge time.Duration) bool {
	oldest := min(r.target.Load().quorumTime.Load(), r.voterSetQuorumTime.Load())
	return time.Duration(time.Now().UnixNano()-oldest) < maxAge
}

// getVoterSetQuorumTime returns the quorumTime that all ranges share whose voters are on the stores of those of membership.
func (c *routeCache) getVoterSetQuorumTime(membership *pb.Membership) *quorumTime {
	var key []byte
	for _, voters := range [][]kv.ReplicaID{membership.Voters, membership.OutgoingVoters} {
		nodeIDs := make([]kv.NodeID, len(voters))
		for index, replicaID := range voters {
			nodeIDs[index] = kv.GetNodeID(replicaID)
		}
		slices.Sort(nodeIDs)
		key = binary.AppendUvarint(key, uint64(len(nodeIDs)))
		for _, nodeID := range nodeIDs {
			key = binary.AppendUvarint(key, uint64(nodeID))
		}
	}
	if c.voterSetQuorumTimes[string(key)] == nil {
		c.voterSetQuorumTimes[string(key)] = new(quorumTime)
	}
	return c.voterSetQuorumTimes[string(key)]
}
