//go:build linux

package benchmarks

import (
	"context"
	"fmt"
	"testing"

	"github.com/perkv/perkv/client"
)

const clientCount = 16

var (
	setRow    rowWriter = (*client.Transaction).SetValue
	insertRow rowWriter = (*client.Transaction).InsertValue
)

// BenchmarkValueSize writes and reads one value at a time from 16 clients.
func BenchmarkValueSize(b *testing.B) {
	c := startCluster(b, clusterConfig{})
	for _, valueSize := range []int{0, 400, 4 << 10, 40 << 10, 400 << 10, 4 << 20} {
		t, rowCount := table{fmt.Sprint("value", valueSize), valueSize}, min(4000, 256<<20/max(valueSize, 1))
		c.runCase(b, fmt.Sprintf("Write/%d", valueSize), "value", rowCount, func(b *testing.B) {
			runInParallel(b, clientCount, rowCount, func(ctx context.Context, index int) error {
				return c.writeRows(ctx, t, index, index+1, setRow)
			})
		})
		c.runCase(b, fmt.Sprintf("Read/%d", valueSize), "value", rowCount, func(b *testing.B) {
			snapshot := c.openSnapshot(b)
			runInParallel(b, clientCount, rowCount, func(ctx context.Context, index int) error {
				return verifyValue(ctx, snapshot, t.newKey(index), t.appendValue(make([]byte, 0, valueSize+8), index))
			})
		})
		c.runCase(b, fmt.Sprintf("Scan/%d", valueSize), "value", rowCount, func(b *testing.B) {
			c.verifyTable(b, t, rowCount)
		})
	}
}

// BenchmarkTransactionSize commits transactions from one client. The time includes a scan that checks every row, and
// so the commit of the secondary keys.
func BenchmarkTransactionSize(b *testing.B) {
	c := startCluster(b, clusterConfig{})
	for _, keyCount := range []int{1, 10, 500, 5000, 50_000, 500_000} {
		t, transactionCount := table{fmt.Sprint("transaction", keyCount), 100}, min(300, 500_000/keyCount)
		c.runCase(b, fmt.Sprint(keyCount), "key", transactionCount*keyCount, func(b *testing.B) {
			for index := range transactionCount {
				requireNoError(b, c.writeRows(b.Context(), t, index*keyCount, (index+1)*keyCount, setRow))
			}
			c.verifyTable(b, t, transactionCount*keyCount)
		})
	}
}

// BenchmarkSequentialInserts inserts ascending keys if absent, one in each transaction, from 64 clients.
func BenchmarkSequentialInserts(b *testing.B) {
	c := startCluster(b, clusterConfig{})
	for _, rowCount := range []int{10_000, 100_000} {
		t := table{fmt.Sprint("sequence", rowCount), 100}
		c.runCase(b, fmt.Sprint(rowCount), "row", rowCount, func(b *testing.B) {
			runInParallel(b, 64, rowCount, func(ctx context.Context, index int) error {
				return c.writeRows(ctx, t, index, index+1, insertRow)
			})
		})
		c.verifyTable(b, t, rowCount)
	}
}

// BenchmarkRangeSpread commits transactions of 50 keys, which are spread evenly over some ranges, from 16 clients.
func BenchmarkRangeSpread(b *testing.B) {
	const keyCount, transactionCount = 50, 2000
	c := startCluster(b, clusterConfig{})
	for _, rangeCount := range []int{1, 5, 50} {
		t := table{fmt.Sprint("spread", rangeCount), 100}
		c.splitTable(b, t, keyCount*transactionCount, rangeCount)
		c.runCase(b, fmt.Sprint(rangeCount), "transaction", transactionCount, func(b *testing.B) {
			runInParallel(b, clientCount, transactionCount, func(ctx context.Context, firstIndex int) error {
				return c.runTransaction(ctx, func(transaction *client.Transaction) error {
					for index := firstIndex; index < keyCount*transactionCount; index += transactionCount {
						if err := transaction.SetValue(t.newKey(index), t.appendValue(nil, index)); err != nil {
							return err
						}
					}
					return nil
				})
			})
		})
		c.verifyTable(b, t, keyCount*transactionCount)
	}
}
