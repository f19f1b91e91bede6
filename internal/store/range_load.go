package store

import (
	"bytes"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

const (
	loadInterval = 500 * time.Millisecond
	// sampleInterval is the mean number of requests for each one that is sampled. The others share no cache line.
	sampleInterval = 32
	// writeWeight is the cost of a written key relative to a read one.
	writeWeight          = 4
	writtenKeysPerSample = 64
	// splitLoadPerCPU is the load, for each CPU of the store, above which a range splits.
	splitLoadPerCPU = 20_000
	maxSampledKeys  = 128
	// smoothedIntervalCount is the length of the moving average under sustained load. Noise in it moves leaders.
	smoothedIntervalCount = 10
)

// loadMeter estimates the load of a range, and the key that halves it, from sampled requests.
type loadMeter struct {
	mutex        sync.Mutex
	weight       int      // In the current interval.
	sampleCount  int      // In the current interval.
	keys         [][]byte // A uniform sample of the current interval.
	rate         float64  // Smoothed weight per second.
	activeCount  int      // Consecutive intervals with a sample, up to smoothedIntervalCount.
	reportedRate float64
	medianKey    []byte // Of the previous interval, if its load was high.
}

func isSampled() bool { return rand.Uint32N(sampleInterval) == 0 }

// recordRead accounts for a read of keys, and returns its latency sample.
func (r *replica) recordRead(keys [][]byte) requestSample {
	sample := r.store.statistics.reads.startSample()
	if sample.meter != nil {
		r.load.addSample(keys[rand.IntN(len(keys))], len(keys)*sampleInterval)
	}
	return sample
}

// recordWrite accounts for a write of keys.
func (r *replica) recordWrite(keys [][]byte) {
	// A request is sampled in proportion to its keys, so that a few large groups weigh as much as their batches.
	if rand.IntN(writtenKeysPerSample) < len(keys) {
		r.load.addSample(keys[rand.IntN(len(keys))], writeWeight*max(len(keys), writtenKeysPerSample))
	}
	if isSampled() {
		r.store.statistics.recordWrittenKeys(keys)
	}
}

func (m *loadMeter) addSample(key []byte, weight int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.weight += weight
	m.sampleCount++
	if len(m.keys) < maxSampledKeys {
		m.keys = append(m.keys, bytes.Clone(key))
	} else if index := rand.IntN(m.sampleCount); index < maxSampledKeys {
		m.keys[index] = bytes.Clone(key)
	}
}

// finishInterval returns whether the rate has changed enough to be reported, and a key to split at, or nil. The key
// is the previous interval's median, if it also divides this interval's requests. A single hot key or a sequential
// scan never yields one.
func (m *loadMeter) finishInterval(elapsed time.Duration, splitRate float64) (isChanged bool, splitKey []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	rate, keys, candidate := float64(m.weight)/elapsed.Seconds(), m.keys, m.medianKey
	m.weight, m.sampleCount, m.keys, m.medianKey = 0, 0, nil, nil
	if m.activeCount = min(m.activeCount+1, smoothedIntervalCount); rate == 0 {
		m.activeCount = 0
	}
	if m.rate += (rate - m.rate) / float64(max(m.activeCount, 2)); m.rate < 1 {
		m.rate = 0
	}
	if rate > splitRate && len(keys) >= maxSampledKeys/2 {
		slices.SortFunc(keys, bytes.Compare)
		isBalanced := func(key []byte) bool {
			leftCount, _ := slices.BinarySearchFunc(keys, key, bytes.Compare)
			return min(leftCount, len(keys)-leftCount) >= len(keys)/5
		}
		if candidate != nil && isBalanced(candidate) {
			splitKey, m.rate = candidate, m.rate/2
		} else if m.medianKey = keys[len(keys)/2]; !isBalanced(m.medianKey) {
			m.medianKey = kv.GetNextKey(m.medianKey) // A hot median key may balance the halves from the left one.
		}
	}
	if isChanged = math.Abs(m.rate-m.reportedRate) > m.reportedRate/8; isChanged {
		m.reportedRate = m.rate
	}
	return isChanged, splitKey
}

func (m *loadMeter) getRate() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.rate
}

// measureRanges ends a load interval: it splits large and busy ranges, and marks changed ones for the next heartbeat.
func (s *store) measureRanges() {
	elapsed := s.statistics.finishInterval()
	splitRate := float64(splitLoadPerCPU * runtime.NumCPU())
	for view := range s.replicas.listViews() {
		isLoadChanged, splitKey := view.load.finishInterval(elapsed, splitRate)
		if !view.isReady() {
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
