package mvcc

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// changeReadResult describes the pages of one span.
type changeReadResult struct {
	changes                                            []string
	pageCount, loggedCount, scannedCount, visitedCount int
}

func describeChange(key string, commitTS kv.Timestamp, valueSize int) string {
	return fmt.Sprintf("%q@%d:%d", key, commitTS, valueSize)
}

// readChanges reads every page of the range's changes in (afterTS, untilTS], and calls afterPage after each.
func (f *fixture) readChanges(afterTS, untilTS kv.Timestamp, afterPage func()) (result changeReadResult) {
	for span := new(pb.ChangeSpan); span != nil; afterPage() {
		page := ChangePage{
			Request: &pb.ReadChangesRequest{AfterTs: afterTS, UntilTs: untilTS}, MaxSize: ChangePageSize, MayScan: true,
		}
		var err error
		span, err = page.ReadSpan(f.Range, span)
		page.Close()
		requireNoError(f.t, err)
		if len(page.Data) > ChangePageSize {
			f.t.Fatalf("a page has %d bytes", len(page.Data))
		}
		for block := page.Data; len(block) > 0; {
			var change kv.Change
			block, _ = kv.CutChange(block, &change)
			result.changes = append(result.changes, describeChange(string(change.Key), change.CommitTS, len(change.Value)))
		}
		result.pageCount, result.visitedCount = result.pageCount+1, result.visitedCount+page.visitedCount
		result.loggedCount, result.scannedCount = result.loggedCount+page.LoggedCount, result.scannedCount+page.ScannedCount
	}
	return result
}

func getSecondTS(second int) kv.Timestamp { return kv.Timestamp(second) * 1000 << kv.LogicalBits }

func TestScanContinuesAPageOfTheChangeLog(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 1))
	f.hasLog = false
	f.readChanges(0, 0, func() {})
	const afterTS, untilTS = 100, 300
	versions := map[string][]string{}
	keys := []string{"a", "a\x00", "a\x00\xff", "b"}
	for commitTS := kv.Timestamp(2); commitTS <= 400; commitTS += 2 {
		key, valueSize := keys[random.IntN(len(keys))], random.IntN(2)*random.IntN(100<<10)
		f.write(commitTS, newPut(key, strings.Repeat("v", valueSize)))
		if commitTS > afterTS && commitTS <= untilTS {
			versions[key] = slices.Insert(versions[key], 0, describeChange(key, commitTS, valueSize))
		}
	}
	expected := slices.Concat(versions[keys[0]], versions[keys[1]], versions[keys[2]], versions[keys[3]])
	if result := f.readChanges(afterTS, untilTS, func() {}); !slices.Equal(result.changes, expected) || result.scannedCount > 0 {
		t.Fatalf("the log yields %+v: expected %v", result, expected)
	}
	result := f.readChanges(afterTS, untilTS, f.closeChangeLog)
	if !slices.Equal(result.changes, expected) || result.loggedCount == 0 || result.scannedCount == 0 {
		t.Fatalf("the log and a scan yield %+v: expected %v", result, expected)
	}
}

func TestChangeLogStaysWithinItsMemory(t *testing.T) {
	f := newFixture(t)
	f.hasLog = false
	f.readChanges(0, 0, func() {})
	const commitCount = 4000
	limit := f.engine.getChangeLogLimit()
	for index := range kv.Timestamp(commitCount) {
		f.write(2*index+2, newPut("key", strings.Repeat("v", 100)))
		if size := f.engine.GetChangeLogSize(); size > limit+changeChunkSize {
			t.Fatalf("the log has %d bytes: the limit is %d", size, limit)
		}
	}
	if result := f.readChanges(0, 2*commitCount, func() {}); result.scannedCount != commitCount {
		t.Fatalf("scanned_count=%d: expected a scan of all %d changes, because the log has dropped some", result.scannedCount, commitCount)
	}
	if result := f.readChanges(2*commitCount-20, 2*commitCount, func() {}); result.loggedCount != 10 {
		t.Fatalf("logged_count=%d: expected the newest 10 changes from the log", result.loggedCount)
	}
	if f.engine.TrimChangeLogs(); f.engine.GetChangeLogSize() > limit/2 {
		t.Fatalf("the log has %d bytes after a trim: expected at most %d", f.engine.GetChangeLogSize(), limit/2)
	}
}

// writeOldVersions commits keyCount keys at the first second, and flushes them.
func (f *fixture) writeOldVersions(keyCount int) {
	var mutations []*pb.Mutation
	for index := range keyCount {
		mutations = append(mutations, newPut(fmt.Sprintf("%05d", index), "old"))
	}
	f.write(getSecondTS(1), mutations...)
	f.flushCheckpoint()
}

func TestScanForChangesSkipsOtherTimesAndKeepsATableOfDeletes(t *testing.T) {
	f := newFixture(t)
	f.writeOldVersions(5000)
	f.write(getSecondTS(2), newDelete("00007"), newDelete("04000"))
	f.flushCheckpoint()
	expected := []string{describeChange("00007", getSecondTS(2), 0), describeChange("04000", getSecondTS(2), 0)}
	if result := f.readChanges(getSecondTS(2)-1, getSecondTS(2), func() {}); !slices.Equal(result.changes, expected) {
		t.Fatalf("the changes are %v: expected %v", result.changes, expected)
	}
	for _, maxVisitedCount := range []int{2, 1000} { // The first scan skips a table, and the second skips blocks.
		if result := f.readChanges(getSecondTS(1)+1<<kv.LogicalBits, getSecondTS(3), func() {}); !slices.Equal(result.changes, expected) ||
			result.visitedCount > maxVisitedCount {
			t.Fatalf("the scan yields %+v: expected %v, from at most %d records", result, expected, maxVisitedCount)
		}
		requireNoError(t, f.CompactGarbage(t.Context()))
	}
}

func TestTablesWithAndWithoutTheCommitTimePropertyAreInterchangeable(t *testing.T) {
	f := newFixture(t)
	f.writeOldVersions(100)
	memory := f.memory.CrashClone(vfs.CrashCloneCfg{})

	// The previous release reads the tables, and rewrites them without the property.
	config := newConfig(memory)
	config.Comparer = newComparer()
	db, err := engine.Open(t.Context(), config.Config)
	requireNoError(t, err)
	key := appendRecordKey(nil, columnWrite, []byte("00007"), getSecondTS(1))
	value, closer, err := db.Get(key)
	requireNoError(t, err)
	requireNoError(t, errors.Join(db.Set(key, value, pebble.NoSync), closer.Close(), db.Flush()))
	requireNoError(t, errors.Join(db.Compact(t.Context(), []byte{columnWrite}, []byte{columnWrite + 1}, false), db.Close()))

	reopened := openFixture(t, memory)
	reopened.write(getSecondTS(3), newPut("new", ""))
	if result := reopened.readChanges(getSecondTS(2), getSecondTS(3), func() {}); len(result.changes) != 1 || result.visitedCount != 101 {
		t.Fatalf("the scan yields %+v: expected one change, and a visit of the 100 records that lack the property", result)
	}
	if result := reopened.readChanges(0, getSecondTS(2), func() {}); len(result.changes) != 100 {
		t.Fatalf("the scan yields %d changes: expected 100", len(result.changes))
	}
}
