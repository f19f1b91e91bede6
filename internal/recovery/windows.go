package recovery

import (
	"cmp"
	"math"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// searchWindows are recovery windows that a report covers. A transaction that started after the rebuild_ts of one has lost nothing to
// that rebuild, however much later the search runs.
type searchWindows []*pb.RecoveryWindow

// listWindows returns copies of the windows of the recoveries from firstEpoch on that have rebuilt the keys of descriptor.
func listWindows(descriptor *pb.RangeDescriptor, firstEpoch uint32) (windows searchWindows) {
	for _, window := range descriptor.RecoveryWindows {
		// A window of the previous release has only complete_ts and rebuild_ts, and is at most as recent as the last rebuild.
		if epoch := cmp.Or(window.Epoch, uint32(descriptor.Version>>epochVersionShift)); epoch >= firstEpoch {
			window = window.CloneVT()
			window.Epoch, window.LastCommitTs = epoch, max(window.LastCommitTs, window.CompleteTs)
			windows = append(windows, window)
		}
	}
	return windows
}

// mergeWindows returns the lowest complete_ts and last_commit_ts of w, which is not empty, and its highest epoch and rebuild_ts.
func (w searchWindows) mergeWindows() *pb.RecoveryWindow {
	merged := &pb.RecoveryWindow{CompleteTs: math.MaxUint64, LastCommitTs: math.MaxUint64, RebuildTs: w.getMaxRebuildTS()}
	for _, window := range w {
		merged.CompleteTs, merged.LastCommitTs = min(merged.CompleteTs, window.CompleteTs), min(merged.LastCommitTs, window.LastCommitTs)
		merged.Epoch, merged.IsEmpty = max(merged.Epoch, window.Epoch), merged.IsEmpty || window.IsEmpty
	}
	return merged
}

// includeWindows adds others to w, and merges the windows that have the same rebuild_ts.
func (w searchWindows) includeWindows(others searchWindows) searchWindows {
	for _, other := range others {
		if index := slices.IndexFunc(w, func(window *pb.RecoveryWindow) bool { return window.RebuildTs == other.RebuildTs }); index >= 0 {
			w[index] = searchWindows{w[index], other}.mergeWindows()
		} else {
			w = append(w, other)
		}
	}
	return w
}

func (w searchWindows) getMaxRebuildTS() (rebuildTS kv.Timestamp) {
	for _, window := range w {
		rebuildTS = max(rebuildTS, window.RebuildTs)
	}
	return rebuildTS
}

func (w searchWindows) hasEpochAfter(epoch uint32) bool {
	return slices.ContainsFunc(w, func(window *pb.RecoveryWindow) bool { return window.Epoch > epoch })
}

// containsCommit reports whether, for some window, record started up to its rebuild_ts and committed after its getLowerBound.
func (w searchWindows) containsCommit(record *pb.TransactionRecord, getLowerBound func(*pb.RecoveryWindow) kv.Timestamp) bool {
	return slices.ContainsFunc(w, func(window *pb.RecoveryWindow) bool {
		return record.StartTs <= window.RebuildTs && record.CommitTs > getLowerBound(window)
	})
}

// getLastConfirmedTS returns the timestamp up to which no commit of window comes from an entry above the source's commit index.
func getLastConfirmedTS(window *pb.RecoveryWindow) kv.Timestamp {
	return cmp.Or(window.UnconfirmedTs, math.MaxUint64) - 1
}
