package mvcc

import (
	"runtime"
	"sync/atomic"

	"github.com/perkv/perkv/internal/kv"
)

// A point read of Pebble costs as much as a hundred steps of an iterator. So after a miss on a small value, a read-ahead adds
// the small values that follow it to the free space of the version cache. See journal/disk-reads.md.
const (
	maxReadAheadKeyCount = 1024 // It takes a processor for a fraction of a millisecond.
	// A read-ahead starts with readAheadCredit, gains as much for each entry that it adds, up to maxReadAheadCredit, and
	// spends 1 for each key. It ends at 0, as among cached or large values.
	readAheadCredit, maxReadAheadCredit = 32, 256
	// readAheadMissCount is the number of misses that a range needs for its first read-ahead, and after one that added nothing.
	readAheadMissCount = 64
	// The read-aheads of an engine take at most one in readAheadProcessorDivisor processors.
	readAheadProcessorDivisor = 4
	// Under overload those goroutines wait in the run queue behind the requests, so the cache would fill most slowly when its
	// misses cost most. One in inlineReadAheadInterval misses of a range then runs a read-ahead itself, unless
	// it holds latches. See journal/aged-latency.md.
	inlineReadAheadInterval = 8
	// After a restart, the misses alone can take most processors. One in extraReadAheadInterval misses of a range therefore
	// starts a read-ahead within extraReadAheadFactor times that limit, so that they get more CPU time than the misses do.
	extraReadAheadInterval, extraReadAheadFactor = 8, 8
)

var areBackgroundReadsEager bool

// EnableEagerBackgroundReads lets the first miss of a range start a read-ahead, and its first absent key a key filter. A test
// binary calls it before it opens an engine.
func EnableEagerBackgroundReads() { areBackgroundReadsEager = true }

// readAheadLimiter bounds the running read-aheads of an engine.
type readAheadLimiter struct {
	runningCount    atomic.Int32
	maxRunningCount int32
}

func (l *readAheadLimiter) initialize() {
	l.maxRunningCount = int32(max(runtime.GOMAXPROCS(0)/readAheadProcessorDivisor, 1))
}

func (l *readAheadLimiter) tryAcquireSlot(isExtra bool) bool {
	count, maxCount := l.runningCount.Load(), l.maxRunningCount
	if isExtra {
		maxCount *= extraReadAheadFactor
	}
	return count < maxCount && l.runningCount.CompareAndSwap(count, count+1)
}

// startReadAhead follows a miss on key, whose value fits the free space of the version cache. It waits for a read-ahead
// only if mayWait, and under overload.
func (r *Range) startReadAhead(key []byte, mayWait bool) {
	e, missCount := r.engine, r.smallMissCount.Add(1)
	switch {
	case missCount < readAheadMissCount && !areBackgroundReadsEager:
	case e.readAheads.tryAcquireSlot(missCount%extraReadAheadInterval == 0):
		startKey := kv.GetNextKey(key)
		e.background.Go(func() {
			defer e.readAheads.runningCount.Add(-1)
			r.runReadAhead(startKey)
		})
	case mayWait && missCount%inlineReadAheadInterval == 0 && e.config.WasOverloaded():
		r.runReadAhead(kv.GetNextKey(key))
	}
}

// runReadAhead continues an earlier read-ahead that ended at maxReadAheadKeyCount, if there is one. Read-aheads that all
// began at their misses would leave ever shorter gaps, each of which costs a seek and the overrun of the credit.
func (r *Range) runReadAhead(startKey []byte) {
	if resumeKey := r.readAheadResumeKey.Swap(nil); resumeKey != nil {
		startKey = *resumeKey
	}
	addedCount, err := r.readAhead(startKey)
	if addedCount == 0 {
		r.smallMissCount.Store(0)
	}
	if err != nil {
		r.engine.config.Logger.Debug("cannot read ahead for the version cache", "error", err)
	}
}

// readAhead returns the number of entries that it has added. Like any fill it ignores locks, which readers check first.
func (r *Range) readAhead(startKey []byte) (addedCount int, err error) {
	// All three precede the iterator. A version that the iterator lacks then voids fillToken, or changes the generation.
	cache, span := r.engine.cache, r.loadSpan()
	entryKey, fillToken := cacheKey{generation: r.generation.Load()}, cache.beginFill()
	if span == nil || !kv.IsBeforeEnd(startKey, span.EndKey) {
		return 0, nil
	}
	lower, upper := getColumnBounds(columnWrite, startKey, span.EndKey)
	iterator, err := r.engine.openIterator(keyBounds{lower, upper})
	if err != nil {
		return 0, err
	}
	defer closeIterator(iterator, &err)
	var record commitRecord
	credit, keyCount := readAheadCredit, 0
	for iterator.First(); iterator.Valid(); iterator.NextPrefix() {
		prefix, commitTS := splitRecordKey(iterator.Key())
		if err := record.load(iterator, commitTS); err != nil {
			return addedCount, err
		}
		if keyCount == maxReadAheadKeyCount {
			r.readAheadResumeKey.Store(new(appendUserKey(nil, prefix)))
			break
		}
		if record.kind == kindShortPut && len(record.shortValue) < maxFreeFillSize {
			entryKey.key = appendUserKey(entryKey.key[:0], prefix)
			entryKey.hash = hashKey(entryKey.key)
			if cache.fillVersion(&entryKey, &version{record.shortValue, commitTS, true}, fillToken, true) {
				addedCount, credit = addedCount+1, min(credit+readAheadCredit, maxReadAheadCredit)
			}
		}
		if credit, keyCount = credit-1, keyCount+1; credit == 0 {
			break
		}
	}
	return addedCount, nil
}
