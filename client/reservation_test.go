package client_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The lock outlasts the 40 ms TTL of a new home's reservation.
func TestGroupKeepsItsTurnWhileItWaitsForALock(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		key, router := []byte("hot"), f.cluster.Admin.Router
		f.executeBatch(client.AddInt64(key, 1))
		startTS := uint64(f.openSnapshot().GetTimestamp())
		f.requireSuccess(router.CallKey(f.ctx, key, transport.MethodPrewrite, &pb.PrewriteRequest{
			StartTs: startTS, PrimaryKey: key, LockTtlMs: 10_000,
			Mutations: []*pb.Mutation{{Key: key, Kind: pb.MutationKind_MUTATION_KIND_LOCK}},
		}, &pb.PrewriteResponse{}))
		var calls sync.WaitGroup
		defer calls.Wait()
		var batchErr error
		var batchEndTime time.Time
		calls.Go(func() {
			_, batchErr = f.client.ExecuteBatch(f.ctx, client.AddInt64(key, 1))
			batchEndTime = time.Now()
		})
		time.Sleep(200 * time.Millisecond)
		calls.Go(func() { // A younger writer, which never releases the key.
			request := &pb.ReserveKeysRequest{Keys: [][]byte{key}, Owner: 1, Priority: ^uint64(0), TtlMs: 2000}
			if err := router.CallKey(f.ctx, key, transport.MethodReserveKeys, request, &pb.ReserveKeysResponse{}); err != nil {
				f.Errorf("reserve key=%q: %v", key, err)
			}
		})
		time.Sleep(50 * time.Millisecond)
		f.requireSuccess(router.CallKey(f.ctx, key, transport.MethodCommit,
			&pb.CommitRequest{StartTs: startTS, Keys: [][]byte{key}}, &pb.CommitResponse{}))
		unlockTime := time.Now()
		calls.Wait()
		f.requireSuccess(batchErr)
		if latency := batchEndTime.Sub(unlockTime); latency > 50*time.Millisecond {
			f.Fatalf("the batch committed %v after the removal of the lock: expected at most 50ms", latency)
		}
	})
}

const remotePrewriteDelay = 150 * time.Millisecond

// recordRemoteReservations returns the requests of a home whose groups wait remotePrewriteDelay for another store.
func (f *fixture) recordRemoteReservations() []*pb.ReserveKeysRequest {
	remoteKey := f.findForeignKey("a/payer", "payee")
	var mutex sync.Mutex
	var requests []*pb.ReserveKeysRequest
	f.cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
		request := new(pb.ReserveKeysRequest)
		switch {
		case frame.Kind != transport.FrameRequest:
		case frame.Method == transport.MethodPrewrite && containsText(frame.Payload, string(remoteKey)):
			return simnet.Action{Delay: remotePrewriteDelay}
		case frame.Method == transport.MethodReserveKeys && request.UnmarshalVT(frame.Payload) == nil:
			mutex.Lock()
			defer mutex.Unlock()
			requests = append(requests, request)
		}
		return simnet.Action{}
	})
	f.runLoad(4, time.Second, func(index int) error {
		time.Sleep(time.Duration(index) * remotePrewriteDelay / 4) // Batches arrive while a group runs.
		return f.transferByBatch(f.client, []byte("a/payer"), remoteKey)
	})
	mutex.Lock()
	defer mutex.Unlock()
	if len(requests) < 2 {
		f.Fatalf("request_count=%d: expected at least 2", len(requests))
	}
	return slices.Clone(requests)
}

// A reservation must outlast the running group and the prewrite of the next, although the home's own store is fast.
func TestReservationTTLCoversGroupsOnASlowRemoteRange(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		var maxTTL time.Duration
		for _, request := range f.recordRemoteReservations() {
			maxTTL = max(maxTTL, time.Duration(request.TtlMs)*time.Millisecond)
		}
		if maxTTL < 3*remotePrewriteDelay {
			f.Fatalf("max_ttl=%v: expected at least %v", maxTTL, 3*remotePrewriteDelay)
		}
	})
}

func TestBatchesThatJoinAClaimCanBeRedirected(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		for index, request := range f.recordRemoteReservations() {
			if !request.MayRedirect {
				f.Fatalf("request %d has may_redirect=false: expected true, because no batch was redirected", index)
			}
		}
	})
}
