package metaclient

import (
	"cmp"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// handleFailure follows the leader hint in err, or asks every member for the leader. It does not block. It returns the
// error for the caller.
func (c *Client) handleFailure(failed *member, err error) error {
	err = c.pool.ConvertHandshakeError(err, c.listMemberAddresses)
	coded := kv.ConvertError(err)
	switch {
	case coded.LeaderAddress != "" && coded.LeaderAddress != failed.address:
		if next := c.newMember(coded.LeaderAddress); c.replaceLeader(failed, next) {
			c.requestCluster(next, c.storeCluster) // The new leader may be a member that this client does not know.
		}
	case IsTransient(err), coded.Code == pb.Code_CODE_INTERNAL:
		c.probeMembers(failed)
	}
	return err
}

// replaceLeader makes next the presumed leader if previous still is, and reports whether it has. That ends the calls that wait for previous.
func (c *Client) replaceLeader(previous, next *member) bool {
	isReplaced := c.leader.CompareAndSwap(previous, next)
	if isReplaced {
		c.pool.ReportReplacedServer(previous.address)
	}
	return isReplaced
}

// handleSilence queries other nodes about a server whose calls are overdue, since the transport's timeout for it can be seconds long. The
// members name the leader's successor, and the directive of any timestamp names the silent stores.
func (c *Client) handleSilence(address string) {
	if leader := c.leader.Load(); leader.address == address {
		c.probeMembers(leader)
	} else if !slices.Contains(c.listMemberAddresses(), address) {
		c.batcher.mutex.Lock()
		c.refillAndUnlock(true)
	}
}

// probeMembers asks all other members in parallel, so that a silent one delays nothing. An answer that names the
// failed member changes no leader: followers name a dead one until the election ends. But they may reach a live one.
func (c *Client) probeMembers(failed *member) {
	interval := probeInterval * c.outage.recordFailure()
	c.probeMutex.Lock()
	isDue := time.Since(c.lastProbeTime) >= interval && c.leader.Load() == failed
	if isDue {
		c.lastProbeTime = time.Now()
	}
	c.probeMutex.Unlock()
	if !isDue || c.lifetime.Err() != nil {
		return
	}
	for _, address := range c.listAddresses() {
		if address == failed.address {
			continue
		}
		c.probeMember(address, func(cluster *pb.GetClusterResponse) {
			if cluster.LeaderAddress == failed.address {
				c.pool.OfferProxy(failed.address, address)
			} else if cluster.LeaderAddress != "" && c.replaceLeader(failed, c.newMember(cluster.LeaderAddress)) {
				c.storeCluster(cluster)
			}
		})
	}
}

// listAddresses returns the known members and the configured endpoints, each once.
func (c *Client) listAddresses() []string {
	addresses := slices.Concat(c.endpoints, c.listMemberAddresses(), *cmp.Or(c.recoveredAddresses.Load(), new([]string)))
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// SetRecoveredAddresses adds the members of a recovered meta group to the searches for the leader.
func (c *Client) SetRecoveredAddresses(addresses []string) { c.recoveredAddresses.Store(&addresses) }

func (c *Client) listMemberAddresses() (addresses []string) {
	for _, node := range c.GetCluster().Members {
		addresses = append(addresses, node.Address)
	}
	return addresses
}

// requestCluster calls accept, on a transport goroutine, if target answers as a member of this cluster.
func (c *Client) requestCluster(target *member, accept func(*pb.GetClusterResponse)) {
	c.startClusterRequest(target, accept, func() {})
}

// probeMember is requestCluster with at most one request in flight, so that the rate of probes follows that of the responses.
func (c *Client) probeMember(address string, accept func(*pb.GetClusterResponse)) {
	if _, isPending := c.pendingProbes.LoadOrStore(address, nil); !isPending {
		c.startClusterRequest(c.newMember(address), accept, func() { c.pendingProbes.Delete(address) })
	}
}

// startClusterRequest calls finish after any result.
func (c *Client) startClusterRequest(target *member, accept func(*pb.GetClusterResponse), finish func()) {
	cluster := &pb.GetClusterResponse{}
	target.peer.StartCall(transport.MethodGetCluster, NewClusterRequest(), cluster, probeTimeout, func(err error) {
		defer finish()
		if err == nil && cluster.ClusterId == c.GetCluster().ClusterId && len(cluster.Members) > 0 {
			accept(cluster)
		}
	})
}

// runRefreshLoop keeps the member list current, so that the client outlives the replacement of every endpoint.
func (c *Client) runRefreshLoop() {
	ticker := time.NewTicker(refreshInterval)
	defer ticker.Stop()
	for {
		select {
		case <-c.lifetime.Done():
			return
		case <-ticker.C:
		}
		c.refreshMembers()
	}
}

// refreshMembers asks the leader of the last member list for a new one. If that member no longer leads, it asks the
// leaders that the known members and some stores name. Only a leader's own list is accepted, because a follower's may be outdated.
func (c *Client) refreshMembers() {
	if address := c.GetCluster().LeaderAddress; address != "" {
		cluster := &pb.GetClusterResponse{}
		err := c.queryWithReport(c.lifetime, address, c.takeReport(), cluster)
		if err == nil && cluster.ClusterId == c.GetCluster().ClusterId && cluster.LeaderAddress == address {
			c.storeCluster(cluster)
			return
		}
	}
	for _, address := range c.listAddresses() {
		c.requestCluster(c.newMember(address), func(answer *pb.GetClusterResponse) { c.adoptMembersOfLeader(answer.LeaderAddress) })
	}
	c.requestLeaderHints()
}

// adoptMembersOfLeader stores the member list of the node at address, which may be "", if that node leads this cluster.
func (c *Client) adoptMembersOfLeader(address string) {
	if address == "" {
		return
	}
	c.requestCluster(c.newMember(address), func(cluster *pb.GetClusterResponse) {
		if cluster.LeaderAddress == address {
			c.storeCluster(cluster)
		}
	})
}
