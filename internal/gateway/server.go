// Package gateway serves the client API over gRPC and HTTP/JSON. See docs/gateway.md.
//
// Invariants:
//  1. An error with a pb.ErrorDetail whose reason is not REASON_COMMIT_UNKNOWN means that the call commits nothing.
//  2. The gateway reaches the cluster with its own certificate, so it checks the caller's role itself. A procedure
//     that getRequiredRole does not list requires the client role.
//  3. Requests in flight, open transactions and the bytes of both are bounded.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/gateway/h2server"
	pb "github.com/perkv/perkv/proto/gateway"
)

const (
	// transferTimeout bounds the time in which a caller must send its request, or receive one message.
	transferTimeout = time.Minute
	shutdownTimeout = 2 * time.Second
)

// Config configures a gateway. A zero duration or limit selects the default in parentheses.
type Config struct {
	// Connect opens the client, which the gateway closes. It is first called by the first request, and again after a
	// failure, so an unused gateway causes no traffic.
	Connect func(ctx context.Context) (*client.Client, error)
	TLS     *tls.Config // Requires client certificates. Nil selects plaintext, which grants every caller everything.
	Logger  *slog.Logger

	RequestTimeout      time.Duration // Of a call, or of one message of a scan (10 s).
	IdleTimeout         time.Duration // After which an unused transaction is rolled back (1 min).
	MaxTransactionCount int           // Open transactions (10,000).
	MaxBufferedSize     int64         // Bytes of the mutations of all open transactions (512 MiB).
}

// service implements pb.GatewayHandler.
type service struct {
	config       Config
	transactions *transactionTable
	client       atomic.Pointer[client.Client]
	connectSlot  chan struct{} // Serializes config.Connect.
}

// Serve serves on listener until ctx ends, then gives the requests in flight a short time to finish.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	config.RequestTimeout = cmp.Or(config.RequestTimeout, 10*time.Second)
	config.IdleTimeout = cmp.Or(config.IdleTimeout, time.Minute)
	config.MaxTransactionCount = cmp.Or(config.MaxTransactionCount, 10_000)
	config.MaxBufferedSize = cmp.Or(config.MaxBufferedSize, 512<<20)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &service{config: config, transactions: newTransactionTable(config), connectSlot: make(chan struct{}, 1)}
	defer s.releaseResources()

	server := h2server.NewServer(&http.Server{
		Handler: s.newHandler(), MaxHeaderBytes: 64 << 10,
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: transferTimeout, IdleTimeout: 2 * time.Minute,
		WriteTimeout: 2*transferTimeout + config.RequestTimeout,
		ErrorLog:     slog.NewLogLogger(config.Logger.Handler(), slog.LevelInfo),
	})
	if config.TLS != nil {
		tlsConfig := config.TLS.Clone()
		tlsConfig.NextProtos = []string{"h2", "http/1.1"}
		listener = tls.NewListener(listener, tlsConfig)
	}
	serveContext, fail := context.WithCancel(ctx)
	serveErrs := make(chan error, 1)
	go func() {
		defer fail()
		serveErrs <- server.Serve(listener)
	}()
	<-serveContext.Done()
	shutdownContext, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	server.Shutdown(shutdownContext)
	if err := <-serveErrs; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (s *service) newHandler() http.Handler {
	options := connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxRequestSize),
		connect.WithCompression("gzip", nil, nil), // The byte limits then apply to what a request really holds.
		connect.WithCodec(strictJSONCodec("json")), connect.WithCodec(strictJSONCodec("json; charset=utf-8")),
	)
	reflector := grpcreflect.NewStaticReflector(pb.GatewayName)
	mux := http.NewServeMux()
	mux.Handle(pb.NewGatewayHandler(s, options, connect.WithInterceptors(connect.UnaryInterceptorFunc(s.wrapUnaryCall))))
	mux.Handle(grpcreflect.NewHandlerV1(reflector, options))
	mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, options))
	return &admissionHandler{next: mux, errorWriter: connect.NewErrorWriter(options)}
}

// wrapUnaryCall applies the timeout and converts the error. It ends a call shortly before the caller's own deadline, so
// that an unknown outcome reaches the caller with its token.
func (s *service) wrapUnaryCall(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		timeout := s.config.RequestTimeout
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			timeout = min(timeout, time.Until(deadline)/10*9)
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		response, err := next(ctx, request)
		return response, convertError(err)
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
		database, err := s.config.Connect(ctx)
		if err != nil {
			return nil, err
		}
		s.client.Store(database)
	}
	return s.client.Load(), nil
}

func (s *service) releaseResources() {
	s.transactions.stopTimers()
	s.connectSlot <- struct{}{} // Never released, so that no late request connects.
	if database := s.client.Load(); database != nil {
		_ = database.Close() // It never fails.
	}
}
