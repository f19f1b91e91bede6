//go:build !cgo || !linux

package process

import "runtime/debug"

// ConfigureMalloc does nothing in a build that does not use glibc's malloc.
func ConfigureMalloc() {}

// LimitRuntimeMemory gives the Go runtime its part of a process's memoryLimit, and returns that part.
func LimitRuntimeMemory(memoryLimit int64) (maxRuntimeLimit int64) {
	maxRuntimeLimit = getAnonymousMemoryLimit(memoryLimit)
	debug.SetMemoryLimit(maxRuntimeLimit)
	return maxRuntimeLimit
}
