package coordinator

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Bounds on one request, which a single item may exceed, and on the requests that one operation sends together.
const (
	maxRequestSize     = 1 << 20
	maxRequestKeyCount = 4096
	maxParallelSize    = 8 << 20
	// A group of batches writes to hundreds of ranges and holds a hot key meanwhile, so writes go out in one round.
	maxParallelWriteCount = 1024
	maxParallelReadCount  = 32 // Each reply may be large.
)

// rangeOperation describes how items with keys become requests to ranges.
type rangeOperation[Item any] struct {
	isRead bool
	// describeItem returns the key of item and the bytes that it adds to a request.
	describeItem func(item Item) (key []byte, size int)
	// newCall returns the method, request and response for items of one range.
	newCall func(items []Item) routing.Call
	// finishCall, if not nil, receives every call, failed ones included. After a success, it returns the items that
	// must be sent again.
	finishCall func(items []Item, call *routing.Call) (remaining []Item, err error)
}

func describeKey(key []byte) ([]byte, int) { return key, len(key) }

func describeMutation(mutation *pb.Mutation) ([]byte, int) {
	return mutation.Key, len(mutation.Key) + len(mutation.Value)
}

// measureRequest returns the length and size of the longest prefix of the non-empty items that fits in one request to
// a range that ends at endKey and holds the first item.
func measureRequest[Item any](items []Item, endKey []byte, describeItem func(Item) ([]byte, int)) (count, size int) {
	for _, item := range items[:min(len(items), maxRequestKeyCount)] {
		key, itemSize := describeItem(item)
		if count > 0 && (size+itemSize > maxRequestSize || !kv.IsBeforeEnd(key, endKey)) {
			break
		}
		count, size = count+1, size+itemSize
	}
	return count, size
}

// sendByRange sends items, which are in key order, in bounded requests with bounded parallelism. It regroups the
// items of a range that has split, and stops at the first failure.
func sendByRange[Item any](
	ctx context.Context, router *routing.Router, items []Item, operation rangeOperation[Item],
) error {
	if len(items) == 0 {
		return nil
	}
	maxParallelCount := maxParallelWriteCount
	if operation.isRead {
		maxParallelCount = maxParallelReadCount
	}
	// The capacities keep the slices of a small operation on the stack.
	pending := append(make([][]Item, 0, 4), items)
	groups, calls := make([][]Item, 0, 4), make([]routing.Call, 0, min(len(items), 4))
	for len(pending) > 0 {
		groups, calls = groups[:0], calls[:0]
		for totalSize := 0; len(pending) > 0 && len(calls) < maxParallelCount && totalSize < maxParallelSize; {
			next := pending[len(pending)-1]
			firstKey, _ := operation.describeItem(next[0])
			route, err := router.LocateKey(ctx, firstKey)
			if err != nil {
				return err
			}
			count, size := measureRequest(next, route.Range.EndKey, operation.describeItem)
			if pending = pending[:len(pending)-1]; count < len(next) {
				pending = append(pending, next[count:])
			}
			call := operation.newCall(next[:count:count])
			call.Key = firstKey
			call.LastKey, _ = operation.describeItem(next[count-1])
			groups, calls, totalSize = append(groups, next[:count]), append(calls, call), totalSize+size
		}

		firstError := router.SendAll(ctx, calls)
		for i, group := range groups {
			var remaining []Item
			if operation.finishCall != nil {
				var err error
				if remaining, err = operation.finishCall(group, &calls[i]); firstError == nil {
					firstError = err
				}
			}
			if errors.Is(calls[i].Err, routing.ErrRangeSplit) {
				remaining = group
			}
			if len(remaining) > 0 {
				pending = append(pending, remaining)
			}
		}
		if firstError != nil {
			return firstError
		}
	}
	return nil
}

// sortKeys returns the distinct keys in ascending order, in a new slice.
func sortKeys(keys [][]byte) [][]byte {
	sorted := slices.Clone(keys)
	slices.SortFunc(sorted, bytes.Compare)
	return slices.CompactFunc(sorted, bytes.Equal)
}

// sendKeys sends the distinct keys to their ranges, in requests of method that have an empty response.
func (c *Coordinator) sendKeys(
	ctx context.Context, keys [][]byte, method transport.Method, newRequest func(keys [][]byte) transport.Message,
) error {
	return sendByRange(ctx, c.router, sortKeys(keys), rangeOperation[[]byte]{
		describeItem: describeKey,
		newCall: func(keys [][]byte) routing.Call {
			return routing.Call{Method: method, Request: newRequest(keys), Response: &pb.Empty{}}
		},
	})
}
