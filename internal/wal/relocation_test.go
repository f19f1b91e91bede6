package wal

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/testutil/testtier"
)

// relocateEntries runs one relocation of g, and reports whether the oldest segment had an entry of g.
func relocateEntries(t *testing.T, g *GroupLog) bool {
	t.Helper()
	relocation, err := g.StartRelocation()
	requireNoError(t, err)
	if relocation != nil {
		syncLog(t, g.log)
		relocation.Finish()
		syncLog(t, g.log)
	}
	return relocation != nil
}

func TestRelocationReleasesSegmentsAndSurvivesPowerLossAfterEachStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		l := openLog(t, newTestConfig(fs))
		g, expected := l.GetGroup(1), appendSyncedEntries(t, l, 40, 7<<10)
		lastSegment, maxSize := l.getLastSegment().number, l.GetSize()+2*testSegmentSize
		for l.segments[0].number <= lastSegment {
			if !relocateEntries(t, g) {
				t.Fatalf("segment=%d has no entry: expected its release", l.segments[0].number)
			}
			if size := l.GetSize(); size > maxSize*3/2 { // Each copy has a frame of its own.
				t.Fatalf("log_size=%d: expected at most %d", size, maxSize*3/2)
			}
			if index := l.ListPinningGroups(0)[1]; index != 40 {
				t.Fatalf("pinned_index=%d: expected 40", index)
			}
			synctest.Wait()
			g.ReleaseCache(40)
			requireEntries(t, g, expected)
			recovered := openLog(t, newTestConfig(cloneSynced(fs)))
			requireEntries(t, recovered.GetGroup(1), expected)
			requireNoError(t, recovered.Close())
		}
	})
}

func TestPinnedIndexCoversEntriesAfterRelocatedOnes(t *testing.T) {
	l := openLog(t, newTestConfig(vfs.NewMem()))
	appendSyncedEntries(t, l, 20, 7<<10)
	for range 6 {
		relocateEntries(t, l.GetGroup(1))
	}
	l.GetGroup(1).Truncate(l.ListPinningGroups(testSegmentSize)[1])
	if size := l.GetSize(); size > 2*testSegmentSize {
		t.Fatalf("log_size=%d: expected at most %d", size, 2*testSegmentSize)
	}
}

func TestReadThatARelocationOvertakesDoesNotStopTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := openLog(t, newTestConfig(vfs.NewMem()))
		g, expected := l.GetGroup(1), appendSyncedEntries(t, l, 40, 4<<10)
		g.ReleaseCache(40)
		read := g.PrepareRead(1, 41, math.MaxUint64)
		for range 4 {
			relocateEntries(t, g)
		}
		synctest.Wait()
		if read.ReadSegments(func() {}); read.err == nil {
			t.Fatal("the read succeeded: expected a recycled segment")
		}
		if entries, err := read.Finish(); err != nil || !areEntriesEqual(entries, expected) {
			t.Fatalf("entry_count=%d error=%v: expected %d entries", len(entries), err, len(expected))
		}
	})
}

// The record relocates index 1 of a log that ends at index 2.
func TestReservedLocationWithoutARecordIsCorruption(t *testing.T) {
	l := openLog(t, newTestConfig(vfs.NewMem()))
	record := appendVarints(nil, recordRelocation, 1, 0, 2, 1, 1, 1, 1, 0, 0)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	requireNoError(t, l.replayRecords(record, address{1, blockSize}, nil))
	if err := l.validateRelocations(); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("error=%v: expected ErrCorrupt, because index=2 has no record", err)
	}
}

func TestSalvageOfRelocatedEntriesKeepsEveryVoteAndLogEnd(t *testing.T) {
	testtier.RequireIntegration(t)
	relocationCount := 0
	writeHistory := func(t *testing.T, l *Log, random *rand.Rand) {
		for range 2 {
			writeRaftHistory(t, l, random)
			for range random.IntN(30) {
				if relocateEntries(t, l.GetGroup(random.Uint64N(modelGroupCount))) {
					relocationCount++
				}
			}
		}
	}
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			defer func() {
				if t.Failed() {
					t.Logf("seed=%d", seed)
				}
			}()
			runSalvageRounds(t, rand.New(rand.NewPCG(seed, 0)), writeHistory)
		})
	}
	if relocationCount < 1000 {
		t.Fatalf("relocation_count=%d: expected at least 1000", relocationCount)
	}
}

// salvageAfterBitFlips closes l, damages the entries at locations, and returns the salvaged log.
func salvageAfterBitFlips(t *testing.T, l *Log, fs *vfs.MemFS, locations ...entryLocation) *Log {
	requireNoError(t, errors.Join(l.StartIncarnation(), l.Close()))
	for _, location := range locations {
		getSegmentContent(t, fs, location.segment)[location.offset] ^= 1
	}
	salvaged, err := Salvage(newTestConfig(fs))
	requireNoError(t, err)
	t.Cleanup(func() { _ = salvaged.Close() })
	return salvaged
}

// The first entry of the detached log is a copy, which is newer than its later entries.
func TestDetachedLogKeepsTheEntriesAfterRelocatedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		l := openLog(t, newTestConfig(fs))
		expected := appendSyncedEntries(t, l, 30, 9<<10)
		for l.segments[0].number == 1 {
			relocateEntries(t, l.GetGroup(1))
		}
		synctest.Wait()
		l = salvageAfterBitFlips(t, l, fs, l.GetGroup(1).locations[0])
		requireNoError(t, l.StartIncarnation())
		synctest.Wait()
		requireEntries(t, l.GetGroup(1).GetDetachedLog(), expected[1:])
	})
}

// Two damaged frames hide that term 2 has replaced the last entry. No summary covers them before the relocation.
func TestRelocationAfterAGapRestoresNoReplacedEntry(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := openLog(t, newTestConfig(fs))
	for groupID := range uint64(200) { // They make full summaries rare.
		l.GetGroup(groupID).SetReplicaID(1)
	}
	g, other, expected := l.GetGroup(1), l.GetGroup(2), appendSyncedEntries(t, l, 8, 7<<10)
	g.Append([]*raftpb.Entry{newEntry(8, 2, 10)})
	syncLog(t, l)
	appendEntry(other, 1, 10)
	syncLog(t, l)
	damaged := []entryLocation{g.locations[7], other.locations[0]}
	if !relocateEntries(t, g) {
		t.Fatal("no entry was relocated: expected two segments")
	}
	for range 20 { // A full summary follows.
		appendEntry(other, 1, 7<<10)
		syncLog(t, l)
	}
	g = salvageAfterBitFlips(t, l, fs, damaged...).GetGroup(1)
	entries := readAllEntries(t, g)
	if len(entries) > 7 || !areEntriesEqual(entries, expected[:len(entries)]) {
		t.Fatalf("entry_count=%d: expected a prefix of the 7 entries that term 2 has kept", len(entries))
	}
	if term, index := g.GetDetachedLog().GetEnd(); term != 2 || index != 8 {
		t.Fatalf("last_term=%d last_index=%d: expected 2 and 8", term, index)
	}
}
