package audit

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/retry"
)

const (
	keyCount = 8192
	// Keys from warmKeyCount up are cold: only one write in coldWriteStride may draw them. Their newest versions therefore
	// outlast flushes, GC passes and moves, and a later write does not hide a loss.
	warmKeyCount    = 6144
	coldWriteStride = 32
	// A multi-get of bulkKeyCount draws exceeds the 256 keys from which it is a bulk read.
	bulkKeyCount = 512
	// Every counterStride-th key is a counter, which holds an int64. The others are registers, with unique values.
	counterStride = 4
	hotKeyCount   = 6 // Of each type, in each of the two sets of drawKeys.
	// One worker in multiHotStride combines several hot keys in a call. Those calls are slow, so they have their own set.
	multiHotStride    = 8
	lowPriorityStride = 16
	callTimeout       = 3 * time.Second
	shortTimeoutRate  = 0.02
	resolveTimeout    = 3 * time.Minute
	ticksPerSecond    = 1000 << 18
	// A write of largeValueSize needs its own prewrite request. With it, or with largeOperationCount operations, a batch
	// runs as a transaction in the client.
	largeValueSize      = 1<<20 + 8
	largeOperationCount = 1025
)

// keySpace is the prefix of the keys of one run.
type keySpace string

func (k keySpace) encodeKey(key int) []byte { return fmt.Appendf(nil, "%skey/%05d", k, key) }

func (k keySpace) encodeKeys(keys []int) (encoded [][]byte) {
	for _, key := range keys {
		encoded = append(encoded, k.encodeKey(key))
	}
	return encoded
}

// decodeKey returns -1 for a foreign key, which the checker reports.
func (k keySpace) decodeKey(encoded []byte) int {
	key, err := strconv.Atoi(string(bytes.TrimPrefix(encoded, []byte(k+"key/"))))
	if err != nil {
		return -1
	}
	return key
}

// worker makes one call at a time, and settles each write before its next call.
type worker struct {
	*Audit
	random     *rand.Rand
	isMultiHot bool
	timeout    time.Duration // Of a write or a read.
	loadCount  int
	uniqueKeys [][]byte // Those whose insert was acknowledged.
	// floorTS was issued before the current call. The hold stays below it, so every outcome remains resolvable.
	floorTS atomic.Uint64
}

// forkWorker returns a worker for calls that end before w changes its floorTS.
func (w *worker) forkWorker(timeout time.Duration) *worker {
	return &worker{Audit: w.Audit, random: rand.New(rand.NewPCG(w.random.Uint64(), 0)), timeout: timeout}
}

// repeatTask runs task until ctx ends. An interval of 0 disables it.
func (w *worker) repeatTask(ctx context.Context, task backgroundTask) {
	for w.floorTS.Store(math.MaxUint64); task.interval > 0 && retry.Sleep(ctx, task.interval) == nil; {
		w.floorTS.Store(w.latestTS.Load())
		task.run()
		w.floorTS.Store(math.MaxUint64)
	}
}

// runCalls uses the one interface name, so that an interface that stalls does not reduce the load on the others.
func (w *worker) runCalls(ctx context.Context, name string, meanInterval time.Duration) {
	executor, hasBatches := w.frontEnds[name].(batchExecutor)
	for nextTime := time.Now(); ctx.Err() == nil; {
		w.floorTS.Store(w.latestTS.Load())
		nextTime = nextTime.Add(time.Duration(w.random.Float64() * 2 * float64(meanInterval)))
		if time.Since(nextTime) > time.Second {
			nextTime = time.Now()
		}
		time.Sleep(time.Until(nextTime))
		switch choice := w.random.IntN(100); {
		case choice < 40 && hasBatches:
			w.runBatch(name, executor)
		case choice < 48 && name == "native":
			w.runQueuedTransaction()
		case choice < 65:
			w.runTransaction(name)
		default:
			w.runRead(name)
		}
		if hasBatches && w.random.IntN(ledgerCallStride) == 0 {
			w.runLedgerCall(name, executor)
		}
		w.incrementCount("calls")
	}
}

// newCallContext sometimes returns a context that ends in the middle of the call, or that has low priority.
func (w *worker) newCallContext() (context.Context, context.CancelFunc) {
	ctx, timeout := context.Background(), w.timeout
	if w.random.IntN(lowPriorityStride) == 0 {
		ctx = client.WithPriority(ctx, client.PriorityLow)
	}
	if w.random.Float64() < shortTimeoutRate {
		timeout = time.Duration(w.random.Int64N(int64(20 * time.Millisecond)))
	}
	return context.WithTimeout(ctx, timeout)
}

// drawWrittenKeys is drawKeys for a write.
func (w *worker) drawWrittenKeys(count int, hotRate float64) []int {
	if w.random.IntN(coldWriteStride) == 0 {
		return w.drawKeys(count, hotRate, keyCount)
	}
	return w.drawKeys(count, hotRate, warmKeyCount)
}

// drawKeys returns distinct keys below endKey, in ascending order.
func (w *worker) drawKeys(count int, hotRate float64, endKey int) (keys []int) {
	for range count {
		key := w.random.IntN(endKey)
		if w.random.Float64() < hotRate {
			key = w.random.IntN(hotKeyCount)*(warmKeyCount/hotKeyCount&^(counterStride-1)) + w.random.IntN(4)/3
			if !w.isMultiHot {
				key, hotRate = key+100*counterStride, 0
			}
		}
		keys = append(keys, key)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// newWrite returns a write of a unique value (inline, beyond the version cache's limit, or in the data column), or
// rarely of an empty one.
func (w *worker) newWrite(kind operationKind, key int) operation {
	content := binary.BigEndian.AppendUint64(nil, w.random.Uint64())
	switch choice := w.random.IntN(16384); {
	case choice == 0:
		content = bytes.Repeat(content, largeValueSize/len(content))
	case choice < 128:
		content = content[:0]
	case choice < 4096:
		content = bytes.Repeat(content, 2+w.random.IntN(1<<w.random.IntN(9)))
	}
	return operation{kind, key, newValue(content, true), content}
}

func newNumberOperation(kind operationKind, key int, number int64) operation {
	return operation{kind, key, value{true, number}, binary.BigEndian.AppendUint64(nil, uint64(number))}
}

// drawScan makes read a scan of a span that contains key.
func (w *worker) drawScan(read *readRecord, key int) {
	width := 1 + w.random.IntN(1<<w.random.IntN(10))
	read.StartKey = max(key-w.random.IntN(width), 0)
	read.EndKey, read.IsReverse = min(read.StartKey+width, keyCount), w.random.IntN(2) == 0
	read.Limit = w.random.IntN(2) * w.random.IntN(width)
}

func (w *worker) runRead(name string) {
	read := &readRecord{Interface: name}
	switch choice := w.random.IntN(128); {
	case choice == 0:
		read.Keys = w.drawKeys(bulkKeyCount, 0.05, keyCount)
		w.incrementCount("bulk_gets")
	case choice < 96:
		read.Keys = w.drawKeys(1+w.random.IntN(2)*w.random.IntN(12), 0.4, keyCount)
	default:
		w.drawScan(read, w.drawKeys(1, 0.5, keyCount)[0])
	}
	offset := w.random.Uint64N(uint64(32*ticksPerSecond) >> w.random.IntN(14))
	switch choice := w.random.IntN(100); {
	case choice < 20: // From just now to well below the safe point.
		read.Timestamp = max(w.latestTS.Load()-offset, w.roundStartTS)
	case choice < 22: // Usually ahead of the oracle.
		read.Timestamp = w.latestTS.Load() + offset
		w.incrementCount("future_reads")
	case choice < 32 && isTiKV(name) && len(read.Keys) == 1:
		read.Timestamp = newestTimestamp
		w.incrementCount("tikv.newest_reads")
	}
	w.sendRead(read)
}

// sendRead makes one attempt of read.
func (w *worker) sendRead(read *readRecord) {
	ctx, cancel := w.newCallContext()
	defer cancel()
	_ = w.recordRead(read, func() error { return w.frontEnds[read.Interface].readRows(ctx, read) })
}

// recordRead records read, which call fills, unless call fails.
func (a *Audit) recordRead(read *readRecord, call func() error) error {
	isCurrent := read.Timestamp == 0
	read.Invoke = a.getTime()
	if err := call(); err != nil {
		a.incrementCount(read.Interface + ".read_errors")
		return err
	}
	read.Return = a.getTime()
	if isCurrent {
		a.recordTimestamp(read.Interface, read.Invoke, read.Timestamp)
		a.latestTS.Store(read.Timestamp)
	}
	appendRecord(&a.recorder, &a.history.Reads, read, read.Interface+".reads")
	return nil
}

func (w *worker) runBatch(name string, executor batchExecutor) {
	write := &writeRecord{Interface: name + ".batch"}
	hotRate := 0.35 * float64(w.random.IntN(2)) // Only a batch without hot keys can go to a shared home.
	for _, key := range w.drawWrittenKeys(1+w.random.IntN(5), hotRate) {
		write.Operations = append(write.Operations, w.drawBatchOperations(key)...)
	}
	if w.random.IntN(2) == 0 {
		slices.Reverse(write.Operations)
	}
	if strings.HasPrefix(name, "native") && w.random.IntN(512) == 0 {
		addition := newNumberOperation(operationAdd, w.random.IntN(warmKeyCount)&^(counterStride-1), 1)
		write.Interface = "native.large_batch"
		write.Operations = append(write.Operations, slices.Repeat([]operation{addition}, largeOperationCount)...)
	}
	w.recordBatch(write, executor)
}

func (w *worker) recordBatch(write *writeRecord, executor batchExecutor) {
	markerKey := fmt.Appendf(nil, "%s%016x", w.getMarkerPrefix(), w.random.Uint64())
	if _, isNative := executor.(nativeFrontEnd); isNative && w.random.IntN(2) == 0 {
		markerKey = nil // The anchor key is then a contended one.
	}
	w.recordWrite(write, func(ctx context.Context, write *writeRecord) error {
		return executor.executeBatch(ctx, markerKey, write)
	})
	if write.CommitTS != 0 && markerKey != nil {
		appendRecord(&w.recorder, &w.markerKeys, markerKey, "markers")
	}
}

func (w *worker) drawBatchOperations(key int) []operation {
	choice := w.random.IntN(16)
	switch {
	case key%counterStride == 0 && w.random.IntN(64) == 0: // The counter's sign decides which addition overflows.
		return slices.Repeat([]operation{newNumberOperation(operationAdd, key, math.MaxInt64)}, 3)
	case key%counterStride == 0 && choice < 8:
		return []operation{newNumberOperation(operationAdd, key, w.random.Int64N(900))}
	case key%counterStride == 0:
		return []operation{newNumberOperation(operationDebit, key, -w.random.Int64N(1000))}
	case choice == 0:
		return []operation{{Kind: operationRequire, Key: key}}
	case choice == 1:
		return []operation{{Kind: operationCompare, Key: key}}
	case choice == 2:
		return []operation{w.newWrite(operationInsert, key)}
	case choice == 3:
		set := w.newWrite(operationSet, key)
		return []operation{set, {operationCompare, key, set.Operand, set.content}}
	case choice == 4:
		return []operation{{Kind: operationDelete, Key: key}, w.newWrite(operationInsert, key)}
	case choice < 9:
		return []operation{{Kind: operationDelete, Key: key}}
	}
	return []operation{w.newWrite(operationSet, key)}
}

// retryCall repeats call until it succeeds or resolveTimeout ends.
func retryCall(call func(ctx context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), resolveTimeout)
	defer cancel()
	return retry.WaitUntil(ctx, func() error {
		attemptContext, cancel := context.WithTimeout(ctx, 5*callTimeout)
		defer cancel()
		return call(attemptContext)
	})
}
