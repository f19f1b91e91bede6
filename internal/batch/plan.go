// Package batch validates and evaluates lists of operations, and sends them to the store that commits them atomically.
// Package groupcommit is the side of that store, and states the invariants of the protocol.
package batch

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Limits of a batch that a store coordinates. A client evaluates a larger one in a transaction of its own.
const (
	MaxOperationCount = 1024
	// MaxQueuedKeyCount bounds the batches that wait at an ordinary home for many busy keys. A larger one goes to an overlap home
	// instead. If it loses there too, it continues as a transaction, whose reservations have a lease.
	MaxQueuedKeyCount = 64
	// MaxSize bounds each of the operations, the values that one range returns, and the results.
	MaxSize = 1 << 20
)

const (
	int64Size = 8
	// maxUnindexedCount is the number of operations up to which a linear search finds repeated keys.
	maxUnindexedCount = 16
)

// Value is the state of a key.
type Value struct {
	Bytes []byte
	Found bool
}

// IsEqual reports whether both values are absent, or have the same bytes.
func (v Value) IsEqual(other Value) bool {
	return v.Found == other.Found && bytes.Equal(v.Bytes, other.Bytes)
}

// PlanKey is a distinct key of a batch.
type PlanKey struct {
	Key       []byte
	IsRead    bool // The batch depends on the key's previous value.
	IsWritten bool
}

// Plan is a validated batch.
type Plan struct {
	Keys       []PlanKey // In the order of their first operations.
	Size       int       // Bytes of the keys and values of all operations.
	KeyIndexes []int     // For each operation, its index in Keys.
	// MaxAppendedSize bounds AppendedSize. Its default is MaxSize.
	MaxAppendedSize int
	// Charge, if not nil, accounts for AppendedSize in the memory budget of a front end.
	Charge *admission.MemoryCharge

	// Evaluate sets these.
	Rows         []SequencedRow // In the order of the calls of RowReader.
	AppendedSize int            // Bytes of the results that operations append to their values.

	operations  []*pb.BatchOperation
	sequences   sequenceState
	derivedSize int // The expected bytes of the sums, keys and values that Evaluate builds.
	chargedSize int // The part of AppendedSize that Charge has.
}

// ValidateOperations checks each operation against the limits, and returns the bytes of their keys and values.
func ValidateOperations(operations []*pb.BatchOperation) (size int, err error) {
	for index, operation := range operations {
		if kind := operation.Kind; kind < 0 || kind > pb.OperationKind_OPERATION_KIND_INSERT_SEQUENCED {
			return 0, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "operation %d has the unknown kind %d", index, kind)
		}
		if err = kv.ValidateKey(operation.Key); err == nil {
			err = kv.ValidateValue(operation.Value)
		}
		if err == nil && isSequenced(operation) {
			err = validateKeyPrefix(operation.KeyPrefix)
		}
		if err == nil && len(operation.ResultIndexes) > 0 {
			err = validateResultIndexes(operation, index)
		}
		if err != nil {
			return 0, kv.NewError(kv.ConvertError(err).Code, "operation %d: %v", index, err)
		}
		size += measureOperation(operation)
	}
	return size, nil
}

// measureOperation returns the bytes of the keys and the value of operation, without the results that it appends.
func measureOperation(operation *pb.BatchOperation) int {
	size := len(operation.Key) + len(operation.Value)
	if isSequenced(operation) {
		size += len(operation.KeyPrefix) + 2*int64Size
	}
	return size
}

// NewPlan validates operations and lists their keys.
func NewPlan(operations []*pb.BatchOperation) (Plan, error) {
	return BuildPlan(operations, nil, nil)
}

// BuildPlan is NewPlan in the empty slices keys and keyIndexes, if their capacity suffices.
func BuildPlan(operations []*pb.BatchOperation, keys []PlanKey, keyIndexes []int) (Plan, error) {
	size, err := ValidateOperations(operations)
	if err != nil {
		return Plan{}, err
	}
	count := len(operations)
	plan := Plan{
		Keys: slices.Grow(keys, count), Size: size, operations: operations, KeyIndexes: slices.Grow(keyIndexes, count)[:count],
		MaxAppendedSize: MaxSize,
	}
	var indexByKey map[string]int
	if len(operations) > maxUnindexedCount {
		indexByKey = make(map[string]int, len(operations))
	}
	for i, operation := range operations {
		index, isKnown := indexByKey[string(operation.Key)]
		if indexByKey == nil {
			index = slices.IndexFunc(plan.Keys, func(key PlanKey) bool { return bytes.Equal(key.Key, operation.Key) })
			isKnown = index >= 0
		}
		if !isKnown {
			index = len(plan.Keys)
			plan.Keys = append(plan.Keys, PlanKey{Key: operation.Key, IsRead: !isBlindWrite(operation.Kind)})
			if indexByKey != nil {
				indexByKey[string(operation.Key)] = index
			}
		}
		plan.KeyIndexes[i] = index
		plan.Keys[index].IsWritten = plan.Keys[index].IsWritten || !isCondition(operation.Kind)
		plan.derivedSize += estimateDerivedSize(operation)
		if isSequenced(operation) {
			plan.sequences.insertCount++
		}
	}
	if plan.sequences.insertCount > 0 {
		plan.findOverlappingKeys()
	}
	return plan, nil
}

func isBlindWrite(kind pb.OperationKind) bool {
	return kind == pb.OperationKind_OPERATION_KIND_SET || kind == pb.OperationKind_OPERATION_KIND_DELETE
}

func isCondition(kind pb.OperationKind) bool {
	return kind == pb.OperationKind_OPERATION_KIND_COMPARE || kind == pb.OperationKind_OPERATION_KIND_REQUIRE_ABSENT ||
		kind == pb.OperationKind_OPERATION_KIND_REQUIRE_PRESENT
}

func isAddition(kind pb.OperationKind) bool {
	return kind == pb.OperationKind_OPERATION_KIND_ADD || kind == pb.OperationKind_OPERATION_KIND_ADD_WITH_MINIMUM
}

// Evaluate applies the operations to values, which has an element for each of p.Keys, and reports whether all of them
// succeeded. It sets response.Values and p.Rows if so. Otherwise it sets response.Failure, with response.FailedOperation unless the
// appended results are too large, and the caller discards values.
func (p *Plan) Evaluate(values []Value, reader RowReader, response *pb.ExecuteBatchResponse) bool {
	p.AppendedSize, p.chargedSize = 0, 0
	if p.sequences.insertCount > 0 {
		p.resetRows()
	}
	results, arena := make([][]byte, len(p.operations)), make(byteArena, 0, p.derivedSize)
	for index, operation := range p.operations {
		value, operand := &values[p.KeyIndexes[index]], operation.Value
		if len(operation.ResultIndexes) > 0 {
			if operand, response.Failure = p.buildValue(index, results, &arena); response.Failure != nil {
				return false
			}
		}
		if failure := applyOperation(operation, operand, value, &arena); failure != nil {
			response.Failure = failure
			response.FailedOperation = &pb.FailedOperation{Index: uint32(index), Value: value.Bytes, Found: value.Found}
			return false
		}
		if results[index] = value.Bytes; !isSequenced(operation) {
			continue
		}
		key := append(append(arena.allocateBytes(len(operation.KeyPrefix)+int64Size), operation.KeyPrefix...), value.Bytes...)
		if existing := p.insertRow(key, operand, values, reader); existing.Found {
			response.Failure = kv.NewError(pb.Code_CODE_KEY_EXISTS,
				"the key has a value: expected none: raise the counter at key=%.64q to the number of its last row", operation.Key)
			response.FailedOperation = &pb.FailedOperation{Index: uint32(index), Value: existing.Bytes, Found: true, SequencedKey: key}
			return false
		}
	}
	response.Values = results
	return true
}

// HasSequencedInserts reports whether any operation inserts a row whose key depends on a counter.
func (p *Plan) HasSequencedInserts() bool { return p.sequences.insertCount > 0 }

// IsCounter reports whether key is the counter of a sequenced insert.
func (p *Plan) IsCounter(key []byte) bool {
	return p.HasSequencedInserts() && isCounter(p.operations, key)
}

// CountKeysThrough returns the length of the prefix of p.Keys that the operations up to index may use.
func (p *Plan) CountKeysThrough(index int) int {
	if len(p.sequences.overlaps) > 0 {
		return len(p.Keys)
	}
	return slices.Max(p.KeyIndexes[:index+1]) + 1
}

// applyOperation changes value, or returns the reason why operation fails. operand is the value that operation writes.
func applyOperation(operation *pb.BatchOperation, operand []byte, value *Value, arena *byteArena) *pb.Error {
	switch operation.Kind {
	case pb.OperationKind_OPERATION_KIND_INSERT:
		if value.Found {
			return kv.NewError(pb.Code_CODE_KEY_EXISTS, "the key has a value: expected none")
		}
		fallthrough
	case pb.OperationKind_OPERATION_KIND_SET:
		*value = Value{operand, true}
	case pb.OperationKind_OPERATION_KIND_DELETE:
		*value = Value{}
	case pb.OperationKind_OPERATION_KIND_REQUIRE_ABSENT:
		if value.Found {
			return newConditionError("the key has a value: expected none")
		}
	case pb.OperationKind_OPERATION_KIND_COMPARE:
		if value.Found && !bytes.Equal(value.Bytes, operation.Value) {
			return newConditionError("value is %.64q: expected %.64q", value.Bytes, operation.Value)
		}
		fallthrough
	case pb.OperationKind_OPERATION_KIND_REQUIRE_PRESENT:
		if !value.Found {
			return newConditionError("the key is absent: expected a value")
		}
	case pb.OperationKind_OPERATION_KIND_INSERT_SEQUENCED:
		return applyAddition(value, 1, math.MinInt64, arena)
	case pb.OperationKind_OPERATION_KIND_ADD:
		return applyAddition(value, operation.Delta, math.MinInt64, arena)
	default:
		return applyAddition(value, operation.Delta, operation.Minimum, arena)
	}
	return nil
}

func applyAddition(value *Value, delta, minimum int64, arena *byteArena) *pb.Error {
	var current int64
	if value.Found {
		if len(value.Bytes) != int64Size {
			return newConditionError("value has %d bytes: expected an int64 of %d bytes", len(value.Bytes), int64Size)
		}
		current = int64(binary.BigEndian.Uint64(value.Bytes))
	}
	sum := current + delta
	if (sum < current) != (delta < 0) {
		return newConditionError("value=%d plus delta=%d overflows int64", current, delta)
	}
	if sum < minimum {
		return newConditionError("value=%d plus delta=%d is below minimum=%d", current, delta, minimum)
	}
	*value = Value{appendInt64(arena.allocateBytes(int64Size), sum), true}
	return nil
}

func appendInt64(buffer []byte, value int64) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(value))
}

func newConditionError(format string, arguments ...any) *pb.Error {
	return kv.NewError(pb.Code_CODE_CONDITION_FAILED, format, arguments...)
}

// GetMutationKind returns the mutation that leaves a key with value. A key that is only read takes a lock record, so
// that the condition holds at the commit timestamp.
func GetMutationKind(isWritten bool, value Value) pb.MutationKind {
	switch {
	case !isWritten:
		return pb.MutationKind_MUTATION_KIND_LOCK
	case value.Found:
		return pb.MutationKind_MUTATION_KIND_PUT
	}
	return pb.MutationKind_MUTATION_KIND_DELETE
}

// CheckTransactionLimits returns CODE_TOO_LARGE if the batch exceeds the limits of a transaction.
func (p *Plan) CheckTransactionLimits() error {
	switch keyCount := len(p.Keys) + p.sequences.insertCount; {
	case keyCount > kv.MaxTransactionKeyCount:
		return kv.NewError(pb.Code_CODE_TOO_LARGE, "batch has %d keys: the limit is %d keys",
			keyCount, kv.MaxTransactionKeyCount)
	case p.Size > kv.MaxTransactionSize:
		return kv.NewError(pb.Code_CODE_TOO_LARGE, "batch has %d bytes: the limit is %d bytes (100 MiB)",
			p.Size, kv.MaxTransactionSize)
	}
	return nil
}

// ListDryRunMutations returns, for each of p.Keys and each expected row, a mutation with the kind and the size that a successful batch has.
func (p *Plan) ListDryRunMutations() []*pb.Mutation {
	mutations := make([]*pb.Mutation, len(p.Keys))
	for index, key := range p.Keys {
		mutations[index] = &pb.Mutation{Key: key.Key, Kind: pb.MutationKind_MUTATION_KIND_LOCK}
	}
	for index, operation := range p.operations {
		value := Value{operation.Value, operation.Kind != pb.OperationKind_OPERATION_KIND_DELETE}
		if isAddition(operation.Kind) || isSequenced(operation) {
			value.Bytes = appendInt64(nil, 0)
		}
		if mutation := mutations[p.KeyIndexes[index]]; !isCondition(operation.Kind) {
			mutation.Kind, mutation.Value = GetMutationKind(true, value), value.Bytes
		}
	}
	for _, row := range p.listExpectedRows() {
		mutations = append(mutations, &pb.Mutation{Key: row.Key, Kind: pb.MutationKind_MUTATION_KIND_PUT, Value: row.Value})
	}
	return mutations
}
