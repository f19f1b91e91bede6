package multiraft

import (
	"context"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// busySnapshotBytesPerSecond is the rate of one transfer while its sender or its receiver is busy. Both are sampled
	// at every chunk, so the rate follows the share of the time in which they are busy. See journal/overload.md.
	busySnapshotBytesPerSecond = 1 << 20
	maxYieldTime               = snapshotIdleTimeout / 4
	// A log that exceeds MaxLogSize by a pinnedLogDivisor-th counts as pinned.
	pinnedLogDivisor = 8
	// copyReportInterval is below the timeouts of the callers of ChangeReplicas.
	copyReportInterval = 10 * time.Second
)

func (h *Host) isBusy() bool { return h.config.IsBusy != nil && h.config.IsBusy() }

// yieldToRequests delays the chunk that follows one of chunkSize bytes. A transfer pins the log, and is wasted if the
// entries after it are truncated, so none yields once the log has outgrown its limit.
func (h *Host) yieldToRequests(ctx context.Context, chunkSize int, isReceiverBusy bool) error {
	isLogPinned := h.log.GetSize() > h.config.MaxLogSize+h.config.MaxLogSize/pinnedLogDivisor
	if isLogPinned || !isReceiverBusy && !h.isBusy() {
		return nil
	}
	return retry.Sleep(ctx, min(time.Duration(chunkSize)*time.Second/busySnapshotBytesPerSecond, maxYieldTime))
}

// copyWatch tells the caller of ChangeReplicas that a slow copy advances, so that its timeout can follow the progress.
type copyWatch struct {
	reportTime     time.Time
	hasInitialSize bool
	initialSize    int64
}

// checkProgress returns CODE_OVERLOADED from reportTime on, if the copy to learnerID has advanced since the first call
// or waits for other copies. A transfer that repeats a failed one advances only once it gets further.
func (w *copyWatch) checkProgress(g *Group, learnerID kv.ReplicaID) error {
	f := g.findFollower(learnerID)
	if f == nil {
		return nil
	}
	copiedSize := f.copiedSize.Load()
	if !w.hasInitialSize {
		w.hasInitialSize, w.initialSize = true, copiedSize
	}
	if time.Now().Before(w.reportTime) || copiedSize == w.initialSize && (f.snapshotIndex != 0 || !g.isQueuedForSlot()) {
		return nil
	}
	return kv.NewError(pb.Code_CODE_OVERLOADED, "the copy of group_id=%d to node_id=%d has sent %d bytes and continues: "+
		"repeat the call", g.id, f.peer.nodeID, copiedSize)
}

func (g *Group) isQueuedForSlot() bool {
	t := g.host.snapshots
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return g.isWaitingForSlot && t.sentCount == maxSentSnapshotCount
}
