package meta

import (
	"cmp"
	"slices"
	"sync"
	"time"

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
)

// storeActivity is what a leader has heard of one store.
type storeActivity struct {
	contactUptimeMs uint64
	leaderUptimeMs  uint64              // From when the store may receive leaders.
	statistics      *pb.StoreStatistics // Nil before the first heartbeat of the term and after a restart.
	position        *pb.LogPosition
	directoryTerm   uint64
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
	activity := storeActivity{contactUptimeMs: uptimeMs, position: t.activities[nodeID].position}
	if isRestart {
		activity.leaderUptimeMs = uptimeMs + catchUpDelayMs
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
	activity.contactUptimeMs, activity.statistics, activity.directoryTerm = uptimeMs, statistics, request.DirectoryTerm
	t.activities[request.NodeId] = activity
	t.recordPositionLocked(request.NodeId, request.Position)
	for _, position := range request.PeerPositions {
		t.recordPositionLocked(position.NodeId, position)
	}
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
	record *pb.NodeRecord
}

// listStores returns the stores that are not removed, by id.
func (l *leader) listStores(current state.State) []storeView {
	uptimeMs := l.clock.readUptimeMs()
	var views []storeView
	hasPredecessor := map[string]bool{} // By address: a replaced store with a lower id may return.
	for record := range current.ListStores() {
		activity := l.stores.getActivity(record.NodeId)
		silenceMs, statistics := activity.getSilenceMs(uptimeMs), activity.statistics
		store := placement.Store{NodeID: record.NodeId, Zone: record.Zone}
		store.ReplicationLatency = time.Duration(statistics.GetReplicationLatencyUs()) * time.Microsecond
		store.IsUp = silenceMs < downDelayMs && !state.IsRetired(record)
		store.IsLeaving = record.Phase != pb.NodePhase_NODE_PHASE_ACTIVE ||
			silenceMs >= max(downDelayMs, current.GetSettings().StoreRepairDelayMs)
		store.EvictsLeaders = store.IsLeaving || statistics.GetIsDiskSlow() || statistics.GetIsDiskFull() ||
			statistics.GetIsStopping()
		isHealthy := statistics != nil && silenceMs < suspectDelayMs && !store.EvictsLeaders
		store.AcceptsReplicas, store.AcceptsLeaders = isHealthy, isHealthy && uptimeMs >= activity.leaderUptimeMs
		if !state.IsRetired(record) {
			store.IsProvisional = hasPredecessor[record.Address]
		} else if !slices.Contains(current.LostNodeIds, record.NodeId) {
			hasPredecessor[record.Address] = true
		}
		views = append(views, storeView{store, activity, record})
	}
	return views
}
