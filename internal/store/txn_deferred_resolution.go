package store

import (
	"slices"
	"sync/atomic"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/reservation"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The commit of a transaction's secondary locks delays no caller until someone needs one of the keys. It therefore takes no
// goroutine, and its command waits for another of its range. A request that waits for its latches or locks ends that wait.
// See journal/deferred-resolutions.md.
const (
	// maxInlineKeyCount bounds the work of one request on a connection's reader.
	maxInlineKeyCount = 64
	// undeferredResolutionCount resolutions of a range are not deferred after a request has had to wait for one that was. A
	// caller that reads or rewrites its keys right after each commit would otherwise always wait.
	undeferredResolutionCount = 8
)

// resolutionDeferral is the part of a replica that suspends the deferral.
type resolutionDeferral struct {
	remainingUndeferredCount atomic.Int32
}

func (d *resolutionDeferral) admitDeferral() bool {
	if d.remainingUndeferredCount.Load() <= 0 {
		return true
	}
	d.remainingUndeferredCount.Add(-1)
	return false
}

func (r *replica) flushResolutions() {
	if r.group.FlushProposals() {
		r.deferral.remainingUndeferredCount.Store(undeferredResolutionCount)
	}
}

// serveResolutionInline retains a request only while it holds the latches of existing locks, which bounds their number.
func (s *store) serveResolutionInline(request *pb.ResolveLocksRequest, responder transport.Responder) bool {
	return s.startResolution(request, func(err error) { responder.Reply(&pb.Empty{}, err) })
}

// listInlineKeys returns the keys of request, or nil unless it is small, only commits, and needs no validation by the oracle.
func (s *store) listInlineKeys(request *pb.ResolveLocksRequest, keys [][]byte) [][]byte {
	for _, resolution := range request.Resolutions {
		if resolution.CommitTs <= resolution.StartTs || !s.isCommitTSPlausible(resolution.CommitTs) ||
			len(keys)+len(resolution.Keys) > maxInlineKeyCount {
			return nil
		}
		keys = append(keys, resolution.Keys...)
	}
	return keys
}

// startResolution is resolveLocks without blocking. It returns false, without any effect, if request needs a wait, fails or has
// nothing to do. Otherwise it passes the result to done.
func (s *store) startResolution(request *pb.ResolveLocksRequest, done func(error)) bool {
	var storage [8][]byte
	keys := s.listInlineKeys(request, storage[:0])
	if len(keys) == 0 || request.IsLowPriority || validateKeys(keys) != nil {
		return false
	}
	view := s.replicas.findByKey(keys[0])
	if view == nil || !view.isReady() || slices.ContainsFunc(keys, func(key []byte) bool { return !kv.ContainsKey(view.descriptor, key) }) {
		return false
	}
	guard := view.latches.tryAcquireLatches(keys)
	if guard == nil {
		return false
	}
	effects := effectsPool.Get()
	effects.Data = view.appendCommandHeader(effects.Data[:0], commandEffects)
	headerSize := len(effects.Data)
	if view.evaluateResolutions(effects, request) != nil || !view.isCurrent() || len(effects.Data) == headerSize {
		view.latches.releaseLatches(guard)
		releaseEffects(effects)
		return false
	}
	finishResolution := func(err error) {
		view.latches.releaseLatches(guard)
		releaseEffects(effects)
		done(view.convertRaftError(err))
	}
	isInDemand := func(key []byte) bool {
		return s.ranks.GetRank(reservation.HashKey(key)) > 0 || view.columns.IsLockWatched(key)
	}
	if !request.MayDefer || slices.ContainsFunc(keys, isInDemand) || !view.deferral.admitDeferral() {
		view.group.Propose(view.leadership.Term, effects.Data, finishResolution)
		return true
	}
	view.group.ProposeDeferred(view.leadership.Term, effects.Data, finishResolution)
	view.latches.setFlush(guard, view.flushResolutions)
	return true
}
