package batch

import (
	"cmp"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/reservation"
)

const (
	hotKeyShardCount    = 256
	maxShardHotKeyCount = 64
	// hotKeyTTL is how long a rank is used without a reply that repeats it.
	hotKeyTTL = 30 * time.Second
	// A rank above maxSharingRank falls only once no reply has repeated it for rankHoldTime, which outlasts a failover. A new
	// leader starts without ranks, and its first replies would send the batches of a hot payer to each of its payees.
	rankHoldTime        = 3 * time.Second
	rankRefreshInterval = 500 * time.Millisecond
)

type hotKey struct {
	rank       uint32
	updateTime time.Time
	load       *hotKeyLoad
}

// isOutdatedBy reports whether a reply with rank replaces k, which is zero for a key that is not hot.
func (k hotKey) isOutdatedBy(rank uint32) bool {
	if rank < k.rank {
		return k.rank <= maxSharingRank || time.Since(k.updateTime) > rankHoldTime
	}
	return rank > k.rank || rank > 0 && time.Since(k.updateTime) > rankRefreshInterval
}

type hotKeyMap = map[reservation.KeyHash]hotKey

// hotKeyTable holds the ranks that stores have reported to a client. Every batch reads it, so each shard is an immutable map that
// a change replaces. It is safe for concurrent use.
type hotKeyTable struct {
	shards [hotKeyShardCount]atomic.Pointer[hotKeyMap] // Nil is an empty map.

	mutex     sync.Mutex // Serializes the changes.
	pruneTime time.Time
}

// getKey returns the zero value for a key that is not hot.
func (t *hotKeyTable) getKey(hash reservation.KeyHash) hotKey {
	if keys := t.shards[hash%hotKeyShardCount].Load(); keys != nil {
		return (*keys)[hash]
	}
	return hotKey{}
}

// recordRank records that a reply has reported rank for the key with hash.
func (t *hotKeyTable) recordRank(hash reservation.KeyHash, rank uint32) {
	if !t.getKey(hash).isOutdatedBy(rank) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	known, now := t.getKey(hash), time.Now()
	if !known.isOutdatedBy(rank) { // The other replies of one group have the same rank.
		return
	}
	if now.Sub(t.pruneTime) > hotKeyTTL/2 {
		t.pruneTime = now
		for index := range t.shards {
			t.changeShard(index, func(keys hotKeyMap) {
				maps.DeleteFunc(keys, func(_ reservation.KeyHash, key hotKey) bool { return now.Sub(key.updateTime) > hotKeyTTL })
			})
		}
	}
	t.changeShard(int(hash%hotKeyShardCount), func(keys hotKeyMap) {
		if delete(keys, hash); rank == 0 {
			return
		}
		if len(keys) >= maxShardHotKeyCount {
			for evicted := range keys { // A random one. If it is still hot, the next reply restores it.
				delete(keys, evicted)
				break
			}
		}
		keys[hash] = hotKey{rank, now, cmp.Or(known.load, new(hotKeyLoad))}
	})
}

// changeShard publishes a copy of a shard that change has modified. The caller holds the mutex.
func (t *hotKeyTable) changeShard(index int, change func(hotKeyMap)) {
	keys := hotKeyMap{}
	if previous := t.shards[index].Load(); previous != nil {
		keys = maps.Clone(*previous)
	}
	if change(keys); len(keys) == 0 {
		t.shards[index].Store(nil)
	} else {
		t.shards[index].Store(&keys)
	}
}
