// Package transport carries requests, replies and one-way messages as length-prefixed frames over multiplexed TCP or
// TLS connections. Frames that are queued together share one write.
//
// Every failure holds a *pb.Error, except that a call whose ctx ends returns ctx.Err(). CODE_NOT_SENT proves that the
// peer did not receive the request; after CODE_OUTCOME_UNKNOWN or a ctx error it may have.
//
// A received message aliases a buffer that is allocated for that message alone, so the receiver may keep its bytes.
//
// Invariants:
//  1. A call id is never reused on a Peer, so a late or duplicate reply matches no other call.
//  2. The transport never resends a frame.
//  3. Every queue is bounded (limits.go), and an idle connection causes no wake-up.
//  4. A caller without a cluster id may use only GetCluster, Init, the inspections of a recovery and the meta peer methods.
package transport

import (
	"context"
	"net"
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
	LookupHost(ctx context.Context, name string) (hosts []string, err error) // hosts is not empty unless err is set.
}

// TCPNetwork is the operating system's network.
type TCPNetwork struct{}

// Listen implements Network.
func (TCPNetwork) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

// Dial implements Network.
func (TCPNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// LookupHost implements Network.
func (TCPNetwork) LookupHost(ctx context.Context, name string) ([]string, error) {
	return net.DefaultResolver.LookupHost(ctx, name)
}

// Lane selects one of the connections to a peer, so that one class of traffic cannot delay another.
type Lane uint8

// The lanes.
const (
	LaneRequest Lane = iota // Reads, writes and timestamps.
	LaneRaft                // Raft messages, heartbeats and leadership confirmations.
	LaneBulk                // Snapshots, large scans and directory traffic.
)
