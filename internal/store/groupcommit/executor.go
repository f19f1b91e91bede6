// Package groupcommit executes batches atomically. The leader of a batch's home key coordinates it: it reserves
// and reads the batch's other keys, then commits the batches that are ready at that home as one Percolator
// transaction, a group. A hot key thus takes one lock and one version for each group.
//
// Invariants:
//  1. Reads need no timestamp and no quorum. Prewrite refuses a group if a key has a newer version than was read.
//  2. The home key is the group's primary. Its lock and commit record list the ids of the group's batches.
//  3. A client sends an id once, and a store executes it at most once: a duplicate frame reaches the same process,
//     which answers it with an unknown outcome. An id joins another group only after the previous one has aborted.
//  4. A failed condition is reported only if it holds at a timestamp that was fetched after the batch arrived, and only
//     after the batches that precede it in its group have committed.
//  5. A batch waits only for older batches and for running groups, so homes do not deadlock and the oldest batch commits.
//     It queues for its busy keys in parallel, and a home yields to it every key that is not in its running group.
//     A batch of over maxQueuedKeyCount keys relies on timers instead, and continues as a transaction if it keeps losing.
//     It leaves any home but an overlap home as soon as many of its keys are busy.
//  6. A batch that cannot write a key stays outside the groups once its store has met that failure, and a refusal of a
//     group is not the result of its other batches.
package groupcommit

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/reservation"
	"github.com/perkv/perkv/internal/routing"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// maxBatchCount bounds the batches that wait for other stores, which the local admission control does not refuse.
	maxBatchCount     = 16384
	maxHomeBatchCount = 2 * maxGroupBatchCount
	// retryTimeout is the age at which a batch starts no further attempt and joins no group. Its client then retries
	// with a new id. The deadline of its request can be earlier.
	retryTimeout   = time.Second
	homeShardCount = 256
)

// Host is the store of an Executor.
type Host interface {
	// CheckLeader returns a routing error unless the store leads the range of key.
	CheckLeader(ctx context.Context, key []byte) error
	// IsLeader is CheckLeader without the wait for a split and without the error.
	IsLeader(key []byte) bool
	// ReserveKeys and ReleaseKeys serve keys of any ranges that the store leads.
	ReserveKeys(ctx context.Context, request *pb.ReserveKeysRequest, response *pb.ReserveKeysResponse) error
	ReleaseKeys(ctx context.Context, request *pb.ReleaseKeysRequest, response *pb.Empty) error
	// UpdatePriority returns a routing error unless the store leads the range of the key.
	UpdatePriority(ctx context.Context, request *pb.UpdatePriorityRequest, response *pb.UpdatePriorityResponse) error
	// IsBatchRolledBack reports whether batchID is known to have a rollback record at homeKey.
	IsBatchRolledBack(homeKey []byte, batchID kv.Timestamp) bool
	// GetCallContext returns a context that ends within seconds, and when the store stops.
	GetCallContext() context.Context
	// GetExpectedLockTime returns how long a healthy transaction holds a lock.
	GetExpectedLockTime() time.Duration
	// AddQueuedBatches changes the number of batches that wait behind others at their home key, or for a failing range.
	AddQueuedBatches(delta int)
	// RecordGroup accounts for a committed group of batchCount batches.
	RecordGroup(homeKey []byte, batchCount int)
}

// Config holds the dependencies of an Executor.
type Config struct {
	Host   Host
	Meta   *metaclient.Client
	Router *routing.Router
	Ranks  *reservation.RankTable
}

// Executor coordinates the batches whose home keys one store leads. It is safe for concurrent use.
type Executor struct {
	Config
	coordinator     *coordinator.Coordinator
	noWaitContext   context.Context // Has ended, so that a reservation that would wait fails.
	ownerSeed       uint64
	batchCount      atomic.Int32
	spares          pools
	goroutines      sync.WaitGroup
	shards          [homeShardCount]homeShard
	pairs           pairTable
	ids             idFilter
	conflictingRows conflictingRows
	minID           atomic.Uint64 // 0 until AdmitNewIDs has set it.
}

// NewExecutor returns an Executor.
func NewExecutor(config Config) *Executor {
	e := &Executor{
		Config: config, coordinator: coordinator.NewCoordinator(config.Router, config.Meta), ownerSeed: rand.Uint64(),
	}
	var cancel context.CancelFunc
	e.noWaitContext, cancel = context.WithCancel(context.Background())
	cancel()
	return e
}

// Close waits for background work. The store has stopped, and every ExecuteBatch has returned.
func (e *Executor) Close() {
	e.goroutines.Wait()
	e.coordinator.Close()
}

// HasBatches reports whether a call of ExecuteBatch is in progress.
func (e *Executor) HasBatches() bool { return e.batchCount.Load() > 0 }

// ExecuteBatch serves request. It returns an error only before the batch has started, or if the store does not lead
// the home key; response.Failure holds the other failures, which say nothing about the client's route.
func (e *Executor) ExecuteBatch(
	ctx context.Context, request *pb.ExecuteBatchRequest, response *pb.ExecuteBatchResponse,
) error {
	defer e.batchCount.Add(-1)
	if e.batchCount.Add(1) > maxBatchCount {
		return kv.NewError(pb.Code_CODE_OVERLOADED, "the store has too many batches: the limit is %d: retry later",
			maxBatchCount)
	}
	if request.PartnerOperationNumber != 0 {
		return e.executePair(ctx, request, response)
	}
	m := e.spares.acquireMember()
	defer e.spares.releaseMember(m)
	if err := m.initialize(request, response); err != nil {
		return err
	}
	if err := e.Host.CheckLeader(ctx, m.getHomeKey()); err != nil {
		return err
	}
	if m.priority = request.Priority; m.priority == 0 {
		// Ids are fetched in advance, so they do not give the order of arrival.
		m.priority = max(request.BatchId, e.Meta.GetHighestTimestamp())
	}

	m.arrivalTime = time.Now()
	m.deadline = m.arrivalTime.Add(retryTimeout)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && deadline.Before(m.deadline) {
		m.deadline = deadline
	}
	for {
		if err := e.runAttempt(m); err != nil {
			return err
		}
		if m.retryCause == nil && response.FailedOperation != nil {
			m.retryCause = e.validateFailure(m)
		}
		if m.retryCause == nil {
			return nil
		}
		*response = pb.ExecuteBatchResponse{Ranks: response.Ranks}
		if err := e.Host.CheckLeader(ctx, m.getHomeKey()); err != nil {
			return err
		}
		if m.isExpired(time.Now()) || ctx.Err() != nil {
			response.Failure = m.newTimeoutError(m.retryCause)
			return nil
		}
		m.retryCause, m.unvalidated = nil, nil
	}
}

// runAttempt queues m at its home and returns once it has left.
func (e *Executor) runAttempt(m *member) error {
	if err := m.selectRowsToRead(); err != nil {
		m.setFailure(err)
		return nil
	}
	if !e.checkFailingRanges(m) {
		return nil
	}
	h, unread, err := e.joinHome(m)
	if err != nil {
		return err
	}
	if m.isQueued {
		e.Host.AddQueuedBatches(1)
		defer e.Host.AddQueuedBatches(-1)
	} else {
		// The start timestamp arrives together with the values. That of a queued batch arrives with the previous group's
		// commit timestamp, which another request in flight would delay.
		e.Meta.StartPrefetch()
	}
	terms := fetchTerms{priority: m.priority, mayRedirect: m.request.MayRedirect, isBulk: m.usesBulkRequests()}
	if m.isOversized() {
		m.busyKeyCount, terms.isBulk, terms.oversizedMember = 0, false, m
	}
	h.fetchClaims(unread, terms)
	for <-m.signals == signalLead {
		h.runGroup(m)
	}
	return nil
}

// validateFailure returns nil if the values on which the failed condition of m depends hold at m.failureTS.
func (e *Executor) validateFailure(m *member) error {
	if len(m.unvalidated) == 0 {
		return nil
	}
	keys, values := make([][]byte, len(m.unvalidated)), make(map[string]batch.Value)
	for i, read := range m.unvalidated {
		keys[i] = read.key
	}
	err := e.coordinator.GetValues(e.Host.GetCallContext(), m.failureTS, keys, func(key, value []byte) {
		values[string(key)] = batch.Value{Bytes: value, Found: true}
	})
	if err != nil {
		return err
	}
	for _, read := range m.unvalidated {
		if !values[string(read.key)].IsEqual(read.value) {
			m.abortCount, m.readsRows = m.abortCount+1, true
			return kv.NewError(pb.Code_CODE_WRITE_CONFLICT, "key=%.64q changed before timestamp %d", read.key, m.failureTS)
		}
	}
	return nil
}
