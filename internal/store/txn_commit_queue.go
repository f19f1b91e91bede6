package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/reservation"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// This file commits the requests of the fast path that name a queued key. Those that wait for one key form a round: one command in
// which each remains a transaction of its own, with its own primary and commit timestamp, and is evaluated on the value of the
// queued key that the previous one has left. See journal/queued-commits.md.
//
// Invariants:
//  1. The queued key is no primary, and no other key occurs in two requests of a round. A round may have one companion key, for which
//     these invariants hold as for the queued key.
//  2. The commit timestamps of a round ascend in the order of evaluation, and are fetched after all of its keys are locked.
//  3. A failed operation is reported only if the queued key has had its value since the request's start timestamp.
//  4. A round of a hot key may be evaluated on the value of a round that is proposed, but not yet applied. Both have the same view, and so
//     the same term and range version: the later command follows in the log, and has an effect only if the earlier one has.
//  5. Rounds wait for a busy key as a group at its home does, with the priority of their oldest first attempt. One reservation serves
//     all calls that have arrived before it was granted, so the throughput does not depend on the duration of other writers' turns.
//  6. Only a writer that waits for a lock of a waiting call rolls that call back. Readers and sweeps treat it as alive.
//  7. A call whose deadline passes before its evaluation is rejected. One that is in a proposed command waits for its result.
const (
	maxRoundCallCount  = 2048
	maxRoundSize       = 1 << 20               // Of the keys and values of the operations.
	maxQueuedCallCount = 2 * maxRoundCallCount // For each key.
	// maxPipelineDepth bounds the unapplied rounds of a key, whose outcomes are unknown if the leader fails.
	maxPipelineDepth = 8
	// With roundReservationTTL, no older writer revokes a round that still waits for the lock of the previous holder.
	roundReservationTTL = 4 * maxReserveWait
	queueShardCount     = 256
	highestPriority     = 1 // It precedes every timestamp.
)

// errQueuedKeyBusy ends the evaluation of a round whose key another writer has locked or reserved.
var errQueuedKeyBusy = fmt.Errorf("%w or reservation on a queued key", errLockFound)

// errHotKeyBusy rejects the requests that have waited too long for a hot key. Their clients repeat them, instead of using its home.
var errHotKeyBusy = kv.NewError(pb.Code_CODE_KEY_LOCKED, "other writers occupy the queued key of the batch: retry with a new start_ts")

// commitQueueTable holds the calls that wait for each queued key. Its zero value is empty. It is safe for concurrent use.
type commitQueueTable struct {
	shards [queueShardCount]commitQueueShard
}

type commitQueueShard struct {
	mutex sync.Mutex
	// queues has an entry for a key while one of its rounds has the turn. Keys whose hashes collide share it, and take turns.
	queues map[reservation.KeyHash][]*operationsCall
	// waitingCalls has the start timestamps of the calls that wait for a round or for their key. It is sharded by timestamp.
	waitingCalls map[kv.Timestamp]struct{}
}

// setWaiting records whether the call with startTS waits.
func (t *commitQueueTable) setWaiting(startTS kv.Timestamp, isWaiting bool) {
	shard := &t.shards[startTS%queueShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if !isWaiting {
		delete(shard.waitingCalls, startTS)
		return
	}
	if shard.waitingCalls == nil {
		shard.waitingCalls = make(map[kv.Timestamp]struct{})
	}
	shard.waitingCalls[startTS] = struct{}{}
}

func (t *commitQueueTable) isWaiting(startTS kv.Timestamp) bool {
	shard := &t.shards[startTS%queueShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	_, isWaiting := shard.waitingCalls[startTS]
	return isWaiting
}

// joinQueue returns isLeader if c must run a round now, and otherwise whether c waits in the queue for a signal.
func (t *commitQueueTable) joinQueue(c *operationsCall) (isLeader, isQueued bool) {
	shard := &t.shards[c.queuedHash%queueShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	queue, isRunning := shard.queues[c.queuedHash]
	if isQueued = isRunning && len(queue) < maxQueuedCallCount; isQueued {
		c.leaderSignal, queue = make(chan bool, 1), append(queue, c)
	}
	if shard.queues == nil {
		shard.queues = make(map[reservation.KeyHash][]*operationsCall)
	}
	shard.queues[c.queuedHash] = queue
	return !isRunning, isQueued
}

// leaveQueue removes c from its queue, and returns false if a round has already taken it or passed the turn to it.
func (t *commitQueueTable) leaveQueue(c *operationsCall) bool {
	shard := &t.shards[c.queuedHash%queueShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	index := slices.Index(shard.queues[c.queuedHash], c)
	if index >= 0 {
		shard.queues[c.queuedHash] = slices.Delete(shard.queues[c.queuedHash], index, index+1)
	}
	return index >= 0
}

// takeCalls moves the first waiting calls with the queued key of calls[0] to calls, up to maxRoundCallCount and maxRoundSize. It stops at
// a call whose companion is not that of keys, which it sets to the first one.
// The caller has the turn: takeCalls would otherwise create an entry of queues that no round removes.
func (t *commitQueueTable) takeCalls(calls []*operationsCall, keys *mvcc.QueuedKeys) (_ []*operationsCall, remainingCount int) {
	leader := calls[0]
	shard := &t.shards[leader.queuedHash%queueShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	queue, count, size := shard.queues[leader.queuedHash], 0, 0
	for _, c := range calls {
		size += c.plan.Size
	}
	for ; count < len(queue) && len(calls)+count < maxRoundCallCount; count++ {
		next := queue[count].queuedKeys
		if size += queue[count].plan.Size; size > maxRoundSize || !bytes.Equal(next[0], keys[0]) ||
			next[1] != nil && keys[1] != nil && !bytes.Equal(next[1], keys[1]) {
			break
		}
		if keys[1] == nil {
			keys[1] = next[1]
		}
	}
	calls = append(calls, queue[:count]...)
	shard.queues[leader.queuedHash] = slices.Delete(queue, 0, count)
	return calls, len(queue) - count
}

// finishRound returns the call that runs the next round of hash, or nil.
func (t *commitQueueTable) finishRound(hash reservation.KeyHash) (leader *operationsCall) {
	shard := &t.shards[hash%queueShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if queue := shard.queues[hash]; len(queue) > 0 {
		leader = queue[0]
		shard.queues[hash] = slices.Delete(queue, 0, 1)
	} else {
		delete(shard.queues, hash)
	}
	return leader
}

// commitRound is the calls that one command commits.
type commitRound struct {
	*store
	keys      mvcc.QueuedKeys
	hash      reservation.KeyHash
	calls     []*operationsCall
	commits   []mvcc.OnePhaseCommit // For each of the calls without a rejection or a failed operation.
	owner     uint64                // Of the reservations of keys, or 0.
	hasTurn   bool                  // No other round of the queued key may start.
	previous  *proposedRound        // The round whose latch this one shares, or nil.
	values    queuedValues          // Of keys, after commits.
	busyIndex int                   // In keys, of the one for which the evaluation has returned errQueuedKeyBusy.
	// backlogCount is the number of calls in the queue that the reservation still serves, in later rounds.
	backlogCount int
}

// proposedRound is the result of a round whose command is not applied yet. It is immutable.
type proposedRound struct {
	view   *rangeView
	keys   mvcc.QueuedKeys
	values queuedValues
}

// commitInQueue commits c, which has a queued key, in a round. Its wait is that of earlier rounds, each of which is bounded.
func (c *operationsCall) commitInQueue(ctx context.Context) error {
	c.expired = ctx.Done()
	isLeader, isQueued := c.commitQueues.joinQueue(c)
	if !isLeader {
		if c.ranks.RecordContention(c.queuedHash); !isQueued {
			return errHotKeyBusy
		}
		c.commitQueues.setWaiting(c.request.StartTs, true)
		defer c.commitQueues.setWaiting(c.request.StartTs, false)
		c.load.AddExemptRequests(1) // The wait for a hot key is no sign of overload.
		isLeader = c.waitForRound()
		if c.load.AddExemptRequests(-1); !isLeader {
			return c.roundError
		}
	}
	r := &c.round // The previous round may have set owner and backlogCount.
	r.store, r.keys, r.hash, r.hasTurn = c.store, c.queuedKeys, c.queuedHash, true
	r.calls, r.commits = append(c.callArray[:0], c), c.commitArray[:0]
	err := r.executeCalls()
	if errors.Is(err, errQueuedKeyBusy) {
		c.commitQueues.setWaiting(c.request.StartTs, true)
		defer c.commitQueues.setWaiting(c.request.StartTs, false)
		if err = r.reserveKeys(); err == nil {
			err = r.executeCalls()
		}
	}
	r.finishTurn()
	r.finishCalls(err)
	return c.roundError
}

// waitForRound returns true if c must run the next round, and otherwise sets c.roundError.
func (c *operationsCall) waitForRound() (isLeader bool) {
	select {
	case isLeader = <-c.leaderSignal:
		return isLeader
	case <-c.expired:
	}
	if c.commitQueues.leaveQueue(c) {
		c.roundError = transport.ErrRequestExpired
		return false
	}
	return <-c.leaderSignal
}

func (c *operationsCall) isExpired() bool {
	select {
	case <-c.expired:
		return true
	default:
		return false
	}
}

// finishTurn starts the next round unless it has done so before. That round inherits the reservation if backlogCount is positive.
func (r *commitRound) finishTurn() {
	owner, hasTurn := r.owner, r.hasTurn
	if r.keys[1] != nil { // The next round may have another companion.
		r.releaseReservations(r.keys[1:], owner)
	}
	r.owner, r.hasTurn = 0, false
	if !hasTurn || r.backlogCount <= 0 {
		r.releaseReservations(r.keys[:1], owner)
		owner = 0
	}
	if !hasTurn {
		return
	}
	if leader := r.commitQueues.finishRound(r.hash); leader != nil {
		leader.round.owner, leader.round.backlogCount = owner, r.backlogCount-1
		leader.leaderSignal <- true
	} else { // The calls of the backlog may have expired.
		r.releaseReservations(r.keys[:1], owner)
	}
}

// shareLatch lets the next round of a hot key run while this one, which holds guard and was proposed in view, is replicated.
func (r *commitRound) shareLatch(view *rangeView, guard *latchGuard) {
	if r.ranks.GetRank(r.hash) == 0 || view.columns.CountMemoryLocks(r.keys[0]) >= maxPipelineDepth {
		return
	}
	// The memory of the requests is reused once they have their responses.
	proposed := &proposedRound{view: view}
	for index, value := range r.values {
		proposed.keys[index] = bytes.Clone(r.keys[index])
		proposed.values[index] = queuedValue{batch.Value{Bytes: bytes.Clone(value.Bytes), Found: value.Found}, uncommittedTS}
	}
	guard.proposed.Store(proposed)
	r.finishTurn()
}

// executeCalls adds the waiting calls to the round if it still has the turn, and replicates those that succeed.
func (r *commitRound) executeCalls() error {
	if r.hasTurn {
		previousCount, remainingCount := len(r.calls), 0
		r.calls, remainingCount = r.commitQueues.takeCalls(r.calls, &r.keys)
		r.backlogCount = min(r.backlogCount-(len(r.calls)-previousCount), remainingCount)
	}
	keys := slices.Clip(r.calls[0].keys)
	for _, c := range r.calls[1:] {
		keys = append(keys, c.keys...)
	}
	for {
		view, err := r.findLeader(r.getCallContext(), keys...)
		if err != nil {
			return err
		}
		var guard *latchGuard
		start := r.pool.Events.ReadClock()
		guard, r.previous = view.latches.acquireRoundLatches(nil, keys, r.keys, view)
		err = view.executeGuarded(start, guard, r.evaluateCalls, func() { r.shareLatch(view, guard) })
		for _, c := range r.calls { // The next evaluation must not wait for the queued keys with the latches of rows.
			c.rows.releaseLatches()
		}
		if err != errViewChanged { //nolint:errorlint // Never wrapped.
			return err
		}
	}
}

// reserveKeys waits for the round's turn on a hot key. The calls hold locks in other ranges meanwhile. Only a
// hot key is never the secondary of such a call, so a wait for any other could be part of a cycle. It returns errKeyContended
// for such a key, errQueuedKeyBusy without a reservation, and CODE_TOO_LARGE for a value that no round accepts.
//
// Other writers request the queued key and the companion in any order. A round therefore waits its turn only for the busy one, and then
// preempts the holder of the other, who may be waiting for the first.
func (r *commitRound) reserveKeys() error {
	if r.ranks.RecordContention(r.hash); r.ranks.GetRank(r.hash) == 0 {
		return errKeyContended
	}
	keys := r.keys
	if r.busyIndex > 0 && r.owner == 0 { // An inherited reservation is that of the queued key.
		slices.Reverse(keys[:])
	}
	r.owner, r.backlogCount = cmp.Or(r.owner, r.calls[0].request.StartTs), 0
	priority := r.owner
	for _, c := range r.calls {
		priority = min(priority, cmp.Or(c.request.Priority, c.request.StartTs))
	}
	err := r.reserveKey(keys[0], priority)
	if err == nil && keys[1] != nil {
		err = r.reserveKey(keys[1], highestPriority)
	}
	if err != nil {
		return err
	}
	r.backlogCount = maxRoundCallCount + maxQueuedCallCount // executeCalls lowers it to the length of the queue.
	return nil
}

func (r *commitRound) reserveKey(key []byte, priority kv.Timestamp) error {
	request := &pb.ReserveKeysRequest{
		Keys: [][]byte{key}, HomeKey: key, Owner: r.owner, Priority: priority, TtlMs: kv.ConvertToMilliseconds(roundReservationTTL),
	}
	response := new(pb.ReserveKeysResponse)
	if err := r.ReserveKeys(r.getCallContext(), request, response); kv.HasCode(err, pb.Code_CODE_TOO_LARGE) {
		return err
	} else if err != nil || response.Status != pb.ReserveStatus_RESERVE_STATUS_GRANTED {
		return errQueuedKeyBusy
	}
	return nil
}

// readQueuedValue sets r.values[index], or r.busyIndex.
func (r *commitRound) readQueuedValue(view *rangeView, index int) error {
	key := r.keys[index]
	latest, lock, err := view.columns.GetLatestValue(key)
	if err != nil {
		return err
	}
	r.values[index] = queuedValue{batch.Value{Bytes: latest.Value, Found: latest.Found}, latest.CommitTS}
	// Only the earlier rounds have held the latch since the key had no lock. A latch that was not shared has no memory lock.
	if lock != nil && lock.IsInMemory() && r.previous != nil && bytes.Equal(r.previous.keys[index], key) {
		r.values[index], lock = r.previous.values[index], nil
		r.ranks.RecordContention(r.hash)
	}
	if lock != nil || r.findForeignReservation(r.keys[index:index+1], r.owner).key != nil {
		r.busyIndex = index
		return errQueuedKeyBusy
	}
	return nil
}

// isCompanionStalled reports whether the companion has a replicated lock that is overdue. Its calls then wait at their home, because a
// wait in the round would stop all calls of the queued key.
func (r *commitRound) isCompanionStalled(view *rangeView) bool {
	if r.keys[1] == nil {
		return false
	}
	lock := view.columns.GetLock(r.keys[1])
	return lock != nil && !lock.IsInMemory() && r.getExpectedWait(lock) <= 0
}

// evaluateCalls is the evaluator of the round. It sets the roundError of each call that it rejects.
func (r *commitRound) evaluateCalls(view *rangeView, effects *mvcc.Effects) error {
	r.commits = r.commits[:0]
	isCompanionStalled := r.isCompanionStalled(view)
	for index, key := range r.keys {
		if key == nil || index > 0 && isCompanionStalled {
			continue
		}
		if err := r.readQueuedValue(view, index); err != nil {
			return err
		}
	}
	needsConfirmation := false
	minCommitTS := r.meta.GetHighestTimestamp() + 1
	var usedKeys map[string]bool
	if len(r.calls) > 1 {
		usedKeys = make(map[string]bool, 2*len(r.calls))
		usedKeys[string(r.keys[1])] = true // A call that has no companion must not use that of the round.
	}
	for _, c := range r.calls {
		if c.isExpired() {
			c.roundError = transport.ErrRequestExpired
			continue
		}
		if isCompanionStalled && c.queuedKeys[1] != nil {
			c.roundError = errKeyContended
			continue
		}
		startOffset := len(effects.Data)
		if c.roundError = errKeyContended; usedKeys == nil || c.claimKeys(usedKeys) {
			c.queuedValues = r.values
			if c.queuedKeys[1] == nil {
				c.queuedValues[1] = queuedValue{}
			}
			c.roundError = c.evaluatePrewrite(view, effects, minCommitTS)
		}
		if _, isCoded := errors.AsType[*pb.Error](c.roundError); c.roundError != nil && !isCoded {
			return c.roundError // The engine has failed.
		}
		if c.roundError != nil || c.response.FailedOperation != nil {
			effects.Data = effects.Data[:startOffset]
			c.rows.releaseLatches()                                                  // The next call derives the same rows.
			needsConfirmation = needsConfirmation || c.roundError != errKeyContended //nolint:errorlint // Never wrapped.
			continue
		}
		r.commits = append(r.commits, mvcc.OnePhaseCommit{Request: &c.prewrite, PrewriteSize: len(effects.Data) - startOffset})
		for keyIndex, key := range c.keys {
			if index := c.queuedKeys.FindKey(key); index >= 0 {
				r.values[index] = queuedValue{c.values[keyIndex], uncommittedTS}
			}
		}
	}
	if len(r.commits) == 0 && needsConfirmation {
		return nil
	} else if len(r.commits) == 0 {
		return errKeyContended
	}
	return view.columns.EvaluateOnePhaseCommits(effects, r.commits, r.keys, view.leadership.Term, minCommitTS,
		func(lock *mvcc.Lock) (kv.Timestamp, error) { return r.fetchCommitTimestamps(lock, len(r.commits)) })
}

// claimKeys adds the keys of c other than its queuedKeys to usedKeys, and reports whether all were new.
func (c *operationsCall) claimKeys(usedKeys map[string]bool) (areNew bool) {
	areNew = true
	for _, key := range c.keys {
		if c.queuedKeys.FindKey(key) < 0 {
			areNew = areNew && !usedKeys[string(key)]
			usedKeys[string(key)] = true
		}
	}
	return areNew
}

// finishCalls sets the result of each call from err, the result of the round, and wakes the calls after the first.
func (r *commitRound) finishCalls(err error) {
	if errors.Is(err, errQueuedKeyBusy) {
		r.ranks.RecordContention(r.hash) // The key stays hot although its rounds are rare.
		err = errHotKeyBusy
	}
	rank, commitCount := r.ranks.GetRank(r.hash), 0
	for index, c := range r.calls {
		switch {
		case c.roundError == transport.ErrRequestExpired: //nolint:errorlint // Never wrapped.
		case err != nil: // A rejected call is in no command, but an unknown outcome is a safe result for it too.
			c.roundError = err
		case c.roundError == nil && c.response.FailedOperation == nil:
			c.response.CommitTs, c.response.QueueIndex, c.response.QueuedKeyRank = r.commits[commitCount].CommitTS, uint32(commitCount), rank
			commitCount++
		}
		if index > 0 {
			c.leaderSignal <- false
		}
	}
}
