package process

import (
	"runtime"
	"syscall"
	"testing"
)

func TestHugePageAdviceTouchesNoMemoryAfterTheHeapWasUsed(t *testing.T) {
	getPeakSize := func() int64 {
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			t.Fatal(err)
		}
		return usage.Maxrss << 10
	}
	used := make([]byte, 8<<20)
	runtime.KeepAlive(used)
	runtime.GC() // Leaves used pages at the end of the heap.
	previousSize := getPeakSize()
	AdviseHugePages(2 << 30)
	if growth := getPeakSize() - previousSize; growth > 512<<20 {
		t.Fatalf("resident size grew by %d MiB: expected under 512 MiB", growth>>20)
	}
}
