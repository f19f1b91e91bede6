package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/security"
	pb "github.com/perkv/perkv/proto/gateway"
)

const (
	maxRequestSize = 8 << 20 // Holds the largest value in base64.
	// A request counts as requestOverhead bytes plus its body, so at most 8,192 are in flight.
	maxInFlightSize = 512 << 20
	requestOverhead = 64 << 10
)

// admissionHandler refuses requests from browsers, requests above the caller's role and requests beyond the budget.
type admissionHandler struct {
	next         http.Handler
	errorWriter  *connect.ErrorWriter
	inFlightSize atomic.Int64
}

// responseControllerKey is the context key of the *http.ResponseController of a streaming call.
type responseControllerKey struct{}

// meteredBodyKey is the context key of the *meteredBody of ExecuteCalls.
type meteredBodyKey struct{}

func getRequiredRole(procedure string) security.Role {
	switch procedure {
	case pb.GatewayGetValuesProcedure, pb.GatewayScanRangeProcedure, pb.GatewayScanPageProcedure:
		return security.RoleReadOnly
	}
	if strings.HasPrefix(procedure, "/grpc.reflection.") {
		return security.RoleReadOnly
	}
	return security.RoleClient
}

func authorizeRequest(request *http.Request) error {
	// A browser adds Origin to every POST, even to a host name that was rebound to this address.
	if len(request.Header["Origin"]) > 0 {
		return fmt.Errorf("%w: the request has an Origin header: browser pages may not call the gateway",
			client.ErrPermissionDenied)
	}
	if request.TLS != nil {
		if role, requiredRole := security.GetRole(*request.TLS), getRequiredRole(request.URL.Path); role < requiredRole {
			return fmt.Errorf("%w: %.100q requires the %s role: the certificate has the %s role",
				client.ErrPermissionDenied, request.URL.Path, requiredRole, role)
		}
	}
	return nil
}

func (h *admissionHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body := &meteredBody{ReadCloser: request.Body, inFlightSize: &h.inFlightSize}
	defer func() { h.inFlightSize.Add(-body.chargedSize) }()
	err := authorizeRequest(request)
	if err == nil {
		err = body.chargeBytes(requestOverhead)
	}
	if err != nil {
		_ = h.errorWriter.Write(writer, request, convertError(err)) // It fails only if the caller has gone.
		return
	}
	ctx := request.Context()
	switch request.URL.Path {
	case pb.GatewayScanRangeProcedure:
		ctx = context.WithValue(ctx, responseControllerKey{}, http.NewResponseController(writer))
	case pb.GatewayExecuteCallsProcedure:
		ctx = context.WithValue(ctx, meteredBodyKey{}, body)
	}
	request = request.WithContext(ctx)
	request.Body = body
	h.next.ServeHTTP(writer, request)
}

// meteredBody charges bytes as they are read, because gRPC requests declare no length.
type meteredBody struct {
	io.ReadCloser
	inFlightSize *atomic.Int64
	chargedSize  int64
}

func (b *meteredBody) chargeBytes(size int) error {
	b.chargedSize += int64(size)
	if b.inFlightSize.Add(int64(size)) > maxInFlightSize {
		return fmt.Errorf("%w: the gateway's requests in flight exceed %d bytes", client.ErrOverloaded, maxInFlightSize)
	}
	return nil
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	if chargeErr := b.chargeBytes(size); chargeErr != nil {
		return 0, convertError(chargeErr)
	}
	return size, err
}
