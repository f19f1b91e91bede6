package mvcc

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/perkv/perkv/internal/kv"
)

const (
	bucketSize       = 512
	bucketEntryCount = 15
	bucketDataSize   = bucketSize - 2*bucketEntryCount - 5

	// An entry is: commit timestamp (8 bytes), generation (4), hasValue (1), key size (1), key, value.
	entryHeaderSize = 14
	maxEntrySize    = 255

	// A write or background read of an entry up to maxFreeFillSize fills the free space of the cache. Such an entry is
	// cheap to keep, and saves a read of Pebble after a load, after a leader change and in a repeated report.
	maxFreeFillSize = 64
	// growthPercent is the occupancy above which buckets begin to overflow.
	growthPercent = 45

	writeTokenCount = 32
)

// versionCache holds the newest version of keys whose entries fit maxEntrySize. It contains no pointer for each
// entry, and grows on demand.
//
// Reads and small writes fill it. Apply updates the entries that are present, after it has written to Pebble. An entry serves only
// ranges of its generation: a split inherits the generation, and a range whose data did not arrive through Apply
// gets a new one.
type versionCache struct {
	shards         []cacheShard // The length is a power of two.
	maxBucketCount int          // For each shard.

	// Each fill takes a new lastToken before it creates its iterator. It is rejected if that is at most rejectedToken.
	lastToken, rejectedToken atomic.Uint64
}

type cacheShard struct {
	mutex               sync.Mutex
	buckets             []cacheBucket
	usedSize            int
	hitCount, missCount uint64
	// writeTokens hold the cache's lastToken as of the last write of a key that hashes to them. A fill with a higher token
	// began after that write, so its iterator shows it.
	writeTokens [writeTokenCount]uint64
	_           [8]byte // Pads the shard to a multiple of the cache line size.
}

// cacheBucket packs entries in insertion order. Eviction gives referenced entries a second chance.
type cacheBucket struct {
	referencedBits, usedSize uint16
	count                    uint8
	tags, sizes              [bucketEntryCount]uint8
	data                     [bucketDataSize]byte
}

// cacheKey identifies an entry.
type cacheKey struct {
	key        []byte
	hash       uint64
	generation uint32
}

// version is a put or delete. The zero value stands for a key without versions.
type version struct {
	value    []byte
	commitTS kv.Timestamp
	hasValue bool
}

func newVersionCache(size int64) *versionCache {
	shardCount := getPowerOfTwo(size/(128<<10), 8, 4096)
	return &versionCache{shards: make([]cacheShard, shardCount), maxBucketCount: max(1, int(size/bucketSize)/shardCount)}
}

func (c *versionCache) lockShard(hash uint64) *cacheShard {
	shard := &c.shards[hash>>48&uint64(len(c.shards)-1)]
	shard.mutex.Lock()
	return shard
}

func getTag(hash uint64) uint8 { return uint8(hash >> 32) }

func (s *cacheShard) getWriteToken(hash uint64) *uint64 {
	return &s.writeTokens[hash>>40%writeTokenCount]
}

func (s *cacheShard) getBucket(hash uint64) *cacheBucket {
	return &s.buckets[uint64(uint32(hash))*uint64(len(s.buckets))>>32]
}

// findEntry returns the entry of key.key, whatever its generation, or nil.
func (s *cacheShard) findEntry(key *cacheKey) (bucket *cacheBucket, index int, entry []byte) {
	if s.usedSize == 0 {
		return nil, 0, nil
	}
	bucket, tag, offset := s.getBucket(key.hash), getTag(key.hash), 0
	for index, size := range bucket.sizes[:bucket.count] {
		if bucket.tags[index] == tag {
			if entry := bucket.data[offset : offset+int(size)]; bytes.Equal(getEntryKey(entry), key.key) {
				return bucket, index, entry
			}
		}
		offset += int(size)
	}
	return nil, 0, nil
}

func getEntryKey(entry []byte) []byte { return entry[entryHeaderSize : entryHeaderSize+int(entry[13])] }

func getEntryGeneration(entry []byte) uint32 { return binary.LittleEndian.Uint32(entry[8:]) }

func decodeEntry(entry []byte) version {
	return version{entry[entryHeaderSize+int(entry[13]):], binary.LittleEndian.Uint64(entry), entry[12] != 0}
}

func encodeEntry(entry []byte, key *cacheKey, newest *version) {
	binary.LittleEndian.PutUint64(entry, newest.commitTS)
	binary.LittleEndian.PutUint32(entry[8:], key.generation)
	entry[12], entry[13] = 0, uint8(len(key.key))
	if newest.hasValue {
		entry[12] = 1
	}
	copy(entry[entryHeaderSize+copy(entry[entryHeaderSize:], key.key):], newest.value)
}

func (s *cacheShard) removeEntry(bucket *cacheBucket, index int) {
	offset, size := 0, int(bucket.sizes[index])
	for _, precedingSize := range bucket.sizes[:index] {
		offset += int(precedingSize)
	}
	copy(bucket.data[offset:], bucket.data[offset+size:bucket.usedSize])
	copy(bucket.tags[index:], bucket.tags[index+1:])
	copy(bucket.sizes[index:], bucket.sizes[index+1:])
	lowerMask := uint16(1)<<index - 1
	bucket.referencedBits = bucket.referencedBits&lowerMask | bucket.referencedBits>>1&^lowerMask
	bucket.count--
	bucket.usedSize -= uint16(size)
	s.usedSize -= size
}

// allocateEntry evicts entries as needed, and returns the memory for a new one.
func (s *cacheShard) allocateEntry(hash uint64, size int) []byte {
	bucket := s.getBucket(hash)
	for bucket.count == bucketEntryCount || int(bucket.usedSize)+size > bucketDataSize {
		index := 0
		for ; index < int(bucket.count) && bucket.referencedBits&(1<<index) != 0; index++ {
			bucket.referencedBits &^= 1 << index
		}
		s.removeEntry(bucket, index%int(bucket.count))
	}
	bucket.tags[bucket.count], bucket.sizes[bucket.count] = getTag(hash), uint8(size)
	bucket.count++
	bucket.usedSize += uint16(size)
	s.usedSize += size
	return bucket.data[int(bucket.usedSize)-size : bucket.usedSize]
}

func (s *cacheShard) resize(bucketCount int) {
	previous := s.buckets
	s.buckets, s.usedSize = make([]cacheBucket, bucketCount), 0
	for index := range previous {
		data := previous[index].data[:]
		for _, size := range previous[index].sizes[:previous[index].count] {
			copy(s.allocateEntry(hashKey(getEntryKey(data)), int(size)), data[:size])
			data = data[size:]
		}
	}
}

func (c *versionCache) insertEntry(shard *cacheShard, key *cacheKey, newest *version) {
	size := entryHeaderSize + len(key.key) + len(newest.value)
	if size > maxEntrySize {
		return
	}
	if count := len(shard.buckets); count < c.maxBucketCount && 100*shard.usedSize >= growthPercent*count*bucketDataSize {
		shard.resize(min(max(2*count, 4), c.maxBucketCount))
	}
	encodeEntry(shard.allocateEntry(key.hash, size), key, newest)
}

// fitsFreeSpace reports whether newest is a small value, and shard has so much free space that its buckets rarely overflow.
func (c *versionCache) fitsFreeSpace(shard *cacheShard, key *cacheKey, newest *version) bool {
	return newest.hasValue && entryHeaderSize+len(key.key)+len(newest.value) <= maxFreeFillSize &&
		100*shard.usedSize < growthPercent*c.maxBucketCount*bucketDataSize
}

// getVersion returns the newest version of key, with its value copied to arena, or without it if arena is nil.
// After a miss, fillToken is the argument for fillVersion.
func (c *versionCache) getVersion(key *cacheKey, arena *byteArena) (newest version, isHit bool, fillToken uint64) {
	shard := c.lockShard(key.hash)
	defer shard.mutex.Unlock()
	bucket, index, entry := shard.findEntry(key)
	if entry == nil || getEntryGeneration(entry) != key.generation {
		shard.missCount++
		return version{}, false, c.beginFill()
	}
	shard.hitCount++
	bucket.referencedBits |= 1 << index
	if newest = decodeEntry(entry); arena != nil && newest.hasValue {
		newest.value = arena.copyBytes(newest.value)
	} else {
		newest.value = nil
	}
	return newest, true, 0
}

// beginFill returns the fillToken for the versions of an iterator that the caller creates afterwards.
func (c *versionCache) beginFill() uint64 { return c.lastToken.Add(1) }

// rejectRunningFills voids every fillToken so far.
func (c *versionCache) rejectRunningFills() { raiseAtomic(&c.rejectedToken, c.lastToken.Load()) }

// fillVersion stores newest, unless key may have been written since fillToken was taken. If isBackground, it stores only
// what fitsFreeSpace accepts, so that a report does not evict the keys of other reads. It reports whether it has added an
// entry that fitsFreeSpace accepts.
func (c *versionCache) fillVersion(key *cacheKey, newest *version, fillToken uint64, isBackground bool) bool {
	shard := c.lockShard(key.hash)
	defer shard.mutex.Unlock()
	fitsFreeSpace := c.fitsFreeSpace(shard, key, newest)
	if fillToken <= max(*shard.getWriteToken(key.hash), c.rejectedToken.Load()) || isBackground && !fitsFreeSpace {
		return false
	}
	if bucket, index, entry := shard.findEntry(key); entry != nil {
		if getEntryGeneration(entry) == key.generation {
			return false // A concurrent fill is as valid as this one, and may have read a newer version.
		}
		shard.removeEntry(bucket, index)
	}
	c.insertEntry(shard, key, newest)
	return fitsFreeSpace
}

// updateVersion records a version that Pebble already shows. isLong means that written.value is not the value.
func (c *versionCache) updateVersion(key *cacheKey, written *version, isLong bool) {
	shard := c.lockShard(key.hash)
	defer shard.mutex.Unlock()
	*shard.getWriteToken(key.hash) = c.lastToken.Load()
	bucket, index, entry := shard.findEntry(key)
	if entry == nil {
		if !isLong && c.fitsFreeSpace(shard, key, written) {
			c.insertEntry(shard, key, written)
		}
		return
	}
	switch cached := decodeEntry(entry); {
	case getEntryGeneration(entry) != key.generation, isLong, cached.commitTS == 0:
		// A key that was read only to check its absence is not worth an entry once it is inserted.
		shard.removeEntry(bucket, index)
	case cached.commitTS >= written.commitTS:
	case len(cached.value) == len(written.value):
		encodeEntry(entry, key, written)
	default:
		shard.removeEntry(bucket, index)
		c.insertEntry(shard, key, written)
	}
}

// cacheStatistics sums the counters of all shards.
type cacheStatistics struct{ hitCount, missCount, allocatedSize uint64 }

func (c *versionCache) getStatistics() (statistics cacheStatistics) {
	for index := range c.shards {
		shard := &c.shards[index]
		shard.mutex.Lock()
		statistics.hitCount += shard.hitCount
		statistics.missCount += shard.missCount
		statistics.allocatedSize += uint64(len(shard.buckets)) * bucketSize
		shard.mutex.Unlock()
	}
	return statistics
}
