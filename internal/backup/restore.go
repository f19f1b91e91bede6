package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

type restoreJob struct {
	RestoreOptions
	session   *admin.Session
	catalog   *catalog
	follows   bool        // The cluster becomes a standby.
	task      restoreTask // prepareRestore resolves it.
	rangeSize int64
	stepSize  int64 // Of the replay.

	manifest  *manifest // Nil if an earlier run has loaded the base.
	marker    marker    // As this run last wrote it.
	isResumed bool
	reporter  *restoreReporter
	lease     restoreLease

	addProgress func(size int64)
	changeCount int64
}

// RestoreBackup verifies the backup in options.Store and loads it into an empty cluster, or continues an interrupted restore of
// the same backup. It requires the admin role. The rows get new commit timestamps, all above the restored one, and the cluster then
// refuses snapshots from before the last of them.
func RestoreBackup(ctx context.Context, session *admin.Session, options RestoreOptions) (Summary, error) {
	job := &restoreJob{RestoreOptions: options, session: session}
	return job.runRestore(ctx, job.finishRestore)
}

// runRestore brings the cluster to the target of its plan, and then calls finish.
func (j *restoreJob) runRestore(ctx context.Context, finish func(context.Context) error) (Summary, error) {
	ctx = coordinator.WithRestoreAccess(ctx)
	defer j.stopLeaseRenewals()
	plan, err := j.prepareRestore(ctx)
	if err != nil {
		return Summary{}, err
	}
	if err := j.claimCluster(ctx, plan); err != nil {
		if errors.Is(err, ErrNotEmpty) || errors.Is(err, errOutdatedPlan) || errors.Is(err, errTakenOver) {
			j.abandonTask(ctx)
		}
		return Summary{}, err
	}
	j.reporter = j.startReporter(ctx)
	defer j.reporter.stopReports()
	if j.manifest != nil && j.manifest.Timestamp != j.marker.baseTS {
		j.manifest = nil
	}
	if j.marker.stage == stageBase {
		err = j.loadBase(ctx)
	}
	if err == nil && j.marker.stage == stageLog {
		err = j.replayChain(ctx, plan.chain, plan.targetTS, j.ReportProgress)
	}
	if err == nil && j.marker.stage == stageLog {
		err = j.checkRestoredRows(ctx)
	}
	if err == nil {
		j.releaseLeases(ctx)
		err = finish(ctx)
	}
	if err != nil {
		return Summary{}, fmt.Errorf("the restore is unfinished: %w", err)
	}
	summary := cmp.Or(j.manifest, &manifest{ClusterID: j.marker.clusterID}).summarizeFiles()
	summary.Timestamp, summary.ChangeCount, summary.IsResumed = max(j.marker.baseTS, j.marker.appliedTS), j.changeCount, j.isResumed
	return summary, nil
}

// prepareRestore plans and verifies the restore, and advances the oracle. It changes no row.
func (j *restoreJob) prepareRestore(ctx context.Context) (plan restorePlan, err error) {
	j.startJob()
	j.catalog, err = j.openCatalog(ctx)
	if err != nil {
		return plan, err
	}
	status, err := j.loadStatus(ctx, j.session)
	if err != nil {
		return plan, err
	}
	j.rangeSize, j.stepSize = int64(status.Settings.RangeSizeBytes), min(int64(max(len(status.Stores), 1))*stepSizePerStore, maxStepSize)
	if !version.DecodePair(j.session.Meta.GetCluster().ClusterVersion).Active.Includes(version.ContinuousBackup) {
		return plan, errors.New("a restore needs a finalized upgrade: run `perkv upgrade finalize`")
	}
	// This check spares the verification of a large backup. claimCluster repeats it.
	var resumed *marker
	err = j.runTransaction(ctx, j.session, func(ctx context.Context, transaction *client.Transaction, current *marker) error {
		resumed = current
		return j.checkCluster(ctx, transaction, current)
	})
	if err == nil {
		j.task, err = j.resolveTask(resumed)
	}
	switch {
	case resumed == nil && j.follows && (err == nil || errors.Is(err, ErrNotEmpty)) &&
		status.Restore != nil && status.Restore.SourceClusterID == j.catalog.ClusterID:
		j.recordPromotion(ctx, 0)
		return plan, fmt.Errorf("%w: it has been promoted, or has finished a restore of this source: make a new cluster the standby", ErrNotEmpty)
	case err != nil:
		return plan, err
	case resumed != nil && (resumed.stage == stageStandby || resumed.stage == stageFinishing):
		if resumed.stage == stageFinishing {
			j.task.targetTS = resumed.appliedTS
		}
		// This call proves the admin role before claimCluster ends a working run.
		return plan, j.advanceOracle(ctx, resumed.appliedTS)
	}
	if resumed == nil {
		if err := j.checkTargetHolds(ctx, status.Holds); err != nil {
			return plan, err
		}
	}
	plan, err = j.catalog.planRestore(ctx, j.task.targetTS, resumed, j.follows)
	if err != nil {
		return plan, err
	}
	if !j.follows {
		j.task.targetTS = plan.targetTS
	}
	if resumed != nil && !j.follows {
		j.reportEvent("continuing the unfinished restore to %s", FormatTimestamp(plan.targetTS))
	} else if j.TargetTS != 0 {
		if err := j.createTargetHold(ctx); err != nil {
			return plan, err
		}
	}
	if err := j.catalog.checkPromotion(ctx); err != nil && j.TargetTS == 0 {
		j.reportEvent("%v", err)
	}
	if j.catalog.isContinuous() {
		j.acquireLease(ctx, plan.startTS)
	}
	if _, err := j.catalog.verifyPlan(ctx, plan); err != nil {
		if resumed == nil && errors.Is(err, ErrDamaged) {
			j.abandonTask(ctx)
		}
		return plan, err
	}
	j.manifest = plan.base
	return plan, j.advanceOracle(ctx, plan.targetTS)
}

// abandonTask deletes the lease and the hold of a run that no repetition can finish.
func (j *restoreJob) abandonTask(ctx context.Context) {
	j.releaseOwnLease(ctx)
	if j.TargetTS != 0 {
		j.deleteTargetHold(ctx, j.TargetTS)
	}
}

func (j *restoreJob) advanceOracle(ctx context.Context, minimumTS kv.Timestamp) error {
	if err := j.callMeta(ctx, j.session, transport.MethodAdvanceOracle, &pb.AdvanceOracleRequest{MinimumTs: minimumTS}); err != nil {
		return fmt.Errorf("advance the timestamp oracle: %w", err)
	}
	return nil
}

// checkCluster requires a cluster that is empty, or whose marker current belongs to a restore that this run can continue.
func (j *restoreJob) checkCluster(ctx context.Context, transaction *client.Transaction, current *marker) error {
	switch {
	case current == nil:
		for row, err := range transaction.ScanRange(ctx, nil, nil, client.ScanOptions{Limit: 1}) {
			return cmp.Or(err, fmt.Errorf("%w: it holds the key %.64q: restore into a new cluster", ErrNotEmpty, row.Key))
		}
	case current.clusterID != j.catalog.ClusterID:
		return current.newOtherBackupError()
	case current.stage == stageStandby && !j.follows:
		return fmt.Errorf("%w: it is a standby: add --follow to keep it one, or run `perkv promote`", ErrNotEmpty)
	case current.stage == stageFinishing && j.follows:
		return fmt.Errorf("%w: its promotion has begun: run `perkv promote` to finish that", ErrNotEmpty)
	case j.TargetTS != 0 && (j.TargetTS < current.appliedTS || current.stage == stageFinishing && j.TargetTS != current.appliedTS):
		return current.newPassedError(j.TargetTS)
	}
	return nil
}

// claimCluster makes this run the owner of a new restore, or of an unfinished one that plan can continue.
func (j *restoreJob) claimCluster(ctx context.Context, plan restorePlan) error {
	run := rand.Text()
	return j.runTransaction(ctx, j.session, func(ctx context.Context, transaction *client.Transaction, current *marker) error {
		if err := j.checkCluster(ctx, transaction, current); err != nil {
			return err
		}
		switch {
		case current != nil:
			if err := j.checkPlan(plan, current); err != nil {
				return err
			}
			j.marker, j.isResumed = *current, j.isResumed || current.run != run
		case plan.base == nil:
			return errTakenOver // Another run has finished the restore since it was planned.
		default:
			j.marker = marker{clusterID: plan.base.ClusterID, baseTS: plan.base.Timestamp, stage: stageBase}
		}
		j.marker.task = j.task
		if j.marker.run = run; j.marker.restoreTS == 0 {
			j.marker.restoreTS = kv.Timestamp(transaction.GetTimestamp())
		}
		return writeMarker(transaction, &j.marker)
	})
}

// checkOwner returns errTakenOver unless current, which may be nil, belongs to this run.
func (j *restoreJob) checkOwner(current *marker) error {
	if current == nil || current.run != j.marker.run {
		return errTakenOver
	}
	return nil
}

// checkOwnership fences a run that another has replaced. The read needs no lock: if the marker changes after snapshot,
// a load at snapshot skips every key that is written later.
func (j *restoreJob) checkOwnership(ctx context.Context, snapshot *client.Snapshot) error {
	current, err := readMarker(ctx, snapshot)
	return cmp.Or(err, j.checkOwner(current))
}

// enterStage moves the marker to stage, unless it is there. It records a safe point above every earlier commit of the restore.
func (j *restoreJob) enterStage(ctx context.Context, stage string) error {
	var next marker
	err := j.runTransaction(ctx, j.session, func(_ context.Context, transaction *client.Transaction, current *marker) error {
		if err := j.checkOwner(current); err != nil {
			return err
		}
		if next = *current; next.stage == stage {
			return nil
		}
		next.stage, next.appliedTS, next.safePoint = stage, max(next.appliedTS, next.baseTS), kv.Timestamp(transaction.GetTimestamp())
		return writeMarker(transaction, &next)
	})
	if err == nil {
		j.marker = next
	}
	return err
}

func (j *restoreJob) loadBase(ctx context.Context) error {
	if err := j.setRangeState(ctx, j.session, j.marker.getRangeState()); err != nil {
		return err
	}
	if err := j.loadFiles(ctx, j.rangeSize); err != nil {
		return err
	}
	if err := j.compareCluster(ctx); err != nil {
		return err
	}
	return j.enterStage(ctx, stageLog)
}

func (j *restoreJob) finishRestore(ctx context.Context) error {
	if j.marker.appliedTS != j.task.targetTS {
		return fmt.Errorf("the replay has ended at %s: expected %s", FormatTimestamp(j.marker.appliedTS), FormatTimestamp(j.task.targetTS))
	}
	if err := j.recordTimestampBand(ctx, j.session, &j.marker); err != nil {
		return err
	}
	if err := j.enterStage(ctx, stageFinishing); err != nil {
		return err
	}
	return j.finishProtectedRestore(ctx, j.session, &j.marker)
}
