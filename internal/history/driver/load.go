package driver

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/history"
)

const (
	// loadKeySuffix marks the keys of loads, which lie between the others. Transactions only set and delete them.
	loadKeySuffix = "/load"
	// loadCrashRate applies to the transaction before a load, so that the load often meets its locks.
	loadCrashRate = 0.5
	// tableValueSize makes the stores ingest a load as files.
	tableValueSize = 256 << 10
)

func isLoadKey(key history.Key) bool { return strings.HasSuffix(string(key), loadKeySuffix) }

// runLoad loads keys and reads them. A transaction writes the same keys just before or just after the load's snapshot.
func (w *worker) runLoad() error {
	keys, isTable := w.drawKeys(8), w.random.IntN(30) == 0
	if isTable { // Only a span without versions is ingested.
		keys = []history.Key{keys[0] + history.Key(w.newUniqueValue())}
	}
	for index := range keys {
		keys[index] += loadKeySuffix
	}
	slices.Sort(keys)
	choice := w.random.IntN(4)
	if choice < 2 && !isTable {
		if err := w.runTransaction(keys, loadCrashRate); err != nil {
			return err
		}
	}
	snapshot, err := w.openWithTimeout(w.openSnapshot)
	if err != nil {
		return nil //nolint:nilerr // A fault may fail any call.
	}
	defer snapshot.Close()
	if choice == 2 && !isTable {
		if err := w.runTransaction(keys, loadCrashRate); err != nil {
			return err
		}
	}
	rows := make([]client.KeyValue, len(keys))
	for index, key := range keys {
		value := w.extendValue(w.newUniqueValue())
		if isTable {
			value = bytes.Repeat(value, tableValueSize/len(value)+1)
		}
		rows[index] = client.KeyValue{Key: []byte(key), Value: value}
	}
	w.loadRows(snapshot, rows)
	w.readSnapshot(w.openSnapshot, func() history.Record { return history.Record{Keys: keys} })
	return nil
}

// loadRows records one call of LoadRows.
func (w *worker) loadRows(snapshot *client.Snapshot, rows []client.KeyValue) {
	operations := make([]history.Operation, len(rows))
	for index, row := range rows {
		operations[index] = history.Operation{
			Kind: history.OperationInsert, Key: history.Key(row.Key), Value: history.NewValue(row.Value),
		}
	}
	id := w.recorder.AppendWrite(history.KindLoad, uint64(snapshot.GetTimestamp()), operations)
	outcome := history.Record{Kind: history.KindOutcome, ID: id, InvokeTime: w.recorder.GetTime(), Status: history.StatusCommitted}
	err := w.callWithTimeout(func(ctx context.Context) error {
		return w.client.LoadRows(ctx, rows, client.LoadOptions{Snapshot: snapshot, FillCache: w.random.IntN(2) == 0})
	})
	if err != nil {
		outcome.Status, outcome.Error = history.StatusUnknown, err.Error()
	}
	w.recorder.Append(outcome)
}
