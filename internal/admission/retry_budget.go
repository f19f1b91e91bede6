package admission

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

const (
	// A scope has initialTokenCount at its first failure, and can save maxTokenCount.
	initialTokenCount, maxTokenCount = 8, 64
	// successTokenCount is what a successful retry pays. A backlog thus doubles its retries with each round trip once they succeed,
	// and a budget empties if under half of them do.
	successTokenCount = 2
	// An empty budget permits a probe every minProbeInterval. Each failed attempt doubles that for an overloaded scope, up to
	// maxProbeInterval, which also applies while an attempt has no result yet.
	minProbeInterval = 25 * time.Millisecond
	maxProbeInterval = 400 * time.Millisecond
)

// RetryScope is the store, range or key that has failed a request. Key alone names a contended key. With RangeID, it names a key
// whose calls fail for another reason while that range has a leader.
type RetryScope struct {
	StoreID kv.NodeID
	RangeID kv.RangeID
	Key     string
	IsRead  bool // A store may reject only writes.
}

// isOverloadScope is false for a range, which mostly fails while it has no leader.
func (s RetryScope) isOverloadScope() bool { return s.RangeID == 0 }

// retryBudgetTable holds a token bucket for each scope with failing calls. Each retry takes a token, and only successes add
// tokens, so the retries of any number of clients are proportional to their successes, apart from the probes. Only a failure consumes
// a token: a call that ends or waits elsewhere gives it back, or an idle scope's budget could stay empty. The zero value is ready,
// and it is safe for concurrent use.
type retryBudgetTable struct {
	overloadWaiterCount atomic.Int64 // Of all budgets with isOverloadScope.
	// rangeWaiterCounts has the waiters of the budgets of whole ranges, by a hash of the range id.
	rangeWaiterCounts [1024]atomic.Int32

	mutex   sync.Mutex
	budgets map[RetryScope]*retryBudget
}

// retryBudget exists while referenceCount is positive. retryBudgetTable.mutex guards it.
type retryBudget struct {
	scope          RetryScope
	referenceCount int // The retryAccounts that use it.
	tokenCount     int // It is 0 while there are waiters.
	pendingCount   int // The retries that have taken a token or a probe, and have no result.
	probeInterval  time.Duration
	grantTime      time.Time
	waiters        list.List // Of chan struct{}, oldest first.
	probeTimer     *time.Timer
}

// retryAccount is the use of the budgets by one call, which must close it.
type retryAccount struct {
	table     *retryBudgetTable
	budget    *retryBudget
	isPending bool // The call is in budget.pendingCount.
}

// hasWaiters reports whether calls wait for the budget of scope.
func (b *retryBudgetTable) hasWaiters(scope RetryScope) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	budget := b.budgets[scope]
	return budget != nil && budget.waiters.Len() > 0
}

func (b *retryBudgetTable) getRangeWaiterCount(rangeID kv.RangeID) *atomic.Int32 {
	return &b.rangeWaiterCounts[rangeID%kv.RangeID(len(b.rangeWaiterCounts))]
}

// RecordRangeSuccess lets any request that the range with rangeID has served pay for the retries that have found no leader there. The
// retries that hold its tokens may be waiting for a lock by now. Without waiters, it costs one atomic load.
func (l *Limiter) RecordRangeSuccess(rangeID kv.RangeID) {
	b := &l.retryBudgets
	if b.getRangeWaiterCount(rangeID).Load() == 0 {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if budget := b.budgets[RetryScope{RangeID: rangeID}]; budget != nil {
		budget.tokenCount = min(budget.tokenCount+successTokenCount, maxTokenCount)
		b.grantRetries(budget)
	}
}

// selectBudget ends the call's previous attempt, if any, which has failed. It selects the budget of the next one.
func (a *retryAccount) selectBudget(scope RetryScope) {
	b := a.table
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if a.budget != nil && a.budget.scope == scope {
		a.finishRetry(false)
		return
	}
	a.releaseBudget(true) // The previous scope has not failed the attempt.
	if b.budgets == nil {
		b.budgets = map[RetryScope]*retryBudget{}
	}
	if a.budget = b.budgets[scope]; a.budget == nil {
		a.budget = &retryBudget{scope: scope, tokenCount: initialTokenCount, probeInterval: minProbeInterval}
		b.budgets[scope] = a.budget
	}
	a.budget.referenceCount++
}

// waitForToken follows selectBudget. It returns true once the call may retry or ctx has ended, and false at once if maxWaiterCount
// calls wait already. It calls onWait before it blocks.
func (a *retryAccount) waitForToken(ctx context.Context, maxWaiterCount int, onWait func()) bool {
	b, budget := a.table, a.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if budget.waiters.Len() >= maxWaiterCount {
		return false
	}
	granted := make(chan struct{})
	waiter := budget.waiters.PushBack(granted)
	if b.grantRetries(budget); !isClosed(granted) {
		b.mutex.Unlock()
		if budget.scope.isOverloadScope() {
			b.overloadWaiterCount.Add(1)
			defer b.overloadWaiterCount.Add(-1)
		} else if budget.scope.Key == "" {
			b.getRangeWaiterCount(budget.scope.RangeID).Add(1)
			defer b.getRangeWaiterCount(budget.scope.RangeID).Add(-1)
		}
		onWait()
		select {
		case <-granted:
		case <-ctx.Done():
		}
		b.mutex.Lock()
	}
	a.isPending = isClosed(granted)
	budget.waiters.Remove(waiter) // It has no effect after a grant.
	return true
}

// returnToken reports whether the call had a token, which it has not used. The call keeps its budget.
func (a *retryAccount) returnToken() (hadToken bool) {
	if !a.isPending {
		return false
	}
	a.table.mutex.Lock()
	defer a.table.mutex.Unlock()
	a.budget.pendingCount--
	a.budget.tokenCount, a.isPending = min(a.budget.tokenCount+1, maxTokenCount), false
	a.table.grantRetries(a.budget)
	return true
}

// passToken follows an attempt that the end of its context has cut short. The token goes to the newest waiter, because the oldest ones
// are about to end too if callers cancel after a fixed time, and no deadline shows that.
func (a *retryAccount) passToken() {
	a.table.mutex.Lock()
	defer a.table.mutex.Unlock()
	if newest := a.budget.waiters.Back(); a.isPending && newest != nil {
		a.isPending = false
		close(a.budget.waiters.Remove(newest).(chan struct{}))
	}
}

// close ends the call. hasSucceeded means that the scope has served its last retry.
func (a *retryAccount) close(hasSucceeded bool) {
	a.table.mutex.Lock()
	defer a.table.mutex.Unlock()
	a.releaseBudget(hasSucceeded)
}

func (a *retryAccount) finishRetry(hasSucceeded bool) {
	budget := a.budget
	if hasSucceeded {
		budget.tokenCount, budget.probeInterval = min(budget.tokenCount+successTokenCount, maxTokenCount), minProbeInterval
	} else if a.isPending && budget.tokenCount == 0 && budget.scope.isOverloadScope() {
		budget.probeInterval = min(2*budget.probeInterval, maxProbeInterval)
	}
	if a.isPending {
		budget.pendingCount--
	}
	a.isPending = false
	a.table.grantRetries(budget)
}

func (a *retryAccount) releaseBudget(hasSucceeded bool) {
	if a.budget == nil {
		return
	}
	a.finishRetry(hasSucceeded)
	if a.budget.referenceCount--; a.budget.referenceCount == 0 {
		delete(a.table.budgets, a.budget.scope)
	}
	a.budget = nil
}

// grantRetries starts the waiters for which budget has a token or a probe, and schedules the next probe. It requires b.mutex.
func (b *retryBudgetTable) grantRetries(budget *retryBudget) {
	for budget.waiters.Len() > 0 {
		interval := budget.probeInterval
		if budget.pendingCount > 0 {
			interval = maxProbeInterval
		}
		if budget.tokenCount > 0 {
			budget.tokenCount--
		} else if delay := interval - time.Since(budget.grantTime); delay > 0 {
			b.scheduleProbe(budget, delay)
			return
		}
		budget.pendingCount++
		budget.grantTime = time.Now()
		close(budget.waiters.Remove(budget.waiters.Front()).(chan struct{}))
	}
	if budget.probeTimer != nil {
		budget.probeTimer.Stop()
	}
}

func (b *retryBudgetTable) scheduleProbe(budget *retryBudget, delay time.Duration) {
	if budget.probeTimer != nil {
		budget.probeTimer.Reset(delay)
		return
	}
	budget.probeTimer = time.AfterFunc(delay, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.grantRetries(budget)
	})
}

func isClosed(channel chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
