package meta

import (
	"time"

	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/health"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// clusterObserver derives events from what a leader knows of the nodes and the ranges.
type clusterObserver struct {
	lastUptimeMs uint64 // Of the previous observation.
}

// observeCluster returns the current faults and the new restarts, and the statistics of the stores that are up.
func (o *clusterObserver) observeCluster(l *leader, now time.Time) (events []*pb.Event, statistics []*pb.StoreStatistics) {
	current, uptimeMs := l.getState(), l.clock.readUptimeMs()
	addState := func(kind string, nodeID kv.NodeID, cause string, durationMs uint64) {
		node := event.Node{ID: nodeID, Address: current.GetNode(nodeID).GetAddress()}
		events = append(events, event.NewState(kind, node, cause, now, time.Duration(durationMs)*time.Millisecond))
	}
	stores := l.listStores(current)
	for _, store := range stores {
		switch {
		case store.IsReplaced:
		case store.IsUp && store.statistics != nil:
			statistics = append(statistics, store.statistics)
		case store.isolationMs >= downDelayMs:
			addState(event.KindOutage, store.NodeID, "unreachable", store.isolationMs)
		case !store.IsUp:
			addState(event.KindOutage, store.NodeID, "down", store.getSilenceMs(uptimeMs))
		}
		if store.restartUptimeMs > o.lastUptimeMs && store.restartUptimeMs <= uptimeMs {
			events = append(events, event.NewEvent(event.KindRestart, event.Node{ID: store.NodeID, Address: store.record.Address}, "", now, 0))
		}
	}
	o.lastUptimeMs = uptimeMs
	for _, nodeID := range l.listLaggingMembers() {
		addState(event.KindOutage, nodeID, "", 0)
	}
	for nodeID, verdict := range l.listVerdicts() {
		if verdict.State == health.StateSlow {
			addState(event.KindSlowNode, nodeID, string(verdict.Cause), 0)
		}
	}
	// A new leader's directory is incomplete until the stores have reported.
	if current.IsFirstRangeReported && now.Sub(l.startTime) >= downDelayMs*time.Millisecond &&
		l.getRangeHealth(current, stores).UnavailableCount > 0 {
		addState(event.KindUnavailable, 0, "", 0)
	}
	return events, statistics
}
