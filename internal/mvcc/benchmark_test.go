package mvcc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const benchmarkWalletCount = 1_000_000

// walletBenchmark is an engine on disk that holds balances, and two ledger entries for each wallet.
type walletBenchmark struct {
	*fixture
	balanceKeys [][]byte
	now         kv.Timestamp
}

func (w *walletBenchmark) newMutations(wallet int) (balance, entry *pb.Mutation) {
	w.now++
	value := make([]byte, 0, 104)
	for range 13 {
		value = binary.LittleEndian.AppendUint64(value, rand.Uint64())
	}
	return &pb.Mutation{Key: w.balanceKeys[wallet], Value: value[:8]},
		&pb.Mutation{Key: fmt.Appendf(nil, "%sl/%016x", w.balanceKeys[wallet][:13], ^w.now), Value: value[:100]}
}

func newWalletBenchmark(b *testing.B) *walletBenchmark {
	config := Config{Config: engine.Config{FS: vfs.Default, Directory: b.TempDir(), MemoryLimit: 2 << 30}}
	w := &walletBenchmark{fixture: newFixtureWithConfig(b, config)}
	for wallet := range benchmarkWalletCount {
		w.balanceKeys = append(w.balanceKeys, fmt.Appendf(nil, "w/%010d/b", wallet))
	}
	for _, order := range [][]int{nil, rand.Perm(benchmarkWalletCount)} {
		var mutations []*pb.Mutation
		for wallet := range benchmarkWalletCount {
			if order != nil {
				wallet = order[wallet]
			}
			balance, entry := w.newMutations(wallet)
			if mutations = append(mutations, balance, entry); len(mutations) == 1000 {
				w.write(w.now, mutations...)
				mutations = nil
			}
		}
	}
	_, err := w.FindSplitKey() // Loads the block cache.
	requireNoError(b, err)
	return w
}

func (w *walletBenchmark) drawKey() []byte { return w.balanceKeys[rand.IntN(benchmarkWalletCount)] }

func (w *walletBenchmark) readKeys(b *testing.B, keys [][]byte, isBackground bool) {
	var response pb.GetResponse
	_, err := w.GetValues(keys, ReadOptions{ReadTS: w.now, IsBackground: isBackground}, &response)
	if err != nil || len(response.Values) != len(keys) {
		b.Fatalf("read %d of %d keys: %v", len(response.Values), len(keys), err)
	}
}

func (w *walletBenchmark) scanPage(b *testing.B, request *pb.ScanRequest) *ScanPage {
	var response ScanPage
	if _, err := w.Scan(request, ReadOptions{ReadTS: w.now}, &response); err != nil || len(response.Keys) == 0 {
		b.Fatalf("scan returned %d rows: %v", len(response.Keys), err)
	}
	return &response
}

func (w *walletBenchmark) measureFullScan(b *testing.B, isReverse bool) {
	request := &pb.ScanRequest{IsReverse: isReverse}
	for rowCount := 0; rowCount < b.N; {
		response := w.scanPage(b, request)
		if rowCount += len(response.Keys); isReverse {
			request.EndKey = response.ResumeKey
		} else {
			request.StartKey = response.ResumeKey
		}
	}
}

func (w *walletBenchmark) measureReport(b *testing.B) {
	for offset := 0; offset < b.N; offset += 1000 {
		w.readKeys(b, w.balanceKeys[offset%benchmarkWalletCount:][:1000], true)
	}
}

// measureTransfers evaluates and applies the prewrites and commits of groupSize transfers at a time, as a leader does.
func (w *walletBenchmark) measureTransfers(b *testing.B, groupSize int) {
	b.StopTimer()
	requests := make([]*pb.PrewriteRequest, b.N)
	wallets := rand.Perm(benchmarkWalletCount)
	for index := range requests {
		payer, payerEntry := w.newMutations(wallets[2*index%benchmarkWalletCount])
		payee, payeeEntry := w.newMutations(wallets[(2*index+1)%benchmarkWalletCount])
		requests[index] = newPrewrite(w.now, payer, payerEntry, payee, payeeEntry)
	}
	var applyDuration time.Duration
	applyEffects := func(effects *Effects) {
		start := time.Now()
		w.applyEffects(effects)
		applyDuration += time.Since(start)
	}
	b.StartTimer()
	for ; len(requests) > 0; requests = requests[min(groupSize, len(requests)):] {
		var prewrites, commits Effects
		group := requests[:min(groupSize, len(requests))]
		for _, request := range group {
			if _, lock, err := w.EvaluatePrewrite(&prewrites, request, 0); lock != nil || err != nil {
				b.Fatalf("prewrite: lock=%v err=%v", lock, err)
			}
		}
		applyEffects(&prewrites)
		for _, request := range group {
			_, err := w.EvaluateCommit(&commits, listKeys(request.Mutations), request.StartTs, request.StartTs+1)
			if err != nil {
				b.Fatal(err)
			}
		}
		applyEffects(&commits)
	}
	w.now++
	b.ReportMetric(float64(applyDuration)/float64(b.N), "apply-ns/op")
}

// BenchmarkWallets reports the time for one key, row, scan or transfer. The cases share the engine and run in order.
func BenchmarkWallets(b *testing.B) {
	w := newWalletBenchmark(b)
	runLoop := func(name string, operation func(b *testing.B)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation(b)
			}
		})
	}
	cache := w.engine.cache
	w.engine.cache = &versionCache{shards: make([]cacheShard, 1)} // It has no free space.
	runLoop("GetUncached", func(b *testing.B) { w.readKeys(b, [][]byte{w.drawKey()}, true) })
	runLoop("GetAbsent", func(b *testing.B) { w.readKeys(b, [][]byte{append(w.drawKey()[:13:13], "l/0"...)}, true) })
	runLoop("Scan11Rows", func(b *testing.B) { w.scanPage(b, &pb.ScanRequest{StartKey: w.drawKey(), Limit: 11}) })
	b.Run("ScanForwardRow", func(b *testing.B) { w.measureFullScan(b, false) })
	b.Run("ScanReverseRow", func(b *testing.B) { w.measureFullScan(b, true) })
	b.Run("ReportUncachedKey", w.measureReport)
	w.engine.cache = cache
	for offset := 0; offset < benchmarkWalletCount; offset += 1000 {
		w.readKeys(b, w.balanceKeys[offset:][:1000], false)
	}
	b.Run("ReportCachedKey", w.measureReport)
	runLoop("GetCached", func(*testing.B) { w.GetCachedValue(w.drawKey(), w.now, nil) })
	b.Run("Transfer", func(b *testing.B) { w.measureTransfers(b, 16) })
	b.Run("TransferBacklog", func(b *testing.B) { w.measureTransfers(b, 256) })
	b.Run("TransferBacklogWithReaders", func(b *testing.B) {
		var isDone atomic.Bool
		stopped := make(chan struct{})
		const readerCount = 4
		for range readerCount {
			go func() {
				for !isDone.Load() {
					w.GetCachedValue(w.drawKey(), maxTimestamp, nil)
				}
				stopped <- struct{}{}
			}()
		}
		w.measureTransfers(b, 256)
		isDone.Store(true)
		for range readerCount {
			<-stopped
		}
	})
	requireNoError(b, w.engine.Flush()) // How much the memtables hold would depend on the pace of the earlier flushes.
	b.Run("CollectedVersion", func(b *testing.B) {
		_, err := w.DeleteGarbage(b.Context(), w.now) // Runs once, since it takes more than a second.
		requireNoError(b, err)
		passTime, versionCount := b.Elapsed(), float64(w.engine.collectedCount.Load())
		if w.IsCompactionDue() { // The range has no commit above the safe point, so it returns its space.
			requireNoError(b, w.CompactGarbage(b.Context()))
		}
		b.ReportMetric(float64(passTime)/versionCount, "ns/op")
		b.ReportMetric(float64(b.Elapsed()-passTime)/versionCount, "compaction-ns/op")
	})
}

// BenchmarkLargeTransaction reports the time for each key to prewrite, checkpoint and commit.
func BenchmarkLargeTransaction(b *testing.B) {
	for _, keyCount := range []int{50_000, kv.MaxTransactionKeyCount} {
		b.Run(fmt.Sprint(keyCount), func(b *testing.B) {
			f := newFixtureWithConfig(b, Config{Config: engine.Config{FS: vfs.Default, Directory: b.TempDir(), MemoryLimit: 2 << 30}})
			mutations, startTS := newPuts(keyCount, "value"), kv.Timestamp(0)
			for b.Loop() {
				startTS += 2
				f.prewrite(newPrewrite(startTS, mutations...))
				requireNoError(b, f.WriteCheckpoint(f.getState()))
				f.commit(listKeys(mutations), startTS, startTS+1)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*keyCount), "ns/op")
		})
	}
}

// BenchmarkManyVersions reports the time to read the oldest, middle and newest version of a key, each with a point read,
// a forward scan and a reverse scan.
func BenchmarkManyVersions(b *testing.B) {
	for _, versionCount := range []uint64{100_000, 1_000_000} {
		f := newFixtureWithConfig(b, Config{Config: engine.Config{FS: vfs.Default, Directory: b.TempDir(), MemoryLimit: 2 << 30}})
		for version := range versionCount {
			f.write(2*version+2, newPut("key", fmt.Sprint(version)))
		}
		requireNoError(b, f.engine.Flush())
		b.Run(fmt.Sprint(versionCount), func(b *testing.B) {
			for b.Loop() {
				for _, version := range []uint64{0, versionCount / 2, versionCount - 1} {
					options := ReadOptions{ReadTS: 2*version + 3}
					var point pb.GetResponse
					var forward, reverse ScanPage
					_, pointErr := f.GetValues([][]byte{[]byte("key")}, options, &point)
					_, forwardErr := f.Scan(&pb.ScanRequest{}, options, &forward)
					_, reverseErr := f.Scan(&pb.ScanRequest{IsReverse: true}, options, &reverse)
					requireNoError(b, errors.Join(pointErr, forwardErr, reverseErr))
					actual := fmt.Sprintf("%s", slices.Concat(point.Values, forward.Values, reverse.Values))
					if expected := fmt.Sprint([]uint64{version, version, version}); actual != expected {
						b.Fatalf("values are %s: expected %s", actual, expected)
					}
				}
			}
		})
	}
}
