package grpcreply

import (
	"context"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/peer"

	"github.com/perkv/perkv/internal/admission"
)

// unreadTimeout is the age at which a queued reply closes its connection, if over half of the budget is in use. grpc-go
// cannot discard the reply of a single stream.
const unreadTimeout = time.Minute

// Connection is a connection of a gRPC server, with the charges of its queued replies.
type Connection struct {
	net.Conn

	mutex    sync.Mutex
	timers   map[*admission.MemoryCharge]*time.Timer
	isClosed bool
}

// Address is the local address of a Connection, which grpc-go passes to handlers.
type Address struct {
	net.Addr
	connection *Connection
}

// LocalAddr returns an Address.
func (c *Connection) LocalAddr() net.Addr { return Address{c.Conn.LocalAddr(), c} }

// Close releases the charges of the queued replies, which grpc-go may not free.
func (c *Connection) Close() error {
	c.mutex.Lock()
	for charge, timer := range c.timers {
		timer.Stop()
		charge.Release()
	}
	c.timers, c.isClosed = nil, true
	c.mutex.Unlock()
	return c.Conn.Close()
}

func (c *Connection) addCharge(budget *admission.MemoryBudget, size int) *admission.MemoryCharge {
	_, charge := budget.StartCharge(context.Background())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return charge
	}
	if c.timers == nil {
		c.timers = map[*admission.MemoryCharge]*time.Timer{}
	}
	_ = charge.AddBytes(size) // Later reads get the refusal.
	c.timers[charge] = time.AfterFunc(unreadTimeout, func() {
		if c.restartTimer(charge) && budget.GetUsedSize() > budget.Limit/2 {
			_ = c.Close() // The server learns of it from Read.
		}
	})
	return charge
}

func (c *Connection) restartTimer(charge *admission.MemoryCharge) (isQueued bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if charge.IsReleased() {
		delete(c.timers, charge)
	}
	timer, isQueued := c.timers[charge]
	if isQueued {
		timer.Reset(unreadTimeout)
	}
	return isQueued
}

func (c *Connection) releaseCharge(charge *admission.MemoryCharge) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if timer, isQueued := c.timers[charge]; isQueued {
		timer.Stop()
		charge.Release()
		delete(c.timers, charge)
	}
}

// Listener makes each accepted connection a *Connection.
type Listener struct{ net.Listener }

// Accept returns a *Connection.
func (l Listener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &Connection{Conn: connection}, nil
}

// Reply is a message with the connection that will carry it.
type Reply struct {
	message    any
	connection *Connection
}

// NewReply returns what the handler of ctx sends in place of message. Its call has arrived on a Connection.
func NewReply(ctx context.Context, message any) *Reply {
	caller, _ := peer.FromContext(ctx) // gRPC sets it for every call.
	return &Reply{message, caller.LocalAddr.(Address).connection}
}
