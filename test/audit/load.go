package audit

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/client"
)

// Bulk loads fill the spans above keyCount in turn. A span is deleted liveSpanCount loads later, so GC has usually
// emptied it by its next load.
const (
	loadSpanCount = 32
	liveSpanCount = 8
	loadSpanSize  = 128
	totalKeyCount = keyCount + loadSpanCount*loadSpanSize
	loadValueSize = 2560 // A whole span then exceeds the 256 KiB from which a store ingests tables as files.
	loadInterval  = 500 * time.Millisecond
	// maxRacingCallCount limits each caller that runs concurrently with one load.
	maxRacingCallCount = 32
)

// bulkLoad is one call of LoadRows, repeated until it succeeded.
type bulkLoad struct {
	interval
	before  *readRecord // The span at LoadOptions.Snapshot.
	inserts []operation // One for each key of the span.
	writes  []*writeRecord
}

func newSpanRead(name string, spanIndex int, timestamp uint64) *readRecord {
	startKey := keyCount + spanIndex%loadSpanCount*loadSpanSize
	return &readRecord{Interface: name, StartKey: startKey, EndKey: startKey + loadSpanSize, Timestamp: timestamp}
}

// runLoad loads the next span, and deletes an earlier one.
func (w *worker) runLoad() {
	w.loadCount++
	if err := w.auditLoad(w.loadCount + liveSpanCount); err != nil {
		w.recordFailure(fmt.Sprintf("audit a bulk load: %v", err))
	}
	old := newSpanRead("load", w.loadCount, 0)
	if w.retryRead(old) != nil {
		return
	}
	write := &writeRecord{Interface: "load.delete"}
	for _, oldRow := range old.Rows[min(w.random.IntN(4)/3, len(old.Rows)):] { // A remaining row must not be overwritten.
		write.Operations = append(write.Operations, operation{Kind: operationDelete, Key: oldRow.Key})
	}
	if write.Operations != nil {
		w.recordBatch(write, w.frontEnds["native"].(batchExecutor))
	}
}

// auditLoad loads one span while other interfaces read it and, for half of the loads, write it.
func (w *worker) auditLoad(spanIndex int) error {
	load := &bulkLoad{before: newSpanRead("load", spanIndex, 0)}
	if err := w.retryRead(load.before); err != nil {
		return err
	}
	var rows []client.KeyValue
	for key := load.before.StartKey; key < load.before.EndKey; key++ {
		var content []byte
		for len(content) < loadValueSize && (key%8 != 0 || content == nil) { // Every eighth value is inline.
			content = binary.BigEndian.AppendUint64(content, w.random.Uint64())
		}
		rows = append(rows, client.KeyValue{Key: w.encodeKey(key), Value: content})
		load.inserts = append(load.inserts, operation{Kind: operationInsert, Key: key, Operand: newValue(content, true)})
	}
	racing, stopRacing := context.WithCancel(context.Background())
	var racers sync.WaitGroup
	var writes [3][]*writeRecord
	hasWriters := w.random.IntN(2) == 0
	for index, name := range []string{"native", "gateway", "tikv"} {
		racer := w.forkWorker(callTimeout)
		racers.Go(func() { writes[index] = racer.raceWithLoad(racing, name, load.before, hasWriters) })
	}
	time.Sleep(time.Duration(w.random.Int64N(int64(10 * time.Millisecond))))
	load.Invoke = w.getTime()
	err := retryCall(func(context.Context) error {
		ctx, cancel := w.newCallContext()
		defer cancel()
		w.incrementCount("load.attempts")
		snapshot, err := w.database.OpenSnapshotAt(ctx, client.Timestamp(load.before.Timestamp))
		if err != nil {
			return err
		}
		defer snapshot.Close()
		return w.database.LoadRows(ctx, rows, client.LoadOptions{Snapshot: snapshot, FillCache: w.random.IntN(2) == 0})
	})
	load.Return = w.getTime()
	stopRacing()
	racers.Wait()
	load.writes = slices.Concat(writes[:]...)
	return errors.Join(err, w.recordLoadedParts(load, spanIndex))
}

// raceWithLoad reads single keys of span, and returns the committed writes that it made to them.
func (w *worker) raceWithLoad(ctx context.Context, name string, span *readRecord, isWriter bool) (writes []*writeRecord) {
	for index := 0; index < maxRacingCallCount && ctx.Err() == nil; index++ {
		key := span.StartKey + w.random.IntN(loadSpanSize)
		read := &readRecord{Interface: name, Keys: []int{key}}
		if !isWriter {
			_ = w.recordRead(read, func() error { return w.frontEnds[name].readRows(ctx, read) })
			continue
		}
		write := w.commitAfterRead(read, func(*readRecord) []operation {
			return [][]operation{
				{w.newWrite(operationSet, key)}, {w.newWrite(operationInsert, key)}, {{Kind: operationDelete, Key: key}},
			}[w.random.IntN(3)]
		})
		if write.CommitTS != 0 {
			writes = append(writes, write)
		}
	}
	return writes
}

// recordLoadedParts finds the commit timestamp of each part of load, which LoadRows does not return. It records the part
// as a transaction that inserts its rows and starts at the load's snapshot, which the checker then treats like any other.
func (w *worker) recordLoadedParts(load *bulkLoad, spanIndex int) error {
	after := newSpanRead("load", spanIndex, 0)
	if err := w.retryRead(after); err != nil {
		return err
	}
	isLoaded := map[int]bool{}
	for index, insert := range load.inserts {
		if isLoaded[insert.Key] {
			continue
		}
		// The row stays visible until maxTS. An earlier value, or a write during the load, permits the load to skip it.
		maxTS := after.Timestamp
		isSkippable := slices.ContainsFunc(load.before.Rows, func(r row) bool { return r.Key == insert.Key })
		for _, write := range load.writes {
			if write.Operations[0].Key == insert.Key {
				maxTS, isSkippable = min(maxTS, write.CommitTS-1), isSkippable || write.Invoke < load.Return
			}
		}
		part := &writeRecord{interval: load.interval, Interface: "load", StartTS: load.before.Timestamp}
		if err := retryCall(func(ctx context.Context) (err error) {
			part.CommitTS, err = findCommitTS(ctx, w.database, w.encodeKey(insert.Key), insert.Operand, part.StartTS, maxTS)
			return err
		}); err != nil {
			return err
		} else if part.CommitTS == 0 && !isSkippable {
			return fmt.Errorf("key=%d of the load at read_ts=%d is absent at read_ts=%d", insert.Key, part.StartTS, maxTS)
		} else if part.CommitTS == 0 {
			w.incrementCount("load.skipped_rows")
			continue
		}
		atCommit := newSpanRead("load", spanIndex, part.CommitTS)
		if err := errors.Join(w.retryRead(atCommit), w.retryRead(newSpanRead("load", spanIndex, part.CommitTS-1))); err != nil {
			return err
		}
		for _, later := range load.inserts[index:] {
			if !isLoaded[later.Key] && slices.Contains(atCommit.Rows, row{later.Key, later.Operand}) {
				part.Operations, isLoaded[later.Key] = append(part.Operations, later), true
			}
		}
		appendRecord(&w.recorder, &w.history.Writes, part, "load.commits")
	}
	return nil
}

// findCommitTS returns the first timestamp in (minTS, maxTS] at which key holds expected, or 0 if it does not at maxTS.
func findCommitTS(
	ctx context.Context, database *client.Client, key []byte, expected value, minTS, maxTS uint64,
) (commitTS uint64, err error) {
	for probeTS := maxTS; probeTS > minTS; probeTS = minTS + (maxTS-minTS)/2 {
		snapshot, err := database.OpenSnapshotAt(ctx, client.Timestamp(probeTS))
		if err != nil {
			return 0, err
		}
		content, isFound, err := snapshot.GetValue(ctx, key)
		if snapshot.Close(); err != nil {
			return 0, err
		} else if newValue(content, isFound) == expected {
			commitTS, maxTS = probeTS, probeTS
		} else {
			minTS = probeTS
		}
	}
	return commitTS, nil
}
