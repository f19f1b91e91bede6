package testcluster

import (
	"context"
	"net"
	"sync"

	"github.com/perkv/perkv/internal/transport"
)

// reservedPort keeps a loopback port bound while its node is down, so that no other program can take it.
type reservedPort struct {
	listener net.Listener
	group    sync.WaitGroup

	mutex   sync.Mutex
	process *loopbackProcess // Nil before the first start.
}

func reservePort() (*reservedPort, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	port := &reservedPort{listener: listener}
	port.group.Go(port.forwardConnections)
	return port, nil
}

func (p *reservedPort) forwardConnections() {
	for {
		connection, err := p.listener.Accept()
		if err != nil {
			return
		}
		p.mutex.Lock()
		process := p.process
		p.mutex.Unlock()
		if process == nil || !process.deliverConnection(connection) {
			connection.Close()
		}
	}
}

func (p *reservedPort) attachProcess() *loopbackProcess {
	process := &loopbackProcess{address: p.listener.Addr(), accepted: make(chan net.Conn)}
	process.alive, process.kill = context.WithCancel(context.Background())
	process.listening, process.stopListening = context.WithCancel(process.alive)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.process = process
	return process
}

func (p *reservedPort) close() {
	p.listener.Close()
	p.group.Wait()
}

// loopbackProcess is the transport.Network and the net.Listener of one process. kill closes all of its connections.
type loopbackProcess struct {
	address             net.Addr
	accepted            chan net.Conn
	alive, listening    context.Context
	kill, stopListening context.CancelFunc
}

func (p *loopbackProcess) deliverConnection(connection net.Conn) bool {
	select {
	case p.accepted <- connection:
		context.AfterFunc(p.alive, func() { connection.Close() })
		return true
	case <-p.listening.Done():
		return false
	}
}

// Dial implements transport.Network.
func (p *loopbackProcess) Dial(ctx context.Context, address string) (net.Conn, error) {
	if p.alive.Err() != nil {
		return nil, net.ErrClosed
	}
	connection, err := transport.TCPNetwork{}.Dial(ctx, address)
	if err == nil {
		context.AfterFunc(p.alive, func() { connection.Close() })
	}
	return connection, err
}

// Listen implements transport.Network.
func (p *loopbackProcess) Listen(string) (net.Listener, error) { return p, nil }

// Accept implements net.Listener.
func (p *loopbackProcess) Accept() (net.Conn, error) {
	select {
	case connection := <-p.accepted:
		return connection, nil
	case <-p.listening.Done():
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (p *loopbackProcess) Close() error {
	p.stopListening()
	return nil
}

// Addr implements net.Listener.
func (p *loopbackProcess) Addr() net.Addr { return p.address }
