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

// minBulkDeleteKeyCount is the size from which a transaction that only deletes has low priority by default.
const minBulkDeleteKeyCount = 2 * admission.PacedWriteKeyCount

// resolutionOutageTimeout keeps a range without a leader from delaying a caller whose outcome is known.
const resolutionOutageTimeout = 500 * time.Millisecond

// IsBulkDelete reports whether a write of keyCount keys has low priority by default if it only deletes.
func IsBulkDelete(keyCount int) bool { return keyCount >= minBulkDeleteKeyCount }

// lowPriorityState is the zero value for a transaction of normal priority.
type lowPriorityState struct {
	isLowPriority bool
	isPaced       bool      // A store paced the previous chunk.
	promotionTime time.Time // If not zero, the rest of the transaction has normal priority from then on.
}

// selectPriority gives the first attempt of a bulk delete low priority unless ctx has a priority. Its caller has not
// planned for pacing, so the default ends once half of the time to the deadline has passed.
func selectPriority(ctx context.Context, transaction *Transaction) (state lowPriorityState) {
	priority, isSet := admission.GetPriority(ctx)
	if isSet {
		return lowPriorityState{isLowPriority: priority == admission.PriorityLow}
	}
	state.isLowPriority = IsBulkDelete(len(transaction.Mutations)) && len(transaction.BatchIDs) == 0 &&
		transaction.AttemptCount == 0 && kv.HasOnlyDeletes(transaction.Mutations)
	if !state.isLowPriority {
		return state
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		state.promotionTime = deadline.Add(-time.Until(deadline) / 2)
	}
	return state
}

// checkPromotion ends the low priority at promotionTime, and reports whether the transaction has normal priority.
func (s *lowPriorityState) checkPromotion() bool {
	if !s.promotionTime.IsZero() && time.Until(s.promotionTime) <= 0 {
		*s = lowPriorityState{}
	}
	return !s.isLowPriority
}

// getContext returns ctx with the priority of the transaction.
func (s *lowPriorityState) getContext(ctx context.Context) context.Context {
	if s.isLowPriority {
		return admission.WithPriority(ctx, admission.PriorityLow)
	}
	return ctx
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

// prewriteInChunks locks mutations, which are in key order, after the primary has been locked.
func (c *Coordinator) prewriteInChunks(ctx context.Context, state *commitState, mutations []*pb.Mutation) error {
	for len(mutations) > 0 {
		count := len(mutations)
		if !state.checkPromotion() {
			count = measureChunk(mutations, state.isPaced, describeMutation)
		}
		wasPaced := state.isPaced
		state.isPaced = false
		if err := c.prewriteDuringOutages(state.getContext(ctx), state, mutations[:count]); err != nil {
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
		if c.resolveChunk(ctx, state.StartTS, commitTS, keys[:count]) != nil {
			break
		}
		keys = keys[count:]
	}
	c.ResolveLocksInBackground(state.StartTS, commitTS, keys)
}

func (c *Coordinator) resolveChunk(ctx context.Context, startTS, commitTS kv.Timestamp, keys [][]byte) error {
	ctx = routing.WithOutageTimeout(admission.WithPriority(ctx, admission.PriorityLow), resolutionOutageTimeout)
	return c.sendKeys(ctx, keys, transport.MethodResolveLocks, func(keys [][]byte) transport.Message {
		resolution := &pb.LockResolution{StartTs: startTS, CommitTs: commitTS, Keys: keys}
		return &pb.ResolveLocksRequest{Resolutions: []*pb.LockResolution{resolution}, IsLowPriority: true}
	})
}
