package meta

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/perkv/perkv/internal/meta/directory"
	"github.com/perkv/perkv/internal/meta/state"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func (l *leader) listRanges(ctx context.Context, request *pb.ListRangesRequest, response *pb.ListRangesResponse) error {
	if err := l.waitForDirectory(ctx); err != nil {
		return err
	}
	limit := min(cmp.Or(int(request.Limit), maxPageRangeCount), maxPageRangeCount)
	current := l.getState()
	response.Ranges = newRangeStatuses(
		current, l.getAvailability(l.listStores(current)), l.directory.ListRanges(request.StartKey, limit))
	return nil
}

func newRangeStatuses(current state.State, a availability, ranges []*directory.Range) (statuses []*pb.RangeStatus) {
	for index, route := range newRoutes(current, ranges) {
		entry := ranges[index]
		status := &pb.RangeStatus{
			Route: route, SizeBytes: entry.SizeBytes, DiskSizeBytes: entry.GetDiskSize(), Load: entry.Load, IsAvailable: a.isAvailable(entry),
			TermStarts: entry.TermStarts,
		}
		if !a.hasLeader(entry) {
			route.LeaderNodeId, status.Load = 0, 0
		}
		statuses = append(statuses, status)
	}
	return statuses
}

func (b statusBuilder) addRanges(ranges *directory.Directory, stores []storeView) {
	b.RangeCount, b.IsDirectoryComplete = uint32(b.health.RangeCount), b.health.IsComplete
	b.UnderReplicatedRangeCount = uint32(b.health.UnderReplicatedCount)
	b.UnavailableRangeCount = uint32(b.health.UnavailableCount)
	if b.current.FirstRange == nil {
		b.addProblem("%s", describeMissingStores(b.current, stores))
	}
	b.addUnavailableRanges()
	b.addReplicaCountChange(ranges)
	if rangeCount := b.health.UnderReplicatedCount - len(b.health.gaps) - int(b.GrowingRangeCount); rangeCount > 0 {
		b.addProblem("%d ranges have fewer than replica_count=%d replicas on stores that are up: restart the stores "+
			"that have stopped, or add others", rangeCount, b.Settings.ReplicaCount)
	}
	var hottest []*directory.Range
	for _, entry := range ranges.ListAllRanges() {
		if entry.Load > 0 && (len(hottest) < hottestCount || entry.Load > hottest[hottestCount-1].Load) &&
			b.availability.hasLeader(entry) {
			hottest = append(hottest[:min(len(hottest), hottestCount-1)], entry)
			slices.SortStableFunc(hottest, func(x, y *directory.Range) int { return cmp.Compare(y.Load, x.Load) })
		}
	}
	b.HottestRanges = newRangeStatuses(b.current, b.availability, hottest)
}

// addUnavailableRanges adds a problem for each cause, and names the first gaps and ranges.
func (b statusBuilder) addUnavailableRanges() {
	gaps, ranges := b.health.gaps, b.health.unavailable
	for _, gap := range gaps[:min(len(gaps), maxNamedCount)] {
		b.addProblem("the keys in %s are unavailable, because no store has reported their ranges: restart the stores "+
			"that are down or replaced with their data directories; if those are lost for good, run %s", formatSpan(gap.StartKey, gap.EndKey),
			formatRecoveryCommand(b.availability.lostIDs))
	}
	lostCount := len(slices.DeleteFunc(slices.Clone(ranges), b.availability.hasMajority))
	if lostCount > 0 {
		b.addProblem("%d ranges have lost a majority of their replicas: restart the stores that are down or replaced with "+
			"their data directories; if those are lost for good, run %s", lostCount, formatRecoveryCommand(b.availability.lostIDs))
	}
	if len(ranges) > lostCount {
		b.addProblem("%d ranges have no leader that can commit, although most of their stores are up: restart those "+
			"that have stopped, check the network and the disks, and keep every data directory; if they wait for a store that is lost for "+
			"good, and `perkv node declare-lost` does not help, `perkv recover plan` shows how to rebuild them", len(ranges)-lostCount)
	}
	for _, entry := range ranges[:min(len(ranges), maxNamedCount)] {
		b.addProblem("range %d with the keys in %s is unavailable: voters=%v, down or unreachable=%v",
			entry.Descriptor.RangeId, formatSpan(entry.Descriptor.StartKey, entry.Descriptor.EndKey), entry.Voters,
			b.availability.listDownVoters(entry))
	}
	if len(ranges) > maxNamedCount {
		b.addProblem("%d more ranges are unavailable: see `perkv range list`", len(ranges)-maxNamedCount)
	}
}

func formatSpan(startKey, endKey []byte) string {
	if len(endKey) == 0 {
		return fmt.Sprintf("[%.64q, max)", startKey)
	}
	return fmt.Sprintf("[%.64q, %.64q)", startKey, endKey)
}
