package transport

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/security"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The caller, and then the server, sends a hello: Magic, the wire format version (2 bytes), flags (2) and the cluster
// id (8), all little endian. Both sides apply checkHello, so both can name the cause of a mismatch.
const (
	Magic     = "PRKV"
	HelloSize = 16

	WireVersion        = 3
	flagRequiresTLS    = 1 // Sent in plaintext by a TLS server to a plaintext caller.
	flagIsNode         = 2 // Sent by a store or a meta member.
	flagIsFull         = 4 // Sent by a server that has no connection left for the caller.
	flagSendsDeadlines = 8 // Sent by a caller whose request ids hold their remaining time.
	tlsRecordPrefix    = "\x16\x03"
)

func writeHello(connection net.Conn, flags uint16, clusterID uint64) error {
	hello := binary.LittleEndian.AppendUint16([]byte(Magic), WireVersion)
	hello = binary.LittleEndian.AppendUint16(hello, flags)
	_, err := connection.Write(binary.LittleEndian.AppendUint64(hello, clusterID))
	return err
}

func readHello(connection net.Conn) ([]byte, error) {
	hello := make([]byte, HelloSize)
	count, err := io.ReadFull(connection, hello)
	if count >= len(Magic) && !bytes.HasPrefix(hello, []byte(Magic)) {
		err = nil // checkHello names the cause.
	}
	return hello, err
}

// checkHello validates the peer's hello and returns the cluster id in it.
func checkHello(hello []byte, localClusterID uint64) (uint64, error) {
	version, flags := binary.LittleEndian.Uint16(hello[4:]), binary.LittleEndian.Uint16(hello[6:])
	switch {
	case bytes.HasPrefix(hello, []byte(tlsRecordPrefix)):
		return 0, newTLSMismatchError("TLS", "plaintext")
	case !bytes.HasPrefix(hello, []byte(Magic)):
		return 0, fmt.Errorf("peer is not a perkv node: it sent %q, expected the prefix %q", hello, Magic)
	case version != WireVersion:
		return 0, fmt.Errorf("%w %d: this process supports version %d", errWireVersion, version, WireVersion)
	case flags&flagRequiresTLS != 0:
		return 0, newTLSMismatchError("TLS", "plaintext")
	case flags&flagIsFull != 0:
		return 0, errTooManyConnections
	}
	clusterID := binary.LittleEndian.Uint64(hello[8:])
	return clusterID, checkClusterID(clusterID, localClusterID)
}

func checkClusterID(peerClusterID, localClusterID uint64) error {
	if peerClusterID != localClusterID && peerClusterID != 0 && localClusterID != 0 {
		return kv.NewError(pb.Code_CODE_WRONG_CLUSTER, "cluster id %016x of the peer differs from cluster id %016x",
			peerClusterID, localClusterID)
	}
	return nil
}

func newTLSMismatchError(peerProtocol, localProtocol string) error {
	return kv.NewError(pb.Code_CODE_PERMISSION_DENIED,
		"peer uses %s but this process uses %s: configure certificates (--certs-directory) on both or on neither",
		peerProtocol, localProtocol)
}

// explainTLSError gives CODE_PERMISSION_DENIED to the errors that a retry cannot clear.
func explainTLSError(err error) error {
	if record, ok := errors.AsType[tls.RecordHeaderError](err); ok {
		if bytes.HasPrefix(record.RecordHeader[:], []byte(Magic)) {
			return newTLSMismatchError("plaintext", "TLS")
		}
		return fmt.Errorf("peer is not a perkv node: %w", err)
	}
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
		return kv.NewError(pb.Code_CODE_PERMISSION_DENIED,
			"TLS handshake failed: %v: renew the certificate %q with `perkv certs create`, or correct the clock",
			err, invalid.Cert.Subject)
	}
	_, isRejected := errors.AsType[*tls.CertificateVerificationError](err)
	if operation, ok := errors.AsType[*net.OpError](err); isRejected || ok && operation.Op == "remote error" {
		remedy := "both sides need certificates from the same authority"
		if _, isHostMissing := errors.AsType[x509.HostnameError](err); isHostMissing {
			remedy = "add the host with `perkv certs create --hosts`, or dial a listed one"
		} else if errors.Is(err, security.ErrNotNode) {
			remedy = "give the server node.crt and node.key, or dial a store or meta member"
		}
		return kv.NewError(pb.Code_CODE_PERMISSION_DENIED, "TLS handshake failed: %v: %s", err, remedy)
	}
	return err
}

// runClientHandshake returns the stream that carries the frames of socket, which is connected to address. It sets epochs.server,
// and clears the deadline of socket.
func runClientHandshake(
	socket net.Conn, address string, config *tls.Config, clusterID uint64, isNode bool, epochs *connectionEpochs,
) (net.Conn, error) {
	stream := socket
	if config != nil {
		var err error
		if stream, err = startClientTLS(socket, address, config); err != nil {
			return nil, explainTLSError(err)
		}
	}
	flags := uint16(flagSendsDeadlines)
	if isNode {
		flags |= flagIsNode | epochs.caller.encodeFlags()
	}
	if err := writeHello(stream, flags, clusterID); err != nil {
		return nil, err
	}
	hello, err := readHello(stream)
	if err != nil {
		// In TLS 1.3, the first read reports that the server rejected the client certificate.
		return nil, explainTLSError(fmt.Errorf("read handshake: %w", err))
	}
	if _, err := checkHello(hello, clusterID); err != nil {
		return nil, err
	}
	epochs.server = decodeEpoch(hello)
	return stream, socket.SetDeadline(time.Time{})
}

func startClientTLS(socket net.Conn, address string, config *tls.Config) (net.Conn, error) {
	config = config.Clone()
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address) // The dial has validated address.
	}
	stream := tls.Client(socket, config)
	if err := stream.Handshake(); err != nil {
		return nil, err
	}
	return stream, security.VerifyNode(stream.ConnectionState(), config.ServerName)
}

// runHandshake sets c.stream, c.role and c.clusterID. accepted is the connection that c.socket wraps.
func (c *serverConnection) runHandshake(accepted net.Conn, config *tls.Config) error {
	_ = c.socket.SetDeadline(time.Now().Add(serverHandshakeTimeout))
	c.stream, c.role = c.socket, security.RoleNode
	if config != nil {
		stream := tls.Server(c.socket, config)
		if err := stream.Handshake(); err != nil {
			if record, ok := errors.AsType[tls.RecordHeaderError](err); ok && record.Conn != nil {
				_ = writeHello(c.socket, flagRequiresTLS, 0) // Best effort: the handshake has already failed.
			}
			return explainTLSError(err)
		}
		c.stream, c.role = stream, security.GetRole(stream.ConnectionState())
	}
	hello, err := readHello(c.stream)
	if err != nil {
		return err
	}
	localClusterID := c.server.clusterID.Load()
	c.clusterID, err = checkHello(hello, localClusterID)
	callerFlags := binary.LittleEndian.Uint16(hello[6:])
	c.hasDeadlines = callerFlags&flagSendsDeadlines != 0
	isNode := c.role == security.RoleNode && callerFlags&flagIsNode != 0
	if isNode {
		c.callerEpoch = new(decodeEpoch(hello))
	}
	flags := c.server.epochs.getPolicy().Own.encodeFlags()
	if err == nil && !c.server.connections.admitCaller(accepted, isNode) {
		flags, err = flagIsFull, errTooManyConnections
	}
	if err := cmp.Or(writeHello(c.stream, flags, localClusterID), err); err != nil {
		return err
	}
	return c.socket.SetDeadline(time.Time{})
}
