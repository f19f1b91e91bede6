package testcluster

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"github.com/perkv/perkv/internal/transport"
)

// reservedPort keeps a loopback port bound while its node is down, so that no other program can take it.
type reservedPort struct {
	socket   net.Listener
	group    sync.WaitGroup
	listener atomic.Pointer[loopbackListener] // The latest one of any process, or nil.
}

func reservePort() (*reservedPort, error) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	port := &reservedPort{socket: socket}
	port.group.Go(port.forwardConnections)
	return port, nil
}

func (p *reservedPort) forwardConnections() {
	for {
		connection, err := p.socket.Accept()
		if err != nil {
			return
		}
		if listener := p.listener.Load(); listener == nil || !listener.deliverConnection(connection) {
			connection.Close()
		}
	}
}

func (p *reservedPort) releasePort() {
	p.socket.Close()
	p.group.Wait()
}

// loopbackProcess is the transport.Network of one process.
type loopbackProcess struct {
	transport.TCPNetwork
	port *reservedPort

	mutex    sync.Mutex
	isKilled bool
	closers  []func() error // Of every listener and connection that the process has opened.
}

// addCloser makes killProcess call closer. If the process is already killed, it calls closer and returns an error.
func (p *loopbackProcess) addCloser(closer func() error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isKilled {
		_ = closer()
		return net.ErrClosed
	}
	p.closers = append(p.closers, closer)
	return nil
}

// killProcess closes every connection before it returns, so no peer learns of a write that follows the crash.
func (p *loopbackProcess) killProcess() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, closer := range p.closers {
		_ = closer() // The process may have closed it already.
	}
	p.isKilled, p.closers = true, nil
}

// Dial implements transport.Network.
func (p *loopbackProcess) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := p.TCPNetwork.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	if err := p.addCloser(connection.Close); err != nil {
		return nil, err
	}
	return connection, nil
}

// Listen implements transport.Network. A node that rejoins under a new id calls it again.
func (p *loopbackProcess) Listen(string) (net.Listener, error) {
	listener := &loopbackListener{process: p, accepted: make(chan net.Conn)}
	listener.ctx, listener.cancel = context.WithCancel(context.Background())
	if err := p.addCloser(listener.Close); err != nil {
		return nil, err
	}
	p.port.listener.Store(listener)
	return listener, nil
}

// loopbackListener receives the connections of a reservedPort until it is closed.
type loopbackListener struct {
	process  *loopbackProcess
	accepted chan net.Conn
	ctx      context.Context
	cancel   context.CancelFunc
}

func (l *loopbackListener) deliverConnection(connection net.Conn) bool {
	if l.process.addCloser(connection.Close) != nil {
		return false
	}
	select {
	case l.accepted <- connection:
		return true
	case <-l.ctx.Done():
		return false
	}
}

// Accept implements net.Listener.
func (l *loopbackListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.accepted:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *loopbackListener) Close() error {
	l.cancel()
	return nil
}

// Addr implements net.Listener.
func (l *loopbackListener) Addr() net.Addr { return l.process.port.socket.Addr() }
