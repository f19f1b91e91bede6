package mvcc

import (
	"testing"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// countCacheMisses reads keys, which all have a value, and returns the number of them that the version cache lacked.
func (f *fixture) countCacheMisses(keys [][]byte, readTS kv.Timestamp, isBackground bool) int {
	before := f.engine.cache.getStatistics().missCount
	var response pb.GetResponse
	_, err := f.GetValues(keys, ReadOptions{ReadTS: readTS, IsBackground: isBackground}, &response)
	if requireNoError(f.t, err); len(response.Found) != len(keys) {
		f.t.Fatalf("read %d of %d keys", len(response.Found), len(keys))
	}
	return int(f.engine.cache.getStatistics().missCount - before)
}

func TestBackgroundReadFillsFreeSpaceWithNewestVersions(t *testing.T) {
	f, mutations := newFixture(t), newPuts(1000, "old")
	f.write(10, mutations...)
	f.write(20, newPuts(1000, "new")...)
	f.engine.cache = newVersionCache(1 << 20)
	if missCount := f.countCacheMisses(listKeys(mutations), 15, true); missCount != 1000 {
		t.Fatalf("first read: miss_count=%d: expected 1000", missCount)
	}
	if missCount := f.countCacheMisses(listKeys(mutations), 25, true); missCount > 10 {
		t.Fatalf("second read: miss_count=%d: expected at most 10", missCount)
	}
	f.expectValue("key000999", 25, "new")
	f.expectValue("key000999", 15, "old")
}

func TestBackgroundReadKeepsOtherEntriesCached(t *testing.T) {
	f, mutations := newFixture(t), newPuts(20_000, "value")
	f.write(10, mutations...)
	f.engine.cache = newVersionCache(128 << 10)
	keys := listKeys(mutations)
	f.countCacheMisses(keys[:500], 15, false)
	f.countCacheMisses(keys[500:], 15, true)
	if missCount := f.countCacheMisses(keys[:500], 15, false); missCount > 25 {
		t.Fatalf("miss_count=%d of 500 keys: expected at most 25", missCount)
	}
}
