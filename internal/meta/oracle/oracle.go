// Package oracle issues the timestamps of one leadership term of the meta group.
//
// Invariants:
//  1. Every issued timestamp is above the bound that was stored when the term began.
//  2. Every issued timestamp is at most a bound that this term has committed, and has not lowered since.
//  3. A timestamp is used only after a quorum has confirmed the term later than the request was sent.
//
// The order never depends on the wall clock, which only pulls timestamps forward. A new term waits for at most
// maxClockLead, so that with correct clocks no timestamp is ahead of them. While they are ahead after a clock error, they
// advance at half the rate of the monotonic clock: their differences keep measuring time, and the wall clock catches up.
package oracle

import (
	"sync"
	"time"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// MaxCount bounds the timestamps of one request.
	MaxCount = 1 << 22
	// maxMinimumTS bounds the argument of Advance, so that the counter cannot overflow.
	maxMinimumTS = 1 << 62
	// A new bound is clockLead ahead of the wall clock. The lead is minClockLead plus twice the lower latency of the
	// last two writes, up to maxClockLead: one stall must not lengthen the wait of a new leader. A new bound is requested
	// when renewalStep of the lead is used.
	minClockLead = 600 << kv.LogicalBits
	maxClockLead = 30_000 << kv.LogicalBits // It exceeds the longest write that succeeds, which takes two rounds of the witnesses.
	renewalStep  = 190 << kv.LogicalBits
	// maxInitialLead replaces maxClockLead where no measurement shows that writes are slow.
	maxInitialLead = 3000 << kv.LogicalBits
	// counterLead is the distance of a new bound from the last timestamp while the wall clock is behind: 2.6 s at 10
	// million timestamps/s. It is small because every failover skips that many timestamps.
	counterLead    = 100 << kv.LogicalBits
	maxWaiterCount = 1 << 16
	// maxRefreshInterval bounds the time that one Refresh accounts for, so that a jump of the monotonic clock adds little lead.
	maxRefreshInterval = time.Second
)

// Group is the replication group in the oracle's term. Callbacks run exactly once, possibly before the method returns.
type Group interface {
	// RaiseBound calls done with nil once the stored bound is at least bound.
	RaiseBound(bound kv.Timestamp, done func(error))
	// ConfirmLeadership calls done with nil once a quorum has confirmed the term later than this call.
	ConfirmLeadership(done func(error))
	// GetTimestampBand returns the band of the next timestamps. It must not block.
	GetTimestampBand() kv.TimestampBand
}

// Receiver gets the last of the requested timestamps. It must not block.
type Receiver func(lastTS kv.Timestamp, err error)

type request struct {
	count             uint32
	needsConfirmation bool
	receive           Receiver
}

// Oracle is safe for concurrent use. It starts no goroutine.
type Oracle struct {
	group       Group
	getWallTime func() time.Time

	mutex           sync.Mutex
	lastTS          kv.Timestamp // Every later timestamp is greater. Only Advance moves it above bound.
	bound           kv.Timestamp
	isRaisingBound  bool
	clockLead       kv.Timestamp
	lastLatency     kv.Timestamp // Of the last write. Before the first, it limits the lead to maxInitialLead.
	isPaused        bool
	stopError       error // Not nil while stopCount is positive.
	stopCount       int
	isRaiseOutdated bool      // The pending RaiseBound began before StopAllocation, so the stored bound may be lowered after it.
	waiters         []request // Not empty only while isRaisingBound or isPaused.

	refreshTime time.Time    // Of the last Refresh.
	refreshTS   kv.Timestamp // The value of lastTS after the last Refresh.
	refreshStep kv.Timestamp // What the last Refresh added to refreshTS while ahead of the wall clock, or 0.
}

// New returns the oracle of a term that began with storedBound.
func New(group Group, storedBound kv.Timestamp, getWallTime func() time.Time) *Oracle {
	return &Oracle{
		group: group, getWallTime: getWallTime, lastTS: storedBound, bound: storedBound, clockLead: minClockLead,
		lastLatency: (maxInitialLead - minClockLead) / 2,
	}
}

// GetTimestamps passes the last of count consecutive timestamps to receive. It does not block.
func (o *Oracle) GetTimestamps(count uint32, receive Receiver) {
	o.serveRequest(request{count, true, receive})
}

// GetUnconfirmedTimestamps is GetTimestamps for a caller that confirms the term itself.
func (o *Oracle) GetUnconfirmedTimestamps(count uint32, receive Receiver) {
	o.serveRequest(request{count, false, receive})
}

func (o *Oracle) serveRequest(r request) {
	count, receive := r.count, r.receive
	if count == 0 || count > MaxCount {
		receive(0, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "timestamp count=%d: expected 1 to %d", count, MaxCount))
		return
	}
	wallTS := kv.NewTimestamp(o.getWallTime())
	o.mutex.Lock()
	if err := o.stopError; err != nil {
		o.mutex.Unlock()
		receive(0, err)
		return
	}
	lastTS := kv.AlignTimestamp(max(o.lastTS, wallTS), o.group.GetTimestampBand(), count) + kv.Timestamp(count)
	isAllocated := lastTS <= o.bound && !o.isPaused
	isQueued := !isAllocated && len(o.waiters) < maxWaiterCount
	if isAllocated {
		o.lastTS = lastTS
	} else if isQueued {
		o.waiters = append(o.waiters, r)
	}
	nextBound := o.selectNextBound(wallTS)
	o.mutex.Unlock()

	o.raiseBound(nextBound)
	switch {
	case isAllocated && !r.needsConfirmation:
		receive(lastTS, nil)
	case isAllocated:
		o.group.ConfirmLeadership(func(err error) {
			if err != nil {
				receive(0, err)
				return
			}
			receive(lastTS, nil)
		})
	case !isQueued:
		receive(0, kv.NewError(pb.Code_CODE_OVERLOADED, "%d timestamp requests wait for the meta log", maxWaiterCount))
	}
}

// Advance makes every later timestamp, in any term, exceed minimumTS, and then calls receive.
func (o *Oracle) Advance(minimumTS kv.Timestamp, receive Receiver) {
	if minimumTS > maxMinimumTS {
		receive(0, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "minimum_ts=%d: expected at most %d", minimumTS, maxMinimumTS))
		return
	}
	o.mutex.Lock()
	o.lastTS = max(o.lastTS, minimumTS)
	o.mutex.Unlock()
	o.GetTimestamps(1, receive)
}

// Refresh raises the bound if little of it remains, and returns a timestamp that is below every later one, in any
// term. Call it several times a second, so that no request has to wait for the log.
func (o *Oracle) Refresh() kv.Timestamp {
	wallTS := kv.NewTimestamp(o.getWallTime())
	o.mutex.Lock()
	if o.stopError == nil {
		o.advanceWithTime(wallTS)
	}
	lowerTS := min(o.lastTS, o.bound)
	if o.isPaused { // A successor takes the result for this member's time.
		lowerTS = min(lowerTS, wallTS)
	}
	nextBound := o.selectNextBound(wallTS)
	o.mutex.Unlock()
	o.raiseBound(nextBound)
	return lowerTS
}

// advanceWithTime raises lastTS to wallTS, or by half of the elapsed time if it is ahead of wallTS. The caller holds mutex.
func (o *Oracle) advanceWithTime(wallTS kv.Timestamp) {
	now := time.Now()
	o.refreshStep = 0
	if o.refreshTS > wallTS && !o.isPaused {
		o.refreshStep = kv.Timestamp(min(now.Sub(o.refreshTime), maxRefreshInterval).Milliseconds()/2) << kv.LogicalBits
		// The rest of the bound serves the requests until it is raised again.
		o.lastTS = max(o.lastTS, min(o.refreshTS+o.refreshStep, o.bound-min(o.bound, counterLead/2)))
	}
	o.lastTS = max(o.lastTS, min(wallTS, o.bound))
	o.refreshTime, o.refreshTS = now, o.lastTS
}

// GetLastTimestamp returns an upper bound on the timestamps that this term and the earlier ones have issued.
func (o *Oracle) GetLastTimestamp() kv.Timestamp {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.lastTS
}

// GetCreationTimestamp returns the wall time at which a cluster requested firstBound, its first bound, or 0 for 0.
func GetCreationTimestamp(firstBound kv.Timestamp) kv.Timestamp {
	return firstBound - min(firstBound, minClockLead)
}

// selectNextBound returns the bound that the caller must pass to raiseBound, or 0. The caller holds mutex.
func (o *Oracle) selectNextBound(wallTS kv.Timestamp) kv.Timestamp {
	isSufficient := wallTS+o.clockLead-renewalStep <= o.bound && o.lastTS+o.refreshStep+counterLead/2 <= o.bound
	if o.isRaisingBound || o.stopError != nil || isSufficient {
		return 0
	}
	o.isRaisingBound = true
	return max(wallTS+o.clockLead, o.lastTS+o.refreshStep+counterLead)
}

// raiseBound stores a non-zero bound, and then retries the waiting requests or fails them.
func (o *Oracle) raiseBound(bound kv.Timestamp) {
	if bound == 0 {
		return
	}
	startTime := time.Now()
	o.group.RaiseBound(bound, func(err error) {
		latency := kv.Timestamp(time.Since(startTime).Milliseconds()) << kv.LogicalBits
		o.mutex.Lock()
		o.clockLead, o.lastLatency = min(minClockLead+2*min(latency, o.lastLatency), maxClockLead), latency
		if err == nil && !o.isRaiseOutdated {
			o.bound = max(o.bound, bound)
		}
		waiters := o.waiters
		o.waiters, o.isRaisingBound, o.isRaiseOutdated = nil, false, false
		o.mutex.Unlock()
		for _, waiter := range waiters {
			if err != nil {
				waiter.receive(0, err)
			} else {
				o.serveRequest(waiter)
			}
		}
	})
}
