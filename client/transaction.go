package client

import (
	"context"
	"errors"
	"time"

	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// unrepeatableOutageTimeout replaces retryOutageTimeout if the abort reaches the caller. It exceeds a failover.
const unrepeatableOutageTimeout = 2500 * time.Millisecond

// Transaction reads one snapshot and buffers its writes until Commit. Its reads may run concurrently with each other,
// but not with its other methods. It holds back GC until Commit or Rollback.
type Transaction struct {
	snapshot         Snapshot
	buffer           writeBuffer
	attemptCount     int // Earlier aborted attempts of the same RunTransaction.
	reservationOwner uint64
	contendedKey     []byte // Of the previous attempt's conflict.
	hasToken         bool   // GetCommitToken has fixed the primary.
	isRetryable      bool   // RunTransaction repeats it after an abort, unless hasToken is set.
	insertError      error  // A failed InsertValue, which Commit repeats.

	commitFloorTS kv.Timestamp // Of the token. Constant once hasToken or hasOutcome is set.

	hasOutcome  bool      // Commit was called.
	commitTime  time.Time // When Commit was first called.
	commitTS    Timestamp
	commitError error
	commitTrace event.Trace
}

// BeginTransaction starts a transaction that sees every transaction that was acknowledged before this call.
// The caller must end it with Commit or Rollback.
func (c *Client) BeginTransaction(ctx context.Context) (*Transaction, error) {
	return c.beginTransaction(ctx, true)
}

func (c *Client) beginTransaction(ctx context.Context, isNewWork bool) (*Transaction, error) {
	priority := c.getSnapshotPriority(ctx)
	ts, err := c.fetchStartTimestamp(ctx, isNewWork)
	if err != nil {
		return nil, err
	}
	transaction := &Transaction{snapshot: Snapshot{client: c, isTransaction: true, priority: priority}}
	c.holder.addEntry(&transaction.snapshot.hold, ts)
	return transaction, nil
}

// SetValue writes a copy of value to key.
func (t *Transaction) SetValue(key, value []byte) error {
	return t.addWrite(pb.MutationKind_MUTATION_KIND_PUT, key, value, false)
}

// InsertValue is SetValue for a key that must not exist: otherwise Commit fails with ErrKeyExists, whatever is written
// to key afterwards. A key that this transaction has deleted does not exist. For one that it has set or inserted,
// InsertValue returns ErrKeyExists too.
func (t *Transaction) InsertValue(key, value []byte) error {
	return t.addWrite(pb.MutationKind_MUTATION_KIND_PUT, key, value, true)
}

// DeleteKey removes key. Removing an absent key succeeds.
func (t *Transaction) DeleteKey(key []byte) error {
	return t.addWrite(pb.MutationKind_MUTATION_KIND_DELETE, key, nil, false)
}

// LockKey makes key conflict as a write does, without changing its value. Locking the keys that a decision read
// prevents write skew.
func (t *Transaction) LockKey(key []byte) error {
	return t.addWrite(pb.MutationKind_MUTATION_KIND_LOCK, key, nil, false)
}

func (t *Transaction) addWrite(kind pb.MutationKind, key, value []byte, isInsert bool) error {
	if err := t.snapshot.checkOpen(); err != nil {
		return err
	}
	if err := kv.ValidateKey(key); err != nil {
		return convertError(err)
	}
	if err := kv.ValidateValue(value); err != nil {
		return convertError(err)
	}
	previous, index := t.buffer.findMutation(key)
	requireAbsent := isInsert
	switch {
	case previous == nil:
	case kind == pb.MutationKind_MUTATION_KIND_LOCK:
		return nil
	case previous.Kind == pb.MutationKind_MUTATION_KIND_LOCK:
	case isInsert && previous.Kind == pb.MutationKind_MUTATION_KIND_PUT:
		t.insertError = newError(ErrKeyExists, "key %.64q was already written by this transaction", key)
		return t.insertError
	default: // Only the first write of a key can depend on the snapshot's value.
		requireAbsent = previous.RequireAbsent
	}
	return t.buffer.storeMutation(index, kind, key, value, requireAbsent)
}

// GetCommitToken returns the token for ResolveCommit, for a caller that saves it before Commit. It is available after
// the first write or lock, and never changes. RunTransaction does not retry an attempt whose token was taken.
func (t *Transaction) GetCommitToken() (CommitToken, error) {
	if len(t.buffer.mutations) == 0 {
		return CommitToken{}, newError(ErrInvalidArgument, "the transaction has no commit token before its first write")
	}
	t.updateCommitFloor()
	t.hasToken = true
	return t.buildCommitToken(), nil
}

// updateCommitFloor has no effect after Commit: a timestamp taken then could exceed the commit timestamp, and a
// collected commit would resolve as aborted.
func (t *Transaction) updateCommitFloor() {
	if ts := t.snapshot.client.connection.Meta.GetHighestTimestamp(); !t.hasToken && !t.hasOutcome && ts > t.snapshot.hold.ts {
		t.commitFloorTS = ts
	}
}

func (t *Transaction) buildCommitToken() CommitToken {
	token := t.snapshot.client.newCommitToken(tokenKindTransaction, t.buffer.mutations[0].Key, t.snapshot.hold.ts)
	token.commitFloorTS = t.commitFloorTS
	return token
}

// Commit makes the writes visible atomically and returns their timestamp. A transaction without writes sends nothing
// and returns its start timestamp. ErrCommitUnknown means that the transaction may have committed; every other error
// means that it never does. Calling Commit again returns the same result.
// If a written range has no leader for 2.5 s, Commit releases its locks in the other ranges, and returns ErrConflict
// once that range serves.
func (t *Transaction) Commit(ctx context.Context) (Timestamp, error) {
	if !t.hasOutcome {
		t.commitTime = time.Now()
		t.updateCommitFloor()
		t.commitTS, t.commitError = t.commitWrites(ctx)
		t.hasOutcome = true
		t.snapshot.Close()
	}
	return t.commitTS, t.commitError
}

func (t *Transaction) commitWrites(ctx context.Context) (_ Timestamp, err error) {
	if err := t.snapshot.checkOpen(); err != nil {
		return 0, err
	}
	if t.insertError != nil {
		return 0, t.insertError
	}
	if len(t.buffer.mutations) == 0 {
		return t.GetTimestamp(), nil
	}
	if point := t.snapshot.client.crashQueue.TakePoint(ctx); point != 0 {
		commitTS, err := t.commitWrites(coordinator.WithCrashPoint(ctx, point))
		return commitTS, t.snapshot.client.restoreUnusedCrashPoint(point, err)
	}
	if t.contendedKey != nil && !t.hasToken {
		t.buffer.selectPrimary(t.contendedKey) // Its lock then ends with the commit, not two round trips later.
	}
	outageTimeout, isUnrepeatable := retryOutageTimeout, !t.isRetryable || t.hasToken
	if isUnrepeatable {
		outageTimeout = unrepeatableOutageTimeout
	}
	ctx = t.snapshot.priority.applyTo(ctx)
	kind := event.CallCommit
	if len(t.buffer.mutations) >= minBulkMutationCount {
		kind = event.CallBulk
	}
	ctx, ticket, err := t.snapshot.client.startTracedCall(ctx, &t.commitTrace, kind, false)
	if err != nil {
		return 0, err
	}
	defer func() { ticket.finishCall(err) }()
	commitTS, err := t.snapshot.client.connection.Coordinator.Commit(ctx, &coordinator.Transaction{
		StartTS: t.snapshot.hold.ts, Mutations: t.buffer.mutations, AttemptCount: t.attemptCount,
		ReservationOwner: t.reservationOwner, IsFirstStep: !t.snapshot.hasRead.Load() && t.attemptCount == 0,
		OutageTimeout: outageTimeout, IsUnrepeatable: isUnrepeatable,
	})
	if outage, isOutage := errors.AsType[*routing.OutageError](err); isOutage && isUnrepeatable {
		return 0, t.waitAfterRollback(ctx, outage)
	}
	if err != nil {
		if kv.HasCode(err, pb.Code_CODE_OUTCOME_UNKNOWN) {
			t.snapshot.client.holder.holdToken(t.snapshot.hold.ts)
		}
		return 0, convertCommitError(err, t.buildCommitToken())
	}
	return Timestamp(commitTS), nil
}

// waitAfterRollback returns ErrConflict once the range of outage serves, so that a new transaction can succeed, or
// ErrUnavailable if ctx ends first.
func (t *Transaction) waitAfterRollback(ctx context.Context, outage *routing.OutageError) error {
	if err := t.snapshot.client.connection.Coordinator.WaitForRange(ctx, t.snapshot.hold.ts, outage.Key); err != nil {
		return convertError(err)
	}
	return newError(ErrConflict, "start_ts=%d was rolled back to release its locks after %s of an outage: %s",
		t.snapshot.hold.ts, unrepeatableOutageTimeout, outage.Error())
}

// Rollback discards the writes. It has no effect after Commit or Rollback, so it may be deferred.
func (t *Transaction) Rollback() { t.snapshot.Close() }
