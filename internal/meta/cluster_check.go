package meta

import (
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/node"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// clusterCheck detects a member that was started on the data directory of another cluster.
type clusterCheck struct {
	// isConfirmed means that the member has had a leader and a peer at once. A partition, together with stale join
	// addresses that another cluster has taken, then no longer stops it.
	isConfirmed bool
}

// checkProbes fails if more of the join addresses belong to other clusters than addresses are known to belong to this
// member's. The member counts itself only if it is in its join list. It never fails with config.ClusterID, which
// has confirmed the data directory.
func (c *clusterCheck) checkProbes(config *node.Config, probes []probe, hasLeader bool) error {
	var foreign []probe
	ownCount := 0
	for _, answer := range probes {
		switch {
		case answer.GetClusterId() != 0: // The handshake has compared the ids.
			ownCount++
		case kv.HasCode(answer.err, pb.Code_CODE_WRONG_CLUSTER) && slices.Contains(config.JoinAddresses, answer.address):
			foreign = append(foreign, answer)
		}
	}
	hasPeer := ownCount > 0
	if slices.Contains(config.JoinAddresses, config.AdvertiseAddress) {
		ownCount++
	}
	if !c.isConfirmed && config.ClusterID == 0 && len(foreign) > ownCount {
		return kv.NewError(pb.Code_CODE_WRONG_CLUSTER,
			"data directory %q belongs to another cluster than %d members of --join: correct --join or --data-directory, and "+
				"keep this directory, which `perkv recover meta` can use if the other members of its cluster are lost: %v", config.DataDirectory, len(foreign), foreign[0].err)
	}
	c.isConfirmed = c.isConfirmed || hasLeader && hasPeer
	return nil
}
