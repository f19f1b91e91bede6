package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/objectstore"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	logPollInterval = 250 * time.Millisecond
	// lossCheckInterval is the time between two checks of a standby for a loss of its own data.
	lossCheckInterval = 5 * time.Second
	// creationTimeout is the time for which a standby waits for a backup to appear in an absent or empty location.
	creationTimeout = 5 * time.Second
	// maxFailureDelay bounds the time between two attempts of a job that follows.
	maxFailureDelay = 2 * time.Second
)

// FollowBackup restores the backup in options.Store as RestoreBackup does, but makes the cluster a read-only standby, and then applies
// each new log object. It outlasts every failure from then on, and ends with ctx, with a promotion, or when another process takes over.
func FollowBackup(ctx context.Context, session *admin.Session, options Options) (isPromoted bool, err error) {
	options.startJob()
	current, err := options.loadStandbyMarker(ctx, session)
	if err == nil && current == nil {
		err = options.waitForBase(ctx)
	}
	if err != nil {
		return false, err
	}
	job := &restoreJob{RestoreOptions: RestoreOptions{Options: options}, session: session, follows: true}
	_, err = job.runRestore(ctx, func(ctx context.Context) error {
		err := job.followLog(ctx)
		if errors.Is(err, errTakenOver) {
			isPromoted, err = job.findPromotion(ctx)
		}
		return err
	})
	return isPromoted, err
}

// waitForBase lets a standby start together with its backup.
func (o *Options) waitForBase(ctx context.Context) error {
	for startTime := time.Now(); ; {
		c, err := o.openCatalog(ctx)
		if err == nil && c.isContinuous() {
			if base, err := c.findOptionalBase(ctx, 0); base != nil || err != nil {
				return err
			}
		} else if !errors.Is(err, objectstore.ErrNotFound) || time.Since(startTime) >= creationTimeout {
			return err
		}
		o.warnings.Do(func() {
			o.reportEvent("waiting for `perkv backup --follow` to finish a base in %s", o.Store.GetLocation())
		})
		if err := retry.Sleep(ctx, logPollInterval); err != nil {
			return err
		}
	}
}

// findPromotion returns errTakenOver if another applier, and not a promotion, has replaced this run.
func (j *restoreJob) findPromotion(ctx context.Context) (isPromoted bool, err error) {
	current, err := j.loadStandbyMarker(ctx, j.session)
	if err == nil && current != nil && current.stage != stageFinishing {
		err = errTakenOver
	}
	if err != nil {
		return false, err
	}
	j.recordPromotion(ctx, cmp.Or(current, &marker{}).appliedTS)
	return true, nil
}

// followLog returns nil once ctx has ended.
func (j *restoreJob) followLog(ctx context.Context) error {
	if source := j.catalog.descriptor; source.PromotionEpoch > 0 {
		lineage := &pb.Lineage{PromotionEpoch: source.PromotionEpoch, ReplacedClusterIds: source.ReplacedClusterIDs}
		if err := j.callMeta(ctx, j.session, transport.MethodRecordLineage, lineage); err != nil {
			return err
		}
	}
	if err := j.enterStage(ctx, stageStandby); err != nil {
		return err
	}
	if err := j.openRanges(ctx, j.session, &j.marker); err != nil {
		return err
	}
	j.reporter.updateRecord(func(record *pb.RestoreRecord) {
		record.State, record.AppliedTs = j.marker.getRangeState(), j.marker.appliedTS
	})
	j.reportEvent("the cluster is a standby at %s, and follows %s", FormatTimestamp(j.marker.appliedTS), j.Store.GetLocation())
	var checkTime time.Time // Of the last checkNoLoss that has passed.
	for {
		startTime, delay := time.Now(), logPollInterval
		var err error
		if time.Since(checkTime) >= lossCheckInterval {
			if err = j.checkRestoredRows(ctx); err == nil {
				checkTime = startTime
			}
		}
		if err == nil {
			err = j.applyNewObjects(ctx)
		}
		if errors.Is(err, errTakenOver) {
			if _, lossErr := j.loadStandbyMarker(ctx, j.session); errors.Is(lossErr, errLostRows) {
				err = lossErr
			}
		}
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, errTakenOver):
			return err
		case err != nil:
			j.reportRetry(err)
			startTime, delay = time.Now(), maxFailureDelay
		}
		j.reporter.updateRecord(func(record *pb.RestoreRecord) { record.Failure = formatFailure(err) })
		if retry.Sleep(ctx, delay-time.Since(startTime)) != nil {
			return nil
		}
	}
}

// checkRestoredRows is checkNoLoss for this run. It returns errTakenOver first, so that an applier notices a promotion despite a loss.
func (j *restoreJob) checkRestoredRows(ctx context.Context) error {
	err := j.checkNoLoss(ctx, j.session, j.marker.restoreTS)
	if !errors.Is(err, errLostRows) {
		return err
	}
	current, loadErr := j.loadMarker(ctx, j.session)
	if loadErr != nil {
		return loadErr
	}
	return cmp.Or(j.checkOwner(current), fmt.Errorf("%w: restore into a new cluster", err))
}

// applyNewObjects applies the log up to its present end. It starts from the marker, because a failed call may have committed.
func (j *restoreJob) applyNewObjects(ctx context.Context) error {
	listingTS, err := j.fetchTimestamp(ctx, j.session)
	if err != nil {
		return err
	}
	current, err := j.loadMarker(ctx, j.session)
	if err != nil {
		return err
	}
	if err := j.checkOwner(current); err != nil {
		return err
	}
	j.marker = *current
	chain, err := j.catalog.listChain(ctx, current.appliedTS, 0)
	if err != nil {
		return err
	}
	j.reporter.updateRecord(func(record *pb.RestoreRecord) {
		record.ListingTs, record.StoredTs, record.AppliedTs = listingTS, chain.lastTS, current.appliedTS
	})
	if err := j.replayChain(ctx, chain, chain.endTS, nil); err != nil || !chain.hasGap() {
		return err
	}
	return fmt.Errorf("%w: a standby cannot pass a gap: if it persists, make a new cluster the standby", j.catalog.newGapError(chain))
}
