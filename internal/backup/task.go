package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
)

// The values of restoreTask.mode.
const (
	modeNewest = "newest"
	modeAt     = "at"
	modeFollow = "follow"
)

// noBackupID stands for the empty BackupID of a single backup in the marker.
const noBackupID = "single"

// restoreTask is what the first run of a restore was asked for, with its time resolved. It is zero in a marker of cluster version 2.
type restoreTask struct {
	mode     string
	targetTS kv.Timestamp // It is 0 in modeFollow.
	backupID string
}

// formatFlags returns the flags that continue t.
func (t restoreTask) formatFlags() string {
	if t.mode == modeFollow {
		return "--follow"
	}
	return fmt.Sprintf("--at %d", t.targetTS)
}

// buildTask returns the task that the options of j describe. In modeNewest, the plan resolves targetTS.
func (j *restoreJob) buildTask() restoreTask {
	task := restoreTask{mode: modeNewest, targetTS: j.TargetTS, backupID: cmp.Or(j.catalog.BackupID, noBackupID)}
	if j.follows {
		task.mode = modeFollow
	} else if j.TargetTS != 0 {
		task.mode = modeAt
	}
	return task
}

// resolveTask returns the task of this run, given the marker current, which may be nil. That is the recorded task, unless the
// operator changes it.
func (j *restoreJob) resolveTask(current *marker) (restoreTask, error) {
	requested := j.buildTask()
	// A single backup has no id, so its timestamp identifies it. A standby can outlast that base once a continuous backup has adopted it.
	if current != nil && (!j.catalog.isContinuous() || current.task.backupID == noBackupID && current.task.mode != modeFollow) &&
		!slices.Contains(j.catalog.bases, baseEntry{timestamp: current.baseTS}) {
		return requested, current.newOtherBackupError()
	}
	if current == nil || current.task.mode == "" {
		return requested, nil
	}
	recorded := current.task
	// Two backups of one cluster can have different commits at the same timestamps, if the cluster has lost some. A single backup that
	// has become the first base of a continuous one is still the same backup.
	if recorded.backupID != requested.backupID && recorded.backupID != noBackupID {
		return requested, fmt.Errorf("%w: its unfinished restore reads another backup of cluster %s: pass that one, or use a new cluster",
			ErrNotEmpty, current.clusterID)
	}
	if j.ChangesTarget && current.stage != stageFinishing {
		return requested, nil
	}
	if requested.mode == modeAt && requested.targetTS == recorded.targetTS || requested.mode != modeAt && requested.mode == recorded.mode {
		recorded.backupID = requested.backupID
		return recorded, nil
	}
	return requested, recorded.newMismatchError()
}

// newMismatchError rejects a run whose task differs from the recorded task t.
func (t restoreTask) newMismatchError() error {
	goal := "a standby"
	if t.mode != modeFollow {
		goal = "the time " + FormatTimestamp(t.targetTS)
	}
	return fmt.Errorf("%w: its unfinished restore leads to %s: finish it with %s, or add --change-target to give that up",
		ErrNotEmpty, goal, t.formatFlags())
}

var errOutdatedPlan = errors.New("another restore has started or advanced while this one verified the backup: let that one finish")

// checkPlan returns errOutdatedPlan unless plan continues current towards the task of j.
func (j *restoreJob) checkPlan(plan restorePlan, current *marker) error {
	recorded, err := j.resolveTask(current)
	switch {
	case err != nil:
		return err
	case current.stage == stageStandby || current.stage == stageFinishing && j.task.targetTS == current.appliedTS:
		return nil
	case current.dividedTS > plan.targetTS:
		return current.newPassedError(plan.targetTS)
	case recorded.targetTS != 0 && recorded.targetTS != j.task.targetTS, current.stage == stageFinishing, plan.chain == nil:
		return errOutdatedPlan
	case current.stage == stageBase && (plan.base == nil || plan.base.Timestamp != current.baseTS):
		return errOutdatedPlan
	case plan.startTS > max(current.baseTS, current.appliedTS), !j.follows && current.appliedTS > plan.targetTS:
		return errOutdatedPlan
	}
	return nil
}

// Until the marker exists, a hold in the cluster records the --at of a restore in its name, because a verification can take hours. It
// changes no row, and lapses by itself.
const (
	targetHoldPrefix = "restore-at/"
	targetHoldTTL    = 24 * time.Hour
)

// checkTargetHolds returns an error if a run that has yet to claim the cluster had another time. With ChangesTarget, it deletes that hold.
func (j *restoreJob) checkTargetHolds(ctx context.Context, holds []admin.Hold) error {
	for _, hold := range holds {
		text, hasPrefix := strings.CutPrefix(hold.Name, targetHoldPrefix)
		recordedTS, err := strconv.ParseUint(text, 10, 64)
		if !hasPrefix || err != nil || recordedTS == j.TargetTS {
			continue
		}
		if !j.ChangesTarget {
			return restoreTask{mode: modeAt, targetTS: recordedTS}.newMismatchError()
		}
		j.deleteTargetHold(ctx, recordedTS)
	}
	return nil
}

func (j *restoreJob) createTargetHold(ctx context.Context) error {
	return j.retryStep(ctx, func(ctx context.Context) error {
		currentTS, err := j.session.Meta.GetTimestamp(ctx)
		if err != nil {
			return err
		}
		return j.session.Client.CreateHold(ctx, fmt.Sprint(targetHoldPrefix, j.TargetTS), client.Timestamp(currentTS), targetHoldTTL)
	})
}

// deleteTargetHold ignores a failure, because the end of a restore deletes every hold.
func (j *restoreJob) deleteTargetHold(ctx context.Context, targetTS kv.Timestamp) {
	_ = j.retryStep(ctx, func(ctx context.Context) error {
		return j.session.Client.DeleteHold(ctx, fmt.Sprint(targetHoldPrefix, targetTS))
	})
}
