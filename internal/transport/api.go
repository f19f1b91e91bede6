// Package transport carries requests, replies and one-way messages as length-prefixed frames over multiplexed TCP or
// TLS connections. Frames that are queued together share one write.
//
// Every failure is a *pb.Error, except that a call whose ctx ends returns ctx.Err(). CODE_NOT_SENT proves that the
// peer did not receive the request; after CODE_OUTCOME_UNKNOWN or a ctx error it may have.
//
// A received message aliases a buffer that is allocated for that message alone, so the receiver may keep its bytes.
package transport

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"time"
)

// MaxMessageSize bounds the encoded size of one message.
const MaxMessageSize = 16 << 20

// Message is a protobuf message with vtprotobuf methods, or a hand-written equivalent.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVTUnsafe(data []byte) error
}

// Network opens connections. Tests inject a faulty one.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// TCPNetwork is the operating system's network.
type TCPNetwork struct{}

// Listen implements Network.
func (TCPNetwork) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

// Dial implements Network.
func (TCPNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// Lane selects one of the connections to a peer, so that one class of traffic cannot delay another.
type Lane uint8

// The lanes.
const (
	LaneRequest Lane = iota // Reads, writes and timestamps.
	LaneRaft                // Raft messages, heartbeats and leadership confirmations.
	LaneBulk                // Snapshots, large scans and directory traffic.
)

// PoolConfig configures a Pool.
type PoolConfig struct {
	Network Network
	TLS     *tls.Config // Nil selects plaintext.
	Logger  *slog.Logger
}

// Pool holds the outgoing connections of a process. It is safe for concurrent use.
type Pool struct{}

// NewPool returns a Pool without connections.
func NewPool(config PoolConfig) *Pool { panic("unimplemented") }

// SetClusterID sets the id that the handshake presents. A server of another cluster answers CODE_WRONG_CLUSTER.
func (p *Pool) SetClusterID(clusterID uint64) { panic("unimplemented") }

// SetLocalServer makes Call to address invoke server's Handle handlers on the caller's goroutine, without encoding.
func (p *Pool) SetLocalServer(address string, server *Server) { panic("unimplemented") }

// GetPeer returns the Peer for address and lane. It connects on first use and reconnects with backoff.
func (p *Pool) GetPeer(address string, lane Lane) *Peer { panic("unimplemented") }

// Close fails all pending calls and waits for the pool's goroutines.
func (p *Pool) Close() { panic("unimplemented") }

// Peer is one multiplexed connection. While calls are pending it pings the server; if no byte arrives for about
// 600 ms, they fail with CODE_OUTCOME_UNKNOWN, and new calls fail at once with CODE_NOT_SENT until the server answers.
// Every method encodes its message before it returns.
type Peer struct{}

// Call sends request and waits for the reply. A positive timeout bounds the wait coarsely, without a timer for each
// call, and ends it with CODE_OUTCOME_UNKNOWN. Call does not touch response after it returns.
func (p *Peer) Call(ctx context.Context, method Method, request, response Message, timeout time.Duration) error {
	panic("unimplemented")
}

// StartCall is Call without the wait. It invokes done exactly once, possibly before it returns; done must not block.
func (p *Peer) StartCall(method Method, request, response Message, timeout time.Duration, done func(error)) {
	panic("unimplemented")
}

// Send queues a one-way message without blocking. It fails with CODE_NOT_SENT if the peer is down or the queue is full.
func (p *Peer) Send(method Method, message Message) error { panic("unimplemented") }

// ServerConfig configures a Server.
type ServerConfig struct {
	Network Network
	Address string
	TLS     *tls.Config // Nil selects plaintext, which grants every caller every role.
	Logger  *slog.Logger
}

// Server dispatches incoming frames. Handlers may be registered or replaced at any time; a method without one
// answers CODE_UNAVAILABLE.
type Server struct{}

// NewServer listens on config.Address and starts serving.
func NewServer(config ServerConfig) (*Server, error) { panic("unimplemented") }

// SetClusterID makes the server refuse callers that present another non-zero cluster id.
func (s *Server) SetClusterID(clusterID uint64) { panic("unimplemented") }

// Close closes the listener and the connections, cancels the handlers' contexts and waits for the handlers.
func (s *Server) Close() { panic("unimplemented") }

// Responder answers one request. It is a small value that may be copied.
type Responder struct{}

// Reply sends err if it is not nil, and response otherwise. It does not block and may be called from any goroutine.
func (r Responder) Reply(response Message, err error) { panic("unimplemented") }

// MessagePointer constrains a type parameter to a Message that is a *T.
type MessagePointer[T any] interface {
	*T
	Message
}

// Handler serves one method. A request from the local Pool is the caller's own object, so a handler must not modify a
// request or use it after the reply.
type Handler[Request, Response any] struct {
	// Serve runs on a pooled goroutine and may block. ctx ends when the connection closes.
	Serve func(ctx context.Context, request *Request, response *Response) error
	// ServeInline, if not nil, is tried first for remote requests, on the connection's reader goroutine. It must not
	// block. It returns true if it has called, or will call, responder.Reply, and false to pass the request to Serve.
	ServeInline func(request *Request, responder Responder) bool
}

// Handle registers handler for method.
func Handle[Request, Response any, RequestPointer MessagePointer[Request], ResponsePointer MessagePointer[Response]](
	server *Server, method Method, handler Handler[Request, Response],
) {
	panic("unimplemented")
}

// HandleMessage registers receive for the one-way messages of method. It runs on the connection's reader goroutine,
// in the order of sending, owns payload, and must not block. An error closes the connection.
func (s *Server) HandleMessage(method Method, receive func(payload []byte) error) { panic("unimplemented") }
