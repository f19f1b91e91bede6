package routing

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/syncutil"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	unusableLatency = time.Duration(math.MaxInt64)

	// A batch is overdue once a read that has the leader's response has waited for it for the store's latency, plus
	// minOverdueTickCount and up to maxOverdueTickCount. The wait is counted in ticks, so a pause of this process does not count.
	overdueTickInterval = 2 * time.Millisecond
	minOverdueTickCount = 2
	maxOverdueTickCount = 50

	// queryIndexBitCount covers more queries than fit in a message, and leaves 42 bits for the sequence number of a batch.
	queryIndexBitCount = 22

	// A sample replaces a latency that is older than maxLatencyAge, instead of moving its average.
	maxLatencyAge = probeInterval / 2
)

// attester sends the queries of reads to followers, in one batch for each socket write, and ends the waits that are overdue.
type attester struct {
	epoch time.Time

	mutex          sync.Mutex
	awaitedBatches []*queryBatch // The timer is armed unless this is empty.
	timer          *time.Timer
}

// queryQueue is the attester's state for one store.
type queryQueue struct {
	latency       atomic.Int64 // Moving average, in nanoseconds. It is 0 until the first response.
	isSuspect     atomic.Bool  // The latest result of a batch is a failure or an overdue wait.
	lastQueryTime atomic.Int64 // The attester's time of the latest batch or probe.
	// openBatch has not been sent, so reads may still join it. It changes under the mutex.
	openBatch atomic.Pointer[queryBatch]

	_                syncutil.CacheLinePadding // Every read loads the fields above.
	mutex            sync.Mutex
	lastSequence     uint64
	lastResponseTime time.Duration
}

// queryBatch is one pb.AttestRangeTermsRequest.
type queryBatch struct {
	attester  *attester
	store     *node
	sequence  uint64
	startTime time.Duration
	voters    []*voter // Constant once the batch is not open.
	storage   [4]*voter

	response    pb.AttestRangeTermsResponse
	hasResponse atomic.Bool
	done        chan struct{} // Closed at the response, at a failure, or when the batch is overdue.
	isDone      atomic.Bool

	isAwaited      atomic.Bool
	remainingTicks int // Guarded by attester.mutex.
}

// query is the position of one voter in a batch.
type query struct {
	batch *queryBatch
	index uint32
}

func newAttester() *attester {
	a := &attester{epoch: time.Now().Add(-probeInterval)} // A time of 0 is thus due for a probe.
	a.timer = time.AfterFunc(math.MaxInt64, a.expireBatches)
	a.timer.Stop()
	return a
}

func (a *attester) getTime() time.Duration { return time.Since(a.epoch) }

// getLatency returns unusableLatency until the store has responded, and while it is suspect.
func (q *queryQueue) getLatency() time.Duration {
	if latency := q.latency.Load(); latency != 0 && !q.isSuspect.Load() {
		return time.Duration(latency)
	}
	return unusableLatency
}

// addQuery returns a query for v in a batch that has not been sent.
func (a *attester) addQuery(v *voter, now time.Duration) query {
	q := &v.store.queries
	// The position is loaded first: if its batch is still open afterwards, it is sent after this call began.
	if position, batch := v.queryPosition.Load(), q.openBatch.Load(); batch != nil && position>>queryIndexBitCount == batch.sequence {
		return query{batch, uint32(position % (1 << queryIndexBitCount))}
	}
	q.mutex.Lock()
	batch := q.openBatch.Load()
	isNew := batch == nil
	if isNew {
		q.lastSequence++
		batch = &queryBatch{attester: a, store: v.store, sequence: q.lastSequence, startTime: now, done: make(chan struct{})}
		batch.voters = batch.storage[:0]
		q.openBatch.Store(batch)
		q.lastQueryTime.Store(int64(now))
	}
	if v.queryPosition.Load()>>queryIndexBitCount != batch.sequence {
		v.queryPosition.Store(batch.sequence<<queryIndexBitCount | uint64(len(batch.voters)))
		batch.voters = append(batch.voters, v)
	}
	added := query{batch, uint32(v.queryPosition.Load() % (1 << queryIndexBitCount))}
	q.mutex.Unlock()
	if isNew {
		batch.scheduleRequest()
	}
	return added
}

func (b *queryBatch) scheduleRequest() {
	endpoint := b.store.endpoint.Load()
	if endpoint == nil {
		b.closeToQueries()
		b.markFailed()
		return
	}
	endpoint.peer.StartDeferredCall(transport.MethodAttestRangeTerms, b.buildRequest, &b.response, requestTimeout, b.recordResult)
}

func (b *queryBatch) closeToQueries() {
	q := &b.store.queries
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.openBatch.Store(nil)
}

func (b *queryBatch) buildRequest() transport.Message {
	b.closeToQueries()
	count := len(b.voters)
	words := make([]uint64, 4*count)
	request := &pb.AttestRangeTermsRequest{
		RangeIds: words[:count], ReplicaIds: words[count : 2*count], Nonces: words[2*count : 3*count], Terms: words[3*count:],
		StoreEpoch: math.MaxUint32,
	}
	for index, v := range b.voters {
		request.RangeIds[index], request.Terms[index] = v.list.rangeID, v.list.term
		request.ReplicaIds[index], request.Nonces[index] = v.replicaID, v.nonce
		request.StoreEpoch = min(request.StoreEpoch, v.list.storeEpoch)
	}
	return request
}

func (b *queryBatch) recordResult(err error) {
	if err != nil {
		b.markFailed()
		return
	}
	now := b.attester.getTime()
	b.store.queries.recordLatency(now-b.startTime, now)
	for index, v := range b.voters {
		if b.isRejected(uint32(index)) {
			v.rejectionTime.Store(int64(now))
		} else if v.rejectionTime.Load() != 0 {
			v.rejectionTime.Store(0)
		}
	}
	b.hasResponse.Store(true)
	b.wakeWaiters()
}

func (b *queryBatch) isRejected(index uint32) bool {
	_, isFound := slices.BinarySearch(b.response.RejectedIndexes, index)
	return isFound
}

func (q *queryQueue) recordLatency(sample, now time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	latency := time.Duration(q.latency.Load())
	if now-q.lastResponseTime > maxLatencyAge || q.isSuspect.Load() {
		latency = sample
	}
	q.lastResponseTime = now
	q.latency.Store(int64(max(latency+(sample-latency)/8, 1)))
	q.isSuspect.Store(false)
}

func (b *queryBatch) markFailed() {
	b.store.queries.isSuspect.Store(true)
	b.wakeWaiters()
}

func (b *queryBatch) wakeWaiters() {
	if !b.isDone.Swap(true) {
		close(b.done)
	}
}

// awaitAttestation reports whether the voter of q attests the term before its batch is overdue and before ctx ends.
func (a *attester) awaitAttestation(ctx context.Context, q query) bool {
	b := q.batch
	if !b.isDone.Load() {
		if !b.isAwaited.Load() && !b.isAwaited.Swap(true) {
			a.watchBatch(b)
		}
		select {
		case <-b.done:
		case <-ctx.Done():
		}
	}
	return b.hasResponse.Load() && !b.isRejected(q.index)
}

func (a *attester) watchBatch(b *queryBatch) {
	tickCount := int(time.Duration(b.store.queries.latency.Load()) / overdueTickInterval)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	b.remainingTicks = min(minOverdueTickCount+tickCount, maxOverdueTickCount)
	if len(a.awaitedBatches) == 0 {
		a.timer.Reset(overdueTickInterval)
	}
	a.awaitedBatches = append(a.awaitedBatches, b)
}

// expireBatches runs once for each tick.
func (a *attester) expireBatches() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.awaitedBatches = slices.DeleteFunc(a.awaitedBatches, func(b *queryBatch) bool {
		if b.remainingTicks--; b.remainingTicks == 0 && !b.isDone.Load() {
			b.markFailed()
		}
		return b.isDone.Load()
	})
	if len(a.awaitedBatches) > 0 {
		a.timer.Reset(overdueTickInterval)
	}
}
