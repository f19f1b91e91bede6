package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// A promotion stops waiting for an applier that has sent no report for applierSilenceMs, or applied nothing for applierStallTimeout.
	applierSilenceMs    = 3000
	applierStallTimeout = 10 * time.Second
	applierStartDelay   = 2 * time.Second // For the first report of an applier that starts together with the promotion.
	applierPollInterval = 100 * time.Millisecond
	promotionRun        = "promotion"
)

var (
	errNotStandby    = errors.New("the cluster is not a standby: check --endpoints, or make an empty cluster one with `perkv restore --follow`")
	errNotStandbyYet = errors.New("the cluster is not a standby yet: let `perkv restore` load its backup, or run it again if it has stopped")
)

// Promotion describes a promoted standby.
type Promotion struct {
	SourceClusterID string `json:"source_cluster_id"`
	// The cluster has exactly the commits of its source up to Timestamp. It is 0 if a recovery of meta has since lost it.
	Timestamp      kv.Timestamp `json:"timestamp,string"`
	Epoch          uint32       `json:"promotion_epoch"`
	IsSourceFenced bool         `json:"is_source_fenced"` // This call has made the source reject every write.
	HasEveryCommit bool         `json:"has_every_commit"` // The fenced source has no commit after Timestamp.
}

// PromotionOptions configures a promotion. It does not use Store.
type PromotionOptions struct {
	Options
	// WaitsForApplier first lets a working applier apply what the backup holds. With Source, the promotion then fails unless it has
	// applied every commit.
	WaitsForApplier bool
	Source          *admin.Session // If not nil, the standby's source, which the promotion fences first.
}

// PromoteStandby makes a standby writable. A repeated call finishes an interrupted one, and returns the same timestamp.
//
// The fence of the source and the rise of the promotion epoch cannot be undone, so checkStandby precedes both.
func PromoteStandby(ctx context.Context, session *admin.Session, options PromotionOptions) (promotion Promotion, err error) {
	options.startJob()
	current, err := options.loadStandbyMarker(ctx, session)
	if err != nil {
		return promotion, err
	}
	sourceID, err := options.findSource(ctx, session, current)
	if err != nil {
		return promotion, err
	}
	promotion.SourceClusterID, promotion.IsSourceFenced = admin.FormatClusterID(sourceID), options.Source != nil
	if options.Source != nil && options.Source.Meta.GetCluster().ClusterId != sourceID {
		return promotion, fmt.Errorf("--source-endpoints belongs to cluster %s: expected the standby's source, cluster %s",
			getClusterID(options.Source), promotion.SourceClusterID)
	}
	isStandby := current != nil && current.stage == stageStandby
	if isStandby {
		if err := options.checkStandby(ctx, session, current); err != nil {
			return promotion, err
		}
	} else if options.Source != nil && options.WaitsForApplier {
		if err := options.checkLateFence(ctx, session, current); err != nil {
			return promotion, err
		}
	}
	var fenceTS kv.Timestamp
	if options.Source != nil {
		if fenceTS, err = options.fenceSource(ctx, options.Source, session.Meta.GetCluster().ClusterId); err != nil {
			return promotion, err
		}
	}
	if isStandby {
		if err := options.catchUp(ctx, session, fenceTS); err != nil && options.Source != nil {
			return promotion, fmt.Errorf("the source is fenced: %w", err)
		} else if err != nil {
			return promotion, err
		}
		if err := options.recordTimestampBand(ctx, session, current); err != nil {
			return promotion, err
		}
	}
	if promotion.Epoch, err = options.raisePromotionEpoch(ctx, session, sourceID); err != nil {
		return promotion, err
	}
	if promotion.Timestamp, err = options.finishPromotion(ctx, session, promotion.SourceClusterID); err != nil {
		return promotion, err
	}
	promotion.HasEveryCommit = options.reportMissingCommits(ctx, session, promotion.Timestamp, fenceTS)
	return promotion, ctx.Err()
}

// findSource returns the id of the source of a cluster that can be promoted, or has been. current is its marker, or nil.
func (o *Options) findSource(ctx context.Context, session *admin.Session, current *marker) (uint64, error) {
	switch {
	case current == nil || current.stage == stageFinishing:
	case current.stage == stageStandby:
		return kv.ParseClusterID(current.clusterID)
	default:
		return 0, errNotStandbyYet
	}
	// Only the lineage distinguishes a promoted standby from a restored copy. Unlike the record of the restore, it survives a
	// recovery of meta.
	status, err := o.fetchStatus(ctx, session)
	if err != nil {
		return 0, err
	}
	replacedIDs := status.Lineage.GetReplacedClusterIds()
	if len(replacedIDs) == 0 || current != nil && current.clusterID != admin.FormatClusterID(replacedIDs[len(replacedIDs)-1]) {
		return 0, errNotStandby
	}
	return replacedIDs[len(replacedIDs)-1], nil
}

// catchUp waits for the applier, if o says so. sourceTS is 0, or a timestamp of o.Source up to which the standby must then have every
// commit. The oracle passes it, so that the promotion discards every cursor and snapshot from before it.
func (o *PromotionOptions) catchUp(ctx context.Context, session *admin.Session, sourceTS kv.Timestamp) error {
	if o.WaitsForApplier {
		if err := o.waitForApplier(ctx, session, sourceTS); err != nil {
			return err
		}
	}
	if sourceTS == 0 {
		return nil
	}
	current, err := o.loadMarker(ctx, session)
	if err != nil || current == nil {
		return err
	}
	if o.WaitsForApplier {
		if err := o.checkNoCommits(ctx, o.Source, current.appliedTS, sourceTS); err != nil {
			return newLagError(current.appliedTS, err)
		}
	}
	return o.callMeta(ctx, session, transport.MethodAdvanceOracle, &pb.AdvanceOracleRequest{MinimumTs: sourceTS})
}

// finishPromotion returns the timestamp of the source that the cluster has reached.
func (o *Options) finishPromotion(ctx context.Context, session *admin.Session, sourceClusterID string) (kv.Timestamp, error) {
	var current *marker
	// This transaction fixes the timestamp, and fences the applier.
	err := o.runTransaction(ctx, session, func(_ context.Context, transaction *client.Transaction, m *marker) error {
		if current = m; m == nil || m.stage == stageFinishing {
			return nil
		} else if m.stage != stageStandby {
			return errNotStandbyYet
		}
		m.run, m.stage, m.safePoint = promotionRun, stageFinishing, kv.Timestamp(transaction.GetTimestamp())
		return writeMarker(transaction, m)
	})
	if err != nil {
		return 0, err
	}
	if current == nil {
		return o.confirmPromotion(ctx, session, sourceClusterID)
	}
	if err := o.finishProtectedRestore(ctx, session, current); err != nil {
		return 0, fmt.Errorf("the promotion at %s is unfinished: %w", FormatTimestamp(current.appliedTS), err)
	}
	return current.appliedTS, nil
}

// confirmPromotion returns the timestamp of the earlier promotion, or 0 if a recovery of meta has lost it. It also opens a range that
// a recovery has since returned to an earlier state.
func (o *Options) confirmPromotion(ctx context.Context, session *admin.Session, sourceClusterID string) (kv.Timestamp, error) {
	status, err := o.fetchStatus(ctx, session)
	if err != nil {
		return 0, err
	}
	o.reportEvent("the cluster was already writable, after an earlier promotion: if you expected a standby, check --endpoints")
	record := status.Restore
	if record.GetState().GetPhase() != pb.RestorePhase_RESTORE_PHASE_FINISHED || record.SourceClusterId != sourceClusterID {
		return 0, nil
	}
	return record.AppliedTs, o.setRangeState(ctx, session, record.State)
}

// waitForApplier returns once the applier has reached targetTS, or does not work. If targetTS is 0, it is the end of a listing that the
// applier began after this call. The timeouts decide only how many commits the promotion includes.
func (o *Options) waitForApplier(ctx context.Context, session *admin.Session, targetTS kv.Timestamp) error {
	startTS, err := o.fetchTimestamp(ctx, session)
	if err != nil {
		return err
	}
	var appliedTS kv.Timestamp
	notice := rate.Sometimes{Interval: warningInterval}
	for progressTime := time.Now(); ; {
		status, err := o.fetchStatus(ctx, session)
		if err != nil {
			return err
		}
		record := status.Restore
		if targetTS == 0 && record.GetListingTs() > startTS {
			targetTS = record.StoredTs
		}
		if record.GetAppliedTs() > appliedTS {
			appliedTS, progressTime = record.AppliedTs, time.Now()
			o.progress.recordProgress()
		}
		switch {
		case targetTS != 0 && appliedTS >= targetTS, record.GetState().GetPhase() == pb.RestorePhase_RESTORE_PHASE_FINISHED:
			return nil
		case record.GetReportAgeMs() >= applierSilenceMs && time.Since(progressTime) >= applierStartDelay:
			o.reportEvent("`perkv restore --follow` does not run, so the backup may hold later commits than the promotion includes")
			return nil
		case time.Since(progressTime) >= applierStallTimeout:
			o.reportEvent("`perkv restore --follow` makes no progress, so the backup may hold later commits than the promotion includes: %s",
				cmp.Or(record.GetFailure(), "check its storage"))
			return nil
		}
		notice.Do(func() { o.reportEvent("applying the rest of the backup, after %s", FormatTimestamp(appliedTS)) })
		if err := retry.Sleep(ctx, applierPollInterval); err != nil {
			return err
		}
	}
}
