package mvcc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// writeTransfers commits transferCount transfers between skewed random wallets, at 4,000 a second, and returns the last commit
// timestamp. A groupSize of 0 selects transactions, and any other value groups of batches at a shared home.
func (f *fixture) writeTransfers(transferCount, groupSize int) (now kv.Timestamp) {
	const walletCount = 200_000
	random := rand.New(rand.NewPCG(1, 2))
	fetchTimestamp := func(meanIntervalUs uint64) kv.Timestamp {
		if random.Uint64N(1000) < meanIntervalUs {
			now = (now>>kv.LogicalBits + 1) << kv.LogicalBits
		}
		now += 1 + random.Uint64N(20) // The other ranges take timestamps too.
		return now
	}
	now = bucketInterval
	for range transferCount / max(groupSize, 1) {
		request, isWritten := &pb.PrewriteRequest{LockTtlMs: testTTLMS, IsLeaderTimed: true}, map[int]bool{}
		if groupSize > 0 {
			request.Mutations = []*pb.Mutation{{Kind: pb.MutationKind_MUTATION_KIND_LOCK, Key: []byte("wallet/\x00perkv-shared-home-0")}}
		}
		for range groupSize {
			request.BatchIds = append(request.BatchIds, fetchTimestamp(200))
		}
		for len(isWritten) < 2*max(groupSize, 1) {
			if wallet := random.IntN(1 + random.IntN(walletCount)); !isWritten[wallet] {
				isWritten[wallet] = true
				balance := binary.BigEndian.AppendUint64(nil, random.Uint64N(1e6))
				request.Mutations = append(request.Mutations, newPut(fmt.Sprintf("wallet/%010d/balance", wallet), string(balance)))
			}
		}
		request.StartTs, request.PrimaryKey = fetchTimestamp(125), request.Mutations[0].Key
		f.prewrite(request)
		f.commit(listKeys(request.Mutations), request.StartTs, fetchTimestamp(125))
	}
	return now
}

// BenchmarkOutcomeCost reports the process CPU time of a pass, its flush and a full compaction, and the size of the outcomes.
// Run it with -benchtime 1x.
func BenchmarkOutcomeCost(b *testing.B) {
	const transferCount = 1_000_000
	for _, groupSize := range []int{0, 2, 8} {
		for _, keepsOutcomes := range []bool{false, true} {
			b.Run(fmt.Sprintf("group_size=%d/keeps_outcomes=%t", groupSize, keepsOutcomes), func(b *testing.B) {
				config := newConfig(vfs.Default)
				config.Directory, config.MemoryLimit = b.TempDir(), 1<<30
				f := newFixtureWithConfig(b, config)
				if keepsOutcomes {
					requireNoError(b, f.engine.enableOutcomes())
				}
				compactAll := func() {
					requireNoError(b, errors.Join(f.engine.Flush(), f.engine.db.Compact(b.Context(), []byte{0}, []byte{0xff}, false)))
				}
				safePoint := f.writeTransfers(transferCount, groupSize)
				compactAll()
				startTime := getProcessCPUTime(b)
				f.deleteGarbageAt(safePoint)
				compactAll()
				b.ReportMetric(float64(getProcessCPUTime(b)-startTime)/transferCount, "cpu-ns/transfer")
				if keepsOutcomes {
					size := float64(f.engine.EstimateOutcomeDiskSize(nil))
					b.ReportMetric(size/float64(countRecords(b, f.engine, columnOutcome)), "B/outcome")
					b.ReportMetric(size/transferCount, "B/transfer")
				}
			})
		}
	}
}
