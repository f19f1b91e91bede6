package wal

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"syscall"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// FirstIndex implements raft.Storage.
func (g *GroupLog) FirstIndex() (uint64, error) { return g.firstIndex, nil }

// LastIndex implements raft.Storage.
func (g *GroupLog) LastIndex() (uint64, error) { return g.getLastIndex(), nil }

// Term implements raft.Storage.
func (g *GroupLog) Term(index uint64) (uint64, error) {
	switch {
	case index < g.state.truncatedIndex:
		return 0, raft.ErrCompacted
	case index == g.state.truncatedIndex:
		return g.state.truncatedTerm, nil
	case index > g.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return g.locations[index-g.firstIndex].term, nil
}

// Entries implements raft.Storage. Entries that are not cached are read from the segments. If that read fails, the log
// stops as after a failed write, and Entries returns the cause, which wraps ErrCorrupt for a checksum mismatch.
func (g *GroupLog) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	switch {
	case low < g.firstIndex:
		return nil, raft.ErrCompacted
	case high > g.getLastIndex()+1:
		return nil, raft.ErrUnavailable
	case low >= high:
		return nil, nil
	}
	read := g.prepareRead(low, high, maxSize)
	read.ReadSegments(func() {})
	return read.Finish()
}

// CountEntries returns the length of the result of Entries without reading it. The log must have the entries.
func (g *GroupLog) CountEntries(low, high, maxSize uint64) int {
	return len(limitLocations(g.locations[low-g.firstIndex:high-g.firstIndex], low, maxSize))
}

// IsCached reports whether the entries from index on are in memory.
func (g *GroupLog) IsCached(index uint64) bool {
	g.log.mutex.Lock()
	defer g.log.mutex.Unlock()
	return index >= g.getFirstCachedIndex()
}

// EntryRead is a call of Entries in three steps, so that another goroutine can wait for the disk.
type EntryRead struct {
	group      *GroupLog
	firstIndex uint64
	entries    []*raftpb.Entry
	locations  []entryLocation // Of the prefix of entries that is not cached.
	err        error
}

// PrepareRead takes the arguments of Entries. The log must have the entries. It may truncate them before Finish, but must
// not replace them.
func (g *GroupLog) PrepareRead(low, high, maxSize uint64) *EntryRead {
	read := g.prepareRead(low, high, maxSize)
	read.locations = slices.Clone(read.locations)
	return &read
}

func (g *GroupLog) prepareRead(low, high, maxSize uint64) EntryRead {
	entries := make([]*raftpb.Entry, g.CountEntries(low, high, maxSize))
	g.log.mutex.Lock()
	defer g.log.mutex.Unlock()
	firstCachedIndex := g.getFirstCachedIndex()
	uncachedCount := min(int(max(firstCachedIndex, low)-low), len(entries))
	copy(entries[uncachedCount:], g.cachedEntries[max(firstCachedIndex, low)-firstCachedIndex:])
	return EntryRead{group: g, firstIndex: low, entries: entries, locations: g.locations[low-g.firstIndex:][:uncachedCount]}
}

// ReadSegments reads the entries that were not cached, and calls reportProgress after each. Any goroutine may call it.
func (r *EntryRead) ReadSegments(reportProgress func()) {
	for i := 0; i < len(r.locations) && r.err == nil; {
		count, err := r.group.log.readEntries(r.entries[i:], r.locations[i:], r.firstIndex+uint64(i), reportProgress)
		if i += count; err != nil {
			r.err = fmt.Errorf("read entry: group_id=%d index=%d: %w", r.group.id, r.firstIndex+uint64(i), err)
		}
	}
}

// Finish returns the result of Entries to the user of the group. After a truncation that is raft.ErrCompacted, whatever was
// read, because the segments may have been recycled.
func (r *EntryRead) Finish() ([]*raftpb.Entry, error) {
	if g := r.group; r.firstIndex < g.firstIndex || r.firstIndex > g.getLastIndex() {
		return nil, raft.ErrCompacted
	}
	if r.err != nil && r.isRelocated() {
		return r.group.Entries(r.firstIndex, r.firstIndex+uint64(len(r.entries)), maxRecordSize)
	}
	if r.err != nil {
		_ = r.group.log.stopWithError(r.err)
		return nil, r.err
	}
	return r.entries, nil
}

// isRelocated reports whether an entry has moved since PrepareRead. Its former segment may then have been recycled.
func (r *EntryRead) isRelocated() bool {
	current := r.group.locations[r.firstIndex-r.group.firstIndex:]
	return len(current) >= len(r.entries) && !slices.Equal(current[:len(r.locations)], r.locations)
}

// limitLocations returns the longest prefix, of at least one entry, whose protobuf encoding fits into maxSize.
func limitLocations(locations []entryLocation, firstIndex, maxSize uint64) []entryLocation {
	const tagAndTypeSize = 5
	var size uint64
	for i, location := range locations {
		size += uint64(tagAndTypeSize + protowire.SizeVarint(location.term) +
			protowire.SizeVarint(firstIndex+uint64(i)) + protowire.SizeBytes(int(location.length-1)))
		if size > maxSize && i > 0 {
			return locations[:i]
		}
	}
	return locations
}

// readEntries reads the prefix of locations that lies in one segment into entries, and returns its length.
func (l *Log) readEntries(entries []*raftpb.Entry, locations []entryLocation, firstIndex uint64, reportProgress func()) (int, error) {
	number := locations[0].segment
	file, err := l.config.FS.Open(l.config.getSegmentPath(number))
	if errors.Is(err, os.ErrNotExist) {
		return 0, newCorruptionError(number, "file is missing")
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	for i, location := range locations {
		if location.segment != number {
			return i, nil
		}
		body := make([]byte, location.length)
		if _, err := file.ReadAt(body, int64(location.offset)); errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
			return i, newCorruptionError(number, "read at offset=%d: %v", location.offset, err)
		} else if err != nil {
			return i, err
		}
		if crc32.Checksum(body, castagnoliTable) != location.checksum {
			return i, newCorruptionError(number, "checksum mismatch at offset=%d", location.offset)
		}
		entries[i] = &raftpb.Entry{
			Term: new(location.term), Index: new(firstIndex + uint64(i)), Type: raftpb.EntryType(body[0]).Enum(),
		}
		if len(body) > 1 {
			entries[i].Data = body[1:]
		}
		reportProgress()
	}
	return len(locations), nil
}
