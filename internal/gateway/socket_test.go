package gateway

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// runBufferedSocket passes a buffered socket and its peer to test, in virtual time.
func runBufferedSocket(t *testing.T, test func(t *testing.T, buffered *socket, peer net.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		connection, peer := net.Pipe()
		defer peer.Close()
		test(t, newSocket(connection), peer)
	})
}

func TestSocketDeliversQueuedBytesInOrderAfterClose(t *testing.T) {
	runBufferedSocket(t, func(t *testing.T, buffered *socket, peer net.Conn) {
		var chunks [][]byte
		for index := range 500 {
			chunks = append(chunks, bytes.Repeat([]byte{byte(index)}, index*index%20_000))
		}
		go func() {
			defer buffered.Close()
			for _, chunk := range chunks {
				if _, err := buffered.Write(chunk); err != nil {
					t.Error(err)
				}
			}
		}()
		received, err := io.ReadAll(peer)
		if expected := bytes.Join(chunks, nil); err != nil || !bytes.Equal(received, expected) {
			t.Fatalf("the peer read %d bytes with error %v: expected the %d written bytes", len(received), err, len(expected))
		}
	})
}

func TestSocketBoundsQueueAndClosesIfPeerDoesNotRead(t *testing.T) {
	runBufferedSocket(t, func(t *testing.T, buffered *socket, _ net.Conn) {
		var acceptedSize atomic.Int64
		writeErrs := make(chan error)
		go func() {
			for {
				size, err := buffered.Write(make([]byte, 1024))
				if acceptedSize.Add(int64(size)); err != nil {
					writeErrs <- err
					return
				}
			}
		}()
		if synctest.Wait(); acceptedSize.Load() > 2*maxQueuedSize {
			t.Fatalf("the socket accepted %d bytes: expected at most %d", acceptedSize.Load(), 2*maxQueuedSize)
		}
		closeTime := time.Now()
		if err := buffered.Close(); err != nil {
			t.Fatal(err)
		}
		if err := <-writeErrs; !errors.Is(err, net.ErrClosed) {
			t.Fatalf("the blocked write returned %v: expected net.ErrClosed", err)
		}
		if _, err := buffered.Read(make([]byte, 1)); err == nil || time.Since(closeTime) != closeTimeout {
			t.Fatalf("a read returned %v after %s: expected an error after %s", err, time.Since(closeTime), closeTimeout)
		}
	})
}

func TestSocketReportsFailureOfQueuedWrite(t *testing.T) {
	runBufferedSocket(t, func(t *testing.T, buffered *socket, peer net.Conn) {
		peer.Close()
		if _, err := buffered.Write([]byte("queued")); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		if _, err := buffered.Write([]byte("refused")); !errors.Is(err, io.ErrClosedPipe) {
			t.Fatalf("the next write returned %v: expected io.ErrClosedPipe", err)
		}
	})
}
