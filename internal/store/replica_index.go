package store

import (
	"bytes"
	"iter"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// replicaIndex orders the initialized replicas by key. No two replicas or claims of different ranges overlap.
// Look-ups take no lock.
type replicaIndex struct {
	published atomic.Pointer[replicaList]

	mutex  syncutil.IOMutex      // A split holds it while the engine stalls its write.
	sorted []*replica            // The next value of published.
	claims []*pb.RangeDescriptor // Spans that a snapshot or the bootstrap is about to fill.
}

// replicaList is an immutable list of replicas in key order.
type replicaList struct {
	replicas  []*replica
	startKeys []kv.PrefixedKey // For each of replicas.
}

// update runs change, which may call putReplica and deleteReplica, and publishes the result atomically.
func (x *replicaIndex) update(change func() error) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	err := change()
	list := &replicaList{slices.Clone(x.sorted), make([]kv.PrefixedKey, len(x.sorted))}
	for index, r := range x.sorted {
		list.startKeys[index] = kv.NewPrefixedKey(r.startKey)
	}
	x.published.Store(list)
	return err
}

func searchReplicas(replicas []*replica, key []byte) (index int, found bool) {
	return slices.BinarySearchFunc(replicas, key, func(r *replica, key []byte) int { return bytes.Compare(r.startKey, key) })
}

// putReplica adds r, in place of the replica with the same start key if there is one.
func (x *replicaIndex) putReplica(r *replica) {
	if index, found := searchReplicas(x.sorted, r.startKey); found {
		x.sorted[index] = r
	} else {
		x.sorted = slices.Insert(x.sorted, index, r)
	}
}

func (x *replicaIndex) deleteReplica(r *replica) {
	if index, found := searchReplicas(x.sorted, r.startKey); found && x.sorted[index] == r {
		x.sorted = slices.Delete(x.sorted, index, index+1)
	}
}

// claimSpan reserves the span of descriptor until releaseSpan. It returns the range that prevents this, or nil.
func (x *replicaIndex) claimSpan(descriptor *pb.RangeDescriptor) (conflicting *pb.RangeDescriptor) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, claim := range x.claims {
		if kv.HasOverlap(claim, descriptor) {
			return claim
		}
	}
	for view := range x.listViews() {
		if view.descriptor.RangeId != descriptor.RangeId && kv.HasOverlap(view.descriptor, descriptor) {
			return view.descriptor
		}
	}
	x.claims = append(x.claims, descriptor)
	return nil
}

func (x *replicaIndex) releaseSpan(descriptor *pb.RangeDescriptor) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.claims = slices.DeleteFunc(x.claims, func(claim *pb.RangeDescriptor) bool { return claim == descriptor })
}

func (x *replicaIndex) listReplicas() []*replica {
	if list := x.published.Load(); list != nil {
		return list.replicas
	}
	return nil
}

// listViews yields the current view of each replica, in key order.
func (x *replicaIndex) listViews() iter.Seq[*rangeView] {
	return func(yield func(*rangeView) bool) {
		for _, r := range x.listReplicas() {
			if !yield(r.view.Load()) {
				return
			}
		}
	}
}

// findByKey returns the view of the replica that holds key, or nil.
func (x *replicaIndex) findByKey(key []byte) *rangeView {
	list := x.published.Load()
	if list == nil {
		return nil
	}
	if index := kv.FindFloorIndex(list.startKeys, key); index >= 0 {
		if view := list.replicas[index].view.Load(); kv.IsBeforeEnd(key, view.descriptor.EndKey) {
			return view
		}
	}
	return nil
}

// findByEndKey returns the view of the replica that holds the keys just below endKey, or nil.
func (x *replicaIndex) findByEndKey(endKey []byte) *rangeView {
	replicas := x.listReplicas()
	index := sort.Search(len(replicas), func(i int) bool { return !kv.IsBeforeEnd(replicas[i].startKey, endKey) }) - 1
	if index >= 0 {
		if view := replicas[index].view.Load(); kv.ContainsEndKey(view.descriptor, endKey) {
			return view
		}
	}
	return nil
}

// findSameRange returns the view of the local replica of descriptor's range, or nil.
func (x *replicaIndex) findSameRange(descriptor *pb.RangeDescriptor) *rangeView {
	if view := x.findByKey(descriptor.GetStartKey()); view != nil && view.descriptor.RangeId == descriptor.GetRangeId() {
		return view
	}
	return nil
}
