package security

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync/atomic"
	"time"
)

// This file ends the connections of a peer whose certificate has expired or whose authority was replaced.

// VerificationInterval is the time between two verifications of an established connection.
const VerificationInterval = time.Minute

// DrainTime lets a service finish the calls of a connection that has failed its verification, and ask the caller to leave.
const DrainTime = 2 * VerificationInterval

// RepeatVerification calls fail once config would refuse the peer of state, unless stop was called before.
func RepeatVerification(config *tls.Config, state tls.ConnectionState, fail func(error)) (stop func()) {
	if config.VerifyConnection == nil { // A caller's own configuration. The server still verifies the caller.
		return func() {}
	}
	stopped := make(chan struct{})
	go func() {
		for ticks := time.Tick(VerificationInterval); ; {
			select {
			case <-stopped:
				return
			case <-ticks:
			}
			if err := config.VerifyConnection(state); err != nil {
				fail(fmt.Errorf("the peer's certificate is no longer valid: %w", err))
				return
			}
		}
	}()
	return func() { close(stopped) }
}

// WatchListener applies RepeatVerification to the connections of a server that performs its own handshakes. That server
// uses both results. config must be complete. A connection is closed DrainTime after the call of onFailure.
func WatchListener(listener net.Listener, config *tls.Config, onFailure func(error)) (net.Listener, *tls.Config) {
	watching := config.Clone()
	watching.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		connection, selected := hello.Conn.(*watchedConnection), config.Clone()
		selected.VerifyConnection = func(state tls.ConnectionState) error {
			connection.replaceStop(RepeatVerification(config, state, func(err error) {
				onFailure(err)
				connection.markInvalid()
				time.AfterFunc(DrainTime, func() { _ = connection.Close() })
			}))
			return config.VerifyConnection(state)
		}
		return selected, nil
	}
	return watchedListener{listener}, watching
}

type watchedListener struct{ net.Listener }

func (l watchedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	validity, markInvalid := context.WithCancel(context.Background())
	return &watchedConnection{Conn: connection, validity: validity, markInvalid: markInvalid}, nil
}

// GetValidityContext returns a context that ends when a TLS connection of WatchListener fails its verification. For a
// plaintext connection it never ends.
func GetValidityContext(connection net.Conn) context.Context {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		return secured.NetConn().(*watchedConnection).validity
	}
	return context.Background()
}

type watchedConnection struct {
	net.Conn
	stop        atomic.Pointer[func()]
	validity    context.Context
	markInvalid func()
}

func (c *watchedConnection) replaceStop(stop func()) {
	if previous := c.stop.Swap(&stop); previous != nil {
		(*previous)()
	}
}

func (c *watchedConnection) Close() error {
	c.replaceStop(func() {})
	return c.Conn.Close()
}
