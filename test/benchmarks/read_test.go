//go:build linux

package benchmarks

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/process"
)

var (
	maxVersionCount = flag.Int("version-count", 10_000, "versions of the larger case of BenchmarkVersions")
	transferRate    = flag.Int("transfer-rate", 1000, "transfers per second of BenchmarkScanBesideTransfers")
)

// BenchmarkScan reads rows of 22 bytes in 8 ranges at one snapshot.
func BenchmarkScan(b *testing.B) {
	const rangeCount, shortScanCount = 8, 5000
	c := startCluster(b, clusterConfig{})
	for tableIndex, rowCount := range []int{500_000, 5_000_000} {
		t := table{fmt.Sprint("scan", tableIndex), 8}
		c.splitTable(b, t, rowCount, rangeCount)
		c.writeTable(b, t, rowCount, setRow)
		c.verifyTable(b, t, rowCount)
		snapshot, repeatCount := c.openSnapshot(b), 10_000_000/rowCount
		scanParts := func(b *testing.B, partCount int, options client.ScanOptions) {
			runInParallel(b, partCount, partCount*repeatCount, func(ctx context.Context, index int) error {
				span := rowSpan{index % partCount * rowCount / partCount, (index%partCount + 1) * rowCount / partCount}
				return t.verifyScan(ctx, snapshot, span, span, options)
			})
		}
		for _, direction := range []string{"Forward", "Reverse"} {
			options := client.ScanOptions{Reverse: direction == "Reverse"}
			name := fmt.Sprintf("%s/%d", direction, rowCount)
			c.runCase(b, name, "row", rowCount*repeatCount, func(b *testing.B) { scanParts(b, 1, options) })
			c.runCase(b, "Parallel"+name, "row", rowCount*repeatCount, func(b *testing.B) { scanParts(b, rangeCount, options) })
			c.runCase(b, "Short"+name, "scan", shortScanCount, func(b *testing.B) {
				options.Limit = 10
				runInParallel(b, clientCount, shortScanCount, func(ctx context.Context, _ int) error {
					index := rand.IntN(rowCount - options.Limit)
					scanned, expected := rowSpan{index, rowCount}, rowSpan{index, index + options.Limit}
					if options.Reverse {
						scanned = rowSpan{0, expected.endIndex}
					}
					return t.verifyScan(ctx, snapshot, scanned, expected, options)
				})
			})
		}
	}
}

// BenchmarkQueue reads the head of a queue from its first key, which lies before many deleted ones. "Retained" runs
// while a snapshot keeps their versions, and "Collected" some seconds after that snapshot is closed.
func BenchmarkQueue(b *testing.B) {
	const liveCount, scanCount = 100, 20
	c := startCluster(b, clusterConfig{gcRetention: time.Second})
	for _, deletedCount := range []int{100_000, 1_000_000} {
		t, oldSnapshot := table{fmt.Sprint("queue", deletedCount), 100}, c.openSnapshot(b)
		c.writeTable(b, t, deletedCount+liveCount, setRow)
		c.writeTable(b, t, deletedCount, deleteRow)
		readHead := func(b *testing.B) {
			for range scanCount {
				snapshot := c.openSnapshot(b)
				requireNoError(b, t.verifyScan(b.Context(), snapshot, rowSpan{0, deletedCount + liveCount},
					rowSpan{deletedCount, deletedCount + 1}, client.ScanOptions{Limit: 1}))
				snapshot.Close()
			}
		}
		c.runCase(b, fmt.Sprint("Retained/", deletedCount), "scan", scanCount, readHead)
		oldSnapshot.Close()
		time.Sleep(15 * time.Second)
		c.runCase(b, fmt.Sprint("Collected/", deletedCount), "scan", scanCount, readHead)
	}
}

// BenchmarkVersions reads and writes a counter that has many versions. A key takes about 1,000 commits per second, so
// the default counts are small: BenchmarkManyVersions in internal/mvcc reads a key with a million.
func BenchmarkVersions(b *testing.B) {
	const readCount = 2000
	c := startCluster(b, clusterConfig{gcRetention: time.Hour})
	for _, versionCount := range []int{*maxVersionCount / 10, *maxVersionCount} {
		key := fmt.Appendf(nil, "counter%d", versionCount)
		var snapshots []*client.Snapshot
		c.runCase(b, fmt.Sprint("Write/", versionCount), "version", versionCount, func(caseBenchmark *testing.B) {
			for index := range versionCount {
				_, err := c.ExecuteBatch(b.Context(), client.AddInt64(key, 1))
				requireNoError(caseBenchmark, err)
				if index == 0 || index == versionCount-1 {
					snapshots = append(snapshots, c.openSnapshot(b))
				}
			}
		})
		for index, age := range []string{"Oldest", "Newest"} {
			snapshot, expected := snapshots[index], binary.BigEndian.AppendUint64(nil, uint64(max(1, index*versionCount)))
			c.runCase(b, fmt.Sprintf("Read%s/%d", age, versionCount), "read", 3*readCount, func(b *testing.B) {
				runInParallel(b, clientCount, readCount, func(ctx context.Context, _ int) error {
					return verifySingleKey(ctx, snapshot, key, expected)
				})
			})
		}
	}
}

// verifySingleKey reads key with a point read, a forward scan and a reverse scan.
func verifySingleKey(ctx context.Context, reader client.Reader, key, expected []byte) error {
	for _, isReverse := range []bool{false, true} {
		var values []string
		for row, err := range reader.ScanRange(ctx, key, []byte(string(key)+"/"), client.ScanOptions{Reverse: isReverse}) {
			if err != nil {
				return err
			}
			values = append(values, string(row.Value))
		}
		if len(values) != 1 || values[0] != string(expected) {
			return fmt.Errorf("scan of key=%q with reverse=%v returned %x: expected %x", key, isReverse, values, expected)
		}
	}
	return verifyValue(ctx, reader, key, expected)
}

// BenchmarkScanBesideTransfers runs the wallet mix alternately alone and beside full scans of another table, which
// another process reads from 8 ranges at once.
func BenchmarkScanBesideTransfers(b *testing.B) {
	const rowCount, rangeCount = 2_000_000, 8
	c, t := startCluster(b, clusterConfig{}), table{"scan0", 8}
	c.loadTable(b, t, rowCount, rangeCount)
	snapshot := c.openSnapshot(b)
	process.SetHeapHeadroom(1 << 30) // Otherwise this process's collector takes every free core.
	for _, scannerCount := range []int{0, rangeCount, 0, rangeCount, 0, rangeCount} {
		b.Run(fmt.Sprint("Scanners/", scannerCount), func(b *testing.B) {
			var scanners errgroup.Group
			var isDone atomic.Bool
			var scannedCount atomic.Int64
			start := time.Now()
			for index := range scannerCount {
				scanners.Go(func() (err error) {
					span := rowSpan{index * rowCount / rangeCount, (index + 1) * rowCount / rangeCount}
					for ; err == nil && !isDone.Load(); scannedCount.Add(rowCount / rangeCount) {
						err = t.verifyScan(b.Context(), snapshot, span, span, client.ScanOptions{})
					}
					return err
				})
			}
			result := c.runWalletProcess(b, "--wallet-count=100000", "--range-count=12", "--warmup=2s", "--duration=8s",
				fmt.Sprint("--rate=", *transferRate))
			isDone.Store(true)
			requireNoError(b, scanners.Wait())
			b.ReportMetric(float64(scannedCount.Load())/time.Since(start).Seconds(), "rows/s")
			b.ReportMetric(result.TransferP50MS, "transfer-p50-ms")
			b.ReportMetric(result.TransferP99MS, "transfer-p99-ms")
			b.ReportMetric(0, "ns/op")
		})
	}
}
