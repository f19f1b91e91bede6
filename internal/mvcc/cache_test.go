package mvcc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

func newCacheKey(name string) *cacheKey { return &cacheKey{[]byte(name), hashKey([]byte(name)), 1} }

func TestCacheDropsFillThatRacedWithWrite(t *testing.T) {
	cache, key := newVersionCache(1<<20), newCacheKey("a")
	_, _, fillToken := cache.getVersion(key, nil)
	cache.updateVersion(key, &version{make([]byte, maxFreeFillSize), 20, true}, false) // Too large to fill the cache.
	cache.fillVersion(key, &version{[]byte("old"), 10, true}, fillToken, false)
	if cached, isHit, _ := cache.getVersion(key, &byteArena{}); isHit {
		t.Fatalf("the cache holds %+v", cached)
	}
}

func TestSmallWriteFillsCacheAheadOfOlderFill(t *testing.T) {
	cache, key := newVersionCache(1<<20), newCacheKey("a")
	_, _, fillToken := cache.getVersion(key, nil)
	cache.updateVersion(key, &version{[]byte("new"), 20, true}, false)
	cache.fillVersion(key, &version{[]byte("old"), 10, true}, fillToken, false)
	if cached, isHit, _ := cache.getVersion(key, &byteArena{}); !isHit || string(cached.value) != "new" {
		t.Fatalf("the cache holds %+v: expected the written version", cached)
	}
}

func TestCacheStaysCoherentAndBoundedUnderEviction(t *testing.T) {
	const size = 256 << 10
	cache, random, newest := newVersionCache(size), rand.New(rand.NewPCG(1, 2)), map[string]version{}
	for timestamp := range uint64(300_000) {
		name := fmt.Sprint(random.IntN(5000))
		key, expected := newCacheKey(name), newest[name]
		switch cached, isHit, fillToken := cache.getVersion(key, &byteArena{}); {
		case !isHit:
			cache.fillVersion(key, &expected, fillToken, false)
		case cached.commitTS != expected.commitTS || cached.hasValue != expected.hasValue ||
			!bytes.Equal(cached.value, expected.value):
			t.Fatalf("key %s is cached as %+v: expected %+v", name, cached, expected)
		}
		if random.IntN(3) == 0 {
			value := bytes.Repeat([]byte{byte(timestamp)}, []int{0, 8, 8, 8, 100, 237, 255}[random.IntN(7)])
			newest[name] = version{value, timestamp + 1, len(value) > 0}
			cache.updateVersion(key, new(newest[name]), false)
		}
	}
	if s := cache.getStatistics(); s.allocatedSize > size || s.hitCount < 50_000 || s.missCount < 50_000 {
		t.Fatalf("statistics are %+v", s)
	}
}

func TestCacheGrowsOnDemandAndHoldsSmallRowsIn80Bytes(t *testing.T) {
	const keyCount = 200_000
	cache := newVersionCache(80 * keyCount)
	if size := cache.getStatistics().allocatedSize; size != 0 {
		t.Fatalf("an empty cache has %d bytes", size)
	}
	for range 2 {
		for index := range keyCount {
			key := newCacheKey(fmt.Sprintf("%014d", index))
			if _, isHit, fillToken := cache.getVersion(key, nil); !isHit {
				cache.fillVersion(key, &version{make([]byte, 8), 1, true}, fillToken, false)
			}
		}
	}
	if hitCount := cache.getStatistics().hitCount; hitCount < keyCount*97/100 {
		t.Fatalf("%d of %d keys stayed in the cache", hitCount, keyCount)
	}
}
