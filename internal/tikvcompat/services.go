package tikvcompat

import (
	"context"
	"errors"
	"io"
	"reflect"
	"strings"

	"github.com/pingcap/kvproto/pkg/meta_storagepb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/perkv/perkv/internal/grpcreply"
	"github.com/perkv/perkv/internal/grpcrequest"
)

// This file registers handlers that read their requests with receiveRequest.

// registerService replaces the generated function register. Of the streams of service, it serves only those in streams.
func registerService[Service any](
	s *storeService, server *grpc.Server, register func(*grpc.Server, Service), service Service, streams ...grpc.StreamDesc,
) {
	generated := grpc.NewServer()
	defer generated.Stop()
	register(generated, service)
	for name, info := range generated.GetServiceInfo() {
		description := &grpc.ServiceDesc{ServiceName: name, Streams: streams}
		for _, method := range info.Methods {
			if !method.IsClientStream && !method.IsServerStream {
				description.Methods = append(description.Methods, s.describeUnaryMethod(service, method.Name))
			}
		}
		server.RegisterService(description, nil)
	}
}

// registerServices registers the store, the placement driver and etcd.
func (s *storeService) registerServices(server *grpc.Server) {
	driver := &placementDriver{Config: s.Config}
	etcd := &etcdService{driver: driver}
	registerService[tikvpb.TikvServer](s, server, tikvpb.RegisterTikvServer, s,
		s.describeStream("BatchCommands", func(stream grpc.ServerStream) error {
			return s.BatchCommands(&grpc.GenericServerStream[tikvpb.BatchCommandsRequest, tikvpb.BatchCommandsResponse]{ServerStream: stream})
		}))
	registerService[pdpb.PDServer](s, server, pdpb.RegisterPDServer, driver,
		s.describeStream("Tso", func(stream grpc.ServerStream) error {
			return driver.Tso(&grpc.GenericServerStream[pdpb.TsoRequest, pdpb.TsoResponse]{ServerStream: stream})
		}),
		s.describeStream("QueryRegion", func(stream grpc.ServerStream) error {
			return driver.QueryRegion(&grpc.GenericServerStream[pdpb.QueryRegionRequest, pdpb.QueryRegionResponse]{ServerStream: stream})
		}))
	registerService[etcdserverpb.KVServer](s, server, etcdserverpb.RegisterKVServer, etcd)
	registerService[etcdserverpb.ClusterServer](s, server, etcdserverpb.RegisterClusterServer, etcd)
	registerService[meta_storagepb.MetaStorageServer](s, server, meta_storagepb.RegisterMetaStorageServer, &metaStorageService{driver: driver})
}

func (s *storeService) describeStream(name string, serveStream func(grpc.ServerStream) error) grpc.StreamDesc {
	return grpc.StreamDesc{StreamName: name, ClientStreams: true, ServerStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
		charged := &chargedStream{ServerStream: stream, service: s, releaseCharge: func() {}}
		defer func() { charged.releaseCharge() }()
		return serveStream(charged)
	}}
}

// chargedStream charges each message of RecvMsg as a unary request, until the next call.
type chargedStream struct {
	grpc.ServerStream
	service       *storeService
	releaseCharge func() // Of the last message.
}

func (c *chargedStream) RecvMsg(request any) error {
	c.releaseCharge()
	_, charge := c.service.unaryBudget.StartCharge(c.Context())
	c.releaseCharge = charge.Release
	err := c.service.receiveRequest(c.Context(), unaryCharge{charge}, request)
	if errors.Is(err, grpcrequest.ErrEndOfStream) {
		return io.EOF
	}
	return err
}

func (s *storeService) describeUnaryMethod(service any, name string) grpc.MethodDesc {
	method := reflect.ValueOf(service).MethodByName(strings.ToUpper(name[:1]) + name[1:])
	requestType := method.Type().In(1).Elem()
	serveCall := func(_ any, ctx context.Context, _ func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		_, charge := s.unaryBudget.StartCharge(ctx)
		defer charge.Release()
		request := reflect.New(requestType)
		if err := s.receiveRequest(ctx, unaryCharge{charge}, request.Interface()); err != nil {
			return nil, err
		}
		if message, hasHeader := reflect.TypeAssert[interface{ GetHeader() *pdpb.RequestHeader }](request); hasHeader {
			if err := s.checkHeader(message.GetHeader()); err != nil {
				return nil, err
			}
		}
		results := method.Call([]reflect.Value{reflect.ValueOf(ctx), request})
		err, _ := reflect.TypeAssert[error](results[1])
		return grpcreply.NewReply(ctx, results[0].Interface()), err
	}
	return grpc.MethodDesc{MethodName: name, Handler: serveCall}
}
