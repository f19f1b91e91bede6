package process

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviceChunkSize bounds the memory that AdviseHugePages touches: the runtime zeroes the whole of an allocation that
// starts in pages that it has used before.
const adviceChunkSize = 32 << 20

// adviceSize is the size of one allocation of AdviseHugePages. The runtime clears a whole allocation if any page of it
// has been used before, so a single allocation would sometimes touch all of the memory.
const adviceSize = 16 << 20

// AdviseHugePages asks the kernel to back the next heapSize bytes of Go heap with transparent huge pages. Random access
// to large caches is otherwise dominated by TLB misses, above all in virtual machines. Call it before the heap grows.
//
// The runtime has no such option, but it keeps the address range of a freed allocation mapped and reuses it first.
// The allocations are not touched, so they take no memory.
func AdviseHugePages(heapSize int64) {
	if memorySize, err := GetMemorySize(); err == nil {
		heapSize = min(heapSize, memorySize/2)
	}
	previousPercent := debug.SetGCPercent(-1)
	allocations := make([][]byte, heapSize/adviceSize)
	for i := range allocations {
		allocations[i] = make([]byte, adviceSize)
		_ = unix.Madvise(allocations[i], unix.MADV_HUGEPAGE) // A kernel without huge pages refuses the advice.
	}
	clear(allocations)
	debug.SetGCPercent(previousPercent)
	debug.FreeOSMemory()
}
