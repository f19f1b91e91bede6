package store

import (
	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/kv"
)

// sequencedRows latches and reads, for a request on the fast path, the keys that its sequenced inserts derive from their counters.
// The request already holds the latches of its other keys, so a wait for these could deadlock. It is rejected instead.
type sequencedRows struct {
	view    *rangeView
	startTS kv.Timestamp
	guards  []*latchGuard
	err     error // If not nil, a result of GetRowValue is invalid, and the request fails with it.

	guardArray [2]*latchGuard
}

// startEvaluation follows the releaseLatches of any earlier evaluation of the request.
func (r *sequencedRows) startEvaluation(view *rangeView, startTS kv.Timestamp) {
	r.view, r.startTS, r.guards, r.err = view, startTS, r.guardArray[:0], nil
}

// GetRowValue implements batch.RowReader. It has the guarantees of operationsCall.readValues.
func (r *sequencedRows) GetRowValue(key []byte) batch.Value {
	if !kv.ContainsKey(r.view.descriptor, key) { // The client has missed a split inside the prefix.
		r.err = r.view.store.newRangeMismatchError(r.view, r.view.store.replicas.findByKey(key))
		return batch.Value{}
	}
	guard := r.view.latches.tryAcquireLatches([][]byte{key})
	if guard == nil {
		r.err = errKeyContended
		return batch.Value{}
	}
	r.guards = append(r.guards, guard)
	latest, lock, err := r.view.columns.GetLatestValue(key)
	if err != nil {
		r.err = err
	} else if lock != nil || latest.CommitTS > r.startTS || len(latest.Value) > batch.MaxFastSize {
		r.err = errKeyContended
	}
	return batch.Value{Bytes: latest.Value, Found: latest.Found}
}

// releaseLatches is called once the request's command has been applied or has failed.
func (r *sequencedRows) releaseLatches() {
	for _, guard := range r.guards {
		r.view.latches.releaseLatches(guard)
	}
	r.guards = nil
}
