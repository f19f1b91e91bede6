package store

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/perkv/perkv/internal/batch"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	maxHotKeyCount     = 10
	maxTrackedKeyCount = 16384
	maxLatencySamples  = 16384
	// summaryInterval is the period over which the reported rates, percentiles and hot keys are computed.
	summaryInterval = 2 * time.Second
)

// statistics measures the store's requests for heartbeats and Prometheus.
type statistics struct {
	reads, commits  requestMeter
	statusLookups   prometheus.Counter
	waits           *waitMetrics
	replicationTime atomic.Int64 // Moving average of the time from a proposal to its application.

	intervalStart, summaryStart time.Time // Owned by finishInterval.
	summary                     atomic.Pointer[pb.StoreStatistics]

	mutex       sync.Mutex
	writeCounts map[string]int // Sampled writes of each key since summaryStart.
}

func newStatistics(registerer prometheus.Registerer) *statistics {
	s := &statistics{intervalStart: time.Now(), summaryStart: time.Now(), writeCounts: make(map[string]int)}
	s.summary.Store(new(pb.StoreStatistics))
	s.statusLookups = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "perkv_store_status_lookups_total", Help: "Requests sent to primaries to settle locks.",
	})
	registerer.MustRegister(s.statusLookups)
	s.waits = newWaitMetrics(registerer)
	s.reads.registerMetrics(registerer, "read")
	s.commits.registerMetrics(registerer, "commit")
	return s
}

func (s *store) registerDiskMetrics() {
	s.metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "perkv_store_available_bytes", Help: "Free space on the file system of the data directory.",
	}, func() float64 { return float64(s.availableBytes.Load()) }), prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "perkv_store_is_disk_full", Help: "1 while the store refuses new writes for lack of space.",
	}, func() float64 {
		if s.isDiskFull.Load() {
			return 1
		}
		return 0
	}))
}

func (s *statistics) recordReplication(duration time.Duration) {
	const maxDuration = 50 * time.Millisecond // An election must not lengthen later waits.
	average := s.replicationTime.Load()
	s.replicationTime.Store(average + (int64(min(duration, maxDuration))-average)/8)
}

// getExpectedLockTime returns a generous estimate of how long a healthy transaction holds a lock: its other
// prewrites, the commit timestamp, and the commits of the primary and of the secondary.
func (s *statistics) getExpectedLockTime() time.Duration {
	return min(max(4*time.Duration(s.replicationTime.Load()), 2*time.Millisecond), 40*time.Millisecond)
}

func (s *statistics) recordWrittenKeys(keys [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range keys[:min(len(keys), 64)] {
		if len(s.writeCounts) < maxTrackedKeyCount || s.writeCounts[string(key)] > 0 {
			s.writeCounts[string(key)]++
		}
	}
}

// finishInterval returns the time since its last call, and renews the summary when that is due.
func (s *statistics) finishInterval() time.Duration {
	now := time.Now()
	elapsed := now.Sub(s.intervalStart)
	s.intervalStart = now
	if summaryTime := now.Sub(s.summaryStart); summaryTime >= summaryInterval {
		s.summaryStart = now
		summary := &pb.StoreStatistics{HotKeys: s.takeHotKeys(summaryTime)}
		summary.ReadsPerSecond, summary.ReadP99Ms = s.reads.takeSummary(summaryTime)
		summary.CommitsPerSecond, summary.CommitP99Ms = s.commits.takeSummary(summaryTime)
		s.summary.Store(summary)
	}
	return elapsed
}

func (s *statistics) takeHotKeys(elapsed time.Duration) (hotKeys []*pb.HotKey) {
	const minSampleCount = 3
	s.mutex.Lock()
	writeCounts := s.writeCounts
	s.writeCounts = make(map[string]int)
	s.mutex.Unlock()
	for key, count := range writeCounts {
		if count >= minSampleCount && !batch.IsSharedHomeKey([]byte(key)) {
			rate := float64(count*sampleInterval) / elapsed.Seconds()
			hotKeys = append(hotKeys, &pb.HotKey{Key: []byte(key), WritesPerSecond: rate})
		}
	}
	slices.SortFunc(hotKeys, func(a, b *pb.HotKey) int { return cmp.Compare(b.WritesPerSecond, a.WritesPerSecond) })
	return hotKeys[:min(len(hotKeys), maxHotKeyCount)]
}

// requestMeter counts one kind of request and times a sample of them.
type requestMeter struct {
	count           atomic.Uint64
	summarizedCount uint64
	histogram       prometheus.Histogram

	mutex     sync.Mutex
	latencies []time.Duration
}

// requestSample times one request. Its zero value belongs to a request that is not sampled.
type requestSample struct {
	meter     *requestMeter
	startTime time.Time
}

func (m *requestMeter) registerMetrics(registerer prometheus.Registerer, kind string) {
	labels := prometheus.Labels{"kind": kind}
	m.histogram = prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "perkv_store_request_duration_seconds", Help: "Service time of a sample of the requests.",
		ConstLabels: labels, Buckets: prometheus.ExponentialBuckets(100e-6, 2, 16),
	})
	registerer.MustRegister(m.histogram, prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "perkv_store_requests_total", Help: "Requests served as a range leader.", ConstLabels: labels,
	}, func() float64 { return float64(m.count.Load()) }))
}

func (m *requestMeter) startSample() requestSample {
	m.count.Add(1)
	if !isSampled() {
		return requestSample{}
	}
	return requestSample{meter: m, startTime: time.Now()}
}

func (s requestSample) finishSample() {
	if s.meter == nil {
		return
	}
	latency := time.Since(s.startTime)
	s.meter.histogram.Observe(latency.Seconds())
	s.meter.mutex.Lock()
	defer s.meter.mutex.Unlock()
	if len(s.meter.latencies) < maxLatencySamples {
		s.meter.latencies = append(s.meter.latencies, latency)
	}
}

func (m *requestMeter) takeSummary(elapsed time.Duration) (requestsPerSecond, p99Milliseconds float64) {
	count := m.count.Load()
	requestsPerSecond = float64(count-m.summarizedCount) / elapsed.Seconds()
	m.summarizedCount = count
	m.mutex.Lock()
	latencies := m.latencies
	m.latencies = nil
	m.mutex.Unlock()
	if len(latencies) == 0 {
		return requestsPerSecond, 0
	}
	slices.Sort(latencies)
	return requestsPerSecond, latencies[len(latencies)*99/100].Seconds() * 1000
}
