//go:build linux

package benchmarks

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/perkv/perkv/internal/workload"
)

var (
	dataSizeMiB  = flag.Int("data-size-mib", 2560, "data of BenchmarkLargeData, whose memory limit is a fifth of it")
	loadDuration = flag.Duration("load-duration", 30*time.Second, "duration of the wallet mix in BenchmarkLargeData")
)

const (
	// One of 60 stores leads this share of 40 million wallets and of 80,000 transfers per second.
	storeWalletCount  = 40_000_000 / 60
	storeTransferRate = 80_000 / 60

	storedEntrySize = 97 // Of a ledger entry in a table.
)

// BenchmarkLargeData gives one store ledgers of five times its memory limit, and runs the wallet mix on it. The mix and
// the restart each begin with none of the store's files in the page cache.
func BenchmarkLargeData(b *testing.B) {
	dataSize := int64(*dataSizeMiB) << 20
	c := startCluster(b, clusterConfig{isUnreplicated: true, memoryLimit: dataSize / 5})
	entriesPerWallet := int(dataSize/storedEntrySize/storeWalletCount) + 1
	config := workload.Config{
		WalletCount: storeWalletCount, RangeCount: int(dataSize>>27) + 1, Rate: storeTransferRate, Duration: time.Second,
		HistoryDepth: int64(entriesPerWallet),
	}
	config.ReadServerCounters = c.fetchServerCounters
	c.runCase(b, "Load", "row", storeWalletCount*entriesPerWallet, func(b *testing.B) {
		requireNoError(b, workload.LoadDataset(b.Context(), c.Client, config))
		c.reportSizes(b)
	})
	b.Run("WalletMix", func(b *testing.B) {
		evictFromPageCache(b, c.listStores()[0].DataDirectory)
		config.Warmup, config.Duration = 10*time.Second, *loadDuration
		result := c.runWalletMix(b, config)
		b.ReportMetric(result.TransfersPerSecond, "transfers/s")
		b.ReportMetric(result.ReadsPerSecond, "reads/s")
		b.ReportMetric(result.TransferP50MS, "transfer-p50-ms")
		b.ReportMetric(result.TransferP99MS, "transfer-p99-ms")
		b.ReportMetric(result.ReadP50MS, "read-p50-ms")
		b.ReportMetric(result.ReadP99MS, "read-p99-ms")
		b.ReportMetric(result.ServerCoreCount, "server-cores")
		c.reportSizes(b)
	})
	c.measureRestart(b, func() (key, value []byte) {
		return workload.EncodeHistoryRow(rand.Int64N(storeWalletCount), 1+rand.Int64N(config.HistoryDepth))
	})
}

func (c *cluster) runWalletMix(b *testing.B, config workload.Config) *workload.Result {
	result, err := workload.Run(b.Context(), c.Client, config)
	requireNoError(b, err)
	if result.ErrorCount+result.ViolationCount > 0 {
		b.Fatalf("wallet mix had errors %q and violations %q: expected none", result.Errors, result.Violations)
	}
	return result
}

// reportSizes reports the size of the first store's tables, and its highest resident memory so far.
func (c *cluster) reportSizes(b *testing.B) {
	store := c.listStores()[0]
	var tableSize int64
	visitFiles(b, store.DataDirectory, func(file *os.File) error {
		info, err := file.Stat()
		if err == nil && filepath.Ext(file.Name()) == ".sst" {
			tableSize += info.Size()
		}
		return err
	})
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", store.PID))
	requireNoError(b, err)
	_, field, _ := strings.Cut(string(status), "VmHWM:")
	var residentKiB int64
	_, err = fmt.Sscan(field, &residentKiB)
	requireNoError(b, err)
	b.ReportMetric(float64(tableSize>>20), "tables-MiB")
	b.ReportMetric(float64(residentKiB>>10), "peak-resident-MiB")
	b.ReportMetric(float64(c.options.StoreMemoryLimit>>20), "limit-MiB")
	b.ReportMetric(0, "ns/op")
}

func evictFromPageCache(b *testing.B, directory string) {
	visitFiles(b, directory, func(file *os.File) error { return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) })
}

// visitFiles opens each file under directory, except those that a running store deletes meanwhile.
func visitFiles(b *testing.B, directory string, visit func(*os.File) error) {
	requireNoError(b, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := os.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		return errors.Join(visit(file), file.Close())
	}))
}
