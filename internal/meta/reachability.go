package meta

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A store's heartbeats prove only that it can dial meta. The leader therefore also dials each store, and the stores
// report the peers with which they exchange no frames.
const (
	storeProbeInterval = time.Second
	// maxProbeFailureCount consecutive failures are a fault. A store that has died is suspect before that.
	maxProbeFailureCount = 3
	referencePeerCount   = 3 // See selectReferencePeers.
)

// reachability is the part of a storeActivity that describes connections to the store.
type reachability struct {
	hasAnsweredProbe     bool // The last one.
	probeFailureCount    int
	probeFailureUptimeMs uint64 // Of the first of those failures.
	peerContactUptimeMs  uint64 // Of the last heartbeat with a reachable peer.
	// sightingUptimeMs is when a peer last reported frames from the store, or the store answered a probe while silent.
	sightingUptimeMs uint64
	// brokenLinks maps each running store that this one cannot reach to the uptime of the first report. It is immutable.
	brokenLinks map[kv.NodeID]uint64
}

func (r reachability) isFailingProbes() bool { return r.probeFailureCount >= maxProbeFailureCount }

// probeStore reports whether the store of record answers at its registered address.
func (l *leader) probeStore(ctx context.Context, record *pb.NodeRecord) bool {
	return probePeer(ctx, l.server.pool.GetPeer(record.Address, transport.LaneBulk), record)
}

// listSilentStores probes those of stores that count as up, and returns the ones that do not answer.
func (l *leader) listSilentStores(ctx context.Context, stores []storeView) []*pb.NodeRecord {
	records := make([]*pb.NodeRecord, len(stores))
	var probes sync.WaitGroup
	for index, store := range stores {
		probes.Go(func() {
			if store.IsUp && !l.probeStore(ctx, store.record) {
				records[index] = store.record
			}
		})
	}
	probes.Wait()
	return slices.DeleteFunc(records, func(record *pb.NodeRecord) bool { return record == nil })
}

func probePeer(ctx context.Context, peer *transport.Peer, record *pb.NodeRecord) bool {
	return findStoreProcess(ctx, peer, record) != nil
}

// findStoreProcess returns nil unless a process with the address and the registration token of record answers at peer.
func findStoreProcess(ctx context.Context, peer *transport.Peer, record *pb.NodeRecord) *pb.ProbeStoreResponse {
	holder := &pb.ProbeStoreResponse{}
	if peer.Call(ctx, transport.MethodProbeStore, &pb.Empty{}, holder, probeTimeout) != nil ||
		holder.RegistrationToken != record.RegistrationToken || holder.Address != record.Address {
		return nil
	}
	return holder
}

// runStoreProbes probes each store periodically, and a store that has just registered at once.
// It also updates reachabilityFaults and referencePeers.
func (l *leader) runStoreProbes(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	type probeStart struct {
		record *pb.NodeRecord // Every registration replaces it.
		time   time.Time
	}
	starts, silentStarts := map[kv.NodeID]probeStart{}, map[kv.NodeID]time.Time{}
	for {
		uptimeMs, faults := l.clock.readUptimeMs(), map[kv.NodeID]string{}
		views := l.listStores(l.getState())
		l.referencePeers.Store(new(selectReferencePeers(views)))
		for _, view := range views {
			if fault := view.describeReachability(); fault != "" {
				faults[view.NodeID] = fault
			}
			record, last := view.record, starts[view.NodeID]
			if state.IsRetired(record) || last.record == record && time.Since(last.time) < storeProbeInterval {
				continue
			}
			if view.getSilenceMs(uptimeMs) >= suspectDelayMs {
				if time.Since(silentStarts[record.NodeId]) >= storeProbeInterval {
					silentStarts[record.NodeId] = time.Now()
					probes.Go(func() { l.probeSilentStore(ctx, record) })
				}
				continue
			}
			starts[record.NodeId] = probeStart{record, time.Now()}
			probes.Go(func() {
				peer := l.server.pool.GetPeer(record.Address, transport.LaneBulk)
				hasAnswered := l.probeStore(ctx, record) && !peer.IsProxied()
				l.stores.recordProbe(record.NodeId, hasAnswered, l.clock.readUptimeMs())
			})
		}
		l.reachabilityFaults.Store(&faults)
		if retry.Sleep(ctx, probeInterval) != nil {
			return
		}
	}
}

// probeSilentStore has a lane of its own, because a failed connection refuses calls until its next dial.
func (l *leader) probeSilentStore(ctx context.Context, record *pb.NodeRecord) {
	if probePeer(ctx, l.server.pool.GetPeer(record.Address, transport.LaneRequest), record) {
		l.stores.recordSightings([]kv.NodeID{record.NodeId}, l.clock.readUptimeMs())
	}
}

func (t *storeTable) recordSightings(nodeIDs []kv.NodeID, uptimeMs uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, nodeID := range nodeIDs {
		activity := t.getActivityLocked(nodeID)
		activity.sightingUptimeMs = uptimeMs
		t.activities[nodeID] = activity
	}
}

// isWaiting reports whether the store sends no heartbeats although it runs. The peers of a store that has stopped
// report its frames for less than suspectDelayMs.
func (a storeActivity) isWaiting(uptimeMs uint64) bool {
	return a.getSilenceMs(uptimeMs) >= downDelayMs &&
		a.sightingUptimeMs >= a.contactUptimeMs+suspectDelayMs && uptimeMs < a.sightingUptimeMs+downDelayMs
}

// isCutOffFromMeta is isWaiting for a store that is not known to be starting.
func (a storeActivity) isCutOffFromMeta(uptimeMs uint64) bool {
	return a.isWaiting(uptimeMs) && !a.isStarting()
}

// selectReferencePeers returns the stores that each empty store with a failed connection must monitor. It has no peers
// of its own, so one broken link would otherwise make it isolated.
func selectReferencePeers(views []storeView) map[kv.NodeID][]kv.NodeID {
	var peerIDs []kv.NodeID
	for _, view := range views {
		if len(peerIDs) < referencePeerCount && view.AcceptsRepairs && view.statistics.GetReplicaCount() > 0 {
			peerIDs = append(peerIDs, view.NodeID)
		}
	}
	selected := map[kv.NodeID][]kv.NodeID{}
	for _, view := range views {
		if view.statistics.GetReplicaCount() == 0 && (view.isFailingProbes() || len(view.UnreachablePeers) > 0) {
			selected[view.NodeID] = peerIDs
		}
	}
	return selected
}

func (t *storeTable) recordProbe(nodeID kv.NodeID, hasAnswered bool, uptimeMs uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	activity := t.getActivityLocked(nodeID)
	if activity.hasAnsweredProbe = hasAnswered; hasAnswered {
		activity.probeFailureCount = 0
	} else if activity.probeFailureCount++; activity.probeFailureCount == 1 {
		activity.probeFailureUptimeMs = uptimeMs
	}
	t.activities[nodeID] = activity
}

// updateLinksLocked sets the links of activity from its statistics. A peer that sends no heartbeats has no broken link.
func (t *storeTable) updateLinksLocked(activity *storeActivity, uptimeMs uint64) {
	if activity.statistics.ReachablePeerCount > 0 {
		activity.peerContactUptimeMs = uptimeMs
	}
	previous := activity.brokenLinks
	activity.brokenLinks = map[kv.NodeID]uint64{}
	for _, peerID := range activity.statistics.UnreachablePeerIds {
		if peer := t.getActivityLocked(peerID); peer.getSilenceMs(uptimeMs) >= suspectDelayMs || peer.isStarting() {
			continue
		}
		if sinceUptimeMs, isKnown := previous[peerID]; isKnown {
			activity.brokenLinks[peerID] = sinceUptimeMs
		} else {
			activity.brokenLinks[peerID] = uptimeMs
		}
	}
}

// addReachability sets UnreachablePeers and isolationMs of views, which are ordered by id.
//
// A store is isolated if it leads nothing and reaches no peer, and either a store that does reach a peer cannot reach it,
// or it is empty and fails the probes. Of two stores that have no other running peer, neither is isolated.
func addReachability(views []storeView, uptimeMs uint64) {
	recordEvidence := func(view *storeView, sinceUptimeMs uint64) {
		if view.statistics != nil && view.statistics.ReachablePeerCount == 0 && view.statistics.LeaderCount == 0 {
			view.isolationMs = max(view.isolationMs, uptimeMs-min(uptimeMs, max(sinceUptimeMs, view.peerContactUptimeMs)))
		}
	}
	for index := range views {
		view := &views[index]
		if view.getSilenceMs(uptimeMs) >= suspectDelayMs {
			continue
		}
		if view.isFailingProbes() && view.statistics.GetReplicaCount() == 0 {
			recordEvidence(view, view.probeFailureUptimeMs)
		}
		for peerID, sinceUptimeMs := range view.brokenLinks {
			peerIndex, isListed := slices.BinarySearchFunc(views, peerID, func(other storeView, nodeID kv.NodeID) int {
				return int(other.NodeID) - int(nodeID)
			})
			if !isListed || view.contactUptimeMs < sinceUptimeMs+downDelayMs {
				continue
			}
			peer := &views[peerIndex]
			if !slices.Contains(view.UnreachablePeers, peerID) {
				view.UnreachablePeers = append(view.UnreachablePeers, peerID)
				peer.UnreachablePeers = append(peer.UnreachablePeers, view.NodeID)
			}
			if view.statistics.GetReachablePeerCount() > 0 {
				recordEvidence(peer, sinceUptimeMs)
			}
		}
	}
}

func (v storeView) isIsolated() bool { return v.isolationMs >= downDelayMs }

// describeReachability returns why the store cannot be reached and what to do, or "".
func (v storeView) describeReachability() string {
	const remedy = "check its --advertise address, the firewall and its certificate"
	switch {
	case v.isFailingProbes():
		return fmt.Sprintf("store %d sends heartbeats, but the meta leader cannot reach it at %s: %s",
			v.NodeID, v.record.Address, remedy)
	case v.isIsolated():
		return fmt.Sprintf("store %d sends heartbeats, but no other store can reach it at %s: %s",
			v.NodeID, v.record.Address, remedy)
	}
	return ""
}
