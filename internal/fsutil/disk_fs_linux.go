package fsutil

import (
	"syscall"
	_ "unsafe" // For go:linkname.

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An ordinary system call keeps its processor until the runtime's monitor thread takes it away. Each time that happens, the thread
// polls every 20 µs again, so a node that syncs hundreds of times a second keeps it polling for good. A sync always waits for the
// disk, and therefore releases its processor itself. See journal/blocking-syncs.md.

// NewDiskFS returns the file system of the operating system.
func NewDiskFS() vfs.FS {
	return &wrappingFS{vfs.Default, func(_ string, file vfs.File) vfs.File { return diskFile{file} }}
}

type diskFile struct{ vfs.File }

func (f diskFile) SyncData() error {
	if errno := runBlockingSystemCall(syscall.SYS_FDATASYNC, f.Fd()); errno != 0 {
		return errno
	}
	return nil
}

// runBlockingSystemCall must not grow its stack between the two calls to the runtime.
//
//go:nosplit
//go:norace
func runBlockingSystemCall(trap, argument uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(trap, argument, 0, 0, 0, 0, 0)
	exitsyscall()
	return errno
}

// The runtime keeps the names and signatures of these two functions stable: see https://go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
