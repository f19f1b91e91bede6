// Package metaclient finds the meta leader and batches timestamp requests.
package metaclient

import (
	"context"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Client is safe for concurrent use.
type Client struct{}

// Connect asks endpoints for the cluster and sets the cluster id of pool. If clusterID is not 0, another cluster yields
// CODE_WRONG_CLUSTER. It makes one attempt on each endpoint, in parallel, and fails with CODE_UNAVAILABLE or
// CODE_NOT_INITIALIZED, naming each endpoint's failure. It does not need a leader.
func Connect(ctx context.Context, pool *transport.Pool, endpoints []string, clusterID uint64) (*Client, error) {
	panic("unimplemented")
}

// GetCluster returns the most recent description of the cluster.
func (c *Client) GetCluster() *pb.GetClusterResponse { panic("unimplemented") }

// Call sends an idempotent request to the meta leader, and retries failovers until ctx ends.
func (c *Client) Call(ctx context.Context, method transport.Method, request, response transport.Message) error {
	panic("unimplemented")
}

// GetTimestamp returns a timestamp from an oracle request that was sent after this call began.
func (c *Client) GetTimestamp(ctx context.Context) (kv.Timestamp, error) { panic("unimplemented") }

// GetTimestamps is GetTimestamp for count consecutive timestamps. It returns the first.
func (c *Client) GetTimestamps(ctx context.Context, count int) (kv.Timestamp, error) { panic("unimplemented") }

// GetHighestTimestamp returns the highest timestamp that the oracle has given to this client.
func (c *Client) GetHighestTimestamp() kv.Timestamp { panic("unimplemented") }

// ValidateTimestamp returns CODE_FUTURE_TIMESTAMP if ts is ahead of the oracle.
func (c *Client) ValidateTimestamp(ctx context.Context, ts kv.Timestamp) error { panic("unimplemented") }

// Close fails pending calls and waits for the client's goroutines. It does not close the pool.
func (c *Client) Close() { panic("unimplemented") }
