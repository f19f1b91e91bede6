package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/reservation"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/routing"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	initialConflictBackoff = 500 * time.Microsecond
	maximumConflictBackoff = 100 * time.Millisecond
	minReservationTTL      = 50 * time.Millisecond
	// retryOutageTimeout bounds the time for which an attempt holds keys while another of its ranges has no leader.
	retryOutageTimeout = 700 * time.Millisecond
)

// RunTransaction calls fn and commits what it wrote. After a conflict, which is a definite abort, it waits for its turn
// on the contended keys and calls fn again on a new snapshot, until ctx ends. It also aborts, and retries once the
// range serves, if it holds locks while a written range has no leader. It never retries after ErrCommitUnknown.
// Nor does it after fn has called GetCommitToken, since the token must give the outcome of the whole call.
// If fn returns an error or panics, nothing is written, and the error is returned as it is.
func (c *Client) RunTransaction(ctx context.Context, fn func(*Transaction) error) (Timestamp, error) {
	return c.runTransaction(ctx, 0, nil, fn)
}

// runTransaction is RunTransaction. If firstAttemptTS is not 0, it continues an attempt with that timestamp that has lost contendedKeys
// to other writers, and first waits for them with that priority.
func (c *Client) runTransaction(ctx context.Context, firstAttemptTS kv.Timestamp, contendedKeys [][]byte, fn func(*Transaction) error) (
	Timestamp, error,
) {
	backoff := retry.Backoff{Initial: initialConflictBackoff, Maximum: maximumConflictBackoff}
	writer := reservation.Writer{Router: c.connection.Router, Owner: firstAttemptTS, OutageTimeout: retryOutageTimeout}
	var committed []*pb.Mutation
	var conflictKey []byte
	defer func() { writer.ReleaseKeys(committed) }()
	attemptCount := 0
	if firstAttemptTS != 0 {
		attemptCount++
		_ = writer.ReserveAllKeys(ctx, contendedKeys, minReservationTTL) // Reservations are advisory, and the attempt meets any failure again.
	}
	for ; ; attemptCount++ {
		startTime := time.Now()
		transaction, err := c.beginTransaction(ctx, attemptCount == 0)
		if err != nil {
			return 0, err
		}
		transaction.attemptCount, transaction.reservationOwner = attemptCount, writer.Owner
		transaction.contendedKey, transaction.isRetryable = conflictKey, true
		if writer.Owner != 0 && transaction.snapshot.priority.priority == PriorityLow { // It may hold reservations.
			transaction.snapshot.priority = priorityDefault{priority: PriorityNormal, isSet: true, isOverride: true}
		}
		commitTS, err := transaction.runAndCommit(ctx, fn)
		if err == nil {
			committed = transaction.buffer.mutations
		} else if errors.Is(err, ErrCommitUnknown) && coordinator.GetCrashPoint(ctx) != 0 {
			writer.AbandonKeys()
		}
		outage, isOutage := errors.AsType[*routing.OutageError](transaction.commitError)
		if err == nil || transaction.hasToken || !isOutage && !errors.Is(transaction.commitError, ErrConflict) {
			return commitTS, err
		}
		// A paced attempt reserves no key, because normal writes would wait for the reservation.
		staysLowPriority := transaction.snapshot.priority.priority == PriorityLow && attemptCount+1 < maxLowPriorityAttemptCount
		if writer.Owner == 0 && !staysLowPriority {
			writer.Owner = transaction.snapshot.hold.ts
		}
		if staysLowPriority {
			_ = backoff.Wait(ctx) // Reported below.
		} else if !isOutage {
			// The TTL covers the next attempt up to its prewrite, and grows in case it has proved too short.
			ttl := (minReservationTTL + 2*transaction.commitTime.Sub(startTime)) * time.Duration(1+attemptCount/2)
			conflictKey = kv.ConvertError(transaction.commitError).Key
			var reserveErr error
			if len(conflictKey) > 0 {
				reserveErr = writer.ReserveKeys(ctx, conflictKey, transaction.buffer.mutations, ttl)
			}
			if len(conflictKey) == 0 || reserveErr != nil {
				_ = backoff.Wait(ctx) // Reported below.
			}
			outage, isOutage = errors.AsType[*routing.OutageError](reserveErr)
		}
		if isOutage {
			writer.ReleaseKeys(nil)
			if err := c.connection.Coordinator.WaitForRange(ctx, transaction.snapshot.hold.ts, outage.Key); err != nil {
				return 0, convertError(err)
			}
		}
		if ctx.Err() != nil {
			return 0, fmt.Errorf("%w after %d attempts: %w", ctx.Err(), attemptCount+1, err)
		}
	}
}

func (t *Transaction) runAndCommit(ctx context.Context, fn func(*Transaction) error) (Timestamp, error) {
	defer t.Rollback()
	if err := fn(t); err != nil {
		return 0, err
	}
	return t.Commit(ctx)
}
