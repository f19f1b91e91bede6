package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Operation is one step of a batch. It refers to its key and value until ExecuteBatch returns.
type Operation struct {
	kind           pb.OperationKind
	key, value     []byte
	delta, minimum int64
	keyPrefix      []byte
	resultIndexes  []int64
}

// SetValue writes value to key.
func SetValue(key, value []byte) Operation {
	return Operation{kind: pb.OperationKind_OPERATION_KIND_SET, key: key, value: value}
}

// InsertValue writes value to key, and fails the batch with ErrKeyExists if key has a value.
func InsertValue(key, value []byte) Operation {
	return Operation{kind: pb.OperationKind_OPERATION_KIND_INSERT, key: key, value: value}
}

// DeleteKey removes key. Removing an absent key succeeds.
func DeleteKey(key []byte) Operation {
	return Operation{kind: pb.OperationKind_OPERATION_KIND_DELETE, key: key}
}

// CompareValue fails the batch with ErrConditionFailed unless key holds expected. A nil expected requires an absent
// key, and an empty one requires an empty value.
func CompareValue(key, expected []byte) Operation {
	if expected == nil {
		return Operation{kind: pb.OperationKind_OPERATION_KIND_REQUIRE_ABSENT, key: key}
	}
	return Operation{kind: pb.OperationKind_OPERATION_KIND_COMPARE, key: key, value: expected}
}

// RequireKey fails the batch with ErrConditionFailed if key is absent.
func RequireKey(key []byte) Operation {
	return Operation{kind: pb.OperationKind_OPERATION_KIND_REQUIRE_PRESENT, key: key}
}

// AddInt64 adds delta to the value of key, which is 8 big-endian bytes. An absent key counts as 0. An overflow, or a
// value of another length, fails the batch with ErrConditionFailed.
func AddInt64(key []byte, delta int64) Operation {
	return Operation{kind: pb.OperationKind_OPERATION_KIND_ADD, key: key, delta: delta}
}

// AddInt64WithMinimum is AddInt64 that also fails the batch with ErrConditionFailed if the sum is below minimum.
func AddInt64WithMinimum(key []byte, delta, minimum int64) Operation {
	return Operation{kind: pb.OperationKind_OPERATION_KIND_ADD_WITH_MINIMUM, key: key, delta: delta, minimum: minimum}
}

// BatchResult describes a committed batch.
type BatchResult struct {
	CommitTS Timestamp
	Sequence int // Order among the batches that share CommitTS.
	// Values has, for each operation, its key's value after it, and nil for an absent key. Values itself is nil if the
	// outcome had to be resolved. Equal values of one key may share their memory.
	Values [][]byte
}

// OperationError reports the operation that failed a batch. It wraps ErrKeyExists or ErrConditionFailed. The failure
// held at one point between the call and its return, and the batch never commits.
type OperationError struct {
	Index      int    // The first operation that failed.
	Key, Value []byte // Value is what that operation found, and nil for an absent key.
	cause      error
}

func (e *OperationError) Error() string {
	return fmt.Sprintf("operation %d on key %.64q failed: %v", e.Index, e.Key, e.cause)
}

// Unwrap returns an error that matches ErrKeyExists or ErrConditionFailed.
func (e *OperationError) Unwrap() error { return e.cause }

// ExecuteBatch applies operations in order, all or none, as a serializable transaction. It never fails with
// ErrConflict. Unless it is too large for one request, it sustains tens of thousands of batches per second on one key.
//
// A failed operation yields an *OperationError. ErrCommitUnknown means that ctx ended before the outcome was learnt;
// every other error means that the batch never commits. Without operations, ExecuteBatch returns a current timestamp.
func (c *Client) ExecuteBatch(ctx context.Context, operations ...Operation) (BatchResult, error) {
	if err := c.checkOpen(); err != nil {
		return BatchResult{}, err
	}
	if point := c.crashQueue.TakePoint(ctx); point != 0 {
		result, err := c.ExecuteBatch(coordinator.WithCrashPoint(ctx, point), operations...)
		return result, c.restoreUnusedCrashPoint(point, err)
	}
	exchange := &struct {
		request  pb.ExecuteBatchRequest
		response pb.ExecuteBatchResponse
		trace    event.Trace
	}{}
	request, response := &exchange.request, &exchange.response
	request.Operations = encodeOperations(operations)
	size, err := batch.ValidateOperations(request.Operations)
	if err != nil {
		return BatchResult{}, convertError(err)
	}
	if err := c.checkSequenceSupport(request.Operations); err != nil {
		return BatchResult{}, err
	}
	ctx = c.priority.applyTo(ctx)
	request.IsLowPriority = admission.IsLowPriority(ctx)
	if len(operations) == 0 || len(operations) > batch.MaxOperationCount || size > batch.MaxSize ||
		needsChunks(ctx, operations, size) {
		return c.executeBatchLocally(ctx, request.Operations, 0)
	}
	if crashPoint := coordinator.GetCrashPoint(ctx); crashPoint != 0 {
		return c.executeCrashingBatch(ctx, request.Operations, crashPoint)
	}
	tracedCtx, ticket, err := c.startTracedCall(ctx, &exchange.trace, event.CallBatch, true)
	if err != nil {
		return BatchResult{}, err
	}
	response.Values = make([][]byte, 0, len(operations))
	err = c.batchSender.SendBatch(tracedCtx, request, response)
	ticket.finishCall(err)
	if err == nil {
		return decodeBatchResponse(request.Operations, response)
	}
	if unknown, isUnknown := errors.AsType[*batch.UnknownError](err); isUnknown {
		return BatchResult{}, c.convertUnknownBatch(unknown)
	}
	if kv.HasCode(err, pb.Code_CODE_TOO_LARGE) { // The batch needs large values, or many contended keys.
		var firstAttemptTS kv.Timestamp
		if len(operations) > batch.MaxQueuedKeyCount && !request.IsLowPriority {
			firstAttemptTS = cmp.Or(request.Priority, request.BatchId)
		}
		return c.executeBatchLocally(ctx, request.Operations, firstAttemptTS)
	}
	return BatchResult{}, convertError(err)
}

// convertUnknownBatch moves the hold of unknown to the token of the result.
func (c *Client) convertUnknownBatch(unknown *batch.UnknownError) error {
	c.holder.holdToken(unknown.BatchID)
	unknown.ReleaseHold()
	kind := tokenKindBatch
	if unknown.IsTransaction {
		kind = tokenKindTransaction
	}
	return &CommitUnknownError{Token: c.newCommitToken(kind, unknown.AnchorKey, unknown.BatchID), cause: unknown.Cause}
}

func encodeOperations(operations []Operation) []*pb.BatchOperation {
	messages, encoded := make([]pb.BatchOperation, len(operations)), make([]*pb.BatchOperation, len(operations))
	for i, operation := range operations {
		message := &messages[i]
		message.Kind, message.Key, message.Value = operation.kind, operation.key, operation.value
		message.Delta, message.Minimum = operation.delta, operation.minimum
		message.KeyPrefix, message.ResultIndexes = operation.keyPrefix, operation.resultIndexes
		encoded[i] = message
	}
	return encoded
}

func decodeBatchResponse(operations []*pb.BatchOperation, response *pb.ExecuteBatchResponse) (BatchResult, error) {
	if failed := response.FailedOperation; failed != nil {
		err := &OperationError{
			Index: int(failed.Index), Key: bytes.Clone(operations[failed.Index].Key), cause: convertError(response.Failure),
		}
		if len(failed.SequencedKey) > 0 {
			err.Key = bytes.Clone(failed.SequencedKey)
		}
		if failed.Found {
			err.Value = append([]byte{}, failed.Value...)
		}
		return BatchResult{}, err
	}
	if response.Failure != nil {
		return BatchResult{}, convertError(response.Failure)
	}
	for i, value := range response.Values {
		switch kind := operations[i].Kind; {
		case kind == pb.OperationKind_OPERATION_KIND_DELETE, kind == pb.OperationKind_OPERATION_KIND_REQUIRE_ABSENT:
			response.Values[i] = nil
		case value == nil:
			response.Values[i] = []byte{}
		default:
			response.Values[i] = slices.Clip(value)
		}
	}
	return BatchResult{
		CommitTS: Timestamp(response.CommitTs), Sequence: int(response.Sequence), Values: response.Values,
	}, nil
}

// executeBatchLocally evaluates a batch that is too large for one message in an interactive transaction. If firstAttemptTS is not 0,
// it first waits for all keys with that priority.
func (c *Client) executeBatchLocally(ctx context.Context, operations []*pb.BatchOperation, firstAttemptTS kv.Timestamp) (BatchResult, error) {
	plan, err := batch.NewPlan(operations)
	if err == nil {
		err = plan.CheckTransactionLimits()
	}
	if err != nil {
		return BatchResult{}, convertError(err)
	}
	plan.MaxAppendedSize, plan.Charge = kv.MaxTransactionSize, admission.GetMemoryCharge(ctx)
	var result BatchResult
	var contendedKeys [][]byte
	for index := 0; firstAttemptTS != 0 && index < len(plan.Keys); index++ {
		contendedKeys = append(contendedKeys, plan.Keys[index].Key)
	}
	commitTS, err := c.runTransaction(ctx, firstAttemptTS, contendedKeys, func(transaction *Transaction) error {
		result = BatchResult{}
		admission.DiscardReads(ctx) // Of an earlier attempt.
		response := new(pb.ExecuteBatchResponse)
		values, err := evaluateOnSnapshot(ctx, transaction, &plan, response)
		if err != nil {
			return err
		}
		if result, err = decodeBatchResponse(operations, response); err != nil {
			return err
		}
		for i, key := range plan.Keys {
			value := values[i].Bytes
			if !key.IsWritten {
				value = nil
			}
			kind := batch.GetMutationKind(key.IsWritten, values[i])
			if err := transaction.addWrite(kind, key.Key, value, false); err != nil {
				return err
			}
		}
		for _, row := range plan.Rows { // They follow plan.Keys, so none of them is the primary.
			if err := transaction.SetValue(row.Key, row.Value); err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, ErrConflict) { // RunTransaction retries a conflict until ctx ends.
		err = convertError(retry.NewError(ctx, "execute a batch", err))
	}
	if err != nil {
		return BatchResult{}, err
	}
	// The values refer to the caller's memory. Operations that leave a key unchanged share one copy.
	type identity struct {
		start *byte
		size  int
	}
	copies := map[identity][]byte{}
	for i, value := range result.Values {
		if len(value) > 0 {
			id := identity{&value[0], len(value)}
			if copies[id] == nil {
				copies[id] = slices.Clip(bytes.Clone(value))
			}
			result.Values[i] = copies[id]
		}
	}
	result.CommitTS = commitTS
	return result, nil
}
