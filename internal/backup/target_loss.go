package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/feed"
	"github.com/perkv/perkv/internal/incident"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// errLostRows reports that the marker of a cluster may be ahead of its other ranges.
var errLostRows = errors.New("this cluster may have lost commits that it had restored")

// checkNoLoss returns errLostRows if the cluster of session has had a recovery of ranges, or an incident that loses writes, since its
// restore began at restoreTS.
func (o *Options) checkNoLoss(ctx context.Context, session *admin.Session, restoreTS kv.Timestamp) error {
	status, err := o.fetchStatus(ctx, session)
	if err != nil {
		return err
	}
	for _, recorded := range status.Incidents {
		// The time of an incident is that of a node's clock, so it excludes only one that the operator has also reviewed.
		if incident.LosesWrites(recorded) && (!recorded.IsAcknowledged || recorded.UnixTimeMs >= kv.GetTime(restoreTS).UnixMilli()) {
			return fmt.Errorf("%w, according to incident %d of `perkv incident list`", errLostRows, recorded.Id)
		}
	}
	if status.Epochs.GetStoreEpoch() == 0 {
		return nil
	}
	err = o.readEmptyInterval(ctx, session, feed.Config{StartTS: restoreTS})
	if kv.HasCode(err, pb.Code_CODE_SNAPSHOT_TOO_OLD) {
		return fmt.Errorf("%w, because `perkv recover` has rebuilt its ranges", errLostRows)
	}
	return err
}

// loadStandbyMarker is loadMarker for a caller that takes an absent marker for a finished restore or promotion. Meta records that end
// before the marker is deleted, so without that record, a loss of rows may have taken the marker.
func (o *Options) loadStandbyMarker(ctx context.Context, session *admin.Session) (*marker, error) {
	current, err := o.loadMarker(ctx, session)
	if err != nil || current != nil {
		return current, err
	}
	status, err := o.fetchStatus(ctx, session)
	if err != nil {
		return nil, err
	}
	state := status.Restore.GetState()
	if state.GetPhase() != pb.RestorePhase_RESTORE_PHASE_LOADING && state.GetPhase() != pb.RestorePhase_RESTORE_PHASE_STANDBY {
		return nil, nil
	}
	if err = o.checkNoLoss(ctx, session, state.RestoreTs); errors.Is(err, errLostRows) {
		err = fmt.Errorf("%w, and the marker of its restore is gone: restore into a new cluster", err)
	}
	return nil, err
}
