package meta

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	"github.com/perkv/perkv/internal/meta/placement"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func newNodeStatus(record *pb.NodeRecord, isUp bool) *pb.NodeStatus {
	status := &pb.NodeStatus{
		NodeId:      record.NodeId,
		Address:     record.Address,
		HttpAddress: record.HttpAddress,
		Zone:        record.Zone,
		IsLive:      isUp,
		IsFenced:    record.IsFenced,
	}
	switch {
	case record.Phase == pb.NodePhase_NODE_PHASE_REPLACED:
		status.State = "replaced"
	case record.Phase == pb.NodePhase_NODE_PHASE_DRAINING:
		status.State = "draining"
	case isUp:
		status.State = "up"
	default:
		status.State = "down"
	}
	return status
}

func (b statusBuilder) addMembers(liveMembers memberAnswers, laggingIDs []kv.NodeID, pool *transport.Pool) {
	for record := range b.current.ListMembers() {
		if b.current.IsExcludedMember(record.NodeId) {
			continue
		}
		live := liveMembers[record.NodeId]
		status := newNodeStatus(record, live != nil)
		if live != nil {
			status.HttpAddress = live.Member.HttpAddress // A member registers once, and may change its port in a restart.
		}
		status.Version = live.GetVersion()
		b.MetaMembers = append(b.MetaMembers, status)
		b.addCertificateProblem("meta member", record, live.GetCertificateFault())
		switch incompatibility := describeIncompatibleMember(pool, record); {
		case live.GetDiskFault() != "":
			b.addProblem("the disk of meta member %d at %s is %s: repair it before you stop or remove another member",
				record.NodeId, record.Address, live.DiskFault)
		case live != nil && isVoter(b.current.Membership, record.NodeId) && slices.Contains(laggingIDs, record.NodeId):
			b.addProblem("meta member %d at %s acknowledges no entries: keep the other members running and, unless it is "+
				"starting, check its log, its outbound connections and the MTU of the network", record.NodeId, record.Address)
		case record.Phase == pb.NodePhase_NODE_PHASE_DRAINING && live != nil && isVoter(b.current.Membership, record.NodeId) &&
			checkRemainingVoters(b.current, liveMembers, record.NodeId, true) != nil:
			b.addProblem("the removal of meta member %d cannot finish without a healthy majority of the others: keep it "+
				"running, and restart or repair them", record.NodeId)
		case record.Phase != pb.NodePhase_NODE_PHASE_ACTIVE:
		case live == nil && b.current.IsInMaintenance(record.NodeId):
			b.addMaintenanceProblem("meta member", record)
		case live == nil && incompatibility != "":
			b.addProblem("%s", incompatibility)
		case live == nil && checkRemainingVoters(b.current, liveMembers, record.NodeId, false) != nil:
			b.addProblem("meta member %d at %s is down: restart it", record.NodeId, record.Address)
		case live == nil:
			b.addProblem("meta member %d at %s is down: restart it, or run `perkv node remove %[1]d`",
				record.NodeId, record.Address)
		case !isVoter(b.current.Membership, record.NodeId):
			b.addProblem("meta member %d at %s is catching up and does not vote yet: keep the other members running",
				record.NodeId, record.Address)
		}
	}
}

func (b statusBuilder) addStores(ranges *directory.Directory, stores []storeView) {
	blockedMoves := findBlockedMoves(b.current, ranges, stores, func(store storeView) bool { return store.IsLeaving })
	blockedRepairs := findBlockedMoves(b.current, ranges, stores, func(store storeView) bool { return !store.IsUp })
	for _, store := range stores {
		status := newNodeStatus(store.record, store.IsUp)
		status.IsWitness = slices.Contains(b.current.Witnesses.GetNodeIds(), store.NodeID)
		status.IsDeclaredLost = b.current.IsNodeLost(store.NodeID)
		b.Stores = append(b.Stores, status)
		if status.State == "down" && store.isIsolated() {
			status.State = "unreachable"
		} else if status.State == "down" && store.isRunning {
			status.State = "waiting"
		}
		status.Statistics = store.statistics.CloneVT()
		counts := ranges.GetStoreCounts(store.NodeID)
		if !store.IsUp || status.Statistics == nil {
			status.Statistics = &pb.StoreStatistics{ReplicaCount: uint32(counts.ReplicaCount)}
			if store.IsUp && !store.isStarting() {
				status.Statistics.LeaderCount = uint32(counts.LeaderCount)
			}
		}
		b.LockCount += status.Statistics.LockCount
		b.HottestKeys, status.Statistics.HotKeys = append(b.HottestKeys, status.Statistics.HotKeys...), nil
		b.addCertificateProblem("store", store.record, status.Statistics.CertificateFault)
		b.addStoreProblem(store, stores, b.describeRepair(store, counts.ReplicaCount), blockedMoves[store.NodeID], blockedRepairs[store.NodeID])
	}
	b.addBrokenLinks(stores)
	slices.SortFunc(
		b.HottestKeys,
		func(x, y *pb.HotKey) int { return cmp.Compare(y.WritesPerSecond, x.WritesPerSecond) },
	)
	b.HottestKeys = b.HottestKeys[:min(len(b.HottestKeys), hottestCount)]
}

func (b statusBuilder) addCertificateProblem(role string, record *pb.NodeRecord, fault string) {
	if fault != "" {
		b.addProblem("%s %d at %s has rejected its certificate files, and uses earlier ones: correct them before you restart it or "+
			"remove an authority: %.512s", role, record.NodeId, record.Address, fault)
	}
}

// describeRepair says what remains of the repair of store, which has replicaCount replicas.
func (b statusBuilder) describeRepair(store storeView, replicaCount int) string {
	switch {
	case replicaCount == 0 && b.health.IsComplete:
		return "no range has a replica on it"
	case store.IsLeaving:
		return "its replicas are being rebuilt if enough other stores are up"
	}
	return fmt.Sprintf("its replicas are rebuilt after %s if enough other stores are up", time.Duration(b.Settings.StoreRepairDelayMs)*time.Millisecond)
}

// addStoreProblem adds the most important problem of store, if it has one. blockedRepairs anticipates the repair delay.
func (b statusBuilder) addStoreProblem(store storeView, stores []storeView, repair string, blockedMoves, blockedRepairs placement.BlockedMoves) {
	nodeID, address := store.NodeID, store.record.Address
	isDraining := store.record.Phase == pb.NodePhase_NODE_PHASE_DRAINING
	hasSuccessors := b.current.CheckRemainingStores(nodeID, countUsableStores(stores, nodeID)) == nil
	// An unreported range may have a replica on any store.
	isNeeded := len(b.health.gaps) > 0 || slices.ContainsFunc(b.health.unavailable, func(entry *directory.Range) bool {
		return slices.Contains(entry.Voters, nodeID)
	})
	switch fault := store.describeReachability(); {
	case store.record.IsFenced:
		if isNeeded {
			b.addProblem("unavailable ranges include store %d, which a recovery has given up: repeat `perkv recover apply`, or run %s",
				nodeID, formatRecoveryCommand(b.availability.lostIDs))
		}
	case state.IsRetired(store.record):
		if isNeeded {
			b.addProblem("unavailable ranges need store %d, which was replaced at %s: start a store, at that or another "+
				"address, on the data directory that contains node-%[1]d, and keep every other directory until they serve",
				nodeID, address)
		}
	case fault != "":
		b.addProblem("%s", fault)
	case store.isCutOff:
		b.addProblem("store %d at %s is down only to meta, which it cannot reach: check its network and its /health, unless another "+
			"problem says that no store can register, and keep it running, because it cannot start without meta", nodeID, address)
	case store.isInCrashLoop() || !store.IsUp && store.isStarting():
		b.addProblem("store %d at %s is down: it has restarted, but has not recovered or keeps failing: read its log, and "+
			"keep its data directory; %s", nodeID, address, repair)
	case !store.IsUp && isNeeded:
		b.addProblem("store %d at %s is down, and unavailable ranges need it: restart it with its data directory, "+
			"unless it runs and its /health names another cause",
			nodeID, address)
	case !store.IsUp && store.IsInMaintenance:
		b.addMaintenanceProblem("store", store.record)
	case !store.IsUp && isDraining:
		b.addProblem("store %d at %s is down during its removal: keep its data directory while it is listed", nodeID, address)
	case !store.IsUp && !hasSuccessors:
		b.addProblem("store %d at %s is down: restart it, or add a store, since too few are left to rebuild its replicas",
			nodeID, address)
	case !store.IsUp && len(blockedRepairs.FullNodeIDs) > 0:
		b.addProblem("store %d at %s is down: restart it, or add a store, since the others lack the disk space to rebuild "+
			"its replicas", nodeID, address)
	case !store.IsUp:
		b.addProblem("store %d at %s is down: restart it, or run `perkv node remove %[1]d`; %[3]s", nodeID, address, repair)
	case store.statistics.GetIsDiskFull():
		b.addProblem("the disk of store %d at %s is full: free space or add a store", nodeID, address)
	case store.statistics.GetIsDiskSlow():
		b.addProblem("the disk of store %d at %s is slow, so the store leads no ranges: check or replace the disk",
			nodeID, address)
	case store.statistics.GetIsStalled():
		b.addProblem("store %d at %s is stalled, so it takes no entries: check its disk, and keep the other stores running; %s",
			nodeID, address, repair)
	case store.isStarting() || store.statistics.GetIsCatchingUp():
		b.addProblem("store %d at %s has restarted and is catching up: keep the other stores running", nodeID, address)
	case store.hasStuckVoter:
		b.addProblem("store %d at %s acknowledges no entries of some ranges, although its peers reach it: check its log and "+
			"the MTU of the network, and keep the other stores running", nodeID, address)
	case store.crashes.isRecurring():
		b.addProblem("store %d at %s has crashed or reopened after disk damage at least %d times, after runs of at most %s: "+
			"read its log, and check the memory and the disk of its machine",
			nodeID, address, store.crashes.runCount, time.Duration(store.crashes.longestRunMs)*time.Millisecond)
	case store.isLagging:
		b.addProblem("store %d at %s lacks recent commits and is catching up: keep the other stores running; if this lasts, "+
			"check its disk and network", nodeID, address)
	}
	switch {
	case isDraining && b.UnavailableRangeCount > 0:
		b.addProblem("the removal of store %d cannot finish while a range is unavailable: do not stop it, "+
			"and restart the stores that are down", nodeID)
	case isDraining && !hasSuccessors:
		b.addProblem("the removal of store %d cannot finish with fewer than replica_count=%d other usable stores: "+
			"do not stop it, and repair or add a store", nodeID, b.Settings.ReplicaCount)
	default:
		b.addBlockedMoves(store, blockedMoves)
	}
}

// addBrokenLinks names the pairs of stores that are up and cannot reach each other.
func (b statusBuilder) addBrokenLinks(stores []storeView) {
	storeCount := 0
	for _, store := range stores {
		peerIDs := slices.DeleteFunc(slices.Sorted(slices.Values(store.UnreachablePeers)), func(peerID kv.NodeID) bool {
			return peerID < store.NodeID || !b.availability.isUp[peerID]
		})
		if store.IsUp && len(peerIDs) > 0 && storeCount < maxNamedCount {
			storeCount++
			b.addProblem("store %d at %s and the stores %v cannot reach each other: check the network between them",
				store.NodeID, store.record.Address, peerIDs)
		}
	}
}

func describeMissingStores(current state.State, stores []storeView) string {
	readyCount := 0
	for _, store := range stores {
		if store.AcceptsReplicas {
			readyCount++
		}
	}
	return fmt.Sprintf("the cluster has no range yet: %d stores are ready and replica_count=%d are needed: "+
		"start more with `perkv store --join`", readyCount, current.GetSettings().ReplicaCount)
}
