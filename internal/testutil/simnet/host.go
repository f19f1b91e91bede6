package simnet

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"sync"
	"syscall"
	"time"
)

const firstEphemeralPort = 32768

type address string

func (address) Network() string  { return "simnet" }
func (a address) String() string { return string(a) }

func newOperationError(operation string, target address, err error) error {
	return &net.OpError{Op: operation, Net: target.Network(), Addr: target, Err: err}
}

// host is one incarnation of a named host. It implements transport.Network.
type host struct {
	stallEndTime time.Time
	network      *Network
	name         string
	listeners    map[string]*listener // By port.
	isCrashed    bool
	isSilent     bool
}

// delayByStall returns the later of eventTime and the end of the host's stall.
func (h *host) delayByStall(eventTime time.Time) time.Time {
	if h.stallEndTime.After(eventTime) {
		return h.stallEndTime
	}
	return eventTime
}

func (h *host) allocatePortLocked() string {
	h.network.nextPort++
	return strconv.Itoa(h.network.nextPort)
}

// Listen accepts "name:port" and ":port". Port 0 selects a free port.
func (h *host) Listen(listenAddress string) (net.Listener, error) {
	name, port, err := net.SplitHostPort(listenAddress)
	if err != nil {
		return nil, err
	}
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	switch {
	case name != "" && name != h.name:
		return nil, fmt.Errorf("host %q cannot listen on address %q of another host", h.name, listenAddress)
	case h.isCrashed:
		return nil, newOperationError("listen", address(listenAddress), syscall.ENETDOWN)
	case h.listeners[port] != nil:
		return nil, newOperationError("listen", address(listenAddress), syscall.EADDRINUSE)
	case port == "0":
		port = h.allocatePortLocked()
	}
	h.listeners[port] = &listener{host: h, port: port, changed: sync.Cond{L: &h.network.mutex}}
	return h.listeners[port], nil
}

// LookupHost returns name, because a simulated host has no other address.
func (*host) LookupHost(_ context.Context, name string) ([]string, error) { return []string{name}, nil }

// Dial takes one round trip, and hangs while either direction is blocked.
func (h *host) Dial(ctx context.Context, target string) (net.Conn, error) {
	name, port, err := net.SplitHostPort(target)
	if err != nil {
		return nil, err
	}
	n := h.network
	defer context.AfterFunc(ctx, func() { wakeWaiters(&n.changed) })()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	readyTime := time.Now().Add(n.sampleLinkLocked(h.name, name).Latency + n.sampleLinkLocked(name, h.name).Latency)
	for {
		switch {
		case h.isCrashed:
			return nil, newOperationError("dial", address(target), syscall.ENETDOWN)
		case ctx.Err() != nil:
			return nil, newOperationError("dial", address(target), ctx.Err())
		case time.Now().Before(readyTime):
			waitUntil(&n.changed, readyTime)
		case !n.isConnectedLocked(h.name, name) || n.noDials[direction{h.name, name}]:
			n.changed.Wait()
		case n.hosts[name] == nil || n.hosts[name].listeners[port] == nil:
			return nil, newOperationError("dial", address(target), syscall.ECONNREFUSED)
		default:
			listener := n.hosts[name].listeners[port]
			local, remote := h.newConnectionLocked(h.allocatePortLocked()), listener.host.newConnectionLocked(port)
			local.remote, remote.remote = remote, local
			listener.backlog = append(listener.backlog, remote)
			listener.changed.Signal()
			return local, nil
		}
	}
}

type listener struct {
	host     *host
	port     string
	changed  sync.Cond
	backlog  []*connection
	isClosed bool
}

func (l *listener) Addr() net.Addr { return address(net.JoinHostPort(l.host.name, l.port)) }

func (l *listener) Accept() (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for len(l.backlog) == 0 && !l.isClosed {
		l.changed.Wait()
	}
	if l.isClosed {
		return nil, net.ErrClosed
	}
	accepted := l.backlog[0]
	l.backlog = l.backlog[1:]
	return accepted, nil
}

func (l *listener) Close() error {
	l.host.network.applyChange(l.closeLocked)
	return nil
}

func (l *listener) closeLocked() {
	if l.isClosed {
		return
	}
	l.isClosed = true
	delete(l.host.listeners, l.port)
	for _, connection := range l.backlog {
		connection.closeLocked()
	}
	l.changed.Broadcast()
}
