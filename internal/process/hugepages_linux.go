package process

import (
	"runtime"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

// adviceChunkSize bounds the memory that AdviseHugePages touches: the runtime zeroes the whole of an allocation that
// starts in pages that it has used before.
const adviceChunkSize = 32 << 20

// HeapRegion is the address range into which the Go heap grows.
type HeapRegion struct {
	chunkAddresses []uintptr // Ascending. Each chunk has adviceChunkSize bytes.
}

// AdviseHugePages asks the kernel to back the next heapSize bytes of Go heap with transparent huge pages. Random access
// to large caches is otherwise dominated by TLB misses, above all in virtual machines. Call it before the heap grows.
//
// The runtime has no such option, but it keeps the address range of a freed allocation mapped and reuses it first.
// An allocation in new pages is never touched, so it takes no memory.
func AdviseHugePages(heapSize int64) (region HeapRegion) {
	if memorySize, err := GetMemorySize(); err == nil {
		heapSize = min(heapSize, memorySize/2) // The kernel refuses a mapping that could never be backed.
	}
	gcPercent := debug.SetGCPercent(-1) // A collection would free used pages in front of the next chunk.
	chunks := make([][]byte, (heapSize+adviceChunkSize-1)/adviceChunkSize)
	for index := range chunks {
		chunks[index] = make([]byte, adviceChunkSize)
		_ = unix.Madvise(chunks[index], unix.MADV_HUGEPAGE) // A kernel without huge pages refuses the advice.
		region.chunkAddresses = append(region.chunkAddresses, uintptr(unsafe.Pointer(&chunks[index][0])))
	}
	runtime.KeepAlive(chunks)
	debug.SetGCPercent(gcPercent)
	debug.FreeOSMemory()
	return region
}
