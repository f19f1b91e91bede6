package tikvcompat

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The ids of the only member, store, region and peer that clients see.
const (
	memberID = 1
	storeID  = 1
	regionID = 2
	peerID   = 3
)

const (
	memberName        = "perkv"
	tikvVersion       = "8.5.0" // The release whose protocol the front end follows.
	safePointLifetime = time.Second
)

// placementDriver serves timestamps and a topology that never changes.
type placementDriver struct {
	pdpb.UnimplementedPDServer
	Config
	safePoint atomic.Pointer[cachedSafePoint]
}

type cachedSafePoint struct {
	timestamp kv.Timestamp
	fetchTime time.Time
}

// getDialedAddress returns the address by which the caller reached this front end. Advertising it keeps a client
// behind the load balancer or address translation that it started with.
func getDialedAddress(ctx context.Context) string {
	for _, authority := range metadata.ValueFromIncomingContext(ctx, ":authority") {
		if _, _, err := net.SplitHostPort(authority); err == nil {
			return authority
		}
	}
	caller, _ := peer.FromContext(ctx) // gRPC sets it for every call.
	return caller.LocalAddr.String()
}

func newStore(ctx context.Context) *metapb.Store {
	return &metapb.Store{
		Id: storeID, Address: getDialedAddress(ctx), Version: tikvVersion, NodeState: metapb.NodeState_Serving,
	}
}

func (d *placementDriver) listURLs(ctx context.Context) []string {
	if d.TLS != nil {
		return []string{"https://" + getDialedAddress(ctx)}
	}
	return []string{"http://" + getDialedAddress(ctx)}
}

func (d *placementDriver) newHeader() *pdpb.ResponseHeader {
	return &pdpb.ResponseHeader{ClusterId: d.getClusterID()}
}

func (d *placementDriver) GetMembers(ctx context.Context, _ *pdpb.GetMembersRequest) (*pdpb.GetMembersResponse, error) {
	member := &pdpb.Member{Name: memberName, MemberId: memberID, ClientUrls: d.listURLs(ctx), PeerUrls: d.listURLs(ctx)}
	return &pdpb.GetMembersResponse{
		Header: d.newHeader(), Members: []*pdpb.Member{member}, Leader: member, EtcdLeader: member,
	}, nil
}

func (d *placementDriver) GetClusterInfo(
	context.Context, *pdpb.GetClusterInfoRequest,
) (*pdpb.GetClusterInfoResponse, error) {
	return &pdpb.GetClusterInfoResponse{
		Header: d.newHeader(), ServiceModes: []pdpb.ServiceMode{pdpb.ServiceMode_PD_SVC_MODE},
	}, nil
}

func (d *placementDriver) GetStore(ctx context.Context, _ *pdpb.GetStoreRequest) (*pdpb.GetStoreResponse, error) {
	return &pdpb.GetStoreResponse{Header: d.newHeader(), Store: newStore(ctx)}, nil
}

func (d *placementDriver) GetAllStores(
	ctx context.Context, _ *pdpb.GetAllStoresRequest,
) (*pdpb.GetAllStoresResponse, error) {
	return &pdpb.GetAllStoresResponse{Header: d.newHeader(), Stores: []*metapb.Store{newStore(ctx)}}, nil
}

// answerStream answers the requests of a stream in order, until the caller closes it or a step fails.
func answerStream[Request, Response any](
	receive func() (Request, error), send func(Response) error, answer func(Request) (Response, error),
) error {
	for {
		request, err := receive()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		response, err := answer(request)
		if err == nil {
			err = send(response)
		}
		if err != nil {
			return err
		}
	}
}

// Tso answers each request with the last of its consecutive timestamps.
func (d *placementDriver) Tso(stream pdpb.PD_TsoServer) error {
	return answerStream(stream.Recv, stream.Send, func(request *pdpb.TsoRequest) (*pdpb.TsoResponse, error) {
		if err := d.checkHeader(request.Header); err != nil {
			return nil, err
		}
		if request.Count == 0 || request.Count > metaclient.MaxTimestampCount {
			return nil, status.Errorf(codes.InvalidArgument, "count is %d: expected 1 to %d timestamps",
				request.Count, metaclient.MaxTimestampCount)
		}
		lastTS, err := d.allocateTimestamps(stream.Context(), int(request.Count))
		if err != nil {
			return nil, newTransportError(err)
		}
		timestamp := &pdpb.Timestamp{
			Physical: int64(lastTS >> kv.LogicalBits), Logical: int64(lastTS % (1 << kv.LogicalBits)),
		}
		return &pdpb.TsoResponse{Header: d.newHeader(), Count: request.Count, Timestamp: timestamp}, nil
	})
}

// allocateTimestamps returns the last of count timestamps within one millisecond: clients derive the others from its
// logical part alone.
func (d *placementDriver) allocateTimestamps(ctx context.Context, count int) (kv.Timestamp, error) {
	ctx, cancel := context.WithTimeout(ctx, d.RequestTimeout)
	defer cancel()
	for {
		firstTS, err := d.Cluster.Meta.GetTimestamps(ctx, count)
		if lastTS := firstTS + kv.Timestamp(count-1); err != nil || firstTS>>kv.LogicalBits == lastTS>>kv.LogicalBits {
			return lastTS, err
		}
	}
}

// getSafePoint returns a recent value of the timestamp below which stores refuse reads. While meta does not
// answer it returns the last one, so that open snapshots keep reading: the stores enforce their own.
func (d *placementDriver) getSafePoint(ctx context.Context) kv.Timestamp {
	cached := cmp.Or(d.safePoint.Load(), &cachedSafePoint{})
	if time.Since(cached.fetchTime) < safePointLifetime {
		return cached.timestamp
	}
	ctx, cancel := context.WithTimeout(ctx, safePointLifetime)
	defer cancel()
	response := &pb.GetStatusResponse{}
	if err := d.Cluster.Meta.Call(ctx, transport.MethodGetStatus, &pb.Empty{}, response); err != nil {
		return cached.timestamp
	}
	d.safePoint.Store(&cachedSafePoint{response.ReadSafePoint, time.Now()})
	return response.ReadSafePoint
}

func (d *placementDriver) GetGCSafePoint(
	ctx context.Context, _ *pdpb.GetGCSafePointRequest,
) (*pdpb.GetGCSafePointResponse, error) {
	return &pdpb.GetGCSafePointResponse{Header: d.newHeader(), SafePoint: d.getSafePoint(ctx)}, nil
}

// UpdateGCSafePoint ignores the proposal and returns the cluster's safe point, which follows its retention and holds.
func (d *placementDriver) UpdateGCSafePoint(
	ctx context.Context, _ *pdpb.UpdateGCSafePointRequest,
) (*pdpb.UpdateGCSafePointResponse, error) {
	return &pdpb.UpdateGCSafePointResponse{Header: d.newHeader(), NewSafePoint: d.getSafePoint(ctx)}, nil
}
