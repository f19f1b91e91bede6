package multiraft

import "time"

const (
	// A checkpoint is due after checkpointInterval. Under steady writes whose flush would be premature, it is due after
	// maxCheckpointInterval: a flush causes as many compactions as a larger one. See journal/long-run.md.
	checkpointInterval    = 30 * time.Second
	maxCheckpointInterval = 4 * time.Minute
	// Writes are steady while they apply a steadySizeDivisor-th of MaxLogSize in every steadyWindow.
	steadyWindow      = 5 * time.Second
	steadySizeDivisor = 1024
)

// checkpointTimer decides when a checkpoint is due by time.
type checkpointTimer struct {
	checkpointTime time.Time
	// The last time at which the applied bytes had grown by the steady size, and those bytes.
	progressTime time.Time
	progressSize int64
}

// resetTimer follows a checkpoint.
func (t *checkpointTimer) resetTimer() { *t = checkpointTimer{checkpointTime: time.Now()} }

// checkIsDue takes the bytes that were applied since resetTimer. It must be called several times in a steadyWindow.
func (t *checkpointTimer) checkIsDue(appliedSize, maxLogSize int64, isFlushPremature bool) bool {
	if appliedSize-t.progressSize >= maxLogSize/steadySizeDivisor {
		t.progressTime, t.progressSize = time.Now(), appliedSize
	}
	if isFlushPremature && time.Since(t.progressTime) < steadyWindow {
		return time.Since(t.checkpointTime) >= maxCheckpointInterval
	}
	return time.Since(t.checkpointTime) >= checkpointInterval
}
