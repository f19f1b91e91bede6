package mvcc

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/kv"
)

const (
	// The change logs of all ranges may use 1/changeLogMemoryDivisor of the memory limit.
	changeLogMemoryDivisor = 32
	// changeChunkSize is the size at which a chunk ends. A read decodes whole chunks, and a trim drops whole chunks.
	changeChunkSize = 16 << 10
	// changeLogRetention is the age of the changes that a log drops, and the time after which an unread log ends.
	changeLogRetention = 10 * time.Second
)

// changeLog is a cache of the newest versions of a range, in the order of their application. It exists only while a
// change feed reads the range, and it may drop any version: the feed then scans Pebble.
//
// Invariant: chunks hold every applied version of the range whose commit timestamp exceeds floorTS.
type changeLog struct {
	mutex    sync.Mutex
	chunks   []changeChunk
	floorTS  kv.Timestamp
	readTime time.Time
}

// changeChunk holds record keys and commit records, each with a uvarint length. Its bytes are never overwritten.
type changeChunk struct {
	data                     []byte
	minCommitTS, maxCommitTS kv.Timestamp
}

// changeLogSet tracks the change logs of an engine.
type changeLogSet struct {
	ranges sync.Map     // The keys are the ranges that have a log.
	size   atomic.Int64 // The capacity of all chunks.
}

// GetChangeLogSize returns the memory that the change logs of all ranges use.
func (e *Engine) GetChangeLogSize() int64 { return e.changeLogs.size.Load() }

func (e *Engine) getChangeLogLimit() int64 { return e.config.MemoryLimit / changeLogMemoryDivisor }

// openChangeLog returns the range's log, which it starts if necessary.
func (r *Range) openChangeLog() *changeLog {
	if log := r.changeLog.Load(); log != nil {
		return log
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	log := r.changeLog.Load()
	if log == nil {
		log = &changeLog{floorTS: r.statistics.maxCommitTS, readTime: time.Now()}
		r.changeLog.Store(log)
		r.engine.changeLogs.ranges.Store(r, nil)
	}
	return log
}

// recordChanges adds the versions of the applier's batch to the range's log, if it has one. The caller holds r.mutex.
func (r *Range) recordChanges(batch *pebble.Batch) {
	log := r.changeLog.Load()
	if log == nil {
		return
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	set, recordedCount := &r.engine.changeLogs, int64(0)
	if set.size.Load()+int64(batch.Len()) <= r.engine.getChangeLogLimit() {
		reader := batch.Reader()
		for {
			// Apply has just built the batch. If it is malformed, recordedCount is too low.
			kind, recordKey, value, isFound, _ := reader.Next()
			if !isFound {
				break
			}
			if kind == pebble.InternalKeyKindSet && recordKey[0] == columnWrite {
				log.addVersion(set, recordKey, value)
				recordedCount++
			}
		}
	}
	// The memory is exhausted, or the versions are in an ingested table.
	if recordedCount != r.applier.versions.count {
		log.raiseFloor(set, r.applier.maxCommitTS)
	}
}

func (l *changeLog) addVersion(set *changeLogSet, recordKey, value []byte) {
	if len(l.chunks) == 0 || len(l.chunks[len(l.chunks)-1].data) >= changeChunkSize {
		l.chunks = append(l.chunks, changeChunk{minCommitTS: maxTimestamp})
	}
	chunk := &l.chunks[len(l.chunks)-1]
	_, commitTS := splitRecordKey(recordKey)
	previousCapacity := cap(chunk.data)
	chunk.data = appendBytes(appendBytes(chunk.data, recordKey), value)
	chunk.minCommitTS, chunk.maxCommitTS = min(chunk.minCommitTS, commitTS), max(chunk.maxCommitTS, commitTS)
	if growth := cap(chunk.data) - previousCapacity; growth > 0 {
		set.size.Add(int64(growth))
	}
}

// raiseFloor gives up the versions at or below floorTS.
func (l *changeLog) raiseFloor(set *changeLogSet, floorTS kv.Timestamp) {
	l.floorTS = max(l.floorTS, floorTS)
	l.chunks = slices.DeleteFunc(l.chunks, func(chunk changeChunk) bool {
		if chunk.maxCommitTS <= l.floorTS {
			set.size.Add(-int64(cap(chunk.data)))
		}
		return chunk.maxCommitTS <= l.floorTS
	})
}

// appendChunks appends the chunks that overlap (afterTS, untilTS] to chunks, and reports whether they hold all of its versions.
func (l *changeLog) appendChunks(chunks [][]byte, afterTS, untilTS kv.Timestamp, now time.Time) (_ [][]byte, isComplete bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.readTime = now
	if afterTS < l.floorTS {
		return chunks, false
	}
	for _, chunk := range l.chunks {
		if chunk.maxCommitTS > afterTS && chunk.minCommitTS <= untilTS {
			chunks = append(chunks, chunk.data)
		}
	}
	return chunks, true
}

// TrimChangeLogs ends the logs that nothing reads, and drops the old chunks of the others. It drops younger ones too, until
// half of the logs' memory is free. It must not run concurrently with itself.
func (e *Engine) TrimChangeLogs() {
	for retention := changeLogRetention; ; retention /= 2 {
		for key := range e.changeLogs.ranges.Range {
			if r := key.(*Range); !r.changeLog.Load().trimChunks(&e.changeLogs, retention) {
				r.closeChangeLog()
			}
		}
		if e.GetChangeLogSize() <= e.getChangeLogLimit()/2 || retention < time.Millisecond {
			return
		}
	}
}

// trimChunks drops the chunks that are older than the newest by retention, and reports whether the log is still read.
func (l *changeLog) trimChunks(set *changeLogSet, retention time.Duration) (isRead bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var newestTS kv.Timestamp
	for _, chunk := range l.chunks {
		newestTS = max(newestTS, chunk.maxCommitTS)
	}
	l.raiseFloor(set, newestTS-min(newestTS, kv.Timestamp(retention.Milliseconds())<<kv.LogicalBits))
	return time.Since(l.readTime) <= changeLogRetention
}

func (r *Range) closeChangeLog() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	log := r.changeLog.Swap(nil)
	r.engine.changeLogs.ranges.Delete(r)
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.raiseFloor(&r.engine.changeLogs, maxTimestamp) // A reader may still have the log.
}
