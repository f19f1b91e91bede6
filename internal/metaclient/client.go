// Package metaclient finds the meta leader and batches timestamp requests.
//
// Invariants:
//  1. A caller joins only a timestamp request that has not been sent, so its timestamp is issued after it asked.
//  2. Timestamps travel on LaneRequest and every other leader call on LaneBulk, so directory load cannot delay them.
//  3. The presumed leader changes only after a request to it failed.
//  4. A timestamp that the leader has not confirmed is discarded unless a quorum of the leader's voters, asked after
//     the batch left the queue, attests that it knows no later term.
package metaclient

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	connectTimeout  = 3 * time.Second
	callTimeout     = 3 * time.Second
	probeTimeout    = time.Second
	probeInterval   = 20 * time.Millisecond // Minimum time between two searches for the leader.
	refreshInterval = 10 * time.Second      // Period of the member list refresh.
	initialBackoff  = 2 * time.Millisecond
	maximumBackoff  = 50 * time.Millisecond
)

// ErrClosed is the error of a call on a closed Client, and on the layers that use one.
var ErrClosed error = kv.NewError(pb.Code_CODE_UNAVAILABLE, "the client is closed")

// Client is safe for concurrent use.
type Client struct {
	pool      *transport.Pool
	endpoints []string
	cluster   atomic.Pointer[pb.GetClusterResponse]
	leader    atomic.Pointer[member] // Never nil. Any member, while the leader is unknown.

	probeMutex    sync.Mutex
	lastProbeTime time.Time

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

// Connect asks endpoints for the cluster and sets the cluster id of pool. If clusterID is not 0, another cluster yields
// CODE_WRONG_CLUSTER. It makes one attempt on each endpoint, in parallel, and fails with CODE_UNAVAILABLE or
// CODE_NOT_INITIALIZED, naming each endpoint's failure. It does not need a leader.
func Connect(ctx context.Context, pool *transport.Pool, endpoints []string, clusterID uint64) (*Client, error) {
	if len(endpoints) == 0 || slices.Contains(endpoints, "") {
		return nil, kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
			"endpoints=%q: expected the host:port address of at least one meta member", endpoints)
	}
	address, cluster, err := findCluster(ctx, pool, endpoints, clusterID)
	if err != nil {
		return nil, err
	}
	pool.SetClusterID(cluster.ClusterId)
	c := &Client{pool: pool, endpoints: slices.Clone(endpoints)}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.cluster.Store(cluster)
	c.batcher.planner.seed = maphash.MakeSeed()
	if cluster.LeaderAddress != "" {
		address = cluster.LeaderAddress
	}
	c.leader.Store(c.newMember(address))
	c.goroutines.Go(c.runRefreshLoop)
	return c, nil
}

// findCluster returns the first endpoint that belongs to an initialized cluster, and its answer.
func findCluster(
	ctx context.Context, pool *transport.Pool, endpoints []string, clusterID uint64,
) (string, *pb.GetClusterResponse, error) {
	type answer struct {
		address string
		cluster *pb.GetClusterResponse
		err     error
	}
	answers := make(chan answer, len(endpoints))
	for _, address := range endpoints {
		cluster := &pb.GetClusterResponse{}
		pool.GetPeer(address, transport.LaneRequest).StartCall(transport.MethodGetCluster, &pb.Empty{}, cluster,
			connectTimeout, func(err error) { answers <- answer{address, cluster, err} })
	}
	code := pb.Code_CODE_UNAVAILABLE
	var failures []string
	for range endpoints {
		var next answer
		select {
		case next = <-answers:
		case <-ctx.Done():
			return "", nil, retry.NewError(ctx, fmt.Sprintf("connect to endpoints %q", endpoints), nil)
		}
		switch {
		case next.err != nil:
		case next.cluster.ClusterId == 0:
			next.err = kv.NewError(pb.Code_CODE_NOT_INITIALIZED, "the cluster is not initialized: run `perkv init`")
		case clusterID != 0 && next.cluster.ClusterId != clusterID:
			next.err = kv.NewError(pb.Code_CODE_WRONG_CLUSTER, "cluster_id=%016x: expected %016x",
				next.cluster.ClusterId, clusterID)
		default:
			return next.address, next.cluster, nil
		}
		failures = append(failures, fmt.Sprintf("%s: %v", next.address, next.err))
		switch failureCode := kv.ConvertError(next.err).Code; failureCode {
		case pb.Code_CODE_WRONG_CLUSTER, pb.Code_CODE_PERMISSION_DENIED, pb.Code_CODE_NOT_INITIALIZED:
			if code != pb.Code_CODE_WRONG_CLUSTER {
				code = failureCode
			}
		}
	}
	slices.Sort(failures)
	return "", nil, kv.NewError(code, "no endpoint is a usable meta member: %s", strings.Join(failures, "; "))
}

func (c *Client) newMember(address string) *member {
	return &member{address: address, peer: c.pool.GetPeer(address, transport.LaneRequest)}
}

// GetCluster returns the most recent description of the cluster. The caller must not modify it.
func (c *Client) GetCluster() *pb.GetClusterResponse { return c.cluster.Load() }

// Call sends an idempotent request to the meta leader, and retries failovers until ctx ends.
func (c *Client) Call(ctx context.Context, method transport.Method, request, response transport.Message) error {
	backoff := retry.Backoff{Initial: initialBackoff, Maximum: maximumBackoff}
	var cause error
	for ctx.Err() == nil {
		err := c.CallOnce(ctx, method, request, response)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil && errors.Is(err, ctx.Err()) {
			break
		}
		if !IsTransient(err) {
			return err
		}
		cause = err
		if backoff.Wait(ctx) == nil {
			retry.ResetResponse(response)
		}
	}
	return retry.NewError(ctx, "call the meta leader", cause)
}

// CallOnce makes one attempt on the presumed leader. A failure starts the search for another leader.
func (c *Client) CallOnce(ctx context.Context, method transport.Method, request, response transport.Message) error {
	if c.lifetime.Err() != nil {
		return ErrClosed
	}
	leader := c.leader.Load()
	err := c.pool.GetPeer(leader.address, transport.LaneBulk).Call(ctx, method, request, response, callTimeout)
	// A caller whose deadlines are shorter than the transport's failure detection must find a new leader too.
	if err != nil && !errors.Is(err, context.Canceled) {
		c.handleFailure(leader, err)
	}
	return err
}

// IsTransient reports whether another attempt can cure the error of CallOnce.
func IsTransient(err error) bool {
	switch kv.ConvertError(err).Code {
	case pb.Code_CODE_NOT_SENT, pb.Code_CODE_OUTCOME_UNKNOWN, pb.Code_CODE_NOT_LEADER, pb.Code_CODE_UNAVAILABLE,
		pb.Code_CODE_OVERLOADED,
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
