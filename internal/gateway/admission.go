package gateway

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/grpcrequest"
	"github.com/perkv/perkv/internal/security"
	pb "github.com/perkv/perkv/proto/gateway"
)

// This file holds the checks and limits that apply to a request on either server.

const (
	maxRequestSize    = 8 << 20 // Holds the largest value in base64.
	messageHeaderSize = grpcrequest.HeaderSize
	// A request counts as requestOverhead bytes plus its body, so at most 8,192 are in flight.
	maxInFlightSize = 512 << 20
	requestOverhead = 64 << 10
	// Requests that count as more than maxSmallRequestSize leave a quarter of the budget to the others.
	maxSmallRequestSize  = 2 * requestOverhead
	maxLargeInFlightSize = maxInFlightSize / 4 * 3
	// An ExecuteCalls of up to maxSmallCallsSize, without the overhead of its calls, may use half of that quarter.
	maxSmallCallsSize    = 512 << 10
	maxCallsInFlightSize = maxInFlightSize / 8 * 7

	reflectionPrefix = "/grpc.reflection." // Of the procedures of gRPC reflection.
)

var errRequestTooLarge = fmt.Errorf("%w: the request exceeds %d bytes", client.ErrTooLarge, maxRequestSize)

// requestCharge is one request's part of the bytes in flight. Its owner calls releaseBytes, also after a failure.
type requestCharge struct {
	requestBudget *admission.MemoryBudget
	chargedSize   int64
	readCharges   []*admission.MemoryCharge

	callerRole     security.Role
	isExecuteCalls bool
	callOverhead   int64 // The part of chargedSize that admitCalls adds.
}

// requestChargeKey is the context key of the *requestCharge of a request.
type requestChargeKey struct{}

func (c *requestCharge) chargeBytes(size int) error {
	chargedSize, limit := c.chargedSize+int64(size), int64(maxLargeInFlightSize)
	if chargedSize <= maxSmallRequestSize {
		limit = maxInFlightSize
	} else if c.isExecuteCalls && chargedSize-c.callOverhead <= maxSmallCallsSize {
		limit = maxCallsInFlightSize
	}
	if !c.requestBudget.TryAcquireWithin(int64(size), limit) {
		return fmt.Errorf("%w: the gateway's requests in flight exceed %d bytes", client.ErrOverloaded, limit)
	}
	c.chargedSize = chargedSize
	return nil
}

func (c *requestCharge) releaseBytes() {
	c.requestBudget.Release(c.chargedSize)
	c.chargedSize = 0
	for _, charge := range c.readCharges {
		charge.Release()
	}
}

func getRequiredRole(procedure string) security.Role {
	switch procedure {
	case pb.GatewayGetValuesProcedure, pb.GatewayScanRangeProcedure, pb.GatewayScanPageProcedure,
		pb.GatewayWatchChangesProcedure, pb.GatewayWatchPageProcedure:
		return security.RoleReadOnly
	}
	if strings.HasPrefix(procedure, reflectionPrefix) {
		return security.RoleReadOnly
	}
	return security.RoleClient
}

// admitRequest refuses requests without permission, and requests beyond the budget.
func (s *service) admitRequest(procedure string, role security.Role, origins []string, charge *requestCharge) error {
	if err := s.checkPermission(procedure, role, origins); err != nil {
		return err
	}
	charge.callerRole, charge.isExecuteCalls = role, procedure == pb.GatewayExecuteCallsProcedure
	return charge.chargeBytes(requestOverhead)
}

// checkPermission refuses requests from browsers, and requests above the caller's role.
func (s *service) checkPermission(procedure string, role security.Role, origins []string) error {
	// A browser adds Origin to every POST, even to a host name that was rebound to this address.
	if len(origins) > 0 {
		return fmt.Errorf("%w: the request has an Origin header: browser pages may not call the gateway",
			client.ErrPermissionDenied)
	}
	if requiredRole := getRequiredRole(procedure); s.config.TLS != nil && role < requiredRole {
		return fmt.Errorf("%w: %.100q requires the %s role: the certificate has the %s role",
			client.ErrPermissionDenied, procedure, requiredRole, role)
	}
	return nil
}

// limitTime ends a unary call shortly before the caller's own deadline, so that an unknown outcome reaches the caller
// with its token.
func (s *service) limitTime(ctx context.Context) (context.Context, context.CancelFunc) {
	timeout := s.config.RequestTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/10*9)
	}
	return context.WithTimeout(ctx, timeout)
}

// priorityHeader selects the client.Priority of a request, in gRPC metadata or an HTTP header.
const priorityHeader = "perkv-priority"

// applyPriority returns ctx with the priority that values, those of priorityHeader, select.
func applyPriority(ctx context.Context, values []string) (context.Context, error) {
	if len(values) == 0 {
		return ctx, nil
	}
	switch value := strings.Join(values, ","); strings.ToLower(strings.TrimSpace(value)) {
	case "normal":
		return client.WithPriority(ctx, client.PriorityNormal), nil
	case "low":
		return client.WithPriority(ctx, client.PriorityLow), nil
	default:
		return ctx, fmt.Errorf(`%w: header %s=%.64q: expected "normal" or "low"`, client.ErrInvalidArgument, priorityHeader, value)
	}
}
