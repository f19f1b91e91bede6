package driver

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/history"
)

const (
	blindWriterCount = 3
	// blindWriteCount exceeds the number of commits after which a coordinator takes a writer for a continuous one.
	blindWriteCount = 24
)

// RunBlindWrites writes one hot key and its neighbours without a pause, and without reading them first, beside a reader of those keys.
// Such transactions soon commit in one phase, and such batches share the rounds of the hot key's queue. It returns after a fixed number
// of writes, or soon after ctx ends. Its errors are those of Run.
func (d *Driver) RunBlindWrites(ctx context.Context) error {
	workers := d.newWorkers(blindWriterCount + 1)
	reader := workers[blindWriterCount]
	hotIndex, usesBatches := reader.random.IntN(d.config.HotKeyCount)*d.config.KeyCount/d.config.HotKeyCount, reader.random.IntN(2) == 0
	keys := make([]history.Key, blindWriterCount+1) // The hot key, and one for each writer.
	for index := range keys {
		keys[index] = history.Key(d.GetKey((hotIndex + index) % d.config.KeyCount))
	}
	var writers, readers sync.WaitGroup
	readContext, stopReads := context.WithCancel(ctx)
	readers.Go(func() {
		for readContext.Err() == nil {
			reader.readSnapshot(reader.openSnapshot, func() history.Record { return history.Record{Keys: keys} })
			time.Sleep(reader.drawDuration(d.config.MaxShortTimeout / 4))
		}
	})
	errs := make([]error, blindWriterCount)
	for index, w := range workers[:blindWriterCount] {
		w.isBlind = true
		writers.Go(func() {
			for count := 0; count < blindWriteCount && ctx.Err() == nil && errs[index] == nil; count++ {
				switch {
				case usesBatches:
					w.runBlindBatch(keys[0], keys[1+index])
				case w.random.IntN(blindWriterCount) == 0:
					errs[index] = w.runTransaction([]history.Key{keys[0], keys[1+index]}, 0)
				default:
					errs[index] = w.runTransaction(keys[1+index:2+index], 0)
				}
			}
		})
	}
	writers.Wait()
	stopReads()
	readers.Wait()
	return errors.Join(errs...)
}

// runBlindBatch sets keys, and sometimes a random further one. Only the first key is contended.
func (w *worker) runBlindBatch(keys ...history.Key) {
	if w.random.IntN(3) == 0 {
		keys = append(keys, history.Key(w.GetKey(w.random.IntN(w.config.KeyCount))))
	}
	operations, recorded := make([]client.Operation, len(keys)), make([]history.Operation, len(keys))
	for index, key := range keys {
		value := w.drawValue(key)
		operations[index] = client.SetValue([]byte(key), value)
		recorded[index] = history.Operation{Kind: history.OperationSet, Key: key, Value: history.NewValue(value)}
	}
	w.executeBatch(operations, recorded)
}
