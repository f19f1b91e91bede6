package h2server

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"runtime"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// The initial values of RFC 9113, which this server never raises.
	initialWindowSize = 1<<16 - 1
	maxFrameSize      = 16 << 10
	headerTableSize   = 4 << 10

	maxStreamCount  = 2048
	maxHandlerCount = 2 * maxStreamCount // Includes the handlers of streams that the caller has reset.
	receiveWindow   = 4 << 20            // Of the connection. That of a stream is too large to need an update.

	readBufferSize  = 64 << 10
	outputWaitSize  = 256 << 10 // A handler sends no data while this many bytes are queued.
	maxOutputSize   = 16 << 20  // Other frames do not wait. A caller that leaves this many bytes unread is disconnected.
	timeoutInterval = time.Second
	closeTimeout    = time.Second
)

// connection is the state of one HTTP/2 connection. One goroutine reads its frames and another writes them.
type connection struct {
	server        *Server
	socket        net.Conn
	tlsState      *tls.ConnectionState
	remoteAddress string

	mutex       sync.Mutex // Guards the fields below, and those of the streams.
	canSend     sync.Cond  // A send window has grown, output has shrunk or a stream has closed.
	hasOutput   sync.Cond  // Also signalled when isClosing is set.
	output      bytes.Buffer
	framer      *http2.Framer  // Writes to output. That fails only for invalid arguments, so its errors are ignored.
	encoder     *hpack.Encoder // Writes to headerBlock.
	headerBlock bytes.Buffer

	streams      map[uint32]*stream // The open ones.
	lastStreamID uint32
	handlerCount int
	idleTime     time.Time // When streams last became empty.
	isDraining   bool      // GOAWAY is queued, so new streams are refused.
	isClosing    bool      // No stream is open, and the socket has its last deadline.

	sendWindow, streamSendWindow int64 // The latter is the caller's setting for new streams.
	// The bytes of the receive window that the caller has used, and those of them that are no longer buffered.
	receivedSize, consumedSize int
}

func newConnection(server *Server, socket net.Conn, tlsState *tls.ConnectionState) *connection {
	c := &connection{
		server: server, socket: socket, tlsState: tlsState, remoteAddress: socket.RemoteAddr().String(),
		streams: map[uint32]*stream{}, idleTime: time.Now(),
		sendWindow: initialWindowSize, streamSendWindow: initialWindowSize,
	}
	c.canSend.L, c.hasOutput.L = &c.mutex, &c.mutex
	c.framer, c.encoder = http2.NewFramer(&c.output, nil), hpack.NewEncoder(&c.headerBlock)
	_ = c.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreamCount},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: math.MaxInt32},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: uint32(server.config.MaxHeaderBytes)},
	)
	_ = c.framer.WriteWindowUpdate(0, receiveWindow-initialWindowSize)
	return c
}

// serve returns after the socket has closed. Handlers may still run, with cancelled contexts.
func (c *connection) serve(input io.Reader) {
	ctx, cancel := context.WithCancel(c.server.serving)
	var timer, writer sync.WaitGroup
	defer timer.Wait()
	defer cancel()
	timer.Go(func() { c.enforceTimeouts(ctx) })
	writer.Go(func() {
		if c.writeOutput() != nil {
			cancel()
		}
	})
	err := c.readFrames(input)
	c.mutex.Lock()
	if code, isProtocolError := errors.AsType[http2.ConnectionError](err); isProtocolError {
		c.startDrain(http2.ErrCode(code))
	}
	c.startClose()
	c.unlock()
	writer.Wait()
}

func (c *connection) readFrames(input io.Reader) error {
	config := c.server.config
	_ = c.socket.SetReadDeadline(time.Now().Add(config.ReadHeaderTimeout)) // A failure also fails the read.
	input = bufio.NewReaderSize(input, readBufferSize)
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(input, preface); err != nil || string(preface) != http2.ClientPreface {
		return errProtocol
	}
	_ = c.socket.SetReadDeadline(time.Time{})
	reader := http2.NewFramer(nil, input)
	reader.ReadMetaHeaders, reader.MaxHeaderListSize = hpack.NewDecoder(headerTableSize, nil), uint32(config.MaxHeaderBytes)
	reader.SetMaxReadFrameSize(maxFrameSize)
	reader.SetReuseFrames()
	for {
		frame, err := reader.ReadFrame()
		if errors.Is(err, http2.ErrFrameTooLarge) {
			err = http2.ConnectionError(http2.ErrCodeFrameSize)
		}
		c.mutex.Lock()
		if err == nil {
			err = c.handleFrame(frame)
		}
		if failure, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
			c.lastStreamID, err = max(c.lastStreamID, failure.StreamID), nil // The framer may have refused its headers.
			c.resetStream(failure.StreamID, failure.Code)
		}
		if c.output.Len() > maxOutputSize {
			err = http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
		}
		c.unlock()
		if err != nil {
			return err
		}
	}
}

// unlock releases the mutex, and starts the write of the frames that were queued under it.
func (c *connection) unlock() {
	if c.isDraining && len(c.streams) == 0 {
		c.startClose()
	}
	hasWork := c.output.Len() > 0 || c.isClosing
	c.mutex.Unlock()
	if hasWork {
		c.hasOutput.Signal()
	}
}

// writeOutput writes until the connection is closing and has no output, or a write fails.
func (c *connection) writeOutput() error {
	var batch bytes.Buffer
	for {
		c.mutex.Lock()
		for c.output.Len() == 0 && !c.isClosing {
			c.hasOutput.Wait()
		}
		c.mutex.Unlock()
		runtime.Gosched() // Lets the runnable handlers add their frames.
		c.mutex.Lock()
		batch, c.output = c.output, batch
		if !c.isClosing { // Otherwise startClose has set a shorter deadline.
			_ = c.socket.SetWriteDeadline(time.Now().Add(c.server.config.WriteTimeout))
		}
		c.canSend.Broadcast()
		c.mutex.Unlock()
		if size, err := batch.WriteTo(c.socket); size == 0 || err != nil {
			return err
		}
	}
}

// enforceTimeouts closes what has expired, and follows the server's shutdown. It closes the socket when ctx ends.
func (c *connection) enforceTimeouts(ctx context.Context) {
	defer c.socket.Close()
	ticker := time.NewTicker(timeoutInterval)
	defer ticker.Stop()
	for drainStarted := c.server.draining.Done(); ; {
		select {
		case <-ticker.C:
		case <-drainStarted:
			drainStarted = nil
		case <-ctx.Done():
			return
		}
		now := time.Now()
		c.mutex.Lock()
		for id, s := range c.streams {
			if now.After(s.writeDeadline) || !s.hasRequestEnded && now.After(s.readDeadline) {
				c.resetStream(id, http2.ErrCodeCancel)
			}
		}
		isIdle := len(c.streams) == 0 && now.Sub(c.idleTime) >= c.server.config.IdleTimeout
		if isIdle || drainStarted == nil {
			c.startDrain(http2.ErrCodeNo)
		}
		c.unlock()
	}
}

// The methods below require the mutex.

func (c *connection) startDrain(code http2.ErrCode) {
	if !c.isDraining {
		c.isDraining = true
		_ = c.framer.WriteGoAway(c.lastStreamID, code, nil)
	}
}

// startClose leaves the caller closeTimeout to read the output and to close its end. Closing a socket with unread input
// would reset it, and could discard the last responses.
func (c *connection) startClose() {
	if !c.isClosing {
		c.isClosing = true
		_ = c.socket.SetDeadline(time.Now().Add(closeTimeout))
		for _, s := range c.streams {
			c.closeStream(s)
		}
	}
}

// resetStream tells the caller that the stream id has ended, and closes it if it is open.
func (c *connection) resetStream(id uint32, code http2.ErrCode) {
	_ = c.framer.WriteRSTStream(id, code)
	if s := c.streams[id]; s != nil {
		c.closeStream(s)
	}
}

// closeStream discards the unread request bytes of the open stream s, and fails its handler's reads and writes.
func (c *connection) closeStream(s *stream) {
	if delete(c.streams, s.id); len(c.streams) == 0 {
		c.idleTime = time.Now()
	}
	s.isClosed = true
	c.consumeBytes(s.body.Len())
	s.body = bytes.Buffer{}
	s.cancel()
	s.canRead.Broadcast()
	c.canSend.Broadcast()
}

// consumeBytes records that size received bytes are no longer buffered, and returns the window in large steps.
func (c *connection) consumeBytes(size int) {
	if c.consumedSize += size; c.consumedSize >= receiveWindow/4 {
		_ = c.framer.WriteWindowUpdate(0, uint32(c.consumedSize))
		c.receivedSize, c.consumedSize = c.receivedSize-c.consumedSize, 0
	}
}
