//go:build linux && !race

package transport

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// directSocket makes the system calls of a TCP connection without telling the Go scheduler. They never block, but a write
// runs the receive path of a loopback peer, and lasts long enough for the runtime to hand the processor to another
// thread. See journal/transport.md. One goroutine may read while one other writes.
//
// The race detector learns from package syscall that a read follows a write, so its builds do not use this type.
type directSocket struct {
	net.Conn
	raw           syscall.RawConn
	input, output socketCall
}

// socketCall is a read or a write in progress.
type socketCall struct {
	buffer  []byte
	count   int
	errno   syscall.Errno
	attempt func(descriptor uintptr) (isDone bool) // Bound once, so that a call allocates nothing.
}

// newDirectSocket returns socket itself unless it is a TCP connection.
func newDirectSocket(socket net.Conn) net.Conn {
	connection, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return socket
	}
	s := &directSocket{Conn: socket}
	s.raw, _ = connection.SyscallConn() // It fails only for a nil connection.
	s.input.attempt = func(descriptor uintptr) bool { return s.input.transferBytes(unix.SYS_READ, descriptor) }
	s.output.attempt = func(descriptor uintptr) bool { return s.output.transferBytes(unix.SYS_WRITE, descriptor) }
	return s
}

// transferBytes returns false if the caller must wait until descriptor is ready.
func (c *socketCall) transferBytes(trap, descriptor uintptr) bool {
	for {
		count, _, errno := unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&c.buffer[0])), uintptr(len(c.buffer)))
		if errno != unix.EINTR {
			c.count, c.errno = int(count), errno
			return errno != unix.EAGAIN
		}
	}
}

// runCall transfers a prefix of buffer, which is not empty.
func (s *directSocket) runCall(name string, c *socketCall, run func(func(uintptr) bool) error, buffer []byte) (int, error) {
	c.buffer = buffer
	err := run(c.attempt)
	if c.buffer = nil; err != nil {
		return 0, err
	}
	if c.errno != 0 {
		return 0, &net.OpError{
			Op: name, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: os.NewSyscallError(name, c.errno),
		}
	}
	return c.count, nil
}

func (s *directSocket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	count, err := s.runCall("read", &s.input, s.raw.Read, buffer)
	if count == 0 && err == nil {
		err = io.EOF
	}
	return count, err
}

func (s *directSocket) Write(buffer []byte) (writtenCount int, err error) {
	for count := 0; writtenCount < len(buffer) && err == nil; writtenCount += count {
		count, err = s.runCall("write", &s.output, s.raw.Write, buffer[writtenCount:])
	}
	return writtenCount, err
}
