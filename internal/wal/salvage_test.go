package wal

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/testutil/testtier"
)

// writeRaftHistory makes random mutations that keep Raft's rules: terms do not decrease, and only a new term replaces
// entries, none of them committed.
func writeRaftHistory(t *testing.T, l *Log, random *rand.Rand) {
	for range 10 + random.IntN(120) {
		g := l.GetGroup(random.Uint64N(modelGroupCount))
		term, vote, commit := g.GetHardState()
		lastIndex := g.getLastIndex()
		switch operation := random.IntN(12); {
		case term == 0 || operation == 0:
			g.SetReplicaID(g.GetTombstone() + 1)
			g.SetHardState(max(term, g.state.truncatedTerm)+1, random.Uint64N(4), commit)
		case operation == 1:
			g.SetHardState(term+1, 0, commit)
			g.Append([]*raftpb.Entry{newEntry(commit+1+random.Uint64N(lastIndex+1-commit), term+1, 50)})
		case operation <= 3:
			g.SetHardState(term, vote, commit+random.Uint64N(lastIndex+1-commit))
		case operation == 4:
			g.Truncate(commit)
		case operation == 5:
			g.Append(readAllEntries(t, g))
		case operation == 6 && random.IntN(4) == 0:
			g.Reset(lastIndex+5, term)
			g.SetHardState(term+1, vote, lastIndex+5)
		case operation == 7 && random.IntN(4) == 0:
			g.Remove(g.GetReplicaID())
			g.Reset(lastIndex+5, term) // A later replica has no other entry at a committed index.
			g.SetHardState(0, 0, lastIndex+5)
		default:
			appendEntry(g, term, random.IntN(9000))
		}
		if random.IntN(2) == 0 {
			syncLog(t, l)
		}
	}
}

// damageSegment damages one of the segments from first to end.segment. It returns false if Salvage may refuse the result.
func damageSegment(t *testing.T, fs *vfs.MemFS, first uint32, end address, random *rand.Rand) (isSalvageable bool) {
	number, config := first+random.Uint32N(end.segment+1-first), newTestConfig(fs)
	content, err := fs.UnsafeGetFileDataBuffer(config.getSegmentPath(number))
	if err != nil || len(content) < blockSize { // An earlier round has removed or truncated it.
		return true
	}
	offset := random.IntN(len(content))
	switch random.IntN(6) {
	case 0:
		requireNoError(t, errors.Join(fs.Remove(config.getSegmentPath(number)), config.syncDirectory()))
		return number < end.segment
	case 1:
		file, err := fs.Create(config.getSegmentPath(number), vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = file.WriteAt(content[:offset], 0)
		requireNoError(t, errors.Join(err, file.Sync(), file.Close(), config.syncDirectory()))
		return number < end.segment || offset >= int(end.offset)+blockSize
	case 2:
		content[random.IntN(segmentHeaderSize)] ^= 1 << random.IntN(8)
	case 3:
		if number == end.segment {
			content = content[blockSize:end.offset]
			offset = random.IntN(len(content))
		}
		clear(content[offset:min(offset+random.IntN(5*blockSize), len(content))])
	default:
		content[offset&^(blockSize-1)+random.IntN(min(200, offset%blockSize+1))] ^= 1
	}
	return true
}

// requireSalvagedGroup requires the state and the log end of expected, and no entry that expected lacks.
func requireSalvagedGroup(t *testing.T, g *GroupLog, expected modelGroup) {
	t.Helper()
	state, lastLog, entries := expected.state, g, readAllEntries(t, g)
	if len(entries) < len(expected.entries) {
		state.term, state.vote, state.commit = state.term+1, state.replicaID, min(state.commit, g.getLastIndex())
		lastLog = g.GetDetachedLog()
		for _, detached := range g.ListDetachedLogs() {
			entries = append(entries, readAllEntries(t, detached)...)
		}
	}
	last := newEntry(state.truncatedIndex, state.truncatedTerm, 0)
	if count := len(expected.entries); count > 0 {
		last = expected.entries[count-1]
	}
	if term, index := lastLog.GetEnd(); g.state != state || term != last.GetTerm() || index != last.GetIndex() {
		t.Fatalf("group_id=%d has state=%+v last_term=%d last_index=%d: expected %+v, %d and %d",
			g.id, g.state, term, index, state, last.GetTerm(), last.GetIndex())
	}
	for i, entry := range entries {
		if !areEntriesEqual(entries[i:][:1], expected.entries[entry.GetIndex()-state.truncatedIndex-1:][:1]) {
			t.Fatalf("group_id=%d with state=%+v has another entry at index=%d, of term=%d",
				g.id, state, entry.GetIndex(), entry.GetTerm())
		}
	}
}

// runSalvageRounds damages one log repeatedly, and returns the number of groups that lost entries.
func runSalvageRounds(t *testing.T, random *rand.Rand, writeHistory func(*testing.T, *Log, *rand.Rand)) (detachedCount int) {
	fs := vfs.NewCrashableMem()
	reopenLog := func(fs vfs.FS) (*Log, error) {
		l, err := Open(newTestConfig(fs))
		if errors.Is(err, ErrCorrupt) {
			l, err = Salvage(newTestConfig(fs))
		}
		if err == nil {
			t.Cleanup(func() { _ = l.Close() })
		}
		return l, err
	}
	l := openLog(t, newTestConfig(fs))
	for round := range 3 {
		writeHistory(t, l, random)
		requireNoError(t, l.StartIncarnation())
		synctest.Wait()
		expected, position := readModelState(t, l), l.GetPosition()
		for groupID := range expected {
			expected[groupID].state = l.GetGroup(uint64(groupID)).state // It omits a commit index that no record has.
		}
		requireNoError(t, l.Close())
		isSalvageable := damageSegment(t, fs, l.segments[0].number, l.syncedEnd, random)
		for _, isSynced := range []bool{false, true, true} {
			requireNoError(t, l.Close())
			var err error
			if l, err = reopenLog(fs); errors.Is(err, ErrCorrupt) && (!isSalvageable || round > 0) && !isSynced {
				return detachedCount
			}
			requireNoError(t, err)
			if round > 0 && !isSalvageable && l.GetPosition().Sequence < position.Sequence {
				return detachedCount // Without the seal before it, a lost last segment looks like an old disk.
			}
			if synctest.Wait(); l.GetPosition() != position {
				t.Fatalf("position=%+v, expected %+v", l.GetPosition(), position)
			}
			for groupID := range expected {
				requireSalvagedGroup(t, l.GetGroup(uint64(groupID)), expected[groupID])
			}
			if isSynced {
				requireNoError(t, l.StartIncarnation())
				synctest.Wait()
				position = l.GetPosition()
			}
		}
		for groupID := range expected {
			if g := l.GetGroup(uint64(groupID)); g.GetDetachedLog() != nil {
				detachedCount++
				g.Append(slices.Clone(expected[groupID].entries[len(g.locations):]))
				for _, detached := range g.ListDetachedLogs() {
					detached.Remove(0)
				}
			}
		}
	}
	return detachedCount
}

func TestSalvageKeepsEveryVoteAndLogEnd(t *testing.T) {
	testtier.RequireIntegration(t)
	detachedCount := 0
	for seed := range uint64(300) {
		synctest.Test(t, func(t *testing.T) {
			defer func() {
				if t.Failed() {
					t.Logf("seed=%d", seed)
				}
			}()
			detachedCount += runSalvageRounds(t, rand.New(rand.NewPCG(seed, 0)), writeRaftHistory)
		})
	}
	if detachedCount < 100 {
		t.Fatalf("detached_count=%d: expected at least 100", detachedCount)
	}
}

func TestSalvageRefusesAGapThatNoSummaryCovers(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := openLog(t, newTestConfig(fs))
	for groupID := range uint64(200) { // They make full summaries rare.
		l.GetGroup(groupID).SetReplicaID(1)
	}
	appendSyncedEntries(t, l, 2, 10)
	l.GetGroup(2).SetHardState(7, 3, 0)
	appendSyncedEntries(t, l, 3, 10)
	damaged := cloneSynced(fs)
	for _, location := range l.GetGroup(1).locations[2:4] {
		getSegmentContent(t, damaged, location.segment)[location.offset] ^= 1
	}
	if _, err := Salvage(newTestConfig(damaged)); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("error=%v, expected ErrCorrupt, because the vote of group_id=2 and its summary are lost", err)
	}
}

// The second round damages a detached log, and an entry that precedes every gap.
func TestSalvageKeepsEveryIntactEntry(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := openLog(t, newTestConfig(fs))
	appendSyncedEntries(t, l, 20, 100)
	locations, expected := slices.Clone(l.GetGroup(1).locations), readAllEntries(t, l.GetGroup(1))
	for _, lostIndexes := range [][]uint64{{5, 12, 16}, {2, 8}, nil} {
		requireNoError(t, errors.Join(l.StartIncarnation(), l.Close()))
		for _, index := range lostIndexes {
			getSegmentContent(t, fs, locations[index-1].segment)[locations[index-1].offset] ^= 1
		}
		expected = slices.DeleteFunc(expected, func(entry *raftpb.Entry) bool { return slices.Contains(lostIndexes, entry.GetIndex()) })
		var err error
		l, err = Salvage(newTestConfig(fs))
		requireNoError(t, err)
		entries := readAllEntries(t, l.GetGroup(1))
		for _, detached := range l.GetGroup(1).ListDetachedLogs() {
			entries = append(entries, readAllEntries(t, detached)...)
		}
		if !areEntriesEqual(entries, expected) {
			t.Errorf("lost_indexes=%v left entry_count=%d: expected the %d intact entries", lostIndexes, len(entries), len(expected))
		}
	}
	requireNoError(t, l.Close())
}
