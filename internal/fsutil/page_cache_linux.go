package fsutil

import "golang.org/x/sys/unix"

// ReadFromPageCache reports whether it has filled buffer from offset without waiting for the disk. It returns false for any
// error, which an ordinary read then reports.
func ReadFromPageCache(descriptor uintptr, buffer []byte, offset int64) bool {
	size, err := unix.Preadv2(int(descriptor), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
	return err == nil && size == len(buffer)
}
