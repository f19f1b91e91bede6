package coordinator

import (
	"context"
	"time"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A low-priority transaction locks and resolves its keys in sequential chunks. While the stores report other work, a
// chunk is one unit of their pacers, and so never occupies a log or an event loop for long. See journal/priorities.md.

// resolutionOutageTimeout keeps a range without a leader from delaying a caller whose outcome is known.
const resolutionOutageTimeout = 500 * time.Millisecond

// lowPriorityState is the zero value for a transaction of normal priority.
type lowPriorityState struct {
	isLowPriority bool
	isDefault     bool      // The caller has not selected the low priority.
	isPaced       bool      // A store paced the previous chunk.
	promotionTime time.Time // If not zero, the rest of the transaction has normal priority from then on.
}

// checkPromotion ends the low priority at promotionTime, and reports whether the transaction has normal priority.
func (s *lowPriorityState) checkPromotion() bool {
	if !s.promotionTime.IsZero() && time.Until(s.promotionTime) <= 0 {
		*s = lowPriorityState{}
	}
	return !s.isLowPriority
}

// newChunkContext returns the context for one chunk of low priority. It ends at promotionTime, because a chunk can wait
// for its share for longer than the deadline of ctx allows.
func (s *lowPriorityState) newChunkContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx = admission.WithPriority(ctx, admission.PriorityLow)
	if s.promotionTime.IsZero() {
		return ctx, func() {}
	}
	return context.WithDeadline(ctx, s.promotionTime)
}

// measureChunk returns the length of the next chunk of the non-empty items.
func measureChunk[Item any](items []Item, isPaced bool, describeItem func(Item) ([]byte, int)) (count int) {
	maxCount, maxSize := 4*maxRequestKeyCount, maxParallelSize
	if isPaced {
		maxCount, maxSize = admission.PacedWriteKeyCount, admission.PacedWriteSize
	}
	for size := 0; count < min(len(items), maxCount) && size < maxSize; count++ {
		_, itemSize := describeItem(items[count])
		size += itemSize
	}
	return count
}

// prewriteChunk locks mutations at the priority of the transaction. A default priority ends if it is the cause of a failure.
func (c *Coordinator) prewriteChunk(ctx context.Context, state *commitState, mutations []*pb.Mutation) error {
	if !state.checkPromotion() {
		chunkContext, cancel := state.newChunkContext(ctx)
		defer cancel()
		err := c.prewriteDuringOutages(chunkContext, state, mutations)
		if err == nil || !state.isDefault || chunkContext.Err() == nil && !kv.HasCode(err, pb.Code_CODE_OVERLOADED) {
			return err
		}
		state.lowPriorityState = lowPriorityState{}
	}
	return c.prewriteDuringOutages(ctx, state, mutations)
}

// prewriteInChunks locks mutations, which are in key order, after the primary has been locked.
func (c *Coordinator) prewriteInChunks(ctx context.Context, state *commitState, mutations []*pb.Mutation) error {
	for len(mutations) > 0 {
		count := len(mutations)
		if !state.checkPromotion() {
			count = measureChunk(mutations, state.isPaced, describeMutation)
		}
		wasPaced := state.isPaced
		state.isPaced = false
		if err := c.prewriteChunk(ctx, state, mutations[:count]); err != nil {
			state.isPaced = state.isPaced || wasPaced
			return err
		}
		mutations = mutations[count:]
	}
	return nil
}

// resolveInChunks applies the outcome of a paced transaction to the ascending keys, and leaves the last chunk to the
// background. The wait keeps a job from starting its next transaction while this one still costs work. For any other
// transaction it is ResolveLocksInBackground.
func (c *Coordinator) resolveInChunks(ctx context.Context, state *prewriteState, commitTS kv.Timestamp, keys [][]byte) {
	for state.isPaced && len(keys) > admission.PacedWriteKeyCount && !state.checkPromotion() {
		count := measureChunk(keys, true, describeKey)
		if c.resolveChunk(ctx, state, commitTS, keys[:count]) != nil {
			break
		}
		keys = keys[count:]
	}
	c.ResolveLocksInBackground(state.StartTS, commitTS, keys)
}

func (c *Coordinator) resolveChunk(ctx context.Context, state *prewriteState, commitTS kv.Timestamp, keys [][]byte) error {
	ctx, cancel := state.newChunkContext(routing.WithOutageTimeout(ctx, resolutionOutageTimeout))
	defer cancel()
	return c.sendKeys(ctx, keys, transport.MethodResolveLocks, func(keys [][]byte) transport.Message {
		resolution := &pb.LockResolution{StartTs: state.StartTS, CommitTs: commitTS, Keys: keys}
		return &pb.ResolveLocksRequest{Resolutions: []*pb.LockResolution{resolution}, IsLowPriority: true}
	})
}
