package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
)

// checkStandby returns an error if the promotion of the standby with the marker current could not finish now. It changes nothing
// but the standby's oracle, and the version of its marker.
func (o *PromotionOptions) checkStandby(ctx context.Context, session *admin.Session, current *marker) error {
	if err := o.resolveLocks(ctx, session); err != nil {
		return fmt.Errorf("a promotion needs every range of the standby: %w", err)
	}
	if o.WaitsForApplier {
		if err := o.checkNoLoss(ctx, session, current.restoreTS); errors.Is(err, errLostRows) {
			return fmt.Errorf("%w: make a new cluster the standby, or pass --no-wait to give them up", err)
		} else if err != nil {
			return err
		}
	}
	if err := o.runTransaction(ctx, session, func(_ context.Context, transaction *client.Transaction, m *marker) error {
		if m == nil {
			return nil
		}
		return writeMarker(transaction, m)
	}); err != nil {
		return fmt.Errorf("the standby accepts no write: %w", err)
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
	if o.WaitsForApplier {
		if err := o.checkDiskSpace(ctx, session); err != nil {
			return err
		}
	}
	if err := o.resolveLocks(ctx, o.Source); err != nil {
		return fmt.Errorf("a fence needs every range of the source, or else isolate it and omit --source-endpoints: %w", err)
	}
	sourceTS, err := o.fetchTimestamp(ctx, o.Source)
	if err != nil {
		return err
	}
	if err := o.catchUp(ctx, session, sourceTS); err != nil || !o.WaitsForApplier {
		return err
	}
	// An interval without commits passes catchUp although nothing would apply the next one. A working backup stores such intervals too.
	current, err := o.loadMarker(ctx, session)
	if err == nil && current != nil && current.appliedTS < sourceTS {
		return newLagError(current.appliedTS, errors.New("the backup or the applier does not work"))
	}
	return err
}

func newLagError(appliedTS kv.Timestamp, cause error) error {
	return fmt.Errorf("the standby has only reached %s: let `perkv backup --follow` and `perkv restore --follow` "+
		"run, or pass --no-wait to give up the rest: %w", FormatTimestamp(appliedTS), cause)
}

// checkLateFence returns an error if the cluster, whose promotion has fixed its timestamp, would fence a source that may have later
// commits. It could be the cluster of a drill. current is its marker, or nil. A timestamp that a recovery of meta has lost prevents no fence.
func (o *PromotionOptions) checkLateFence(ctx context.Context, session *admin.Session, current *marker) error {
	if status, err := o.fetchStatus(ctx, o.Source); err != nil || status.Lineage.GetSuccessorClusterId() != 0 {
		return err
	}
	status, err := o.fetchStatus(ctx, session)
	if err != nil {
		return err
	}
	promotionTS := status.Restore.GetAppliedTs()
	if current != nil {
		promotionTS = current.appliedTS
	} else if promotionTS == 0 {
		return nil
	}
	sourceTS, err := o.fetchTimestamp(ctx, o.Source)
	if err == nil {
		err = o.checkNoCommits(ctx, o.Source, promotionTS, sourceTS)
	}
	if err != nil {
		return fmt.Errorf("this command has not fenced the source, because this cluster was already promoted at %s and may lack its later "+
			"commits: check --endpoints, or pass --no-wait to give them up: %w", FormatTimestamp(promotionTS), err)
	}
	return nil
}

// checkDiskSpace returns an error if a store of the cluster reports a full disk.
func (o *Options) checkDiskSpace(ctx context.Context, session *admin.Session) error {
	status, err := o.fetchStatus(ctx, session)
	for _, store := range status.Stores {
		if err == nil && store.IsLive && store.Statistics.GetIsDiskFull() {
			err = fmt.Errorf("the disk of the standby's store %d is full: free space, or pass --no-wait", store.NodeId)
		}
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
		err = o.checkNoLoss(ctx, session, status.Restore.GetState().GetRestoreTs())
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
