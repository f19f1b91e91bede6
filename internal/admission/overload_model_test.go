package admission

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
)

// The model runs the clients' Limiter and RetryGate, and the stores' sheddingLimits, in virtual time. A store is one processor with a
// service time for each request. It also pays for rejections, and serves the requests of calls that have timed out.
const (
	modelRejectionCost  = 4 // A rejection costs this fraction of a request.
	modelAttemptTimeout = 2 * time.Second
	modelTick           = 5 * time.Millisecond
)

type modelConfig struct {
	storeCount, clientCount int
	capacity                float64       // Calls per second of all stores. A call has two requests.
	latency                 time.Duration // Of a request in an idle store.
	timeout                 time.Duration // Of a call.
	hasNoDeadlines          bool          // A caller cancels its call after timeout instead.
}

type modelStore struct {
	mutex                      sync.Mutex
	idleTime                   time.Time
	limits                     sheddingLimits
	pendingCount               int
	admittedCount, servedCount int
	isPaused                   bool
	rejectsEverything          atomic.Bool
}

// modelStatistics describes the calls that have ended in one phase.
type modelStatistics struct {
	duration                   time.Duration
	attemptCount, failureCount int
	latencies                  []time.Duration // Of the commits.
}

func (s modelStatistics) getGoodput() float64 {
	return float64(len(s.latencies)) / s.duration.Seconds()
}

func (s modelStatistics) getAttemptsPerCommit() float64 {
	return float64(s.attemptCount) / float64(max(len(s.latencies), 1))
}

func (s modelStatistics) getP99() time.Duration {
	if slices.Sort(s.latencies); len(s.latencies) == 0 {
		return 0
	}
	return s.latencies[len(s.latencies)*99/100]
}

type overloadModel struct {
	modelConfig
	ctx          context.Context
	stores       []*modelStore
	limiters     []*Limiter
	markCount    atomic.Int64
	isOracleDown atomic.Bool
	goroutines   sync.WaitGroup

	mutex      sync.Mutex
	statistics modelStatistics
}

// runModel calls test with a running model, and then ends its calls.
func runModel(ctx context.Context, config modelConfig, test func(*overloadModel)) {
	ctx, cancel := context.WithCancel(ctx)
	m := &overloadModel{modelConfig: config, ctx: ctx}
	for range config.storeCount {
		store := &modelStore{limits: sheddingLimits{admittedShare: 1}}
		m.stores = append(m.stores, store)
		m.goroutines.Go(func() { m.runShedder(store) })
	}
	for range config.clientCount {
		l := NewLimiter(Signals{
			GetCongestionCount: m.markCount.Load, GetStoreCount: func() int { return config.storeCount },
			GetRoundTrip: func() time.Duration { return config.latency / 8 }, CheckOracle: m.checkOracle,
		})
		l.rejectionDelay.countGoroutines = func() int { return 0 }
		defer l.Close()
		m.limiters = append(m.limiters, l)
	}
	defer m.goroutines.Wait()
	defer cancel()
	test(m)
}

func (m *overloadModel) checkOracle() error {
	if m.isOracleDown.Load() {
		return errors.New("the oracle is paused")
	}
	return nil
}

func (m *overloadModel) runShedder(store *modelStore) {
	for retry.Sleep(m.ctx, controlInterval) == nil {
		store.mutex.Lock()
		if !store.isPaused {
			store.limits.updateLimits(requestSample{
				duration: controlInterval, runQueueDelay: max(time.Until(store.idleTime), 0), pendingCount: float64(store.pendingCount),
				admittedCount: float64(store.admittedCount), finishedCount: float64(store.servedCount),
			})
			store.admittedCount, store.servedCount = 0, 0
			if store.limits.isCongested {
				m.markCount.Add(1)
			}
		}
		store.mutex.Unlock()
	}
}

// sendRequest returns the failure of one request, or isServed.
func (m *overloadModel) sendRequest(ctx context.Context, store *modelStore, isFirstStep bool) (_ Failure, isServed bool) {
	serviceTime := time.Duration(float64(m.storeCount) * float64(time.Second) / m.capacity / 2)
	store.mutex.Lock()
	isFull := store.limits.pendingLimit > 0 && float64(store.pendingCount) > store.limits.pendingLimit
	isRejected := isFirstStep && (store.rejectsEverything.Load() || isFull || rand.Float64() >= store.limits.admittedShare)
	if time.Until(store.idleTime) < 0 {
		store.idleTime = time.Now()
	}
	if isRejected {
		store.idleTime = store.idleTime.Add(serviceTime / modelRejectionCost)
		store.mutex.Unlock()
		time.Sleep(m.latency / 8)
		return FailureRejection, false
	}
	store.idleTime = store.idleTime.Add(serviceTime)
	store.pendingCount, store.admittedCount = store.pendingCount+1, store.admittedCount+1
	delay := (time.Until(store.idleTime) + m.latency).Truncate(time.Millisecond) // Timers that expire together cost less.
	store.mutex.Unlock()
	time.AfterFunc(delay, func() {
		store.mutex.Lock()
		defer store.mutex.Unlock()
		store.pendingCount, store.servedCount = store.pendingCount-1, store.servedCount+1
	})
	return FailureDelay, retry.Sleep(ctx, min(delay, modelAttemptTimeout)) == nil && delay <= modelAttemptTimeout
}

func (m *overloadModel) executeCall(ctx context.Context, l *Limiter) bool {
	gate, backoff := l.NewRetryGate(), retry.Backoff{Initial: 2 * time.Millisecond, Maximum: 100 * time.Millisecond}
	defer gate.Close(ctx)
	firstIndex, secondIndex := rand.N(m.storeCount), rand.N(m.storeCount)
	scope := RetryScope{StoreID: kv.NodeID(1 + firstIndex)}
	for isAdmitted := gate.AdmitFirstAttempt(ctx, scope); isAdmitted && ctx.Err() == nil; {
		if m.isOracleDown.Load() {
			_ = retry.Sleep(ctx, controlInterval)
			continue
		}
		m.mutex.Lock()
		m.statistics.attemptCount++
		m.mutex.Unlock()
		failure, isServed := m.sendRequest(ctx, m.stores[firstIndex], true)
		if isServed {
			if failure, isServed = m.sendRequest(ctx, m.stores[secondIndex], false); isServed {
				return true
			}
		}
		isAdmitted = gate.AdmitRetry(ctx, Retry{Failure: failure, Scope: scope, Delay: backoff.DrawDelay()})
	}
	return false
}

func (m *overloadModel) newCallContext() (context.Context, context.CancelFunc) {
	if !m.hasNoDeadlines {
		return context.WithTimeout(m.ctx, m.timeout)
	}
	ctx, cancel := context.WithCancel(m.ctx)
	time.AfterFunc(m.timeout, cancel)
	return ctx, cancel
}

func (m *overloadModel) runCall(l *Limiter) {
	startTime := time.Now()
	ctx, cancel := m.newCallContext()
	defer cancel()
	isCommitted := false
	if l.AdmitCall(ctx) == nil {
		if isCommitted = m.executeCall(ctx, l); !isCommitted {
			l.RecordFailure()
			l.RecordCancellation(ctx)
		}
		l.FinishCall()
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if isCommitted {
		m.statistics.latencies = append(m.statistics.latencies, time.Since(startTime))
	} else {
		m.statistics.failureCount++
	}
}

// offerLoad starts calls at loadFactor times the capacity, each in a random client.
func (m *overloadModel) offerLoad(loadFactor float64, duration time.Duration) modelStatistics {
	for range duration / modelTick {
		for range int(loadFactor*m.capacity*modelTick.Seconds() + rand.Float64()) {
			m.goroutines.Go(func() { m.runCall(m.limiters[rand.N(m.clientCount)]) })
		}
		time.Sleep(modelTick)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	statistics := m.statistics
	m.statistics, statistics.duration = modelStatistics{}, duration
	return statistics
}

// pauseStores stops the stores, and the oracle if includesOracle, while the load continues.
func (m *overloadModel) pauseStores(loadFactor float64, duration time.Duration, includesOracle bool) modelStatistics {
	setPaused := func(isPaused bool) {
		m.isOracleDown.Store(isPaused && includesOracle)
		for _, store := range m.stores {
			store.mutex.Lock()
			if store.isPaused = isPaused; isPaused {
				store.idleTime = time.Now().Add(duration + max(time.Until(store.idleTime), 0))
			}
			store.mutex.Unlock()
		}
	}
	setPaused(true)
	defer setPaused(false)
	return m.offerLoad(loadFactor, duration)
}
