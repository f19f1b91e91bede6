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

var errNotStandby = errors.New("the cluster is not a standby: check --endpoints, or make an empty cluster one with `perkv restore --follow`")

// Promotion describes a promoted standby.
type Promotion struct {
	SourceClusterID string       `json:"source_cluster_id"`
	Timestamp       kv.Timestamp `json:"timestamp,string"` // The cluster has exactly the commits of its source up to it.
}

// PromoteStandby makes a standby writable. If waitsForApplier is set, it first lets a working applier apply what the backup holds.
// A repeated call finishes an interrupted one, and returns the same result. It does not use options.Store.
func PromoteStandby(ctx context.Context, session *admin.Session, options Options, waitsForApplier bool) (Promotion, error) {
	options.startJob()
	current, err := options.loadMarker(ctx, session)
	if err == nil && current != nil && current.stage == stageStandby && waitsForApplier {
		err = options.waitForApplier(ctx, session)
	}
	if err != nil {
		return Promotion{}, err
	}
	// This transaction fixes the timestamp, and fences the applier.
	err = options.runTransaction(ctx, session, func(_ context.Context, transaction *client.Transaction, m *marker) error {
		if current = m; m == nil || m.stage == stageFinishing {
			return nil
		} else if m.stage != stageStandby {
			return errors.New("the cluster is not a standby yet: let `perkv restore` load its backup, or run it again if it has stopped")
		}
		m.run, m.stage, m.safePoint = promotionRun, stageFinishing, kv.Timestamp(transaction.GetTimestamp())
		return writeMarker(transaction, m)
	})
	if err != nil {
		return Promotion{}, err
	}
	if current == nil {
		return options.confirmPromotion(ctx, session)
	}
	if err := options.finishProtectedRestore(ctx, session, current); err != nil {
		return Promotion{}, fmt.Errorf("the promotion at %s is unfinished: %w", FormatTimestamp(current.appliedTS), err)
	}
	return Promotion{current.clusterID, current.appliedTS}, nil
}

// confirmPromotion returns the result of an earlier promotion. It also opens a range that a recovery has since returned to an
// earlier state.
func (o *Options) confirmPromotion(ctx context.Context, session *admin.Session) (Promotion, error) {
	record, err := o.fetchRestoreRecord(ctx, session)
	if err != nil {
		return Promotion{}, err
	}
	if record.GetState().GetPhase() != pb.RestorePhase_RESTORE_PHASE_FINISHED {
		return Promotion{}, errNotStandby
	}
	o.reportEvent("the cluster was already writable, after an earlier promotion or restore: if you expected a standby, check --endpoints")
	return Promotion{record.SourceClusterId, record.AppliedTs}, o.setRangeState(ctx, session, record.State)
}

func (o *Options) fetchRestoreRecord(ctx context.Context, session *admin.Session) (*pb.RestoreRecord, error) {
	status := &pb.GetStatusResponse{}
	err := o.retryStep(ctx, func(ctx context.Context) error {
		return session.Meta.Call(ctx, transport.MethodGetStatus, &pb.Empty{}, status)
	})
	return status.Restore, err
}

// waitForApplier returns once the applier has applied a listing that it began after this call, or does not work. The timeouts decide
// only how many commits the promotion includes.
func (o *Options) waitForApplier(ctx context.Context, session *admin.Session) error {
	startTS, err := o.fetchTimestamp(ctx, session)
	if err != nil {
		return err
	}
	var targetTS, appliedTS kv.Timestamp
	notice := rate.Sometimes{Interval: warningInterval}
	for progressTime := time.Now(); ; {
		record, err := o.fetchRestoreRecord(ctx, session)
		if err != nil {
			return err
		}
		if targetTS == 0 && record.GetListingTs() > startTS {
			targetTS = record.StoredTs
		}
		if record.GetAppliedTs() > appliedTS {
			appliedTS, progressTime = record.AppliedTs, time.Now()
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
