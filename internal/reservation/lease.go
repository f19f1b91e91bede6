package reservation

import (
	"sync/atomic"
	"time"
)

// Lease lets one request renew all reservations that an owner holds in a Table.
type Lease struct {
	renewalTime atomic.Pointer[time.Time] // Nil after EndLease.
}

// GetLease returns the Lease of owner. A new one counts as renewed.
func (t *Table) GetLease(owner uint64) *Lease {
	created := new(Lease)
	created.ExtendReservations()
	lease, _ := t.leases.LoadOrStore(owner, created)
	return lease.(*Lease)
}

// EndLease leaves the reservations of owner to their own TTLs, also those that a request in progress still takes.
func (t *Table) EndLease(owner uint64) {
	if lease, isFound := t.leases.LoadAndDelete(owner); isFound {
		lease.(*Lease).renewalTime.Store(nil)
	}
}

// ExtendReservations makes the reservations with this Lease last for MaxTTL from now.
func (l *Lease) ExtendReservations() { l.renewalTime.Store(new(time.Now())) }

func (l *Lease) getRemainingTime() time.Duration {
	if renewalTime := l.renewalTime.Load(); renewalTime != nil {
		return MaxTTL - time.Since(*renewalTime)
	}
	return 0
}

func (t *Table) removeExpiredLeases() {
	t.leases.Range(func(owner, lease any) bool {
		if lease.(*Lease).getRemainingTime() <= 0 {
			t.leases.CompareAndDelete(owner, lease)
		}
		return true
	})
}
