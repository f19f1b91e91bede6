package wal

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

func TestEntriesSurviveRestartOnDisk(t *testing.T) {
	config := newTestConfig(vfs.Default)
	config.Directory = t.TempDir()
	l := openLog(t, config)
	entries := appendSyncedEntries(t, l, 200, 3000)
	l.GetGroup(1).Truncate(150)
	entries = append(entries[150:], appendSyncedEntries(t, l, 100, 3000)...)
	requireNoError(t, l.Close())
	requireEntries(t, openLog(t, config).GetGroup(1), entries)
}

func TestEntryLargerThanSegmentSurvivesPowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := openLog(t, newTestConfig(fs))
	entries := appendSyncedEntries(t, l, 2, 100)
	entries = append(entries, appendSyncedEntries(t, l, 1, 16<<20)...)
	entries = append(entries, appendSyncedEntries(t, l, 2, 0)...)
	requireEntries(t, openLog(t, newTestConfig(cloneSynced(fs))).GetGroup(1), entries)
}

func TestReadsMatchMemoryStorage(t *testing.T) {
	l := openLog(t, newTestConfig(vfs.NewMem()))
	g, expected := l.GetGroup(1), raft.NewMemoryStorage()
	var entries []*raftpb.Entry
	for index := range uint64(200) {
		entries = append(entries, newEntry(index+1, 1+index/50, 1+int(index)*9))
		g.Append(entries[index:])
	}
	syncLog(t, l)
	requireNoError(t, errors.Join(expected.Append(entries), expected.Compact(20)))
	g.Truncate(20)
	g.ReleaseCache(150)
	rapid.Check(t, func(t *rapid.T) {
		low := rapid.Uint64Range(0, 200).Draw(t, "low")
		high := rapid.Uint64Range(low+1, 201).Draw(t, "high")
		maxSize := uint64(rapid.IntRange(-1, 1).Draw(t, "sizeDelta"))
		for _, entry := range entries[max(low, 1)-1:][:rapid.IntRange(0, int(high-max(low, 1))).Draw(t, "count")] {
			maxSize += uint64(proto.Size(entry))
		}
		actualEntries, actualError := g.Entries(low, high, maxSize)
		expectedEntries, expectedError := expected.Entries(low, high, maxSize)
		if !errors.Is(actualError, expectedError) || !areEntriesEqual(actualEntries, expectedEntries) {
			t.Fatalf("count=%d error=%v, expected %d and %v",
				len(actualEntries), actualError, len(expectedEntries), expectedError)
		}
		actualTerm, actualError := g.Term(high)
		if term, err := expected.Term(high); actualTerm != term || !errors.Is(actualError, err) {
			t.Fatalf("term=%d error=%v, expected %d and %v", actualTerm, actualError, term, err)
		}
	})
}

func TestPositionSurvivesRestartAndRecycling(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := openLog(t, newTestConfig(fs))
	if position := l.GetPosition(); position != (Position{}) {
		t.Fatalf("a new log has position=%+v, expected zero", position)
	}
	for incarnation := uint64(1); incarnation <= 3; incarnation++ {
		previous := l.GetPosition()
		requireNoError(t, l.StartIncarnation())
		appendSyncedEntries(t, l, 40, 10)
		l.GetGroup(1).Truncate(40 * incarnation)
		syncLog(t, l)
		position := l.GetPosition()
		if position.Incarnation != incarnation || position.Nonce == previous.Nonce ||
			position.Sequence <= previous.Sequence+40 {
			t.Fatalf("position=%+v after %+v and 41 writes, expected incarnation=%d", position, previous, incarnation)
		}
		fs = cloneSynced(fs)
		if l = openLog(t, newTestConfig(fs)); l.GetPosition() != position {
			t.Fatalf("recovered position=%+v, expected %+v", l.GetPosition(), position)
		}
	}
}

// The states of the groups exceed one segment, so the log must not copy them forward without end.
func TestIdleGroupsDoNotPinSegments(t *testing.T) {
	const groupCount = 10000
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		config := newTestConfig(fs)
		l := openLog(t, config)
		for groupID := uint64(2); groupID <= groupCount; groupID++ {
			g := l.GetGroup(groupID)
			g.Remove(groupID)
			g.SetReplicaID(groupID + 1)
			g.SetHardState(3, groupID, 1)
			g.Truncate(appendEntry(g, 3, 10).GetIndex())
		}
		for range 8 {
			appendSyncedEntries(t, l, 30, 30000)
			l.GetGroup(1).Truncate(l.GetGroup(1).getLastIndex())
		}
		syncLog(t, l)
		synctest.Wait()
		names, err := fs.List(config.Directory)
		requireNoError(t, err)
		if len(l.segments) > 32 || len(names) > len(l.segments)+maxSpareCount || l.GetSize() > 32*testSegmentSize {
			t.Fatalf("live_count=%d file_count=%d size=%d, expected at most 32 segments and %d spares",
				len(l.segments), len(names), l.GetSize(), maxSpareCount)
		}
		recovered := openLog(t, newTestConfig(cloneSynced(fs)))
		recovered.GetGroup(groupCount + 1)
		if count := len(recovered.ListGroups()); count != groupCount {
			t.Fatalf("group_count=%d, expected %d", count, groupCount)
		}
		for groupID := uint64(2); groupID <= groupCount; groupID++ {
			expected := groupState{groupID + 1, groupID, 3, groupID, 1, 1, 3}
			if actual := recovered.GetGroup(groupID).state; actual != expected {
				t.Fatalf("group_id=%d has state=%+v, expected %+v", groupID, actual, expected)
			}
		}
	})
}

func TestListPinningGroupsNamesEntriesBeyondRetainedSize(t *testing.T) {
	l := openLog(t, newTestConfig(vfs.NewMem()))
	appendEntry(l.GetGroup(2), 1, 10)
	appendSyncedEntries(t, l, 60, 10) // One block each.
	appendEntry(l.GetGroup(3), 1, 10)
	syncLog(t, l)
	for retainedSize, expected := range map[int64]map[uint64]uint64{
		0: {1: 60, 2: 1, 3: 1}, 3 * blockSize: {1: 58, 2: 1}, 1 << 20: {},
	} {
		if actual := l.ListPinningGroups(retainedSize); !maps.Equal(actual, expected) {
			t.Fatalf("retained_size=%d: indexes=%v, expected %v", retainedSize, actual, expected)
		}
	}
	for groupID, index := range l.ListPinningGroups(3 * blockSize) {
		l.GetGroup(groupID).Truncate(index)
	}
	if size := l.GetSize(); size > testSegmentSize {
		t.Fatalf("size=%d after truncation, expected at most one segment", size)
	}
}

func TestConcurrentGroupsShareBoundedCache(t *testing.T) {
	fs := vfs.NewCrashableMem()
	config := newTestConfig(fs)
	config.CacheSize = 20000
	l := openLog(t, config)
	expected := make([][]*raftpb.Entry, 8)
	var goroutines sync.WaitGroup
	for groupID := range expected {
		goroutines.Go(func() {
			g := l.GetGroup(uint64(groupID))
			for index := uint64(1); index <= 300; index++ {
				expected[groupID] = append(expected[groupID], appendEntry(g, uint64(groupID), 700))
				if index%5 == 0 {
					synced := make(chan struct{})
					l.Sync(func() { close(synced) })
					<-synced
					l.ListPinningGroups(testSegmentSize)
				}
				entries, err := g.Entries(g.firstIndex, index+1, 1<<30)
				if !areEntriesEqual(entries, expected[groupID]) {
					t.Errorf("group_id=%d index=%d: unexpected entries, error=%v", groupID, index, err)
					return
				}
				if index%40 == 0 {
					g.Truncate(index - 10)
					expected[groupID] = slices.Clone(expected[groupID][len(expected[groupID])-10:])
				}
			}
		})
	}
	goroutines.Wait()
	syncLog(t, l)
	if l.cache.size > config.CacheSize {
		t.Fatalf("cache size=%d, expected at most %d", l.cache.size, config.CacheSize)
	}
	recovered := openLog(t, newTestConfig(cloneSynced(fs)))
	for groupID, entries := range expected {
		requireEntries(t, recovered.GetGroup(uint64(groupID)), entries)
	}
}
