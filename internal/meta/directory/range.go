package directory

import (
	"cmp"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// loadInheritanceDuration is the time that a new leader needs to measure a range's load.
const loadInheritanceDuration = 2 * time.Second

// maxTermStartCount bounds Range.TermStarts.
const maxTermStartCount = 8

// Range is what the directory knows of one range. It is immutable.
type Range struct {
	Descriptor *pb.RangeDescriptor
	Voters     []kv.NodeID // Ascending. During a joint change, the incoming voters.
	Leader     kv.NodeID   // 0 if no leader has reported.
	Term       uint64
	SizeBytes  uint64
	Load       float64
	// TermStarts has the first entry of each of the last reported terms. They prove to a recovery which entries of an older log are void.
	TermStarts []*pb.EntryId
	// IsRemainder marks the part of a split range whose new descriptor is not reported yet. Descriptor is then the old
	// one, with its bounds narrowed to that part.
	IsRemainder          bool
	SplitTime            time.Time // When the entry became a remainder.
	PreviousLeader       kv.NodeID
	LeaderChangeTime     time.Time // Zero until one reported leader follows another.
	MembershipChangeTime time.Time // When the directory learnt of the membership. Zero if a split inherited it.
	inheritedLoad        float64   // The load under the previous leader.
	diskSizeBytes        uint64    // 0 if the leader has not reported it.
}

// GetDiskSize returns the estimated disk space of a copy. Without a report, it is the uncompressed SizeBytes.
func (r *Range) GetDiskSize() uint64 { return cmp.Or(r.diskSizeBytes, r.SizeBytes) }

// GetLoad returns the range's load. Shortly after a leader change it is at least what the previous leader reported.
func (r *Range) GetLoad(now time.Time) float64 {
	if r.inheritedLoad > r.Load && now.Sub(r.LeaderChangeTime) < loadInheritanceDuration {
		return r.inheritedLoad
	}
	return r.Load
}

// IsConfirmed reports whether a leader has reported the range with these bounds.
func (r *Range) IsConfirmed() bool { return r.Leader != 0 && !r.IsRemainder }

// newRemainder returns the part [startKey, endKey) of r.
func (r *Range) newRemainder(startKey, endKey []byte, now time.Time) *Range {
	remainder := *r
	if !r.IsRemainder {
		remainder.IsRemainder, remainder.SplitTime = true, now
	}
	remainder.Descriptor = &pb.RangeDescriptor{
		RangeId: r.Descriptor.RangeId, StartKey: startKey, EndKey: endKey,
		Version: r.Descriptor.Version, Membership: r.Descriptor.Membership,
	}
	return &remainder
}

// mergeRanges combines two reports of one range. The membership with the higher version wins, and independently the
// leader with the higher term.
func mergeRanges(previous, reported *Range, now time.Time) *Range {
	merged := *previous
	if reported.Descriptor.Version > previous.Descriptor.Version {
		merged.Descriptor, merged.IsRemainder, merged.inheritedLoad = reported.Descriptor, false, 0
	}
	if reported.Descriptor.Membership.Version > previous.Descriptor.Membership.Version {
		merged.Descriptor, merged.Voters, merged.MembershipChangeTime = reported.Descriptor, reported.Voters, now
	}
	if reported.Leader == 0 || reported.Term < previous.Term {
		return &merged
	}
	if previous.Leader != 0 && previous.Leader != reported.Leader {
		merged.inheritedLoad = previous.GetLoad(now)
		merged.PreviousLeader, merged.LeaderChangeTime = previous.Leader, now
	}
	if reported.Term > previous.Term {
		merged.TermStarts = slices.Concat(previous.TermStarts[max(len(previous.TermStarts)-maxTermStartCount+1, 0):], reported.TermStarts)
	}
	merged.Leader, merged.Term = reported.Leader, reported.Term
	merged.SizeBytes, merged.diskSizeBytes, merged.Load = reported.SizeBytes, reported.diskSizeBytes, reported.Load
	return &merged
}

// ListNodes returns the nodes of replicaIDs in ascending order.
func ListNodes(replicaIDs []kv.ReplicaID) []kv.NodeID {
	nodeIDs := make([]kv.NodeID, len(replicaIDs))
	for index, replicaID := range replicaIDs {
		nodeIDs[index] = kv.GetNodeID(replicaID)
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}
