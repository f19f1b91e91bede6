package transport

import (
	"time"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// slotBits is the number of low bits of a call id that hold the slot index. The slot's use count and the remaining time follow.
	slotBits       = 17
	slotAndUseMask = 1<<remainingTimeShift - 1
)

// callResult is the undecoded reply to a call, or the error that ended the wait for it.
type callResult struct {
	payload []byte
	isError bool // Whether payload is a pb.Error.
	err     error
}

// decodeInto returns the outcome of the call, and fills response if it succeeded.
func (r callResult) decodeInto(response Message) error {
	var remoteError error
	switch {
	case r.err != nil:
		return r.err
	case r.isError:
		coded := new(pb.Error)
		response, remoteError = coded, coded
	case response == nil:
		return nil
	}
	if err := response.UnmarshalVTUnsafe(r.payload); err != nil {
		return kv.NewError(pb.Code_CODE_OUTCOME_UNKNOWN, "decode reply of %d bytes: %v", len(r.payload), err)
	}
	return remoteError
}

// pendingCall waits for a reply, through waiter, done or receiveResult. Whoever removes it from the table completes it.
type pendingCall struct {
	id          uint64 // Zero in a free slot.
	method      Method
	isLocal     bool // Served by the local Server, and so independent of the connection.
	needsWakeup bool // The caller does not observe its context until waiter receives errStillPending.
	timeout     time.Duration
	deadline    time.Time // Set by the first sweep, so that starting a call reads no clock.
	waiter      chan callResult
	response    Message
	done        func(error)

	receiveResult func(callResult)
	remainingTime time.Duration // See computeRemainingTime.

	// See Peer.checkTimeoutLocked.
	pingID      uint64 // The ping whose pong the call awaits, or 0.
	isDelivered bool
}

// wakeIfLate precedes the check of the timeout in each sweep. The call must be in the table, so that its result follows the wake-up.
func (c *pendingCall) wakeIfLate() {
	if c.needsWakeup && !c.deadline.IsZero() {
		c.needsWakeup = false
		c.waiter <- callResult{err: errStillPending}
	}
}

func (c *pendingCall) deliverResult(result callResult) {
	switch {
	case c.waiter != nil:
		c.waiter <- result // The caller decodes, which keeps that work off the reader goroutine.
	case c.receiveResult != nil:
		c.receiveResult(result)
	default:
		c.done(result.decodeInto(c.response))
	}
}

// callTable maps call ids to pending calls without hashing or allocation.
type callTable struct {
	slots        []pendingCall
	freeIDs      []uint64 // The next id of each free slot.
	retiredCount int      // Of the slots whose use count is exhausted.
}

func (t *callTable) getCount() int { return len(t.slots) - len(t.freeIDs) - t.retiredCount }

func (t *callTable) isFull() bool { return len(t.freeIDs) == 0 && len(t.slots) == maxPendingCalls }

// addCall stores call and returns its id. It requires !isFull().
func (t *callTable) addCall(call *pendingCall) uint64 {
	id := 1<<slotBits | uint64(len(t.slots))
	if last := len(t.freeIDs) - 1; last >= 0 {
		id, t.freeIDs = t.freeIDs[last], t.freeIDs[:last]
	} else {
		t.slots = append(t.slots, pendingCall{})
	}
	call.id = id | encodeRemainingTime(call.remainingTime)
	t.slots[id%maxPendingCalls] = *call
	return call.id
}

func (t *callTable) removeCall(id uint64) (call pendingCall, isFound bool) {
	index := uint32(id % maxPendingCalls)
	if id == 0 || int(index) >= len(t.slots) || t.slots[index].id != id {
		return call, false
	}
	call, t.slots[index] = t.slots[index], pendingCall{}
	if nextID := id&slotAndUseMask + 1<<slotBits; nextID <= slotAndUseMask {
		t.freeIDs = append(t.freeIDs, nextID)
	} else {
		t.retiredCount++
	}
	return call, true
}

// removeCalls removes and returns the calls for which shouldRemove is true.
func (t *callTable) removeCalls(shouldRemove func(*pendingCall) bool) (removed []pendingCall) {
	for index := range t.slots {
		if slot := &t.slots[index]; slot.id != 0 && shouldRemove(slot) {
			call, _ := t.removeCall(slot.id)
			removed = append(removed, call)
		}
	}
	return removed
}
