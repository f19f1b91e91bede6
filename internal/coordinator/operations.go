package coordinator

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// retryAttemptCount selects the lock TTL of every attempt of a batch after the first.
const retryAttemptCount = maxRetryFactor / 2

// RangeOperations are the operations of a batch whose keys lie in one range, and the result of their only attempt.
type RangeOperations struct {
	Route    *routing.Route
	Request  pb.OperationsRequest // The caller sets Operations.
	Response pb.ExecuteBatchResponse
	// IsEvaluated is set if Response has a value for each operation, or a failed operation.
	IsEvaluated bool
}

// OperationsTransaction is a batch that the leaders of its ranges evaluate while they prewrite it.
type OperationsTransaction struct {
	StartTS    kv.Timestamp
	PrimaryKey []byte
	Ranges     []RangeOperations // The last holds PrimaryKey. A response may arrive after CommitOperations has returned.
	Priority   kv.Timestamp      // The id of the first attempt, or 0 in that attempt. The locks of a later one get a longer TTL.
	// ReservationOwner and BatchIDs are set by a store that merges batches. It has admitted them, and has called ConfirmLeader.
	ReservationOwner uint64
	BatchIDs         []kv.Timestamp
	// HoldStartTS holds back GC at StartTS while an unknown outcome is resolved.
	HoldStartTS func(startTS kv.Timestamp) (releaseHold func())
	// ReleaseHold is the result of HoldStartTS if CommitOperations returns CODE_OUTCOME_UNKNOWN. The caller calls it.
	ReleaseHold func()
}

// CanCommitOperations reports whether CommitOperations may be used for a primary key in route.
func (c *Coordinator) CanCommitOperations(route *routing.Route) bool {
	return c.canCommitInOnePhase(route, c.computeLockTTL(route, 0, false, 0))
}

// WaitForCommitProgress returns once the leader of key has responded to this coordinator's one-phase commits or a probe, or they have ended,
// or its route has failed. It fails only if ctx ends first.
func (c *Coordinator) WaitForCommitProgress(ctx context.Context, key []byte) error {
	const pollsPerLockTTL = 8
	for {
		route := c.router.GetCachedRoute(key)
		lockTTL := c.computeLockTTL(route, 0, false, 0)
		if route == nil || route.HasFailed() || c.getCommitProgress(route).isResponsive(lockTTL) {
			return nil
		}
		c.ProbeUnresponsiveRange(key)
		if retry.Sleep(ctx, lockTTL/pollsPerLockTTL) != nil {
			return retry.NewError(ctx, "wait for an unresponsive range", nil)
		}
	}
}

// CommitOperations prewrites the secondary ranges, then commits the primary's range in one phase. It sends each request once. It
// returns 0 and no error if an operation has failed. CODE_OUTCOME_UNKNOWN means that ctx ended before the outcome was known. In
// every other case without a commit timestamp, the transaction never commits.
func (c *Coordinator) CommitOperations(ctx context.Context, t *OperationsTransaction) (kv.Timestamp, error) {
	attemptCount := 0
	if t.Priority != 0 {
		attemptCount = retryAttemptCount
	}
	secondaries, primary := t.Ranges[:len(t.Ranges)-1], &t.Ranges[len(t.Ranges)-1]
	startTime, lockTTL := time.Now(), c.computeLockTTL(primary.Route, 0, false, attemptCount)
	lockTTLMS := kv.ConvertToMilliseconds(lockTTL)
	for index := range t.Ranges {
		request := &t.Ranges[index].Request
		request.StartTs, request.PrimaryKey, request.LockTtlMs = t.StartTS, t.PrimaryKey, lockTTLMS
		request.IsFirstStep, request.ReservationOwner = index < max(len(secondaries), 1) && t.BatchIDs == nil, t.ReservationOwner
	}
	primary.Request.BatchIds, primary.Request.Priority = t.BatchIDs, t.Priority
	c.onePhaseCount.Add(1)
	defer c.onePhaseCount.Add(-1)
	var probe *leaderProbe
	if len(secondaries) > 0 && t.BatchIDs == nil {
		probe = c.startLeaderProbe(ctx, primary.Route, t.PrimaryKey, t.StartTS)
	}
	lockedKeys, isLocked, err := c.prewriteOperations(ctx, t.StartTS, secondaries)
	if isLocked && !probe.isLeaderConfirmed(ctx) {
		err = kv.NewError(pb.Code_CODE_UNAVAILABLE, "no quorum has confirmed a leader for primary_key=%.64q", t.PrimaryKey)
		c.abortOperations(ctx, t.StartTS, lockedKeys, err)
		probe.waitForEnd(ctx)
		return 0, err
	}
	if !isLocked {
		c.abortOperations(ctx, t.StartTS, lockedKeys, err)
		return 0, removeUnknownCode(err)
	}
	if GetCrashPoint(ctx) == CrashAfterSecondaryPrewrite {
		t.ReleaseHold = t.HoldStartTS(t.StartTS)
		return 0, newCrashError(CrashAfterSecondaryPrewrite)
	}
	err = primary.recordResult(c.sendOnePhaseCommit(ctx, primary.Route, transport.MethodCommitOperations, &primary.Request, &primary.Response))
	var commitTS kv.Timestamp
	switch {
	case err == nil && primary.Response.FailedOperation != nil:
	case err == nil && primary.Response.CommitTs > t.StartTS:
		commitTS = primary.Response.CommitTs
		c.recordCommitResult(primary.Route, time.Since(startTime), lockTTL, nil)
	case err == nil || routing.MayHaveApplied(err):
		primary.IsEvaluated = false
		releaseHold, primaryKey := t.HoldStartTS(t.StartTS), bytes.Clone(t.PrimaryKey)
		if commitTS, err = c.waitForOutcome(ctx, t.StartTS, primaryKey, err); kv.HasCode(err, pb.Code_CODE_OUTCOME_UNKNOWN) {
			c.resolveAbandonedCommit(t.StartTS, primaryKey, lockedKeys, err)
			t.ReleaseHold = releaseHold
			return 0, err
		}
		releaseHold()
	default:
		c.recordCommitResult(primary.Route, time.Since(startTime), lockTTL, err)
	}
	if commitTS != 0 && GetCrashPoint(ctx) == CrashAfterPrimaryCommit {
		t.ReleaseHold = t.HoldStartTS(t.StartTS)
		return 0, newCrashError(CrashAfterPrimaryCommit)
	}
	if commitTS == 0 {
		c.abortOperations(ctx, t.StartTS, lockedKeys, err)
	} else {
		c.ResolveLocksInBackground(t.StartTS, commitTS, lockedKeys)
	}
	return commitTS, err
}

// abortOperations rolls back lockedKeys after cause, which is nil for a failed operation. It waits for that if the batch may repeat the
// fast path. The next attempt would otherwise take these locks for a conflict, make their keys hot, and select a costlier path.
func (c *Coordinator) abortOperations(ctx context.Context, startTS kv.Timestamp, lockedKeys [][]byte, cause error) {
	if cause == nil || kv.HasCode(cause, pb.Code_CODE_WRITE_CONFLICT) {
		c.ResolveLocksInBackground(startTS, 0, lockedKeys)
		return
	}
	c.rollBackLocks(ctx, startTS, lockedKeys, c.computeLockTTL(nil, 0, false, retryAttemptCount))
}

// prewriteOperations sends the requests of ranges in parallel. It returns copies of the keys that they have locked, in ascending
// order, and the first error. It rolls back the requests that may still lock their keys.
func (c *Coordinator) prewriteOperations(ctx context.Context, startTS kv.Timestamp, ranges []RangeOperations) (
	lockedKeys [][]byte, isLocked bool, firstError error,
) {
	isLocked = true
	for index, err := range c.sendOperations(ctx, ranges, make([]error, 0, 4)) {
		r := &ranges[index]
		switch err = r.recordResult(err); {
		case err == nil && r.Response.FailedOperation == nil:
			lockedKeys = r.appendLockedKeys(lockedKeys)
			r.Route.RecordQuorumResponse()
			continue
		case err != nil && routing.MayHaveApplied(err):
			c.rollBackInBackground(startTS, r.appendLockedKeys(nil), r.listRowPrefixes())
		}
		if isLocked = false; firstError == nil {
			firstError = err
		}
	}
	slices.SortFunc(lockedKeys, bytes.Compare)
	return slices.CompactFunc(lockedKeys, bytes.Equal), isLocked, firstError
}

// sendOperations appends the result of one attempt for each of ranges to the empty results.
func (c *Coordinator) sendOperations(ctx context.Context, ranges []RangeOperations, results []error) []error {
	const method = transport.MethodPrewriteOperations
	if len(ranges) == 0 {
		return results
	}
	pending := make([]chan error, len(ranges)-1)
	for index := range pending {
		r, result := &ranges[index+1], make(chan error, 1)
		pending[index] = result
		c.router.StartTracedRoute(ctx, r.Route, method, &r.Request, &r.Response, func(err error) { result <- err })
	}
	results = append(results, c.router.CallRoute(ctx, ranges[0].Route, method, &ranges[0].Request, &ranges[0].Response))
	for _, result := range pending {
		select {
		case err := <-result:
			results = append(results, err)
		case <-ctx.Done():
			results = append(results, ctx.Err())
		}
	}
	return results
}

// recordResult sets IsEvaluated from the result err of the attempt, and returns err or the reason why the response is malformed.
func (r *RangeOperations) recordResult(err error) error {
	if err != nil {
		return err
	}
	operationCount, failed := len(r.Request.Operations), r.Response.FailedOperation
	r.IsEvaluated = failed == nil && len(r.Response.Values) == operationCount ||
		failed != nil && r.Response.Failure != nil && int(failed.Index) < operationCount
	if !r.IsEvaluated {
		return kv.NewError(pb.Code_CODE_INTERNAL, "a store responded to %d operations with %d values and no valid failure",
			operationCount, len(r.Response.Values))
	}
	return nil
}

// appendLockedKeys appends the key of each operation and, if IsEvaluated, the row of each sequenced insert. r has no failed operation.
// Background work outlives the call, so it cannot use the caller's memory.
func (r *RangeOperations) appendLockedKeys(keys [][]byte) [][]byte {
	size, keyCount := 0, len(r.Request.Operations)
	for index, operation := range r.Request.Operations {
		if size += len(operation.Key); r.hasRow(index) {
			size, keyCount = size+len(operation.KeyPrefix)+len(r.Response.Values[index]), keyCount+1
		}
	}
	buffer, keys := make([]byte, 0, size), slices.Grow(keys, keyCount)
	appendKey := func(prefix, suffix []byte) {
		buffer = append(append(buffer[len(buffer):], prefix...), suffix...)
		keys = append(keys, buffer)
	}
	for index, operation := range r.Request.Operations {
		if appendKey(operation.Key, nil); r.hasRow(index) {
			appendKey(operation.KeyPrefix, r.Response.Values[index])
		}
	}
	return keys
}

// hasRow reports whether Response has the sequence number of a row at the operation with index.
func (r *RangeOperations) hasRow(index int) bool {
	return r.IsEvaluated && r.Request.Operations[index].Kind == pb.OperationKind_OPERATION_KIND_INSERT_SEQUENCED
}

// listRowPrefixes returns a copy of each distinct key prefix of a sequenced insert.
func (r *RangeOperations) listRowPrefixes() (prefixes [][]byte) {
	for _, operation := range r.Request.Operations {
		isListed := slices.ContainsFunc(prefixes, func(prefix []byte) bool { return bytes.Equal(prefix, operation.KeyPrefix) })
		if operation.Kind == pb.OperationKind_OPERATION_KIND_INSERT_SEQUENCED && !isListed {
			prefixes = append(prefixes, bytes.Clone(operation.KeyPrefix))
		}
	}
	return prefixes
}
