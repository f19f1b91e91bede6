// Package metaclient finds the meta leader and batches timestamp requests.
//
// Invariants:
//  1. A caller joins only a timestamp request that has not been sent, so its timestamp is issued after it asked.
//  2. Timestamps travel on LaneRequest and every other leader call on LaneBulk, so directory load cannot delay them.
//  3. The presumed leader changes only after a request to it has failed or is overdue.
//  4. A timestamp that the leader has not confirmed is discarded unless a quorum of the leader's voters, asked after
//     the batch left the queue, attests that it knows no later term.
package metaclient

import (
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	connectTimeout  = 3 * time.Second
	callTimeout     = 3 * time.Second
	slowCallTimeout = 12 * time.Second // Of the attempts after a timeout. It covers a leader whose witnesses have slow disks.
	probeTimeout    = time.Second
	probeInterval   = 20 * time.Millisecond // Minimum time between two searches for the leader.
	refreshInterval = 3 * time.Second       // Period of the member list refresh.
	initialBackoff  = 2 * time.Millisecond
	maximumBackoff  = 50 * time.Millisecond
)

// MaxRefreshDelay bounds the time in which an idle client learns of a new member from the members that it knows.
const MaxRefreshDelay = refreshInterval + 2*probeTimeout

// ErrClosed is the error of a call on a closed Client, and on the layers that use one.
var ErrClosed error = kv.NewError(pb.Code_CODE_UNAVAILABLE, "the client is closed")

// Client is safe for concurrent use.
type Client struct {
	// Load counts the calls of the application, which the refresh of the members reports.
	Load event.LoadMeter
	name atomic.Pointer[string]

	pool      *transport.Pool
	endpoints []string
	cluster   atomic.Pointer[pb.GetClusterResponse]
	leader    atomic.Pointer[member] // Never nil. Any member, while the leader is unknown.

	firstAnswers []endpointAnswer // Those that Connect has received without an error.
	clusterCheck atomic.Pointer[clusterCheck]

	recoveredAddresses atomic.Pointer[[]string]

	probeMutex    sync.Mutex
	lastProbeTime time.Time
	pendingProbes sync.Map // The keys are the addresses of the members with a probe in flight.
	outage        outageTracker

	batcher timestampBatcher

	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// member is a meta member with its LaneRequest connection.
type member struct {
	address string
	peer    *transport.Peer
}

// Connect asks endpoints for the cluster with clusterID, and sets the cluster id of pool. A clusterID of 0 selects the
// cluster that most endpoints belong to. It makes one attempt on each endpoint, in parallel, and fails with
// CODE_UNAVAILABLE, CODE_NOT_INITIALIZED or CODE_WRONG_CLUSTER, naming each endpoint's failure. It needs no leader.
// Later searches for the leader also ask knownAddresses.
func Connect(
	ctx context.Context, pool *transport.Pool, endpoints []string, clusterID uint64, knownAddresses ...string,
) (*Client, error) {
	if len(endpoints) == 0 || slices.Contains(endpoints, "") {
		return nil, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
			"endpoints=%q: expected the host:port address of at least one meta member", endpoints)
	}
	selected, answers, err := findCluster(ctx, pool, endpoints, clusterID)
	if err != nil {
		return nil, err
	}
	address, cluster := selected.address, selected.cluster
	pool.SetClusterID(cluster.ClusterId)
	c := &Client{pool: pool, endpoints: slices.Concat(endpoints, knownAddresses), firstAnswers: answers}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.storeCluster(cluster)
	c.batcher.planner.seed = maphash.MakeSeed()
	if cluster.LeaderAddress != "" {
		address = cluster.LeaderAddress
	}
	c.leader.Store(c.newMember(address))
	pool.SetSilenceHandler(c.handleSilence)
	c.goroutines.Go(c.runRefreshLoop)
	return c, nil
}

func (c *Client) newMember(address string) *member {
	return &member{address: address, peer: c.pool.GetPeer(address, transport.LaneRequest)}
}

// NewClusterRequest promises that the automatic hold of package client follows the GC retention of GetCluster.
func NewClusterRequest() *pb.GetClusterRequest { return &pb.GetClusterRequest{FollowsSettings: true} }

// GetCluster returns the most recent description of the cluster. The caller must not modify it.
func (c *Client) GetCluster() *pb.GetClusterResponse { return c.cluster.Load() }

// storeCluster also makes the pool reject the nodes that a recovery has fenced, and a cluster that a promotion has.
func (c *Client) storeCluster(cluster *pb.GetClusterResponse) {
	c.pool.RaiseEpochs(cluster.Epochs)
	c.cluster.Store(cluster)
	if check := c.clusterCheck.Load(); check != nil && cluster.Lineage != nil {
		_ = check.updateRefusal()
	}
}

// Call sends an idempotent request to the meta leader, and retries failovers until ctx ends.
func (c *Client) Call(ctx context.Context, method transport.Method, request, response transport.Message) error {
	backoff := retry.Backoff{Initial: initialBackoff, Maximum: maximumBackoff}
	var cause error
	timeout := callTimeout
	if method == transport.MethodUpdateFences { // Its version lets only the first attempt succeed.
		timeout = slowCallTimeout
	}
	for ctx.Err() == nil {
		err := c.callLeader(ctx, method, request, response, timeout)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil && errors.Is(err, ctx.Err()) {
			break
		}
		if !IsTransient(err) {
			return err
		}
		if cause = err; errors.Is(err, transport.ErrTimeout) {
			timeout = slowCallTimeout
		}
		if retry.Sleep(ctx, backoff.DrawDelay()*c.outage.recordFailure()) == nil {
			retry.ResetResponse(response)
		}
	}
	return retry.NewError(ctx, "call the meta leader", cause)
}

// CallOnce makes one attempt on the presumed leader. A failure starts the search for another leader.
func (c *Client) CallOnce(ctx context.Context, method transport.Method, request, response transport.Message) error {
	return c.callLeader(ctx, method, request, response, callTimeout)
}

func (c *Client) callLeader(ctx context.Context, method transport.Method, request, response transport.Message, timeout time.Duration) error {
	if c.lifetime.Err() != nil {
		return ErrClosed
	}
	leader := c.leader.Load()
	peer := c.pool.GetPeer(leader.address, transport.LaneBulk)
	err := peer.CheckReachable()
	if err == nil {
		err = peer.Call(ctx, method, request, response, timeout)
	}
	// A caller whose deadlines are shorter than the transport's failure detection must find a new leader too.
	if err != nil && !errors.Is(err, context.Canceled) {
		err = c.handleFailure(leader, err)
	}
	if heartbeat, ok := response.(*pb.StoreHeartbeatResponse); ok && err == nil && heartbeat.Cluster != nil {
		c.storeCluster(heartbeat.Cluster)
	}
	return err
}

// IsTransient reports whether another attempt can cure the error of CallOnce.
func IsTransient(err error) bool {
	switch kv.ConvertError(err).Code {
	case pb.Code_CODE_NOT_SENT, pb.Code_CODE_OUTCOME_UNKNOWN, pb.Code_CODE_NOT_LEADER, pb.Code_CODE_UNAVAILABLE,
		pb.Code_CODE_OVERLOADED,
		pb.Code_CODE_WRONG_CLUSTER,   // The member restarted with another cluster's disk.
		pb.Code_CODE_NOT_INITIALIZED: // The member restarted with an empty disk.
		return !errors.Is(err, ErrClosed)
	}
	return false
}

// Close fails pending calls and waits for the client's goroutines. It does not close the pool.
func (c *Client) Close() {
	c.cancel()
	c.closeBatcher()
	c.goroutines.Wait()
}
