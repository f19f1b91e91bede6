package metaclient

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const clusterCheckInterval = 250 * time.Millisecond

// clusterCheck completes the selection of a cluster that Connect has made while most endpoints did not answer.
type clusterCheck struct {
	pool      *transport.Pool
	clusterID uint64

	mutex      sync.Mutex
	clusterIDs map[string]uint64 // By endpoint, or 0 if unknown. An entry that equals clusterID is final.
}

// StartClusterCheck keeps asking the endpoints until most of them belong to the cluster of c. Its pool refuses calls
// while as many belong to another cluster. probeConfig configures the connections, which must present no cluster id.
func (c *Client) StartClusterCheck(probeConfig transport.PoolConfig) {
	check := &clusterCheck{pool: c.pool, clusterID: c.GetCluster().ClusterId, clusterIDs: map[string]uint64{}}
	ownAddresses := append(c.listMemberAddresses(), c.firstEndpoint)
	for _, address := range c.endpoints {
		if check.clusterIDs[address] = 0; slices.Contains(ownAddresses, address) {
			check.clusterIDs[address] = check.clusterID
		}
	}
	c.goroutines.Go(func() {
		probePool := transport.NewPool(probeConfig)
		defer probePool.Close()
		for retry.Sleep(c.lifetime, clusterCheckInterval) == nil {
			addresses := check.listUnconfirmedEndpoints()
			if len(addresses) == 0 {
				return
			}
			for _, address := range addresses {
				cluster := &pb.GetClusterResponse{}
				probePool.GetPeer(address, transport.LaneRequest).StartCall(transport.MethodGetCluster, NewClusterRequest(), cluster,
					probeTimeout, func(err error) {
						if err == nil {
							check.recordAnswer(address, cluster.ClusterId)
						}
					})
			}
		}
	})
}

// listUnconfirmedEndpoints returns nothing once most endpoints belong to the selected cluster.
func (k *clusterCheck) listUnconfirmedEndpoints() (addresses []string) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, address := range slices.Sorted(maps.Keys(k.clusterIDs)) {
		if k.clusterIDs[address] != k.clusterID {
			addresses = append(addresses, address)
		}
	}
	if 2*len(addresses) < len(k.clusterIDs) {
		return nil
	}
	return addresses
}

func (k *clusterCheck) recordAnswer(address string, clusterID uint64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.clusterIDs[address] != k.clusterID {
		k.clusterIDs[address] = clusterID
	}
	tally := ClusterTally{}
	for _, id := range k.clusterIDs {
		tally[id]++
	}
	if delete(tally, 0); tally.SelectCluster(0) == k.clusterID {
		k.pool.SetRefusal(nil)
		return
	}
	k.pool.SetRefusal(kv.NewError(pb.Code_CODE_NOT_SENT, "the endpoints belong to different clusters, and this client has used "+
		"cluster_id=%016x: correct the endpoints and connect again: cluster_ids=%s", k.clusterID, k.formatClusterIDs()))
}

// formatClusterIDs requires the mutex.
func (k *clusterCheck) formatClusterIDs() string {
	texts := map[string]string{}
	for address, clusterID := range k.clusterIDs {
		texts[address] = fmt.Sprintf("%016x", clusterID)
	}
	return strings.TrimPrefix(fmt.Sprint(texts), "map")
}
