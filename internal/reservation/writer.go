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
	// maxOptionalKeyCount is the size of the largest write set that is checked for further contended keys.
	maxOptionalKeyCount = 16
)

// Writer holds the reservations of an interactive transaction across its attempts. It is not safe for concurrent use.
type Writer struct {
	Router *routing.Router
	// Owner is the start timestamp of the first attempt. It is also the priority.
	Owner kv.Timestamp

	conflictKeys [][]byte // Oldest first.
	heldKeys     [][]byte // Ascending.
}

// ReserveKeys reserves conflictKey, the keys of earlier conflicts, and those keys of the aborted attempt's mutations
// that other writers hold. The remaining keys stay free, because the wait for a hot key can be long.
func (w *Writer) ReserveKeys(
	ctx context.Context, conflictKey []byte, mutations []*pb.Mutation, ttl time.Duration,
) error {
	if !containsKey(w.conflictKeys, conflictKey) {
		w.conflictKeys = append(w.conflictKeys[max(len(w.conflictKeys)+1-maxConflictKeyCount, 0):], conflictKey)
	}
	keys := slices.Clone(w.conflictKeys)
	if len(mutations) <= maxOptionalKeyCount {
		for _, mutation := range mutations {
			keys = append(keys, mutation.Key)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	w.heldKeys = slices.DeleteFunc(w.heldKeys, func(key []byte) bool { return containsKey(keys, key) })
	w.ReleaseKeys(nil)
	w.heldKeys = keys

	request := &pb.ReserveKeysRequest{
		Keys: keys, Owner: w.Owner, Priority: w.Owner, TtlMs: uint32(min(ttl, MaxTTL).Milliseconds()),
	}
	for _, key := range keys {
		request.IsOptional = append(request.IsOptional, !containsKey(w.conflictKeys, key))
	}
	for {
		var mutex sync.Mutex
		var failure error
		isGranted := true
		SendRequest(ctx, w.Router, request, func(_, _ int, response *pb.ReserveKeysResponse, err error) {
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failure = err
			}
			isGranted = isGranted && response.GetStatus() == pb.ReserveStatus_RESERVE_STATUS_GRANTED
		})
		if failure != nil || isGranted {
			return failure
		}
	}
}

// ReleaseKeys releases the reservations, except those that the prewrite of committed has consumed.
func (w *Writer) ReleaseKeys(committed []*pb.Mutation) {
	SendRelease(w.Router, slices.DeleteFunc(w.heldKeys, func(key []byte) bool {
		return slices.ContainsFunc(committed, func(mutation *pb.Mutation) bool { return bytes.Equal(mutation.Key, key) })
	}), w.Owner)
	w.heldKeys = nil
}

func containsKey(keys [][]byte, key []byte) bool {
	return slices.ContainsFunc(keys, func(other []byte) bool { return bytes.Equal(other, key) })
}
