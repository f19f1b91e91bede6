package metaclient

import (
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// startRetries passes batch to a goroutine, so that its waiters sleep through a failover. The caller holds the mutex.
func (c *Client) startRetries(batch *timestampBatch) {
	if !batch.isCompleted && !batch.attempt.isRetrying {
		batch.attempt.isRetrying = true
		c.goroutines.Go(func() { c.retryBatch(batch) })
	}
}

// retryBatch repeats the request of batch while the batch has a waiter.
func (c *Client) retryBatch(batch *timestampBatch) {
	b := &c.batcher
	backoff := retry.Backoff{Initial: initialBackoff, Maximum: maximumBackoff}
	for {
		leader := c.leader.Load()
		lastTS, err := c.callSuspectedLeader(leader, batch.count)
		if err == nil {
			b.mutex.Lock()
			c.completeBatchAndUnlock(batch, lastTS, nil)
			return
		}
		err = c.handleFailure(leader, err)
		b.mutex.Lock()
		b.lastFailure = err
		if batch.waiterCount == 0 || batch.isCompleted || !IsTransient(err) {
			c.completeBatchAndUnlock(batch, 0, err)
			return
		}
		b.mutex.Unlock()
		_ = backoff.Wait(c.lifetime) // The next attempt reports that the client is closed.
	}
}

// callSuspectedLeader requests count timestamps and keeps asking the other members meanwhile. It abandons the request
// once they name another leader, so a leader that answers only pings does not cost a second timeout.
func (c *Client) callSuspectedLeader(leader *member, count uint32) (kv.Timestamp, error) {
	if c.lifetime.Err() != nil {
		return 0, ErrClosed
	}
	result, response := make(chan error, 1), &pb.GetTimestampsResponse{}
	leader.peer.StartCall(transport.MethodGetTimestamps, &pb.GetTimestampsRequest{Count: count}, response,
		c.getTimestampTimeout(), func(err error) { result <- err })
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for {
		select {
		case err := <-result:
			return response.LastTs, err
		case <-c.lifetime.Done():
			return 0, ErrClosed
		case <-ticker.C:
		}
		if c.leader.Load().address != leader.address {
			return 0, kv.NewError(pb.Code_CODE_NOT_LEADER, "%s did not answer and is no longer the leader", leader.address)
		}
		c.probeMembers(leader)
	}
}
