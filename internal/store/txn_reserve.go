package store

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/reservation"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// maxReserveWait keeps a request for reservations well within the timeout of its call.
	maxReserveWait = 500 * time.Millisecond
	// minUnreservedWait is how long a prewrite waits for a holder that may release the key without writing it.
	minUnreservedWait = 10 * time.Millisecond
)

// errKeyReserved ends an evaluation that met a foreign reservation. Like errLockFound, it needs no confirmation.
var errKeyReserved = fmt.Errorf("%w or reservation", errLockFound)

// reserveCall is one ReserveKeys request.
type reserveCall struct {
	*store
	request   *pb.ReserveKeysRequest
	ticket    reservation.Ticket
	deadline  time.Time // Set by the first wait.
	hasWaited bool      // For a key.
}

// ReserveKeys implements groupcommit.Host and serves MethodReserveKeys. The keys may lie in several ranges that the store
// leads. The answer needs no confirmation, because reservations are advisory and prewrite validates the values.
func (s *store) ReserveKeys(ctx context.Context, request *pb.ReserveKeysRequest, response *pb.ReserveKeysResponse) error {
	if err := validateReserveRequest(request); err != nil {
		return err
	}
	call := reserveCall{store: s, request: request, ticket: reservation.Ticket{
		Owner: request.Owner, Priority: request.Priority, HomeKey: request.HomeKey,
		TTL:    min(time.Duration(max(request.TtlMs, 1))*time.Millisecond, reservation.MaxTTL),
		IsHome: bytes.Equal(request.Keys[0], request.HomeKey), IsInteractive: len(request.HomeKey) == 0,
	}}
	if request.IsRenewal {
		s.reservations.GetLease(request.Owner).ExtendReservations()
		_, err := s.findLeader(ctx, request.Keys[0]) // The caller's router takes a success for a working route.
		return err
	}
	if request.HasLease {
		call.ticket.Lease = s.reservations.GetLease(request.Owner)
	}
	var reads []pb.ReservedKey
	if len(request.HomeKey) > 0 {
		reads = make([]pb.ReservedKey, len(request.Keys))
	}
	var overlapHomeKey []byte
	if batch.IsOverlapHomeKey(request.HomeKey) {
		overlapHomeKey = request.HomeKey
	}
	if len(request.Keys) > 1 && len(request.IsOptional) == 0 && !request.SkipsBusyKeys {
		call.deadline = time.Now().Add(maxReserveWait)
		hasTurn, leaveQueue := s.setQueue.WaitForTurn(ctx, call.ticket, request.Keys, call.deadline)
		defer leaveQueue()
		if !hasTurn {
			response.Status = pb.ReserveStatus_RESERVE_STATUS_TIMED_OUT
		}
	}
	var err error
	size := 0
	for index, key := range request.Keys {
		hash := reservation.HashKey(key)
		var read *pb.ReservedKey
		if reads != nil {
			read = &reads[index]
			response.Keys = append(response.Keys, read)
		}
		if err == nil && response.Status == pb.ReserveStatus_RESERVE_STATUS_GRANTED {
			response.Status, err = call.reserveKey(ctx, index, hash, read)
		}
		if read == nil {
			continue
		}
		if read.Rank = s.ranks.GetRank(hash); read.Rank > 0 {
			read.CompetingOverlapHomeKey = s.ranks.ExchangeOverlapHome(hash, overlapHomeKey)
		}
		if size += len(read.Value); size > batch.MaxSize && err == nil {
			err = kv.NewError(pb.Code_CODE_TOO_LARGE, "values have %d bytes: the limit of one reply is %d bytes",
				size, batch.MaxSize)
		}
	}
	if err != nil || response.Status != pb.ReserveStatus_RESERVE_STATUS_GRANTED && !request.HasLease {
		s.releaseReservations(request.Keys, request.Owner)
	}
	return err
}

func validateReserveRequest(request *pb.ReserveKeysRequest) error {
	keyCount, flagCount := len(request.Keys), len(request.IsOptional)
	if request.Owner == 0 || keyCount > batch.MaxOperationCount ||
		flagCount != 0 && (flagCount != keyCount || len(request.HomeKey) > 0) {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
			"reservation has owner=%d, %d keys and %d is_optional flags: expected an owner, at most %d keys, "+
				"and either no flags or one for each key and no home_key",
			request.Owner, keyCount, flagCount, batch.MaxOperationCount)
	}
	return validateKeys(request.Keys)
}

// reserveKey waits until the caller holds the key at index and the key has no lock. It then fills read, if not nil.
func (c *reserveCall) reserveKey(ctx context.Context, index int, hash reservation.KeyHash, read *pb.ReservedKey) (
	status pb.ReserveStatus, err error,
) {
	request, key := c.request, c.request.Keys[index]
	c.ticket.OutranksHome = c.isOutrankedByHome(hash)
	if request.HomeRank > 0 {
		if homeHash := reservation.HashKey(request.HomeKey); homeHash != hash {
			c.ranks.RecordPartner(hash, homeHash)
		}
	}
	for hasWaited := false; ; hasWaited = true {
		view, err := c.findLeader(ctx, key)
		if err != nil {
			return status, err
		}
		if !hasWaited && len(request.IsOptional) > 0 && request.IsOptional[index] {
			isReserved, _ := c.reservations.CheckWrite(hash, request.Owner)
			if !isReserved && view.columns.GetLock(key) == nil {
				return status, nil
			}
		}
		c.ticket.IsRepeated = hasWaited
		isHolder := c.reservations.TryAcquire(hash, c.ticket)
		if isHolder {
			// A prewrite that was admitted before this reservation holds the latch until its lock is visible.
			view.latches.awaitLatch(key)
			isUnlocked, err := view.readUnlockedKey(key, read, hasWaited)
			if isUnlocked || err != nil {
				return status, err
			}
		}
		if !hasWaited {
			c.ranks.RecordContention(hash)
			if read != nil {
				competitors := c.reservations.FindCompetitors(hash, request.Owner)
				read.CompetingPriority, read.HasManyCompetitors = competitors.Priority, competitors.AreMany
			}
			if request.MayRedirect &&
				reservation.IsPreferredHome(key, c.ranks.GetRank(hash), request.HomeKey, request.HomeRank) {
				return pb.ReserveStatus_RESERVE_STATUS_REDIRECTED, nil
			}
		}
		if request.SkipsBusyKeys && read != nil {
			read.IsBusy = true
			return status, nil
		}
		if c.deadline.IsZero() {
			c.deadline = time.Now().Add(maxReserveWait)
		}
		if !c.hasWaited {
			c.hasWaited = true
			if len(request.Keys) > reservation.MaxSmallKeyCount && len(request.IsOptional) == 0 {
				c.acquireRemainingKeys(ctx, index)
				continue
			}
		}
		if mayContinue, err := c.waitForKey(ctx, view, key, isHolder); !mayContinue {
			return pb.ReserveStatus_RESERVE_STATUS_TIMED_OUT, err
		}
		if c.ticket.IsInteractive && !c.reservations.IsHolder(hash, request.Owner) {
			// The caller may have given up and released the key during the wait. Nothing would release it again.
			return pb.ReserveStatus_RESERVE_STATUS_TIMED_OUT, nil
		}
	}
}

func (c *reserveCall) isOutrankedByHome(hash reservation.KeyHash) bool {
	return c.request.HomeRank > 0 && c.request.HomeRank > c.ranks.GetRank(hash)
}

// acquireRemainingKeys joins the queues of all keys from startIndex on, and waits for them together. One after another,
// the waits would add up beyond the deadline, and other writers would take the later keys meanwhile.
func (c *reserveCall) acquireRemainingKeys(ctx context.Context, startIndex int) {
	var waits sync.WaitGroup
	table, deadline := &c.reservations, c.deadline
	for _, key := range c.request.Keys[startIndex:] {
		hash, ticket := reservation.HashKey(key), c.ticket
		if !table.TryAcquire(hash, ticket) {
			waits.Go(func() { _, _ = table.Acquire(ctx, hash, ticket, deadline) }) // reserveKey meets any failure again.
		}
	}
	waits.Wait()
}

// waitForKey waits for the reservation of key or, if the caller holds that, for the removal of its lock.
func (c *reserveCall) waitForKey(ctx context.Context, view *rangeView, key []byte, isHolder bool) (bool, error) {
	if !isHolder {
		ticket, executor := c.ticket, c.executor
		isInteractive := ticket.IsInteractive
		ticket.RequestYield = func(homeKey []byte) {
			executor.RequestYield(&pb.YieldClaimRequest{HomeKey: homeKey, Key: key, IsInteractive: isInteractive})
		}
		return c.reservations.Acquire(ctx, reservation.HashKey(key), ticket, c.deadline)
	}
	lock := view.columns.GetLock(key)
	if lock == nil {
		return true, nil
	}
	if ticket := c.ticket; ticket.IsHome {
		// If the TTL expired during the wait, the lock's writer would reserve the key again and the group would lose its
		// turn. reserveKey restores the TTL.
		ticket.TTL += time.Until(c.deadline)
		c.reservations.TryAcquire(reservation.HashKey(key), ticket)
	}
	// The caller holds no lock, so it may wait for a transaction of any age.
	err := view.settleLockForWrite(ctx, lock, c.request.Keys, math.MaxUint64, c.deadline)
	if kv.HasCode(err, pb.Code_CODE_KEY_LOCKED) || kv.HasCode(err, pb.Code_CODE_UNAVAILABLE) {
		return false, nil
	}
	return err == nil, err
}

// readUnlockedKey reports whether key has no lock and, if so and read is not nil, fills read.
func (v *rangeView) readUnlockedKey(key []byte, read *pb.ReservedKey, isContended bool) (bool, error) {
	if read == nil {
		return v.columns.GetLock(key) == nil, nil
	}
	latest, lock, err := v.columns.GetLatestValue(key)
	if lock != nil || !v.isCurrent() {
		return false, nil
	}
	read.Value, read.Found, read.ReadTs, read.CommitTs = latest.Value, latest.Found, latest.ReadTS, latest.CommitTS
	if isContended { // The previous holder may have committed a lock record, which CommitTS omits.
		read.CommitTs = latest.ReadTS
	}
	return true, v.store.checkEngineError(err)
}

// ReleaseKeys implements groupcommit.Host and serves MethodReleaseKeys.
func (s *store) ReleaseKeys(_ context.Context, request *pb.ReleaseKeysRequest, _ *pb.Empty) error {
	s.reservations.EndLease(request.Owner)
	s.releaseReservations(request.Keys, request.Owner)
	return nil
}

// UpdatePriority implements groupcommit.Host and serves MethodUpdatePriority.
func (s *store) UpdatePriority(ctx context.Context, request *pb.UpdatePriorityRequest, response *pb.UpdatePriorityResponse) error {
	if err := s.CheckLeader(ctx, request.Key); err != nil {
		return err
	}
	response.IsFound = s.reservations.UpdatePriority(reservation.HashKey(request.Key), request.Owner, request.Priority)
	return nil
}

func (s *store) releaseReservations(keys [][]byte, owner uint64) {
	if owner == 0 {
		return
	}
	for _, key := range keys {
		s.reservations.Release(reservation.HashKey(key), owner)
	}
}

// foreignReservation is another writer's reservation of a key of a prewrite.
type foreignReservation struct {
	key      []byte
	released <-chan struct{} // Nil if other writers wait too.
}

// findForeignReservation returns the first of keys that a writer other than owner holds, or a zero value. The caller
// holds the latches of keys.
func (s *store) findForeignReservation(keys [][]byte, owner uint64) foreignReservation {
	for _, key := range keys {
		if isReserved, released := s.reservations.CheckWrite(reservation.HashKey(key), owner); isReserved {
			return foreignReservation{key, released}
		}
	}
	return foreignReservation{}
}

// waitForReservation returns nil once reserved is released, and CODE_KEY_LOCKED if the transaction that started at
// startTS must abort instead. The wait is short, because the holder may be waiting for a lock of that transaction.
func (s *store) waitForReservation(
	ctx context.Context, reserved foreignReservation, startTS kv.Timestamp, deadline time.Time,
) error {
	timeout := min(minUnreservedWait+s.GetExpectedLockTime(), time.Until(deadline))
	if reserved.released != nil && timeout > 0 {
		timer := time.NewTimer(timeout)
		defer timer.Stop()
		select {
		case <-reserved.released:
			return nil
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	err := kv.NewError(pb.Code_CODE_KEY_LOCKED,
		"write conflict: key=%q start_ts=%d is reserved by another writer: retry with a new start_ts",
		reserved.key, startTS)
	err.Key = reserved.key
	return err
}
