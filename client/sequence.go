package client

import (
	"context"
	"slices"

	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// InsertSequencedValue adds 1 to counterKey, as AddInt64 does, and inserts value at keyPrefix followed by the 8 big-endian bytes of
// the result. Its entry in BatchResult.Values is that result. The rows of a counter thus start at 1, have no gap, and sort in commit order.
//
// If the row exists, the batch fails with ErrKeyExists, and OperationError has the row's key and value. A repeated batch gets a new
// number, so one that may be repeated also needs an InsertValue of its id. It is fastest if counterKey and keyPrefix are adjacent.
func InsertSequencedValue(counterKey, keyPrefix, value []byte) Operation {
	return Operation{kind: pb.OperationKind_OPERATION_KIND_INSERT_SEQUENCED, key: counterKey, keyPrefix: keyPrefix, value: value}
}

// AppendResult returns an operation that appends the resulting value of the earlier operation at index, such as a new balance, to the
// value that o writes. That result is the entry of BatchResult.Values, and is empty for an absent key. o is a SetValue, an
// InsertValue or an InsertSequencedValue. Up to 16 calls can be chained, and append in their order.
func (o Operation) AppendResult(index int) Operation {
	o.resultIndexes = append(slices.Clip(o.resultIndexes), int64(index))
	return o
}

// checkSequenceSupport rejects operations that a store of the previous release would not evaluate.
func (c *Client) checkSequenceSupport(operations []*pb.BatchOperation) error {
	if batch.NeedsSequenceSupport(operations) &&
		!version.DecodePair(c.connection.Meta.GetCluster().GetClusterVersion()).Active.Includes(version.SequencedValues) {
		return newError(ErrUnavailable, "InsertSequencedValue and AppendResult require a finalized upgrade: "+
			"run `perkv upgrade finalize`, which clients notice within 5s")
	}
	return nil
}

// snapshotRows is the batch.RowReader of a batch that runs as a transaction.
type snapshotRows struct {
	values     map[string]batch.Value
	unreadKeys [][]byte // Assumed to be absent.
}

// GetRowValue implements batch.RowReader.
func (r *snapshotRows) GetRowValue(key []byte) batch.Value {
	value, isRead := r.values[string(key)]
	if !isRead {
		r.unreadKeys = append(r.unreadKeys, key)
	}
	return value
}

// evaluateOnSnapshot evaluates plan on the values that transaction reads, and returns the resulting values of plan.Keys. The rows of
// sequenced inserts are read together after an evaluation, which is repeated if one of them exists.
func evaluateOnSnapshot(
	ctx context.Context, transaction *Transaction, plan *batch.Plan, response *pb.ExecuteBatchResponse,
) ([]batch.Value, error) {
	var readKeys [][]byte
	for _, key := range plan.Keys {
		if key.IsRead {
			readKeys = append(readKeys, key.Key)
		}
	}
	stored, err := transaction.GetValues(ctx, readKeys)
	if err != nil {
		return nil, err
	}
	values, rows := make([]batch.Value, len(plan.Keys)), &snapshotRows{values: map[string]batch.Value{}}
	for {
		for index, key := range plan.Keys {
			values[index].Bytes, values[index].Found = stored[string(key.Key)]
		}
		response.Reset()
		if plan.Evaluate(values, rows, response); len(rows.unreadKeys) == 0 {
			return values, nil
		}
		existing, err := transaction.GetValues(ctx, rows.unreadKeys)
		if err != nil || len(existing) == 0 {
			return values, err
		}
		for _, key := range rows.unreadKeys {
			value, isFound := existing[string(key)]
			rows.values[string(key)] = batch.Value{Bytes: value, Found: isFound}
		}
		rows.unreadKeys = nil
	}
}
