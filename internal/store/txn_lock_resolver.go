package store

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/percolator"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	maxParallelLookups = 128
	maxCachedOutcomes  = 4096
	// minAbsentPrimaryAge is the age of a leader-timed lock from which readers and sweeps roll its absent primary back. Its coordinator
	// cannot send a keep-alive before the primary exists, and a reader passes the lock without a rollback.
	minAbsentPrimaryAge = time.Second
)

// statusQuery says what a look-up at a primary must achieve if the transaction is undecided.
type statusQuery struct {
	readTS           kv.Timestamp // If not 0, the transaction must not commit at or before it.
	skipsPush        bool         // It may, if it is undecided after readTS was issued.
	rollbackIfAbsent bool
	isForced         bool // The transaction must be rolled back.
	mayDeferExpiry   bool // No writer waits for the lock.
}

// transactionID includes the primary, so that a client that reuses a start timestamp cannot affect another's locks.
type transactionID struct {
	startTS    kv.Timestamp
	primaryKey string
	fenceTS    kv.Timestamp // A recovery may lose an outcome that was looked up before it.
}

// statusLookup is one request to a primary. status and err are set before done is closed.
type statusLookup struct {
	query  statusQuery
	done   chan struct{}
	status *pb.CheckStatusResponse
	err    error
}

// statusTable coalesces concurrent look-ups of one transaction and remembers recent final outcomes and failures.
type statusTable struct {
	mutex    sync.Mutex
	pending  map[transactionID]*statusLookup
	outcomes map[transactionID]*pb.CheckStatusResponse
	failures map[transactionID]error // Of the last look-up.
}

// finishLookup records the result of lookup, and wakes the callers that share it.
func (t *statusTable) finishLookup(id transactionID, lookup *statusLookup) {
	defer close(lookup.done)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.pending[id] == lookup {
		delete(t.pending, id)
	}
	delete(t.failures, id)
	switch {
	case lookup.err != nil:
		t.failures = addBoundedEntry(t.failures, id, lookup.err)
	case isDecided(lookup.status):
		t.outcomes = addBoundedEntry(t.outcomes, id, lookup.status)
	}
}

// addBoundedEntry adds value to entries, or to a new map if that is nil or full.
func addBoundedEntry[V any](entries map[transactionID]V, id transactionID, value V) map[transactionID]V {
	if entries == nil || len(entries) >= maxCachedOutcomes {
		entries = make(map[transactionID]V)
	}
	entries[id] = value
	return entries
}

func isDecided(status *pb.CheckStatusResponse) bool {
	return status.GetState() == pb.TransactionState_TRANSACTION_STATE_COMMITTED ||
		status.GetState() == pb.TransactionState_TRANSACTION_STATE_ROLLED_BACK
}

// isInvisibleAt reports whether status, the answer to a query with readTS, proves that the transaction does not commit
// at or before readTS. Below the primary's safe point a missing commit record proves nothing: it may have been collected
// after a later leader resolved the lock. Only the removal of the lock, which a quorum replicates, then lets a read pass.
func isInvisibleAt(status *pb.CheckStatusResponse, readTS kv.Timestamp) bool {
	if status.State == pb.TransactionState_TRANSACTION_STATE_COMMITTED {
		return status.CommitTs > readTS
	}
	return status.State == pb.TransactionState_TRANSACTION_STATE_LOCKED || !status.IsBelowSafePoint
}

// isAnswerTo reports whether the finished look-up also answers query. An undecided status holds only up to the
// timestamp that was sent or pushed, and below its MinCommitTs, because the one that was sent may be ahead of the oracle.
func (l *statusLookup) isAnswerTo(query statusQuery) bool {
	switch {
	case l.err != nil, isDecided(l.status):
		return true
	case query.isForced, l.query.mayDeferExpiry && !query.mayDeferExpiry && l.status.RemainingTtlMs == 0:
		return false
	case l.status.State == pb.TransactionState_TRANSACTION_STATE_LOCKED:
		return l.status.MinCommitTs > query.readTS
	}
	return !query.rollbackIfAbsent && l.query.readTS >= query.readTS && l.status.MinCommitTs > query.readTS
}

// getStatus asks the primary of lock, or shares the answer of another caller. After a failure only one reader waits for the primary,
// because the others would occupy the limits of the store and of their clients for the whole outage.
func (s *store) getStatus(lock *mvcc.Lock, query statusQuery) (*pb.CheckStatusResponse, error) {
	table, id := &s.statuses, transactionID{lock.StartTS, string(lock.PrimaryKey), s.epochs.fenceTS.Load()}
	query.rollbackIfAbsent = lock.GetRemainingTTL() < 0 && (!query.mayDeferExpiry || !lock.IsLeaderTimed || lock.GetAge() >= minAbsentPrimaryAge)
	table.mutex.Lock()
	outcome, shared, lastError := table.outcomes[id], table.pending[id], table.failures[id]
	lookup := &statusLookup{query: query, done: make(chan struct{})}
	if outcome == nil && shared == nil {
		if table.pending == nil {
			table.pending = make(map[transactionID]*statusLookup)
		}
		table.pending[id] = lookup
	}
	table.mutex.Unlock()
	if outcome != nil {
		return outcome, nil
	}
	if shared != nil {
		if lastError != nil && query.readTS != 0 { // A writer would repeat its wait at once.
			return nil, lastError
		}
		if <-shared.done; shared.isAnswerTo(query) {
			return shared.status, shared.err
		}
	}

	lookup.status, lookup.err = s.requestStatus(lock, query)
	table.finishLookup(id, lookup)
	return lookup.status, lookup.err
}

func (s *store) requestStatus(lock *mvcc.Lock, query statusQuery) (*pb.CheckStatusResponse, error) {
	s.statistics.statusLookups.Inc()
	request := &pb.CheckStatusRequest{
		PrimaryKey: lock.PrimaryKey, StartTs: lock.StartTS, ReadTs: query.readTS,
		RollbackIfAbsent: query.rollbackIfAbsent, ForceRollback: query.isForced, MayDeferExpiry: query.mayDeferExpiry,
	}
	if query.skipsPush && !lock.IsLeaderTimed { // A leader-timed primary answers a reader without a push.
		request.ReadTs = 0
	}
	status, err := s.queryRootPrimary(request)
	if err != nil {
		failure := kv.NewError(pb.Code_CODE_UNAVAILABLE, "key=%q is locked and its primary_key=%q gave no status: %v",
			lock.Key, lock.PrimaryKey, err)
		failure.Key = lock.Key // The caller keeps its route.
		return nil, failure
	}
	if status.State == pb.TransactionState_TRANSACTION_STATE_ABSENT && status.IsBelowSafePoint &&
		(!query.rollbackIfAbsent || query.mayDeferExpiry) {
		// The primary refuses the prewrite, and no read passes lock until it is removed.
		query.rollbackIfAbsent, query.mayDeferExpiry = true, false
		return s.requestStatus(lock, query)
	}
	return status, nil
}

// queryRootPrimary sends request, and changes its key while that has a secondary lock. Only hand-built prewrites form such a chain.
func (s *store) queryRootPrimary(request *pb.CheckStatusRequest) (*pb.CheckStatusResponse, error) {
	for visitedKeys := map[string]bool{}; ; {
		status := new(pb.CheckStatusResponse)
		err := s.router.CallKey(s.getCallContext(), request.PrimaryKey, transport.MethodCheckStatus, request, status)
		if !percolator.IsNotPrimaryError(err, request.PrimaryKey, request.StartTs) {
			return status, err
		}
		visitedKeys[string(request.PrimaryKey)] = true
		request.PrimaryKey = kv.ConvertError(err).PrimaryKey
		// No key decides a cycle, and a store of cluster version 2 names no primary. No record backs this status: as below the safe point,
		// a read passes the lock only after its removal.
		if len(request.PrimaryKey) == 0 || visitedKeys[string(request.PrimaryKey)] {
			return &pb.CheckStatusResponse{State: pb.TransactionState_TRANSACTION_STATE_ROLLED_BACK, IsBelowSafePoint: true}, nil
		}
	}
}

// settleLocks looks up each transaction of locks, which are in one local range, and removes the locks of those that
// are decided. It returns the statuses that it learnt, by start timestamp, even if it fails for others.
func (s *store) settleLocks(locks []*mvcc.Lock, query statusQuery) (map[kv.Timestamp]*pb.CheckStatusResponse, error) {
	transactions := groupLocks(locks)
	results := make([]*pb.CheckStatusResponse, len(transactions))
	var lookups errgroup.Group
	lookups.SetLimit(maxParallelLookups)
	for i, transactionLocks := range transactions {
		lookups.Go(func() (err error) {
			results[i], err = s.getStatus(transactionLocks[0], query)
			return err
		})
	}
	lookupError := lookups.Wait()

	statuses := make(map[kv.Timestamp]*pb.CheckStatusResponse, len(transactions))
	request := new(pb.ResolveLocksRequest)
	for i, status := range results {
		if status == nil {
			continue
		}
		startTS := transactions[i][0].StartTS
		statuses[startTS] = status
		if !isDecided(status) {
			continue
		}
		resolution := &pb.LockResolution{StartTs: startTS, CommitTs: status.CommitTs}
		for _, lock := range transactions[i] {
			resolution.Keys = append(resolution.Keys, lock.Key)
		}
		request.Resolutions = append(request.Resolutions, resolution)
	}
	if len(request.Resolutions) > 0 {
		err := s.resolveLocks(s.getCallContext(), request)
		if kv.HasCode(err, pb.Code_CODE_OUTCOME_UNKNOWN) {
			err = s.newInterruptedError() // The request that met the locks has had no effect of its own.
		}
		if err != nil {
			return statuses, err
		}
	}
	return statuses, lookupError
}

// groupLocks partitions locks by transaction.
func groupLocks(locks []*mvcc.Lock) (transactions [][]*mvcc.Lock) {
	compareTransactions := func(a, b *mvcc.Lock) int {
		return cmp.Or(cmp.Compare(a.StartTS, b.StartTS), bytes.Compare(a.PrimaryKey, b.PrimaryKey))
	}
	for _, lock := range slices.SortedFunc(slices.Values(locks), compareTransactions) {
		if last := len(transactions) - 1; last >= 0 && compareTransactions(transactions[last][0], lock) == 0 {
			transactions[last] = append(transactions[last], lock)
		} else {
			transactions = append(transactions, []*mvcc.Lock{lock})
		}
	}
	return transactions
}

func (s *store) serveResolveLocks(ctx context.Context, request *pb.ResolveLocksRequest, _ *pb.Empty) error {
	for _, resolution := range request.Resolutions {
		if err := s.validateCommitTS(resolution.CommitTs); err != nil {
			return err
		}
	}
	if request.MayDefer { // A request of this store's own coordinator is not served inline.
		result := make(chan error, 1)
		if s.startResolution(request, func(err error) { result <- err }) {
			return <-result
		}
	}
	return s.resolveLocks(ctx, request)
}

func (s *store) resolveLocks(ctx context.Context, request *pb.ResolveLocksRequest) error {
	var keys [][]byte
	for _, resolution := range request.Resolutions {
		if resolution.CommitTs != 0 && resolution.CommitTs <= resolution.StartTs {
			return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "commit_ts=%d: expected it to exceed start_ts=%d",
				resolution.CommitTs, resolution.StartTs)
		}
		keys = append(keys, resolution.Keys...)
	}
	return s.executeWrite(ctx, keys, func(view *rangeView, effects *mvcc.Effects) error {
		return view.evaluateResolutions(effects, request)
	})
}

// evaluateResolutions reads only memory.
func (v *rangeView) evaluateResolutions(effects *mvcc.Effects, request *pb.ResolveLocksRequest) error {
	for _, resolution := range request.Resolutions {
		if err := v.columns.EvaluateResolution(effects, resolution); err != nil {
			return err
		}
	}
	return nil
}
