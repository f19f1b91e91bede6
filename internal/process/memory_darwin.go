package process

import (
	"os"

	"golang.org/x/sys/unix"
)

// GetMemorySize returns the bytes of memory of the machine.
func GetMemorySize() (int64, error) {
	size, err := unix.SysctlUint64("hw.memsize")
	return int64(size), os.NewSyscallError("sysctl hw.memsize", err)
}
