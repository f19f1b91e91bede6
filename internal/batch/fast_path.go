package batch

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/reservation"
	"github.com/perkv/perkv/internal/routing"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// On the fast path, the client coordinates a small batch with at most one hot key: the leader of each range evaluates that range's
// operations while it locks their keys. That saves a round trip, a command and all requests between stores. A conflict or a
// failed operation makes the batch fall back to its home. See journal/fast-path.md.

// Limits of a batch that takes the fast path or shares a home. A larger one gains little.
const (
	MaxFastOperationCount = 16
	MaxFastSize           = 4 << 10 // Of its keys and values, and of each value that it reads.
)

const (
	// A share is high above a quarter. While that of the wasted attempts is, only one batch in probeInterval tries the fast path.
	shareScale, maxLowShare = 1 << 16, shareScale / 4
	shareSampleCount        = 32 // The span of the moving average.
	probeInterval           = 32
)

// ErrFallback reports that the fast path was not tried or had no effect.
var ErrFallback = errors.New("the batch cannot take the fast path")

// errStaleRoute ends an attempt without effect that a store has redirected.
var errStaleRoute = errors.New("a route of the batch is stale")

// errQueuedKeyBusy ends an attempt without effect whose round has not got its key. A group would wait for the same key.
var errQueuedKeyBusy = kv.NewError(pb.Code_CODE_NOT_SENT, "the attempt had no effect: other writers occupy the queued key of the batch")

// errLocksExpired ends an attempt without effect that another writer has rolled back.
var errLocksExpired = kv.NewError(pb.Code_CODE_NOT_SENT, "the attempt had no effect: its locks have expired")

// IsStaleRoute reports whether a store has redirected a request with err.
func IsStaleRoute(err error) bool {
	return kv.HasCode(err, pb.Code_CODE_NOT_LEADER) || kv.HasCode(err, pb.Code_CODE_RANGE_MISMATCH)
}

// IsSmall reports whether operations are within MaxFastOperationCount and MaxFastSize. A sequenced insert has two keys, and so
// counts twice.
func IsSmall(operations []*pb.BatchOperation) bool {
	if len(operations) > MaxFastOperationCount {
		return false
	}
	count, size := len(operations), 0
	for _, operation := range operations {
		if size += measureOperation(operation); isSequenced(operation) {
			count++
		}
	}
	return count <= MaxFastOperationCount && size <= MaxFastSize
}

// shareMeter measures the share of recent samples that are true. Concurrent updates may be lost, which only drops samples.
type shareMeter struct {
	share atomic.Int32 // A moving average, in units of 1/shareScale.
}

func (m *shareMeter) isHigh() bool { return m.share.Load() > maxLowShare }

func (m *shareMeter) recordSample(isTrue bool) {
	share, sample := m.share.Load(), int32(0)
	if isTrue {
		sample = shareScale
	}
	if change := (sample - share) / shareSampleCount; change != 0 {
		m.share.Store(share + change)
	}
}

// wasteMeter measures the share of attempts that fall back, or that lock keys for a batch that fails. Each costs more than its
// batch would have cost at its home. Batches with a hot key are exempt, because their groups would interrupt the rounds of all clients.
type wasteMeter struct {
	shareMeter
	skippedCount atomic.Uint32
}

// recordSample bounds the share. Only the probes lower it, and hundreds of attempts can fail together.
func (m *wasteMeter) recordSample(isWasted bool) {
	if !isWasted || m.share.Load() < maxLowShare*5/4 {
		m.shareMeter.recordSample(isWasted)
	}
}

func (m *wasteMeter) admitAttempt() bool {
	return !m.isHigh() || m.skippedCount.Add(1)%probeInterval == 0
}

// fastAttempt is one attempt of a batch on the fast path.
type fastAttempt struct {
	coordinator.OperationsTransaction
	operations      []*pb.BatchOperation
	rangeIndexes    []uint8 // For each operation, its index in Ranges.
	rangeIndexArray [MaxFastOperationCount]uint8
}

// newFastAttempt makes the range of busiestKey commit last. It returns nil if groupOperations fails, if the attempt would probably be
// rejected, or if isHot and busiestKey cannot be queued.
func (s *Sender) newFastAttempt(operations []*pb.BatchOperation, busiestKey []byte, isHot bool) *fastAttempt {
	route := s.connection.Router.GetCachedRoute(busiestKey)
	if !s.connection.Coordinator.CanCommitOperations(route) {
		return nil
	}
	var primaryKey, companionKey []byte
	queuedKey, sentOperations := busiestKey, operations
	if s.mayQueueKey(operations, busiestKey) {
		primaryKey = selectPrimaryBeside(busiestKey, route.Range, operations)
		if index := selectCompanion(operations, busiestKey, route.Range); index >= 0 {
			if companionKey = operations[index].Key; isHot && primaryKey == nil {
				sentOperations, primaryKey = appendAnchor(operations, busiestKey, route.Range)
			}
		}
	}
	if primaryKey == nil {
		primaryKey, queuedKey, companionKey = busiestKey, nil, nil
	}
	if isHot && queuedKey == nil || s.recentWrites.containsAnyKey(operations, queuedKey, companionKey) || !isHot && !s.waste.admitAttempt() {
		return nil
	}
	a := &fastAttempt{operations: sentOperations}
	if a.PrimaryKey, a.HoldStartTS = primaryKey, s.HoldBatchID; !a.groupOperations(s.connection.Router, route, queuedKey) {
		return nil
	}
	a.rangeIndexes = a.rangeIndexes[:len(operations)] // An anchor has no result.
	return a
}

// groupOperations sets Ranges, of which primaryRoute is the last. queuedKey may be nil. It returns false if a range is not cached or has
// just failed, or if an operation needs several ranges.
func (a *fastAttempt) groupOperations(router *routing.Router, primaryRoute *routing.Route, queuedKey []byte) bool {
	operations, routes := a.operations, append(make([]*routing.Route, 0, MaxFastOperationCount), primaryRoute)
	routeIndexes := make([]int, 0, MaxFastOperationCount)
	for _, operation := range operations {
		// The first route that contains a key gets all of its operations, even if the cache changes meanwhile.
		routeIndex := slices.IndexFunc(routes, func(route *routing.Route) bool { return kv.ContainsKey(route.Range, operation.Key) })
		if routeIndex < 0 {
			route := router.GetCachedRoute(operation.Key)
			if route == nil || route.HasFailed() {
				return false
			}
			routeIndex, routes = len(routes), append(routes, route)
		}
		routeIndexes = append(routeIndexes, routeIndex)
	}
	if !areSequencesLocal(operations, routeIndexes, routes) {
		return false
	}
	a.Ranges = make([]coordinator.RangeOperations, len(routes))
	a.rangeIndexes = slices.Grow(a.rangeIndexArray[:0], len(operations))[:len(operations)]
	grouped, values := make([]*pb.BatchOperation, 0, len(operations)), make([][]byte, len(operations))
	for routeIndex, route := range routes {
		rangeIndex, start := len(routes)-1-routeIndex, len(grouped)
		for index, operation := range operations {
			if routeIndexes[index] != routeIndex {
				continue
			}
			if len(operation.ResultIndexes) > 0 {
				if operation = renumberResults(operations, index, routeIndexes); operation == nil {
					return false
				}
			}
			grouped, a.rangeIndexes[index] = append(grouped, operation), uint8(rangeIndex)
		}
		r := &a.Ranges[rangeIndex]
		r.Route, r.Request.Operations, r.Response.Values = route, grouped[start:], values[start:start:len(grouped)]
		if routeIndex == 0 && queuedKey != nil {
			isQueued := func(operation *pb.BatchOperation) bool { return bytes.Equal(operation.Key, queuedKey) }
			r.Request.QueuedOperationNumber = uint32(1 + slices.IndexFunc(r.Request.Operations, isQueued))
			r.Request.CompanionOperationNumber = uint32(1 + selectCompanion(r.Request.Operations, queuedKey, route.Range))
		}
	}
	return true
}

func (s *Sender) mayUseFastPath(request *pb.ExecuteBatchRequest) bool {
	return !s.isFastPathDisabled && !request.IsLowPriority && IsSmall(request.Operations)
}

// SendOnFastPath tries the non-empty request.Operations, and sets request.BatchId. Its results are those of SendBatch, or ErrFallback,
// or a transient error without effect, after which the next attempt may take the fast path again.
//
// Only a conflict or a failed operation sends a batch to its home. After a stall or a change of leader, the whole backlog would otherwise
// go there. Groups cost more, wait for the slowest of all stores, stop a hot key's rounds meanwhile, and so cause further fallbacks.
func (s *Sender) SendOnFastPath(ctx context.Context, request *pb.ExecuteBatchRequest, response *pb.ExecuteBatchResponse) error {
	if !s.mayUseFastPath(request) {
		return ErrFallback
	}
	for range 1 + immediateRetryCount {
		if err := s.sendFastAttempt(ctx, request, response); err != errStaleRoute { //nolint:errorlint // Never wrapped.
			return err
		}
	}
	return convertDelay(errStaleRoute)
}

// IsDelay reports whether err, which has ended an attempt without effect, says nothing against another attempt on the same path.
func IsDelay(err error) bool {
	return routing.IsTransient(err) || kv.HasCode(err, pb.Code_CODE_KEY_LOCKED) || kv.HasCode(err, pb.Code_CODE_ROLLED_BACK)
}

// convertDelay returns the result of SendOnFastPath after a delay with cause. A leader reports CODE_KEY_LOCKED only for a hot key.
func convertDelay(cause error) error {
	switch {
	case kv.HasCode(cause, pb.Code_CODE_KEY_LOCKED):
		return errQueuedKeyBusy
	case kv.HasCode(cause, pb.Code_CODE_ROLLED_BACK):
		return errLocksExpired
	case kv.HasCode(cause, pb.Code_CODE_OVERLOADED):
		return cause
	}
	return kv.NewError(pb.Code_CODE_NOT_SENT, "the attempt had no effect: %v", cause)
}

func (s *Sender) sendFastAttempt(ctx context.Context, request *pb.ExecuteBatchRequest, response *pb.ExecuteBatchResponse) (err error) {
	busiestIndex, isHot := int(request.HomeIndex), request.HomeRank > 0
	if !isHot {
		busiestIndex = selectBusiestOperation(request.Operations)
	}
	busiestKey := request.Operations[busiestIndex].Key
	if isHot {
		if err := s.connection.Coordinator.WaitForCommitProgress(ctx, busiestKey); err != nil {
			return err
		}
	}
	a := s.newFastAttempt(request.Operations, busiestKey, isHot)
	if a == nil && s.hasDelayedRange(request.Operations, busiestKey) {
		s.connection.Coordinator.ProbeUnresponsiveRange(busiestKey)
		return errStaleRoute
	} else if a == nil {
		return ErrFallback
	}
	a.Priority = request.Priority
	if a.StartTS, err = s.connection.Meta.GetPrefetchedTimestamp(ctx, 0); err != nil {
		return err
	}
	request.BatchId = a.StartTS
	recordWaste := func(isWasted bool) {
		if !isHot {
			s.waste.recordSample(isWasted)
		}
	}
	commitTS, err := s.connection.Coordinator.CommitOperations(ctx, &a.OperationsTransaction)
	switch {
	case commitTS != 0:
		recordWaste(false)
		if last := &a.Ranges[len(a.Ranges)-1]; last.IsEvaluated && last.Request.QueuedOperationNumber != 0 {
			s.recordQueuedCommit(busiestKey, &last.Response)
		}
		a.collectValues(commitTS, response)
		return nil
	case kv.HasCode(err, pb.Code_CODE_OUTCOME_UNKNOWN):
		return &UnknownError{AnchorKey: bytes.Clone(a.PrimaryKey), BatchID: a.StartTS, IsTransaction: true, Cause: err, ReleaseHold: a.ReleaseHold}
	case a.collectFailure(response):
		recordWaste(a.hasLockedKeys())
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case IsStaleRoute(err):
		return errStaleRoute
	case err != nil && IsDelay(err):
		if !isHot && kv.HasCode(err, pb.Code_CODE_KEY_LOCKED) { // The retries need the budget of that key, whose rank only a commit reports.
			s.hotKeys.recordRank(reservation.HashKey(busiestKey), 1)
		}
		return routing.AttributeError(convertDelay(err), a.findFailedRoute())
	}
	if a.Priority == 0 { // A retry may have met the locks of an attempt whose reply was lost.
		recordWaste(true)
	}
	if partnerIndex := a.findRejectedOperation(); isHot && partnerIndex >= 0 && kv.HasCode(err, pb.Code_CODE_WRITE_CONFLICT) {
		return s.sendToPartner(ctx, request, response, partnerIndex)
	}
	return ErrFallback
}

// hasDelayedRange reports whether a range of operations has no known leader, or that of busiestKey is unresponsive.
func (s *Sender) hasDelayedRange(operations []*pb.BatchOperation, busiestKey []byte) bool {
	c := s.connection.Coordinator
	return slices.ContainsFunc(operations, s.lacksLeader) ||
		c.HasOnePhaseCommits() && !c.CanCommitOperations(s.connection.Router.GetCachedRoute(busiestKey))
}

func (s *Sender) lacksLeader(operation *pb.BatchOperation) bool {
	route := s.connection.Router.GetCachedRoute(operation.Key)
	return route == nil || route.HasFailed()
}

// findFailedRoute returns the first range that has not evaluated its operations. The primary's range is the last to get its request.
func (a *fastAttempt) findFailedRoute() *routing.Route {
	index := 0
	for index < len(a.Ranges)-1 && a.Ranges[index].IsEvaluated {
		index++
	}
	return a.Ranges[index].Route
}

// findRejectedOperation returns the index of the likeliest busy operation in the secondary ranges that were not evaluated, or -1.
func (a *fastAttempt) findRejectedOperation() (rejectedIndex int) {
	rejectedIndex = -1
	for index, rangeIndex := range a.rangeIndexes {
		if int(rangeIndex) < len(a.Ranges)-1 && !a.Ranges[rangeIndex].IsEvaluated && (rejectedIndex < 0 || isAddition(a.operations[index].Kind)) {
			rejectedIndex = index
		}
	}
	return rejectedIndex
}

// collectValues sets response for a commit at commitTS. The values are unknown if the outcome had to be resolved.
func (a *fastAttempt) collectValues(commitTS kv.Timestamp, response *pb.ExecuteBatchResponse) {
	if response.CommitTs = commitTS; !a.Ranges[len(a.Ranges)-1].IsEvaluated {
		response.Values = nil
		return
	}
	for _, rangeIndex := range a.rangeIndexes {
		remaining := &a.Ranges[rangeIndex].Response.Values
		response.Values, *remaining = append(response.Values, (*remaining)[0]), (*remaining)[1:]
	}
}

// collectFailure sets response and returns true if an operation has failed, and every earlier one is known to succeed.
func (a *fastAttempt) collectFailure(response *pb.ExecuteBatchResponse) bool {
	var counts [MaxFastOperationCount]uint32
	for index, rangeIndex := range a.rangeIndexes {
		r := &a.Ranges[rangeIndex]
		if !r.IsEvaluated && !isBlindWrite(a.operations[index].Kind) {
			return false
		}
		if r.IsEvaluated && r.Response.FailedOperation != nil && r.Response.FailedOperation.Index == counts[rangeIndex] {
			response.Failure, response.FailedOperation = r.Response.Failure, r.Response.FailedOperation
			response.FailedOperation.Index = uint32(index)
			return true
		}
		counts[rangeIndex]++
	}
	return false
}

func (a *fastAttempt) hasLockedKeys() bool {
	for index := range a.Ranges {
		if r := &a.Ranges[index]; r.IsEvaluated && r.Response.FailedOperation == nil {
			return true
		}
	}
	return false
}

type fastPathKey struct{}

// WithoutFastPath makes a Sender that is created under the returned context send every batch to its home, so that tests cover the
// fallback without contention.
func WithoutFastPath(ctx context.Context) context.Context {
	return context.WithValue(ctx, fastPathKey{}, true)
}
