package meta

import (
	"cmp"
	"slices"
	"sync"

	"github.com/perkv/perkv/internal/health"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/placement"
	"github.com/perkv/perkv/internal/meta/state"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Durations in milliseconds of uptime.
const (
	// A store that has been silent for suspectDelayMs receives no replicas or leaders; after downDelayMs it is down.
	suspectDelayMs = 1500
	downDelayMs    = 3000
	// A store receives no leaders for catchUpDelayMs after it has returned, and for diskFaultDelayMs after its disk
	// was slow or full.
	catchUpDelayMs   = 2000
	diskFaultDelayMs = 10_000
	// A store receives no replicas for stuckVoterDelayMs after the last report of a stuck voter. Each change of a leader
	// interrupts the reports, as does the loss of a store, which is when repairs need them.
	stuckVoterDelayMs = 30_000
	// A process that sends heartbeats for less than stableRunMs has had a short run.
	stableRunMs = 10_000
	// Crashes belong to one series if the runs between them are shorter than maxCrashIntervalMs.
	maxCrashIntervalMs = 600_000
)

// crashLoopRunCount consecutive short runs are a crash loop.
const crashLoopRunCount = 3

// storeActivity is what a leader has heard of one store.
type storeActivity struct {
	reachability
	contactUptimeMs    uint64              // Of the last heartbeat, or of the first registration.
	witnessUptimeMs    uint64              // Of the last answer to a round of the witnesses, or 0.
	leaderUptimeMs     uint64              // From when the store may receive leaders.
	statistics         *pb.StoreStatistics // Nil before the first heartbeat of the term and after a restart.
	healthReport       *pb.HealthReport    // Of the last heartbeat, or nil.
	position           *pb.LogPosition
	directoryTerm      uint64
	stallUptimeMs      uint64 // Of the first heartbeat of the current stall, or 0.
	stuckUntilUptimeMs uint64 // When the last report of a stuck voter on the store expires.
	lagUntilUptimeMs   uint64 // Likewise for a lagging voter.

	restartUptimeMs  uint64 // Of the last registration of an existing id in this term, or 0.
	runUptimeMs      uint64 // Of the first heartbeat after it.
	shortRunCount    int
	shortRunUptimeMs uint64 // When the first of the consecutive short runs began.
	crashes          crashSeries
}

func (a storeActivity) hasLaggingVoter(uptimeMs uint64) bool { return uptimeMs < a.lagUntilUptimeMs }

// crashSeries describes consecutive runs that ended without a graceful stop. Unlike a crash loop, it causes no repair,
// because the store catches up between the crashes.
type crashSeries struct {
	runCount     int
	longestRunMs uint64
}

func (c crashSeries) isRecurring() bool { return c.runCount >= crashLoopRunCount }

// isEndedBy reports whether a process that has run for runMs shows that the store has recovered.
func (c crashSeries) isEndedBy(runMs uint64) bool {
	return runMs >= maxCrashIntervalMs || c.isRecurring() && runMs >= max(stableRunMs, 2*c.longestRunMs)
}

// isStarting reports whether the store has restarted and has sent no heartbeat since.
func (a storeActivity) isStarting() bool { return a.restartUptimeMs != 0 && a.statistics == nil }

func (a storeActivity) isInCrashLoop() bool { return a.shortRunCount >= crashLoopRunCount }

// getRunMs returns the time between the first and the last heartbeat after a restart.
func (a storeActivity) getRunMs() uint64 {
	return a.contactUptimeMs - min(a.runUptimeMs, a.contactUptimeMs)
}

func (a storeActivity) getSilenceMs(uptimeMs uint64) uint64 {
	return uptimeMs - min(a.contactUptimeMs, uptimeMs)
}

// storeTable tracks the stores' liveness. It is safe for concurrent use.
type storeTable struct {
	mutex         sync.Mutex
	startUptimeMs uint64
	activities    map[kv.NodeID]storeActivity
}

// restoreStores starts a term: the stores that the previous leader found down stay down, and the others count as just
// heard.
func (t *storeTable) restoreStores(current state.State) {
	t.startUptimeMs, t.activities = current.UptimeMs, map[kv.NodeID]storeActivity{}
	for _, store := range current.DownStores {
		t.activities[store.NodeId] = storeActivity{contactUptimeMs: store.LastHeartbeatUptimeMs}
	}
}

func (t *storeTable) getActivity(nodeID kv.NodeID) storeActivity {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getActivityLocked(nodeID)
}

func (t *storeTable) getActivityLocked(nodeID kv.NodeID) storeActivity {
	if activity, found := t.activities[nodeID]; found {
		return activity
	}
	return storeActivity{contactUptimeMs: t.startUptimeMs}
}

func (t *storeTable) recordRegistration(nodeID kv.NodeID, isRestart bool, uptimeMs uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.getActivityLocked(nodeID)
	activity := storeActivity{contactUptimeMs: uptimeMs, witnessUptimeMs: previous.witnessUptimeMs, position: previous.position}
	if isRestart {
		// A process that fails while it opens its files registers at every start, so that is no sign of life.
		activity.contactUptimeMs, activity.restartUptimeMs = previous.contactUptimeMs, uptimeMs
		activity.leaderUptimeMs = uptimeMs + catchUpDelayMs
		activity.shortRunCount, activity.shortRunUptimeMs = previous.shortRunCount, previous.shortRunUptimeMs
		if activity.crashes = previous.crashes; previous.runUptimeMs != 0 && !previous.statistics.GetIsStopping() {
			activity.crashes = crashSeries{previous.crashes.runCount + 1, max(previous.crashes.longestRunMs, previous.getRunMs())}
		}
		if previous.runUptimeMs != 0 && previous.contactUptimeMs < previous.runUptimeMs+stableRunMs {
			if activity.shortRunCount++; activity.shortRunCount == 1 {
				activity.shortRunUptimeMs = previous.runUptimeMs
			}
		}
	}
	t.activities[nodeID] = activity
}

func (t *storeTable) recordHeartbeat(request *pb.StoreHeartbeatRequest, uptimeMs uint64) {
	// The copy releases the request's buffer, which the hot keys alias.
	statistics := cmp.Or(request.Statistics.CloneVT(), &pb.StoreStatistics{})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	activity := t.getActivityLocked(request.NodeId)
	if statistics.IsDiskSlow || statistics.IsDiskFull {
		activity.leaderUptimeMs = uptimeMs + diskFaultDelayMs
	} else if activity.getSilenceMs(uptimeMs) >= downDelayMs {
		activity.leaderUptimeMs = max(activity.leaderUptimeMs, uptimeMs+catchUpDelayMs)
	}
	if activity.isStarting() {
		activity.runUptimeMs = uptimeMs
	} else if uptimeMs >= activity.runUptimeMs+stableRunMs {
		activity.shortRunCount = 0
	}
	if activity.getSilenceMs(uptimeMs) >= suspectDelayMs {
		activity.probeFailureCount, activity.brokenLinks = 0, nil // The silence explains them.
	}
	activity.contactUptimeMs, activity.statistics, activity.directoryTerm = uptimeMs, statistics, request.DirectoryTerm
	activity.healthReport = request.HealthReport
	if activity.crashes.isEndedBy(activity.getRunMs()) {
		activity.crashes = crashSeries{}
	}
	if activity.stallUptimeMs = cmp.Or(activity.stallUptimeMs, uptimeMs); !statistics.IsStalled {
		activity.stallUptimeMs = 0
	}
	t.updateLinksLocked(&activity, uptimeMs)
	t.activities[request.NodeId] = activity
	expiryUptimeMs := uptimeMs + 3*uint64(request.ServingIntervalMs)
	for _, peerID := range request.StuckPeerIds {
		peer := t.getActivityLocked(peerID)
		peer.stuckUntilUptimeMs = max(peer.stuckUntilUptimeMs, expiryUptimeMs)
		t.activities[peerID] = peer
	}
	for _, peerID := range request.LaggingPeerIds {
		peer := t.getActivityLocked(peerID)
		peer.lagUntilUptimeMs = max(peer.lagUntilUptimeMs, expiryUptimeMs)
		t.activities[peerID] = peer
	}
	t.recordPositionLocked(request.NodeId, request.Position)
	for _, position := range request.PeerPositions {
		t.recordPositionLocked(position.NodeId, position)
	}
}

func (t *storeTable) recordWitnessAnswer(nodeID kv.NodeID, uptimeMs uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	activity := t.getActivityLocked(nodeID)
	activity.witnessUptimeMs = uptimeMs
	t.activities[nodeID] = activity
}

func (t *storeTable) recordPositionLocked(nodeID kv.NodeID, position *pb.LogPosition) {
	if activity := t.getActivityLocked(nodeID); state.IsPositionAhead(position, activity.position) {
		activity.position = &pb.LogPosition{
			NodeId: nodeID, Incarnation: position.Incarnation, Nonce: position.Nonce, Sequence: position.Sequence,
		}
		t.activities[nodeID] = activity
	}
}

// listChanges returns the positions that are ahead of current, and the stores that are down.
func (t *storeTable) listChanges(
	current state.State,
	uptimeMs uint64,
) (positions []*pb.LogPosition, down []*pb.DownStore) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for record := range current.ListStores() {
		activity := t.getActivityLocked(record.NodeId)
		if state.IsPositionAhead(activity.position, current.GetPosition(record.NodeId)) {
			positions = append(positions, activity.position)
		}
		if activity.getSilenceMs(uptimeMs) >= downDelayMs {
			down = append(down, &pb.DownStore{NodeId: record.NodeId, LastHeartbeatUptimeMs: activity.contactUptimeMs})
		}
	}
	return positions, down
}

// storeView combines a store's record and activity at one time.
type storeView struct {
	placement.Store
	storeActivity
	record        *pb.NodeRecord
	verdict       health.Verdict
	isolationMs   uint64 // For how long no peer has been able to reach the store. See addReachability.
	isCutOff      bool   // See isCutOffFromMeta.
	isRunning     bool   // The store is up, unreachable or waiting, so its disk is not lost.
	hasStuckVoter bool
	isLagging     bool
}

// listStores returns the stores that are not removed, by id.
func (l *leader) listStores(current state.State) []storeView {
	uptimeMs := l.clock.readUptimeMs()
	var views []storeView
	hasPredecessor := map[string]bool{} // By address: a replaced store with a lower id may return.
	for record := range current.ListStores() {
		store := placement.Store{NodeID: record.NodeId, Zone: kv.NormalizeZone(record.Zone), IsReplaced: state.IsRetired(record)}
		store.IsInMaintenance = current.IsInMaintenance(record.NodeId)
		if !store.IsReplaced {
			store.IsProvisional = hasPredecessor[record.Address]
		} else if !slices.Contains(current.LostNodeIds, record.NodeId) {
			hasPredecessor[record.Address] = true
		}
		views = append(views, storeView{Store: store, storeActivity: l.stores.getActivity(record.NodeId), record: record})
	}
	addReachability(views, uptimeMs)
	verdicts := l.storeVerdicts.getVerdicts()
	for index := range views {
		views[index].verdict = verdicts[views[index].NodeID]
		views[index].setPlacement(uptimeMs, current.GetSettings().StoreRepairDelayMs)
	}
	return views
}

// setPlacement derives what the planner may do with the store.
func (v *storeView) setPlacement(uptimeMs, repairDelayMs uint64) {
	silenceMs, statistics := v.getSilenceMs(uptimeMs), v.statistics
	if silenceMs >= downDelayMs { // The store is down, whatever was known of its connections.
		v.isolationMs, v.probeFailureCount = 0, 0
	}
	faultMs := max(silenceMs, v.isolationMs)
	v.IsUp = faultMs < downDelayMs && !state.IsRetired(v.record)
	v.isCutOff = v.isCutOffFromMeta(uptimeMs) && !v.IsReplaced
	v.isRunning = (silenceMs < downDelayMs || v.isWaiting(uptimeMs)) && !v.IsReplaced
	if v.isInCrashLoop() {
		faultMs = max(faultMs, uptimeMs-min(uptimeMs, v.shortRunUptimeMs))
	}
	if v.hasStuckVoter = uptimeMs < v.stuckUntilUptimeMs; v.stallUptimeMs != 0 {
		faultMs = max(faultMs, uptimeMs-min(uptimeMs, v.stallUptimeMs))
	}
	v.isLagging = v.hasLaggingVoter(uptimeMs)
	v.IsFaulty = v.isInCrashLoop() || statistics.GetIsStalled() || v.hasStuckVoter
	v.IsSpaceKnown, v.UsedBytes = statistics.GetReservedBytes() > 0, statistics.GetUsedBytes()
	v.SpareBytes = int64(statistics.GetAvailableBytes()) - int64(statistics.GetReservedBytes())
	v.IsLeaving = v.record.Phase != pb.NodePhase_NODE_PHASE_ACTIVE || faultMs >= max(downDelayMs, repairDelayMs) && !v.IsInMaintenance
	isImpaired := statistics.GetIsDiskSlow() || statistics.GetIsDiskFull() || statistics.GetIsStopping() || v.IsInMaintenance
	v.EvictsLeaders, v.LeaderReduction = v.IsLeaving || isImpaired || v.verdict.IsAvoided(), v.verdict.LeaderReduction
	isReachable := v.hasAnsweredProbe || v.isFailingProbes() && statistics.GetReachablePeerCount() > 0
	v.AcceptsRepairs = v.IsUp && statistics != nil && faultMs < suspectDelayMs && isReachable && !isImpaired
	v.AcceptsReplicas = v.AcceptsRepairs && v.hasAnsweredProbe && !v.IsLeaving && !v.IsFaulty
	v.AcceptsLeaders = v.AcceptsReplicas && uptimeMs >= v.leaderUptimeMs && !v.verdict.IsAvoided()
	if v.stuckUntilUptimeMs != 0 && uptimeMs < v.stuckUntilUptimeMs+stuckVoterDelayMs {
		v.AcceptsReplicas = false
	}
}
