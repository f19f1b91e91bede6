package store

import (
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A lagging replica on a full or nearly full disk learns of deletes only from a snapshot, which may not fit beside it. The store then discards the
// replica's data. Like one with a damaged table, the replica is quarantined: it keeps its log and its vote, and waits for a snapshot.
//
// Invariants:
//  1. The log of a discarded replica ends at most at the index of an offered snapshot, so the proof covers every entry that it has acknowledged.
//  2. After that offer, a majority of the voters, without this store, has had equal checksums for each of the replica's keys.
//  3. A store reports no checksum from before its proof until it has reopened. Of two stores that discard concurrently, at least one
//     therefore misses the other's checksum, and a majority keeps its data.
//  4. Until its snapshot, the replica keeps each entry that it acknowledges, and acknowledges no split and no membership change.

const (
	// minOversizedOfferCount offers leave time for a sampled transfer, which may fit after all.
	minOversizedOfferCount = 4
	// oversizedOfferTTL exceeds the time between two offers of a leader.
	oversizedOfferTTL = 15 * time.Second
)

var errDiscarding = errors.New("the store discards lagging replicas whose snapshots do not fit beside them")

// oversizedOffer counts the consecutive snapshots that fit only without the replica that they replace.
type oversizedOffer struct {
	count        int
	appliedIndex uint64 // Of the last snapshot.
	diskSize     int64  // Its estimate.
	offerTime    time.Time
}

// discardState is safe for concurrent use, except for proven.
type discardState struct {
	mutex  sync.Mutex
	offers map[*replica]oversizedOffer

	withholdsChecksums atomic.Bool
	proven             map[*replica]oversizedOffer // It is set before isProven closes, and closeComponents discards it.
	isProven           chan struct{}
}

// recordOversizedOffer notes a snapshot with state that does not fit, if it would after the discard of its replica. availableBytes
// excludes the effect of its transfer.
func (s *store) recordOversizedOffer(state *pb.RangeState, estimate replacement, availableBytes uint64) {
	view, reserveSize := s.replicas.findSameRange(state.Range), s.directory.GetReserveSize()
	fitsFullDisk := estimate.freesSpace && spendingFactor*estimate.diskSize <= s.budget.spendableSize.Load()+estimate.localDiskSize
	endsFullDisk := int64(availableBytes)+estimate.localDiskSize-estimate.diskSize > reserveSize+reserveSize/4
	if view == nil || !fitsFullDisk && !endsFullDisk {
		return
	}
	d := &s.discards
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.offers[view.replica] = oversizedOffer{d.offers[view.replica].count + 1, state.AppliedIndex, estimate.diskSize, time.Now()}
}

// fitsAboveReserve reports whether diskSize bytes leave the reserve of a disk with availableBytes.
func (s *store) fitsAboveReserve(diskSize int64, availableBytes uint64) bool {
	return diskSize <= int64(availableBytes)-s.directory.GetReserveSize()
}

// recordTransferError returns err. A transfer that began on a disk that was not full counts as an oversized offer if it found no space.
func (i *incomingSnapshot) recordTransferError(err error) error {
	if i.initialAvailableBytes == 0 || !errors.Is(err, mvcc.ErrDiskFull) {
		return err
	}
	estimate := i.store.estimateReplacement(i.SnapshotSink)
	estimate.diskSize = max(estimate.diskSize, i.GetStagedSize())
	if !i.store.fitsAboveReserve(estimate.diskSize, i.initialAvailableBytes) { // Otherwise concurrent writes have taken its space.
		i.store.recordOversizedOffer(i.GetState(), estimate, i.initialAvailableBytes)
	}
	return err
}

// listDiscardCandidates returns the lagging replicas that have had minOversizedOfferCount offers, unless space has been freed since.
func (s *store) listDiscardCandidates() map[*replica]oversizedOffer {
	d := &s.discards
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.offers, func(r *replica, offer oversizedOffer) bool {
		return time.Since(offer.offerTime) > oversizedOfferTTL || !s.isBehindOffer(r, offer)
	})
	candidates := maps.Clone(d.offers)
	maps.DeleteFunc(candidates, func(_ *replica, offer oversizedOffer) bool {
		return offer.count < minOversizedOfferCount || !s.isDiskFull.Load() && s.fitsAboveReserve(offer.diskSize, s.availableBytes.Load())
	})
	return candidates
}

// isBehindOffer reports whether r is still the store's replica of its range, and has no entry after the snapshot of offer.
func (s *store) isBehindOffer(r *replica, offer oversizedOffer) bool {
	view := s.replicas.findSameRange(r.view.Load().descriptor)
	return view != nil && view.replica == r && s.host.GetLastIndex(view.descriptor.RangeId) <= offer.appliedIndex
}

// proveDiscards makes the store reopen without the data of each candidate, once the other stores have proven that they hold it.
func (s *store) proveDiscards() {
	d, candidates := &s.discards, s.listDiscardCandidates()
	if len(candidates) == 0 || !s.excluded.isRecoveryFinished.Load() || d.withholdsChecksums.Swap(true) {
		return
	}
	maps.DeleteFunc(candidates, func(r *replica, _ oversizedOffer) bool {
		descriptor := r.view.Load().descriptor
		err := s.verifySpanQuorums(descriptor)
		if err != nil {
			s.logger.Warn("disk is full, and a lagging replica may still be needed", "range_id", descriptor.RangeId, "error", err)
		}
		return err != nil
	})
	if len(candidates) == 0 {
		d.withholdsChecksums.Store(false)
		return
	}
	d.proven = candidates
	close(d.isProven)
}

// verifySpanQuorums is verifyQuorum for each range with keys of descriptor, which may predate splits.
func (s *store) verifySpanQuorums(descriptor *pb.RangeDescriptor) error {
	checks, ctx := errgroup.WithContext(s.ctx)
	checks.SetLimit(maxConcurrentCheckCount)
	err := s.visitRoutes(ctx, func(route *pb.RangeRoute) {
		if kv.HasOverlap(route.Range, descriptor) {
			checks.Go(func() error { return s.verifyQuorum(ctx, route) })
		}
	})
	return errors.Join(checks.Wait(), err)
}

// discardProvenReplicas runs between the end of the host and of every task, and the close of the engine.
func (s *store) discardProvenReplicas() {
	for r, offer := range s.discards.proven {
		if !s.isBehindOffer(r, offer) {
			continue
		}
		s.logger.Warn("disk is full: discarding a lagging replica, whose snapshot does not fit beside it", "range_id", r.view.Load().descriptor.RangeId)
		if err := r.columns.Discard(offer.appliedIndex); err != nil {
			s.logger.Warn("cannot discard the replica", "range_id", r.view.Load().descriptor.RangeId, "error", err)
		}
	}
}
