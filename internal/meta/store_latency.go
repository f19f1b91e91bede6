package meta

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Every member measures how fast it reaches the stores. A leader that is cut off from them, or short of CPU, transfers
// its leadership to a member that is much faster. A fault of the stores slows all members, and so moves nothing.

const (
	latencyProbeInterval = 400 * time.Millisecond
	maxProbedStoreCount  = 5
	latencySampleCount   = 10
	// probePaddingSize exceeds the usual MTU, so that a member whose links lose large packets reaches no store.
	probePaddingSize = 2048
	// A leader yields if its median exceeds maxLeaderLatency, and latencyRatio times the maximum of another member.
	maxLeaderLatency = 10 * time.Millisecond
	latencyRatio     = 4
	// For yieldPenaltyDuration a member reports at least the latency at which it yielded, so that a load that slows
	// every leader does not rotate the leadership.
	yieldPenaltyDuration = 5 * time.Minute
)

// storeLatency is safe for concurrent use.
type storeLatency struct {
	mutex        sync.Mutex
	samples      []time.Duration // Oldest first.
	yieldTime    time.Time
	yieldLatency time.Duration
}

// addSample returns the median of the recent samples, or 0 if there are too few.
func (s *storeLatency) addSample(sample time.Duration) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.samples = append(s.samples, sample); len(s.samples) <= latencySampleCount {
		return 0
	}
	s.samples = s.samples[1:]
	return slices.Sorted(slices.Values(s.samples))[(latencySampleCount-1)/2]
}

func (s *storeLatency) recordYield(latency time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.yieldTime, s.yieldLatency = time.Now(), latency
}

// getUpperBoundUs returns the store_latency_us of a probe response.
func (s *storeLatency) getUpperBoundUs() uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.samples) < latencySampleCount {
		return 0
	}
	bound := max(slices.Max(s.samples), time.Microsecond)
	if time.Since(s.yieldTime) < yieldPenaltyDuration {
		bound = max(bound, s.yieldLatency)
	}
	return uint32(bound.Microseconds())
}

// runLatencyProbes measures from the time at which a probe is due, so that a sample includes the wait for a CPU.
func (m *member) runLatencyProbes(ctx context.Context) {
	for {
		// A fixed interval would synchronize with a CPU quota, and find the process running at every probe.
		dueTime := time.Now().Add(latencyProbeInterval/2 + rand.N(latencyProbeInterval))
		if retry.Sleep(ctx, time.Until(dueTime)) != nil {
			return
		}
		sample := probeTimeout
		if m.probeStoreMajority() {
			sample = min(time.Since(dueTime), probeTimeout)
		}
		if median, l := m.storeLatency.addSample(sample), m.leader.Load(); l != nil && median > maxLeaderLatency {
			l.yieldToFasterMember(ctx, median)
		}
	}
}

// probeStoreMajority reports whether a majority of a sample of the stores has answered. Every member uses the same sample.
func (m *member) probeStoreMajority() bool {
	var addresses []string
	for record := range m.machine.getState().ListStores() {
		if record.Phase == pb.NodePhase_NODE_PHASE_ACTIVE {
			addresses = append(addresses, record.Address)
		}
	}
	probeCount := min(len(addresses), maxProbedStoreCount)
	results := make(chan error, probeCount)
	request := &pb.KeySpan{StartKey: make([]byte, probePaddingSize)} // A store decodes it as Empty.
	for index := range probeCount {
		m.server.pool.GetPeer(addresses[index*len(addresses)/probeCount], transport.LaneRequest).StartCall(
			transport.MethodProbeStore, request, &pb.NodeRecord{}, probeTimeout, func(err error) { results <- err })
	}
	answerCount := 0
	for range probeCount {
		if <-results == nil {
			answerCount++
		}
		if answerCount > probeCount/2 {
			return true
		}
	}
	return false
}

// yieldToFasterMember transfers the leadership if another member reaches the stores much faster than in latency.
func (l *leader) yieldToFasterMember(ctx context.Context, latency time.Duration) {
	for _, answer := range l.server.probeMembers(ctx, l.listPeerAddresses()) {
		peerLatency := time.Duration(answer.GetStoreLatencyUs()) * time.Microsecond
		if peerLatency == 0 || latencyRatio*peerLatency > latency || answer.ClusterId != l.getState().Genesis.ClusterId {
			continue
		}
		successorID := answer.Member.GetNodeId()
		if !l.getState().IsInMaintenance(successorID) && l.group.TransferLeadership(ctx, successorID) == nil {
			l.storeLatency.recordYield(latency)
			l.server.logger.Warn("transferred the meta leadership to a member that reaches the stores faster",
				"successor_id", successorID, "latency", latency, "successor_latency", peerLatency)
			return
		}
	}
}
