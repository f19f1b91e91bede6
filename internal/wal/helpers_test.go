package wal

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

const testSegmentSize = 64 << 10

// testingT is the part of testing.TB that rapid.T implements too.
type testingT interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func requireNoError(t testingT, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func newTestConfig(fs vfs.FS) Config {
	return Config{FS: fs, Directory: "/data/log", ClusterID: 7, SegmentSize: testSegmentSize}
}

func openLog(t testing.TB, config Config) *Log {
	t.Helper()
	l, err := Open(config)
	requireNoError(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

func syncLog(t testingT, l *Log) {
	t.Helper()
	synced := make(chan struct{})
	l.Sync(func() { close(synced) })
	select {
	case <-synced:
	case <-l.stop:
		t.Fatalf("log stopped: %v", l.stopWithError(errClosed))
	}
}

// newEntry returns an entry whose data is a function of the arguments.
func newEntry(index, term uint64, size int) *raftpb.Entry {
	var seed [32]byte
	byteOrder.PutUint64(seed[:], index)
	byteOrder.PutUint64(seed[8:], term)
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(data)
	return &raftpb.Entry{Index: &index, Term: &term, Type: raftpb.EntryType(index % 3).Enum(), Data: data}
}

// appendEntry appends and returns the next entry of g.
func appendEntry(g *GroupLog, term uint64, size int) *raftpb.Entry {
	entry := newEntry(g.getLastIndex()+1, term, size)
	g.Append([]*raftpb.Entry{entry})
	return entry
}

// appendSyncedEntries appends count entries to group 1, with one write for each.
func appendSyncedEntries(t testingT, l *Log, count, size int) (entries []*raftpb.Entry) {
	t.Helper()
	for range count {
		entries = append(entries, appendEntry(l.GetGroup(1), 1, size))
		syncLog(t, l)
	}
	return entries
}

func readAllEntries(t testingT, g *GroupLog) []*raftpb.Entry {
	t.Helper()
	firstIndex, _ := g.FirstIndex()
	lastIndex, _ := g.LastIndex()
	entries, err := g.Entries(firstIndex, lastIndex+1, math.MaxUint64)
	requireNoError(t, err)
	return entries
}

func areEntriesEqual(a, b []*raftpb.Entry) bool {
	return slices.EqualFunc(a, b, func(a, b *raftpb.Entry) bool {
		return a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm() && a.GetType() == b.GetType() &&
			bytes.Equal(a.Data, b.Data)
	})
}

func requireEntries(t testingT, g *GroupLog, expected []*raftpb.Entry) {
	t.Helper()
	if actual := readAllEntries(t, g); !areEntriesEqual(actual, expected) {
		t.Fatalf("group_id=%d has %d entries that differ from the %d expected ones", g.id, len(actual), len(expected))
	}
}

// cloneSynced returns the disk after a power loss that discards all unsynced data.
func cloneSynced(fs *vfs.MemFS) *vfs.MemFS { return fs.CrashClone(vfs.CrashCloneCfg{}) }
