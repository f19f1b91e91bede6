package store

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/reservation"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// This file serves the fast path of batches, which their clients coordinate. A request carries the operations of one range. The
// leader evaluates them on the newest values and locks the results, or commits them if the range is the primary's. It waits only
// for latches: it rejects a key that another writer uses, and the client then sends the batch to a commit queue.

// errKeyContended rejects a request without a confirmation, which is safe because the client only abandons the attempt.
var errKeyContended = kv.NewError(pb.Code_CODE_WRITE_CONFLICT, "another writer uses a key of the batch: send it to its home")

// operationsCall is the state of one pb.OperationsRequest. Its arrays back the slices, so that a call allocates none of them.
type operationsCall struct {
	*store
	request   *pb.OperationsRequest
	response  *pb.ExecuteBatchResponse
	isPrimary bool
	plan      batch.Plan
	keys      [][]byte
	values    []batch.Value // For each of keys.
	prewrite  pb.PrewriteRequest
	rows      sequencedRows

	queuedKeys   mvcc.QueuedKeys // The remaining fields of this block are valid only with a queued key.
	queuedHash   reservation.KeyHash
	queuedValues queuedValues
	expired      <-chan struct{} // Closed once the call must join no command.
	leaderSignal chan bool       // Ends the wait in the queue: with true to run the next round, and with false once roundError is set.
	roundError   error
	round        commitRound // If the call runs one.
	callArray    [1]*operationsCall
	commitArray  [1]mvcc.OnePhaseCommit

	planKeyArray  [batch.MaxFastOperationCount]batch.PlanKey
	keyIndexArray [batch.MaxFastOperationCount]int
	keyArray      [batch.MaxFastOperationCount][]byte
	valueArray    [batch.MaxFastOperationCount]batch.Value
	mutationArray [batch.MaxFastOperationCount]pb.Mutation
	pointerArray  [batch.MaxFastOperationCount]*pb.Mutation
}

// queuedValue is the value of a queued key before the operations of a request.
type queuedValue struct {
	batch.Value
	commitTS kv.Timestamp // uncommittedTS if an earlier request has produced it, and is not applied yet.
}

// queuedValues has an element for each of mvcc.QueuedKeys.
type queuedValues [len(mvcc.QueuedKeys{})]queuedValue

const uncommittedTS = ^kv.Timestamp(0)

var operationsCallPool syncutil.Pool[operationsCall]

// resetOperationsRequest keeps the memory of a list of operations that is within the limit.
func resetOperationsRequest(request *pb.OperationsRequest) {
	operations := request.Operations
	if request.Reset(); cap(operations) <= batch.MaxFastOperationCount {
		clear(operations)
		request.Operations = operations[:0]
	}
}

func (s *store) servePrewriteOperations(ctx context.Context, request *pb.OperationsRequest, response *pb.ExecuteBatchResponse) error {
	return s.executeOperations(ctx, request, response, false)
}

func (s *store) serveCommitOperations(ctx context.Context, request *pb.OperationsRequest, response *pb.ExecuteBatchResponse) error {
	sample := s.statistics.commits.startSample()
	defer sample.finishSample()
	if err := s.waitForOracle(); err != nil {
		return err
	}
	return s.executeOperations(ctx, request, response, true)
}

func (s *store) executeOperations(
	ctx context.Context, request *pb.OperationsRequest, response *pb.ExecuteBatchResponse, isPrimary bool,
) (err error) {
	c := operationsCallPool.Get()
	defer func() {
		*c = operationsCall{}
		operationsCallPool.Put(c)
		s.statistics.waits.recordFastPath(err)
	}()
	c.store, c.request, c.response, c.isPrimary = s, request, response, isPrimary
	if !batch.IsSmall(request.Operations) && (request.ReservationOwner == 0 || !batch.IsMergeable(request.Operations)) {
		return kv.NewError(pb.Code_CODE_TOO_LARGE, "request has %d operations: the limits are %d operations and %d bytes",
			len(request.Operations), batch.MaxFastOperationCount, batch.MaxFastSize)
	}
	if c.plan, err = batch.BuildPlan(request.Operations, c.planKeyArray[:0], c.keyIndexArray[:0]); err != nil {
		return err
	}
	c.plan.MaxAppendedSize = batch.MaxFastSize
	c.keys, c.values = resizeArray(c.keyArray[:], len(c.plan.Keys)), resizeArray(c.valueArray[:], len(c.plan.Keys))
	for index, key := range c.plan.Keys {
		c.keys[index] = key.Key
	}
	if err := validateKeys(c.keys); err != nil {
		return err
	}
	if err := c.findQueuedKey(); err != nil {
		return err
	}
	if len(s.writePauses.listPauses()) > 0 || slices.ContainsFunc(c.keys, c.isKeyHot) {
		return errKeyContended
	}
	if request.IsFirstStep {
		if err := s.checkDiskQueueForBatch(ctx, request.Operations); err != nil {
			return err
		}
	}
	if c.getQueuedKey() != nil {
		err = c.commitInQueue(ctx)
	} else {
		err = c.executeAlone(ctx)
	}
	if err != nil && kv.HasCode(err, pb.Code_CODE_OVERLOADED) && !kv.ConvertError(err).IsQueueFull {
		return kv.NewQueueFullError("%v", err) // Only this range is affected, so the client must not throttle its other calls.
	}
	return err
}

// resizeArray returns a slice of length count, in array if that suffices.
func resizeArray[T any](array []T, count int) []T { return slices.Grow(array[:0], count)[:count] }

// executeAlone is executeWrite for a request without a queued key. An evaluation that a change of the view has voided still holds the
// latches of its sequenced rows. The next one must not wait for its counters with them, behind a writer of both.
func (c *operationsCall) executeAlone(ctx context.Context) error {
	for {
		view, err := c.findLeader(ctx, c.keys...)
		if err == nil {
			err = view.executeLatched(ctx, c.keys, c.evaluateOperations)
		}
		if c.rows.releaseLatches(); err != errViewChanged { //nolint:errorlint // Never wrapped.
			return err
		}
	}
}

// findQueuedKey sets queuedKeys and queuedHash. It rejects a request whose error would otherwise fail a whole round.
func (c *operationsCall) findQueuedKey() error {
	number, companionNumber := int(c.request.QueuedOperationNumber), int(c.request.CompanionOperationNumber)
	if number == 0 {
		return nil
	}
	operations := c.request.Operations
	if max(number, companionNumber) <= len(operations) {
		if c.queuedKeys[0] = operations[number-1].Key; companionNumber != 0 {
			c.queuedKeys[1] = operations[companionNumber-1].Key
		}
	}
	isPrimaryKey := func(key []byte) bool { return bytes.Equal(key, c.request.PrimaryKey) }
	if !c.isPrimary || bytes.Equal(c.queuedKeys[0], c.queuedKeys[1]) || !slices.ContainsFunc(c.keys, isPrimaryKey) ||
		c.queuedKeys.FindKey(c.request.PrimaryKey) >= 0 {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "queued_operation_number=%d and companion_operation_number=%d of %d: expected "+
			"different keys of a commit in which another operation has primary_key=%.64q", number, companionNumber, len(operations), c.request.PrimaryKey)
	}
	c.queuedHash = reservation.HashKey(c.getQueuedKey())
	if c.request.HasHotPartner { // The anchor of a pair identifies its partner.
		c.ranks.RecordPartner(c.queuedHash, reservation.HashKey(c.request.PrimaryKey))
	}
	_, err := c.findLeader(c.getCallContext(), c.keys...)
	return err
}

// getQueuedKey returns nil for a request without one.
func (c *operationsCall) getQueuedKey() []byte { return c.queuedKeys[0] }

// isKeyHot reports whether key belongs in a commit queue. A secondary's lock would stall that queue for several round trips. The
// primary's range takes no lasting lock, and the secondaries are already locked, so it rejects only a key that is also in use.
// A counter is exempt while it is used together with the queued key, or with the partner that a pair has reserved.
func (c *operationsCall) isKeyHot(key []byte) bool {
	hash := reservation.HashKey(key)
	if owner := c.request.ReservationOwner; owner != 0 && (c.reservations.IsHolder(hash, owner) || c.plan.IsCounter(key)) {
		return false
	}
	if !c.isPrimary {
		return c.ranks.GetRank(hash) > 0
	}
	view := c.replicas.findByKey(key)
	if view == nil || bytes.Equal(key, c.getQueuedKey()) || !view.latches.isLatched(key) ||
		bytes.Equal(key, c.queuedKeys[1]) && view.latches.isLatched(c.getQueuedKey()) {
		return false
	}
	c.ranks.RecordContention(hash)
	return c.ranks.GetRank(hash) > 0
}

// rejectKey counts the rejection toward the rank of key, so that clients learn to send its batches to its commit queue.
func (c *operationsCall) rejectKey(key []byte) error {
	c.ranks.RecordContention(reservation.HashKey(key))
	return errKeyContended
}

// evaluateOperations is the evaluator of the request. A failed operation has no effects, so executeWrite confirms it as a read.
func (c *operationsCall) evaluateOperations(view *rangeView, effects *mvcc.Effects) (err error) {
	minCommitTS := c.meta.GetHighestTimestamp() + 1
	if err := c.evaluatePrewrite(view, effects, minCommitTS); err != nil || !c.isPrimary || c.response.FailedOperation != nil {
		return err
	}
	c.response.CommitTs, err = view.columns.EvaluateOnePhaseCommit(effects, &c.prewrite, view.leadership.Term, minCommitTS, c.fetchCommitTS)
	return err
}

// evaluatePrewrite appends the effect that locks the results of the operations, or sets the failed operation in the response.
func (c *operationsCall) evaluatePrewrite(view *rangeView, effects *mvcc.Effects, minCommitTS kv.Timestamp) error {
	c.response.Reset()
	if err := view.checkRestoreWrite(false); err != nil {
		return err
	}
	values := c.values
	if err := c.readValues(view, values); err != nil {
		return err
	}
	c.rows.startEvaluation(view, c.request.StartTs)
	switch isSuccess := c.plan.Evaluate(values, &c.rows, c.response); {
	case c.rows.err != nil:
		return c.rows.err
	case !isSuccess && c.response.FailedOperation == nil:
		return c.response.Failure
	case !isSuccess && max(c.queuedValues[0].commitTS, c.queuedValues[1].commitTS) > c.request.StartTs: // The values of the other ranges may not have held together with it.
		return errKeyContended
	case !isSuccess:
		return c.checkSafePoint(c.request.StartTs)
	}
	keys, size := c.buildPrewrite(values)
	if err := c.admitPrewrite(view, &c.prewrite, size); err != nil {
		return err
	}
	loadKey := c.getQueuedKey() // A split between it and the other keys would leave it without a primary, and so without rounds.
	if loadKey == nil {
		loadKey = keys[rand.IntN(len(keys))]
	}
	view.recordWriteAt(loadKey, keys)
	view.recordWrittenSize(c.keys, size)
	commitTS, lock, err := view.columns.EvaluateQueuedPrewrite(effects, &c.prewrite, minCommitTS, c.queuedKeys)
	if conflict, isCoded := errors.AsType[*pb.Error](err); isCoded && conflict.Code == pb.Code_CODE_WRITE_CONFLICT {
		return c.rejectKey(conflict.Key)
	}
	switch {
	case err != nil:
		return err
	case commitTS != 0:
		return kv.NewError(pb.Code_CODE_OUTCOME_UNKNOWN, "start_ts=%d has already committed: resolve it", c.request.StartTs)
	case lock != nil:
		return c.rejectKey(lock.Key)
	}
	// Garbage collection may have removed the records that would have rejected this request.
	if err := c.checkSafePoint(getOldestTimestamp(&c.prewrite)); err != nil {
		return err
	}
	if c.checkFence(c.request.StartTs, keys[0]) != nil { // The client repeats the batch under a new id.
		return errKeyContended
	}
	for index := range keys {
		if c.queuedKeys.FindKey(keys[index]) < 0 && c.findForeignReservation(keys[index:index+1], c.request.ReservationOwner).key != nil {
			return c.rejectKey(keys[index])
		}
	}
	return nil
}

// readValues fills values, for the keys that the batch reads. Each value but those of queuedKeys has held since the start timestamp, so the values of all
// ranges held together when the first of them was read. The client relies on that to report a failed operation. A duplicate finds
// the lock of its original and is rejected, so no operation is applied twice.
func (c *operationsCall) readValues(view *rangeView, values []batch.Value) error {
	clear(values)
	for index, key := range c.plan.Keys {
		if !key.IsRead {
			continue
		}
		var latest mvcc.LatestValue
		var lock *mvcc.Lock
		var err error
		if queuedIndex := c.queuedKeys.FindKey(key.Key); queuedIndex < 0 {
			latest, lock, err = view.columns.GetLatestValue(key.Key)
		} else {
			queued := c.queuedValues[queuedIndex]
			latest = mvcc.LatestValue{Value: queued.Bytes, Found: queued.Found}
			if queuedIndex == 0 && queued.commitTS > c.request.StartTs && queued.commitTS != uncommittedTS {
				c.ranks.RecordContention(c.queuedHash)
			}
		}
		switch {
		case err != nil:
			return err
		case lock != nil || latest.CommitTS > c.request.StartTs:
			return c.rejectKey(key.Key)
		case len(latest.Value) > batch.MaxFastSize:
			return kv.NewError(pb.Code_CODE_TOO_LARGE, "key=%.64q has a value of %d bytes: the limit of this method is %d bytes",
				key.Key, len(latest.Value), batch.MaxFastSize)
		default:
			values[index] = batch.Value{Bytes: latest.Value, Found: latest.Found}
		}
	}
	return nil
}

// buildPrewrite sets c.prewrite to the mutations that leave c.keys with values and insert the sequenced rows. It returns their keys
// and their size.
func (c *operationsCall) buildPrewrite(values []batch.Value) (keys [][]byte, size int) {
	prewrite := &c.prewrite
	prewrite.StartTs, prewrite.PrimaryKey, prewrite.LockTtlMs = c.request.StartTs, c.request.PrimaryKey, c.request.LockTtlMs
	prewrite.IsLeaderTimed, prewrite.BatchIds, prewrite.Mutations = true, c.request.BatchIds, resizeArray(c.pointerArray[:], len(values))
	mutations := resizeArray(c.mutationArray[:], len(values)+len(c.plan.Rows))
	for index, key := range c.plan.Keys {
		mutation := &mutations[index]
		mutation.Key, mutation.Kind, mutation.Value = key.Key, batch.GetMutationKind(key.IsWritten, values[index]), nil
		if key.IsWritten {
			mutation.Value = values[index].Bytes
		}
		prewrite.Mutations[index] = mutation
		size += len(mutation.Key) + len(mutation.Value)
	}
	keys = c.keys
	for _, row := range c.plan.Rows {
		mutation := &mutations[len(keys)]
		mutation.Key, mutation.Kind, mutation.Value = row.Key, pb.MutationKind_MUTATION_KIND_PUT, row.Value
		keys, prewrite.Mutations = append(keys, row.Key), append(prewrite.Mutations, mutation)
		size += len(row.Key) + len(row.Value)
	}
	return keys, size
}
