package meta

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/health"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
)

// healthInterval is the time between two updates of a leader's verdicts.
const healthInterval = 250 * time.Millisecond

// verdictTable holds the latest verdicts on the nodes of one role. One goroutine updates it, and any may read it.
type verdictTable struct {
	tracker  health.Tracker
	verdicts atomic.Pointer[map[kv.NodeID]health.Verdict] // The map is immutable.
}

func (t *verdictTable) getVerdicts() map[kv.NodeID]health.Verdict {
	if verdicts := t.verdicts.Load(); verdicts != nil {
		return *verdicts
	}
	return nil
}

// updateVerdicts records measurements, and logs each change of a state.
func (t *verdictTable) updateVerdicts(measurements health.Measurements, logger *slog.Logger) {
	previous, verdicts := t.getVerdicts(), t.tracker.UpdateVerdicts(measurements, time.Now())
	t.verdicts.Store(&verdicts)
	for nodeID, verdict := range verdicts {
		if verdict.State != previous[nodeID].State {
			logger.Warn("node health changed", "peer_id", nodeID, "health", verdict.State.String(), "cause", verdict.Cause,
				"excess_latency", verdict.Excess)
		}
	}
}

// listVerdicts returns the verdicts on the stores and the members.
func (l *leader) listVerdicts() map[kv.NodeID]health.Verdict {
	verdicts := map[kv.NodeID]health.Verdict{}
	maps.Copy(verdicts, l.storeVerdicts.getVerdicts())
	maps.Copy(verdicts, l.memberHealth.getVerdicts())
	return verdicts
}

// runStoreHealth keeps the verdicts on the stores current, and publishes the nodes to avoid. It starts from those that
// the previous leader has published.
func (l *leader) runStoreHealth(ctx context.Context) {
	for {
		l.storeVerdicts.updateVerdicts(l.collectStoreMeasurements(), l.server.logger)
		var slowNodeIDs []kv.NodeID
		for nodeID, verdict := range l.listVerdicts() {
			if verdict.IsAvoided() {
				slowNodeIDs = append(slowNodeIDs, nodeID)
			}
		}
		slices.Sort(slowNodeIDs)
		l.memberHealth.slowNodeIDs.Store(&slowNodeIDs)
		if retry.Sleep(ctx, healthInterval) != nil {
			return
		}
	}
}

// collectStoreMeasurements returns the reports of the stores that are up.
func (l *leader) collectStoreMeasurements() (measurements health.Measurements) {
	views := slices.DeleteFunc(l.listStores(l.getState()), func(view storeView) bool { return !view.IsUp })
	endpoints, slowNodeIDs := map[kv.NodeID]health.Endpoint{}, l.memberHealth.listSlowNodes()
	forwardedRates := map[string]float64{}
	for _, view := range views {
		endpoints[view.NodeID] = health.Endpoint{ID: view.NodeID, Zone: view.Zone}
		for _, forwarded := range view.healthReport.GetClientTraffic().GetForwarded() {
			forwardedRates[forwarded.Address] += float64(forwarded.Rate)
		}
	}
	for _, view := range views {
		node := health.DecodeNode(view.NodeID, view.healthReport)
		node.WasAvoided, node.ForwardedRate = slices.Contains(slowNodeIDs, view.NodeID), forwardedRates[view.record.Address]
		measurements.Nodes = append(measurements.Nodes, node)
		for _, roundTrip := range view.healthReport.GetRoundTrips() {
			if subject, isUp := endpoints[roundTrip.NodeId]; isUp {
				measurements.Links = append(measurements.Links, health.DecodeLink(endpoints[view.NodeID], subject, roundTrip))
			}
		}
	}
	return measurements
}
