package mvcc

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/process"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The tree of BenchmarkSteadyState has the shape of a 20 GiB store with 40 million wallets after 7 minutes at 80,000
// transfers per second. Every size is divided by treeScale.
const (
	treeScale         = 16
	treeMemoryLimit   = 10 << 30
	treeWalletCount   = 40_000_000 / treeScale
	treeTransferCount = 32_000_000 / treeScale
	// Each transfer writes to three replicas, and one of them serves its absence check and 0.375 scans.
	treeGroupSize, treeAbsentCount, treeScanCount = 24, 8, 3
)

type optionsVariant func(*pebble.Options)

func setTreeShape(memTableMiB, sublevelCount, baseMiB, multiplier int) optionsVariant {
	return func(options *pebble.Options) {
		options.MemTableSize, options.L0CompactionThreshold = uint64(memTableMiB)<<20, 2*sublevelCount
		options.LBaseMaxBytes, options.Experimental.LevelMultiplier = int64(baseMiB)<<20, multiplier
	}
}

func setBlockFormat(blockSize int, compression *sstable.CompressionProfile, isColumnar bool) optionsVariant {
	return func(options *pebble.Options) {
		options.Experimental.EnableColumnarBlocks = func() bool { return isColumnar }
		for level := range options.Levels {
			options.Levels[level].BlockSize = blockSize
			options.Levels[level].Compression = func() *sstable.CompressionProfile { return compression }
		}
	}
}

// walletTree writes the versions of the wallet mix directly to Pebble.
type walletTree struct {
	*Engine
	b                              *testing.B
	random                         *rand.Rand
	now                            kv.Timestamp
	absentDurations, scanDurations []time.Duration
}

func newWalletTree(b *testing.B, adjustOptions optionsVariant) *walletTree {
	options := engine.NewPebbleOptions(treeMemoryLimit, newComparer())
	options.FS = engine.NewBufferedFS(vfs.Default)
	adjustOptions(options)
	options.CacheSize /= treeScale
	options.MemTableSize /= treeScale
	options.LBaseMaxBytes /= treeScale
	options.FlushSplitBytes /= treeScale
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] /= treeScale
	}
	db, err := pebble.Open(b.TempDir(), options)
	requireNoError(b, err)
	b.Cleanup(func() { requireNoError(b, db.Close()) })
	w := &walletTree{Engine: &Engine{db: &engine.DB{DB: db}}, b: b, random: rand.New(rand.NewPCG(1, 2)), now: 1 << 58}
	for wallet := 0; wallet < treeWalletCount; {
		batch := db.NewBatch()
		for range 1000 {
			w.addVersion(batch, appendBalanceKey(nil, wallet), 8)
			wallet++
		}
		requireNoError(b, batch.Commit(pebble.NoSync))
	}
	requireNoError(b, db.Compact(b.Context(), []byte{columnWrite}, []byte{columnWrite + 1}, false))
	return w
}

func appendBalanceKey(buffer []byte, wallet int) []byte {
	return fmt.Appendf(buffer, "w/%010d/b", wallet)
}

func (w *walletTree) addVersion(batch *pebble.Batch, key []byte, valueSize int) {
	var keyBuffer [64]byte
	value := append(make([]byte, 0, 128), kindShortPut, 1)
	if valueSize == 8 {
		value = binary.BigEndian.AppendUint64(value, 1e9+w.random.Uint64N(1e4))
	}
	for len(value) < 2+valueSize {
		value = binary.BigEndian.AppendUint64(value, w.random.Uint64())
	}
	setKey(batch, appendRecordKey(keyBuffer[:0], columnWrite, key, w.now), value[:2+valueSize])
}

func (w *walletTree) runGroup() {
	batch := w.db.NewBatch()
	key := make([]byte, 0, 32)
	for index := range 2 * treeGroupSize {
		w.now += 1 << 12
		wallet := w.random.IntN(treeWalletCount)
		if index%10 < 3 { // The merchants.
			wallet = 40 * (wallet / 40 >> w.random.IntN(12))
		}
		w.addVersion(batch, appendBalanceKey(key, wallet), 8)
		w.addVersion(batch, fmt.Appendf(key[:13], "l/%016x", ^w.now), 100)
	}
	requireNoError(w.b, batch.Commit(pebble.NoSync))
	requireNoError(w.b, batch.Close())
	for range treeAbsentCount {
		absentKey := fmt.Appendf(appendBalanceKey(key, w.random.IntN(treeWalletCount))[:13], "l/%016x", ^w.now-1)
		start, reader := time.Now(), w.acquireReader()
		if _, found, err := reader.seekRecord(columnWrite, absentKey, maxTimestamp); found || err != nil {
			w.b.Fatalf("key=%q: found=%v err=%v: expected an absent key", absentKey, found, err)
		}
		reader.release()
		w.absentDurations = append(w.absentDurations, time.Since(start))
	}
	for range treeScanCount {
		key = appendBalanceKey(key[:0], w.random.IntN(treeWalletCount))
		s := scanner{engine: w.Engine, request: &pb.ScanRequest{Limit: 11}, response: new(ScanPage), readTS: w.now}
		start := time.Now()
		if err := s.scanSpan(key, append(key[:13:13], 'm')); err != nil || len(s.response.Keys) == 0 {
			w.b.Fatalf("scan from key=%q returned %d rows: %v", key, len(s.response.Keys), err)
		}
		w.scanDurations = append(w.scanDurations, time.Since(start))
	}
}

// runTransfers lets compactions finish as it goes, so that the tree's shape does not depend on the machine's speed.
func (w *walletTree) runTransfers(transferCount int) {
	w.absentDurations, w.scanDurations = nil, nil
	for index := range transferCount / treeGroupSize {
		w.runGroup()
		for index%128 == 0 && w.db.Metrics().Compact.NumInProgress > 0 {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func getMedianMicroseconds(durations []time.Duration) float64 {
	slices.Sort(durations)
	return float64(durations[len(durations)/2]) / 1000
}

// BenchmarkSteadyState compares Pebble options. It reports the CPU time and disk writes of one replica for each
// transfer, flushes, compactions and its share of the reads included. A variant takes about a minute.
// A name such as M64S2B256X10 gives the arguments of setTreeShape.
func BenchmarkSteadyState(b *testing.B) {
	for _, variant := range []struct {
		name          string
		adjustOptions optionsVariant
	}{
		{"Current", func(*pebble.Options) {}},
		{"M64S2B256X10", setTreeShape(64, 2, 256, 10)},
		{"M64S6B512X10", setTreeShape(64, 6, 512, 10)},
		{"M256S2B1024X10", setTreeShape(256, 2, 1024, 10)},
		{"M256S4B2048X5", setTreeShape(256, 4, 2048, 5)},
		{"M256S8B2048X10", setTreeShape(256, 8, 2048, 10)},
		{"M128S4B512X5", setTreeShape(128, 4, 512, 5)},
		{"Row8KSnappy", setBlockFormat(8<<10, sstable.SnappyCompression, false)},
		{"UncompressedLevel0", func(options *pebble.Options) {
			options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
		}},
		{"Row4KUncompressed", setBlockFormat(4<<10, sstable.NoCompression, false)},
		{"Row8KUncompressed", setBlockFormat(8<<10, sstable.NoCompression, false)},
		{"Row16KUncompressed", setBlockFormat(16<<10, sstable.NoCompression, false)},
		{"Columnar8KUncompressed", setBlockFormat(8<<10, sstable.NoCompression, true)},
	} {
		b.Run(variant.name, func(b *testing.B) {
			w := newWalletTree(b, variant.adjustOptions)
			w.runTransfers(treeTransferCount / 4)
			const measuredCount = treeTransferCount * 3 / 4
			startTotals, startCPU := w.db.Metrics().Total(), process.GetCPUTime()
			w.runTransfers(measuredCount)
			metrics := w.db.Metrics()
			b.ReportMetric(float64((process.GetCPUTime()-startCPU).Microseconds())/measuredCount, "cpu-us/transfer")
			totals := metrics.Total()
			b.ReportMetric(float64(totals.TableBytesFlushed+totals.TableBytesCompacted-
				startTotals.TableBytesFlushed-startTotals.TableBytesCompacted)/measuredCount, "written-B/transfer")
			b.ReportMetric(getMedianMicroseconds(w.absentDurations), "absent-us")
			b.ReportMetric(getMedianMicroseconds(w.scanDurations), "scan-us")
			b.ReportMetric(float64(totals.TablesSize>>20), "disk-MiB")
		})
	}
}
