package mvcc

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// pageSize is the number of bytes at which a response ends.
	pageSize = 1 << 20
	// rowOverhead is added to the size of each row, so that a page of empty values is bounded too.
	rowOverhead = 8
	// keysPerIterator is the number of keys of a GetValues call that share an iterator.
	keysPerIterator = 512
)

// ReadOptions select a snapshot.
type ReadOptions struct {
	ReadTS kv.Timestamp
	// IgnoredStartTS holds the transactions that are known not to commit at or before ReadTS.
	IgnoredStartTS map[kv.Timestamp]struct{}
	// NextCommandNumber, if not 0, is a result of Range.GetNextCommandNumber from after the oracle issued ReadTS.
	NextCommandNumber uint64
	IsBackground      bool // The read fills only the free space of the version cache.
	SkipsPush         bool // See pb.GetRequest.
	// MaxSize, if not 0, bounds the bytes that the read copies. One that needs more fails with a *SizeError.
	MaxSize int
}

// SizeError reports that a page exceeds ReadOptions.MaxSize.
type SizeError struct {
	Size int // It suffices for the page, unless that holds a much larger value.
}

func (e *SizeError) Error() string { return fmt.Sprintf("the page needs up to %d bytes", e.Size) }

// checkPageSize reports whether a page of size bytes may grow by a value of valueSize bytes. A maxSize of 0 is no limit.
func checkPageSize(size, valueSize, maxSize int) error {
	if maxSize == 0 || min(size, pageSize)+valueSize <= maxSize {
		return nil
	}
	return &SizeError{pageSize + min(2*valueSize+pageSize/4, kv.MaxValueSize)} // The slack makes a third attempt rare.
}

// isBlockedBy reports whether lock, which may be nil, must be resolved before its key is read. getLock looks a key up
// in the lock's range.
func (o *ReadOptions) isBlockedBy(lock *Lock, getLock func(key []byte) *Lock) bool {
	if lock == nil || !lock.CanChangeSnapshot(o.ReadTS) || lock.resolvedTS.Load() > o.ReadTS {
		return false
	}
	if o.NextCommandNumber != 0 && lock.commandNumber >= o.NextCommandNumber {
		return false
	}
	if _, isIgnored := o.IgnoredStartTS[lock.StartTS]; isIgnored || !lock.IsLeaderTimed {
		return !isIgnored
	}
	primary := lock
	if !bytes.Equal(lock.Key, lock.PrimaryKey) {
		primary = getLock(lock.PrimaryKey)
	}
	return primary == nil || primary.StartTS != lock.StartTS || !primary.CommitsAfter(o.ReadTS)
}

// cacheMiss is a key that has to be read from Pebble.
type cacheMiss struct {
	index        int
	keyHash      uint64
	fillToken    uint64
	shouldFill   bool
	isBackground bool
	isLatched    bool // The caller may hold latches, for which other writes wait.
}

// GetValues appends the values of keys to response, until its size reaches the page size. It stops at a key whose
// lock may commit at or before options.ReadTS and returns that lock. It appends nothing if response is already full.
func (r *Range) GetValues(keys [][]byte, options ReadOptions, response *pb.GetResponse) (*Lock, error) {
	reader := r.engine.acquireReader()
	defer reader.release()
	page := getPage{response: response}
	for _, value := range response.Values {
		page.size += len(value) + rowOverhead
	}
	page.arena.retiredSize, page.arena.maxSize = page.size, options.MaxSize
	expectedCount := min(len(keys), pageSize/rowOverhead)
	response.Values = slices.Grow(response.Values, expectedCount)
	response.Found = slices.Grow(response.Found, expectedCount)
	for chunk := range slices.Chunk(keys, keysPerIterator) {
		if lock, err := r.readChunk(reader, chunk, &options, &page); lock != nil || err != nil || page.size >= pageSize {
			return lock, err
		}
		if err := checkPageSize(page.size, 0, options.MaxSize); err != nil {
			return nil, err
		}
		reader.resetIterator()
	}
	return nil, nil
}

type getPage struct {
	response *pb.GetResponse
	arena    byteArena
	size     int
}

// readChunk checks the locks and the cache for all keys first, because the iterator must be newer than both checks.
func (r *Range) readChunk(reader *pointReader, keys [][]byte, options *ReadOptions, page *getPage) (*Lock, error) {
	response, offset := page.response, len(page.response.Values)
	var blockingLock *Lock
	reader.misses = reader.misses[:0]
	for index, key := range keys {
		keyHash := hashKey(key)
		lock := r.locks.getLock(key, keyHash)
		if committed, isVisible := lock.getCommittedVersion(options.ReadTS); isVisible {
			response.Values, response.Found = append(response.Values, page.arena.copyBytes(committed.value)), append(response.Found, committed.hasValue)
			continue
		}
		if options.isBlockedBy(lock, r.GetLock) {
			blockingLock, keys = lock, keys[:index]
			break
		}
		newest, isHit, fillToken := r.engine.cache.getVersion(&cacheKey{key, keyHash, r.generation.Load()}, &page.arena)
		if !isHit || newest.commitTS > options.ReadTS {
			reader.misses = append(reader.misses, cacheMiss{index, keyHash, fillToken, !isHit, options.IsBackground, false})
		}
		response.Values, response.Found = append(response.Values, newest.value), append(response.Found, newest.hasValue)
	}
	misses := reader.misses
	if len(misses) == 1 {
		reader.restrictToVersions(keys[misses[0].index])
	}
	for index, key := range keys {
		if page.size >= pageSize {
			response.Values, response.Found = response.Values[:offset+index], response.Found[:offset+index]
			return nil, nil
		}
		if len(misses) > 0 && misses[0].index == index {
			visible, err := r.readMissedVersion(reader, key, &misses[0], options.ReadTS, &page.arena)
			if err != nil {
				response.Values, response.Found = response.Values[:offset+index], response.Found[:offset+index]
				return nil, err
			}
			response.Values[offset+index], response.Found[offset+index] = visible.value, visible.hasValue
			misses = misses[1:]
		}
		page.size += len(response.Values[offset+index]) + rowOverhead
	}
	if page.size >= pageSize {
		return nil, nil
	}
	return blockingLock, nil
}

func (r *Range) readMissedVersion(reader *pointReader, key []byte, miss *cacheMiss, readTS kv.Timestamp,
	arena *byteArena,
) (version, error) {
	if miss.shouldFill {
		if err := r.findNewestVersion(reader, key, miss.keyHash); err != nil {
			return version{}, err
		}
		newest := &reader.record
		if newest.kind != kindLongPut {
			isSmall := r.engine.cache.fillVersion(&cacheKey{key, miss.keyHash, r.generation.Load()},
				&version{newest.shortValue, newest.commitTS, newest.hasValue()}, miss.fillToken, miss.isBackground)
			if isSmall && !miss.isBackground {
				r.startReadAhead(key, !miss.isLatched)
			}
		}
		if newest.commitTS <= readTS {
			return reader.loadVersion(key, arena)
		}
	}
	return reader.findVersion(key, readTS, arena)
}

// GetCachedValue reads key without touching Pebble. isHit is false if that is not possible, or a lock interferes.
// The value is in buffer if it fits its capacity.
func (r *Range) GetCachedValue(key []byte, readTS kv.Timestamp, buffer []byte) (value []byte, found, isHit bool) {
	keyHash := hashKey(key)
	lock := r.locks.getLock(key, keyHash)
	if committed, isVisible := lock.getCommittedVersion(readTS); isVisible {
		return committed.value, committed.hasValue, true
	}
	if options := (ReadOptions{ReadTS: readTS}); options.isBlockedBy(lock, r.GetLock) {
		return nil, false, false
	}
	newest, isHit, _ := r.engine.cache.getVersion(&cacheKey{key, keyHash, r.generation.Load()}, &byteArena{block: buffer[:0]})
	if !isHit || newest.commitTS > readTS {
		return nil, false, false
	}
	return newest.value, newest.hasValue, true
}

// IsVersionCached reports whether the newest version of key is known without Pebble.
func (r *Range) IsVersionCached(key []byte) bool {
	_, isHit, _ := r.engine.cache.getVersion(&cacheKey{key, hashKey(key), r.generation.Load()}, nil)
	return isHit
}

// LatestValue is the newest committed value of a key.
type LatestValue struct {
	Value    []byte
	Found    bool
	CommitTS kv.Timestamp // Of the newest put or delete, or 0.
	// ReadTS is at least CommitTS, and every later version of the key commits above it. It derives from applied
	// commit timestamps alone, so this holds on a deposed leader too.
	ReadTS kv.Timestamp
}

// GetLatestValue returns the newest committed value of key, or the lock on key if there is one.
func (r *Range) GetLatestValue(key []byte) (LatestValue, *Lock, error) {
	// A lock that is applied after this load belongs to a transaction that fetches a higher commit timestamp.
	readTS := r.publishedCommitTS.Load()
	keyHash := hashKey(key)
	if lock := r.locks.getLock(key, keyHash); lock != nil {
		return LatestValue{}, lock, nil
	}
	var arena byteArena
	newest, isHit, fillToken := r.engine.cache.getVersion(&cacheKey{key, keyHash, r.generation.Load()}, &arena)
	if !isHit {
		reader := r.engine.acquireReader()
		defer reader.release()
		reader.restrictToVersions(key)
		var err error
		miss := cacheMiss{keyHash: keyHash, fillToken: fillToken, shouldFill: true, isLatched: true}
		if newest, err = r.readMissedVersion(reader, key, &miss, maxTimestamp, &arena); err != nil {
			return LatestValue{}, nil, err
		}
	}
	return LatestValue{newest.value, newest.hasValue, newest.commitTS, max(readTS, newest.commitTS)}, nil, nil
}
