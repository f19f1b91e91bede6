package wal

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

// getSegmentContent returns the bytes of a segment for modification in place.
func getSegmentContent(t testingT, fs *vfs.MemFS, number uint32) []byte {
	t.Helper()
	config := newTestConfig(fs)
	content, err := fs.UnsafeGetFileDataBuffer(config.getSegmentPath(number))
	requireNoError(t, err)
	return content
}

func requireCorrupt(t testingT, fs vfs.FS, description any) {
	t.Helper()
	l, err := Open(newTestConfig(fs))
	if err == nil {
		_ = l.Close()
	}
	if !errors.Is(err, ErrCorrupt) {
		t.Fatalf("%+v: error=%v, expected ErrCorrupt", description, err)
	}
}

func TestST4TornTailIsDroppedAndLaterWritesSurvive(t *testing.T) {
	const tailBlockCount = 4
	fs := vfs.NewCrashableMem()
	l := openLog(t, newTestConfig(fs))
	appendSyncedEntries(t, l, 100, 1000)
	l.GetGroup(1).Truncate(100)
	entries := appendSyncedEntries(t, l, 60, 1000) // These reach recycled files, which hold leftovers.
	before, position := cloneSynced(fs), l.GetPosition()
	appendSyncedEntries(t, l, 1, (tailBlockCount-1)*blockSize)
	tail := l.GetGroup(1).locations[len(entries)].address
	tailOffset := int(tail.offset) &^ (blockSize - 1)
	written := getSegmentContent(t, cloneSynced(fs), tail.segment)

	for blockMask := range 1<<tailBlockCount - 1 {
		torn := cloneSynced(before)
		for block := range tailBlockCount {
			if offset := tailOffset + block*blockSize; blockMask&(1<<block) != 0 {
				copy(getSegmentContent(t, torn, tail.segment)[offset:], written[offset:offset+blockSize])
			}
		}
		recovered := openLog(t, newTestConfig(torn))
		requireEntries(t, recovered.GetGroup(1), entries)
		if recovered.GetPosition() != position {
			t.Fatalf("position=%+v, expected %+v", recovered.GetPosition(), position)
		}

		// The blocks that the torn frame lacks must not complete it if a later write provides them.
		completed := cloneSynced(torn)
		copy(getSegmentContent(t, completed, tail.segment)[tailOffset+blockSize:], written[tailOffset+blockSize:])
		requireEntries(t, openLog(t, newTestConfig(completed)).GetGroup(1), entries)

		expected := slices.Concat(entries, appendSyncedEntries(t, recovered, 1, 10))
		requireEntries(t, openLog(t, newTestConfig(cloneSynced(torn))).GetGroup(1), expected)
	}
}

func TestST4BitFlipInSyncedFrameIsCorruption(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := openLog(t, newTestConfig(fs))
	appendSyncedEntries(t, l, 20, 5000)
	locations := l.GetGroup(1).locations
	crashed := cloneSynced(fs)
	requireNoError(t, l.Close())
	flipBit := func(source *vfs.MemFS, target address) {
		damaged := cloneSynced(source)
		getSegmentContent(t, damaged, target.segment)[target.offset] ^= 4
		requireCorrupt(t, damaged, target)
	}
	for i, location := range locations {
		frameOffset := location.offset &^ (blockSize - 1)
		source := crashed
		if i == len(locations)-1 {
			source = fs // Only the end marker of Close proves that the last frame was synced.
		}
		for offset := frameOffset; offset <= location.offset; offset += 3 {
			flipBit(source, address{location.segment, offset})
		}
		flipBit(source, address{location.segment, location.offset + location.length - 1})
		if i+1 < len(locations) && locations[i+1].segment != location.segment {
			flipBit(source, address{location.segment, frameOffset + 2*blockSize}) // The seal.
		}
	}
	for offset := range uint32(segmentHeaderSize) {
		flipBit(crashed, address{2, offset})
	}
}

func TestST4MissingOrShortenedSegmentIsCorruption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		config := newTestConfig(fs)
		l := openLog(t, config)
		appendSyncedEntries(t, l, 80, 100)
		l.GetGroup(1).Truncate(35)
		syncLog(t, l)
		synctest.Wait()
		first, last := l.segments[0].number, l.getLastSegment().number
		if first != 3 || last != 6 {
			t.Fatalf("live segments are %d to %d, expected 3 to 6", first, last)
		}
		for number := first; number <= last; number++ {
			damaged := cloneSynced(fs)
			requireNoError(t, damaged.Remove(config.getSegmentPath(number)))
			requireCorrupt(t, damaged, number)
		}

		withoutTail := cloneSynced(fs)
		for number := last; number < l.recycler.nextNumber; number++ {
			requireNoError(t, withoutTail.Remove(config.getSegmentPath(number)))
		}
		requireCorrupt(t, withoutTail, "last segment and spares")

		shortened := cloneSynced(fs)
		file, err := shortened.Create(config.getSegmentPath(last), vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = file.WriteAt(getSegmentContent(t, fs, last)[:2*blockSize], 0)
		requireNoError(t, errors.Join(err, file.Close()))
		requireCorrupt(t, shortened, "shortened segment")
	})
}

func TestDamagedSpareSegmentIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		config := newTestConfig(fs)
		l := openLog(t, config)
		appendSyncedEntries(t, l, 20, 100)
		synctest.Wait()
		expected := readAllEntries(t, l.GetGroup(1))
		for number := l.getLastSegment().number + 1; number < l.recycler.nextNumber; number++ {
			flipped, incomplete := cloneSynced(fs), cloneSynced(fs)
			getSegmentContent(t, flipped, number)[20] ^= 1
			requireNoError(t, incomplete.Remove(config.getSegmentPath(number)))
			for _, damaged := range []*vfs.MemFS{flipped, incomplete} {
				recovered := openLog(t, newTestConfig(damaged))
				requireEntries(t, recovered.GetGroup(1), expected)
				appendSyncedEntries(t, recovered, 60, 100)
				requireEntries(t, openLog(t, newTestConfig(cloneSynced(damaged))).GetGroup(1), readAllEntries(t, recovered.GetGroup(1)))
			}
		}
	})
}

// A block of zeros at the end of a sealed segment hides its seal, so the next segment follows an unsealed one.
func TestDamagedSegmentWithFramesIsNoSpare(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := openLog(t, newTestConfig(fs))
	var sealOffset uint32
	for l.getLastSegment().number == 1 {
		sealOffset = l.syncedEnd.offset
		appendSyncedEntries(t, l, 1, 100)
	}
	requireNoError(t, l.Close())
	clear(getSegmentContent(t, fs, 1)[sealOffset:])
	getSegmentContent(t, fs, 2)[20] ^= 1
	reopened, err := Open(newTestConfig(fs))
	if err == nil {
		requireNoError(t, reopened.Close())
	}
	if !errors.Is(err, ErrCorrupt) {
		t.Fatalf("error=%v, expected ErrCorrupt, because segment 2 has a frame", err)
	}
}

func TestST4BitFlipAfterOpenStopsLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		failures := make(chan error, 2)
		config := newTestConfig(fs)
		config.OnFailure = func(err error) { failures <- err }
		l := openLog(t, config)
		appendSyncedEntries(t, l, 2, 100)
		g := l.GetGroup(1)
		g.ReleaseCache(2)
		synctest.Wait()
		getSegmentContent(t, fs, 1)[g.locations[1].offset+50] ^= 1
		_, err := g.Entries(1, 3, 1<<20)
		if failure := <-failures; !errors.Is(err, ErrCorrupt) || !errors.Is(failure, ErrCorrupt) {
			t.Fatalf("error=%v failure=%v, expected ErrCorrupt for both", err, failure)
		}
	})
}

func TestOpenRefusesLogOfAnotherCluster(t *testing.T) {
	config := newTestConfig(vfs.NewMem())
	requireNoError(t, openLog(t, config).Close())
	config.ClusterID++
	_, err := Open(config)
	if err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "cluster_id=7") {
		t.Fatalf("error=%v, expected a cluster id mismatch", err)
	}
}

// FuzzRecovery recovers a log whose second frame has a valid checksum and arbitrary records, and whose file is then
// overwritten with arbitrary bytes. Open must report corruption or return a log that is readable and writable.
func FuzzRecovery(f *testing.F) {
	fs := vfs.NewCrashableMem()
	l := openLog(f, newTestConfig(fs))
	appendSyncedEntries(f, l, 1, 20)
	header := l.writer.segment.segmentHeader
	requireNoError(f, l.Close())

	entriesRecord := append(appendVarints(nil, recordEntries, 1, 0, 2, 1, 5, 2), 0, 'h', 'i')
	f.Add(entriesRecord, uint16(0), []byte{})
	f.Add((&groupState{truncatedIndex: 1}).appendRecord(entriesRecord, recordState, 1), uint16(9000), []byte{1})
	f.Add((&groupState{truncatedIndex: 9}).appendRecord(nil, recordReset, 2), uint16(4100), []byte{1, 2})
	f.Add(appendVarints(nil, recordRelease, 1, recordEntries, 1, 0, 1, 1<<60), uint16(0), []byte{})
	f.Fuzz(func(t *testing.T, records []byte, offset uint16, garbage []byte) {
		damaged := cloneSynced(fs)
		content := getSegmentContent(t, damaged, 1)
		data := append(make([]byte, frameHeaderSize), records...)
		copy(content[2*blockSize:], header.encodeFrame(data, 2*blockSize, frameRecords, Position{Sequence: 2}))
		copy(content[offset:], garbage)
		recovered, err := Open(newTestConfig(damaged))
		if errors.Is(err, ErrCorrupt) {
			return
		}
		requireNoError(t, err)
		defer recovered.Close()
		for _, groupID := range recovered.ListGroups() {
			g := recovered.GetGroup(groupID)
			readAllEntries(t, g)
			g.Reset(4, 1)
			requireEntries(t, g, []*raftpb.Entry{appendEntry(g, 1, 10)})
		}
		syncLog(t, recovered)
	})
}
