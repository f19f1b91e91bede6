package meta

import (
	"context"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/placement"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// The pause between placement rounds is at least the interval, and at least the factor times the last round's
	// duration, which bounds the share of one core that placement takes.
	busyRoundInterval, busyRoundFactor = 10 * time.Millisecond, 2
	idleRoundInterval, idleRoundFactor = 100 * time.Millisecond, 20
	// directoryTimeout bounds the wait of a new leader for the stores' reports.
	directoryTimeout = 3 * time.Second
)

// runPlacement creates the first range, keeps the layout current, finishes removals and starts placement actions.
func (l *leader) runPlacement(ctx context.Context) {
	defer l.executor.Wait()
	for {
		startTime := time.Now()
		hasWork, err := l.runPlacementRound(ctx)
		if err != nil && ctx.Err() == nil {
			l.server.logger.Debug("placement round failed", "error", err)
		}
		pause := max(idleRoundInterval, min(idleRoundFactor*time.Since(startTime), time.Second))
		if hasWork {
			pause = max(busyRoundInterval, min(busyRoundFactor*time.Since(startTime), time.Second))
		}
		if retry.Sleep(ctx, pause) != nil {
			return
		}
	}
}

func (l *leader) runPlacementRound(ctx context.Context) (hasWork bool, err error) {
	current := l.getState()
	views, replicaCount := l.listStores(current), int(current.GetSettings().ReplicaCount)
	stores := make([]placement.Store, len(views))
	var unusedRecords []*pb.NodeRecord
	for index, view := range views {
		stores[index] = view.Store
		isUnused := view.record.Phase != pb.NodePhase_NODE_PHASE_ACTIVE && (current.FirstRange == nil ||
			!l.executor.IsCopyingTo(view.NodeID) && l.isDirectoryLoaded(views) &&
				l.directory.IsStoreUnused(view.NodeID))
		if isUnused {
			unusedRecords = append(unusedRecords, view.record)
		}
	}
	if l.removalCheck.checkStores(unusedRecords) || current.FirstRange == nil && len(unusedRecords) > 0 {
		return true, l.finishStoreRemovals(ctx, unusedRecords)
	}
	if current.FirstRange == nil {
		voters := placement.SelectFirstVoters(stores, replicaCount)
		if voters == nil {
			return false, nil
		}
		l.server.logger.Info("creating the first range", "node_ids", voters)
		descriptor := &pb.RangeDescriptor{
			RangeId:    state.FirstRangeID,
			Version:    1,
			Membership: kv.NewMembership(voters...),
		}
		return false, l.proposeCommand(
			ctx,
			&pb.MetaCommand{Command: &pb.MetaCommand_SetFirstRange{SetFirstRange: descriptor}},
		)
	}
	if !l.isDirectoryLoaded(views) {
		return false, nil
	}
	layout := placement.UpdateLayout(current.Layout, stores, replicaCount)
	if layout != current.Layout {
		if err := l.proposeCommand(
			ctx,
			&pb.MetaCommand{Command: &pb.MetaCommand_SetLayout{SetLayout: layout}},
		); err != nil {
			return false, err
		}
	}
	return l.executor.RunRound(ctx, stores, layout, current.GetSettings()), nil
}

// finishStoreRemovals skips a store whose record has changed since its removal check began.
func (l *leader) finishStoreRemovals(ctx context.Context, records []*pb.NodeRecord) error {
	for _, record := range records {
		if l.getState().GetNode(record.NodeId) != record {
			continue
		}
		if err := l.finishRemoval(ctx, record.NodeId); err != nil {
			return err
		}
	}
	return nil
}

// isDirectoryLoaded reports whether every store that is up has reported its ranges in this term, or has had time to.
func (l *leader) isDirectoryLoaded(views []storeView) bool {
	return time.Since(l.startTime) >= directoryTimeout ||
		!slices.ContainsFunc(views, func(view storeView) bool { return view.IsUp && view.directoryTerm != l.term })
}

func (l *leader) callStore(
	ctx context.Context,
	nodeID kv.NodeID,
	method transport.Method,
	request transport.Message,
) error {
	record := l.getState().GetNode(nodeID)
	if record == nil {
		return kv.NewError(pb.Code_CODE_NOT_LEADER, "range leader node_id=%d is not registered", nodeID)
	}
	return l.server.pool.GetPeer(record.Address, transport.LaneBulk).Call(ctx, method, request, &pb.Empty{}, 0)
}

func (m *member) offerProxies(nodeID kv.NodeID, proxyIDs []kv.NodeID) {
	current := m.getNewestState()
	for _, proxyID := range proxyIDs {
		if proxy := current.GetNode(proxyID); proxy != nil {
			m.server.pool.OfferProxy(current.GetNode(nodeID).GetAddress(), proxy.Address)
		}
	}
}
