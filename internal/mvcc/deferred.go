package mvcc

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Nothing reads a follower, so it collects effects and applies a window of them at a time, in key order and off the Raft
// event loop. To every other method it is a replica that lags. See journal/deferred-apply.md.
const (
	// maxWindowSize bounds the work for one range that precedes serving as its leader.
	maxWindowSize = 2 << 20
	// A window is applied after one windowInterval if it has minWindowSize bytes, and otherwise after up to maxWindowAge. The
	// goroutine and the Pebble batch of a window cost as much as tens of keys, which is all that a range of a large store gets in one
	// interval. Each interval is shortened by up to a half at random, so that the ranges of a store are not applied together.
	windowInterval         = time.Second
	minWindowSize          = 16 << 10
	maxWindowIntervalCount = 4
	maxWindowAge           = maxWindowIntervalCount * windowInterval
	// The deferred effects of all ranges may use 1/deferredMemoryDivisor of the memory limit.
	deferredMemoryDivisor = 16
	// applierSize is what the goroutine of a range counts toward that share, for its stack and its timer. A replay of 20,000
	// ranges would otherwise start a goroutine for each.
	applierSize = 4 << 10
)

var windowPool syncutil.Pool[effectWindow]

// deferredEffects is the queue between DeferEffects and the goroutine that applies the windows of a range.
type deferredEffects struct {
	mutex  sync.Mutex
	open   *effectWindow // Nil if it would be empty.
	sealed []*effectWindow
	// done is closed when the goroutine has emptied the queue, and is nil while there is no goroutine.
	done, wake chan struct{}
}

// DeferEffects is Apply for a replica that serves no request. The effects are visible after FinishDeferredEffects,
// which every method that depends on them calls, and otherwise within about maxWindowAge.
func (r *Range) DeferEffects(effects [][]byte) error { return r.deferWrites(effects, nil) }

// DeferIngestion is ApplyIngestion for a replica that serves no request, under the rules of DeferEffects. It retains
// encoded.
func (r *Range) DeferIngestion(encoded []byte) error { return r.deferWrites(nil, encoded) }

func (r *Range) deferWrites(effects [][]byte, ingestion []byte) error {
	e, d, size := r.engine, &r.deferred, len(ingestion)
	for _, encoded := range effects {
		size += len(encoded)
	}
	totalSize, limit := e.deferredSize.Add(int64(size)), e.config.MemoryLimit/deferredMemoryDivisor
	d.mutex.Lock()
	if d.done == nil {
		d.done, d.wake = make(chan struct{}), make(chan struct{}, 1)
		totalSize = e.deferredSize.Add(applierSize)
		e.background.Go(r.applyWindows)
	}
	window := d.getOpenWindow()
	if effectSize := size - len(ingestion); len(window.data)+effectSize > cap(window.data) {
		window.data = slices.Grow(window.data, len(window.data)+effectSize) // Growth by append would allocate five times the size.
	}
	for _, encoded := range effects {
		window.data = append(window.data, encoded...)
	}
	isBehind := totalSize > limit || len(d.sealed) > 2
	if window.ingestion = ingestion; ingestion != nil || len(window.data) >= maxWindowSize || totalSize > limit/2 {
		d.sealWindow()
	}
	d.mutex.Unlock()
	if isBehind {
		return r.FinishDeferredEffects()
	}
	return e.db.GetFailure()
}

// FinishDeferredEffects returns once all deferred effects are applied. It must not run concurrently with DeferEffects.
func (r *Range) FinishDeferredEffects() error {
	d, e := &r.deferred, r.engine
	d.mutex.Lock()
	done := d.done
	d.sealWindow()
	d.mutex.Unlock()
	if done == nil {
		return nil
	}
	select {
	case <-done:
		return nil
	case <-e.db.GetFailureSignal():
		return e.db.GetFailure()
	case <-e.lifetime.Done():
		return e.lifetime.Err()
	}
}

// deferCheckpoint queues a checkpoint with state behind the deferred effects, or returns false if there are none.
func (r *Range) deferCheckpoint(state *pb.RangeState) bool {
	d := &r.deferred
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.done == nil {
		return false
	}
	window := d.getOpenWindow()
	window.checkpoint, window.checkpointDone = state.CloneVT(), make(chan struct{})
	r.engine.deferredCheckpoints.Store(window.checkpointDone, nil)
	d.sealWindow()
	return true
}

// awaitDeferredCheckpoints returns once the checkpoints that were deferred before the call are written.
func (e *Engine) awaitDeferredCheckpoints() error {
	var pending []chan struct{}
	for done := range e.deferredCheckpoints.Range {
		pending = append(pending, done.(chan struct{}))
	}
	for _, done := range pending {
		if err := e.db.WaitForWrite(done); err != nil {
			return err
		}
	}
	return nil
}

func (d *deferredEffects) getOpenWindow() *effectWindow {
	if d.open == nil {
		d.open = windowPool.Get()
	}
	return d.open
}

func (d *deferredEffects) sealWindow() {
	if d.open != nil {
		d.sealed, d.open = append(d.sealed, d.open), nil
		syncutil.SendSignal(d.wake)
	}
}

// applyWindows empties the queue. After a failure it leaves the queue as it is, so no later checkpoint is written.
func (r *Range) applyWindows() {
	e := r.engine
	for window := r.awaitWindow(); window != nil; window = r.awaitWindow() {
		err := r.applyWindow(window)
		if err == nil && window.ingestion != nil {
			err = r.applyIngestion(window.ingestion)
		}
		if err == nil && window.checkpoint != nil {
			if err = r.commitCheckpoint(window.checkpoint); err == nil {
				e.deferredCheckpoints.Delete(window.checkpointDone)
				close(window.checkpointDone)
			}
		}
		if err != nil {
			e.db.ReportFailure(err)
			return
		}
		e.deferredSize.Add(-int64(len(window.data) + len(window.ingestion)))
		if cap(window.data) <= min(2*maxWindowSize, 4*len(window.data)) { // deferredSize does not count spare capacity.
			*window = effectWindow{data: window.data[:0]}
			windowPool.Put(window)
		}
	}
}

// awaitWindow removes the oldest window once it is sealed. It returns nil if the queue is empty or the engine closes.
func (r *Range) awaitWindow() (window *effectWindow) {
	d, lifetime := &r.deferred, r.engine.lifetime
	for intervalCount := 0; lifetime.Err() == nil; {
		d.mutex.Lock()
		if intervalCount == maxWindowIntervalCount || intervalCount > 0 && d.open != nil && len(d.open.data) >= minWindowSize {
			d.sealWindow()
		}
		isWaiting, wake := len(d.sealed) == 0 && d.open != nil, d.wake
		if len(d.sealed) > 0 {
			window, d.sealed[0], d.sealed = d.sealed[0], nil, d.sealed[1:]
		} else if !isWaiting {
			r.engine.deferredSize.Add(-applierSize)
			close(d.done)
			d.done = nil
		}
		d.mutex.Unlock()
		if !isWaiting {
			return window
		}
		select {
		case <-time.After(windowInterval - rand.N(windowInterval/2)):
			intervalCount++
		case <-wake:
		case <-lifetime.Done():
		}
	}
	return nil
}
