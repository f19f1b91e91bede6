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

// BenchmarkSteadyState models a store with a memory limit of 20 GiB. Every size and rate is divided by treeScale.
const (
	treeScale       = 64
	treeMemoryLimit = 10 << 30
	treeRangeCount  = 25
	// Each transfer writes to three replicas, and one of them serves its absence check and 0.375 scans.
	treeGroupSize, treeAbsentCount, treeScanCount = 24, 8, 3

	treeSecond                            = kv.Timestamp(1000) << kv.LogicalBits
	treeRetention, treeCheckpointInterval = 600 * treeSecond, 30 * treeSecond
)

// treeShape describes the data and the load of a store, before the division by treeScale.
type treeShape struct {
	name                          string
	walletCount, historyDepth     int
	transfersPerSecond            int
	agingSeconds, measuredSeconds int
}

var treeShapes = []treeShape{
	{"Wide", 40_000_000, 0, 40_000, 900, 600},           // Each of 3 stores has all wallets.
	{"Deep", 2_000_000, 350, 4_000, 4 * 3600, 4 * 3600}, // One of 60 stores has 100 GB.
}

type optionsVariant func(*pebble.Options)

func setTreeShape(memTableMiB, sublevelCount, baseMiB, multiplier int) optionsVariant {
	return func(options *pebble.Options) {
		options.MemTableSize, options.L0CompactionThreshold = uint64(memTableMiB)<<20, 2*sublevelCount
		options.LBaseMaxBytes, options.Experimental.LevelMultiplier = int64(baseMiB)<<20, multiplier
	}
}

func setBlockFormat(blockSize int, compression *sstable.CompressionProfile) optionsVariant {
	return func(options *pebble.Options) {
		for level := range options.Levels {
			options.Levels[level].BlockSize = blockSize
			options.Levels[level].Compression = func() *sstable.CompressionProfile { return compression }
		}
	}
}

func scaleOptions(options *pebble.Options) {
	options.CacheSize /= treeScale
	options.MemTableSize /= treeScale
	options.LBaseMaxBytes /= treeScale
	options.FlushSplitBytes /= treeScale
	options.Experimental.CompactionDebtConcurrency /= treeScale
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] /= treeScale
	}
}

// walletTree applies the commits of the wallet mix to the ranges of an engine, and collects their garbage.
type walletTree struct {
	*Engine
	b                              *testing.B
	shape                          treeShape
	ranges                         []*Range
	random                         *rand.Rand
	now, flushTS                   kv.Timestamp
	flushCount                     int64
	garbageDuration                time.Duration
	absentDurations, scanDurations []time.Duration
}

func newWalletTree(b *testing.B, shape treeShape, adjustOptions optionsVariant) *walletTree {
	f := newFixtureWithConfig(b, Config{Config: engine.Config{
		FS: vfs.Default, Directory: b.TempDir(), MemoryLimit: treeMemoryLimit,
		AdjustOptions: func(options *pebble.Options) {
			adjustOptions(options)
			scaleOptions(options)
		},
	}})
	requireNoError(b, f.engine.enableOutcomes())
	shape.walletCount /= treeScale
	w := &walletTree{Engine: f.engine, b: b, shape: shape, random: rand.New(rand.NewPCG(1, 2)), now: 1 << 58}
	var states []*pb.RangeState
	for index, startKey := 1, ""; index <= treeRangeCount; index++ {
		endKey := string(appendBalanceKey(nil, index*shape.walletCount/treeRangeCount))
		states, startKey = append(states, newState(kv.RangeID(index), startKey, endKey, 0)), endKey
	}
	states[treeRangeCount-1].Range.EndKey = nil
	parts, err := f.Split(states[0], states[1:])
	requireNoError(b, err)
	w.ranges = append([]*Range{f.Range}, parts...)
	for wallet := range shape.walletCount {
		w.addVersion(wallet, appendBalanceKey(nil, wallet), 8, false)
		for index := range shape.historyDepth {
			w.addVersion(wallet, appendEntryKey(nil, wallet, w.now-kv.Timestamp(index)<<32), 100, false)
		}
		requireNoError(b, w.getRange(wallet).publishWrites())
	}
	requireNoError(b, w.db.Compact(b.Context(), []byte{columnWrite}, []byte{columnWrite + 1}, false))
	return w
}

func appendBalanceKey(buffer []byte, wallet int) []byte {
	return fmt.Appendf(buffer, "w/%010d/b", wallet)
}

func appendEntryKey(buffer []byte, wallet int, id kv.Timestamp) []byte {
	return fmt.Appendf(buffer, "w/%010d/l/%016x", wallet, ^id)
}

func (w *walletTree) getRange(wallet int) *Range {
	return w.ranges[wallet*treeRangeCount/w.shape.walletCount]
}

func (w *walletTree) addVersion(wallet int, key []byte, valueSize int, isPrimary bool) {
	lock := &Lock{storedKind: kindShortPut, keyHash: hashKey(key), shortValue: make([]byte, 0, valueSize+8)}
	if lock.Key, lock.StartTS = key, w.now-1<<20; isPrimary {
		lock.BatchIDs = []kv.Timestamp{w.now - 1<<21}
	}
	if valueSize == 8 {
		lock.shortValue = binary.BigEndian.AppendUint64(lock.shortValue, 1e9+w.random.Uint64N(1e4))
	}
	for len(lock.shortValue) < valueSize {
		lock.shortValue = binary.BigEndian.AppendUint64(lock.shortValue, w.random.Uint64())
	}
	lock.shortValue = lock.shortValue[:valueSize]
	w.getRange(wallet).addCommit(lock, w.now, !isPrimary)
}

func (w *walletTree) runGroup() {
	for index := range 2 * treeGroupSize {
		w.now += treeSecond * treeScale / 2 / kv.Timestamp(w.shape.transfersPerSecond)
		wallet := w.random.IntN(w.shape.walletCount)
		if index%10 < 3 { // The merchants.
			wallet = 40 * (wallet / 40 >> w.random.IntN(12)) * 7919 % w.shape.walletCount
		}
		w.addVersion(wallet, appendBalanceKey(nil, wallet), 8, index%2 == 0)
		w.addVersion(wallet, appendEntryKey(nil, wallet, w.now), 100, false)
	}
	for _, r := range w.ranges {
		requireNoError(w.b, r.publishWrites())
	}
	for range treeAbsentCount {
		absentKey := appendEntryKey(nil, w.random.IntN(w.shape.walletCount), w.now+1)
		start, reader := time.Now(), w.acquireReader()
		reader.restrictToVersions(absentKey)
		if _, found, err := reader.seekRecord(columnWrite, absentKey, maxTimestamp); found || err != nil {
			w.b.Fatalf("key=%q: found=%v err=%v: expected an absent key", absentKey, found, err)
		}
		reader.release()
		w.absentDurations = append(w.absentDurations, time.Since(start))
	}
	for range treeScanCount {
		key := appendBalanceKey(nil, w.random.IntN(w.shape.walletCount))
		s := scanner{engine: w.Engine, request: &pb.ScanRequest{Limit: 11}, response: new(ScanPage), readTS: w.now}
		start := time.Now()
		if err := s.scanSpan(new(Range), key, append(key[:13:13], 'm')); err != nil || len(s.response.Keys) == 0 {
			w.b.Fatalf("scan from key=%q returned %d rows: %v", key, len(s.response.Keys), err)
		}
		w.scanDurations = append(w.scanDurations, time.Since(start))
	}
}

// runBackgroundWork collects garbage and flushes as a store does. It then lets the compactions finish, so that the
// tree's shape does not depend on the machine's speed.
func (w *walletTree) runBackgroundWork() {
	start := time.Now()
	for _, r := range w.ranges {
		requireNoError(w.b, r.CollectGarbage(w.b.Context(), w.now-treeRetention))
	}
	w.garbageDuration += time.Since(start)
	if flushCount := w.db.Metrics().Flush.Count; flushCount != w.flushCount {
		w.flushCount, w.flushTS = flushCount, w.now
	} else if w.now-w.flushTS >= treeCheckpointInterval {
		requireNoError(w.b, w.Flush())
		w.flushCount, w.flushTS = flushCount+1, w.now
	}
	for w.db.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(2 * time.Millisecond)
	}
}

func (w *walletTree) runTransfers(seconds int) (transferCount float64) {
	w.absentDurations, w.scanDurations, w.garbageDuration = nil, nil, 0
	for endTS := w.now + kv.Timestamp(seconds)*treeSecond; w.now < endTS; w.runBackgroundWork() {
		for stepEndTS := w.now + 2*treeSecond; w.now < stepEndTS; transferCount += treeGroupSize {
			w.runGroup()
		}
	}
	return transferCount
}

func (w *walletTree) getWrittenSize() uint64 {
	totals := w.db.Metrics().Total()
	return totals.TableBytesFlushed + totals.TableBytesCompacted
}

func (w *walletTree) measureTransfers() {
	b := w.b
	w.runTransfers(w.shape.agingSeconds)
	startSize, startCPU := w.getWrittenSize(), process.GetCPUTime()
	transferCount := w.runTransfers(w.shape.measuredSeconds)
	b.ReportMetric(float64((process.GetCPUTime()-startCPU).Microseconds())/transferCount, "cpu-us/transfer")
	b.ReportMetric(float64(w.garbageDuration.Microseconds())/transferCount, "gc-us/transfer")
	b.ReportMetric(float64(w.getWrittenSize()-startSize)/transferCount, "written-B/transfer")
	b.ReportMetric(getMedianMicroseconds(w.absentDurations), "absent-us")
	b.ReportMetric(getMedianMicroseconds(w.scanDurations), "scan-us")
	b.ReportMetric(float64(w.db.Metrics().Total().TablesSize>>20), "disk-MiB")
}

func getMedianMicroseconds(durations []time.Duration) float64 {
	slices.Sort(durations)
	return float64(durations[len(durations)/2]) / 1000
}

// BenchmarkSteadyState compares Pebble options. It reports the CPU time and table writes of one replica for each
// transfer, with flushes, compactions, garbage collection and its share of the reads. A variant takes one to five minutes.
// A name such as M256S4B1024X10 gives the arguments of setTreeShape.
func BenchmarkSteadyState(b *testing.B) {
	for _, shape := range treeShapes {
		for _, variant := range []struct {
			name          string
			adjustOptions optionsVariant
		}{
			{"Current", func(*pebble.Options) {}},
			{"DensityCompactions", func(options *pebble.Options) { options.Experimental.TombstoneDenseCompactionThreshold = 0.1 }},
			{"M256S8B1024X10", setTreeShape(256, 8, 1024, 10)},
			{"M512S4B1024X10", setTreeShape(512, 4, 1024, 10)},
			{"M512S6B1024X10", setTreeShape(512, 6, 1024, 10)},
			{"M512S4B2048X10", setTreeShape(512, 4, 2048, 10)},
			{"M1024S4B1024X10", setTreeShape(1024, 4, 1024, 10)},
			{"M1024S4B2048X10", setTreeShape(1024, 4, 2048, 10)},
			{"Row8KSnappy", setBlockFormat(8<<10, sstable.SnappyCompression)},
			{"Row4KUncompressed", setBlockFormat(4<<10, sstable.NoCompression)},
		} {
			b.Run(shape.name+"/"+variant.name, func(b *testing.B) { newWalletTree(b, shape, variant.adjustOptions).measureTransfers() })
		}
	}
}
