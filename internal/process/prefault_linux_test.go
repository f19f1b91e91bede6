package process

import (
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestPrefaultTouchesOnlyThePagesAboveALargeHeap(t *testing.T) {
	const heapSize, maxHeapSize = minPrefaultHeapSize, minPrefaultHeapSize + 2*hugePageSize
	memory, err := unix.Mmap(-1, 0, heapSize+adviceChunkSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // A kernel without huge pages refuses the advice.
	memory[heapSize] = 1
	if err := unix.Madvise(memory[heapSize:heapSize+1], unix.MADV_POPULATE_WRITE); err != nil {
		t.Skipf("the kernel lacks MADV_POPULATE_WRITE: %v", err)
	}
	var region HeapRegion
	for offset := 0; offset < len(memory); offset += adviceChunkSize {
		region.chunkAddresses = append(region.chunkAddresses, uintptr(unsafe.Pointer(&memory[offset])))
	}
	if offset := region.prefaultPages(0, heapSize-1, maxHeapSize); offset != 0 {
		t.Fatalf("offset=%d for a small heap: expected 0", offset)
	}
	if offset := region.prefaultPages(0, heapSize, maxHeapSize); offset != maxHeapSize || memory[heapSize] != 1 {
		t.Fatalf("offset=%d content=%d: expected %d and 1", offset, memory[heapSize], maxHeapSize)
	}
	pageSize := unix.Getpagesize()
	residency := make([]byte, len(memory)/pageSize)
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), uintptr(unsafe.Pointer(&residency[0]))); errno != 0 {
		t.Fatal(errno)
	}
	for index, flags := range residency {
		if offset, isResident := index*pageSize, flags&1 == 1; isResident != (offset >= heapSize && offset < maxHeapSize) {
			t.Fatalf("is_resident=%t at offset %d: expected only [%d, %d)", isResident, offset, heapSize, maxHeapSize)
		}
	}
}
