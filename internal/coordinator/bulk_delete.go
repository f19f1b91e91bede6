package coordinator

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A bulk delete has low priority by default. Its caller has not planned for pacing, so the default must make no job miss
// its deadline, and starve no retry loop. Both span several transactions. See journal/priorities.md.

const (
	// minBulkDeleteKeyCount is the size from which a transaction that only deletes has low priority by default.
	minBulkDeleteKeyCount = 2 * admission.PacedWriteKeyCount
	// maxHistoryLength bounds each list of a bulkDeleteHistory.
	maxHistoryLength = 256
)

// IsBulkDelete reports whether a write of keyCount keys has low priority by default if it only deletes.
func IsBulkDelete(keyCount int) bool { return keyCount >= minBulkDeleteKeyCount }

// hasDefaultLowPriority reports whether transaction is a bulk delete whose ctx has no priority.
func hasDefaultLowPriority(ctx context.Context, transaction *Transaction) bool {
	if !IsBulkDelete(len(transaction.Mutations)) || len(transaction.BatchIDs) > 0 {
		return false
	}
	_, isSet := admission.GetPriority(ctx)
	return !isSet && kv.HasOnlyDeletes(transaction.Mutations)
}

// bulkDeleteHistory relates a bulk delete to the earlier ones of its coordinator. Its zero value is ready.
type bulkDeleteHistory struct {
	mutex        sync.Mutex
	promotions   []deadlinePromotion // The least recently used is first.
	failedBounds []mutationBounds    // Of the failed transactions that have not been retried, oldest first.
}

// deadlinePromotion holds the time from which all bulk deletes with deadline have normal priority.
type deadlinePromotion struct{ deadline, promotionTime time.Time }

// mutationBounds holds the lowest and the highest key of a transaction.
type mutationBounds struct{ firstKey, lastKey []byte }

func computeBounds(mutations []*pb.Mutation) mutationBounds {
	return mutationBounds{
		bytes.Clone(slices.MinFunc(mutations, compareMutations).Key), bytes.Clone(slices.MaxFunc(mutations, compareMutations).Key),
	}
}

func (b mutationBounds) overlapsBounds(other mutationBounds) bool {
	return bytes.Compare(b.firstKey, other.lastKey) <= 0 && bytes.Compare(other.firstKey, b.lastKey) <= 0
}

// appendToHistory appends entry, and evicts the first entry of a full list.
func appendToHistory[Entry any](entries []Entry, entry Entry) []Entry {
	if len(entries) == maxHistoryLength {
		entries = slices.Delete(entries, 0, 1)
	}
	return append(entries, entry)
}

// selectPriority gives a bulk delete low priority unless it is a retry. A caller that retries by itself reports no
// AttemptCount, so a transaction that overlaps a failed one counts as its retry.
func (h *bulkDeleteHistory) selectPriority(ctx context.Context, transaction *Transaction) lowPriorityState {
	bounds := computeBounds(transaction.Mutations)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	failedIndex := slices.IndexFunc(h.failedBounds, bounds.overlapsBounds)
	if failedIndex >= 0 {
		h.failedBounds = slices.Delete(h.failedBounds, failedIndex, failedIndex+1)
	}
	if failedIndex >= 0 || transaction.AttemptCount > 0 {
		return lowPriorityState{}
	}
	state := lowPriorityState{isLowPriority: true, isDefault: true}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		state.promotionTime = h.getPromotionTimeLocked(deadline)
	}
	state.checkPromotion()
	return state
}

// getPromotionTimeLocked returns the midpoint between deadline and the first bulk delete that had it.
func (h *bulkDeleteHistory) getPromotionTimeLocked(deadline time.Time) time.Time {
	promotion := deadlinePromotion{deadline, deadline.Add(-time.Until(deadline) / 2)}
	if index := slices.IndexFunc(h.promotions, func(p deadlinePromotion) bool { return p.deadline.Equal(deadline) }); index >= 0 {
		promotion = h.promotions[index]
		h.promotions = slices.Delete(h.promotions, index, index+1)
	}
	h.promotions = appendToHistory(h.promotions, promotion)
	return promotion.promotionTime
}

// recordFailure gives the retry of transaction normal priority.
func (h *bulkDeleteHistory) recordFailure(transaction *Transaction) {
	bounds := computeBounds(transaction.Mutations)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.failedBounds = appendToHistory(h.failedBounds, bounds)
}
