package reservation

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// maxRequestKeyCount is the number of keys that a store accepts in one request.
const maxRequestKeyCount = 1024

// Receiver takes the result for the keys [start, end) of a request. It may be called concurrently for disjoint spans.
type Receiver func(start, end int, response *pb.ReserveKeysResponse, err error)

// SendRequest sends the keys of request to their ranges in parallel. It passes each range's result to receive as it
// arrives, so that a slow range delays no other, and returns after the last one.
func SendRequest(ctx context.Context, router *routing.Router, request *pb.ReserveKeysRequest, receive Receiver) {
	sendSpan(ctx, router, request, 0, len(request.Keys), receive)
}

func sendSpan(
	ctx context.Context, router *routing.Router, request *pb.ReserveKeysRequest, start, end int, receive Receiver,
) {
	for {
		route, err := router.LocateKey(ctx, request.Keys[start])
		if err != nil {
			receive(start, end, nil, err)
			return
		}
		if middle := start + countKeysInRange(request.Keys[start:end], route); middle < end {
			var remainder sync.WaitGroup
			remainder.Go(func() { sendSpan(ctx, router, request, middle, end, receive) })
			sendSpan(ctx, router, request, start, middle, receive)
			remainder.Wait()
			return
		}
		response := new(pb.ReserveKeysResponse)
		err = router.Send(ctx, &routing.Call{
			Method: transport.MethodReserveKeys, Request: sliceRequest(request, start, end), Response: response,
			Key: request.Keys[start], LastKey: request.Keys[end-1],
		})
		if !errors.Is(err, routing.ErrRangeSplit) {
			receive(start, end, response, err)
			return
		}
	}
}

// countKeysInRange returns how many of the ascending keys route holds. It holds the first.
func countKeysInRange(keys [][]byte, route *routing.Route) int {
	count := 1
	for count < len(keys) && kv.IsBeforeEnd(keys[count], route.Range.EndKey) {
		count++
	}
	return count
}

func sliceRequest(request *pb.ReserveKeysRequest, start, end int) *pb.ReserveKeysRequest {
	if end-start == len(request.Keys) {
		return request
	}
	part := &pb.ReserveKeysRequest{
		Keys: request.Keys[start:end], Owner: request.Owner, Priority: request.Priority, TtlMs: request.TtlMs,
		HomeKey: request.HomeKey, HomeRank: request.HomeRank, MayRedirect: request.MayRedirect, HasLease: request.HasLease,
		SkipsBusyKeys: request.SkipsBusyKeys,
	}
	if len(request.IsOptional) > 0 {
		part.IsOptional = request.IsOptional[start:end]
	}
	return part
}

// SendRelease releases owner's reservations of the ascending keys without a wait or a retry: a lost request delays a
// key by one TTL.
func SendRelease(router *routing.Router, keys [][]byte, owner uint64) {
	for route, part := range groupByCachedRoute(router, keys) {
		for chunk := range slices.Chunk(part, maxRequestKeyCount) {
			request := &pb.ReleaseKeysRequest{Keys: chunk, Owner: owner}
			router.StartRoute(route, transport.MethodReleaseKeys, request, new(pb.Empty), func(error) {})
		}
	}
}

// sendRenewal extends owner's reservations on the leaders of the ascending keys, without a wait or a retry.
func sendRenewal(router *routing.Router, keys [][]byte, owner uint64) {
	for route, part := range groupByCachedRoute(router, keys) {
		request := &pb.ReserveKeysRequest{Keys: part[:1], Owner: owner, IsRenewal: true}
		router.StartRoute(route, transport.MethodReserveKeys, request, new(pb.ReserveKeysResponse), func(error) {})
	}
}

// groupByCachedRoute yields the ascending keys range by range. It omits those without a cached route.
func groupByCachedRoute(router *routing.Router, keys [][]byte) iter.Seq2[*routing.Route, [][]byte] {
	return func(yield func(*routing.Route, [][]byte) bool) {
		for len(keys) > 0 {
			count := 1
			if route := router.GetCachedRoute(keys[0]); route != nil {
				if count = countKeysInRange(keys, route); !yield(route, keys[:count]) {
					return
				}
			}
			keys = keys[count:]
		}
	}
}
