//go:build linux

package benchmarks

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
)

const (
	loadChunkSize   = 4000
	loadWorkerCount = 8
)

// table is a set of numbered rows under one prefix. A row's value is an incompressible function of its index.
type table struct {
	prefix    string
	valueSize int
}

func (t table) appendKey(buffer []byte, index int) []byte {
	return binary.BigEndian.AppendUint64(append(append(buffer, t.prefix...), '/'), uint64(index))
}

func (t table) newKey(index int) []byte { return t.appendKey(nil, index) }

func (t table) appendValue(buffer []byte, index int) []byte {
	var generator rand.PCG
	generator.Seed(uint64(index), 1)
	endOffset := len(buffer) + t.valueSize
	for len(buffer) < endOffset {
		buffer = binary.LittleEndian.AppendUint64(buffer, generator.Uint64())
	}
	return buffer[:endOffset]
}

func runInParallel(b *testing.B, workerCount, taskCount int, runTask func(ctx context.Context, index int) error) {
	b.Helper()
	group, ctx := errgroup.WithContext(b.Context())
	group.SetLimit(workerCount)
	for index := 0; index < taskCount && ctx.Err() == nil; index++ {
		group.Go(func() error { return runTask(ctx, index) })
	}
	requireNoError(b, group.Wait())
}

// runTransaction repeats a transaction that the cluster refuses, as a bulk loader must.
func (c *cluster) runTransaction(ctx context.Context, fill func(*client.Transaction) error) error {
	for attemptCount := 1; ; attemptCount++ {
		if _, err := c.RunTransaction(ctx, fill); !errors.Is(err, client.ErrOverloaded) || attemptCount == 20 {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

type rowWriter func(transaction *client.Transaction, key, value []byte) error

func deleteRow(transaction *client.Transaction, key, _ []byte) error {
	return transaction.DeleteKey(key)
}

// writeRows calls writeRow for the rows in [startIndex, endIndex), in one transaction.
func (c *cluster) writeRows(ctx context.Context, t table, startIndex, endIndex int, writeRow rowWriter) error {
	return c.runTransaction(ctx, func(transaction *client.Transaction) error {
		var key, value []byte
		for index := startIndex; index < endIndex; index++ {
			key, value = t.appendKey(key[:0], index), t.appendValue(value[:0], index)
			if err := writeRow(transaction, key, value); err != nil {
				return err
			}
		}
		return nil
	})
}

// writeTable calls writeRow for the first rowCount rows, in ascending chunks.
func (c *cluster) writeTable(b *testing.B, t table, rowCount int, writeRow rowWriter) {
	runInParallel(b, loadWorkerCount, (rowCount+loadChunkSize-1)/loadChunkSize, func(ctx context.Context, index int) error {
		return c.writeRows(ctx, t, index*loadChunkSize, min((index+1)*loadChunkSize, rowCount), writeRow)
	})
}

// splitTable divides the first rowCount rows evenly into rangeCount ranges.
func (c *cluster) splitTable(b *testing.B, t table, rowCount, rangeCount int) {
	var keys [][]byte
	for index := range rangeCount {
		keys = append(keys, t.newKey(index*rowCount/rangeCount))
	}
	requireNoError(b, c.SplitRanges(b.Context(), keys))
}

func (c *cluster) openSnapshot(b *testing.B) *client.Snapshot {
	snapshot, err := c.OpenSnapshot(b.Context())
	requireNoError(b, err)
	b.Cleanup(snapshot.Close)
	return snapshot
}

// rowSpan is the rows in [startIndex, endIndex).
type rowSpan struct{ startIndex, endIndex int }

// verifyScan checks that a scan of scanned returns exactly the rows of expected.
func (t table) verifyScan(ctx context.Context, reader client.Reader, scanned, expected rowSpan, options client.ScanOptions,
) error {
	var key, value []byte
	rowCount := 0
	for row, err := range reader.ScanRange(ctx, t.newKey(scanned.startIndex), t.newKey(scanned.endIndex), options) {
		if err != nil {
			return err
		}
		index := expected.startIndex + rowCount
		if rowCount++; options.Reverse {
			index = expected.endIndex - rowCount
		}
		key, value = t.appendKey(key[:0], index), t.appendValue(value[:0], index)
		if !bytes.Equal(row.Key, key) || !bytes.Equal(row.Value, value) {
			return fmt.Errorf("scan returned key=%q value=%.16x: expected key=%q value=%.16x", row.Key, row.Value, key, value)
		}
	}
	if expectedCount := expected.endIndex - expected.startIndex; rowCount != expectedCount {
		return fmt.Errorf("scan of table %q returned %d rows: expected %d", t.prefix, rowCount, expectedCount)
	}
	return nil
}

// verifyTable checks that the table holds exactly its first rowCount rows.
func (c *cluster) verifyTable(b *testing.B, t table, rowCount int) {
	requireNoError(b, t.verifyScan(b.Context(), c.openSnapshot(b), rowSpan{0, 1 << 62}, rowSpan{0, rowCount},
		client.ScanOptions{}))
}

func verifyValue(ctx context.Context, reader client.Reader, key, expected []byte) error {
	value, found, err := reader.GetValue(ctx, key)
	if err == nil && (!found || !bytes.Equal(value, expected)) {
		return fmt.Errorf("key=%q has found=%v value=%.16x: expected value=%.16x", key, found, value, expected)
	}
	return err
}
