//go:build !cgo || !linux

package process

// LimitMallocArenas does nothing in a build that does not use glibc's malloc.
func LimitMallocArenas() {}

// GetRuntimeMemoryLimit returns memoryLimit. Without cgo, the Go runtime counts all of a process's memory.
func GetRuntimeMemoryLimit(memoryLimit int64) int64 { return memoryLimit }
