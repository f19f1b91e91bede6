package admission

import "sync/atomic"

// MemoryBudget bounds the bytes of one use of memory, and never blocks. It is safe for concurrent use.
type MemoryBudget struct {
	Limit    int64
	usedSize atomic.Int64
}

// GetUsedSize returns the bytes that have been acquired and not released.
func (b *MemoryBudget) GetUsedSize() int64 { return b.usedSize.Load() }

// TryAcquire acquires size bytes, unless that exceeds Limit.
func (b *MemoryBudget) TryAcquire(size int64) bool { return b.TryAcquireWithin(size, b.Limit) }

// TryAcquireWithin is TryAcquire with limit instead of Limit. A lower limit for large sizes keeps space for small ones.
// A rejected size is never added, and so never causes another rejection.
func (b *MemoryBudget) TryAcquireWithin(size, limit int64) bool {
	for usedSize := b.usedSize.Load(); usedSize+size <= limit; usedSize = b.usedSize.Load() {
		if b.usedSize.CompareAndSwap(usedSize, usedSize+size) {
			return true
		}
	}
	return false
}

// Release returns size acquired bytes.
func (b *MemoryBudget) Release(size int64) { b.usedSize.Add(-size) }
