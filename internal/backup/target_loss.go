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
