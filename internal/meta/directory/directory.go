// Package directory caches the range reports that one meta leader has received.
//
// Ranges split and never merge, so of two overlapping descriptors the one with the higher version is newer.
//
// Invariants:
//  1. Entries do not overlap.
//  2. For each key, the descriptor version never decreases, and a key that had an entry always has one.
//  3. The counts equal what a scan of the entries would give.
package directory

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Directory is safe for concurrent use. Its zero value is empty.
type Directory struct {
	mutex            sync.RWMutex
	ranges           btree.Map[string, *slot] // By start key.
	slots            map[string]*slot         // The same entries, for look-ups of an exact start key.
	coverage         Coverage
	unconfirmedCount int
	storeCounts      map[kv.NodeID]StoreCounts
	copysets         map[string]*copyset
}

// slot holds one entry. A new size or load replaces the entry under the read lock, and leaves the tree unchanged.
type slot = atomic.Pointer[Range]

// StoreCounts counts the ranges of one store.
type StoreCounts struct{ ReplicaCount, LeaderCount int }

// copyset counts the ranges that have the same voters and outgoing voters.
type copyset struct {
	voters, outgoingVoters []kv.NodeID
	rangeCount             int
}

// Summary describes the reported ranges.
type Summary struct {
	RangeCount, UnderReplicatedCount, UnavailableCount int
	// IsComplete reports that leaders have reported descriptors that partition the key space.
	IsComplete bool
}

// ValidateDescriptor returns an error unless descriptor may be passed to AddReport.
func ValidateDescriptor(descriptor *pb.RangeDescriptor) error {
	if descriptor.GetRangeId() == 0 || len(descriptor.GetMembership().GetVoters()) == 0 ||
		!kv.IsBeforeEnd(descriptor.StartKey, descriptor.EndKey) {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
			"range descriptor {%v}: expected a range_id, voters and start_key < end_key", descriptor)
	}
	return nil
}

// AddReport records the report of leader, unless newer information is present. leader is 0 if the descriptor comes
// from a replica without a leader. The directory keeps no reference to report.
func (d *Directory) AddReport(report *pb.RangeReport, leader kv.NodeID, now time.Time) {
	var load float64
	if report.Load > 0 && !math.IsInf(report.Load, 0) {
		load = report.Load
	}
	if d.updateUsage(report, leader, load) {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	descriptor := report.Range.CloneVT()
	entry := &Range{
		Descriptor: descriptor, Voters: ListNodes(descriptor.Membership.Voters), Leader: leader, Term: report.Term,
		SizeBytes: report.SizeBytes, diskSizeBytes: report.DiskSizeBytes, Load: load, MembershipChangeTime: now,
	}
	if report.TermStartIndex != 0 {
		entry.TermStarts = []*pb.EntryId{{Term: report.Term, Index: report.TermStartIndex}}
	}
	var overlapping []*Range
	isStale := false
	d.ascendFrom(descriptor.StartKey, func(other *Range) bool {
		if !kv.HasOverlap(other.Descriptor, descriptor) {
			return false
		}
		overlapping = append(overlapping, other)
		isStale = other.Descriptor.Version > descriptor.Version ||
			(other.Descriptor.Version == descriptor.Version && other.IsRemainder)
		return !isStale
	})
	if isStale {
		return
	}
	if len(overlapping) == 1 && overlapping[0].Descriptor.RangeId == descriptor.RangeId {
		entry = mergeRanges(overlapping[0], entry, now)
	} else if len(overlapping) > 0 {
		entry.MembershipChangeTime = time.Time{}
	}
	for _, other := range overlapping {
		old := other.Descriptor
		d.ranges.Delete(string(old.StartKey))
		delete(d.slots, string(old.StartKey))
		d.updateCounts(other, -1)
		if bytes.Compare(old.StartKey, descriptor.StartKey) < 0 {
			d.insertRange(other.newRemainder(old.StartKey, descriptor.StartKey, now))
		}
		if len(descriptor.EndKey) > 0 && kv.IsBeforeEnd(descriptor.EndKey, old.EndKey) {
			d.insertRange(other.newRemainder(descriptor.EndKey, old.EndKey, now))
		}
	}
	d.insertRange(entry)
	d.coverage.AddSpan(descriptor.StartKey, descriptor.EndKey)
}

// updateUsage records report and returns true if only its size or load is new, as in most reports.
func (d *Directory) updateUsage(report *pb.RangeReport, leader kv.NodeID, load float64) bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	target := d.slots[string(report.Range.StartKey)]
	if target == nil {
		return false
	}
	known := target.Load()
	if !known.IsConfirmed() || known.Leader != leader || known.Term != report.Term ||
		!known.Descriptor.EqualVT(report.Range) {
		return false
	}
	entry := *known
	entry.SizeBytes, entry.diskSizeBytes, entry.Load = report.SizeBytes, report.DiskSizeBytes, load
	target.Store(&entry)
	return true
}

func (d *Directory) insertRange(entry *Range) {
	if d.slots == nil {
		d.slots, d.storeCounts, d.copysets = map[string]*slot{}, map[kv.NodeID]StoreCounts{}, map[string]*copyset{}
	}
	startKey, target := string(entry.Descriptor.StartKey), new(slot)
	target.Store(entry)
	d.ranges.Set(startKey, target)
	d.slots[startKey] = target
	d.updateCounts(entry, 1)
}

func (d *Directory) updateCounts(entry *Range, delta int) {
	if !entry.IsConfirmed() {
		d.unconfirmedCount += delta
	}
	for _, replicaID := range kv.ListReplicas(entry.Descriptor.Membership) {
		nodeID := kv.GetNodeID(replicaID)
		counts := d.storeCounts[nodeID]
		counts.ReplicaCount += delta
		if nodeID == entry.Leader {
			counts.LeaderCount += delta
		}
		d.storeCounts[nodeID] = counts
	}
	outgoingVoters := ListNodes(entry.Descriptor.Membership.OutgoingVoters)
	key := append(make([]byte, 0, 64), byte(len(entry.Voters)))
	for _, nodeID := range slices.Concat(entry.Voters, outgoingVoters) {
		key = binary.LittleEndian.AppendUint32(key, nodeID)
	}
	set := d.copysets[string(key)]
	if set == nil {
		set = &copyset{voters: entry.Voters, outgoingVoters: outgoingVoters}
		d.copysets[string(key)] = set
	}
	if set.rangeCount += delta; set.rangeCount == 0 {
		delete(d.copysets, string(key))
	}
}

// ascendFrom visits the entries that end after key, in order.
func (d *Directory) ascendFrom(key []byte, visit func(*Range) bool) {
	start := string(key)
	d.ranges.Descend(start, func(previousStart string, previous *slot) bool {
		if kv.ContainsKey(previous.Load().Descriptor, key) {
			start = previousStart
		}
		return false
	})
	d.ranges.Ascend(start, func(_ string, next *slot) bool { return visit(next.Load()) })
}

// FindRange returns the range that holds key, or nil.
func (d *Directory) FindRange(key []byte) *Range {
	if ranges := d.LocateRanges(key, 1, false); len(ranges) > 0 {
		return ranges[0]
	}
	return nil
}

// LocateRanges returns up to limit consecutive ranges, from the one that holds key upwards or, if isReverse, from the
// one that holds the keys just below key downwards. It stops at the first span that is not reported.
func (d *Directory) LocateRanges(key []byte, limit int, isReverse bool) []*Range {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	var ranges []*Range
	if !isReverse {
		d.ascendFrom(key, func(entry *Range) bool {
			if !kv.ContainsKey(entry.Descriptor, key) {
				return false
			}
			ranges, key = append(ranges, entry), entry.Descriptor.EndKey
			return len(ranges) < limit
		})
		return ranges
	}
	pivot := string(key)
	visit := func(start string, previous *slot) bool {
		if pivot != "" && start == pivot {
			return true
		}
		entry := previous.Load()
		if !kv.ContainsEndKey(entry.Descriptor, key) {
			return false
		}
		ranges, key = append(ranges, entry), entry.Descriptor.StartKey
		return len(ranges) < limit
	}
	if pivot == "" {
		d.ranges.Reverse(visit)
	} else {
		d.ranges.Descend(pivot, visit)
	}
	return ranges
}

// ListRanges returns up to limit ranges that end after startKey, in order. It skips spans that are not reported.
func (d *Directory) ListRanges(startKey []byte, limit int) []*Range {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	var ranges []*Range
	d.ascendFrom(startKey, func(entry *Range) bool {
		ranges = append(ranges, entry)
		return len(ranges) < limit
	})
	return ranges
}

// ListAllRanges returns every range, in order. It reads a copy-on-write snapshot, so it does not delay other calls.
func (d *Directory) ListAllRanges() []*Range {
	d.mutex.Lock()
	snapshot := d.ranges.Copy()
	d.mutex.Unlock()
	ranges := make([]*Range, 0, snapshot.Len())
	snapshot.Scan(func(_ string, next *slot) bool {
		ranges = append(ranges, next.Load())
		return true
	})
	return ranges
}

// HasGap reports whether some keys have no entry. Once it is false, it stays false (invariant 2).
func (d *Directory) HasGap() bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.coverage.FindGap() != nil
}

// ListGaps returns the spans without an entry, in order.
func (d *Directory) ListGaps() []*pb.KeySpan {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return slices.Collect(d.coverage.listGaps)
}

// GetStoreCounts returns the number of replicas and leaders on nodeID.
func (d *Directory) GetStoreCounts(nodeID kv.NodeID) StoreCounts {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.storeCounts[nodeID]
}

// IsComplete reports whether leaders have reported descriptors that partition the key space.
func (d *Directory) IsComplete() bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.isComplete()
}

func (d *Directory) isComplete() bool { return d.unconfirmedCount == 0 && d.coverage.FindGap() == nil }

// IsStoreUnused reports whether the directory is complete and no range includes nodeID.
func (d *Directory) IsStoreUnused(nodeID kv.NodeID) bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.storeCounts[nodeID].ReplicaCount == 0 && d.isComplete()
}

// GetSummary counts the ranges, in time proportional to the number of distinct voter sets.
func (d *Directory) GetSummary(replicaCount int, isUp map[kv.NodeID]bool) Summary {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	summary := Summary{RangeCount: d.ranges.Len(), IsComplete: d.isComplete()}
	for _, set := range d.copysets {
		upCount := 0
		for _, nodeID := range set.voters {
			if isUp[nodeID] {
				upCount++
			}
		}
		// A joint change also needs a quorum of the outgoing voters, so a repair restores the fault tolerance only when it ends.
		if upCount < replicaCount || slices.ContainsFunc(set.outgoingVoters, func(nodeID kv.NodeID) bool { return !isUp[nodeID] }) {
			summary.UnderReplicatedCount += set.rangeCount
		}
		if upCount <= len(set.voters)/2 {
			summary.UnavailableCount += set.rangeCount
		}
	}
	return summary
}

// CountResizingRanges returns the number of ranges with fewer voters than replicaCount, and with more.
func (d *Directory) CountResizingRanges(replicaCount int) (growingCount, shrinkingCount int) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for _, set := range d.copysets {
		if len(set.voters) < replicaCount {
			growingCount += set.rangeCount
		} else if len(set.voters) > replicaCount {
			shrinkingCount += set.rangeCount
		}
	}
	return growingCount, shrinkingCount
}
