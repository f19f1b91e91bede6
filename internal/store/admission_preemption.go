package store

import (
	"context"
	"sync"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
)

// A paced transaction holds its locks for a long time, so a writer of normal priority rolls it back instead of waiting.
// The rollback is decided at the primary, as that of an expired transaction is. Safety therefore does not depend on the
// table: a writer waits for a transaction that the table has lost, as after a change of leader.

// preemptibleGenerationSize is the number of later transactions after which the table may forget one.
const preemptibleGenerationSize = 16384

// preemptibleTable holds the start timestamps of the low-priority transactions that have sent prewrites to this store.
// Its zero value is ready.
type preemptibleTable struct {
	mutex             sync.RWMutex
	current, previous map[kv.Timestamp]bool
}

func (t *preemptibleTable) addTransaction(startTS kv.Timestamp) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current == nil || len(t.current) == preemptibleGenerationSize {
		t.current, t.previous = map[kv.Timestamp]bool{}, t.current
	}
	t.current[startTS] = true
}

func (t *preemptibleTable) hasTransaction(startTS kv.Timestamp) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.current[startTS] || t.previous[startTS]
}

// preemptLock reports whether it has removed lock, and the other locks of its transaction on keys, for the writer of ctx.
func (v *rangeView) preemptLock(ctx context.Context, lock *mvcc.Lock, keys [][]byte) bool {
	if !v.store.preemptible.hasTransaction(lock.StartTS) || admission.IsLowPriority(ctx) {
		return false
	}
	_, err := v.store.settleLocks(v.listTransactionLocks(lock, keys), statusQuery{isForced: true})
	return err == nil
}
