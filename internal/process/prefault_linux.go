package process

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minPrefaultHeapSize exempts small heaps, which hold no large memtable.
	minPrefaultHeapSize = 512 << 20
	// maxPrefaultDistance exceeds the largest memtable.
	maxPrefaultDistance = 768 << 20
	prefaultInterval    = 100 * time.Millisecond
	// hugePageSize bounds one system call, during which the process cannot change its mappings.
	hugePageSize = 2 << 20
)

// PrefaultGrowth keeps the pages above the end of a growing heap resident, up to maxHeapSize. Run it in a goroutine.
//
// A virtual machine may need a second to fault in 256 MiB. Go zeroes a new memtable under Pebble's commit mutex, so every
// write would wait for those faults. See journal/version-gc.md.
func (h HeapRegion) PrefaultGrowth(maxHeapSize int64) {
	maxHeapSize = min(maxHeapSize, int64(len(h.chunkAddresses))*adviceChunkSize)
	for endOffset := int64(0); endOffset < maxHeapSize; time.Sleep(prefaultInterval) {
		endOffset = h.prefaultPages(endOffset, readHeapSize(), maxHeapSize)
	}
}

// prefaultPages faults in the pages that follow a heap of heapSize, from startOffset. It returns the next startOffset.
func (h HeapRegion) prefaultPages(startOffset, heapSize, maxHeapSize int64) int64 {
	if heapSize < minPrefaultHeapSize {
		return startOffset
	}
	offset := max(startOffset, heapSize/hugePageSize*hugePageSize)
	endOffset := min(heapSize+min(heapSize/2, maxHeapSize/8, maxPrefaultDistance), maxHeapSize)
	for ; offset < endOffset; offset += hugePageSize {
		address := h.chunkAddresses[offset/adviceChunkSize] + uintptr(offset%adviceChunkSize)
		// The advice changes no content, so the runtime may be using the pages. Linux before 5.14 refuses it.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, hugePageSize, unix.MADV_POPULATE_WRITE)
	}
	return offset
}

// readHeapSize approximates the end of the heap: the runtime allocates at the lowest free address.
func readHeapSize() int64 {
	return int64(readMetric("/memory/classes/heap/objects:bytes") + readMetric("/memory/classes/heap/unused:bytes") +
		readMetric("/memory/classes/heap/free:bytes") + readMetric("/memory/classes/heap/stacks:bytes"))
}
