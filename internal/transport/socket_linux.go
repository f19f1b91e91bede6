package transport

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// controlSocket does not call control if connection is closed.
func controlSocket(connection *net.TCPConn, control func(descriptor int)) {
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { control(int(descriptor)) })
	}
}

// readRoundTrip returns the kernel's estimate, or 0 if there is none.
func readRoundTrip(connection *net.TCPConn) (roundTrip time.Duration) {
	controlSocket(connection, func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			roundTrip = time.Duration(info.Rtt) * time.Microsecond
		}
	})
	return roundTrip
}

// delayAcknowledgements lasts until the kernel's timer for a delayed acknowledgement fires.
func delayAcknowledgements(connection *net.TCPConn) {
	controlSocket(connection, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) // A failure costs only packets.
	})
}
