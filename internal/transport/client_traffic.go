package transport

import (
	"sync"
	"sync/atomic"
)

// requestsPerUpdate is the number of a connection's requests that share one update of clientTraffic.directCount.
const requestsPerUpdate = 8

// clientTraffic counts the requests of the callers that are no nodes.
type clientTraffic struct {
	directCount atomic.Int64

	mutex           sync.Mutex
	forwardedCounts map[string]int64 // By the address of the target, which is a Raft peer.
}

// countClientRequest runs on the reader of c.
func (c *serverConnection) countClientRequest() {
	if c.callerEpoch != nil {
		return
	}
	if c.requestCount++; c.requestCount%requestsPerUpdate == 0 {
		c.server.clientTraffic.directCount.Add(requestsPerUpdate)
	}
}

func (c *serverConnection) countForwardedRequest(address string) {
	if c.callerEpoch != nil {
		return
	}
	t := &c.server.clientTraffic
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.forwardedCounts == nil {
		t.forwardedCounts = map[string]int64{}
	}
	t.forwardedCounts[address]++
}

// TakeClientTraffic returns the numbers of requests since its previous call that clients have sent to this server, and through it
// to each other address.
func (s *Server) TakeClientTraffic() (directCount int64, forwardedCounts map[string]int64) {
	t := &s.clientTraffic
	t.mutex.Lock()
	defer t.mutex.Unlock()
	forwardedCounts, t.forwardedCounts = t.forwardedCounts, nil
	return t.directCount.Swap(0), forwardedCounts
}
