package coordinator

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// LockReservationTTL is the time after its last request at which a store ends a reservation of lock memory.
	LockReservationTTL = 3 * time.Second
	// MaxSmallKeyCount is the number of keys up to which a transaction may use the lock memory that is kept for small ones.
	MaxSmallKeyCount = 64

	// A transaction reserves lock memory on the stores on which it reaches either bound.
	minReservedKeyCount = 2048
	minReservedSize     = 512 << 10
)

// measureLocks returns the reservations that the ascending mutations of startTS need.
func (c *Coordinator) measureLocks(
	ctx context.Context, startTS kv.Timestamp, mutations []*pb.Mutation,
) (map[routing.Store]*pb.ReserveLockMemoryRequest, error) {
	requests := make(map[routing.Store]*pb.ReserveLockMemoryRequest)
	for len(mutations) > 0 {
		route, err := c.router.LocateKey(ctx, mutations[0].Key)
		if err != nil {
			return nil, err
		}
		var keyCount, size int
		for ; len(mutations) > 0 && kv.IsBeforeEnd(mutations[0].Key, route.Range.EndKey); mutations = mutations[1:] {
			keyCount, size = keyCount+1, size+len(mutations[0].Key)
			if valueSize := len(mutations[0].Value); valueSize <= kv.MaxShortValueSize {
				size += valueSize
			}
		}
		for _, store := range route.ListStores() {
			request := cmp.Or(requests[store], &pb.ReserveLockMemoryRequest{StartTs: startTS})
			request.KeyCount, request.Size = request.KeyCount+uint32(keyCount), request.Size+uint32(size)
			requests[store] = request
		}
	}
	maps.DeleteFunc(requests, func(_ routing.Store, request *pb.ReserveLockMemoryRequest) bool {
		return request.KeyCount < minReservedKeyCount && request.Size < minReservedSize
	})
	return requests, nil
}

// reserveLockMemory returns once every store that will hold many locks of the ascending mutations has granted their
// memory. It asks in the order of the stores' ids, which prevents deadlock. Unless it fails, the caller calls release.
func (c *Coordinator) reserveLockMemory(
	ctx context.Context, startTS kv.Timestamp, mutations []*pb.Mutation,
) (release func(), err error) {
	requests, err := c.measureLocks(ctx, startTS, mutations)
	if err != nil || len(requests) == 0 {
		return func() {}, err
	}
	stores := slices.SortedFunc(maps.Keys(requests), func(a, b routing.Store) int {
		return cmp.Compare(a.GetNodeID(), b.GetNodeID())
	})
	stores = c.selectAnsweringStores(ctx, startTS, stores)
	var requestedCount atomic.Int64
	renewalCtx, stopRenewals := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	renewals.Go(func() {
		for retry.Sleep(renewalCtx, LockReservationTTL/4) == nil {
			for _, store := range stores[:requestedCount.Load()] {
				c.router.NotifyStore(store, transport.MethodReserveLockMemory, requests[store], &pb.Empty{})
			}
		}
	})
	release = func() {
		stopRenewals()
		renewals.Wait()
		for _, store := range stores[:requestedCount.Load()] {
			request := &pb.ReserveLockMemoryRequest{StartTs: startTS}
			c.router.NotifyStore(store, transport.MethodReserveLockMemory, request, &pb.Empty{})
		}
	}
	groupSize := 1
	if hasRestoreAccess(ctx) { // A restore is the only writer, so it cannot deadlock, and spares a round trip for each store.
		groupSize = max(len(stores), 1)
	}
	for group := range slices.Chunk(stores, groupSize) {
		requestedCount.Add(int64(len(group)))
		var waits errgroup.Group
		for _, store := range group {
			waits.Go(func() error { return c.waitForLockMemory(ctx, store, requests[store]) })
		}
		if err := waits.Wait(); err != nil {
			release()
			return nil, err
		}
	}
	return release, nil
}

// selectAnsweringStores sends stores a request that reserves nothing. They get it in parallel, so that silent stores
// cost one timeout together.
func (c *Coordinator) selectAnsweringStores(ctx context.Context, startTS kv.Timestamp, stores []routing.Store) []routing.Store {
	var calls sync.WaitGroup
	errs := make([]error, len(stores))
	for index, store := range stores {
		calls.Go(func() {
			request := &pb.ReserveLockMemoryRequest{StartTs: startTS}
			errs[index] = c.router.CallStore(ctx, store, transport.MethodReserveLockMemory, request, &pb.Empty{})
		})
	}
	calls.Wait()
	var answering []routing.Store
	for index, err := range errs {
		if err == nil || kv.HasCode(err, pb.Code_CODE_OVERLOADED) {
			answering = append(answering, stores[index])
		}
	}
	return answering
}

// waitForLockMemory skips a store that does not answer or frees no locks, because its ranges may have a majority without it.
func (c *Coordinator) waitForLockMemory(
	ctx context.Context, store routing.Store, request *pb.ReserveLockMemoryRequest,
) error {
	backoff := routing.NewBackoff()
	var refusal error
	for {
		err := c.router.CallStore(ctx, store, transport.MethodReserveLockMemory, request, &pb.Empty{})
		switch {
		case ctx.Err() != nil:
			return retry.NewError(ctx, "wait for the lock memory of earlier large transactions", refusal)
		case kv.HasCode(err, pb.Code_CODE_TOO_LARGE):
			return err
		case !kv.HasCode(err, pb.Code_CODE_OVERLOADED):
			return nil
		}
		refusal = err
		_ = backoff.Wait(ctx) // The next iteration reports the end of ctx.
	}
}
