package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// ErrSendQueueFull marks a CODE_NOT_SENT that says nothing about the server.
var ErrSendQueueFull = errors.New("send queue is full")

// Peer is one multiplexed connection. While calls are pending it pings the server; if no byte arrives for about
// 600 ms, or for its silenceLimit, they fail with CODE_OUTCOME_UNKNOWN, and new calls fail at once with CODE_NOT_SENT until the server answers.
// Calls go through a proxy instead if one reaches the server: see Pool.OfferProxy.
// Every method encodes its message before it returns.
//
// A Peer is idle (connection and downError are nil), dialing or connected (connection is set), or down (downError is
// set, and a goroutine redials).
type Peer struct {
	pool    *Pool
	address string
	lane    Lane

	failure       atomic.Pointer[connectionFailure] // Changed under mutex.
	proxy         atomic.Pointer[Peer]              // Not nil only while failure is not.
	probedProxies sync.Map                          // The keys are the proxies with a probe in flight.
	isBusy        atomic.Bool                       // The last sweep found at least minBusyCallCount pending calls.
	isBacklogged  atomic.Bool                       // See IsBacklogged.

	_ syncutil.CacheLinePadding // Every call reads the fields above, and writes those below.
	// callerMutex precedes mutex for callers, of which thousands may wait. The reader needs mutex for every reply, and
	// would otherwise get one turn in a thousand just when the replies are overdue.
	callerMutex   sync.Mutex
	unqueuedCalls callStack

	_                      syncutil.CacheLinePadding
	mutex                  sync.Mutex
	connection             *clientConnection
	downError              error
	hasDemand              bool // Whether a call was refused with downError since the last dial.
	isReleased             bool // See ReleaseConnection.
	lastDialTime           time.Time
	exit                   exitEvidence
	silence                silenceLimit
	calls                  callTable
	remainingReportSweeps  int // See suspectServer.
	isSweeping             bool
	lastPingID, lastPongID uint64
	isClosed               bool
}

// Call sends request and waits for the reply. A positive timeout bounds the wait coarsely, without a timer for each
// call, and ends it with CODE_OUTCOME_UNKNOWN and ErrTimeout. Transfers on a slow link extend it.
// Call does not touch response after it returns.
func (p *Peer) Call(ctx context.Context, method Method, request, response Message, timeout time.Duration) error {
	if proxy := p.selectProxy(); proxy != nil {
		return p.callThroughProxy(ctx, proxy, method, request, response, timeout)
	}
	return p.callDirectly(ctx, method, request, response, timeout)
}

func (p *Peer) callDirectly(ctx context.Context, method Method, request, response Message, timeout time.Duration) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if local := p.pool.local.Load(); local != nil && local.address == p.address {
		if handler := local.server.handlers[method].Load(); handler != nil && handler.acceptsLocal(request, response) {
			return p.callLocal(ctx, local.server, method, timeout, func(ctx context.Context) error {
				return handler.serveLocal(ctx, request, response)
			})
		}
	}
	return p.callRemote(ctx, method, request, response, timeout)
}

// IsLocal reports whether Call invokes the handlers of this process directly.
func (p *Peer) IsLocal() bool {
	local := p.pool.local.Load()
	return local != nil && local.address == p.address
}

// StartCall is Call without the wait. It invokes done exactly once, possibly before it returns; done must not block.
func (p *Peer) StartCall(method Method, request, response Message, timeout time.Duration, done func(error)) {
	p.StartCallWithDeadline(context.Background(), method, request, response, timeout, done)
}

// StartCallWithDeadline is StartCall for a request that is useless after the deadline of ctx. The end of ctx does not end the call.
func (p *Peer) StartCallWithDeadline(ctx context.Context, method Method, request, response Message, timeout time.Duration, done func(error)) {
	if proxy := p.selectProxy(); proxy != nil {
		proxy.startDirectCall(ctx, MethodForward, p.newForwardRequest(method, request, timeout), response, timeout,
			func(err error) { done(p.recordProxyResult(proxy, err)) })
		return
	}
	p.startDirectCall(ctx, method, request, response, timeout, done)
}

func (p *Peer) startDirectCall(ctx context.Context, method Method, request, response Message, timeout time.Duration, done func(error)) {
	call := pendingCall{method: method, timeout: timeout, response: response, done: done, remainingTime: computeRemainingTime(ctx, method, timeout)}
	if err := p.sendFrame(method, request, &call); err != nil {
		done(err)
	}
}

// Send queues a one-way message without blocking. It fails with CODE_NOT_SENT if the peer is down or the queue is full.
func (p *Peer) Send(method Method, message Message) error { return p.sendFrame(method, message, nil) }

// sendFrame queues message as the request of call, or as a one-way message if call is nil.
func (p *Peer) sendFrame(method Method, message Message, call *pendingCall) error {
	size, err := p.checkMessage(method, message)
	if err != nil {
		return err
	}
	p.callerMutex.Lock()
	defer p.callerMutex.Unlock()
	return p.queueFrame(method, message, size, call)
}

// checkMessage returns the encoded size of message, or the reason why the pool does not send it.
func (p *Peer) checkMessage(method Method, message Message) (int, error) {
	if refusal := p.pool.refusal.Load(); refusal != nil {
		return 0, refusal
	}
	return measureMessage(method, message)
}

// queueFrame is sendFrame for a message for which checkMessage has returned size.
func (p *Peer) queueFrame(method Method, message Message, size int, call *pendingCall) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.checkCapacityLocked(); err != nil {
		return err
	}
	if p.downError != nil {
		p.hasDemand = true
		return p.downError
	}
	p.startConnectionLocked()
	queue := p.connection.queue
	if queue.getSize()+size > maxSendQueueBytes {
		coded := p.newError(pb.Code_CODE_NOT_SENT, "send queue is full: the limit is %d bytes", maxSendQueueBytes)
		return &markedError{coded, ErrSendQueueFull}
	}
	header := FrameHeader{PayloadSize: size, Kind: FrameMessage, Method: method}
	if call != nil {
		header.Kind, header.ID = FrameRequest, p.calls.addCall(call)
	}
	if err := queue.pushFrame(header, message); err != nil {
		p.calls.removeCall(header.ID)
		return err
	}
	p.connection.isAnswerDue = true
	p.startSweepLocked()
	return nil
}

// startConnectionLocked dials if the Peer, which is not down, is idle.
func (p *Peer) startConnectionLocked() {
	if p.connection == nil {
		connection := p.newConnection()
		p.connection = connection
		p.pool.goroutines.Go(func() { p.runConnections(connection) })
	}
}

func (p *Peer) checkCapacityLocked() error {
	switch {
	case p.isClosed:
		return p.newError(pb.Code_CODE_NOT_SENT, "connection pool is closed")
	case p.calls.isFull():
		return p.newError(pb.Code_CODE_NOT_SENT, "too many pending calls: the limit is %d", maxPendingCalls)
	}
	return nil
}

// callLocal runs serve with a context that also ends at the timeout, and when the pool or server closes. If ctx
// ends within the timeout, serve gets ctx itself, and Server.Close may wait that long.
func (p *Peer) callLocal(
	ctx context.Context, server *Server, method Method, timeout time.Duration, serve func(context.Context) error,
) error {
	if !server.addGoroutine() {
		return p.newError(pb.Code_CODE_NOT_SENT, "server is closed")
	}
	defer server.goroutines.Done()
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) <= timeout {
		return convertLocalError(ctx, ctx, serve(ctx)) // A derived context would cost more than most handlers.
	}
	handlerCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(server.ctx, func() { cancel(nil) })()

	call := pendingCall{method: method, isLocal: true, timeout: timeout, done: cancel}
	p.mutex.Lock()
	err := p.checkCapacityLocked()
	if err == nil {
		p.calls.addCall(&call)
		p.startSweepLocked()
	}
	p.mutex.Unlock()
	if err != nil {
		return err
	}
	defer p.removeCall(call.id)
	return convertLocalError(ctx, handlerCtx, serve(handlerCtx))
}

func convertLocalError(ctx, handlerCtx context.Context, err error) error {
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case handlerCtx.Err() != nil:
		return convertHandlerError(context.Cause(handlerCtx))
	}
	return convertHandlerError(err)
}

func (p *Peer) removeCall(id uint64) (pendingCall, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.calls.removeCall(id)
}

func (p *Peer) announceClusterID() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connection != nil {
		p.connection.queue.pushControlFrame(FrameClusterID, p.pool.clusterID.Load())
	}
}

func (p *Peer) close() {
	p.mutex.Lock()
	p.isClosed = true
	calls := p.calls.removeCalls(func(*pendingCall) bool { return true })
	p.mutex.Unlock()
	failCalls(calls, p.newError(pb.Code_CODE_OUTCOME_UNKNOWN, "connection pool is closed"))
}

func (p *Peer) newError(code pb.Code, format string, arguments ...any) *pb.Error {
	err := kv.NewError(code, format, arguments...)
	err.Message = p.address + ": " + err.Message
	return err
}

func failCalls(calls []pendingCall, err error) {
	for index := range calls {
		calls[index].deliverResult(callResult{err: err})
	}
}
