package transport

import (
	"net"
	"slices"
	"sync"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

var errTooManyConnections = kv.NewError(pb.Code_CODE_NOT_SENT,
	"the node has too many connections: use fewer clients, or raise its limit on open files")

// connectionLimit bounds the accepted sockets, such that neither clients nor silent sockets keep a node from
// connecting. A client is admitted while fewer than clientLimit connections are established. A quarter as many further
// sockets are for nodes and for handshakes, of which the oldest yields to a new one.
type connectionLimit struct {
	clientLimit int

	mutex       sync.Mutex
	handshakes  []net.Conn // In the order of arrival.
	established map[net.Conn]struct{}
}

func newConnectionLimit(clientLimit int) *connectionLimit {
	return &connectionLimit{clientLimit: clientLimit, established: map[net.Conn]struct{}{}}
}

// addSocket counts a new socket as a handshake. It returns false if established connections have taken every slot.
func (l *connectionLimit) addSocket(socket net.Conn) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.handshakes)+len(l.established) > l.clientLimit+l.clientLimit/4 {
		if len(l.handshakes) == 0 {
			return false
		}
		_ = l.handshakes[0].Close() // Its goroutine reports nothing for a closed socket.
		l.handshakes = l.handshakes[1:]
	}
	l.handshakes = append(l.handshakes, socket)
	return true
}

// admitCaller reports whether the caller on socket may stay. A socket that is not counted, such as a pipe, always may.
func (l *connectionLimit) admitCaller(socket net.Conn, isNode bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.Index(l.handshakes, socket)
	if index < 0 {
		return true
	}
	if !isNode && len(l.established) >= l.clientLimit {
		return false
	}
	l.handshakes = slices.Delete(l.handshakes, index, index+1)
	l.established[socket] = struct{}{}
	return true
}

// closeSocket closes socket and then frees its slot.
func (l *connectionLimit) closeSocket(socket net.Conn) {
	_ = socket.Close() // It may be closed already.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.established, socket)
	l.handshakes = slices.DeleteFunc(l.handshakes, func(other net.Conn) bool { return other == socket })
}
