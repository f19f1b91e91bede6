package mvcc

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

const yieldKeyCount = 500

func getYieldKey(index int) string { return fmt.Sprintf("key-%04d", index) }

// newYieldFixture writes each key at timestamps 10 and 20, and deletes the keys with an odd index at 30. A pass calls
// hook after every engine.RecordsPerCheck records, which is often between two versions of a key.
func newYieldFixture(t *testing.T, hook func(*fixture)) (f *fixture) {
	config := newConfig(vfs.NewMem())
	config.GetWorkTime = func(time.Time) time.Duration {
		hook(f)
		return 0
	}
	f = newFixtureWithConfig(t, config)
	var oldPuts, newPuts, deletes []*pb.Mutation
	for index := range yieldKeyCount {
		key := getYieldKey(index)
		oldPuts, newPuts = append(oldPuts, newPut(key, "old")), append(newPuts, newPut(key, "new"))
		if index%2 == 1 {
			deletes = append(deletes, newDelete(key))
		}
	}
	f.write(10, oldPuts...)
	f.write(20, newPuts...)
	f.write(30, deletes...)
	return f
}

func (f *fixture) expectYieldValues(readTS uint64) {
	for index := range yieldKeyCount {
		f.expectValue(getYieldKey(index), readTS, [...]string{"new", absentValue}[index%2])
	}
}

func TestPassReleasesFlushedMemTablesAndResumesAtTheNextKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var flushCount uint64
		f := newYieldFixture(t, func(f *fixture) {
			synctest.Wait()
			if count := f.engine.db.Metrics().MemTable.ZombieCount; count > 1 {
				t.Errorf("%d flushed memtables are allocated after %d flushes: expected only the spare", count, flushCount)
			}
			flushCount++
			f.write(100+2*flushCount, newPut(getYieldKey(yieldKeyCount-1), "above the safe point"))
			requireNoError(t, f.engine.Flush())
		})
		_, err := f.DeleteGarbage(t.Context(), 40)
		requireNoError(t, err)
		if flushCount < 4 {
			t.Fatalf("flush_count=%d: expected at least 4", flushCount)
		}
		f.expectYieldValues(40)
		f.expectValue(getYieldKey(yieldKeyCount-1), 1000, "above the safe point")
		expectedCount := yieldKeyCount/2 + int(flushCount)
		f.expectRecordCount(columnWrite, expectedCount)
		if count := f.getStatistics().versions.count; count != int64(expectedCount) {
			t.Fatalf("the statistics count %d versions: expected %d", count, expectedCount)
		}
	})
}

func TestPassEndsIfItsRangeIsDestroyedDuringAFlush(t *testing.T) {
	f := newYieldFixture(t, func(f *fixture) {
		requireNoError(t, f.Destroy())
		requireNoError(t, f.engine.Flush())
	})
	_, err := f.DeleteGarbage(t.Context(), 40)
	requireNoError(t, err)
	f.expectRecordCount(columnWrite, 0)
}
