package meta

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestInitSucceedsAfterALostConnection(t *testing.T) {
	for name, lost := range map[string]struct {
		method  transport.Method
		isReply bool
	}{
		"request":                      {transport.MethodInit, false},
		"response":                     {transport.MethodInit, true},
		"request to the first founder": {methodCreateCluster, false},
		"response of that founder":     {methodCreateCluster, true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(c *testCluster) {
				var isLost atomic.Bool
				c.network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
					isDropped := frame.Method == lost.method && frame.IsReply() == lost.isReply && !isLost.Swap(true)
					if isDropped {
						c.network.ResetConnections(from, to)
					}
					return simnet.Action{Drop: isDropped}
				})
				ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
				defer cancel()
				request := &pb.InitRequest{Endpoints: []string{c.members[1].address}, RequestId: 1}
				if created, err := admin.RequestInit(ctx, c.pool, request); err != nil || created.ClusterId == 0 || !isLost.Load() {
					c.Fatalf("response=%v error=%v is_lost=%t: expected a cluster despite a lost frame", created, err, isLost.Load())
				}
				request.RequestId++
				if _, err := admin.RequestInit(ctx, c.pool, request); !kv.HasCode(err, pb.Code_CODE_KEY_EXISTS) {
					c.Errorf("error=%v: expected CODE_KEY_EXISTS for another request", err)
				}
			})
		})
	}
}

func TestRepeatedInitDoesNotClaimTheClusterOfAnotherRequest(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
			if frame.Method == methodCreateCluster {
				c.network.ResetConnections(from, to)
			}
			return simnet.Action{Drop: frame.Method == methodCreateCluster}
		})
		request := &pb.InitRequest{Settings: &pb.ClusterSettings{ReplicaCount: 5}, RequestId: 1}
		if err := c.members[1].callMethod(transport.MethodInit, request, &pb.GetClusterResponse{}); !kv.HasCode(err, pb.Code_CODE_OUTCOME_UNKNOWN) {
			c.Fatalf("error=%v: expected CODE_OUTCOME_UNKNOWN", err)
		}
		c.requireSuccess(c.members[0].callMethod(transport.MethodInit, &pb.InitRequest{RequestId: 2}, &pb.GetClusterResponse{}))
		if err := c.members[1].callMethod(transport.MethodInit, request, &pb.GetClusterResponse{}); !kv.HasCode(err, pb.Code_CODE_KEY_EXISTS) {
			c.Errorf("error=%v: expected CODE_KEY_EXISTS", err)
		}
	})
}

func TestInitRejectsMembersThatJoinOnlyThemselves(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		first, second := c.addMember("meta0:1"), c.addMember("meta1:1")
		request := &pb.InitRequest{Endpoints: []string{first.address, second.address}}
		if err := first.callMethod(transport.MethodInit, request, &pb.GetClusterResponse{}); !kv.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) ||
			!strings.Contains(err.Error(), "--join") {
			c.Fatalf("error=%v: expected a rejection that names --join", err)
		}
		request.Endpoints[1] = c.addMember(first.address).address // That member joins afterwards.
		c.requireSuccess(first.callMethod(transport.MethodInit, request, &pb.GetClusterResponse{}))
	})
}
