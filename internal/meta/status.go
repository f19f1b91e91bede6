package meta

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	hottestCount       = 10
	maxStatusHoldCount = 1000
	// gcRoundTimeoutMs is the age at which an unfinished GC round counts as a problem.
	gcRoundTimeoutMs = 60_000
)

// waitForDirectory delays a status request just after a failover, so that it does not show missing ranges.
func (l *leader) waitForDirectory(ctx context.Context) error {
	for l.getState().IsFirstRangeReported && !l.directory.IsComplete() &&
		!l.isDirectoryLoaded(l.listStores(l.getState())) {
		if err := retry.Sleep(ctx, probeInterval/5); err != nil {
			return err
		}
	}
	return waitForCallback(ctx, l.ConfirmLeadership)
}

func (l *leader) listRanges(ctx context.Context, request *pb.ListRangesRequest, response *pb.ListRangesResponse) error {
	if err := l.waitForDirectory(ctx); err != nil {
		return err
	}
	limit := min(cmp.Or(int(request.Limit), maxPageRangeCount), maxPageRangeCount)
	response.Ranges = newRangeStatuses(l.getState(), l.directory.ListRanges(request.StartKey, limit))
	return nil
}

func newRangeStatuses(current state.State, ranges []*directory.Range) (statuses []*pb.RangeStatus) {
	for index, route := range newRoutes(current, ranges) {
		statuses = append(
			statuses,
			&pb.RangeStatus{Route: route, SizeBytes: ranges[index].SizeBytes, Load: ranges[index].Load},
		)
	}
	return statuses
}

// statusBuilder fills one response from one version of the state.
type statusBuilder struct {
	*pb.GetStatusResponse
	current state.State
}

func (b statusBuilder) addProblem(format string, arguments ...any) {
	b.Problems = append(b.Problems, fmt.Sprintf(format, arguments...))
}

func (l *leader) getStatus(ctx context.Context, _ *pb.Empty, response *pb.GetStatusResponse) error {
	liveMembers := l.listLiveMembers(ctx, l.getState())
	if err := l.waitForDirectory(ctx); err != nil {
		return err
	}
	b := statusBuilder{response, l.getState()}
	b.ClusterId, b.Settings = b.current.Genesis.ClusterId, b.current.GetSettings()
	b.OracleLeaderAddress = l.server.config.AdvertiseAddress
	stores := l.listStores(b.current)
	b.addAwaitedStores(stores)
	b.addRanges(&l.directory, stores)
	b.addMembers(liveMembers)
	b.addStores(&l.directory, stores)
	b.addSafePoints(l.clock.readUptimeMs(), l.gcRound.findGap(b.current.ReadSafePoint))
	return nil
}

func newNodeStatus(record *pb.NodeRecord, isUp bool) *pb.NodeStatus {
	status := &pb.NodeStatus{
		NodeId:      record.NodeId,
		Address:     record.Address,
		HttpAddress: record.HttpAddress,
		Zone:        record.Zone,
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

func (b statusBuilder) addMembers(liveMembers memberAnswers) {
	for record := range b.current.ListMembers() {
		if b.current.IsExcludedMember(record.NodeId) {
			continue
		}
		live := liveMembers[record.NodeId]
		status := newNodeStatus(record, live != nil)
		if live != nil {
			status.HttpAddress = live.Member.HttpAddress // A member registers once, and may change its port in a restart.
		}
		b.MetaMembers = append(b.MetaMembers, status)
		switch {
		case live.GetDiskFault() != "":
			b.addProblem("the disk of meta member %d at %s is %s: repair it before you stop or remove another member",
				record.NodeId, record.Address, live.DiskFault)
		case record.Phase != pb.NodePhase_NODE_PHASE_ACTIVE:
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
	for _, store := range stores {
		status := newNodeStatus(store.record, store.IsUp)
		b.Stores = append(b.Stores, status)
		status.Statistics = store.statistics.CloneVT()
		if !store.IsUp || status.Statistics == nil {
			counts := ranges.GetStoreCounts(store.NodeID)
			status.Statistics = &pb.StoreStatistics{
				ReplicaCount: uint32(counts.ReplicaCount), LeaderCount: uint32(counts.LeaderCount),
			}
		}
		b.LockCount += status.Statistics.LockCount
		b.HottestKeys, status.Statistics.HotKeys = append(b.HottestKeys, status.Statistics.HotKeys...), nil
		switch {
		case status.State == "down":
			b.addProblem(
				"store %d at %s is down: restart it, or run `perkv node remove %[1]d`; its replicas are rebuilt "+
					"after %[3]s if enough other stores are up",
				store.NodeID,
				status.Address,
				time.Duration(b.Settings.StoreRepairDelayMs)*time.Millisecond,
			)
		case status.State == "draining" && b.UnavailableRangeCount > 0:
			b.addProblem(
				"the removal of store %d cannot finish while one of its ranges is unavailable: keep it running, "+
					"and restart the stores that are down",
				store.NodeID,
			)
		case status.State == "replaced" && b.UnavailableRangeCount > 0 && isStoreNeeded(ranges, stores, store.NodeID):
			b.addProblem("unavailable ranges need store %d, which was replaced at %s: start a store, at that or another "+
				"address, on the data directory that contains node-%[1]d, and keep every other directory until they serve",
				store.NodeID, status.Address)
		case status.Statistics.IsDiskFull:
			b.addProblem("the disk of store %d at %s is full: free space or add a store", store.NodeID, status.Address)
		case status.Statistics.IsDiskSlow:
			b.addProblem("the disk of store %d at %s is slow, so the store leads no ranges: check or replace the disk",
				store.NodeID, status.Address)
		}
	}
	slices.SortFunc(
		b.HottestKeys,
		func(x, y *pb.HotKey) int { return cmp.Compare(y.WritesPerSecond, x.WritesPerSecond) },
	)
	b.HottestKeys = b.HottestKeys[:min(len(b.HottestKeys), hottestCount)]
}

// isStoreNeeded reports whether nodeID is a voter of a range of whose voters no majority is up.
func isStoreNeeded(ranges *directory.Directory, stores []storeView, nodeID kv.NodeID) bool {
	isUp := map[kv.NodeID]bool{}
	for _, store := range stores {
		isUp[store.NodeID] = store.IsUp
	}
	return slices.ContainsFunc(ranges.ListAllRanges(), func(entry *directory.Range) bool {
		if !slices.Contains(entry.Voters, nodeID) {
			return false
		}
		upVoters := slices.DeleteFunc(slices.Clone(entry.Voters), func(voter kv.NodeID) bool { return !isUp[voter] })
		return len(upVoters) <= len(entry.Voters)/2
	})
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

func (l *leader) getSummary() directory.Summary {
	current := l.getState()
	return summarizeRanges(current, &l.directory, l.listStores(current))
}

func summarizeRanges(current state.State, ranges *directory.Directory, stores []storeView) directory.Summary {
	isUp := map[kv.NodeID]bool{}
	for _, store := range stores {
		isUp[store.NodeID] = store.IsUp
	}
	summary := ranges.GetSummary(int(current.GetSettings().ReplicaCount), isUp)
	summary.UnavailableCount += countSuspendedRanges(current, ranges, isUp)
	return summary
}

func (b statusBuilder) addRanges(ranges *directory.Directory, stores []storeView) {
	summary := summarizeRanges(b.current, ranges, stores)
	b.RangeCount, b.IsDirectoryComplete = uint32(summary.RangeCount), summary.IsComplete
	b.UnderReplicatedRangeCount = uint32(summary.UnderReplicatedCount)
	b.UnavailableRangeCount = uint32(summary.UnavailableCount)
	switch {
	case b.current.FirstRange == nil:
		b.addProblem("%s", describeMissingStores(b.current, stores))
	case summary.RangeCount == 0:
		b.addProblem("no range has reported a leader yet: a majority of the stores of each range must be running")
	case !summary.IsComplete:
		b.addProblem("some keys have no reported leader: if this lasts, restart the stores that are down")
	}
	if summary.UnavailableCount > 0 {
		b.addProblem(
			"%d ranges have lost a majority of their replicas: restart the stores that are down or replaced with their "+
				"data directories; if a majority is lost for good, restore a backup into a new cluster",
			summary.UnavailableCount,
		)
	}
	if summary.UnderReplicatedCount > 0 {
		b.addProblem("%d ranges have fewer than replica_count=%d replicas on stores that are up: restart those stores "+
			"or add others", summary.UnderReplicatedCount, b.Settings.ReplicaCount)
	}
	var hottest []*directory.Range
	for _, entry := range ranges.ListAllRanges() {
		if entry.Load > 0 && (len(hottest) < hottestCount || entry.Load > hottest[hottestCount-1].Load) {
			hottest = append(hottest[:min(len(hottest), hottestCount-1)], entry)
			slices.SortStableFunc(hottest, func(x, y *directory.Range) int { return cmp.Compare(y.Load, x.Load) })
		}
	}
	b.HottestRanges = newRangeStatuses(b.current, hottest)
}

func (b statusBuilder) addSafePoints(uptimeMs uint64, unsettled *pb.KeySpan) {
	current := b.current
	b.ReadSafePoint, b.GcSafePoint = current.ReadSafePoint, current.GcSafePoint
	holds := slices.SortedStableFunc(slices.Values(current.Holds), func(x, y *pb.HoldRecord) int {
		return cmp.Compare(x.Timestamp, y.Timestamp)
	})
	for _, hold := range holds[:min(len(holds), maxStatusHoldCount)] {
		remainingMs := hold.ExpiryUptimeMs - min(uptimeMs, hold.ExpiryUptimeMs)
		b.Holds = append(b.Holds, &pb.Hold{Name: hold.Name, Timestamp: hold.Timestamp, TtlMs: remainingMs})
	}
	if unsettled != nil && b.GcSafePoint < b.ReadSafePoint && uptimeMs > current.GcRoundUptimeMs+gcRoundTimeoutMs {
		b.addProblem("version GC waits for the locks in [%.64q, %.64q) to be settled: make those ranges available",
			unsettled.StartKey, unsettled.EndKey)
	}
}
