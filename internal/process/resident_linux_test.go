package process

import (
	"runtime/debug"
	"testing"

	"golang.org/x/sys/unix"
)

func TestRuntimeLimitFollowsTheMemoryOutsideTheRuntime(t *testing.T) {
	const totalLimit, externalSize, tolerance = 1 << 30, 128 << 20, 32 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	debug.FreeOSMemory()
	// Earlier tests leave prefaulted pages, so the maximum is relative to the present external size.
	initialSize, err := readExternalSize()
	if err != nil {
		t.Fatal(err)
	}
	limiter := runtimeLimiter{totalLimit: totalLimit + initialSize, maxRuntimeLimit: totalLimit}
	requireLimit := func(expected int64) {
		t.Helper()
		limiter.adjustLimit()
		if limit := debug.SetMemoryLimit(-1); max(limit-expected, expected-limit) > tolerance {
			t.Fatalf("runtime_limit=%d: expected about %d", limit, expected)
		}
	}
	requireLimit(totalLimit)
	external, err := unix.Mmap(-1, 0, externalSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_POPULATE)
	if err != nil {
		t.Fatal(err)
	}
	requireLimit(totalLimit - externalSize)
	if err := unix.Munmap(external); err != nil {
		t.Fatal(err)
	}
	requireLimit(totalLimit - externalSize)
	limiter.externalSize = 0
	requireLimit(totalLimit)
}
