package store

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
)

// readLeaseMode selects read leases if the linker sets it to "on" (-X), in the binary of every store. A lease saves a
// read one round trip. It is off because a leader without a majority then answers for up to leaseDuration, against
// promise 5, and because each new leader delays writes for that long. Turn it on only to repeat the comparison in
// journal/read-confirmation.md.
var readLeaseMode string

const (
	leaseDuration = 200 * time.Millisecond
	leaseLength   = kv.Timestamp(leaseDuration/time.Millisecond) << 18
)

// readLease lets a leader serve reads up to an oracle timestamp without a confirmation. It uses no clock. The leader
// fetches X and then confirms its term, so X is below the first timestamp Y that any later leader fetches. It serves
// reads up to X + leaseLength, and a later leader writes only once the oracle has passed Y + leaseLength.
type readLease struct {
	grant        atomic.Pointer[leaseGrant]
	isRenewing   atomic.Bool
	writableTerm atomic.Uint64 // The last term in which the leases of all earlier terms were found expired.
}

type leaseGrant struct {
	term    uint64
	boundTS kv.Timestamp
}

// hasLease reports whether a read at readTS needs no confirmation. It renews a lease that is half used.
func (v *rangeView) hasLease(readTS kv.Timestamp) bool {
	if readLeaseMode != "on" {
		return false
	}
	var boundTS kv.Timestamp
	if grant := v.lease.grant.Load(); grant != nil && grant.term == v.leadership.Term {
		boundTS = grant.boundTS
	}
	if readTS+leaseLength/2 > boundTS && v.lease.isRenewing.CompareAndSwap(false, true) {
		v.store.tasks.Go(v.renewLease)
	}
	return readTS <= boundTS
}

func (v *rangeView) renewLease() {
	defer v.lease.isRenewing.Store(false)
	if ts, err := v.store.meta.GetTimestamp(v.store.getCallContext()); err == nil && v.confirmLeadership() == nil {
		v.lease.grant.Store(&leaseGrant{v.leadership.Term, ts + leaseLength})
	}
}

// awaitEarlierLeases returns once every commit timestamp exceeds the leases of earlier leaders.
func (v *rangeView) awaitEarlierLeases(ctx context.Context) error {
	if readLeaseMode != "on" || v.lease.writableTerm.Load() == v.leadership.Term {
		return nil
	}
	firstTS, err := v.store.meta.GetTimestamp(v.store.getCallContext())
	for ts := firstTS; err == nil && ts <= firstTS+leaseLength && v.lease.writableTerm.Load() != v.leadership.Term; {
		if err = retry.Sleep(ctx, leaseDuration/20); err == nil {
			ts, err = v.store.meta.GetTimestamp(v.store.getCallContext())
		}
	}
	if err != nil {
		return v.store.newInterruptedError()
	}
	v.lease.writableTerm.Store(v.leadership.Term)
	return nil
}
