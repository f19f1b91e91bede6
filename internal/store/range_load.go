package store

import (
	"bytes"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/reservation"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	loadInterval = 500 * time.Millisecond
	// sampleInterval is the mean number of requests for each one that the statistics sample.
	sampleInterval = 32
	// Load is the cost of the requests in a second, and the unit of cost is one key of a point read. A written key
	// costs writtenKeyCost, and each scannedRowsPerCost rows and bytesPerCost bytes cost one unit more.
	writtenKeyCost     = 4
	scannedRowsPerCost = 8
	bytesPerCost       = 4 << 10
	continuationCost   = 2048 // See recordScanPage.
	// Bulk reads of keys are load once they have lasted for sustainedIntervalCount intervals. See countsGet.
	sustainedIntervalCount = 2
	// splitLoadPerCPU is the load, for each CPU that the store may use, above which a range splits.
	splitLoadPerCPU = 20_000
	// A range needs contendedSplitFactor times that load if a quarter of it is on hot keys. Their throughput follows the duration of a
	// lock, which is longer for a transaction across ranges.
	contendedSplitFactor = 3
	// Fewer than minContendedKeyCount hot keys commit in large groups, whose other keys a split moves to another leader.
	minContendedKeyCount = 4
	// A request's key is sampled with a probability of its cost divided by costPerSampledKey.
	costPerSampledKey              = 64
	minSampledKeys, maxSampledKeys = 16, 128
	// Load of fewer than maxSampledKeys requests in an interval splits a range only at a key that has divided it in
	// bulkBalancedIntervalCount further intervals. One may be a coincidence, such as the start of a job's second pass over its rows.
	bulkBalancedIntervalCount = 3
	// minReportedLoadChange keeps the many ranges that have an occasional request out of the heartbeats.
	minReportedLoadChange = 8
	// smoothedIntervalCount is the length of the moving average under sustained load. Noise in it moves leaders.
	smoothedIntervalCount = 10
)

// loadMeter measures the load of a range, and estimates the key that halves it from sampled requests.
type loadMeter struct {
	// cost counts every request of the current interval, because the noise of a sample would move leaders.
	cost               atomic.Int64
	continuationCredit atomic.Int64 // The cost of background pages that still counts in this interval.
	hasBulkGet         atomic.Bool  // In the current interval.
	bulkIntervalCount  atomic.Int32 // The successive earlier intervals with hasBulkGet, up to sustainedIntervalCount.

	mutex         sync.Mutex
	sampleCount   int      // In the current interval.
	keys          [][]byte // A uniform sample of the current interval.
	rate          float64  // Smoothed cost per second.
	activeCount   int      // Consecutive intervals with a request, up to smoothedIntervalCount.
	reportedRate  float64
	medianKey     []byte // Of an earlier interval, if the load has been high since.
	balancedCount int    // The later intervals whose requests medianKey has divided.
}

func isSampled() bool { return rand.Uint32N(sampleInterval) == 0 }

// recordRead accounts for a read of keys, and returns its latency sample.
func (r *replica) recordRead(keys [][]byte) requestSample {
	r.load.addCost(keys[rand.IntN(len(keys))], len(keys))
	return r.store.statistics.reads.startSample()
}

func getValueCost(values [][]byte) int {
	size := 0
	for _, value := range values {
		size += len(value)
	}
	return size / bytesPerCost
}

// countsGet reports whether request is load. Bulk reads are if they keep arriving at normal priority, so that a job that passes
// through the range moves no leader.
func (m *loadMeter) countsGet(request *pb.GetRequest) bool {
	if !request.IsBackground || request.IsLowPriority {
		return !request.IsBackground
	}
	m.hasBulkGet.Store(true)
	return m.bulkIntervalCount.Load() >= sustainedIntervalCount
}

// recordGet accounts for the keys of request, and returns its latency sample. A bulk read has none.
func (r *replica) recordGet(request *pb.GetRequest) requestSample {
	if r.load.countsGet(request) {
		r.load.addCost(request.Keys[rand.IntN(len(request.Keys))], len(request.Keys))
	}
	if request.IsBackground {
		return requestSample{}
	}
	return r.store.statistics.reads.startSample()
}

// recordValues accounts for the values that request has returned.
func (r *replica) recordValues(request *pb.GetRequest, values [][]byte) {
	if r.load.countsGet(request) {
		r.load.addCost(request.Keys[rand.IntN(len(request.Keys))], getValueCost(values))
	}
}

// recordScanPage accounts for the rows of page. The later pages of a scan are background requests. They count only up
// to continuationCost for each scan that has begun in the range and in this interval, so that frequent long scans are
// load, but an export that passes through the range moves no leader.
func (r *replica) recordScanPage(request *pb.ScanRequest, page *pb.ScanResponse) {
	cost := len(page.Keys)/scannedRowsPerCost + getValueCost(page.Values)
	if request.IsBackground {
		cost = int(min(int64(cost), max(r.load.continuationCredit.Add(-int64(cost))+int64(cost), 0)))
	} else if page.HasMore {
		r.load.continuationCredit.Store(max(r.load.continuationCredit.Load(), 0) + continuationCost)
	}
	r.load.addCost(request.StartKey, cost)
}

// recordWrittenSize accounts for a write of size bytes to keys. Samples of keys[0] would move the split key toward the range's start.
func (r *replica) recordWrittenSize(keys [][]byte, size int) {
	r.load.addCost(keys[rand.IntN(len(keys))], writtenKeyCost*(size/bytesPerCost))
}

// recordWrite accounts for a write of keys.
func (r *replica) recordWrite(keys [][]byte) { r.recordWriteAt(keys[rand.IntN(len(keys))], keys) }

// recordWriteAt is recordWrite for a write that loadKey stands for.
func (r *replica) recordWriteAt(loadKey []byte, keys [][]byte) {
	r.load.addCost(loadKey, writtenKeyCost*len(keys))
	if isSampled() {
		r.store.statistics.recordWrittenKeys(keys)
	}
}

func (m *loadMeter) addCost(key []byte, cost int) {
	if cost == 0 {
		return
	}
	if m.cost.Add(int64(cost)); rand.IntN(costPerSampledKey) >= cost {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sampleCount++
	if len(m.keys) < maxSampledKeys {
		m.keys = append(m.keys, bytes.Clone(key))
	} else if index := rand.IntN(m.sampleCount); index < maxSampledKeys {
		m.keys[index] = bytes.Clone(key)
	}
}

// finishInterval returns whether the rate has changed enough to be reported, and a key to split at, or nil. The key
// is an earlier interval's median, if it also divides this interval's requests. A single hot key or a sequential
// scan never yields one.
func (m *loadMeter) finishInterval(elapsed time.Duration, splitRate float64, ranks *reservation.RankTable) (
	isChanged bool, splitKey []byte,
) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	rate, keys, candidate := float64(m.cost.Swap(0))/elapsed.Seconds(), m.keys, m.medianKey
	balancedCount := m.balancedCount + 1
	m.sampleCount, m.keys, m.medianKey, m.balancedCount = 0, nil, nil, 0
	m.continuationCredit.Store(0)
	if m.bulkIntervalCount.Store(min(m.bulkIntervalCount.Load()+1, sustainedIntervalCount)); !m.hasBulkGet.Swap(false) {
		m.bulkIntervalCount.Store(0)
	}
	if m.activeCount = min(m.activeCount+1, smoothedIntervalCount); rate == 0 {
		m.activeCount = 0
	}
	if m.rate += (rate - m.rate) / float64(max(m.activeCount, 2)); m.rate < 1 {
		m.rate = 0
	}
	if rate > splitRate && len(keys) >= minSampledKeys && (rate > contendedSplitFactor*splitRate || !isContended(keys, ranks)) {
		slices.SortFunc(keys, bytes.Compare)
		isBalanced := func(key []byte) bool {
			leftCount, _ := slices.BinarySearchFunc(keys, key, bytes.Compare)
			return min(leftCount, len(keys)-leftCount) >= len(keys)/5
		}
		switch {
		case candidate == nil || !isBalanced(candidate):
			m.medianKey = keys[len(keys)/2]
			if !isBalanced(m.medianKey) {
				m.medianKey = kv.GetNextKey(m.medianKey) // A hot median key may balance the halves from the left one.
			}
		case len(keys) < maxSampledKeys && balancedCount < bulkBalancedIntervalCount:
			m.medianKey, m.balancedCount = candidate, balancedCount
		default:
			splitKey, m.rate = candidate, m.rate/2
		}
	}
	isChanged = math.Abs(m.rate-m.reportedRate) > max(m.reportedRate/8, minReportedLoadChange) || m.rate == 0 && m.reportedRate != 0
	if isChanged {
		m.reportedRate = m.rate
	}
	return isChanged, splitKey
}

// isContended reports whether a quarter of sampledKeys are hot, and are at least minContendedKeyCount different keys.
func isContended(sampledKeys [][]byte, ranks *reservation.RankTable) bool {
	hotCount, hotHashes := 0, map[reservation.KeyHash]bool{}
	for _, key := range sampledKeys {
		if hash := reservation.HashKey(key); ranks.GetRank(hash) > 0 {
			hotCount, hotHashes[hash] = hotCount+1, true
		}
	}
	return hotCount >= len(sampledKeys)/4 && len(hotHashes) >= minContendedKeyCount
}

func (m *loadMeter) getRate() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.rate
}

// getSplitLoad returns the load above which a range splits. GOMAXPROCS follows --max-procs and the CPU quota.
func getSplitLoad() float64 { return float64(splitLoadPerCPU * runtime.GOMAXPROCS(0)) }

// measureRanges ends a load interval: it splits large and busy ranges, and marks changed ones for the next heartbeat.
func (s *store) measureRanges() {
	elapsed := s.statistics.finishInterval()
	splitRate := getSplitLoad()
	for view := range s.replicas.listViews() {
		isLoadChanged, splitKey := view.load.finishInterval(elapsed, splitRate, &s.ranks)
		if !view.leadership.IsServing { // A range that receives loads is suspended most of the time.
			continue
		}
		if splitKey != nil && kv.ValidateKey(splitKey) == nil {
			view.startSplit("load", func() ([]byte, error) { return splitKey, nil })
		}
		if view.checkSize() || isLoadChanged {
			s.reporter.markMeasured(view.replica)
		}
	}
}
