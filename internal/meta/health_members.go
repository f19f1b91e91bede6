package meta

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/health"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Every member probes the same few stores, which thereby act as the observers of the members. A fault of the stores
// delays all members, and so makes none of them slow. Every member keeps verdicts, so that they outlast a term.

const (
	roundTripProbeInterval = 200 * time.Millisecond
	maxProbedStoreCount    = 5
	// probePaddingSize exceeds the usual MTU, so that a member whose links lose large packets reaches no store.
	probePaddingSize = 2048
	// healthQueryTimeout bounds the time for which a member that is down delays an update of the verdicts.
	healthQueryTimeout     = 500 * time.Millisecond
	followerHealthInterval = 3 * healthInterval
	// minSlowTermDuration lets each term serve, even if the verdicts of the members contradict each other.
	minSlowTermDuration = 3 * time.Second
)

// memberHealth is safe for concurrent use.
type memberHealth struct {
	verdictTable                             // On the members.
	slowNodeIDs  atomic.Pointer[[]kv.NodeID] // The slow_node_ids of the latest leader. The slice is immutable.
	clockOffset  atomic.Int64                // See recordClockOffsets.

	mutex      sync.Mutex
	roundTrips map[kv.NodeID]*health.Sampler // To the probed stores.
}

func (h *memberHealth) listSlowNodes() []kv.NodeID {
	if nodeIDs := h.slowNodeIDs.Load(); nodeIDs != nil {
		return *nodeIDs
	}
	return nil
}

// createHealthReport returns the measurements of this member, with its round trips to the stores.
func (m *member) createHealthReport() *pb.HealthReport {
	report, h := m.host.CreateHealthReport(), &m.memberHealth
	report.RoundTrips = nil
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for nodeID, sampler := range h.roundTrips {
		health.AddRoundTrip(report, nodeID, sampler, time.Now())
	}
	return report
}

// runRoundTripProbes measures from the time at which a probe is due, so that a sample includes the wait for a CPU.
func (m *member) runRoundTripProbes(ctx context.Context) {
	request := &pb.KeySpan{StartKey: make([]byte, probePaddingSize)} // A store decodes it as Empty.
	for {
		stores, startTime := m.selectProbedStores(), time.Now()
		m.memberHealth.setProbedStores(stores)
		// Each probe has a random phase. A fixed one would synchronize with a CPU quota, and a common one would make all stores
		// observe the same stalls, so that their majority would be no more reliable than one of them.
		phases := map[kv.NodeID]time.Duration{}
		for nodeID := range stores {
			phases[nodeID] = rand.N(roundTripProbeInterval)
		}
		for _, nodeID := range slices.SortedFunc(maps.Keys(stores), func(a, b kv.NodeID) int { return cmp.Compare(phases[a], phases[b]) }) {
			dueTime := startTime.Add(phases[nodeID])
			if retry.Sleep(ctx, time.Until(dueTime)) != nil {
				return
			}
			m.server.pool.GetPeer(stores[nodeID], transport.LaneRequest).StartCall(transport.MethodProbeStore, request, &pb.ProbeStoreResponse{},
				probeTimeout, func(err error) { m.memberHealth.recordProbe(nodeID, time.Since(dueTime), err) })
		}
		if retry.Sleep(ctx, time.Until(startTime.Add(roundTripProbeInterval))) != nil {
			return
		}
	}
}

// selectProbedStores returns the addresses of a sample of the stores. Every member selects the same.
func (m *member) selectProbedStores() map[kv.NodeID]string {
	records := slices.DeleteFunc(slices.Collect(m.machine.getState().ListStores()), func(record *pb.NodeRecord) bool {
		return record.Phase != pb.NodePhase_NODE_PHASE_ACTIVE
	})
	addresses, storeCount := map[kv.NodeID]string{}, min(len(records), maxProbedStoreCount)
	for index := range storeCount {
		record := records[index*len(records)/storeCount]
		addresses[record.NodeId] = record.Address
	}
	return addresses
}

func (h *memberHealth) setProbedStores(addresses map[kv.NodeID]string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previous := h.roundTrips
	h.roundTrips = make(map[kv.NodeID]*health.Sampler, len(addresses))
	for nodeID := range addresses {
		if h.roundTrips[nodeID] = previous[nodeID]; previous[nodeID] == nil {
			h.roundTrips[nodeID] = &health.Sampler{}
		}
	}
}

// recordProbe counts a failed probe as one that took probeTimeout.
func (h *memberHealth) recordProbe(nodeID kv.NodeID, roundTrip time.Duration, err error) {
	if err != nil {
		roundTrip = probeTimeout
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if sampler := h.roundTrips[nodeID]; sampler != nil {
		sampler.AddSample(roundTrip, time.Now())
	}
}

// runMemberHealth keeps the verdicts on the members current, and makes this member yield while it is a slow leader.
func (m *member) runMemberHealth(ctx context.Context) {
	m.memberHealth.tracker.HasOneLeader = true
	for interval := healthInterval; retry.Sleep(ctx, interval) == nil; {
		m.memberHealth.updateVerdicts(m.collectMemberMeasurements(ctx), m.server.logger)
		interval = followerHealthInterval
		if l := m.leader.Load(); l != nil {
			interval = healthInterval
			l.yieldIfSlow(ctx)
		}
	}
}

// collectMemberMeasurements queries the other members. It also records their clocks and zones, and the leader's slow_node_ids.
func (m *member) collectMemberMeasurements(ctx context.Context) (measurements health.Measurements) {
	ctx, cancel := context.WithTimeout(ctx, healthQueryTimeout)
	defer cancel()
	current, reports := m.machine.getState(), map[kv.NodeID]*pb.HealthReport{}
	var clockOffsets []time.Duration
	records := []*pb.NodeRecord{m.server.newRecord()}
	queryTime := m.server.config.GetWallTime()
	for _, response := range m.server.probeMembers(ctx, m.listPeerAddresses()) {
		if !response.GetIsStarted() || response.ClusterId != current.Genesis.ClusterId {
			continue
		}
		reports[response.Member.GetNodeId()], records = response.HealthReport, append(records, response.Member)
		m.capacities.byNodeID.Store(response.Member.GetNodeId(), response.StateCapacity)
		if response.WallTimeMs != 0 {
			clockOffsets = append(clockOffsets, time.UnixMilli(response.WallTimeMs).Sub(queryTime))
		}
		if response.IsLeader && m.leader.Load() == nil {
			m.memberHealth.slowNodeIDs.Store(new(response.Cluster.GetSlowNodeIds()))
		}
	}
	m.memberHealth.recordClockOffsets(clockOffsets)
	if l := m.leader.Load(); l != nil {
		for _, record := range records {
			l.updateMemberRecord(record)
		}
	}
	reports[m.nodeID] = m.createHealthReport()
	getEndpoint := func(nodeID kv.NodeID) health.Endpoint {
		return health.Endpoint{ID: nodeID, Zone: kv.NormalizeZone(current.GetNode(nodeID).GetZone())}
	}
	for _, nodeID := range slices.Sorted(maps.Keys(reports)) {
		measurements.Nodes = append(measurements.Nodes, health.DecodeNode(nodeID, reports[nodeID]))
		for _, roundTrip := range reports[nodeID].GetRoundTrips() {
			measurements.Links = append(measurements.Links, health.DecodeLink(getEndpoint(roundTrip.NodeId), getEndpoint(nodeID), roundTrip))
		}
	}
	return measurements
}

// isCutOff reports whether a member's probes of most stores fail, while those of another succeed. Even a member in maintenance leads better.
func isCutOff(verdict health.Verdict) bool { return verdict.RecentExcess >= probeTimeout/2 }

// yieldIfSlow transfers the leadership if this member is slow, and a much faster one can lead.
func (l *leader) yieldIfSlow(ctx context.Context) {
	current, verdicts := l.getState(), l.memberHealth.getVerdicts()
	if !verdicts[l.nodeID].IsConclusive() || time.Since(l.startTime) < minSlowTermDuration { // A transfer pauses every timestamp.
		return
	}
	var preferredIDs, otherIDs []kv.NodeID
	for _, nodeID := range directory.ListNodes(current.Membership.Voters) {
		switch verdict, isRunning := verdicts[nodeID]; {
		case !isRunning || nodeID == l.nodeID || !verdict.IsFasterThan(verdicts[l.nodeID]):
		case !verdict.IsAvoided() && !current.IsInMaintenance(nodeID):
			preferredIDs = append(preferredIDs, nodeID)
		case verdict.State != health.StateSlow && !current.IsInMaintenance(nodeID), isCutOff(verdicts[l.nodeID]):
			otherIDs = append(otherIDs, nodeID)
		}
	}
	for _, nodeID := range slices.Concat(preferredIDs, otherIDs) {
		if l.transferOracle(ctx, nodeID) {
			l.server.logger.Warn("transferred the meta leadership, because this member is slow", "successor_id", nodeID)
			return
		}
	}
}
