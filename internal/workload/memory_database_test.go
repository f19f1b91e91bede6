package workload

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"sync"
	"time"

	"github.com/tidwall/btree"

	"github.com/perkv/perkv/client"
)

type rowMap = btree.Map[string, []byte]

// memoryDatabase is a serializable database. Its optional hooks inject faults.
type memoryDatabase struct {
	latency time.Duration

	// commitTransfer replaces the commit of a transfer, whose number counts from 1. writes are the payer's entry, both
	// balances and the payee's entry. It runs under the mutex.
	commitTransfer func(number int, writes []client.KeyValue) error
	// beforeRead may alter the view of a snapshot before each call of the named method.
	beforeRead func(method string, view *memoryView)
	// beforeTransaction runs without the mutex.
	beforeTransaction func(ctx context.Context) error
	resolveErr        error

	mutex         sync.Mutex
	rows          rowMap
	ts            client.Timestamp
	transferCount int
	splitKeys     [][]byte
}

// memoryUnknownError carries the outcome that ResolveCommit reveals.
type memoryUnknownError struct{ commitTS client.Timestamp }

func (memoryUnknownError) Error() string        { return "outcome unknown" }
func (memoryUnknownError) Is(target error) bool { return target == client.ErrCommitUnknown }

type memoryView struct {
	rows       *rowMap
	ts         client.Timestamp
	writes     []client.KeyValue
	beforeRead func(method string, view *memoryView)
}

func (d *memoryDatabase) applyWrites(writes ...client.KeyValue) {
	for _, write := range writes {
		d.rows.Set(string(write.Key), write.Value)
	}
}

func (d *memoryDatabase) OpenSnapshot(context.Context) (snapshot, error) {
	time.Sleep(d.latency)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	view := &memoryView{rows: d.rows.Copy(), ts: d.ts, beforeRead: d.beforeRead}
	view.runHook("OpenSnapshot")
	return view, nil
}

func (d *memoryDatabase) RunTransaction(ctx context.Context, run func(transaction) error) (client.Timestamp, error) {
	time.Sleep(d.latency)
	if d.beforeTransaction != nil {
		if err := d.beforeTransaction(ctx); err != nil {
			return 0, err
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	view := &memoryView{rows: &d.rows, ts: d.ts}
	if err := run(view); err != nil {
		return 0, err
	}
	d.ts++
	if len(view.writes) == 4 && len(view.writes[0].Key) == ledgerKeySize {
		if d.transferCount++; d.commitTransfer != nil {
			return d.ts, d.commitTransfer(d.transferCount, view.writes)
		}
	}
	d.applyWrites(view.writes...)
	return d.ts, nil
}

// ExecuteBatch fails, because operations are opaque. The cluster tests cover the batch API.
func (d *memoryDatabase) ExecuteBatch(context.Context, ...client.Operation) (client.BatchResult, error) {
	return client.BatchResult{}, errors.ErrUnsupported
}

func (d *memoryDatabase) ResolveCommit(ctx context.Context, unknownErr error) (client.Timestamp, bool, error) {
	unknown, _ := errors.AsType[memoryUnknownError](unknownErr)
	return unknown.commitTS, unknown.commitTS != 0, errors.Join(d.resolveErr, ctx.Err())
}

func (d *memoryDatabase) SplitRanges(_ context.Context, keys [][]byte) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.splitKeys = keys
	return nil
}

func (d *memoryDatabase) LoadRows(_ context.Context, rows []client.KeyValue, _ client.LoadOptions) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.ts++
	for _, row := range rows {
		if _, isFound := d.rows.Get(string(row.Key)); !isFound {
			d.applyWrites(row)
		}
	}
	return nil
}

func (v *memoryView) runHook(method string) {
	if v.beforeRead != nil {
		v.beforeRead(method, v)
	}
}

func (v *memoryView) Close()                         {}
func (v *memoryView) GetTimestamp() client.Timestamp { return v.ts }

func (v *memoryView) GetValue(_ context.Context, key []byte) ([]byte, bool, error) {
	view := *v
	view.runHook("GetValue")
	value, isFound := view.rows.Get(string(key))
	return value, isFound, nil
}

func (v *memoryView) GetValues(_ context.Context, keys [][]byte) (map[string][]byte, error) {
	view := *v
	view.runHook("GetValues")
	values := map[string][]byte{}
	for _, key := range keys {
		if value, isFound := view.rows.Get(string(key)); isFound {
			values[string(key)] = value
		}
	}
	return values, nil
}

func (v *memoryView) ScanRange(
	_ context.Context, start, end []byte, options client.ScanOptions,
) iter.Seq2[client.KeyValue, error] {
	view := *v
	if options.Limit == 1+statementEntryCount {
		view.runHook("ScanStatement")
	}
	return func(yield func(client.KeyValue, error) bool) {
		rowCount := 0
		view.rows.Ascend(string(start), func(key string, value []byte) bool {
			rowCount++
			return key < string(end) && yield(client.KeyValue{Key: []byte(key), Value: value}, nil) &&
				rowCount != options.Limit
		})
	}
}

func (v *memoryView) SetValue(key, value []byte) error {
	v.writes = append(v.writes, client.KeyValue{Key: bytes.Clone(key), Value: bytes.Clone(value)})
	return nil
}

func (v *memoryView) InsertValue(key, value []byte) error {
	if _, isFound := v.rows.Get(string(key)); isFound {
		return client.ErrKeyExists
	}
	return v.SetValue(key, value)
}
