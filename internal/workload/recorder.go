package workload

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/syncutil"
)

type operationKind int

const (
	operationRead operationKind = iota
	operationTransfer
	operationMerchantTransfer // A transfer to the busiest merchant, which also counts as an operationTransfer.
	operationKindCount
)

func (k operationKind) String() string {
	if k == operationRead {
		return "read"
	}
	return "transfer"
}

const maxLatency = time.Hour

// tally accumulates operations.
type tally struct {
	latencies     [operationKindCount]*hdrhistogram.Histogram // In microseconds.
	successCounts [operationKindCount]int64
	errorCount    int64
}

func newTally(significantDigitCount int) *tally {
	t := &tally{}
	for kind := range t.latencies {
		t.latencies[kind] = hdrhistogram.New(1, maxLatency.Microseconds(), significantDigitCount)
	}
	return t
}

func newRunTally() *tally    { return newTally(3) }
func newSecondTally() *tally { return newTally(2) }

func (t *tally) recordLatency(kind operationKind, latency time.Duration) {
	// RecordValue fails only for a value outside the histogram's bounds.
	_ = t.latencies[kind].RecordValue(min(max(latency, 0), maxLatency).Microseconds())
	if kind == operationMerchantTransfer {
		t.recordLatency(operationTransfer, latency)
	}
}

func (t *tally) recordOutcome(kind operationKind, isSuccess bool) {
	if isSuccess {
		t.successCounts[min(kind, operationTransfer)]++
	} else {
		t.errorCount++
	}
}

func (t *tally) addTally(other *tally) {
	for kind, histogram := range other.latencies {
		t.latencies[kind].Merge(histogram)
		t.successCounts[kind] += other.successCounts[kind]
	}
	t.errorCount += other.errorCount
}

func (t *tally) resetCounts() {
	for _, histogram := range t.latencies {
		histogram.Reset()
	}
	*t = tally{latencies: t.latencies}
}

func (t *tally) getPercentileMS(kind operationKind, percentile float64) float64 {
	return float64(t.latencies[kind].ValueAtPercentile(percentile)) / 1000
}

type recorderShard struct {
	mutex sync.Mutex
	// run has the latencies of the operations that arrived in the measured interval, and the outcomes of those that
	// ended in it. An overloaded open loop therefore shows both its queueing delay and its real throughput.
	run    *tally
	second *tally   // The operations that ended since the last sample.
	_      [40]byte // Fills the cache line.
}

// recorder measures a run. All times are offsets from startTime.
type recorder struct {
	startTime                time.Time
	measureStart, measureEnd time.Duration
	shards                   []recorderShard

	lastCommitTime, longestCommitGap atomic.Int64
}

func newRecorder(warmup, duration time.Duration) *recorder {
	r := &recorder{measureStart: warmup, measureEnd: warmup + duration}
	r.shards = make([]recorderShard, min(2*runtime.GOMAXPROCS(0), syncutil.ShardCount))
	for index := range r.shards {
		r.shards[index].run, r.shards[index].second = newRunTally(), newSecondTally()
	}
	r.lastCommitTime.Store(int64(warmup))
	return r
}

func (r *recorder) getElapsed() time.Duration { return time.Since(r.startTime) }

func (r *recorder) recordOperation(kind operationKind, arrival, now, latency time.Duration, isSuccess bool) {
	shard := &r.shards[syncutil.GetShardIndex()%len(r.shards)]
	shard.mutex.Lock()
	if arrival >= r.measureStart {
		shard.run.recordLatency(kind, latency)
	}
	if now >= r.measureStart && now < r.measureEnd {
		shard.run.recordOutcome(kind, isSuccess)
	}
	shard.second.recordLatency(kind, latency)
	shard.second.recordOutcome(kind, isSuccess)
	shard.mutex.Unlock()
	if isSuccess && kind != operationRead {
		r.recordCommitTime(min(now, r.measureEnd))
	}
}

func (r *recorder) recordCommitTime(now time.Duration) {
	previousTime := raiseAtomic(&r.lastCommitTime, int64(now))
	raiseAtomic(&r.longestCommitGap, int64(now)-previousTime)
}

// raiseAtomic sets target to at least value and returns its previous content.
func raiseAtomic(target *atomic.Int64, value int64) int64 {
	for {
		if previous := target.Load(); previous >= value || target.CompareAndSwap(previous, value) {
			return previous
		}
	}
}

// Sample describes the operations that ended in one second.
type Sample struct {
	Second        int     `json:"second"` // End of the second, from the start of the measurement; at most 0 in warm-up.
	TransferCount int64   `json:"transfer_count"`
	ReadCount     int64   `json:"read_count"`
	ErrorCount    int64   `json:"error_count"`
	TransferP99MS float64 `json:"transfer_p99_ms"`
	TransferMaxMS float64 `json:"transfer_max_ms"`
	ReadP99MS     float64 `json:"read_p99_ms"`
	ReadMaxMS     float64 `json:"read_max_ms"`
}

// sampleTimeline returns a sample for each whole second of the measured interval.
func (r *recorder) sampleTimeline(ctx context.Context, onSample func(Sample)) (timeline []Sample) {
	total, spare := newSecondTally(), newSecondTally()
	for second := -int(r.measureStart / time.Second); ; second++ {
		sampleTime := r.measureStart + time.Duration(second)*time.Second
		if sampleTime == 0 {
			continue
		}
		if sampleTime > r.measureEnd || retry.Sleep(ctx, sampleTime-r.getElapsed()) != nil {
			return timeline
		}
		total.resetCounts()
		for index := range r.shards {
			shard := &r.shards[index]
			shard.mutex.Lock()
			shard.second, spare = spare, shard.second
			shard.mutex.Unlock()
			total.addTally(spare)
			spare.resetCounts()
		}
		sample := Sample{
			Second: second, ErrorCount: total.errorCount,
			TransferCount: total.successCounts[operationTransfer], ReadCount: total.successCounts[operationRead],
			TransferP99MS: total.getPercentileMS(operationTransfer, 99),
			TransferMaxMS: total.getPercentileMS(operationTransfer, 100),
			ReadP99MS:     total.getPercentileMS(operationRead, 99), ReadMaxMS: total.getPercentileMS(operationRead, 100),
		}
		if second > 0 {
			timeline = append(timeline, sample)
		}
		if onSample != nil {
			onSample(sample)
		}
	}
}

// finishRun returns the total of the shards, after every worker has stopped.
func (r *recorder) finishRun() *tally {
	r.recordCommitTime(r.measureEnd)
	total := newRunTally()
	for index := range r.shards {
		total.addTally(r.shards[index].run)
	}
	return total
}
