package gateway

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"

	"github.com/perkv/perkv/internal/security"
	pb "github.com/perkv/perkv/proto/gateway"
)

// This file serves every protocol through net/http and Connect.

// responseControllerKey is the context key of the *http.ResponseController of a streaming call.
type responseControllerKey struct{}

// lifetimeKey is the context key of a context that ends when the connection fails its verification. The connection then ends
// with its next reply, because closing it at once would lose the outcomes of its commits.
type lifetimeKey struct{}

func (s *service) newHTTPServer() *http.Server {
	return &http.Server{
		Handler: s.newHTTPHandler(), MaxHeaderBytes: maxHeaderSize,
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			if caller, isDispatched := connection.LocalAddr().(callerAddress); isDispatched {
				return context.WithValue(ctx, lifetimeKey{}, caller.lifetime)
			}
			return context.WithValue(ctx, lifetimeKey{}, security.GetValidityContext(connection))
		},
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: transferTimeout, IdleTimeout: connectionIdleTimeout,
		WriteTimeout: 2*transferTimeout + s.config.RequestTimeout,
		// A stream's write deadline has no effect while the connection cannot carry its reset.
		HTTP2:    &http.HTTP2Config{WriteByteTimeout: transferTimeout},
		ErrorLog: slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelInfo),
	}
}

func (s *service) newHTTPHandler() http.HandlerFunc {
	options := connect.WithHandlerOptions(
		connect.WithCompression("gzip", nil, nil), // The byte limits then apply to what a request really holds.
		connect.WithCodec(strictJSONCodec("json")), connect.WithCodec(strictJSONCodec("json; charset=utf-8")),
	)
	reflector, errorWriter := grpcreflect.NewStaticReflector(pb.GatewayName), connect.NewErrorWriter(options)
	mux := http.NewServeMux()
	mux.Handle(pb.NewGatewayHandler(s, options, connect.WithInterceptors(connect.UnaryInterceptorFunc(s.wrapUnaryCall))))
	mux.Handle(grpcreflect.NewHandlerV1(reflector, options))
	mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, options))
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.Context().Value(lifetimeKey{}).(context.Context).Err() != nil {
			writer.Header().Set("Connection", "close")
		}
		if request.URL.Path == healthPath {
			s.serveHealth(writer, request)
			return
		}
		body := &meteredBody{Closer: request.Body, reader: request.Body, requestCharge: requestCharge{requestBudget: &s.requestBudget}}
		defer body.releaseBytes()
		role := getCallerRole(request)
		err := s.admitRequest(request.URL.Path, role, request.Header["Origin"], &body.requestCharge)
		ctx := context.WithValue(request.Context(), requestChargeKey{}, &body.requestCharge)
		if err == nil {
			ctx, err = applyPriority(ctx, request.Header.Values(priorityHeader))
		}
		if finder := s.newTransactionFinder(request.URL.Path, role); finder != nil {
			body.reader = io.TeeReader(request.Body, finder)
			refusal := &refusalWriter{ResponseWriter: writer, finder: finder, body: body}
			defer refusal.abortIfRefused() // A gRPC error may consist of headers alone.
			writer, ctx = refusal, context.WithValue(ctx, refusalWriterKey{}, refusal)
		}
		if err != nil {
			_ = errorWriter.Write(writer, request, convertError(err)) // It fails only if the caller has gone.
			return
		}
		if request.URL.Path == pb.GatewayScanRangeProcedure || request.URL.Path == pb.GatewayWatchChangesProcedure {
			ctx = context.WithValue(ctx, responseControllerKey{}, http.NewResponseController(writer))
		}
		request = request.WithContext(ctx)
		request.Body = body
		if layout := getLayouts()[request.URL.Path]; layout != nil {
			request.Body = &messageBody{meteredBody: body, layout: layout, contentType: request.Header.Get("Content-Type")}
		}
		mux.ServeHTTP(writer, request)
	}
}

func getCallerRole(request *http.Request) security.Role {
	if request.TLS != nil {
		return security.GetRole(*request.TLS)
	}
	address, _ := request.Context().Value(http.LocalAddrContextKey).(callerAddress) // Otherwise it has RoleNone.
	return address.role
}

// meteredBody charges bytes as they are read, because gRPC requests declare no length. It also enforces maxRequestSize,
// because the error of connect.WithReadMaxBytes has no pb.ErrorDetail.
type meteredBody struct {
	io.Closer
	reader   io.Reader
	readSize int
	requestCharge
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	size, err := b.reader.Read(buffer)
	if b.readSize += size; b.readSize > maxRequestSize+messageHeaderSize {
		return 0, convertError(errRequestTooLarge)
	}
	if chargeErr := b.chargeBytes(size); chargeErr != nil {
		return 0, convertError(chargeErr)
	}
	return size, err
}

func (s *service) wrapUnaryCall(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		ctx, _ = s.startReads(ctx)
		ctx, cancel := s.limitTime(ctx)
		defer cancel()
		startTime := time.Now()
		response, err := next(ctx, request) // It fails without starting the call if ctx has ended.
		s.metrics.recordCall(request.Spec().Procedure, startTime, err)
		if refusal, ok := ctx.Value(refusalWriterKey{}).(*refusalWriter); ok {
			refusal.hasCallSucceeded = err == nil
		}
		return response, convertError(err)
	}
}

func (s *service) ScanRange(
	ctx context.Context, request *pb.ScanRequest, stream *connect.ServerStream[pb.ScanResponse],
) error {
	return s.streamPages(ctx, request, convertError, newHTTPSender(ctx, stream, s.config.RequestTimeout))
}

func (s *service) WatchChanges(
	ctx context.Context, request *pb.WatchRequest, stream *connect.ServerStream[pb.WatchResponse],
) error {
	return s.streamChanges(ctx, request, convertError, newHTTPSender(ctx, stream, s.config.RequestTimeout))
}

// newHTTPSender limits the time to send each message of stream. The deadline also covers the error that may follow the
// next read, which takes up to readTimeout.
func newHTTPSender[Message any](ctx context.Context, stream *connect.ServerStream[Message], readTimeout time.Duration) func(*Message) error {
	controller := ctx.Value(responseControllerKey{}).(*http.ResponseController)
	return func(message *Message) error {
		if err := controller.SetWriteDeadline(time.Now().Add(transferTimeout + readTimeout)); err != nil {
			return err
		}
		return stream.Send(message)
	}
}
