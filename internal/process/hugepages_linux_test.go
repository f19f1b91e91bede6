package process

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func getPeakResidentSize(t *testing.T) int64 {
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return usage.Maxrss << 10
}

func TestAdviseHugePagesDoesNotTouchTheHeap(t *testing.T) {
	const heapSize = 2 << 30
	runtime.KeepAlive(make([]byte, 16<<20)) // The next large allocation starts in these used pages.
	runtime.GC()
	initialSize := getPeakResidentSize(t)
	AdviseHugePages(heapSize)
	if growth := getPeakResidentSize(t) - initialSize; growth > heapSize/4 {
		t.Fatalf("the peak resident size grew by %d bytes: expected at most %d", growth, heapSize/4)
	}
}
