package multiraft

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/wal"
)

const (
	truncationInterval = 250 * time.Millisecond
	// A checkpoint bounds the replay after a restart. It is due by checkpointTimer, or once about a
	// checkpointSizeDivisor-th of MaxLogSize has been applied.
	checkpointSizeDivisor = 5
	delayedSizeDivisor    = 2       // It replaces checkpointSizeDivisor while Config.IsFlushPremature is true.
	idleSizeDivisor       = 16      // An idle node keeps this fraction of MaxLogSize.
	maxGroupEntryCount    = 200_000 // A group with more entries keeps half as many.
	maxRewriteSize        = 64 << 20
	groupsPerTask         = 128
	// A log up to maxSmallLogSize returns the space that a truncation releases. A larger one reuses those segments.
	maxSmallLogSize = 1 << 30
)

// runTruncation checkpoints the state machines, and truncates the log as far as its size requires. The rest stays, so
// that a follower can catch up without a snapshot.
func (h *Host) runTruncation() {
	var timer checkpointTimer
	timer.resetTimer()
	maxSize := h.getMaxLogSize()
	var lastSize int64
	// Replicas apply the same bytes, so a fixed size would make them flush and compact together. See journal/overload.md.
	drawDueSize := func(minPercent, maxPercent int64) int64 {
		return maxSize / checkpointSizeDivisor * (minPercent + rand.N(maxPercent-minPercent)) / 100
	}
	dueSize := drawDueSize(30, 100)
	truncateIfDue := func() error {
		if err := h.relocateAllLogs(); err != nil {
			return err
		}
		if current := h.getMaxLogSize(); current != maxSize {
			maxSize, lastSize = current, 0
			dueSize = drawDueSize(75, 110)
		}
		size, appliedSize := h.log.GetSize(), h.appliedSize.Load()
		isPremature := h.config.IsFlushPremature != nil && h.config.IsFlushPremature()
		isDue := timer.checkIsDue(appliedSize, maxSize, isPremature)
		retainedSize, isRequested := int64(math.MaxInt64), h.isCheckpointRequested.Load()
		isSizeDue := appliedSize >= dueSize && (appliedSize >= maxSize/delayedSizeDivisor || !isPremature)
		switch {
		case h.log.IsOutOfSpace() && size > lastSize+h.config.LogSegmentSize/4, // The log cannot grow to maxSize.
			size > maxSize && (isDue || size > lastSize+maxSize/checkpointSizeDivisor): // The log may be pinned.
			retainedSize = maxSize / 2
		case isDue && appliedSize < maxSize/checkpointSizeDivisor/idleSizeDivisor && size > maxSize/idleSizeDivisor:
			retainedSize = maxSize / idleSizeDivisor
		case !isRequested && !isSizeDue && (!isDue || appliedSize == 0):
			return nil
		case size > maxSize, // Under load, the next checkpoint is due before the log has grown beyond lastSize.
			appliedSize > maxSize/checkpointSizeDivisor && size+appliedSize > maxSize: // The limit would hasten the next one.
			retainedSize = maxSize / 2
		}
		h.appliedSize.Add(-appliedSize)
		dueSize = drawDueSize(75, 110)
		err := h.truncateLog(retainedSize, size-2*maxSize)
		timer.resetTimer()
		lastSize = h.log.GetSize()
		h.isCheckpointRequested.CompareAndSwap(isRequested, false)
		return err
	}
	for truncateIfDue() == nil {
		select {
		case <-time.After(truncationInterval):
		case <-h.log.GetSpaceFailures():
		case <-h.ctx.Done():
			return
		}
	}
}

// RequestCheckpoint is FlushCheckpoints without the wait.
func (h *Host) RequestCheckpoint() { h.isCheckpointRequested.Store(true) }

// FlushCheckpoints returns once the applied state of every group is durable, so that a restart need not replay it, or
// when ctx ends.
func (h *Host) FlushCheckpoints(ctx context.Context) {
	h.RequestCheckpoint()
	_ = h.pollUntil(ctx, pollInterval, func() (bool, error) { return !h.isCheckpointRequested.Load(), nil })
}

// truncateLog releases what is older than the newest retainedSize bytes. excessSize is the log's size minus twice
// MaxLogSize. A reachable follower keeps the entries that it needs while excessSize is below the bytes that its snapshot
// has sent, if any. A snapshot of any size thus completes, provided that it is faster than the log grows.
func (h *Host) truncateLog(retainedSize, excessSize int64) error {
	pinnedIndexes := map[uint64]uint64{}
	if retainedSize != math.MaxInt64 {
		pinnedIndexes = h.log.ListPinningGroups(retainedSize)
	}
	checkpointIndexes, needsFlush := map[*Group]uint64{}, false
	if err := h.visitGroups(func(g *Group) {
		if g.stateMachine == nil {
			return
		}
		if g.appliedIndex > g.checkpointIndex && g.checkError(g.stateMachine.WriteCheckpoint()) {
			g.checkpointIndex, needsFlush = g.appliedIndex, true
		}
		checkpointIndexes[g] = g.checkpointIndex
	}); err != nil {
		return err
	}
	if needsFlush {
		if err := h.flushApplication(); err != nil {
			return err
		}
	}
	var largeLogs []pinnedLog
	moveLog := func(g *Group, log *wal.GroupLog) {
		if !g.rewriteLog(log) {
			largeLogs = append(largeLogs, pinnedLog{g, log, log.GetEntrySize()})
		}
	}
	if err := h.visitGroups(func(g *Group) {
		if isPinned := g.truncateLog(pinnedIndexes[g.id], checkpointIndexes[g], excessSize); isPinned {
			moveLog(g, g.log)
		}
		g.releaseDetachedLog()
		for _, detached := range g.log.ListDetachedLogs() {
			if pinnedIndexes[detached.GetID()] != 0 {
				moveLog(g, detached)
			}
		}
	}); err != nil {
		return err
	}
	return h.relocateLogs(largeLogs)
}

// flushApplication repeats Application.Flush while the disk is full. Any other error stops the node.
func (h *Host) flushApplication() error {
	return h.pollUntil(h.ctx, time.Second, func() (bool, error) {
		err := h.config.Application.Flush()
		if fsutil.IsOutOfSpace(err) {
			h.logger.Warn("checkpoints cannot be flushed while the disk is full", "error", err)
			return false, nil
		}
		if err != nil {
			h.stopWithError(err)
		}
		return true, err
	})
}

// visitGroups calls visit for one running group at a time, on its loop, in tasks that are short enough not to stall it.
func (h *Host) visitGroups(visit func(*Group)) error {
	for _, l := range h.loops {
		groups, err := callOnLoop(h.ctx, l, func() ([]*Group, error) { return slices.Collect(maps.Values(l.groups)), nil })
		if err != nil {
			return err
		}
		for chunk := range slices.Chunk(groups, groupsPerTask) {
			if _, err := callOnLoop(h.ctx, l, func() (struct{}, error) {
				for _, g := range chunk {
					if !g.isRemoved {
						visit(g)
					}
				}
				return struct{}{}, nil
			}); err != nil {
				return err
			}
		}
	}
	return nil
}

// truncateLog reports whether the log starts with unapplied entries that pin old segments.
func (g *Group) truncateLog(pinnedIndex, flushedIndex uint64, excessSize int64) (isPinned bool) {
	firstIndex, _ := g.log.FirstIndex()
	index := pinnedIndex
	if g.appliedIndex > firstIndex+maxGroupEntryCount {
		index = max(index, g.appliedIndex-maxGroupEntryCount/2)
	}
	if g.isLeader() {
		for _, f := range g.leader.followers {
			neededIndex := max(f.match, f.snapshotIndex)
			if excessSize < f.copiedSize.Load() && neededIndex+1 >= firstIndex && f.peer.isReachable() &&
				(f.snapshotIndex != 0 || f.peer.getDiskState() < DiskCritical) {
				index = min(index, neededIndex)
			}
		}
	}
	if index = min(index, flushedIndex); index >= firstIndex {
		if g.isLeader() {
			g.ensureRaft() // Invariant 2 of a leader's bypass.
		}
		g.log.Truncate(index)
		firstIndex = index + 1
	}
	return pinnedIndex > g.appliedIndex && firstIndex > g.appliedIndex
}

// rewriteLog copies entries that cannot be applied, for lack of a quorum or of a state machine, to the end of the
// shared log. They would otherwise pin every later segment. It returns false if they exceed maxRewriteSize.
func (g *Group) rewriteLog(log *wal.GroupLog) bool {
	firstIndex, _ := log.FirstIndex()
	lastIndex, _ := log.LastIndex()
	if lastIndex < firstIndex {
		return true
	}
	if uint64(log.CountEntries(firstIndex, lastIndex+1, maxRewriteSize)) <= lastIndex-firstIndex {
		return false
	}
	if entries, err := log.Entries(firstIndex, lastIndex+1, maxRewriteSize); g.checkError(err) {
		log.Append(entries)
	}
	return true
}
