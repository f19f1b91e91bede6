package wal

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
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
	locations := limitLocations(g.locations[low-g.firstIndex:high-g.firstIndex], low, maxSize)
	entries := make([]*raftpb.Entry, len(locations))

	g.log.mutex.Lock()
	firstCachedIndex := g.getFirstCachedIndex()
	uncachedCount := min(int(max(firstCachedIndex, low)-low), len(entries))
	copy(entries[uncachedCount:], g.cachedEntries[max(firstCachedIndex, low)-firstCachedIndex:])
	g.log.mutex.Unlock()

	for i := 0; i < uncachedCount; {
		count, err := g.log.readEntries(entries[i:], locations[i:uncachedCount], low+uint64(i))
		if err != nil {
			err = fmt.Errorf("read entry: group_id=%d index=%d: %w", g.id, low+uint64(i+count), err)
			_ = g.log.stopWithError(err)
			return nil, err
		}
		i += count
	}
	return entries, nil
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

// readEntries reads the prefix of locations that lies in one segment into entries, and returns its length. The pin of
// the group keeps the file from being recycled meanwhile.
func (l *Log) readEntries(entries []*raftpb.Entry, locations []entryLocation, firstIndex uint64) (int, error) {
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
	}
	return len(locations), nil
}
