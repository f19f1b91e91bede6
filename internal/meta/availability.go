package meta

import (
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	"github.com/perkv/perkv/internal/meta/state"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// claimTable records until when each range counts as served. The directory cannot tell, because it keeps a leader's
// last report for the whole term. It is safe for concurrent use.
type claimTable struct {
	mutex  sync.RWMutex
	claims map[kv.RangeID]leaderClaim
}

type leaderClaim struct{ term, expiryUptimeMs uint64 }

// recordHeartbeat renews the claims of the serving ranges of request, and of those that have elected its sender.
func (t *claimTable) recordHeartbeat(request *pb.StoreHeartbeatRequest, uptimeMs uint64) {
	expiryUptimeMs := uptimeMs + downDelayMs + 2*uint64(request.ServingIntervalMs)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.claims == nil {
		t.claims = map[kv.RangeID]leaderClaim{}
	}
	for _, report := range request.Ranges {
		if rangeID := report.Range.RangeId; report.Term > t.claims[rangeID].term {
			t.claims[rangeID] = leaderClaim{report.Term, expiryUptimeMs}
		}
	}
	for _, rangeID := range request.ServingRangeIds {
		t.claims[rangeID] = leaderClaim{t.claims[rangeID].term, expiryUptimeMs}
	}
}

func (t *claimTable) isClaimed(rangeID kv.RangeID, uptimeMs uint64) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return uptimeMs < t.claims[rangeID].expiryUptimeMs
}

// availability judges the entries of the directory at one time.
type availability struct {
	claims   *claimTable
	uptimeMs uint64
	isUp     map[kv.NodeID]bool
	isCutOff map[kv.NodeID]bool // Such a store is down to meta, but still votes.
	lostIDs  []kv.NodeID        // The stores that show no sign of running, ascending.
}

func (l *leader) getAvailability(stores []storeView) availability {
	a := availability{&l.claims, l.clock.readUptimeMs(), map[kv.NodeID]bool{}, map[kv.NodeID]bool{}, nil}
	for _, store := range stores {
		a.isUp[store.NodeID], a.isCutOff[store.NodeID] = store.IsUp, store.isCutOff
		if !store.isRunning {
			a.lostIDs = append(a.lostIDs, store.NodeID)
		}
	}
	return a
}

func (a availability) listDownVoters(entry *directory.Range) []kv.NodeID {
	return slices.DeleteFunc(slices.Clone(entry.Voters), func(nodeID kv.NodeID) bool { return a.isUp[nodeID] })
}

func (a availability) hasMajority(entry *directory.Range) bool {
	upCount := 0
	for _, nodeID := range entry.Voters {
		if a.isUp[nodeID] || a.isCutOff[nodeID] {
			upCount++
		}
	}
	return upCount > len(entry.Voters)/2
}

func (a availability) isAvailable(entry *directory.Range) bool {
	// A remainder has the id of the other part of its split, whose claim covers it only while it elects a leader.
	if entry.IsRemainder && time.Since(entry.SplitTime) >= downDelayMs*time.Millisecond {
		return false
	}
	return a.hasMajority(entry) && a.claims.isClaimed(entry.Descriptor.RangeId, a.uptimeMs)
}

// hasLeader reports whether the leader and the load of entry are current.
func (a availability) hasLeader(entry *directory.Range) bool {
	return a.isUp[entry.Leader] && a.isAvailable(entry)
}

// rangeHealth counts each gap as one range that is under-replicated and unavailable.
type rangeHealth struct {
	directory.Summary
	unavailable []*directory.Range
	gaps        []*pb.KeySpan // The spans that no store has reported.
}

func (l *leader) getRangeHealth(current state.State, stores []storeView) rangeHealth {
	isReliable := map[kv.NodeID]bool{}
	for _, store := range stores {
		isReliable[store.NodeID] = store.IsReplicating()
	}
	health := rangeHealth{Summary: l.directory.GetSummary(int(current.GetSettings().ReplicaCount), isReliable)}
	health.unavailable = slices.DeleteFunc(l.directory.ListAllRanges(), l.getAvailability(stores).isAvailable)
	if current.FirstRange != nil {
		health.gaps = l.directory.ListGaps()
	}
	health.UnderReplicatedCount += len(health.gaps)
	health.UnavailableCount = len(health.unavailable) + len(health.gaps)
	return health
}

func (l *leader) getSummary() directory.Summary {
	current := l.getState()
	return l.getRangeHealth(current, l.listStores(current)).Summary
}
