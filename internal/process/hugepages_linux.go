package process

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// AdviseHugePages asks the kernel to back the next heapSize bytes of Go heap with transparent huge pages. Random access
// to large caches is otherwise dominated by TLB misses, above all in virtual machines. Call it before the heap grows.
//
// The runtime has no such option, but it keeps the address range of a freed allocation mapped and reuses it first.
// The allocation is never touched, so it takes no memory.
func AdviseHugePages(heapSize int64) {
	if memorySize, err := GetMemorySize(); err == nil {
		heapSize = min(heapSize, memorySize/2) // The kernel refuses a mapping that could never be backed.
	}
	_ = unix.Madvise(make([]byte, heapSize), unix.MADV_HUGEPAGE) // A kernel without huge pages refuses the advice.
	debug.FreeOSMemory()
}
