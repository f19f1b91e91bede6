package reservation

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A request for many keys holds the free ones while it waits for the others. Dozens that overlap would each hold a part of every other's
// keys, exhaust the waits of the Table, and advance only by revocations. Such a request therefore first waits, without a key, for
// the older requests that share one of its keys. See journal/bugs/overlapping-large-batches-collapse.md.

// setRequest is a request that waits for its turn or for its keys. It is immutable.
type setRequest struct {
	ticket Ticket
	hashes []KeyHash     // Ascending.
	done   chan struct{} // Closed once the request has left the SetQueue.
}

// SetQueue orders the overlapping requests of one store for several keys. Its zero value is empty. It is safe for concurrent use.
type SetQueue struct {
	mutex    sync.Mutex
	requests []*setRequest // In the order of compareTickets.
}

// WaitForTurn returns true once no older request of another owner waits for one of keys, and false at deadline or when ctx ends.
// In both cases the caller calls leaveQueue at the end of its request.
func (q *SetQueue) WaitForTurn(ctx context.Context, ticket Ticket, keys [][]byte, deadline time.Time) (hasTurn bool, leaveQueue func()) {
	request := &setRequest{ticket: ticket, hashes: make([]KeyHash, len(keys)), done: make(chan struct{})}
	for index, key := range keys {
		request.hashes[index] = HashKey(key)
	}
	slices.Sort(request.hashes)
	q.mutex.Lock()
	q.requests = slices.Insert(q.requests, q.countOlderRequests(ticket), request)
	q.mutex.Unlock()
	leaveQueue = func() { q.removeRequest(request) }
	for predecessor := q.findPredecessor(request); predecessor != nil; predecessor = q.findPredecessor(request) {
		select {
		case <-predecessor.done:
		case <-time.After(time.Until(deadline)):
			return false, leaveQueue
		case <-ctx.Done():
			return false, leaveQueue
		}
	}
	return true, leaveQueue
}

// countOlderRequests requires q.mutex.
func (q *SetQueue) countOlderRequests(ticket Ticket) int {
	count, _ := slices.BinarySearchFunc(q.requests, ticket, func(r *setRequest, ticket Ticket) int { return compareTickets(r.ticket, ticket) })
	return count
}

// findPredecessor returns the youngest request that request must wait for, or nil.
func (q *SetQueue) findPredecessor(request *setRequest) *setRequest {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, older := range slices.Backward(q.requests[:q.countOlderRequests(request.ticket)]) {
		if older.ticket.Owner != request.ticket.Owner && haveCommonHash(older.hashes, request.hashes) {
			return older
		}
	}
	return nil
}

func (q *SetQueue) removeRequest(request *setRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requests = slices.DeleteFunc(q.requests, func(other *setRequest) bool { return other == request })
	close(request.done)
}

// haveCommonHash takes ascending lists.
func haveCommonHash(a, b []KeyHash) bool {
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0] == b[0]:
			return true
		case a[0] < b[0]:
			a = a[1:]
		default:
			b = b[1:]
		}
	}
	return false
}
