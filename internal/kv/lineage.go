package kv

import (
	"slices"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// MaxReplacedClusterCount bounds Lineage.ReplacedClusterIds. A further promotion drops the oldest id.
const MaxReplacedClusterCount = 32

// IsReplacedBy reports whether a promotion has replaced cluster with other, according to either description.
func IsReplacedBy(cluster, other *pb.GetClusterResponse) bool {
	return slices.Contains(other.Lineage.GetReplacedClusterIds(), cluster.ClusterId) ||
		other.ClusterId != 0 && cluster.Lineage.GetSuccessorClusterId() == other.ClusterId
}
