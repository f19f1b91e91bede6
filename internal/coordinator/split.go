package coordinator

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	maxSplitKeyCount = 128 // Keys in one split command.
	splitFanOut      = 16  // Ranges into which each stage of a large split divides a range.
)

// SplitAndScatterRanges is SplitRanges and ScatterRanges for non-empty keys. Many keys take several stages, because the
// leader of a split range sends the snapshots of all of its parts.
func (c *Coordinator) SplitAndScatterRanges(ctx context.Context, keys [][]byte) error {
	if keys = sortKeys(keys); len(keys) > maxSplitKeyCount {
		var coarseKeys [][]byte
		for chunk := range slices.Chunk(keys, splitFanOut) {
			coarseKeys = append(coarseKeys, chunk[0])
		}
		if err := c.SplitAndScatterRanges(ctx, coarseKeys); err != nil {
			return err
		}
	}
	if err := c.SplitRanges(ctx, keys); err != nil {
		return err
	}
	return c.ScatterRanges(ctx, keys[0], keys[len(keys)-1])
}

// SplitRanges makes each key the start of a range, and returns once the directory lists those ranges.
func (c *Coordinator) SplitRanges(ctx context.Context, keys [][]byte) error {
	keys = sortKeys(keys)
	// The left part of a split keeps its leader, so in descending order no request waits for an election.
	for _, chunk := range slices.Backward(slices.Collect(slices.Chunk(keys, maxSplitKeyCount))) {
		err := c.sendKeys(ctx, chunk, transport.MethodSplitRange, func(keys [][]byte) transport.Message {
			return &pb.SplitRangeRequest{Keys: keys}
		})
		if err != nil {
			return err
		}
	}
	backoff := routing.NewBackoff()
	for len(keys) > 0 {
		routes, err := c.router.ListRoutes(ctx, keys[0])
		if err != nil {
			return err
		}
		pendingCount := len(keys)
		for _, route := range routes {
			if len(keys) > 0 && bytes.Equal(route.GetRange().GetStartKey(), keys[0]) {
				keys = keys[1:]
			}
		}
		if len(keys) == pendingCount && backoff.Wait(ctx) != nil {
			return retry.NewError(ctx, "wait for the directory to list the new ranges", nil)
		}
	}
	return nil
}

// ScatterRanges spreads the replicas and leaders of the ranges that hold the keys from firstKey to lastKey, and waits
// for the moves.
func (c *Coordinator) ScatterRanges(ctx context.Context, firstKey, lastKey []byte) error {
	request := &pb.ScatterRangesRequest{Span: &pb.KeySpan{StartKey: firstKey, EndKey: kv.GetNextKey(lastKey)}}
	backoff := retry.Backoff{Initial: 20 * time.Millisecond, Maximum: 250 * time.Millisecond}
	for {
		response := &pb.ScatterRangesResponse{}
		if err := c.meta.Call(ctx, transport.MethodScatterRanges, request, response); err != nil {
			return err
		}
		if response.PendingCount == 0 {
			return nil
		}
		if backoff.Wait(ctx) != nil {
			return retry.NewError(ctx, "scatter ranges",
				kv.NewError(pb.Code_CODE_UNAVAILABLE, "%d moves have not finished", response.PendingCount))
		}
	}
}
