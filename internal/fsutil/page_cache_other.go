//go:build !linux

package fsutil

// ReadFromPageCache returns false, because only Linux can read a file without waiting for the disk.
func ReadFromPageCache(uintptr, []byte, int64) bool { return false }
