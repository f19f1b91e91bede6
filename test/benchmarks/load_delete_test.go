//go:build linux

package benchmarks

import (
	"context"
	"testing"

	"github.com/perkv/perkv/client"
)

// BenchmarkLoadRows fills 8 ranges at once, in calls of 100,000 ascending rows.
func BenchmarkLoadRows(b *testing.B) {
	const rowCount, rangeCount, chunkSize = 4_000_000, 8, 100_000
	c, t := startCluster(b, clusterConfig{}), table{"load0", 100}
	c.splitTable(b, t, rowCount, rangeCount)
	c.runCase(b, "Load", "row", rowCount, func(b *testing.B) {
		runInParallel(b, rangeCount, rangeCount, func(ctx context.Context, rangeIndex int) error {
			rows := make([]client.KeyValue, chunkSize)
			for first := rangeIndex * rowCount / rangeCount; first < (rangeIndex+1)*rowCount/rangeCount; first += chunkSize {
				for offset := range rows {
					rows[offset] = client.KeyValue{Key: t.newKey(first + offset), Value: t.appendValue(nil, first+offset)}
				}
				if err := c.LoadRows(ctx, rows, client.LoadOptions{}); err != nil {
					return err
				}
			}
			return nil
		})
	})
	c.verifyTable(b, t, rowCount)
}

// BenchmarkDeletes deletes a table in transactions of a few thousand ascending keys, and then scans it once.
func BenchmarkDeletes(b *testing.B) {
	const rowCount = 1_000_000
	c, t := startCluster(b, clusterConfig{}), table{"delete0", 100}
	c.writeTable(b, t, rowCount, setRow)
	c.verifyTable(b, t, rowCount)
	c.runCase(b, "Delete", "row", rowCount, func(b *testing.B) { c.writeTable(b, t, rowCount, deleteRow) })
	c.runCase(b, "FirstScan", "scan", 1, func(b *testing.B) { c.verifyTable(b, t, 0) })
}
