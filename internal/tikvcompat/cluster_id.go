package tikvcompat

import (
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func (c *Config) getClusterID() uint64 { return c.Cluster.Meta.GetCluster().GetClusterId() }

// checkClusterID refuses a client of another cluster. As in TiKV, a request may omit its clusterID. The message avoids
// the text "mismatch cluster id", on which client-go terminates the application.
func (c *Config) checkClusterID(clusterID uint64) error {
	if clusterID == 0 || clusterID == c.getClusterID() {
		return nil
	}
	return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "request has cluster_id=%d: this front end serves cluster_id=%d",
		clusterID, c.getClusterID())
}

// checkHeader is checkClusterID for a request to the placement driver.
func (c *Config) checkHeader(header *pdpb.RequestHeader) error {
	if err := c.checkClusterID(header.GetClusterId()); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return nil
}
