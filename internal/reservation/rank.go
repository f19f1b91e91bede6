package reservation

import (
	"bytes"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// RankInterval is the time between two calls of RankTable.FinishInterval.
	RankInterval = time.Second
	// hotEventCount is the number of contention events, in the current and the previous interval, that makes a key hot.
	hotEventCount      = 3
	maxKeyCountInShard = 64
	shardCount         = 256
)

// IsPreferredHome reports whether a batch that has both keys belongs at key rather than at otherKey. The order is
// total, so homes that agree on the ranks never wait for each other in a cycle.
func IsPreferredHome(key []byte, rank uint32, otherKey []byte, otherRank uint32) bool {
	return rank > otherRank || rank == otherRank && rank > 0 && bytes.Compare(key, otherKey) < 0
}

// keyContention holds the current interval at index 0 and the previous one at index 1.
type keyContention struct {
	eventCounts [2]int
	partners    [2]uint64 // One bit for each hot key, by hash, that shared a batch with this key.
	// overlapHomes has the lowest overlap home that has requested this key, or nil.
	overlapHomes [2][]byte
}

// getRank is logarithmic in the number of partners, so that it rarely changes and clients agree on it.
func (c keyContention) getRank() uint32 {
	if c.eventCounts[0]+c.eventCounts[1] < hotEventCount {
		return 0
	}
	return 1 + uint32(bits.Len(uint(bits.OnesCount64(c.partners[0]|c.partners[1]))))
}

type rankShard struct {
	keyCount atomic.Int32 // Lets a look-up in an empty shard skip the mutex.
	mutex    sync.Mutex
	keys     map[KeyHash]keyContention
}

// RankTable finds the hot keys of one store. The rank of a key is 0 unless writers recently waited for it, and rises
// with the number of hot keys that share batches with it. The zero value is empty. It is safe for concurrent use.
type RankTable struct{ shards [shardCount]rankShard }

// GetRank returns the rank of the key.
func (t *RankTable) GetRank(hash KeyHash) uint32 {
	shard := &t.shards[hash%shardCount]
	if shard.keyCount.Load() == 0 {
		return 0
	}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return shard.keys[hash].getRank()
}

// RecordContention records that a writer found the key busy.
func (t *RankTable) RecordContention(hash KeyHash) {
	shard := &t.shards[hash%shardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	contention, isKnown := shard.keys[hash]
	if !isKnown && len(shard.keys) >= maxKeyCountInShard {
		return
	}
	if shard.keys == nil {
		shard.keys = make(map[KeyHash]keyContention)
	}
	contention.eventCounts[0]++
	shard.keys[hash] = contention
	shard.keyCount.Store(int32(len(shard.keys)))
}

// RecordPartner records that the key shared a batch with the hot key partner.
func (t *RankTable) RecordPartner(hash, partner KeyHash) {
	shard := &t.shards[hash%shardCount]
	if shard.keyCount.Load() == 0 {
		return
	}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if contention, isKnown := shard.keys[hash]; isKnown {
		contention.partners[0] |= 1 << (partner >> 58)
		shard.keys[hash] = contention
	}
}

// ExchangeOverlapHome records that homeKey, unless it is nil, has requested the contended key. It returns the lowest of the recent ones, or nil.
func (t *RankTable) ExchangeOverlapHome(hash KeyHash, homeKey []byte) []byte {
	shard := &t.shards[hash%shardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	contention, isKnown := shard.keys[hash]
	if isKnown && IsLowerHome(homeKey, contention.overlapHomes[0]) {
		contention.overlapHomes[0] = bytes.Clone(homeKey)
		shard.keys[hash] = contention
	}
	if IsLowerHome(contention.overlapHomes[1], contention.overlapHomes[0]) {
		return contention.overlapHomes[1]
	}
	return contention.overlapHomes[0]
}

// IsLowerHome reports whether key is not empty, and otherKey is empty or greater.
func IsLowerHome(key, otherKey []byte) bool {
	return len(key) > 0 && (len(otherKey) == 0 || bytes.Compare(key, otherKey) < 0)
}

// FinishInterval forgets the previous interval.
func (t *RankTable) FinishInterval() {
	for index := range t.shards {
		shard := &t.shards[index]
		shard.mutex.Lock()
		for hash, contention := range shard.keys {
			if contention.eventCounts[0] == 0 {
				delete(shard.keys, hash)
				continue
			}
			shard.keys[hash] = keyContention{
				[2]int{1: contention.eventCounts[0]}, [2]uint64{1: contention.partners[0]}, [2][]byte{1: contention.overlapHomes[0]},
			}
		}
		shard.keyCount.Store(int32(len(shard.keys)))
		shard.mutex.Unlock()
	}
}
