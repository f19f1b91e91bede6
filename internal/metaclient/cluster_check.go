package metaclient

import (
	"cmp"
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

// ClusterCheckConfig configures StartClusterCheck.
type ClusterCheckConfig struct {
	ProbePool            transport.PoolConfig // Its connections must present no cluster id.
	HasFixedClusterID    bool                 // The caller has selected the cluster, so the endpoints of others are no error.
	AcceptsFencedCluster bool                 // A successor that only the cluster itself names is no error.
}

// clusterCheck completes the selection of a cluster that Connect has made while most endpoints did not answer, and ends the use of a
// cluster that a promotion has replaced.
type clusterCheck struct {
	ClusterCheckConfig
	client    *Client
	clusterID uint64

	mutex sync.Mutex
	// clusters has the last answer of each endpoint, or nil. An entry with clusterID is final.
	clusters    map[string]*pb.GetClusterResponse
	successorID uint64 // Once it is not 0, it is final.
}

// StartClusterCheck keeps asking the endpoints that do not belong to the cluster of c. Its pool refuses calls while as many belong to
// another cluster, and for ever once a promotion has replaced the cluster. It fails with CODE_WRONG_CLUSTER if that is known already.
func (c *Client) StartClusterCheck(config ClusterCheckConfig) error {
	own := c.GetCluster()
	check := &clusterCheck{ClusterCheckConfig: config, client: c, clusterID: own.ClusterId, clusters: map[string]*pb.GetClusterResponse{}}
	memberAddresses := c.listMemberAddresses()
	for _, address := range c.endpoints {
		if check.clusters[address] = nil; slices.Contains(memberAddresses, address) {
			check.clusters[address] = own
		}
	}
	for _, answer := range c.firstAnswers {
		check.clusters[answer.address] = cmp.Or(check.clusters[answer.address], answer.cluster)
	}
	c.clusterCheck.Store(check)
	if refusal := check.updateRefusal(); refusal != nil {
		return kv.NewError(pb.Code_CODE_WRONG_CLUSTER, "%s", refusal.Message)
	}
	c.goroutines.Go(check.runProbes)
	return nil
}

// CheckCluster returns the error with which the cluster check rejects every call of c, or nil.
func (c *Client) CheckCluster() error {
	if check := c.clusterCheck.Load(); check != nil {
		if refusal := check.updateRefusal(); refusal != nil {
			return refusal
		}
	}
	return nil
}

// AcceptsFence returns ClusterCheckConfig.AcceptsFencedCluster, or false without a cluster check.
func (c *Client) AcceptsFence() bool {
	check := c.clusterCheck.Load()
	return check != nil && check.AcceptsFencedCluster
}

// runProbes slows down once the selection is complete, because only a promotion can then change the result.
func (k *clusterCheck) runProbes() {
	probePool, lifetime := transport.NewPool(k.ProbePool), k.client.lifetime
	defer probePool.Close()
	for retry.Sleep(lifetime, clusterCheckInterval) == nil {
		addresses, isSelectionComplete := k.listForeignEndpoints()
		if len(addresses) == 0 {
			return
		}
		for _, address := range addresses {
			peer, cluster := probePool.GetPeer(address, transport.LaneRequest), &pb.GetClusterResponse{}
			peer.StartCall(transport.MethodGetCluster, NewClusterRequest(), cluster, probeTimeout, func(err error) {
				if err == nil {
					k.recordAnswer(address, cluster)
				}
			})
		}
		if isSelectionComplete && retry.Sleep(lifetime, probeTimeout) == nil {
			for _, address := range addresses {
				probePool.GetPeer(address, transport.LaneRequest).ReleaseConnection() // The transport would keep dialing an absent endpoint.
			}
			_ = retry.Sleep(lifetime, refreshInterval-probeTimeout-clusterCheckInterval)
		}
	}
}

// listForeignEndpoints returns the endpoints that are not known to belong to the cluster, or nothing once that is replaced.
func (k *clusterCheck) listForeignEndpoints() (addresses []string, isSelectionComplete bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.successorID != 0 {
		return nil, true
	}
	rivalCount := 0
	for _, address := range slices.Sorted(maps.Keys(k.clusters)) {
		if cluster := k.clusters[address]; cluster.GetClusterId() != k.clusterID {
			if addresses = append(addresses, address); cluster == nil || !kv.IsReplacedBy(cluster, k.client.GetCluster()) {
				rivalCount++
			}
		}
	}
	return addresses, k.HasFixedClusterID || rivalCount < len(k.clusters)-len(addresses)
}

func (k *clusterCheck) recordAnswer(address string, cluster *pb.GetClusterResponse) {
	k.mutex.Lock()
	if k.clusters[address].GetClusterId() != k.clusterID {
		k.clusters[address] = cluster
	}
	k.mutex.Unlock()
	_ = k.updateRefusal()
}

// updateRefusal returns the refusal that it has set on the pool, or nil.
func (k *clusterCheck) updateRefusal() (refusal *pb.Error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	own := k.client.GetCluster()
	var answers []endpointAnswer
	for address, cluster := range k.clusters {
		if cluster.GetClusterId() == k.clusterID {
			answers = append(answers, endpointAnswer{address: address, cluster: own})
		} else if cluster.GetClusterId() != 0 {
			answers = append(answers, endpointAnswer{address: address, cluster: cluster})
		}
	}
	if k.successorID = cmp.Or(k.successorID, findSuccessor(own, answers)); !k.AcceptsFencedCluster {
		k.successorID = cmp.Or(k.successorID, own.Lineage.GetSuccessorClusterId())
	}
	switch {
	case k.successorID != 0:
		refusal = kv.NewError(pb.Code_CODE_NOT_SENT, "`perkv promote` has replaced cluster %016x with cluster %016x: connect again, to that cluster",
			k.clusterID, k.successorID)
	case !k.HasFixedClusterID && tallyClusters(answers).SelectCluster(0) != k.clusterID:
		refusal = kv.NewError(pb.Code_CODE_NOT_SENT, "the endpoints belong to different clusters, and this client has used "+
			"cluster_id=%016x: correct the endpoints and connect again: cluster_ids=%s", k.clusterID, k.formatClusterIDs())
	}
	k.client.pool.SetRefusal(refusal)
	return refusal
}

// formatClusterIDs requires the mutex.
func (k *clusterCheck) formatClusterIDs() string {
	texts := map[string]string{}
	for address, cluster := range k.clusters {
		texts[address] = fmt.Sprintf("%016x", cluster.GetClusterId())
	}
	return strings.TrimPrefix(fmt.Sprint(texts), "map")
}
