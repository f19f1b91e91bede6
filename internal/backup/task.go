package backup

import (
	"cmp"
	"errors"
	"fmt"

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
	goal := "a standby"
	if recorded.mode != modeFollow {
		goal = "the time " + FormatTimestamp(recorded.targetTS)
	}
	return requested, fmt.Errorf("%w: its unfinished restore leads to %s: finish it with %s, or add --change-target to give that up",
		ErrNotEmpty, goal, recorded.formatFlags())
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
	case recorded.targetTS != 0 && recorded.targetTS != j.task.targetTS, current.stage == stageFinishing, plan.chain == nil:
		return errOutdatedPlan
	case current.stage == stageBase && (plan.base == nil || plan.base.Timestamp != current.baseTS):
		return errOutdatedPlan
	case plan.startTS > max(current.baseTS, current.appliedTS), !j.follows && current.appliedTS > plan.targetTS:
		return errOutdatedPlan
	}
	return nil
}
