//go:build !cgo || !linux

package process

// ConfigureMalloc does nothing in a build that does not use glibc's malloc.
func ConfigureMalloc() {}

// GetRuntimeMemoryLimit returns the part of a process's memoryLimit that the Go runtime may use. Its limit is soft, and
// omits the program's own pages.
func GetRuntimeMemoryLimit(memoryLimit int64) int64 { return memoryLimit - min(memoryLimit/8, 512<<20) }
