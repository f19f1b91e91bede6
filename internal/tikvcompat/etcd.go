package tikvcompat

import (
	"context"
	"strconv"

	"github.com/pingcap/kvproto/pkg/meta_storagepb"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// safePointKey is the etcd key that clients poll. They stop reading after 100 s without an answer.
const safePointKey = "/tidb/store/gcworker/saved_safe_point"

// etcdService is the etcd that PD embeds. It holds only safePointKey.
type etcdService struct {
	etcdserverpb.UnimplementedKVServer
	etcdserverpb.UnimplementedClusterServer
	driver *placementDriver
}

func (s *etcdService) newHeader() *etcdserverpb.ResponseHeader {
	return &etcdserverpb.ResponseHeader{ClusterId: s.driver.getClusterID(), MemberId: memberID}
}

func (s *etcdService) Range(
	ctx context.Context, request *etcdserverpb.RangeRequest,
) (*etcdserverpb.RangeResponse, error) {
	if string(request.Key) != safePointKey {
		return &etcdserverpb.RangeResponse{Header: s.newHeader()}, nil
	}
	row := &mvccpb.KeyValue{Key: request.Key, Value: strconv.AppendUint(nil, s.driver.getSafePoint(ctx), 10)}
	return &etcdserverpb.RangeResponse{Header: s.newHeader(), Kvs: []*mvccpb.KeyValue{row}, Count: 1}, nil
}

// Put ignores a proposed safe point, as UpdateGCSafePoint does, and refuses every other key.
func (s *etcdService) Put(_ context.Context, request *etcdserverpb.PutRequest) (*etcdserverpb.PutResponse, error) {
	if string(request.Key) != safePointKey {
		return nil, status.Errorf(codes.Unimplemented, "perkv does not support etcd writes: key=%.64q", request.Key)
	}
	return &etcdserverpb.PutResponse{Header: s.newHeader()}, nil
}

func (s *etcdService) MemberList(
	ctx context.Context, _ *etcdserverpb.MemberListRequest,
) (*etcdserverpb.MemberListResponse, error) {
	urls := s.driver.listURLs(ctx)
	member := &etcdserverpb.Member{ID: memberID, Name: memberName, ClientURLs: urls, PeerURLs: urls}
	return &etcdserverpb.MemberListResponse{Header: s.newHeader(), Members: []*etcdserverpb.Member{member}}, nil
}

// metaStorageService is PD's configuration store, which is empty. Newer clients wait for its answer at start-up.
type metaStorageService struct {
	meta_storagepb.UnimplementedMetaStorageServer
	driver *placementDriver
}

func (s *metaStorageService) Get(context.Context, *meta_storagepb.GetRequest) (*meta_storagepb.GetResponse, error) {
	return &meta_storagepb.GetResponse{Header: &meta_storagepb.ResponseHeader{ClusterId: s.driver.getClusterID()}}, nil
}
