package wal

import (
	"errors"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
)

func TestReadThatATruncationOvertakesDoesNotStopTheLog(t *testing.T) {
	l := openLog(t, newTestConfig(vfs.NewMem()))
	g := l.GetGroup(1)
	expected := appendSyncedEntries(t, l, 40, 4<<10)
	g.ReleaseCache(40)
	overtaken, retained := g.PrepareRead(1, 41, math.MaxUint64), g.PrepareRead(40, 41, math.MaxUint64)
	g.Truncate(39)
	for overtaken.err == nil { // The first segment is recycled in the background.
		appendSyncedEntries(t, l, 1, 1)
		overtaken.ReadSegments(func() {})
	}
	if _, err := overtaken.Finish(); !errors.Is(err, raft.ErrCompacted) {
		t.Errorf("error=%v: expected %v", err, raft.ErrCompacted)
	}
	retained.ReadSegments(func() {})
	if entries, err := retained.Finish(); err != nil || !areEntriesEqual(entries, expected[39:]) {
		t.Errorf("entry_count=%d error=%v: expected the last entry", len(entries), err)
	}
	appendSyncedEntries(t, l, 1, 1)
}
