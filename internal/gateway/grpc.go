package gateway

import (
	"context"
	"path"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"

	"github.com/perkv/perkv/internal/grpcreply"
	pb "github.com/perkv/perkv/proto/gateway"
)

// This file serves the connections of gRPC libraries through grpc-go. Every method is registered with ServerStreams,
// which looks the same to a caller. Only then does grpc-go call admitStream, and before it reads the message.

const (
	maxStreamCount = 2048    // Of one connection. Callers queue further calls, which costs them up to 40% of their rate.
	windowSize     = 1 << 20 // A fixed flow-control window saves gRPC's bandwidth probes.
	// grpc-go hides the size of a message until it is complete. One that takes this long counts as maxRequestSize.
	slowMessageDelay = time.Second
)

// cancelKey is the context key of the context.CancelFunc that ends a stream, also while it receives or sends.
type cancelKey struct{}

func (s *service) newGRPCServer() *grpc.Server {
	server := grpc.NewServer(
		grpc.ForceServerCodecV2(grpcreply.Codec{CodecV2: encoding.GetCodecV2("proto"), Budget: &s.readBudget}),
		grpc.StreamInterceptor(s.admitStream),
		grpc.InTapHandle(func(ctx context.Context, _ *tap.Info) (context.Context, error) {
			ctx, cancel := context.WithCancel(ctx)
			return context.WithValue(ctx, cancelKey{}, cancel), nil
		}),
		grpc.MaxRecvMsgSize(maxRequestSize), grpc.MaxHeaderListSize(maxHeaderSize),
		grpc.MaxConcurrentStreams(maxStreamCount),
		grpc.StaticStreamWindowSize(windowSize), grpc.StaticConnWindowSize(4*windowSize),
		grpc.KeepaliveParams(keepalive.ServerParameters{
			MaxConnectionIdle: connectionIdleTimeout, Time: transferTimeout, Timeout: transferTimeout,
		}),
		// As on net/http, a caller may ping at any interval.
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Nanosecond, PermitWithoutStream: true}),
	)
	server.RegisterService(&grpc.ServiceDesc{ServiceName: pb.GatewayName, Streams: []grpc.StreamDesc{
		describeUnaryMethod(s, pb.GatewayGetValuesProcedure, s.GetValues),
		describeUnaryMethod(s, pb.GatewayScanPageProcedure, s.ScanPage),
		describeUnaryMethod(s, pb.GatewayExecuteBatchProcedure, s.ExecuteBatch),
		describeUnaryMethod(s, pb.GatewayBeginTransactionProcedure, s.BeginTransaction),
		describeUnaryMethod(s, pb.GatewayBufferMutationsProcedure, s.BufferMutations),
		describeUnaryMethod(s, pb.GatewayCommitTransactionProcedure, s.CommitTransaction),
		describeUnaryMethod(s, pb.GatewayRollbackTransactionProcedure, s.RollbackTransaction),
		describeUnaryMethod(s, pb.GatewayResolveCommitProcedure, s.ResolveCommit),
		describeUnaryMethod(s, pb.GatewayCreateHoldProcedure, s.CreateHold),
		describeUnaryMethod(s, pb.GatewayDeleteHoldProcedure, s.DeleteHold),
		describeUnaryMethod(s, pb.GatewayDeleteRangeProcedure, s.DeleteRange),
		describeUnaryMethod(s, pb.GatewayExecuteCallsProcedure, s.ExecuteCalls),
		describeMethod(pb.GatewayScanRangeProcedure, s.serveScanStream),
		describeUnaryMethod(s, pb.GatewayWatchPageProcedure, s.WatchPage),
		describeMethod(pb.GatewayWatchChangesProcedure, s.serveWatchStream),
	}}, nil)
	reflection.Register(server)
	return server
}

func describeMethod(procedure string, handler grpc.StreamHandler) grpc.StreamDesc {
	return grpc.StreamDesc{StreamName: path.Base(procedure), ServerStreams: true, Handler: handler}
}

func describeUnaryMethod[Request, Response any](
	s *service, procedure string, call func(context.Context, *Request) (*Response, error),
) grpc.StreamDesc {
	return describeMethod(procedure, func(_ any, stream grpc.ServerStream) error {
		request := new(Request)
		if err := stream.RecvMsg(request); err != nil {
			return err
		}
		ctx, _ := s.startReads(stream.Context())
		ctx, cancel := s.limitTime(ctx)
		defer cancel()
		startTime := time.Now()
		response, err := call(ctx, request)
		s.metrics.recordCall(procedure, startTime, err)
		if err != nil {
			return convertToStatus(err)
		}
		return stream.SendMsg(grpcreply.NewReply(ctx, response)) // It queues a stream's first message without waiting.
	})
}

func (s *service) serveScanStream(_ any, stream grpc.ServerStream) error {
	ctx, request := stream.Context(), &pb.ScanRequest{}
	if err := stream.RecvMsg(request); err != nil {
		return err
	}
	return s.streamPages(ctx, request, convertToStatus, func(page *pb.ScanResponse) error { return sendGRPCMessage(stream, page) })
}

func (s *service) serveWatchStream(_ any, stream grpc.ServerStream) error {
	request := &pb.WatchRequest{}
	if err := stream.RecvMsg(request); err != nil {
		return err
	}
	return s.streamChanges(stream.Context(), request, convertToStatus,
		func(page *pb.WatchResponse) error { return sendGRPCMessage(stream, page) })
}

// sendGRPCMessage limits the time to send one message of a stream.
func sendGRPCMessage(stream grpc.ServerStream, message proto.Message) error {
	ctx := stream.Context()
	defer time.AfterFunc(transferTimeout, ctx.Value(cancelKey{}).(context.CancelFunc)).Stop()
	return stream.SendMsg(grpcreply.NewReply(ctx, message))
}

func (s *service) admitStream(
	server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, next grpc.StreamHandler,
) error {
	ctx := stream.Context()
	metered := &meteredStream{ServerStream: stream, requestCharge: requestCharge{requestBudget: &s.requestBudget}}
	defer metered.releaseBytes()
	caller, _ := peer.FromContext(ctx) // gRPC sets it for every call.
	role, origins := getGRPCCaller(caller.LocalAddr).role, metadata.ValueFromIncomingContext(ctx, "origin")
	metered.ctx = context.WithValue(ctx, requestChargeKey{}, &metered.requestCharge)
	metered.finder = s.newTransactionFinder(info.FullMethod, role)
	err := s.admitRequest(info.FullMethod, role, origins, &metered.requestCharge)
	if err == nil {
		metered.ctx, err = applyPriority(metered.ctx, metadata.ValueFromIncomingContext(ctx, priorityHeader))
	}
	if err != nil {
		if metered.finder != nil {
			metered.releaseBytes()
			defer time.AfterFunc(transferTimeout, ctx.Value(cancelKey{}).(context.CancelFunc)).Stop()
			_ = metered.finder.receiveMessage(ctx, nil) // The ids in a part of the message count too.
			metered.finder.abortTransactions()
		}
		return convertToStatus(err)
	}
	return next(server, metered)
}

// meteredStream charges the messages that it receives, and limits the time to receive each.
type meteredStream struct {
	grpc.ServerStream
	requestCharge
	ctx    context.Context
	finder *transactionFinder // Nil if the call changes no open transaction.
}

func (m *meteredStream) Context() context.Context { return m.ctx }

func (m *meteredStream) RecvMsg(message any) (err error) {
	received := make(chan struct{})
	defer close(received)
	defer time.AfterFunc(slowMessageDelay, func() { m.limitSlowMessage(received) }).Stop()
	if method, _ := grpc.Method(m.ctx); strings.HasPrefix(method, reflectionPrefix) {
		err = m.ServerStream.RecvMsg(message)
	} else {
		err = m.finder.receiveMessage(m.ctx, message.(proto.Message))
	}
	if err == nil {
		err = convertToStatus(m.chargeBytes(proto.Size(message.(proto.Message))))
	}
	if err != nil && m.finder != nil {
		m.finder.abortTransactions()
	}
	return err
}

// limitSlowMessage cancels the stream if the budget has no space for the largest message, or after transferTimeout.
func (m *meteredStream) limitSlowMessage(received <-chan struct{}) {
	charge := requestCharge{requestBudget: m.requestBudget}
	defer charge.releaseBytes()
	timeout := transferTimeout
	if charge.chargeBytes(maxRequestSize) != nil {
		timeout = 0
	}
	select {
	case <-received:
	case <-time.After(timeout):
		m.ctx.Value(cancelKey{}).(context.CancelFunc)()
	}
}
