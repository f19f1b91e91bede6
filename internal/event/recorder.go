package event

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// DefaultThreshold is the duration from which a call is slow, on a network without latency.
	DefaultThreshold = 100 * time.Millisecond
	// thresholdRoundTripCount round trips of the network are added to the threshold.
	thresholdRoundTripCount = 8

	// MaxReportEventCount bounds the events of a report, beside its overflow events.
	MaxReportEventCount = 32

	// flushDelay is the time for which a Recorder merges events before it logs them.
	flushDelay = 500 * time.Millisecond
	// The log takes bursts of logBurstLineCount lines, and then one line in each logInterval.
	logBurstLineCount = 20
	logInterval       = 2 * time.Second
)

// Config describes the process of a Recorder. Its zero value is a client without a log.
type Config struct {
	Node      Node
	Logger    *slog.Logger
	Threshold time.Duration // Zero selects DefaultThreshold.
}

// Instant is a reading of the monotonic clock of a Recorder.
type Instant time.Duration

// Recorder collects the events of one process. It is safe for concurrent use.
type Recorder struct {
	epoch           time.Time
	config          atomic.Pointer[Config]
	threshold       atomic.Int64 // Config.Threshold plus the allowance for lowestRoundTrip.
	pauses          pauseDetector
	logLimiter      *rate.Limiter
	omittedLogCount int // Only flushEvents uses it.
	goroutines      sync.WaitGroup
	closed          chan struct{}

	mutex           sync.Mutex
	lowestRoundTrip time.Duration
	unlogged        []*pb.Event
	unreported      []*pb.Event
	isFlushing      bool // The goroutine of flushEvents is running.
	isClosed        bool
}

// NewRecorder returns a Recorder for config. It has no goroutine while nothing is slow.
func NewRecorder(config Config) *Recorder {
	r := &Recorder{epoch: time.Now(), logLimiter: rate.NewLimiter(rate.Every(logInterval), logBurstLineCount), closed: make(chan struct{})}
	r.SetConfig(config)
	return r
}

// SetConfig replaces the configuration.
func (r *Recorder) SetConfig(config Config) {
	config.Threshold = cmp.Or(config.Threshold, DefaultThreshold)
	r.config.Store(&config)
	r.RecordRoundTrip(0)
}

// GetNode returns Config.Node.
func (r *Recorder) GetNode() Node { return r.config.Load().Node }

// RecordRoundTrip adapts the threshold to the lowest round trip so far, so that a distant process does not find every call slow.
// A roundTrip of 0 is unknown.
func (r *Recorder) RecordRoundTrip(roundTrip time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if roundTrip > 0 && (r.lowestRoundTrip == 0 || roundTrip < r.lowestRoundTrip) {
		r.lowestRoundTrip = roundTrip
	}
	r.threshold.Store(int64(r.config.Load().Threshold + thresholdRoundTripCount*r.lowestRoundTrip))
}

func (r *Recorder) getThreshold() time.Duration { return time.Duration(r.threshold.Load()) }

// ReadClock returns the current Instant.
func (r *Recorder) ReadClock() Instant { return Instant(time.Since(r.epoch)) }

// RecordDiskDelay records a disk stall if an operation, which may still be pending, has taken delay until now.
func (r *Recorder) RecordDiskDelay(cause string, delay time.Duration) {
	if threshold := r.config.Load().Threshold; delay >= threshold {
		now := r.ReadClock()
		if delay-r.pauses.getPausedTime(now-Instant(delay), now) >= threshold {
			r.RecordEvent(NewState(KindDiskStall, r.GetNode(), cause, time.Now(), delay))
		}
	}
}

// RecordEvent takes ownership of added.
func (r *Recorder) RecordEvent(added *pb.Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unlogged = AddEvent(r.unlogged, added, MaxReportEventCount)
	if !r.isFlushing && !r.isClosed {
		r.isFlushing = true
		r.goroutines.Go(r.flushEvents)
	}
}

// flushEvents logs the events and queues them for a report, until none is left.
func (r *Recorder) flushEvents() {
	for {
		select {
		case <-time.After(flushDelay):
		case <-r.closed:
		}
		r.mutex.Lock()
		events := r.unlogged
		r.unlogged, r.isFlushing = nil, len(events) > 0
		for _, flushed := range events {
			r.unreported = AddEvent(r.unreported, flushed.CloneVT(), MaxReportEventCount)
		}
		r.mutex.Unlock()
		if len(events) == 0 {
			return
		}
		r.logEvents(events)
	}
}

func (r *Recorder) logEvents(events []*pb.Event) {
	logger := r.config.Load().Logger
	if logger == nil {
		return
	}
	slices.SortFunc(events, CompareImportance)
	for _, e := range events {
		if !r.logLimiter.Allow() {
			r.omittedLogCount++
			continue
		}
		attributes := []any{
			"kind", e.Kind, "node", Node{e.NodeId, e.Address}.String(), "cause", e.Cause, "start_time", time.UnixMilli(e.StartTimeMs),
			"duration", GetDuration(e.DurationUs), "count", max(e.Count, 1),
		}
		if e.Kind == KindSlowCall {
			attributes = append(attributes, "call", e.Call, "stages", DescribeStages(e.Stages))
		}
		if e.Source != "" {
			attributes = append(attributes, "source", e.Source)
		}
		if r.omittedLogCount > 0 {
			attributes, r.omittedLogCount = append(attributes, "omitted_line_count", r.omittedLogCount), 0
		}
		logger.Warn("latency event", attributes...)
	}
}

// TakeReport returns the events since its previous call, or nil if there are none.
func (r *Recorder) TakeReport() *pb.EventReport {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.unreported) == 0 {
		return nil
	}
	report := &pb.EventReport{SendTimeMs: time.Now().UnixMilli(), Events: r.unreported}
	r.unreported = nil
	return report
}

// RestoreReport queues the events of report again after its delivery has failed. report may be nil.
func (r *Recorder) RestoreReport(report *pb.EventReport) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, restored := range report.GetEvents() {
		r.unreported = AddEvent(r.unreported, restored.CloneVT(), MaxReportEventCount)
	}
}

// Close logs the pending events, queues them for TakeReport, and waits for the goroutines. It may be called again.
func (r *Recorder) Close() {
	r.mutex.Lock()
	if !r.isClosed {
		r.isClosed = true
		close(r.closed)
	}
	r.mutex.Unlock()
	r.goroutines.Wait()
}
