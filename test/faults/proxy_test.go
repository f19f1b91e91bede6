package faults

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const blockPollInterval = 5 * time.Millisecond

// proxyNetwork puts a TCP proxy in front of every node. A blocked link delivers no bytes and no close, and delivers
// both once it heals, as TCP does after packet loss. A nil *node stands for the clients.
type proxyNetwork struct {
	cluster      *cluster
	ctx          context.Context
	isBlocked    atomic.Pointer[func(source, destination *node) bool]          // Nil without a partition.
	blockedCount atomic.Int64                                                  // Deliveries that a partition delayed.
	getDelay     atomic.Pointer[func(source, destination *node) time.Duration] // Nil without delayed links.
	delayedCount atomic.Int64
	resetCount   atomic.Int64 // Calls of resetWaitingConnections.

	callersMutex sync.Mutex
	callers      map[portPair]*node
	callersTime  time.Time // When the listing of callers began.
}

// portPair identifies a loopback connection, as its caller sees it.
type portPair struct{ localPort, remotePort int }

// startProxy returns the address of a new proxy for n.
func (p *proxyNetwork) startProxy(n *node) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(p.ctx, func() { listener.Close() })
	p.cluster.tasks.Go(func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			p.cluster.tasks.Go(func() { p.forwardConnection(connection, n) })
		}
	})
	return listener.Addr().String(), nil
}

func (p *proxyNetwork) forwardConnection(inbound net.Conn, callee *node) {
	defer inbound.Close()
	acceptTime := time.Now()
	running := callee.process.Load()
	if running == nil {
		return
	}
	outbound, err := net.Dial("tcp", running.listenAddress)
	if err != nil {
		return
	}
	closeBoth := func() {
		inbound.Close()
		outbound.Close()
	}
	defer context.AfterFunc(p.ctx, closeBoth)()
	findCaller := sync.OnceValue(func() *node { return p.findCaller(inbound, acceptTime) }) // Slow, so only a partition calls it.
	getCallee := func() *node { return callee }
	p.cluster.tasks.Go(func() {
		p.copyStream(inbound, outbound, findCaller, getCallee)
		closeBoth()
	})
	p.copyStream(outbound, inbound, getCallee, findCaller)
	closeBoth()
}

// findCaller returns the node that opened inbound. Listing the sockets takes tens of milliseconds, during which the
// connection delivers nothing, so one list serves all connections that were accepted before it.
func (p *proxyNetwork) findCaller(inbound net.Conn, acceptTime time.Time) *node {
	p.callersMutex.Lock()
	defer p.callersMutex.Unlock()
	if !p.callersTime.After(acceptTime) {
		p.callers, p.callersTime = map[portPair]*node{}, time.Now()
		connections := listConnections()
		for _, n := range p.cluster.nodes {
			if running := n.process.Load(); running != nil {
				for _, socket := range listSockets(running.Pid) {
					p.callers[connections[socket]] = n
				}
			}
		}
	}
	return p.callers[portPair{inbound.RemoteAddr().(*net.TCPAddr).Port, inbound.LocalAddr().(*net.TCPAddr).Port}]
}

func (p *proxyNetwork) copyStream(reader, writer net.Conn, getSource, getDestination func() *node) {
	buffer := make([]byte, 64<<10)
	for {
		byteCount, err := reader.Read(buffer)
		resetCount := p.resetCount.Load()
		if getDelay := p.getDelay.Load(); getDelay != nil {
			if delay := (*getDelay)(getSource(), getDestination()); delay > 0 {
				p.delayedCount.Add(1)
				time.Sleep(delay)
			}
		}
		if p.isLinkBlocked(getSource, getDestination) {
			p.blockedCount.Add(1)
			for p.isLinkBlocked(getSource, getDestination) && p.ctx.Err() == nil {
				time.Sleep(blockPollInterval)
			}
		}
		if p.resetCount.Load() != resetCount {
			return
		}
		if _, writeErr := writer.Write(buffer[:byteCount]); err != nil || writeErr != nil {
			return
		}
	}
}

func (p *proxyNetwork) isLinkBlocked(getSource, getDestination func() *node) bool {
	isBlocked := p.isBlocked.Load()
	return isBlocked != nil && getSource() != getDestination() && (*isBlocked)(getSource(), getDestination())
}

// blockLinks replaces the partition.
func (p *proxyNetwork) blockLinks(isBlocked func(source, destination *node) bool) {
	p.isBlocked.Store(&isBlocked)
}

// addBlockedLinks extends the partition.
func (p *proxyNetwork) addBlockedLinks(isBlocked func(source, destination *node) bool) {
	previous := p.isBlocked.Load()
	p.blockLinks(func(source, destination *node) bool {
		return isBlocked(source, destination) || previous != nil && (*previous)(source, destination)
	})
}

func (p *proxyNetwork) isolateNode(n *node) {
	p.blockLinks(func(source, destination *node) bool { return source == n || destination == n })
}

// delayLinks delays each read of a link, which also limits its bandwidth.
func (p *proxyNetwork) delayLinks(getDelay func(source, destination *node) time.Duration) {
	p.getDelay.Store(&getDelay)
}

// resetWaitingConnections closes each connection whose bytes are blocked or delayed, instead of delivering them later.
func (p *proxyNetwork) resetWaitingConnections() { p.resetCount.Add(1) }

// healPartition ends blockLinks and delayLinks.
func (p *proxyNetwork) healPartition() {
	p.isBlocked.Store(nil)
	p.getDelay.Store(nil)
}
