package client

import (
	"bytes"
	"context"
	"iter"
	"math"
	"slices"

	"github.com/perkv/perkv/internal/coordinator"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// GetTimestamp implements Reader. It returns the start timestamp.
func (t *Transaction) GetTimestamp() Timestamp { return t.snapshot.GetTimestamp() }

// GetValue implements Reader.
func (t *Transaction) GetValue(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	write := t.buffer.findWrite(key)
	if write == nil {
		return t.snapshot.GetValue(ctx, key)
	}
	if err := t.snapshot.checkOpen(); err != nil || write.Kind == pb.MutationKind_MUTATION_KIND_DELETE {
		return nil, false, err
	}
	return bytes.Clone(write.Value), true, nil
}

// GetValues implements Reader.
func (t *Transaction) GetValues(ctx context.Context, keys [][]byte) (map[string][]byte, error) {
	var writes []*pb.Mutation
	if len(t.buffer.mutations) > 0 {
		keys = slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool {
			write := t.buffer.findWrite(key)
			if write != nil && write.Kind == pb.MutationKind_MUTATION_KIND_PUT {
				writes = append(writes, write)
			}
			return write != nil
		})
	}
	values, err := t.snapshot.GetValues(ctx, keys)
	if err != nil {
		return nil, err
	}
	for _, write := range writes {
		values[string(write.Key)] = bytes.Clone(write.Value)
	}
	return values, nil
}

// ScanRange implements Reader. It shows the writes that precede the start of the iteration, so the loop body may write.
func (t *Transaction) ScanRange(
	ctx context.Context, start, end []byte, options ScanOptions,
) iter.Seq2[KeyValue, error] {
	start, end = cloneKeyValue(start, end)
	return func(yield func(KeyValue, error) bool) {
		if err := t.snapshot.validateScan(start, end, options); err != nil {
			yield(KeyValue{}, err)
			return
		}
		writes, deleteCount := t.buffer.listWrites(start, end, options)
		merger := scanMerger{writes: writes, options: options, yield: yield}
		storedOptions := options
		if options.Limit > 0 { // Each delete can hide one stored row.
			storedOptions.Limit = min(options.Limit, math.MaxInt-deleteCount) + deleteCount
		}
		t.snapshot.scanRows(merger.wrapObserver(ctx), start, end, storedOptions, merger.mergeRow)
		for len(merger.writes) > 0 && !merger.isFinished {
			merger.emitNextWrite()
		}
	}
}

// scanMerger overlays buffered writes on the rows of a snapshot.
type scanMerger struct {
	writes     []*pb.Mutation // Not emitted yet, in scan order.
	options    ScanOptions
	yield      func(KeyValue, error) bool
	rowCount   int
	isFinished bool
}

// mergeRow emits the writes up to the stored row, and the row unless a write hides it.
func (m *scanMerger) mergeRow(row KeyValue, err error) bool {
	if err != nil {
		m.yield(KeyValue{}, err)
		m.isFinished = true
		return false
	}
	for len(m.writes) > 0 {
		order := compareInScanOrder(m.writes[0].Key, row.Key, m.options.Reverse)
		if order > 0 {
			break
		}
		if m.emitNextWrite(); order == 0 || m.isFinished {
			return !m.isFinished
		}
	}
	m.emitRow(row)
	return !m.isFinished
}

// wrapObserver returns a context whose coordinator.ScanObserver, if ctx has one, is called after the writes that precede its resume key.
func (m *scanMerger) wrapObserver(ctx context.Context) context.Context {
	observer := coordinator.GetScanObserver(ctx)
	if observer == nil {
		return ctx
	}
	return coordinator.WithScanObserver(ctx, func(resumeKey []byte) bool {
		// A write of resumeKey itself belongs to the remaining span only in a forward scan.
		for len(m.writes) > 0 && !m.isFinished && (bytes.Compare(m.writes[0].Key, resumeKey) < 0) != m.options.Reverse {
			m.emitNextWrite()
		}
		m.isFinished = m.isFinished || !observer(resumeKey)
		return !m.isFinished
	})
}

func (m *scanMerger) emitNextWrite() {
	write := m.writes[0]
	m.writes = m.writes[1:]
	switch {
	case write.Kind != pb.MutationKind_MUTATION_KIND_PUT:
	case m.options.KeysOnly:
		m.emitRow(KeyValue{Key: bytes.Clone(write.Key)})
	default:
		key, value := cloneKeyValue(write.Key, write.Value)
		m.emitRow(KeyValue{Key: key, Value: value})
	}
}

func (m *scanMerger) emitRow(row KeyValue) {
	m.rowCount++
	m.isFinished = !m.yield(row, nil) || m.rowCount == m.options.Limit
}
