package store

import (
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A lagging replica on a full disk learns of deletes only from a snapshot, which may not fit beside it. The store then discards the
// replica's data. Like one with a damaged table, the replica is quarantined: it keeps its log and its vote, and waits for a snapshot.
//
// Invariants:
//  1. The discarded checkpoint is at most the index of an offered snapshot, and the log keeps the later entries.
//  2. After that offer, a majority of the voters, without this store, has had equal checksums for each of the replica's keys.
//  3. A store reports no checksum from before its proof until it has reopened. Of two stores that discard concurrently, at least one
//     therefore misses the other's checksum, and a majority keeps its data.

const (
	// minOversizedOfferCount offers leave time for a sampled transfer, which may fit after all.
	minOversizedOfferCount = 4
	// oversizedOfferTTL exceeds the time between two offers of a leader.
	oversizedOfferTTL = 15 * time.Second
)

var errDiscarding = errors.New("the store discards lagging replicas whose snapshots do not fit beside them")

// oversizedOffer counts the consecutive snapshots that would free space if they fitted beside a replica.
type oversizedOffer struct {
	count        int
	appliedIndex uint64 // Of the last snapshot.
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

// recordOversizedOffer notes a snapshot with state that does not fit, if it would after the discard of its replica.
func (s *store) recordOversizedOffer(state *pb.RangeState, estimate replacement) {
	view, reserveSize := s.replicas.findSameRange(state.Range), s.directory.GetReserveSize()
	fitsFullDisk := spendingFactor*estimate.diskSize <= s.budget.spendableSize.Load()+estimate.localDiskSize
	endsFullDisk := int64(s.availableBytes.Load())+estimate.localDiskSize-estimate.diskSize > reserveSize+reserveSize/4
	if view == nil || !fitsFullDisk && !endsFullDisk {
		return
	}
	d := &s.discards
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.offers[view.replica] = oversizedOffer{d.offers[view.replica].count + 1, state.AppliedIndex, time.Now()}
}

// listDiscardCandidates returns the current replicas that have had minOversizedOfferCount offers.
func (s *store) listDiscardCandidates() map[*replica]oversizedOffer {
	d := &s.discards
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.offers, func(r *replica, offer oversizedOffer) bool {
		return time.Since(offer.offerTime) > oversizedOfferTTL || !s.isCurrentReplica(r)
	})
	candidates := maps.Clone(d.offers)
	maps.DeleteFunc(candidates, func(_ *replica, offer oversizedOffer) bool { return offer.count < minOversizedOfferCount })
	return candidates
}

func (s *store) isCurrentReplica(r *replica) bool {
	view := s.replicas.findSameRange(r.view.Load().descriptor)
	return view != nil && view.replica == r
}

// proveDiscards makes the store reopen without the data of each candidate, once the other stores have proven that they hold it.
func (s *store) proveDiscards() {
	d, candidates := &s.discards, s.listDiscardCandidates()
	if len(candidates) == 0 || !s.isDiskFull.Load() || !s.excluded.isRecoveryFinished.Load() || d.withholdsChecksums.Swap(true) {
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
		if !s.isCurrentReplica(r) {
			continue
		}
		s.logger.Warn("disk is full: discarding a lagging replica, whose snapshot does not fit beside it", "range_id", r.view.Load().descriptor.RangeId)
		if err := r.columns.Discard(offer.appliedIndex); err != nil {
			s.logger.Warn("cannot discard the replica", "range_id", r.view.Load().descriptor.RangeId, "error", err)
		}
	}
}
