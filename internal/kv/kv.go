// Package kv defines the values that every layer shares: timestamps, ids, key spans, limits and errors.
package kv

import (
	"bytes"
	"math"
	"slices"
	"time"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The id and timestamp types are aliases, so that protobuf fields need no conversion.
type (
	// Timestamp is Unix milliseconds << LogicalBits, plus a counter.
	Timestamp = uint64
	// NodeID identifies one data directory of a store or meta member. Ids start at 1 and are never reused.
	NodeID = uint32
	// RangeID identifies a range and its Raft group.
	RangeID = uint64
	// ReplicaID identifies one member of one Raft group.
	ReplicaID = uint64
)

// LogicalBits is the width of a timestamp's counter.
const LogicalBits = 18

// Limits on user data.
const (
	MaxKeySize             = 4 << 10
	MaxValueSize           = 4 << 20
	MaxTransactionSize     = 100 << 20
	MaxTransactionKeyCount = 500_000
)

// MaxShortValueSize is the size up to which a lock holds its value in memory.
const MaxShortValueSize = 255

// NewTimestamp returns the first timestamp of t's millisecond, or 0 for a time before 1970.
func NewTimestamp(t time.Time) Timestamp {
	const maxUnixMilli = 1<<(64-LogicalBits) - 1 // In the year 4199. A later time must not wrap around into the past.
	return Timestamp(min(max(t.UnixMilli(), 0), maxUnixMilli)) << LogicalBits
}

// GetTime returns the wall clock time that ts encodes.
func GetTime(ts Timestamp) time.Time { return time.UnixMilli(int64(ts >> LogicalBits)) }

// ConvertToMilliseconds encodes a non-negative duration for a protobuf field. It rounds up, so that a positive
// duration does not become 0, which selects a default in a request.
func ConvertToMilliseconds(duration time.Duration) uint32 {
	return uint32(min((duration + time.Millisecond - 1).Milliseconds(), math.MaxUint32))
}

// NewReplicaID returns the id of the replica that is the replicaNumber-th to join its group.
func NewReplicaID(replicaNumber uint32, nodeID NodeID) ReplicaID {
	return ReplicaID(replicaNumber)<<32 | ReplicaID(nodeID)
}

// GetNodeID returns the node that hosts replicaID.
func GetNodeID(replicaID ReplicaID) NodeID { return NodeID(replicaID) }

// NewMembership returns the initial membership of a group whose voters are on nodeIDs.
func NewMembership(nodeIDs ...NodeID) *pb.Membership {
	membership := &pb.Membership{NextReplicaNumber: 1, Version: 1}
	for _, nodeID := range nodeIDs {
		membership.Voters = append(membership.Voters, NewReplicaID(membership.NextReplicaNumber, nodeID))
		membership.NextReplicaNumber++
	}
	return membership
}

// ListReplicas returns every voter and learner of membership once, in ascending order.
func ListReplicas(membership *pb.Membership) []ReplicaID {
	replicaIDs := slices.Concat(membership.GetVoters(), membership.GetOutgoingVoters(), membership.GetLearners())
	slices.Sort(replicaIDs)
	return slices.Compact(replicaIDs)
}

// FindReplica returns the replica of membership on nodeID, or 0 if there is none.
func FindReplica(membership *pb.Membership, nodeID NodeID) ReplicaID {
	for _, replicaID := range ListReplicas(membership) {
		if GetNodeID(replicaID) == nodeID {
			return replicaID
		}
	}
	return 0
}

// IsBeforeEnd reports whether key is below the exclusive bound endKey. An empty endKey is unbounded.
func IsBeforeEnd(key, endKey []byte) bool { return len(endKey) == 0 || bytes.Compare(key, endKey) < 0 }

// ContainsKey reports whether descriptor's range holds key.
func ContainsKey(descriptor *pb.RangeDescriptor, key []byte) bool {
	return bytes.Compare(key, descriptor.StartKey) >= 0 && IsBeforeEnd(key, descriptor.EndKey)
}

// ContainsEndKey reports whether descriptor's range holds the keys just below the exclusive bound endKey.
func ContainsEndKey(descriptor *pb.RangeDescriptor, endKey []byte) bool {
	if len(endKey) == 0 {
		return len(descriptor.EndKey) == 0
	}
	return bytes.Compare(endKey, descriptor.StartKey) > 0 &&
		(len(descriptor.EndKey) == 0 || bytes.Compare(endKey, descriptor.EndKey) <= 0)
}

// HasOverlap reports whether the ranges of a and b share a key.
func HasOverlap(a, b *pb.RangeDescriptor) bool {
	return IsBeforeEnd(a.StartKey, b.EndKey) && IsBeforeEnd(b.StartKey, a.EndKey)
}

// GetNextKey returns the smallest key above key, in new memory.
func GetNextKey(key []byte) []byte { return append(slices.Clip(key), 0) }

// MaxUnvalidatedCommitLead is how far a caller's commit timestamp may exceed a store's highest timestamp without a request
// to the oracle. A wrong one within it delays the writes of its keys by at most 1 s.
const MaxUnvalidatedCommitLead = 1000 << LogicalBits
