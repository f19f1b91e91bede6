package gateway

import (
	"bufio"
	"net"
	"runtime"
	"sync"
	"time"
)

const (
	readBufferSize  = 32 << 10
	maxQueuedSize   = 256 << 10 // Write blocks while this many bytes wait for the writer goroutine.
	maxRetainedSize = 64 << 10  // Capacity of a write buffer that is reused.
	closeTimeout    = time.Second
)

// socket is a connection that shares system calls between HTTP/2 frames. The server of net/http otherwise reads
// twice for each frame, and writes whenever it has no further frame. See journal/gateway.md.
type socket struct {
	net.Conn
	reader *bufio.Reader // Belongs to Read, which net/http never calls concurrently.

	mutex         sync.Mutex
	hasSpace      sync.Cond
	queued, spare []byte
	isWriting     bool  // The goroutine of writeQueued runs, and closes Conn if it finds writeErr.
	writeErr      error // The first failure of a queued write, or net.ErrClosed.
}

func newSocket(connection net.Conn) *socket {
	s := &socket{Conn: connection, reader: bufio.NewReaderSize(connection, readBufferSize)}
	s.hasSpace.L = &s.mutex
	return s
}

func (s *socket) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

// Write queues data. A queued write that fails closes the connection.
func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.queued) >= maxQueuedSize && s.writeErr == nil {
		s.hasSpace.Wait()
	}
	if s.writeErr != nil {
		return 0, s.writeErr
	}
	s.queued = append(s.queued, data...)
	if !s.isWriting {
		s.isWriting = true
		go s.writeQueued()
	}
	return len(data), nil
}

func (s *socket) writeQueued() {
	var batch []byte
	for {
		runtime.Gosched() // Lets the runnable handlers add their frames.
		if batch = s.swapBuffer(batch); len(batch) == 0 {
			return
		}
		if _, err := s.Conn.Write(batch); err != nil {
			s.mutex.Lock()
			s.writeErr, s.queued = err, nil
			s.mutex.Unlock()
		}
	}
}

// swapBuffer exchanges the queued bytes for the written buffer. If there are none, the writer goroutine must return.
func (s *socket) swapBuffer(written []byte) (batch []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasSpace.Broadcast()
	if written != nil && cap(written) <= maxRetainedSize {
		s.spare = written[:0]
	}
	if len(s.queued) > 0 {
		batch, s.queued, s.spare = s.queued, s.spare, nil
		return batch
	}
	if s.isWriting = false; s.writeErr != nil {
		_ = s.Conn.Close() // The server learns of it from Read.
	}
	return nil
}

// Close does not wait for the caller. The queued bytes have closeTimeout to leave before the connection closes.
func (s *socket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeErr = net.ErrClosed
	s.hasSpace.Broadcast()
	if s.isWriting {
		return s.SetWriteDeadline(time.Now().Add(closeTimeout))
	}
	return s.Conn.Close()
}
