package gateway

import (
	"context"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/perkv/perkv/proto/gateway"
)

func describeMethod[Request, Response any](
	s *service, name string, serve func(context.Context, *Request) (*Response, error),
) grpc.MethodDesc {
	handler := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		request := new(Request)
		if err := decode(request); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, s.config.RequestTimeout)
		defer cancel()
		response, err := serve(ctx, request)
		if err != nil {
			code, detail := describeError(err)
			described, _ := status.New(codes.Code(code), err.Error()).WithDetails(detail)
			return nil, described.Err()
		}
		return response, nil
	}
	return grpc.MethodDesc{MethodName: name, Handler: handler}
}

// serveGRPCPrototype serves the two calls of BenchmarkTransfer with grpc-go, without TLS or admission.
func (s *service) serveGRPCPrototype(ctx context.Context, listener net.Listener) error {
	server := grpc.NewServer(grpc.NumStreamWorkers(2000), grpc.InitialWindowSize(4<<20), grpc.InitialConnWindowSize(4<<20))
	server.RegisterService(&grpc.ServiceDesc{ServiceName: pb.GatewayName, Methods: []grpc.MethodDesc{
		describeMethod(s, "BeginTransaction", s.BeginTransaction), describeMethod(s, "CommitTransaction", s.CommitTransaction),
	}}, nil)
	defer context.AfterFunc(ctx, server.Stop)()
	return server.Serve(listener)
}
