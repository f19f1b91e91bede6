package mvcc

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// A new filter has keyFilterBitsPerVersion, and is dropped once inserts have left it fewer than minKeyFilterBitsPerKey.
	keyFilterBitsPerVersion, minKeyFilterBitsPerKey = 14, 6
	minKeyFilterWordCount                           = 256
	// The filters of an engine take at most one keyFilterMemoryDivisor-th of its memory.
	keyFilterMemoryDivisor = 32
	// A build scans versionsPerAbsentKey versions in the time that Pebble needs to prove one key absent. A range gets a filter
	// once its absent keys have cost as much as the build.
	versionsPerAbsentKey = 128
	// keysPerBuildIterator keeps a build from holding on to a flushed memtable.
	keysPerBuildIterator = 32 << 10
)

// keyFilter proves that a key has no version, which Pebble proves only by opening an iterator on each sorted run. A key that it
// missed would be inserted twice. See journal/disk-reads.md.
//
// Invariant: while a filter is current and complete, span is the range's span, and bits has every key of span that Pebble shows.
// The range's mutex upholds it: a commit adds its keys first, and an ingestion and each change of the span drop the filter first.
// A new Range has no filter, which covers a restart, a snapshot, a table repair and the right parts of a split.
type keyFilter struct {
	bits       bloomFilter
	span       *pb.KeySpan
	keyCount   atomic.Int64
	isComplete atomic.Bool // The build has added the keys that were written before the filter became current.
}

// keyFilterSlot is the filter of a range, and the state that decides on a build.
type keyFilterSlot struct {
	current     atomic.Pointer[keyFilter] // Stored under the range's mutex.
	absentCount atomic.Int64              // The keys that Pebble has found absent since the last build.
	isIngesting bool                      // Guarded by the range's mutex.
}

// keyFilterBuilder runs the builds of an engine, one at a time.
type keyFilterBuilder struct {
	budget        queueBudget
	isRunning     atomic.Bool
	checkInterval int64 // The absent keys of a range between two checks of whether a build is due.
	isVerified    bool  // Pebble checks every negative answer.
}

func (b *keyFilterBuilder) initialize(memoryLimit int64) {
	b.budget.availableSize.Store(memoryLimit / keyFilterMemoryDivisor)
	if b.checkInterval, b.isVerified = 64, testing.Testing(); areBackgroundReadsEager {
		b.checkInterval = 1
	}
}

// getKeyFilter returns the current filter if it is complete, and otherwise nil.
func (r *Range) getKeyFilter() *keyFilter {
	if filter := r.keyFilter.current.Load(); filter != nil && filter.isComplete.Load() {
		return filter
	}
	return nil
}

// findNewestVersion loads the newest commit record of key in the write column into reader.record. The iterator of reader is
// positioned only if there is one.
func (r *Range) findNewestVersion(reader *pointReader, key []byte, keyHash uint64) error {
	filter := r.getKeyFilter()
	// A read that a split has overtaken may name a key of another range, and still fills the version cache.
	if filter != nil && !filter.bits.mayContain(keyHash) && containsKey(filter.span, key) {
		if reader.record = (commitRecord{}); r.engine.keyFilters.isVerified {
			return r.verifyAbsence(filter, key)
		}
		return nil
	}
	err := reader.findCommitRecord(columnWrite, key, maxTimestamp)
	if filter == nil && err == nil && reader.record.commitTS == 0 {
		r.countAbsentKey()
	}
	return err
}

// verifyAbsence panics if Pebble has a version of key, which filter has just denied, unless that was written since.
func (r *Range) verifyAbsence(filter *keyFilter, key []byte) error {
	reader := r.engine.acquireReader()
	defer reader.release()
	commitTS, isFound, err := reader.seekRecord(columnWrite, key, maxTimestamp)
	if isFound && !filter.bits.mayContain(hashKey(key)) && r.keyFilter.current.Load() == filter {
		panic(fmt.Sprintf("range %d: the key filter lacks key=%q, which has a version at commit_ts=%d", r.getRangeID(), key, commitTS))
	}
	return err
}

// countAbsentKey does not block.
func (r *Range) countAbsentKey() {
	e := r.engine
	if r.keyFilter.absentCount.Add(1)%e.keyFilters.checkInterval != 0 || !e.keyFilters.isRunning.CompareAndSwap(false, true) {
		return
	}
	e.background.Go(func() {
		defer e.keyFilters.isRunning.Store(false)
		if r.keyFilter.absentCount.Load()*versionsPerAbsentKey < r.getStatistics().versions.count {
			return
		}
		if err := r.buildKeyFilter(); err != nil {
			e.config.Logger.Debug("cannot build a key filter", "range_id", r.getRangeID(), "error", err)
		}
	})
}

// buildKeyFilter does nothing if the range has a filter, or if no memory is left for one.
func (r *Range) buildKeyFilter() error {
	filter := r.createKeyFilter()
	if filter == nil {
		return nil
	}
	bounds, pacer := getColumnSection(columnWrite, filter.span), r.engine.db.NewGarbagePacer()
	for bounds.lower != nil {
		if r.keyFilter.current.Load() != filter || r.engine.lifetime.Err() != nil {
			return nil
		}
		var err error
		if bounds.lower, err = r.engine.addStoredKeys(filter, bounds, pacer.CountRecord); err != nil {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.dropKeyFilter()
			return err
		}
	}
	r.keyFilter.absentCount.Store(0)
	filter.isComplete.Store(true)
	return nil
}

// createKeyFilter makes an empty filter current, so that every write that a later iterator lacks adds its keys.
func (r *Range) createKeyFilter() *keyFilter {
	wordCount := max(int(r.getStatistics().versions.count*keyFilterBitsPerVersion/64), minKeyFilterWordCount)
	budget := &r.engine.keyFilters.budget
	if !budget.reserveSize(8 * wordCount) {
		return nil
	}
	filter := &keyFilter{bits: make(bloomFilter, wordCount)}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.keyFilter.absentCount.Store(0)
	if filter.span = r.span; r.span == nil || r.keyFilter.isIngesting || !r.keyFilter.current.CompareAndSwap(nil, filter) {
		budget.releaseSize(8 * wordCount)
		return nil
	}
	return filter
}

// addStoredKeys adds the first keys of bounds to filter. It returns the lower bound of the others, or nil.
func (e *Engine) addStoredKeys(filter *keyFilter, bounds keyBounds, countKey func()) (nextLower []byte, err error) {
	iterator, err := e.openIterator(bounds)
	if err != nil {
		return nil, err
	}
	defer closeIterator(iterator, &err)
	var key []byte
	hashes, keyCount := make([]uint64, 0, bloomBatchSize), 0
	for iterator.First(); iterator.Valid(); iterator.NextPrefix() {
		prefix, _ := splitRecordKey(iterator.Key())
		if keyCount++; keyCount > keysPerBuildIterator {
			nextLower = slices.Clone(prefix)
			break
		}
		key = appendUserKey(key[:0], prefix)
		if hashes = append(hashes, hashKey(key)); len(hashes) == cap(hashes) {
			filter.keyCount.Add(filter.bits.addHashes(hashes))
			hashes = hashes[:0]
		}
		countKey()
	}
	filter.keyCount.Add(filter.bits.addHashes(hashes))
	return nextLower, engine.ClassifyError(iterator.Error())
}

// addToKeyFilter precedes the commit of updates to Pebble. The caller holds the mutex across both.
func (r *Range) addToKeyFilter(updates []cacheUpdate) {
	filter := r.keyFilter.current.Load()
	if filter == nil {
		return
	}
	for chunk := range slices.Chunk(updates, bloomBatchSize) {
		var hashes [bloomBatchSize]uint64
		for index := range chunk {
			hashes[index] = chunk[index].key.hash
		}
		filter.keyCount.Add(filter.bits.addHashes(hashes[:len(chunk)]))
	}
	if filter.keyCount.Load()*minKeyFilterBitsPerKey > 64*int64(len(filter.bits)) {
		r.dropKeyFilter()
	}
}

// dropKeyFilter also ends a build. The caller holds the mutex.
func (r *Range) dropKeyFilter() {
	if filter := r.keyFilter.current.Swap(nil); filter != nil {
		r.engine.keyFilters.budget.releaseSize(8 * len(filter.bits))
	}
}

// suspendKeyFilter drops the filter, and prevents a build until the caller calls resume.
func (r *Range) suspendKeyFilter() (resume func()) {
	setIngesting := func(isIngesting bool) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.keyFilter.isIngesting = isIngesting
		r.dropKeyFilter()
	}
	setIngesting(true)
	return func() { setIngesting(false) }
}

// releaseKeyFilter drops the filter of a replica that no longer serves reads.
func (r *Range) releaseKeyFilter() {
	if r.keyFilter.current.Load() != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.dropKeyFilter()
	}
}

func containsKey(span *pb.KeySpan, key []byte) bool {
	return span != nil && string(key) >= string(span.StartKey) && kv.IsBeforeEnd(key, span.EndKey)
}
