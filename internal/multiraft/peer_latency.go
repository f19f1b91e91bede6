package multiraft

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/health"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// cpuUsageTicks is the length of the moving average of the CPU usage.
	cpuUsageTicks = 10
	// Each silenceStepRoundTrip in a peer's round trip adds unreachableTicks to its silence limit, up to maxSilenceStepCount times.
	silenceStepRoundTrip = 250 * time.Millisecond
	maxSilenceStepCount  = 4
)

// peerLatency measures one peer from the heartbeats, so the pacing of appends does not affect it.
type peerLatency struct {
	appendLatency atomic.Int64 // See peer.getLatency.
	isSlow        atomic.Bool  // See SetSlowNodes.

	mutex     sync.Mutex
	roundTrip health.RoundTripMeter

	uncountedTicks int // See countsSilentTick. Only the monitor uses it.
}

// countsSilentTick is called once a tick, and reports whether that tick counts toward the peer's silence. While the round trips are
// long, as between nodes that are starved of CPU, only some do. Elections and fences would otherwise add to the load that delays them.
func (l *peerLatency) countsSilentTick() bool {
	l.mutex.Lock()
	roundTrip := l.roundTrip.GetUsualLatency(time.Now()) // An earlier pause of the peer must not delay its replacement.
	l.mutex.Unlock()
	if l.uncountedTicks++; l.uncountedTicks <= min(int(roundTrip/silenceStepRoundTrip), maxSilenceStepCount) {
		return false
	}
	l.uncountedTicks = 0
	return true
}

// getLatency returns the time in which the peer would acknowledge an append: the round trip plus its log sync. It is
// 0 for about a second after the heartbeats have begun, and for a peer of an earlier release.
func (p *peer) getLatency() time.Duration { return time.Duration(p.latency.appendLatency.Load()) }

// getRoundTrip returns the recent round trip and its lowest value.
func (l *peerLatency) getRoundTrip() (recent, floor time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.roundTrip.GetLatency(time.Now()), l.roundTrip.GetFloor()
}

func (l *peerLatency) createProbe() *pb.RoundTripProbe {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.roundTrip.CreateProbe(time.Now())
}

func (l *peerLatency) recordHeartbeat(heartbeat *pb.RaftHeartbeat) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	l.roundTrip.ReceiveProbe(heartbeat.Probe, now)
	latency := l.roundTrip.GetLatency(now)
	if latency > 0 {
		latency += time.Duration(heartbeat.SyncLatencyUs) * time.Microsecond
	}
	l.appendLatency.Store(int64(latency))
}

// localLatency holds what a node measures of itself. The monitor writes the atomic fields, and owns the others.
type localLatency struct {
	schedulingUs, syncUs, cpuUsageMillicores atomic.Uint32
	appendLatency                            atomic.Int64 // See getSyncLatency.
	proposalInterval                         atomic.Int64 // See computeProposalInterval.
	isSlow                                   atomic.Bool  // See SetSlowNodes.

	scheduling, sync health.Sampler
	sampleTime       time.Time
	cpuTime          time.Duration // At sampleTime.
	cpuUsage         float64
}

// getSyncLatency returns the recent latency of this node's log syncs, or the age of the pending one at the last sample
// if that is higher.
func (h *Host) getSyncLatency() time.Duration { return time.Duration(h.latency.appendLatency.Load()) }

// waitForTick waits for tickInterval, and takes one sample of each local measurement. It returns false if the host has
// stopped. The sample has a random phase, because the ticks can synchronize with the period of a CPU quota.
func (h *Host) waitForTick() bool {
	l, startTime, phase := &h.latency, time.Now(), rand.N(tickInterval)
	if h.config.GetCPUTime != nil {
		l.recordCPUTime(h.config.GetCPUTime(), startTime)
	}
	if retry.Sleep(h.ctx, phase) != nil {
		return false
	}
	now := time.Now()
	l.scheduling.AddSample(now.Sub(startTime)-phase, now)
	if syncLatency, hasSynced := h.log.TakeSyncLatency(); hasSynced {
		l.sync.AddSample(syncLatency, now)
	}
	l.schedulingUs.Store(health.EncodeDuration(l.scheduling.GetLatency(now)))
	l.syncUs.Store(health.EncodeDuration(l.sync.GetLatency(now)))
	l.appendLatency.Store(int64(max(l.sync.GetLatency(now), h.log.GetSyncDelay())))
	return retry.Sleep(h.ctx, tickInterval-time.Since(startTime)) == nil
}

func (l *localLatency) recordCPUTime(cpuTime time.Duration, now time.Time) {
	if !l.sampleTime.IsZero() {
		l.cpuUsage += ((cpuTime-l.cpuTime).Seconds()/now.Sub(l.sampleTime).Seconds() - l.cpuUsage) / cpuUsageTicks
		l.cpuUsageMillicores.Store(uint32(1000 * l.cpuUsage))
	}
	l.sampleTime, l.cpuTime = now, cpuTime
}

// CreateHealthReport returns the measurements of this node, and its round trips to the reachable peers.
func (h *Host) CreateHealthReport() *pb.HealthReport {
	report := &pb.HealthReport{
		SchedulingLatencyUs: h.latency.schedulingUs.Load(), SyncLatencyUs: h.latency.syncUs.Load(),
		CpuUsageMillicores: h.latency.cpuUsageMillicores.Load(), CpuCount: uint32(runtime.GOMAXPROCS(0)),
	}
	for _, p := range h.listPeers() {
		if p.isMonitored() && p.isReachable() {
			p.latency.mutex.Lock()
			health.AddRoundTrip(report, p.nodeID, &p.latency.roundTrip.Sampler, time.Now())
			p.latency.mutex.Unlock()
		}
	}
	return report
}

// SetSlowNodes replaces the set of the nodes that other voters should lead in place of. If it includes this node, its
// leaders yield.
func (h *Host) SetSlowNodes(nodeIDs []kv.NodeID) {
	h.latency.isSlow.Store(slices.Contains(nodeIDs, h.config.NodeID))
	for _, p := range h.listPeers() {
		p.latency.isSlow.Store(slices.Contains(nodeIDs, p.nodeID))
	}
}
