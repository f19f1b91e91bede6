package store

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/health"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/syncutil"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	heartbeatInterval    = 250 * time.Millisecond
	minHeartbeatInterval = 5 * time.Millisecond
	// leaderlessDelay is how long a replica has no leader before the store asks meta whether it was removed.
	leaderlessDelay = 3 * time.Second
	// servingInterval is the least time between two lists of the ranges that can commit.
	servingInterval = time.Second
	// disconnectionDelay without an answer from meta, or without any peer, fails the health check. It exceeds a failover.
	disconnectionDelay = 5 * time.Second
	// maxReportedKeySize bounds the range bounds in one heartbeat, which must fit in a message.
	maxReportedKeySize = 2 << 20
)

// reporter collects what the next heartbeat tells meta.
type reporter struct {
	wake            chan struct{}
	unansweredSince atomic.Pointer[time.Time] // When the first heartbeat without an answer was sent, or nil.
	isolatedSince   atomic.Pointer[time.Time] // Since when the store has replicas but neither leads nor reaches a peer, or nil.

	mutex   sync.Mutex
	changed map[*replica]struct{}

	settledSpans spanReport // For a read safe point.
	vacatedSpans spanReport // For the id of removalCheck.
	removalCheck atomic.Pointer[pb.RemovalCheck]
	// runningChanges maps each running ChangeReplicasRequest to its AddNodeId.
	runningChanges sync.Map

	servingSample     atomic.Pointer[multiraft.ServingSample] // Nil once a heartbeat has taken it.
	isLagging         atomic.Bool                             // From the last response.
	reachabilityFault atomic.Pointer[string]                  // From the last response, or nil before the first.

	// Owned by sendHeartbeats.
	directoryTerm  uint64 // The term of the directory for which every led range is marked or reported.
	reportedTerm   uint64 // The term of the directory for which every led range is reported.
	traffic        trafficMeter
	rejectionCount int64 // Of the Shedder, at the last heartbeat.
	// The results of the last scanReplicas.
	scanTime    time.Time
	leaderCount uint32
	lockCount   uint64
}

func (r *reporter) requestHeartbeat() {
	syncutil.SendSignal(r.wake)
}

func (r *reporter) getMetaSilence() time.Duration {
	if sendTime := r.unansweredSince.Load(); sendTime != nil {
		return time.Since(*sendTime)
	}
	return 0
}

// markMeasured includes changed in the next periodic heartbeat.
func (r *reporter) markMeasured(changed ...*replica) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.changed == nil {
		r.changed = make(map[*replica]struct{})
	}
	for _, replica := range changed {
		r.changed[replica] = struct{}{}
	}
}

// markChanged reports a new leader or descriptor at once.
func (r *reporter) markChanged(changed *replica) {
	r.markMeasured(changed)
	r.requestHeartbeat()
}

// takeSpans moves one page of each spanReport into request.
func (r *reporter) takeSpans(request *pb.StoreHeartbeatRequest) {
	var hasMoreSettled, hasMoreVacated bool
	request.SettledTs, request.SettledSpans, hasMoreSettled = r.settledSpans.takePage()
	request.RemovalCheckId, request.VacatedSpans, hasMoreVacated = r.vacatedSpans.takePage()
	if hasMoreSettled || hasMoreVacated {
		r.requestHeartbeat()
	}
}

// takeReports moves pending reports into request, and returns their replicas.
func (r *reporter) takeReports(request *pb.StoreHeartbeatRequest) (reported []*replica) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	request.DirectoryTerm = r.directoryTerm
	keySize := 0
	for changed := range r.changed {
		if keySize > maxReportedKeySize {
			request.DirectoryTerm = r.reportedTerm
			r.requestHeartbeat()
			break
		}
		delete(r.changed, changed)
		if view := changed.view.Load(); view.leadership.IsServing {
			reported = append(reported, changed)
			keySize += view.descriptor.SizeVT()
			request.Ranges = append(request.Ranges, &pb.RangeReport{
				Range: view.descriptor, Term: view.leadership.Term, SizeBytes: view.sizeBytes.Load(), Load: view.load.getRate(),
				DiskSizeBytes: view.diskSizeBytes.Load(), HighestCommitTs: view.columns.GetHighestCommitTS(), TermStartIndex: view.termStartIndex,
			})
		}
	}
	return reported
}

func (s *store) sendHeartbeats() {
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	var pacer heartbeatPacer
	for {
		sendTime := time.Now()
		if err := s.sendHeartbeat(); err != nil {
			s.stop(err)
		}
		if retry.Sleep(s.ctx, pacer.selectPause(time.Since(sendTime), s.meta.GetCluster().StoreCount)) != nil {
			return
		}
		select {
		case <-ticker.C:
		case <-s.reporter.wake:
		case <-s.ctx.Done():
			return
		}
	}
}

// sendHeartbeat returns an error only if the store must stop.
func (s *store) sendHeartbeat() error {
	request := &pb.StoreHeartbeatRequest{
		NodeId: s.nodeID, Address: s.config.AdvertiseAddress, Position: s.host.GetPosition(),
		FormerNodeIds: s.directory.GetIdentity().FormerNodeIDs,
		MetaPositions: s.metaPositions.listPositions(), PeerPositions: s.host.ListPeerPositions(),
		HeardPeerIds: s.host.ListHeardPeers(), HighestIssuedTs: s.meta.GetHighestTimestamp(),
		HealthReport: s.host.CreateHealthReport(), EventReport: s.pool.Events.TakeReport(),
	}
	request.HealthReport.ClientTraffic = s.reporter.traffic.measureTraffic(s.listener)
	request.HealthReport.OverloadLevel = uint32(s.measureOverload())
	s.describeStore(request)
	reported := s.reporter.takeReports(request)
	s.reporter.takeSpans(request)
	response := new(pb.StoreHeartbeatResponse)
	s.reporter.unansweredSince.CompareAndSwap(nil, new(time.Now()))
	err := s.meta.Call(s.getCallContext(), transport.MethodStoreHeartbeat, request, response)
	if kv.HasCode(err, pb.Code_CODE_NODE_REMOVED) || kv.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) {
		return fmt.Errorf("meta refused node_id=%d: %w", s.nodeID, err)
	}
	if err != nil {
		s.reporter.markMeasured(reported...)
		s.pool.Events.RestoreReport(request.EventReport)
		return nil
	}
	s.reporter.isLagging.Store(response.IsLagging) // Before the silence ends, so that no health check passes in between.
	s.reporter.unansweredSince.Store(nil)
	s.reporter.reportedTerm = request.DirectoryTerm
	return s.applyHeartbeatResponse(response)
}

// measureOverload covers the time since its previous call.
func (s *store) measureOverload() health.OverloadLevel {
	previousCount := s.reporter.rejectionCount
	switch s.reporter.rejectionCount = s.shedder.GetRejectionCount(); {
	case s.reporter.rejectionCount > previousCount:
		return health.OverloadRejecting
	case s.load.IsCongested():
		return health.OverloadCongested
	}
	return health.OverloadNone
}

// describeStore sets the statistics, and the serving and leaderless ranges of request.
func (s *store) describeStore(request *pb.StoreHeartbeatRequest) {
	statistics := s.statistics.summary.Load().CloneVT()
	statistics.UsedBytes, statistics.AvailableBytes = s.engine.GetDiskSize(), s.availableBytes.Load()
	statistics.IsDiskFull, statistics.IsDiskSlow = s.isDiskFull.Load(), s.host.IsDiskSlow()
	statistics.IsStopping, statistics.CpuCount = s.isStopping.Load(), uint32(runtime.GOMAXPROCS(0))
	statistics.Version, statistics.CertificateFault = s.config.DescribeVersion(s.directory), s.config.DescribeCertificateFault()
	statistics.ReservedBytes = s.budget.lowThreshold.Load()
	statistics.IsStalled = s.host.IsStalled() || s.host.HasStalledSnapshot()
	statistics.IsCatchingUp = !s.host.HasCaughtUp() || s.checkQuarantine() != nil
	statistics.UnreachablePeerIds, statistics.ReachablePeerCount = s.host.ListUnreachablePeers()
	request.ServingIntervalMs = uint32(max(servingInterval, s.getScanInterval()).Milliseconds())
	if sample := s.reporter.servingSample.Swap(nil); sample != nil {
		request.ServingRangeIds, request.StuckPeerIds, request.LaggingPeerIds = sample.GroupIDs, sample.StuckNodeIDs, sample.LaggingNodeIDs
	}
	if time.Since(s.reporter.scanTime) >= s.getScanInterval() {
		request.LeaderlessRanges = s.scanReplicas()
	}
	statistics.ReplicaCount = uint32(len(s.replicas.listReplicas()))
	statistics.LeaderCount, statistics.LockCount = s.reporter.leaderCount, s.reporter.lockCount
	request.Statistics = statistics
	if statistics.ReplicaCount > 0 && statistics.LeaderCount == 0 && statistics.ReachablePeerCount == 0 &&
		len(statistics.UnreachablePeerIds) > 0 {
		s.reporter.isolatedSince.CompareAndSwap(nil, new(time.Now()))
	} else {
		s.reporter.isolatedSince.Store(nil)
	}
}

// checkConnections returns an error if the store has long been without meta or without any peer.
func (r *reporter) checkConnections() error {
	if silence := r.getMetaSilence(); silence >= disconnectionDelay {
		return fmt.Errorf("meta has not answered for %s: check the meta members and the network, and keep the store "+
			"running, because it cannot start without meta", silence.Round(time.Second))
	}
	if fault := r.reachabilityFault.Load(); fault != nil && *fault != "" {
		return errors.New(*fault)
	}
	if since := r.isolatedSince.Load(); since != nil && time.Since(*since) >= disconnectionDelay {
		return errors.New("the store reaches none of its peers, so it serves no range: check the other stores and the network")
	}
	return nil
}

// collectServingRanges runs apart from the heartbeats, which a blocked event loop must not stop.
func (s *store) collectServingRanges() {
	if sample, err := s.host.ListServingGroups(); err == nil {
		s.reporter.servingSample.Store(&sample)
	}
}

// scanReplicas updates the reporter's counts, and returns some of the ranges that have long had no leader.
func (s *store) scanReplicas() (leaderless []*pb.RangeDescriptor) {
	const maxLeaderlessCount = 128
	r := &s.reporter
	r.scanTime, r.leaderCount, r.lockCount = time.Now(), 0, 0
	leaderlessSince := r.scanTime.Add(-leaderlessDelay)
	for view := range s.replicas.listViews() {
		if view.leadership.IsServing {
			r.leaderCount++
			r.lockCount += uint64(view.columns.GetLockCount())
		} else if view.leadership.LeaderNodeID == 0 && view.leadershipChange.Before(leaderlessSince) &&
			len(leaderless) < maxLeaderlessCount {
			leaderless = append(leaderless, view.descriptor)
		}
	}
	return leaderless
}

func (s *store) applyHeartbeatResponse(response *pb.StoreHeartbeatResponse) (err error) {
	s.outcomeSafePoints.applyHeartbeatResponse(response)
	// Reads must be refused before their versions can be collected.
	s.readSafePoint.Store(max(s.readSafePoint.Load(), response.ReadSafePoint))
	s.gcSafePoint.Store(max(s.gcSafePoint.Load(), response.GcSafePoint))
	if response.DirectoryTerm != s.reporter.directoryTerm {
		s.reporter.directoryTerm = response.DirectoryTerm
		s.reporter.markMeasured(s.replicas.listReplicas()...)
		s.reporter.requestHeartbeat()
	}
	s.metaPositions.mergePositions(response.MetaPositions, nil)
	s.applySettings(response.Cluster.GetSettings())
	s.host.SetDownPeers(response.DownNodeIds)
	s.host.SetSlowNodes(response.Cluster.GetSlowNodeIds())
	s.reporter.removalCheck.Store(response.RemovalCheck)
	s.reporter.reachabilityFault.Store(new(response.ReachabilityFault))
	s.host.SetWatchedPeers(response.WatchedPeerIds)
	s.excluded.isRecoveryFinished.Store(!response.IsRecoveryUnfinished)
	for _, descriptor := range response.NewerRanges {
		if view := s.replicas.findSameRange(descriptor); view != nil {
			view.group.RemoveIfExcluded(descriptor.Membership)
		}
	}
	err = errors.Join(s.recordClusterVersion(response), s.epochs.adoptEpochs(response.Epochs))
	for _, nodeID := range response.ReleasedNodeIds {
		err = errors.Join(err, s.directory.DeleteFormerNode(nodeID))
	}
	if response.FirstRange != nil && kv.FindReplica(response.FirstRange.Membership, s.nodeID) != 0 {
		err = errors.Join(err, s.createFirstRange(response.FirstRange))
	}
	return err
}
