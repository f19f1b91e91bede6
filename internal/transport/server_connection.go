package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/security"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// serverConnection is an accepted connection.
type serverConnection struct {
	server *Server
	socket net.Conn
	stream net.Conn        // The socket, or TLS over it.
	ctx    context.Context // Ends when the connection closes.
	role   security.Role
	pacing *pacedSocket

	replyMemory *admission.MemoryQueue // Its part of serverMemory.replies.

	// Only the reader goroutine uses these.
	clusterID       uint64
	callerEpoch     *NodeEpoch // Nil unless the caller is a node.
	lastPongTime    time.Time
	lastReadTime    time.Time
	requestCount    int  // Of a caller that is no node.
	hasPartialFrame bool // A pause is then a slow link, and no reply will prove liveness.
	hasDeadlines    bool // The caller's hello has flagSendsDeadlines.
	deadlines       deadlineContexts

	mutex sync.Mutex
	queue *sendQueue
	// A periodic pong waits for the next reply, to share its write, if a reply has proved liveness since the previous one.
	hasReplied, isPongDeferred bool
	// isResponding is set between startResponse and finishResponse. The reader, which alone writes it, may read it without mutex.
	isResponding     bool
	pendingReadCount atomic.Int32 // Of the requests whose Responder has isAwaited.
}

func (s *Server) serveConnection(socket net.Conn, tlsConfig *tls.Config) {
	ctx, abort := context.WithCancelCause(s.ctx)
	c := &serverConnection{server: s, socket: newDirectSocket(socket), ctx: ctx, pacing: detectPacing(socket)}
	c.queue, c.replyMemory = newSendQueue(&c.mutex), admission.NewMemoryQueue(s.memory.connectionReplySize)
	c.queue.unreadBudget, c.queue.retained.budget = &s.memory.unreadReplies, &s.memory.buffers
	s.load.RecordConnection(c.pacing != nil)
	s.goroutines.Add(1)
	context.AfterFunc(ctx, func() {
		defer s.goroutines.Done()
		_ = socket.Close()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.queue.close()
	})

	err := c.runHandshake(socket, tlsConfig)
	isEstablished := err == nil
	if isEstablished {
		if secured, isSecured := c.stream.(*tls.Conn); isSecured {
			defer security.RepeatVerification(tlsConfig, secured.ConnectionState(), func(err error) {
				s.logWarning("closing connection", "remote_address", socket.RemoteAddr().String(), "error", err)
				abort(err)
			})()
		}
		c.queue.setPacer(c.pacing.newPacer(s.writeBudget, c.callerEpoch != nil, true))
		s.goroutines.Go(func() { abort(c.queue.runWriter(c.stream)) })
		err = readFrames(c.stream, &s.memory.buffers, frameReceiver{c.finishResponse, c.acknowledgeProgress, c.reportPartialFrame, c.handleFrame})
	}
	_, isNetworkError := errors.AsType[*net.OpError](err)
	if !isNetworkError && !errors.Is(err, io.EOF) && ctx.Err() == nil {
		s.logWarning("closing connection", "remote_address", socket.RemoteAddr().String(), "error", err)
	}
	if !isEstablished {
		// Closing with unread bytes would send a reset, which can overtake the explanation.
		_, _ = io.CopyN(io.Discard, socket, readBufferBytes)
	}
	abort(err)
}

// acknowledgeProgress runs after each read. It proves liveness to a caller whose ping is behind other bytes, and it
// suspends the reader while the caller does not read its replies.
func (c *serverConnection) acknowledgeProgress() {
	c.pacing.recordRead()
	now := time.Now()
	if now.Sub(c.lastReadTime) >= idleDuration && !c.hasPartialFrame {
		c.lastPongTime = now
	}
	c.lastReadTime = now
	isPongDue := now.Sub(c.lastPongTime) >= pongInterval
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startResponse(now)
	if isPongDue {
		c.lastPongTime, c.isPongDeferred, c.hasReplied = now, c.hasReplied && !c.hasPartialFrame, false
		if !c.isPongDeferred {
			c.pushPeriodicPong()
		}
	}
	for c.queue.getSize() > replyPauseBytes && !c.queue.isClosed {
		c.queue.hasSpace.Wait()
	}
}

func (c *serverConnection) reportPartialFrame(header FrameHeader, prefix []byte) {
	c.hasPartialFrame = true
	observe := c.server.observers[header.Method].Load()
	if observe != nil && header.Kind == FrameMessage && c.authorizeFrame(header) == nil {
		(*observe)(prefix)
	}
}

func (c *serverConnection) handleFrame(header FrameHeader, payload []byte) error {
	c.hasPartialFrame = false
	switch header.Kind {
	case FrameRequest:
		responder := Responder{connection: c, id: header.ID, method: header.Method, isAwaited: c.isResponding && isRead(header.Method)}
		if responder.isAwaited {
			c.pendingReadCount.Add(1)
		}
		if isQueuedWork(header.Method) {
			c.server.load.RecordArrival()
			c.countClientRequest()
		}
		if err := c.authorizeFrame(header); err != nil {
			responder.Reply(nil, err)
		} else if handler := c.server.handlers[header.Method].Load(); handler != nil {
			handler.serveRemote(payload, responder)
		} else {
			responder.Reply(nil, newNoHandlerError(header.Method))
		}
	case FrameMessage:
		if err := c.authorizeFrame(header); err != nil {
			return err
		}
		if receive := c.server.receivers[header.Method].Load(); receive != nil {
			return (*receive)(payload)
		}
	case FramePing:
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.queue.pushControlFrame(FramePong, header.ID)
	case FrameClusterID:
		c.clusterID = header.ID
	default:
		return fmt.Errorf("malformed frame: the caller sent kind %d", header.Kind)
	}
	return nil
}

// getRequestContext returns the context for the blocking handler of the request that the reader has just received.
func (r Responder) getRequestContext() context.Context {
	c := r.connection
	if !c.hasDeadlines || !isExpirable(r.method) {
		return c.ctx
	}
	return c.deadlines.getContext(c.ctx, r.id, c.lastReadTime)
}

// Responder answers one request. It is a small value that may be copied.
type Responder struct {
	connection *serverConnection
	id         uint64
	method     Method
	isAwaited  bool // The request counts in pendingReadCount.
}

// GetContext returns a context that ends when the caller's connection closes.
func (r Responder) GetContext() context.Context { return r.connection.ctx }

// Reply sends err if it is not nil, and response otherwise. It does not block and may be called from any goroutine.
// It encodes response before it returns.
func (r Responder) Reply(response Message, err error) {
	if isQueuedWork(r.method) {
		r.connection.server.load.RecordReply()
	}
	kind := FrameReply
	if err != nil {
		kind, response = FrameError, convertHandlerError(err)
	}
	if err := r.pushReply(kind, response); err != nil {
		_ = r.pushReply(FrameError, kv.ConvertError(err)) // This error is small, so it is always accepted.
	}
	if r.isAwaited {
		r.connection.recordReadReply()
	}
}

func (r Responder) pushReply(kind FrameKind, message Message) error {
	size, err := measureMessage(r.method, message)
	if err != nil {
		return err
	}
	c := r.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if size > smallReplyBytes && c.queue.getSize()+size > maxReplyQueueBytes {
		return kv.NewError(pb.Code_CODE_OUTCOME_UNKNOWN,
			"reply of %d bytes discarded: the connection's reply queue is limited to %d bytes",
			size, maxReplyQueueBytes)
	}
	if size > largeReplyBytes && !c.queue.chargeFrame(int64(size)) {
		return kv.NewError(pb.Code_CODE_OUTCOME_UNKNOWN,
			"reply of %d bytes discarded: the server's unread replies are limited to %d bytes", size, c.queue.unreadBudget.Limit)
	}
	if c.isPongDeferred {
		c.pushPeriodicPong()
	}
	c.hasReplied, c.isPongDeferred = true, false
	return c.queue.pushFrame(FrameHeader{PayloadSize: size, Kind: kind, Method: r.method, ID: r.id}, message)
}
