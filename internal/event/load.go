package event

import (
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Call is a kind of client call. The values are part of the wire format.
type Call uint8

// The kinds of calls.
const (
	CallBegin  Call = iota // OpenSnapshot and BeginTransaction.
	CallRead               // GetValue, and GetValues of a few keys.
	CallScan               // ScanRange, until its first page.
	CallBatch              // ExecuteBatch.
	CallCommit             // The commit of a transaction.
	CallBulk               // A call that has low priority or many keys, and so is slow by design.
	CallCount
)

func (c Call) String() string {
	return [CallCount]string{"begin", "read", "scan", "batch", "commit", "bulk"}[c]
}

const (
	// BucketCount is the number of duration buckets. The last one has no upper bound.
	BucketCount      = 17
	firstBucketBound = 250 * time.Microsecond
)

// GetBucketBound returns the exclusive upper bound of the durations in the bucket at index.
func GetBucketBound(index int) time.Duration { return firstBucketBound << index }

// LoadMeter counts the calls of a client. Its zero value is ready, and it is safe for concurrent use.
type LoadMeter struct {
	shards [syncutil.ShardCount]struct {
		calls [CallCount]callCounters
		_     syncutil.CacheLinePadding
	}
}

type callCounters struct {
	totalDuration atomic.Uint64
	bucketCounts  [BucketCount]atomic.Uint64
	errorCount    atomic.Uint64
}

// RecordCall counts one call.
func (m *LoadMeter) RecordCall(call Call, duration time.Duration, hasFailed bool) {
	counters := &m.shards[syncutil.GetShardIndex()].calls[call]
	counters.bucketCounts[min(bits.Len64(uint64(duration/firstBucketBound)), BucketCount-1)].Add(1)
	counters.totalDuration.Add(uint64(duration))
	if hasFailed {
		counters.errorCount.Add(1)
	}
}

// TakeCounts returns the counts since its previous call, for each kind that has any.
func (m *LoadMeter) TakeCounts() (calls []*pb.CallCounts) {
	for call := range CallCount {
		var bucketCounts [BucketCount]uint64
		var totalDuration, errorCount uint64
		usedBucketCount := 0
		for shardIndex := range m.shards {
			counters := &m.shards[shardIndex].calls[call]
			for index := range bucketCounts {
				if counters.bucketCounts[index].Load() > 0 {
					bucketCounts[index] += counters.bucketCounts[index].Swap(0)
					usedBucketCount = max(usedBucketCount, index+1)
				}
			}
		}
		if usedBucketCount == 0 {
			continue
		}
		for shardIndex := range m.shards {
			counters := &m.shards[shardIndex].calls[call]
			totalDuration, errorCount = totalDuration+counters.totalDuration.Swap(0), errorCount+counters.errorCount.Swap(0)
		}
		calls = append(calls, &pb.CallCounts{
			Call: uint32(call), BucketCounts: slices.Clone(bucketCounts[:usedBucketCount]),
			TotalDurationUs: totalDuration / uint64(time.Microsecond), ErrorCount: errorCount,
		})
	}
	return calls
}
