package multiraft

import "github.com/perkv/perkv/internal/wal"

// pinnedLog is a log of group that can be neither truncated nor rewritten in one record.
type pinnedLog struct {
	group *Group
	log   *wal.GroupLog
	size  int64 // Of its entries.
}

// relocateLogs moves the entries of logs out of the oldest segment, one segment after another, while the rest of the shared log exceeds its
// limit. Each segment is released before the next is copied, so the move needs the space of one segment. It ends early if another
// log pins the oldest segment.
func (h *Host) relocateLogs(logs []pinnedLog) error {
	if !h.mayRelocateEntries() {
		return nil
	}
	var totalSize, copiedSize int64
	for _, pinned := range logs {
		totalSize += pinned.size
	}
	for previousSize := int64(-1); copiedSize > previousSize && copiedSize < totalSize && h.log.GetSize() > totalSize+h.getMaxLogSize(); {
		previousSize = copiedSize
		for _, pinned := range logs {
			size, err := h.relocateEntries(pinned)
			if err != nil {
				return err
			}
			copiedSize += size
		}
	}
	return nil
}

func (h *Host) mayRelocateEntries() bool {
	return h.config.MayRelocateEntries != nil && h.config.MayRelocateEntries()
}

// relocateAllLogs runs one relocation for each log, if Config.RelocatesAllLogs is set.
func (h *Host) relocateAllLogs() error {
	if !h.config.RelocatesAllLogs || !h.mayRelocateEntries() {
		return nil
	}
	var logs []pinnedLog
	err := h.visitGroups(func(g *Group) {
		for _, log := range append(g.log.ListDetachedLogs(), g.log) {
			logs = append(logs, pinnedLog{group: g, log: log})
		}
	})
	for index := 0; index < len(logs) && err == nil; index++ {
		_, err = h.relocateEntries(logs[index])
	}
	return err
}

// relocateEntries runs one wal.Relocation, and returns its size. The wait for its sync bounds the unsynced copies.
func (h *Host) relocateEntries(pinned pinnedLog) (int64, error) {
	l, synced := pinned.group.loop, make(chan struct{})
	relocation, err := callOnLoop(h.ctx, l, pinned.log.StartRelocation)
	if relocation == nil || err != nil {
		return 0, err
	}
	h.log.Sync(func() { close(synced) })
	select {
	case <-synced:
		return callOnLoop(h.ctx, l, func() (int64, error) { return relocation.Finish(), nil })
	case <-h.ctx.Done():
		return 0, h.ctx.Err()
	}
}
