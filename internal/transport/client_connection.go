package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/security"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// clientConnection is one connection attempt of a Peer. The Peer's mutex guards its fields.
type clientConnection struct {
	queue        *sendQueue
	abort        context.CancelCauseFunc // Nil until the handshake is complete.
	getRoundTrip func() time.Duration    // Set with abort. It returns 0 without an estimate.
	hasReceived  atomic.Bool             // Whether a byte arrived since the last sweep.
	isResolving  atomic.Bool             // Whether a client waits for a look-up, which no timeout of a call includes.
	isAnswerDue  bool                    // Whether a frame was queued since a sweep last saw hasReceived.
	silentSweeps int
	acceptTime   time.Time        // When the dial succeeded, or zero.
	epochs       connectionEpochs // Set with abort.
	replaced     chan struct{}    // Closed once the Peer no longer uses the connection, unless the Pool is closed.
}

func (p *Peer) newConnection() *clientConnection {
	return &clientConnection{queue: newSendQueue(&p.mutex), replaced: make(chan struct{})}
}

// runConnections serves connection, and then redials for as long as the Peer is down and in use. At most one
// instance changes the state of a Peer at a time.
func (p *Peer) runConnections(connection *clientConnection) {
	interval, demandTime := minDialInterval, time.Now()
	for {
		// The interval runs from the start of the previous dial, so a dial that timed out is repeated at once.
		select {
		case <-time.After(time.Until(p.lastDialTime.Add(interval/2 + rand.N(interval/2)))):
		case <-p.pool.ctx.Done():
			return
		}
		if p.stopDialingIfReleased() {
			return
		}
		p.lastDialTime = time.Now()
		err := p.runConnection(connection)
		if p.pool.ctx.Err() != nil {
			return
		}

		p.mutex.Lock()
		wasConnected, wasDown := connection.abort != nil, p.downError != nil
		if p.hasDemand || wasConnected {
			p.hasDemand, demandTime = false, time.Now()
		}
		p.recordFailureLocked(connection, err)
		callError := p.newDownError(err)
		p.connection, p.downError = nil, callError
		// After a reset or an orderly close, the server may already be back, so the next call waits for a dial.
		wasReset := wasConnected && !errors.Is(err, errSilentServer)
		isIdle := wasReset || time.Since(demandTime) > redialDuration
		if isIdle {
			p.downError = nil
		}
		failure := &connectionFailure{callError, isSilence(err)}
		if p.failure.Store(failure); wasReset {
			p.clearFailureLocked()
		}
		calls := p.calls.removeCalls(func(call *pendingCall) bool { return !call.isLocal })
		p.mutex.Unlock()

		interval = min(2*interval, maxDialInterval)
		if wasConnected {
			interval, callError = minDialInterval, p.newError(pb.Code_CODE_OUTCOME_UNKNOWN, "connection lost: %v", err)
		}
		if !wasDown && !errors.Is(err, errReleased) {
			p.pool.config.Logger.Info("connection failed", "address", p.address, "error", err)
		}
		if !wasDown && !wasReset && failure.isSilence {
			p.pool.reportSilence(p.address, failure, 0)
		}
		failCalls(calls, callError)
		close(connection.replaced)
		if isIdle {
			return
		}
		connection = p.newConnection()
	}
}

// recordFailureLocked updates p.exit and p.silence from the error that has ended connection.
func (p *Peer) recordFailureLocked(connection *clientConnection, err error) {
	isEstablished := connection.abort != nil
	switch p.exit.recordFailure(err, isEstablished); {
	case !isSilence(err) || connection.acceptTime.IsZero():
		p.silence.recordNetworkFailure()
	case isEstablished:
		p.silence.recordTimeout(connection.getSilence())
	default:
		p.silence.recordTimeout(time.Since(connection.acceptTime))
	}
}

// newDownError returns the error for a request that was not sent because of err.
func (p *Peer) newDownError(err error) error {
	if coded, ok := errors.AsType[*pb.Error](err); ok {
		if coded = p.newError(coded.Code, "%s", coded.Message); coded.Code == pb.Code_CODE_PERMISSION_DENIED {
			return &markedError{coded, errHandshakeDenied}
		}
		return coded
	}
	coded := p.newError(pb.Code_CODE_NOT_SENT, "not connected: %v", err)
	if errors.Is(err, errWireVersion) {
		return &markedError{coded, errWireVersion}
	}
	return coded
}

// openSocket dials the Peer's address. The server of this process gets a pipe, which needs no system call and no TLS.
func (p *Peer) openSocket(connection *clientConnection) (net.Conn, *tls.Config, error) {
	if p.IsLocal() {
		socket, err := p.pool.local.Load().server.openPipe()
		return socket, nil, err
	}
	connection.isResolving.Store(!p.pool.config.IsNode)
	hosts, err := p.pool.resolveHost(getHost(p.address))
	connection.isResolving.Store(false)
	if err != nil {
		return nil, nil, err
	}
	socket, err := p.pool.dialHosts(hosts, p.address)
	return socket, p.pool.config.TLS, err
}

// runConnection dials and transfers frames. It returns the cause of the failure once the socket is closed.
func (p *Peer) runConnection(connection *clientConnection) error {
	pool := p.pool
	socket, tlsConfig, err := p.openSocket(connection)
	if err != nil {
		return err
	}
	ctx, abort := context.WithCancelCause(pool.ctx)
	isSocketClosed := make(chan struct{})
	context.AfterFunc(ctx, func() {
		defer close(isSocketClosed)
		if tcp, ok := socket.(*net.TCPConn); ok && errors.Is(context.Cause(ctx), errSilentServer) {
			_ = tcp.SetLinger(0) // The kernel need not retransmit the frames of failed calls.
		}
		_ = socket.Close()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		connection.queue.close()
	})
	defer func() {
		abort(nil)
		<-isSocketClosed
	}()

	pacing := detectPacing(socket)
	clusterID := pool.clusterID.Load()
	epochs := connectionEpochs{caller: pool.epochs.getPolicy().Own}
	p.mutex.Lock()
	connection.acceptTime = time.Now()
	_ = socket.SetDeadline(connection.acceptTime.Add(p.silence.getHandshakeTimeout(pool.config.IsNode)))
	p.mutex.Unlock()
	stream, err := runClientHandshake(newDirectSocket(socket), p.address, tlsConfig, clusterID, pool.config.IsNode, &epochs)
	if err != nil {
		return err
	}
	if secured, isSecured := stream.(*tls.Conn); isSecured {
		defer security.RepeatVerification(tlsConfig, secured.ConnectionState(), abort)()
	}
	p.mutex.Lock()
	if err := epochs.checkEpochs(pool.epochs.getPolicy()); err != nil { // Pool.RaiseEpochs needs the mutex to visit this Peer.
		p.mutex.Unlock()
		return err
	}
	p.connection, p.downError, connection.abort, connection.epochs = connection, nil, abort, epochs
	p.exit = exitEvidence{}
	connection.queue.setPacer(pacing.newPacer(pool.writeBudget, pool.config.IsNode, false))
	p.silence.recordResponse(time.Since(connection.acceptTime))
	connection.getRoundTrip = func() time.Duration { return estimateRoundTrip(socket) }
	p.clearFailureLocked()
	if current := pool.clusterID.Load(); current != clusterID {
		connection.queue.pushControlFrame(FrameClusterID, current)
	}
	p.mutex.Unlock()

	p.watchHostName(ctx, socket.RemoteAddr(), abort)
	pool.goroutines.Go(func() { abort(connection.queue.runWriter(stream)) })
	recordRead := func() {
		connection.hasReceived.Store(true)
		pacing.recordRead()
		if p.failure.Load() != nil {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.clearFailureLocked()
		}
	}
	abort(readFrames(stream, nil, frameReceiver{onProgress: recordRead, handleFrame: func(header FrameHeader, payload []byte) error {
		return p.handleFrame(connection, header, payload)
	}}))
	return context.Cause(ctx)
}

func (p *Peer) handleFrame(connection *clientConnection, header FrameHeader, payload []byte) error {
	switch header.Kind {
	case FrameReply, FrameError:
		if call, isFound := p.removeCall(header.ID); isFound {
			call.deliverResult(callResult{payload: payload, isError: header.Kind == FrameError})
		}
	case FramePong:
		if header.Method&congestionMark != 0 {
			p.pool.congestionCount.Add(1)
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.lastPongID = max(p.lastPongID, header.ID)
		if pacer := connection.queue.pacer; pacer != nil && header.ID == 0 {
			pacer.requestedInterval = time.Duration(header.Method>>1) * pongIntervalUnit
		}
	default:
		return fmt.Errorf("malformed frame: the server sent kind %d", header.Kind)
	}
	return nil
}
