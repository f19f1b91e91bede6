//go:build !cgo || !linux

package process

// LimitMallocArenas does nothing in a build that does not use glibc's malloc.
func LimitMallocArenas() {}
