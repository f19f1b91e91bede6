package groupcommit

import (
	"errors"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/routing"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// This file implements invariant 6.

// blindReservationDuration exceeds the duration of a request for reservations, so the failures of a member that stays
// blocked renew it.
const blindReservationDuration = 3 * time.Second

// maxOutageWait is how long a batch waits in the store for a range without a leader. Its client then waits instead, so that blocked
// batches do not fill the store's budget.
const maxOutageWait = 100 * time.Millisecond

// checkFailingRanges sends a dry run of the prewrites of m to those of its ranges that are known to fail, and returns
// false if that ends the attempt. m holds no key meanwhile. A full disk only sets m.spaceError, because a failed
// condition takes precedence and needs no space.
func (e *Executor) checkFailingRanges(m *member) (mayJoinHome bool) {
	m.spaceError = nil
	if !m.hasFailingRange(e.Router) {
		return true
	}
	e.Host.AddQueuedBatches(1)
	defer e.Host.AddQueuedBatches(-1)
	err := e.coordinator.WaitForAdmission(routing.WithOutageTimeout(e.Host.GetCallContext(), maxOutageWait), m.ListDryRunMutations())
	switch expired, isExpired := errors.AsType[*retry.Error](err); {
	case err == nil || kv.HasCode(err, pb.Code_CODE_DISK_FULL) && !isExpired:
		m.spaceError = err
		return true
	case isExpired && kv.HasCode(expired.Cause, pb.Code_CODE_OVERLOADED):
		m.setFailure(kv.NewQueueFullError("%v", expired.Cause))
	case errors.As(err, new(*routing.OutageError)): // setFailure would repeat the wait here, until m expires.
		m.response.Failure = kv.NewError(pb.Code_CODE_UNAVAILABLE, "%v", err)
	default:
		m.setFailure(err)
	}
	return false
}

func (m *member) hasFailingRange(router *routing.Router) bool {
	return slices.ContainsFunc(m.Keys, func(key batch.PlanKey) bool { return router.MayRefuseKey(key.Key) }) || m.HasFailingRow(router)
}

// failMembers ends the attempts of all members with err. A refusal may be due to one member, so it is final only for a
// group of one. The others retry and make their own dry runs. The client retries the batch of a shared home.
func (g *group) failMembers(err error) {
	if kv.HasCode(err, pb.Code_CODE_OVERLOADED) { // It concerns a range of the members, so their clients must not throttle other calls.
		err = kv.NewQueueFullError("%v", err)
	}
	isRefusal := kv.HasCode(err, pb.Code_CODE_DISK_FULL) || kv.HasCode(err, pb.Code_CODE_OVERLOADED)
	for _, m := range g.members {
		if m.setFailure(err); isRefusal && len(g.members) > 1 && !m.hasSharedHome() {
			m.response.Failure, m.retryCause = nil, err
		}
	}
}

// mustReserveBlindWrites reports whether a blind write of m may abort a group. With a reservation, a locked or
// unreachable key keeps m out of groups instead.
func (h *home) mustReserveBlindWrites(m *member) bool {
	return slices.ContainsFunc(m.Keys, func(key batch.PlanKey) bool { return !key.IsRead }) &&
		(m.abortCount > 0 || time.Since(h.shard.failureTime) < blindReservationDuration)
}

// detachUncheckedMembers restarts the attempts of the queued members that would abort the next group too. cause is the
// failure of this one.
func (g *group) detachUncheckedMembers(cause error, homeRank uint32, d *departure) {
	for _, m := range g.home.members {
		if !m.hasLeft && m.spaceError == nil &&
			(!m.reservesBlindWrites && g.mustReserveBlindWrites(m) || m.hasFailingRange(g.Router)) {
			m.retryCause = cause
			g.detachMember(m, homeRank, d)
		}
	}
}
