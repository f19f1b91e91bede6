package store

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A bulk load commits rows without locks. In their place, the leader excludes every other request of the range:
//
//  1. It suspends requests. Those that are running find that their view has changed, and start again.
//  2. It replicates a barrier, which raises the range version. Every write that was evaluated earlier is then either
//     applied or certain to be rejected, and a quorum has confirmed the leadership.
//  3. It fetches a start and a commit timestamp, and evaluates the rows.
//  4. It replicates the resulting tables in the barrier's term, and resumes requests once it has applied them.
//
// A read at or above the commit timestamp therefore starts after step 1. It waits for step 4, or goes to a later
// leader, which serves only after the tables are applied or can no longer commit. So no snapshot changes.

// minServingTime is added to one commit's time to give the minimum time between two ingestions into a range, so that
// concurrent loads cannot starve its other requests.
const minServingTime = 2 * time.Millisecond

// maxLoadQueueTime bounds the wait for the other loads of a range. A caller may have a long deadline, or have been cancelled, so an unbounded
// queue would go on loading abandoned rows long after an overload.
const maxLoadQueueTime = 3 * time.Second

// rowLoad is the progress of one request.
type rowLoad struct {
	request *pb.LoadRowsRequest
	rows    []byte // Those that are not loaded yet.
	lastKey []byte
	lock    *mvcc.Lock // Set with errLockFound.
}

func (s *store) serveLoadRows(ctx context.Context, request *pb.LoadRowsRequest, _ *pb.Empty) error {
	summary, err := kv.ValidateRowBlock(request.Rows)
	if err != nil {
		return err
	}
	s.budget.requestSize.Add(int64(len(request.Rows)))
	defer s.budget.requestSize.Add(-int64(len(request.Rows)))
	s.writePauses.delayLoad(summary.FirstKey, summary.LastKey)
	load := rowLoad{request: request, rows: request.Rows, lastKey: summary.LastKey}
	for len(load.rows) > 0 {
		firstKey, _, _ := kv.CutRow(load.rows)
		view, err := s.findLeader(ctx, firstKey, load.lastKey)
		if err != nil {
			return err
		}
		err = view.loadNextPart(ctx, &load)
		if errors.Is(err, errLockFound) {
			// The load holds no lock, so it may wait for a transaction of any age.
			err = view.settleLockForWrite(ctx, load.lock, load.listLockedKeys(view), math.MaxUint64,
				time.Now().Add(defaultPrewriteWait))
		}
		if err != nil && !errors.Is(err, errViewChanged) {
			return err
		}
	}
	return nil
}

// loadNextPart waits for the loads that have arrived earlier, and then loads a prefix of load.rows.
func (r *replica) loadNextPart(ctx context.Context, load *rowLoad) error {
	s := r.store
	queueContext, cancel := context.WithTimeout(ctx, maxLoadQueueTime)
	defer cancel()
	if err := r.loadMutex.LockWithContext(queueContext); ctx.Err() != nil && err != nil {
		return s.convertContextError(ctx)
	} else if err != nil {
		return kv.NewError(pb.Code_CODE_OVERLOADED, "the load has waited %s for the other loads of its range: use one caller for each range", maxLoadQueueTime)
	}
	defer r.loadMutex.Unlock()
	view := r.view.Load()
	if !view.leadership.IsServing || !kv.ContainsKey(view.descriptor, load.lastKey) {
		return errViewChanged
	}
	if err := cmp.Or(view.checkRestoreWrite(load.request.IsRestore), s.admitWrite(view, len(load.rows))); err != nil {
		return err
	}
	if retry.Sleep(ctx, minServingTime+s.GetExpectedLockTime()-time.Since(view.resumeTime)) != nil {
		return s.convertContextError(ctx)
	}
	if _, err := s.fetchTimestamp(); err != nil { // Without the oracle, a suspension would only block reads.
		return err
	}
	// In an overload the first waiter is always near its deadline. If it could still expire, every turn would end without a load.
	return r.suspendRequests(s.ctx, load.lastKey, func(view *rangeView) error { return view.ingestRows(load) })
}

// listLockedKeys returns keys that the transaction of l.lock has locked in the range, so that they settle together.
func (l *rowLoad) listLockedKeys(view *rangeView) (keys [][]byte) {
	isSelected := func(lock *mvcc.Lock) bool { return lock.StartTS == l.lock.StartTS }
	for _, lock := range view.columns.ListLocks(sweepPageKeyCount, isSelected) {
		keys = append(keys, lock.Key)
	}
	return keys
}

// ingestRows runs steps 2 to 4 for a prefix of load.rows. The barrier is rejected unless v has the current bounds.
func (v *rangeView) ingestRows(load *rowLoad) error {
	if err := v.proposeCommand(v.newCommand(commandBarrier, 0)); err != nil {
		return err
	}
	s, current := v.store, v.view.Load()
	if !current.leadership.IsServing || current.leadership.Term != v.leadership.Term {
		return errViewChanged
	}
	if err := current.checkRestoreWrite(load.request.IsRestore); err != nil {
		return err
	}
	options := mvcc.IngestionOptions{ReadTS: load.request.ReadTs, FillsCache: load.request.FillsCache}
	for _, timestamp := range []*kv.Timestamp{&options.StartTS, &options.CommitTS} {
		var err error
		if *timestamp, err = s.fetchTimestamp(); err != nil {
			return err
		}
	}
	if options.ReadTS > options.StartTS {
		return kv.NewError(pb.Code_CODE_FUTURE_TIMESTAMP, "read_ts=%d is ahead of the oracle, which is at %d",
			options.ReadTS, options.StartTS)
	}
	effects := &mvcc.Effects{Data: current.newCommand(commandIngest, 0)}
	headerSize := len(effects.Data)
	remainder, lock, err := current.columns.EvaluateIngestion(effects, load.rows, options)
	switch {
	case !current.isCurrent():
		return errViewChanged
	case err != nil:
		return s.checkEngineError(err)
	case lock != nil:
		load.lock = lock
		return errLockFound
	}
	// Garbage collection may have removed a delete that would have excluded a row.
	if err = s.checkSafePoint(options.ReadTS); err == nil && len(effects.Data) > headerSize {
		err = current.proposeCommand(effects.Data)
	}
	if err == nil {
		load.rows = remainder
	}
	return err
}

func (r *replica) applyBarrier() {
	r.updateView(func(view *rangeView) {
		view.descriptor = view.descriptor.CloneVT()
		view.descriptor.Version++
	})
}

func (r *replica) applyIngestion(encoded []byte) error {
	r.requestSizeEstimate()
	if !r.view.Load().leadership.IsServing {
		return r.columns.DeferIngestion(encoded)
	}
	return r.columns.ApplyIngestion(encoded)
}
