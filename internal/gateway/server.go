// Package gateway serves the client API over gRPC and HTTP/JSON. See docs/gateway.md.
//
// Invariants:
//  1. An error with a pb.ErrorDetail whose reason is not REASON_COMMIT_UNKNOWN means that the call commits nothing,
//     unless it is DeleteRange or changes a hold.
//  2. The gateway reaches the cluster with its own certificate, so it checks the caller's role itself. A procedure
//     that getRequiredRole does not list requires the client role.
//  3. Requests in flight, open transactions and the bytes of both are bounded. So are change feeds.
//  4. An uncompressed request with the client role that is refused ends the transactions that it would have changed.
//  5. A transaction commits only if the gateway has buffered the mutations that its caller has sent, in an equivalent order.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/security"
)

const (
	// transferTimeout bounds the time in which a caller must send its request, or receive one message.
	transferTimeout       = time.Minute
	connectionIdleTimeout = 2 * time.Minute
	shutdownMargin        = time.Second // The time beyond RequestTimeout in which a stopping gateway sends its last replies.
	maxHeaderSize         = 64 << 10
)

// Config configures a gateway. A zero duration or limit selects the default in parentheses.
type Config struct {
	// Connect opens the client, which the gateway closes. It is first called by the first request, and again after a
	// failure, so an unused gateway causes no traffic.
	Connect func(ctx context.Context) (*client.Client, error)
	TLS     *tls.Config // Requires client certificates. Nil selects plaintext, which grants every caller everything.
	Logger  *slog.Logger
	Metrics prometheus.Registerer // May be nil.

	RequestTimeout      time.Duration // Of a call, or of one message of a scan (10 s).
	IdleTimeout         time.Duration // After which an unused transaction is rolled back (1 min).
	MaxTransactionCount int           // Open transactions (10,000).
	MaxBufferedSize     int64         // Bytes of the mutations of all open transactions (512 MiB).
}

// service implements pb.GatewayHandler.
type service struct {
	config        Config
	transactions  *transactionTable
	feeds         feedTable
	metrics       callMetrics
	requestBudget admission.MemoryBudget // The sum of every requestCharge.
	readBudget    admission.MemoryBudget
	client        atomic.Pointer[client.Client]
	router        *routing.Router // Of client. It is set before client.
	stopping      <-chan struct{} // Closed when the shutdown begins.
	connectSlot   chan struct{}   // Serializes config.Connect.
}

// Serve serves on listener until ctx ends, and then lets the requests in flight finish.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	config.RequestTimeout = cmp.Or(config.RequestTimeout, 10*time.Second)
	config.IdleTimeout = cmp.Or(config.IdleTimeout, time.Minute)
	config.MaxTransactionCount = cmp.Or(config.MaxTransactionCount, 10_000)
	config.MaxBufferedSize = cmp.Or(config.MaxBufferedSize, 512<<20)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &service{config: config, transactions: newTransactionTable(config), connectSlot: make(chan struct{}, 1)}
	s.readBudget.Limit = maxReadSize
	s.metrics = newCallMetrics(config.Metrics, s)
	defer s.releaseResources()

	http1Server, http2Server := s.newHTTPServer(), s.newHTTPServer()
	d := dispatcher{newChannelListener(listener.Addr()), newChannelListener(listener.Addr())}
	d.attachServer(http1Server)
	http2Server.Protocols = &http.Protocols{}
	http2Server.Protocols.SetUnencryptedHTTP2(true) // Its connections are already decrypted.
	if config.TLS != nil {
		tlsConfig := config.TLS.Clone()
		tlsConfig.NextProtos = []string{"h2", "http/1.1"}
		listener = tls.NewListener(security.WatchListener(listener, tlsConfig, func(cause error) {
			config.Logger.Warn("asking a caller to reconnect", "error", cause)
		}))
	}
	servers, ctx := errgroup.WithContext(ctx)
	s.stopping = ctx.Done()
	servers.Go(func() error { return s.runHTTPServer(ctx, http1Server, listener) })
	servers.Go(func() error { return s.runHTTPServer(ctx, http2Server, d.httpListener) })
	servers.Go(func() error {
		s.serveGRPCConnections(ctx, d.grpcListener)
		return nil
	})
	return servers.Wait()
}

// runServer calls serve, and returns its error if it fails before ctx ends. In either case it then calls shutDown, with
// a context that outlasts every request in flight.
func (s *service) runServer(ctx context.Context, serve func() error, shutDown func(context.Context)) (err error) {
	serveErrs := make(chan error, 1)
	var serving sync.WaitGroup
	defer serving.Wait()
	serving.Go(func() { serveErrs <- serve() })
	select {
	case err = <-serveErrs:
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.Background(), s.config.RequestTimeout+shutdownMargin)
	defer cancel()
	shutDown(shutdownContext)
	return err
}

func (s *service) runHTTPServer(ctx context.Context, server *http.Server, listener net.Listener) error {
	return s.runServer(ctx, func() error { return server.Serve(listener) }, func(ctx context.Context) {
		if server.Shutdown(ctx) != nil {
			_ = server.Close() // It only repeats the listener's error.
		}
	})
}

// serveGRPCConnections runs a server for each connection, because grpc-go can ask only all callers of a server to reconnect.
// Behind a TCP balancer, a caller that reconnects loses its open transactions.
func (s *service) serveGRPCConnections(ctx context.Context, listener *channelListener) {
	var servers sync.WaitGroup
	defer servers.Wait()
	context.AfterFunc(ctx, listener.markClosed)
	for {
		accepted, err := listener.Accept()
		if err != nil {
			return
		}
		servers.Go(func() {
			defer accepted.Close()
			lifetime, cancel := context.WithCancel(getGRPCCaller(accepted.LocalAddr()).lifetime)
			defer cancel()
			defer context.AfterFunc(ctx, cancel)()
			server, single := s.newGRPCServer(), newChannelListener(listener.Addr())
			single.connections = make(chan net.Conn, 1)
			single.connections <- accepted
			_ = s.runServer(lifetime, func() error { return server.Serve(single) }, func(ctx context.Context) { // single never fails.
				defer context.AfterFunc(ctx, server.Stop)()
				server.GracefulStop()
			})
		})
	}
}

func (s *service) getClient(ctx context.Context) (*client.Client, error) {
	if database := s.client.Load(); database != nil {
		return database, nil
	}
	select {
	case s.connectSlot <- struct{}{}:
		defer func() { <-s.connectSlot }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if s.client.Load() == nil {
		database, err := s.config.Connect(connection.WithObserver(ctx, func(opened *connection.Connection) { s.router = opened.Router }))
		if err != nil {
			return nil, err
		}
		s.client.Store(database)
	}
	return s.client.Load(), nil
}

func (s *service) releaseResources() {
	s.transactions.stopTimers()
	s.feeds.closeFeeds()
	s.connectSlot <- struct{}{} // Never released, so that no late request connects.
	if database := s.client.Load(); database != nil {
		_ = database.Close() // It never fails.
	}
}
