package reservation

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	maxConflictKeyCount = 64
	// attemptTTLFactor converts a TTL, which covers an attempt up to its prewrite, to the duration of the whole attempt.
	attemptTTLFactor = 2
	// maxUnusedTimeDivisor bounds the part of its remaining time during which a writer does not wait, since a TTL has much slack.
	maxUnusedTimeDivisor = 3
)

// Writer holds the reservations of an interactive transaction across its attempts. It is not safe for concurrent use.
type Writer struct {
	Router *routing.Router
	// Owner is the start timestamp of the first attempt. It is also the priority.
	Owner kv.Timestamp
	// OutageTimeout, if positive, ends the reservation of a whole write set, granted or not, when one of its ranges has
	// no leader for that long.
	OutageTimeout time.Duration

	conflictKeys  [][]byte // Oldest first.
	heldKeys      [][]byte // Ascending.
	stopRenewals  func()   // Nil unless the reservations are being renewed.
	needsWholeSet bool     // Set by ReserveAllKeys.
}

// ReserveKeys reserves conflictKey, the keys of earlier conflicts, and those keys of the aborted attempt's mutations
// that other writers hold. The remaining keys stay free, because the wait for a hot key can be long. Only a large
// write set is reserved as a whole, since it would otherwise meet another conflict in every attempt.
func (w *Writer) ReserveKeys(
	ctx context.Context, conflictKey []byte, mutations []*pb.Mutation, ttl time.Duration,
) error {
	if !containsKey(w.conflictKeys, conflictKey) {
		w.conflictKeys = append(w.conflictKeys[max(len(w.conflictKeys)+1-maxConflictKeyCount, 0):], conflictKey)
	}
	keys, isSmall := slices.Clone(w.conflictKeys), len(mutations) <= MaxSmallKeyCount
	isWholeSet := !isSmall && (w.needsWholeSet || len(w.conflictKeys) > 1 || len(mutations) > maxRequestKeyCount)
	if isSmall || isWholeSet {
		for _, mutation := range mutations {
			keys = append(keys, mutation.Key)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	w.heldKeys = slices.DeleteFunc(w.heldKeys, func(key []byte) bool {
		_, isKept := slices.BinarySearchFunc(keys, key, bytes.Compare)
		return isKept
	})
	w.ReleaseKeys(nil)
	w.heldKeys = keys
	if isWholeSet {
		return w.reserveWriteSet(ctx, ttl)
	}

	request := &pb.ReserveKeysRequest{
		Keys: keys, Owner: w.Owner, Priority: w.Owner, TtlMs: uint32(min(ttl, MaxTTL).Milliseconds()),
	}
	for _, key := range keys {
		request.IsOptional = append(request.IsOptional, !containsKey(w.conflictKeys, key))
	}
	return w.waitForTurn(ctx, request, attemptTTLFactor*ttl)
}

// ReserveAllKeys precedes the first attempt of a large write set with keys that is known to be contended.
func (w *Writer) ReserveAllKeys(ctx context.Context, keys [][]byte, ttl time.Duration) error {
	w.needsWholeSet, w.heldKeys = true, slices.CompactFunc(slices.SortedFunc(slices.Values(keys), bytes.Compare), bytes.Equal)
	return w.reserveWriteSet(ctx, ttl)
}

// waitForTurn repeats request until it is granted. It leaves the queue once ctx has less than attemptDuration left, and then waits for
// the end of ctx. The oldest writer of an overloaded key is always about to expire, so each turn would otherwise be lost.
func (w *Writer) waitForTurn(ctx context.Context, request *pb.ReserveKeysRequest, attemptDuration time.Duration) error {
	waitContext := ctx
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		waitContext, cancel = context.WithDeadline(ctx, deadline.Add(-min(attemptDuration, time.Until(deadline)/maxUnusedTimeDivisor)))
		defer cancel()
	}
	for {
		refusedKeys, err := w.sendReservation(waitContext, request)
		if err != nil && waitContext.Err() != nil {
			w.ReleaseKeys(nil)
			<-ctx.Done()
		}
		if err != nil || len(refusedKeys) == 0 {
			return err
		}
	}
}

// sendReservation returns the ascending keys of request that were not granted.
func (w *Writer) sendReservation(ctx context.Context, request *pb.ReserveKeysRequest) (refusedKeys [][]byte, failure error) {
	var mutex sync.Mutex
	SendRequest(ctx, w.Router, request, func(start, end int, response *pb.ReserveKeysResponse, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			failure = err
		} else if response.Status != pb.ReserveStatus_RESERVE_STATUS_GRANTED {
			refusedKeys = append(refusedKeys, request.Keys[start:end]...)
		}
	})
	slices.SortFunc(refusedKeys, bytes.Compare)
	return refusedKeys, failure
}

// ReleaseKeys releases the reservations, except those that the prewrite of committed has consumed.
func (w *Writer) ReleaseKeys(committed []*pb.Mutation) {
	if w.stopRenewals != nil {
		w.stopRenewals()
		w.stopRenewals = nil
	}
	if len(w.heldKeys) == 0 {
		return
	}
	isConsumed := make([]bool, len(w.heldKeys))
	for _, mutation := range committed {
		if index, isHeld := slices.BinarySearchFunc(w.heldKeys, mutation.Key, bytes.Compare); isHeld {
			isConsumed[index] = true
		}
	}
	var keys [][]byte
	for index, key := range w.heldKeys {
		if !isConsumed[index] {
			keys = append(keys, key)
		}
	}
	SendRelease(w.Router, keys, w.Owner)
	w.heldKeys = nil
}

// AbandonKeys makes ReleaseKeys leave the reservations to expire, as a crash of their owner does.
func (w *Writer) AbandonKeys() { w.heldKeys = nil }

func containsKey(keys [][]byte, key []byte) bool {
	return slices.ContainsFunc(keys, func(other []byte) bool { return bytes.Equal(other, key) })
}
