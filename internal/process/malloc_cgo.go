//go:build cgo && linux

package process

import (
	"os"
	"runtime/debug"
	"syscall"
	"time"
)

const mallocPollInterval = 50 * time.Millisecond

// ConfigureMalloc replaces the process with a copy of itself that has MALLOC_ARENA_MAX=2 and huge pages for malloc,
// unless that variable is set. glibc reads both only at start. Call it first in main. It returns if it has nothing to do,
// or cannot do it.
//
// In a build with cgo, Pebble's block cache and memtables come from malloc. By default each thread gets its own arena,
// whose free memory no other thread can use, so the cache occupies twice its size and a store exceeds its memory limit.
func ConfigureMalloc() {
	if _, isSet := os.LookupEnv("MALLOC_ARENA_MAX"); isSet {
		return
	}
	environment := append(os.Environ(), "MALLOC_ARENA_MAX=2")
	if _, isSet := os.LookupEnv("GLIBC_TUNABLES"); !isSet {
		environment = append(environment, "GLIBC_TUNABLES=glibc.malloc.hugetlb=1")
	}
	if executable, err := os.Executable(); err == nil {
		_ = syscall.Exec(executable, os.Args, environment)
	}
}

// LimitRuntimeMemory gives the Go runtime its part of a process's memoryLimit, and returns the maximum of that part. The runtime does
// not count Pebble's block cache and memtables, so its limit falls as they grow. Call it once.
func LimitRuntimeMemory(memoryLimit int64) (maxRuntimeLimit int64) {
	maxRuntimeLimit = memoryLimit / 3 * 2
	debug.SetMemoryLimit(maxRuntimeLimit)
	go func() {
		limiter := runtimeLimiter{totalLimit: getAnonymousMemoryLimit(memoryLimit), maxRuntimeLimit: maxRuntimeLimit}
		for range time.Tick(mallocPollInterval) {
			limiter.adjustLimit()
		}
	}()
	return maxRuntimeLimit
}
