package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/perkv/perkv/internal/grpcreply"
	"github.com/perkv/perkv/internal/security"
)

// This file passes each HTTP/2 connection to one of two servers. That of grpc-go takes half the CPU time of that of
// net/http, but serves only gRPC. See journal/gateway.md.

const (
	dispatchTimeout  = 5 * time.Second // A connection without a request by then goes to net/http.
	maxInspectedSize = 1 << 20
	firstStreamCount = 100     // Applies until the chosen server sends its own limit, which is higher.
	headerTableSize  = 4 << 10 // The initial value of RFC 9113.
)

// grpcUserAgent matches the libraries whose connections carry nothing but gRPC. Those for Python, C++, Ruby and PHP
// include grpc-c. Connect's libraries do not match, because they share an HTTP client between protocols.
var grpcUserAgent = regexp.MustCompile(`\bgrpc-(go|c|java-\w+|node-js)/`)

// dispatcher takes the HTTP/2 connections of an HTTP/1.1 server.
type dispatcher struct {
	grpcListener, httpListener *channelListener
}

// attachServer makes server, which accepts every connection and performs the TLS handshakes, serve only HTTP/1.1.
func (d dispatcher) attachServer(server *http.Server) {
	server.Protocols = &http.Protocols{}
	server.Protocols.SetHTTP1(true)
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		http2.NextProtoTLS: func(_ *http.Server, secured *tls.Conn, _ http.Handler) {
			d.dispatchConnection(secured, nil, security.GetRole(secured.ConnectionState()))
		},
	}
	next := server.Handler
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// net/http parses the first line of a plaintext HTTP/2 connection as a request.
		if request.Method != "PRI" || request.ProtoMajor != 2 || request.TLS != nil {
			next.ServeHTTP(writer, request)
		} else if connection, buffered, err := http.NewResponseController(writer).Hijack(); err == nil {
			unread, _ := buffered.Peek(buffered.Reader.Buffered()) // It does not read.
			parsed := strings.TrimSuffix(http2.ClientPreface, "SM\r\n\r\n")
			d.dispatchConnection(connection, append([]byte(parsed), unread...), security.RoleNone)
		}
	})
}

// dispatchConnection returns after it has closed connection, from which prefix has already been read.
func (d dispatcher) dispatchConnection(connection net.Conn, prefix []byte, role security.Role) {
	defer connection.Close()
	unread := bytes.NewBuffer(prefix)
	_ = connection.SetDeadline(time.Now().Add(dispatchTimeout)) // A failure also fails the read.
	inspected, isGRPCOnly, err := inspectConnection(io.MultiReader(unread, connection), connection)
	if err != nil || connection.SetDeadline(time.Time{}) != nil {
		return
	}
	closed, markClosed := context.WithCancel(context.Background())
	defer markClosed()
	lifetime, endLifetime := context.WithCancel(security.GetValidityContext(connection))
	defer endLifetime()
	replayed := &replayedConnection{connection, append(inspected, unread.Bytes()...), callerAddress{connection.LocalAddr(), role, lifetime}, markClosed}
	listener, accepted := d.grpcListener, net.Conn(&grpcreply.Connection{Conn: replayed})
	if !isGRPCOnly {
		listener, accepted = d.httpListener, newSocket(replayed)
	}
	select {
	case listener.connections <- accepted:
		<-closed.Done()
	case <-listener.closed.Done():
	}
}

// inspectConnection reads up to the first request, and returns the bytes that the chosen server must read again.
//
// A gRPC library sends no request until it has the server's settings, so this function sends some. It omits
// their acknowledgement from the result, because net/http refuses one that it has not asked for. An HTTP client or a
// proxy does not wait, so a request that precedes the acknowledgement is never taken for one of a gRPC library.
func inspectConnection(input io.Reader, output io.Writer) (inspected []byte, isGRPCOnly bool, err error) {
	var buffer bytes.Buffer
	input = io.TeeReader(io.LimitReader(input, maxInspectedSize), &buffer)
	if _, err := io.CopyN(io.Discard, input, int64(len(http2.ClientPreface))); err != nil {
		return nil, false, err
	}
	framer := http2.NewFramer(output, input)
	framer.ReadMetaHeaders, framer.MaxHeaderListSize = hpack.NewDecoder(headerTableSize, nil), maxHeaderSize
	framer.SetMaxReadFrameSize(maxInspectedSize)
	if _, err := framer.ReadFrame(); err != nil { // The caller's settings end its preface.
		return nil, false, err
	}
	if err := framer.WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: firstStreamCount}); err != nil {
		return nil, false, err
	}
	for hasRequest, isAcknowledged := false, false; !hasRequest || !isAcknowledged; {
		frameOffset := buffer.Len()
		frame, err := framer.ReadFrame()
		if isAcknowledged && errors.Is(err, os.ErrDeadlineExceeded) {
			break
		} else if err != nil {
			return nil, false, err
		}
		switch frame := frame.(type) {
		case *http2.SettingsFrame:
			if frame.IsAck() {
				isAcknowledged = true
				buffer.Truncate(frameOffset)
			}
		case *http2.MetaHeadersFrame:
			hasRequest, isGRPCOnly = true, isAcknowledged && isFromGRPCLibrary(frame.RegularFields())
		}
	}
	return buffer.Bytes(), isGRPCOnly, nil
}

// isFromGRPCLibrary reports whether a gRPC library has sent a protobuf request, and no proxy has marked it. A proxy may
// put JSON requests on the same connection later.
func isFromGRPCLibrary(fields []hpack.HeaderField) bool {
	isProtobuf, isLibrary := false, false
	for _, field := range fields {
		switch field.Name {
		case "content-type":
			isProtobuf = field.Value == "application/grpc" || field.Value == "application/grpc+proto"
		case "user-agent":
			isLibrary = grpcUserAgent.MatchString(field.Value)
		case "via", "forwarded", "x-forwarded-for", "x-forwarded-proto":
			return false
		}
	}
	return isProtobuf && isLibrary
}

// replayedConnection is a decrypted HTTP/2 connection that first yields the bytes that the dispatcher has read.
type replayedConnection struct {
	net.Conn
	unread     []byte
	address    callerAddress
	markClosed func()
}

func (c *replayedConnection) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		c.unread = nil
		return c.Conn.Read(buffer)
	}
	size := copy(buffer, c.unread)
	c.unread = c.unread[size:]
	return size, nil
}

func (c *replayedConnection) Close() error {
	defer c.markClosed()
	return c.Conn.Close()
}

// callerAddress describes the caller in the local address, which both servers pass to handlers.
type callerAddress struct {
	net.Addr
	role     security.Role
	lifetime context.Context // It ends when the connection fails its verification, or is closed.
}

func (c *replayedConnection) LocalAddr() net.Addr { return c.address }

// getGRPCCaller describes the caller on the connection of grpc-go with localAddress.
func getGRPCCaller(localAddress net.Addr) callerAddress {
	return localAddress.(grpcreply.Address).Addr.(callerAddress)
}

// channelListener accepts the connections that the dispatcher sends.
type channelListener struct {
	address     net.Addr
	connections chan net.Conn
	closed      context.Context
	markClosed  func()
}

func newChannelListener(address net.Addr) *channelListener {
	closed, markClosed := context.WithCancel(context.Background())
	return &channelListener{address, make(chan net.Conn), closed, markClosed}
}

func (l *channelListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}

func (l *channelListener) Addr() net.Addr { return l.address }

func (l *channelListener) Close() error {
	l.markClosed()
	return nil
}
