package event

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The stages of a caller. Those that name a request are the wait for a store's response.
const (
	StageAdmission = "admission" // The client's limit on calls in flight.
	StageOracle    = "oracle"
	StageDirectory = "directory"
	StageRead      = "read"
	StagePrewrite  = "prewrite"
	StageCommit    = "commit"
	StageBatch     = "batch"  // A batch at its home.
	StageStatus    = "status" // The status of a transaction or of a range's leader.
	StageRetry     = "retry"  // The remainder of a call in which a request has failed.
	StagePause     = "pause"  // The caller's own process did not run.
	StageOther     = "other"
)

// The stages of a store.
const (
	StageLatch       = "latch"
	StageLock        = "lock"
	StageEvaluation  = "evaluation" // It includes disk reads, and any wait for the oracle that is not slow.
	StageReplication = "replication"
)

const (
	// MaxStageCount bounds the stages of a call.
	MaxStageCount = 6
	// A Trace counts a wait below its threshold over minWaitDivisor as StageOther.
	minWaitDivisor = 16
)

// Stage is the time that a call has waited for one node in one way.
type Stage struct {
	Name     string
	Node     Node
	Duration time.Duration
}

// Trace is a context that collects the waits of one call. Its owner embeds it in memory that it allocates for the call anyway, and
// never reuses it, because background work may retain the context.
type Trace struct {
	context.Context
	start Instant
	waits atomic.Pointer[traceWaits] // Nil until a wait is long or fails.
}

type traceWaits struct {
	mutex      sync.Mutex
	stages     []Stage
	hasFailed  bool
	failedNode Node // The first that RecordFailure has named.
	isFinished bool // Later waits are calls of their own.
}

type traceKey struct{}

// Start makes t a context with the values and the deadline of parent, for a call that has begun at start.
func (t *Trace) Start(parent context.Context, start Instant) context.Context {
	t.Context, t.start = parent, start
	return t
}

// Value implements context.Context.
func (t *Trace) Value(key any) any {
	if _, isTraceKey := key.(traceKey); isTraceKey {
		return t
	}
	return t.Context.Value(key)
}

// HasTrace reports whether ctx belongs to a Trace.
func HasTrace(ctx context.Context) bool { return ctx.Value(traceKey{}) != nil }

func (t *Trace) lockWaits() *traceWaits {
	if t.waits.Load() == nil {
		t.waits.CompareAndSwap(nil, new(traceWaits))
	}
	waits := t.waits.Load()
	waits.mutex.Lock()
	return waits
}

// addWait returns false if the call has been recorded already.
func (t *Trace) addWait(added Stage) bool {
	waits := t.lockWaits()
	defer waits.mutex.Unlock()
	if waits.isFinished {
		return false
	}
	switch index := slices.IndexFunc(waits.stages, func(s Stage) bool { return s.Name == added.Name && s.Node == added.Node }); {
	case index >= 0:
		waits.stages[index].Duration += added.Duration
	case len(waits.stages) < MaxStageCount:
		waits.stages = append(waits.stages, added)
	default:
		slices.SortFunc(waits.stages, compareStages)
		if shortest := &waits.stages[MaxStageCount-1]; shortest.Duration < added.Duration {
			*shortest = added
		}
	}
	return true
}

func compareStages(a, b Stage) int { return cmp.Compare(b.Duration, a.Duration) }

// IsWaitLong reports whether a wait from start until now can be part of a slow call. A caller may omit RecordWait otherwise.
func (r *Recorder) IsWaitLong(start, now Instant) bool {
	return time.Duration(now-start) >= r.getThreshold()/minWaitDivisor
}

// RecordFailure notes in the Trace of ctx, if any, that the call will retry a request. node is the zero value if it is not at
// fault, as after a redirect.
func RecordFailure(ctx context.Context, node Node) {
	if trace, hasTrace := ctx.Value(traceKey{}).(*Trace); hasTrace {
		waits := trace.lockWaits()
		defer waits.mutex.Unlock()
		if !waits.isFinished {
			waits.hasFailed, waits.failedNode = true, cmp.Or(waits.failedNode, node)
		}
	}
}

// RecordWait adds the wait for node since start to the Trace of ctx. Without a Trace, a slow wait is a slow call.
func (r *Recorder) RecordWait(ctx context.Context, name string, node Node, start Instant) {
	now := r.ReadClock()
	duration := time.Duration(now - start)
	if !r.IsWaitLong(start, now) {
		return
	}
	stage := Stage{name, node, duration - r.pauses.getPausedTime(start, now)}
	if trace, hasTrace := ctx.Value(traceKey{}).(*Trace); hasTrace && trace.addWait(stage) {
		return
	}
	if duration >= r.getThreshold() {
		r.recordSlowCall(name, start, now, []Stage{stage}, Stage{Name: StageOther})
	}
}

// FinishTrace records the call of t if it has been slow.
func (r *Recorder) FinishTrace(t *Trace, call string) {
	now := r.ReadClock()
	if !r.IsSlow(t.start, now) {
		return
	}
	waits := t.lockWaits()
	waits.isFinished = true
	waits.mutex.Unlock()
	remainder := Stage{Name: StageOther}
	if waits.hasFailed {
		remainder = Stage{Name: StageRetry, Node: waits.failedNode}
	}
	r.recordSlowCall(call, t.start, now, waits.stages, remainder)
}

// IsSlow reports whether a call from start until end is slow.
func (r *Recorder) IsSlow(start, end Instant) bool {
	return time.Duration(end-start) >= r.getThreshold()
}

// Step is a stage that lasts until the next one starts.
type Step struct {
	Name  string
	Node  Node
	Start Instant
}

// RecordSteps records a slow call whose last step lasts until now.
func (r *Recorder) RecordSteps(call string, steps []Step, now Instant) {
	stages, end := make([]Stage, len(steps)), now
	for index, step := range slices.Backward(steps) {
		pausedTime := r.pauses.getPausedTime(step.Start, now) - r.pauses.getPausedTime(end, now)
		stages[index], end = Stage{step.Name, step.Node, time.Duration(end-step.Start) - pausedTime}, step.Start
	}
	r.recordSlowCall(call, steps[0].Start, now, stages, Stage{Name: StageOther})
}

// recordSlowCall attributes the time that neither stages nor a pause covers to remainder. Parallel stages can exceed the total.
func (r *Recorder) recordSlowCall(call string, start, now Instant, stages []Stage, remainder Stage) {
	duration := time.Duration(now - start)
	stages = append(stages, Stage{StagePause, r.GetNode(), r.pauses.getPausedTime(start, now)})
	remainder.Duration = duration
	for _, stage := range stages {
		remainder.Duration -= stage.Duration
	}
	stages = append(stages, remainder)
	slices.SortStableFunc(stages, compareStages)
	slow := NewEvent(KindSlowCall, stages[0].Node, stages[0].Name, time.Now(), duration)
	slow.Call = call
	for _, stage := range stages[:min(len(stages), MaxStageCount)] {
		if stage.Duration >= time.Millisecond {
			slow.Stages = append(slow.Stages, &pb.EventStage{
				Name: stage.Name, NodeId: stage.Node.ID, Address: stage.Node.Address, DurationUs: stage.Duration.Microseconds(),
			})
		}
	}
	r.RecordEvent(slow)
}
