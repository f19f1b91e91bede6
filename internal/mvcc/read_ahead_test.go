package mvcc

import (
	"fmt"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/perkv/perkv/internal/engine"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// writeColdRows writes accountCount small values, each followed by entryCount large ones, and empties the version cache.
// It returns the keys of the small values.
func (f *fixture) writeColdRows(accountCount, entryCount int) (keys [][]byte) {
	var mutations []*pb.Mutation
	for account := range accountCount {
		mutations = append(mutations, newPut(fmt.Sprintf("%06d", account), "old"))
		keys = append(keys, mutations[len(mutations)-1].Key)
		for entry := range entryCount {
			mutations = append(mutations, newPut(fmt.Sprintf("%06d/%03d", account, entry), strings.Repeat("e", 100)))
		}
	}
	f.write(10, mutations...)
	f.engine.cache = newVersionCache(4 << 20)
	return keys
}

func (f *fixture) expectReadAhead(startKey string, expectedCount int) {
	f.t.Helper()
	addedCount, err := f.readAhead([]byte(startKey))
	if requireNoError(f.t, err); addedCount != expectedCount {
		f.t.Fatalf("read-ahead from key=%q added %d entries: expected %d", startKey, addedCount, expectedCount)
	}
}

func TestReadAheadWarmsTheCacheWithFewMisses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const accountCount = 5000
		f := newFixture(t)
		keys := f.writeColdRows(accountCount, 2)
		f.engine.readAheads.initialize()
		missCount := 0
		for index := range accountCount {
			missCount += f.countCacheMisses([][]byte{keys[index*1237%accountCount]}, 10, false)
			synctest.Wait()
		}
		if missCount > accountCount/10 {
			t.Fatalf("miss_count=%d: expected at most %d", missCount, accountCount/10)
		}
	})
}

// The fixture has no slot for a read-ahead, like an overloaded store whose read-aheads wait in the run queue.
func TestMissesWarmTheCacheThemselvesOnlyUnderOverload(t *testing.T) {
	const accountCount = 20000
	for _, isOverloaded := range []bool{false, true} {
		config := newConfig(vfs.NewMem())
		config.WasOverloaded = func() bool { return isOverloaded }
		f := newFixtureWithConfig(t, config)
		keys := f.writeColdRows(accountCount, 2)
		missCount := 0
		for index := range accountCount {
			missCount += f.countCacheMisses([][]byte{keys[index*1237%accountCount]}, 10, false)
		}
		if isOverloaded && missCount > accountCount/10 || !isOverloaded && missCount != accountCount {
			t.Errorf("is_overloaded=%t: miss_count=%d: expected at most %d under overload, and otherwise %d",
				isOverloaded, missCount, accountCount/10, accountCount)
		}
	}
}

func TestLatchedReadsRunNoReadAhead(t *testing.T) {
	config := newConfig(vfs.NewMem())
	config.WasOverloaded = func() bool { return true }
	f := newFixtureWithConfig(t, config)
	keys := f.writeColdRows(4*readAheadMissCount, 0)
	for _, key := range keys {
		_, _, err := f.GetLatestValue(key)
		requireNoError(t, err)
	}
	if hitCount := f.engine.cache.getStatistics().hitCount; hitCount != 0 {
		t.Fatalf("hit_count=%d: expected 0", hitCount)
	}
}

func TestReadAheadResumesWhereTheLastOneReachedItsLimit(t *testing.T) {
	f := newFixture(t)
	keys := f.writeColdRows(3*maxReadAheadKeyCount, 0)
	for range 3 {
		f.runReadAhead(keys[0])
	}
	if missCount := f.countCacheMisses(keys, 10, true); missCount > len(keys)/50 { // A full bucket evicts an entry.
		t.Fatalf("miss_count=%d: expected at most %d", missCount, len(keys)/50)
	}
	if resumeKey := f.readAheadResumeKey.Load(); resumeKey != nil {
		t.Fatalf("resume_key=%q at the end of the range: expected none", *resumeKey)
	}
}

func TestReadAheadEndsWhereItGainsNothing(t *testing.T) {
	f := newFixture(t)
	f.writeColdRows(2000, 0)
	f.expectReadAhead("000900", maxReadAheadKeyCount)
	f.expectReadAhead("000900", 0)
	f.expectReadAhead("000800", 100)
	_, err := f.Split(newState(1, "", "000050", 1), []*pb.RangeState{newState(2, "000050", "", 1)})
	requireNoError(t, err)
	f.expectReadAhead("000000", 50)
	f.expectReadAhead("000060", 0)

	f = newFixture(t)
	f.writeColdRows(10, readAheadCredit)
	f.expectReadAhead("000000/", 0)
}

func TestReadAheadDropsAVersionThatIsOverwrittenMeanwhile(t *testing.T) {
	f := newHookedFixture(t)
	f.writeColdRows(3, 0)
	requireNoError(t, f.engine.Flush())
	largeValue := strings.Repeat("n", maxFreeFillSize) // Its write adds no entry, which would reject the fill by itself.
	request := newPrewrite(19, newPut("000001", largeValue), newDelete("000002"))
	f.prewrite(request)
	var hasCommitted atomic.Bool
	f.setHook(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && engine.IsTableFile(operation.Path) && isCalledBy("readAhead") &&
			!hasCommitted.Swap(true) {
			f.commit(listKeys(request.Mutations), 19, 20)
		}
		return nil
	})
	_, err := f.readAhead(nil)
	if requireNoError(t, err); !hasCommitted.Load() {
		t.Fatal("the read-ahead read no table: expected a commit during it")
	}
	f.expectValue("000000", 20, "old")
	f.expectValue("000001", 20, largeValue)
	f.expectValue("000002", 20, absentValue)
}

// isCalledBy reports whether the caller's stack has the method of Range with name.
func isCalledBy(name string) bool {
	return strings.Contains(string(debug.Stack()), "(*Range)."+name+"(")
}
