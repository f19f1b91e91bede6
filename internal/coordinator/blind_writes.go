package coordinator

import (
	"sync/atomic"
	"time"
)

// A blind transaction has read nothing and writes to one range, so no store has responded to it before its commit. If that range cannot
// write, a prewrite fails definitely, whereas a one-phase commit has an unknown outcome. An occasional one therefore takes two phases. A
// continuous writer often has a commit in flight at a failure anyway. It saves a Raft entry and a sync by sending a leaderProbe instead of
// the prewrite. See journal/side-workloads.md.
const (
	// A writer is continuous after minContinuousCommitCount commits, each within maxContinuousCommitInterval of the previous one.
	minContinuousCommitCount    = 16
	maxContinuousCommitInterval = 100 * time.Millisecond
)

// blindWriteHistory tracks the blind transactions that a coordinator has committed in one range.
type blindWriteHistory struct {
	commitCount atomic.Int64 // Since the last gap above maxContinuousCommitInterval.
	commitTime  atomic.Int64 // Of the last commit, in Unix nanoseconds.
}

// recordCommit has no effect if h is nil.
func (h *blindWriteHistory) recordCommit() {
	if h == nil {
		return
	}
	if now := time.Now().UnixNano(); time.Duration(now-h.commitTime.Swap(now)) > maxContinuousCommitInterval {
		h.commitCount.Store(0)
	}
	h.commitCount.Add(1)
}

func (h *blindWriteHistory) isContinuous() bool {
	return h.commitCount.Load() >= minContinuousCommitCount &&
		time.Duration(time.Now().UnixNano()-h.commitTime.Load()) <= maxContinuousCommitInterval
}
