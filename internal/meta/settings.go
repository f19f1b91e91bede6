package meta

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	"github.com/perkv/perkv/internal/meta/placement"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// These bound the values to which a running cluster may lower its settings.
const (
	// minLoweredReplicaCount is the lowest replica count that tolerates the loss of a store.
	minLoweredReplicaCount = 3
	// minLoweredRetentionMs leaves a client the time to set the hold for an open snapshot.
	minLoweredRetentionMs = 1000
	// maxSplitReplicaCount bounds the replicas of each store that a lower range size may cause, because ranges never merge.
	maxSplitReplicaCount = 10_000
)

func newRejection(format string, arguments ...any) error {
	return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, format, arguments...)
}

// beginAdministration returns the state against which a request with requestTS is checked.
func (l *leader) beginAdministration(ctx context.Context, requestTS kv.Timestamp) (state.State, error) {
	if err := l.waitForDirectory(ctx); err != nil {
		return state.State{}, err
	}
	current := l.getState()
	if !current.IsActive(version.LiveAdministration) {
		return current, newRejection("settings and maintenance need a finalized upgrade: upgrade every node, and then run " +
			"`perkv upgrade finalize`")
	}
	if requestTS == 0 || requestTS > current.OracleBound {
		return current, newRejection("request_ts=%d: expected a timestamp from the oracle", requestTS)
	}
	return current, nil
}

// proposeAdministration applies change, unless another one was applied after checked.
func (l *leader) proposeAdministration(ctx context.Context, checked state.State, change *pb.AdministrationChange) error {
	change.ExpectedRevision = checked.Administration.GetRevision()
	return l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_ChangeAdministration{ChangeAdministration: change}})
}

func (l *leader) changeSetting(ctx context.Context, request *pb.ChangeSettingRequest, response *pb.ClusterSettings) error {
	if names := state.ListChangedSettings(request.Change); len(names) != 1 {
		return newRejection("the request changes the settings %q: expected exactly one that this meta member knows", names)
	}
	current, err := l.beginAdministration(ctx, request.RequestTs)
	if err != nil {
		return err
	}
	if !current.IsSettingRequestApplied(request) {
		if err := l.checkSettingChange(current, request.Change); err != nil {
			return err
		}
		change := &pb.AdministrationChange{Setting: request}
		if request.Change.GcRetentionMs != 0 {
			change.RetentionFloorExpiryUptimeMs = l.retentionFloor.extendExpiry(l.clock.readUptimeMs(), retentionNoticeDelay)
		}
		if err := l.proposeAdministration(ctx, current, change); err != nil {
			return err
		}
		l.server.logger.Info("changed a setting", "change", request.Change, "previous_settings", current.GetSettings())
	}
	proto.Merge(response, l.getState().GetSettings())
	return nil
}

// checkSettingChange applies the validation of a new cluster, and rejects a change that would endanger this one.
func (l *leader) checkSettingChange(current state.State, change *pb.ClusterSettings) error {
	if _, err := resolveSettings(change); err != nil {
		return err
	}
	switch settings := current.GetSettings(); {
	case change.ReplicaCount != 0 && change.ReplicaCount != settings.ReplicaCount:
		return l.checkReplicaCount(current, change.ReplicaCount)
	case change.RangeSizeBytes != 0 && change.RangeSizeBytes < settings.RangeSizeBytes:
		return l.checkRangeSize(current, change.RangeSizeBytes)
	case change.GcRetentionMs != 0 && change.GcRetentionMs < min(settings.GcRetentionMs, minLoweredRetentionMs):
		return newRejection("gc_retention_ms=%d would fail running transactions: expected at least %d",
			change.GcRetentionMs, minLoweredRetentionMs)
	}
	return nil
}

func (l *leader) checkReplicaCount(current state.State, replicaCount uint32) error {
	previousCount := current.GetSettings().ReplicaCount
	if replicaCount < min(previousCount, minLoweredReplicaCount) {
		return newRejection("with replica_count=%d, the loss of one store would stop ranges or lose commits: expected at least %d",
			replicaCount, min(previousCount, minLoweredReplicaCount))
	}
	if err := current.CheckStoreCount(replicaCount); err != nil {
		return err
	}
	views := l.listStores(current)
	var stores []placement.Store
	for _, view := range views {
		stores = append(stores, view.Store)
	}
	if usableCount := countUsableStores(views, 0); replicaCount > max(previousCount, usableCount) {
		return newRejection("replica_count=%d needs as many stores, but only %d are up, have disk space and are not in "+
			"maintenance: follow `perkv status`, or add stores", replicaCount, usableCount)
	}
	if placement.SurvivesZoneLoss(stores, int(previousCount)) && !placement.SurvivesZoneLoss(stores, int(replicaCount)) {
		return newRejection("with replica_count=%d, the loss of one zone would stop ranges, which it does not now: the zones must "+
			"hold all replicas with at most %d in each: choose an odd count, or add stores to the smaller zones", replicaCount, (replicaCount-1)/2)
	}
	if replicaCount > previousCount && !placement.HasSpaceForGrowth(stores, l.directory.ListAllRanges(), int(replicaCount)) {
		return newRejection("the stores lack the disk space for replica_count=%d: free space or add stores first", replicaCount)
	}
	return nil
}

func (l *leader) checkRangeSize(current state.State, rangeSize uint64) error {
	var rangeCount, addedCount uint64
	for _, entry := range l.directory.ListAllRanges() {
		if rangeCount++; entry.SizeBytes > rangeSize {
			addedCount += 2*entry.SizeBytes/rangeSize - 1 // A split leaves parts of half the size.
		}
	}
	storeCount := uint64(max(countUsableStores(l.listStores(current), 0), 1))
	replicaCount := (rangeCount + addedCount) * uint64(current.GetSettings().ReplicaCount) / storeCount
	if addedCount > 0 && replicaCount > maxSplitReplicaCount {
		return newRejection("range_size_bytes=%d would split the data into about %d replicas on each store, and ranges never merge: "+
			"expected at most %d: check the unit", rangeSize, replicaCount, maxSplitReplicaCount)
	}
	return nil
}

// addReplicaCountChange reports the ranges whose voter count differs from the setting.
func (b statusBuilder) addReplicaCountChange(ranges *directory.Directory) {
	growingCount, shrinkingCount := ranges.CountResizingRanges(int(b.Settings.ReplicaCount))
	b.GrowingRangeCount, b.ShrinkingRangeCount = uint32(growingCount), uint32(shrinkingCount)
	if b.GrowingRangeCount > 0 {
		b.addProblem("%d ranges have fewer than replica_count=%d voters, and are gaining some: if the count does not fall, "+
			"restart the stores that have stopped, or add others", b.GrowingRangeCount, b.Settings.ReplicaCount)
	}
}
