package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/feed"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

var errRecoveredStandby = errors.New("`perkv recover` has rebuilt ranges of this cluster, so it may lack commits that it had applied")

// checkStandby returns an error if the promotion of the standby with the marker current could not finish now. It changes nothing
// but the standby's oracle.
func (o *PromotionOptions) checkStandby(ctx context.Context, session *admin.Session, current *marker) error {
	if err := o.resolveLocks(ctx, session); err != nil {
		return fmt.Errorf("a promotion needs every range of the standby: %w", err)
	}
	if o.WaitsForApplier {
		if err := o.checkNoRecovery(ctx, session, current.restoreTS); errors.Is(err, errRecoveredStandby) {
			return fmt.Errorf("%w: make a new cluster the standby, or pass --no-wait to give them up", err)
		} else if err != nil {
			return err
		}
	}
	if o.Source == nil {
		return nil
	}
	if err := o.rehearseFence(ctx, session); err != nil {
		return fmt.Errorf("this command has not fenced the source: %w", err)
	}
	return nil
}

// rehearseFence takes the steps that follow the fence of o.Source, for its present timestamp. That proves the availability of its
// ranges, a working backup and applier, a log without a gap, and the admin role on the standby.
func (o *PromotionOptions) rehearseFence(ctx context.Context, session *admin.Session) error {
	status, err := o.fetchStatus(ctx, o.Source)
	if err != nil || status.Lineage.GetSuccessorClusterId() != 0 { // fenceSource completes that fence, or rejects a second successor.
		return err
	}
	if err := o.resolveLocks(ctx, o.Source); err != nil {
		return fmt.Errorf("a fence needs every range of the source, or else isolate it and omit --source-endpoints: %w", err)
	}
	sourceTS, err := o.fetchTimestamp(ctx, o.Source)
	if err != nil {
		return err
	}
	return o.catchUp(ctx, session, sourceTS)
}

// checkNoRecovery returns errRecoveredStandby if a recovery has rebuilt a range of the cluster since restoreTS.
func (o *Options) checkNoRecovery(ctx context.Context, session *admin.Session, restoreTS kv.Timestamp) error {
	status, err := o.fetchStatus(ctx, session)
	if err != nil || status.Epochs.GetStoreEpoch() == 0 {
		return err
	}
	err = o.readEmptyInterval(ctx, session, feed.Config{StartTS: restoreTS})
	if kv.HasCode(err, pb.Code_CODE_SNAPSHOT_TOO_OLD) {
		return errRecoveredStandby
	}
	return err
}

// reportMissingCommits reports why the cluster, which was promoted at promotionTS, may lack commits of its source. fenceTS is 0 without
// o.Source. hasEveryCommit is true only on proof.
func (o *PromotionOptions) reportMissingCommits(
	ctx context.Context, session *admin.Session, promotionTS, fenceTS kv.Timestamp,
) (hasEveryCommit bool) {
	status, err := o.fetchStatus(ctx, session)
	if err == nil && promotionTS == 0 {
		err = errors.New("`perkv recover meta` has lost the timestamp of the promotion, which its first run has printed")
	} else if err == nil {
		err = o.checkNoRecovery(ctx, session, status.Restore.GetState().GetRestoreTs())
	}
	if err != nil {
		o.reportEvent("this cluster may lack commits: %v", err)
		return false
	}
	if o.Source == nil {
		return false
	}
	if err = o.checkNoCommits(ctx, o.Source, promotionTS, fenceTS); err != nil {
		o.reportEvent("this cluster may lack commits, which `perkv watch --after %d` lists on the source: %v", promotionTS, err)
	}
	return err == nil
}
