//go:build linux

package benchmarks

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/workload"
)

var maxWalletCount = flag.Int("wallet-count", 4_000_000, "wallets of the larger case of BenchmarkBulkLoad")

// BenchmarkBulkLoad loads rows of a wallet's size into a new cluster, and then restarts its stores.
func BenchmarkBulkLoad(b *testing.B) {
	for _, rowCount := range []int{*maxWalletCount / 10, *maxWalletCount} {
		b.Run(fmt.Sprint(rowCount), func(b *testing.B) {
			c, t := startCluster(b, clusterConfig{}), table{"bulk0", 8}
			c.runCase(b, "Load", "row", rowCount, func(b *testing.B) {
				c.loadTable(b, t, rowCount, workload.ChooseRangeCount(int64(rowCount), 0, 3, 256<<20))
			})
			c.measureRestart(b, func() (key, value []byte) {
				index := rand.IntN(rowCount)
				return t.newKey(index), t.appendValue(nil, index)
			})
			c.verifyTable(b, t, rowCount)
		})
	}
}

// loadTable splits the table, and fills all ranges at once, each in ascending order.
func (c *cluster) loadTable(b *testing.B, t table, rowCount, rangeCount int) {
	c.splitTable(b, t, rowCount, rangeCount)
	runInParallel(b, clientCount, rangeCount, func(ctx context.Context, rangeIndex int) error {
		endIndex := (rangeIndex + 1) * rowCount / rangeCount
		for index := rangeIndex * rowCount / rangeCount; index < endIndex; index += loadChunkSize {
			if err := c.writeRows(ctx, t, index, min(index+loadChunkSize, endIndex), setRow); err != nil {
				return err
			}
		}
		return nil
	})
}

// measureRestart kills every store, and reports the time until 1,000 random rows have been read.
func (c *cluster) measureRestart(b *testing.B, drawRow func() (key, value []byte)) {
	b.Run("Restart", func(b *testing.B) {
		requireNoError(b, localcluster.KillNodes(c.listStores()...))
		for _, store := range c.listStores() {
			evictFromPageCache(b, store.DataDirectory)
		}
		start := time.Now()
		c.startNodes(b)
		snapshot := c.openSnapshot(b)
		runInParallel(b, clientCount, 1000, func(ctx context.Context, _ int) error {
			key, value := drawRow()
			return verifyValue(ctx, snapshot, key, value)
		})
		b.ReportMetric(time.Since(start).Seconds(), "wall-s")
		var storeCPU time.Duration
		for address, cpuTime := range c.fetchServerCPU(b.Context()) {
			if address != c.processes.Nodes[0].HTTPAddress { // The meta member did not restart.
				storeCPU = max(storeCPU, cpuTime)
			}
		}
		b.ReportMetric(storeCPU.Seconds(), "store-cpu-s")
		b.ReportMetric(0, "ns/op")
	})
}
