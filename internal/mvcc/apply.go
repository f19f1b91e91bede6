package mvcc

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/kv"
)

// applier holds the writes that Apply has not published yet, and buffers that it reuses.
type applier struct {
	batch      *pebble.Batch // Nil if empty. Prewrites of short values write nothing to Pebble.
	releases   []lockRelease
	key, value []byte

	versions                   versionTotals
	recordCount                int64
	maxCommitTS, maxRollbackTS kv.Timestamp
	// The lowest safe points at which the pending versions, and all pending records, can make garbage.
	oldestVersionTS, oldestGarbageTS kv.Timestamp
}

type lockRelease struct {
	lock     *Lock
	commitTS kv.Timestamp // 0 for a rollback.
}

// Apply applies encoded effects in order. It retains no reference to them. Replaying them is idempotent, provided that
// the lock column is the one that they were first applied to.
func (r *Range) Apply(effects [][]byte) error {
	now := time.Now()
	for _, encoded := range effects {
		d := decoder{data: encoded}
		for len(d.data) > 0 {
			if err := r.applyEffect(&d, now); err != nil {
				return err
			}
		}
		if err := d.getError("effect"); err != nil {
			return err
		}
	}
	return r.publishWrites()
}

func (r *Range) applyEffect(d *decoder, now time.Time) error {
	header := d.readEffectHeader()
	for key := d.readBytes(); len(key) > 0; key = d.readBytes() {
		if header.operation == operationPrewrite {
			if lock, longValue := d.readLock(&header, key, now); !d.isMalformed {
				if err := r.applyLock(lock, longValue); err != nil {
					return err
				}
			}
			continue
		}
		// A request that names a key twice has two effects on it, and the second finds no lock.
		lock := r.locks.getLockAsWriter(key)
		if lock != nil && (lock.StartTS != header.startTS || lock.isReleased) {
			lock = nil
		}
		switch {
		case header.operation == operationRollback:
			r.applyRollback(key, header.startTS, lock)
		case lock == nil:
		case header.operation == operationCommit:
			r.applyCommit(lock, header.timestamp)
		case header.timestamp > lock.MinCommitTS:
			r.locks.setLock(lock.clonePushed(header.timestamp))
		}
	}
	return nil
}

func (r *Range) getPendingBatch() *pebble.Batch {
	a := &r.applier
	if a.batch == nil {
		a.batch, a.oldestVersionTS, a.oldestGarbageTS = r.engine.db.NewBatch(), maxTimestamp, maxTimestamp
	}
	return a.batch
}

func (r *Range) applyLock(lock *Lock, longValue []byte) error {
	var previous *Lock
	if r.locks.filter.getCounter(lock.keyHash).Load() != 0 {
		previous = r.locks.getLockAsWriter(lock.Key)
	}
	switch {
	case previous == nil:
	case previous.isReleased: // Readers may ignore the new lock, so they must first see the previous one's version.
		if err := r.publishWrites(); err != nil {
			return err
		}
	case previous.StartTS == lock.StartTS:
		return nil
	default:
		return fmt.Errorf("invariant 1 violated: key=%q start_ts=%d: expected no lock, found start_ts=%d",
			lock.Key, lock.StartTS, previous.StartTS)
	}
	if a := &r.applier; longValue != nil {
		a.key = appendRecordKey(a.key[:0], columnData, lock.Key, lock.StartTS)
		setKey(r.getPendingBatch(), a.key, longValue)
	}
	r.locks.setLock(lock)
	return nil
}

func (r *Range) applyCommit(lock *Lock, commitTS kv.Timestamp) {
	a, batch := &r.applier, r.getPendingBatch()
	a.value = appendCommitRecord(a.value[:0], lock, commitTS)
	if lock.storedKind == kindLock {
		a.key = appendRecordKey(a.key[:0], columnLockRecord, lock.Key, commitTS)
		r.engine.recentLockRecords.addRecord(lock.keyHash, commitTS)
	} else {
		a.key = appendRecordKey(a.key[:0], columnWrite, lock.Key, commitTS)
		r.engine.recentVersions.addRecord(lock.keyHash, commitTS)
		a.versions.addVersion(a.key, a.value, uint64(lock.longValueSize))
		a.oldestVersionTS = min(a.oldestVersionTS, commitTS)
	}
	setKey(batch, a.key, a.value)
	a.recordCount++
	a.maxCommitTS, a.oldestGarbageTS = max(a.maxCommitTS, commitTS), min(a.oldestGarbageTS, commitTS)
	lock.isReleased, a.releases = true, append(a.releases, lockRelease{lock, commitTS})
}

// applyRollback writes the rollback record, and releases lock if it is not nil.
func (r *Range) applyRollback(key []byte, startTS kv.Timestamp, lock *Lock) {
	a, batch := &r.applier, r.getPendingBatch()
	a.key = appendRecordKey(a.key[:0], columnRollback, key, startTS)
	setKey(batch, a.key, nil)
	r.engine.recentRollbacks.addRecord(hashRollback(hashKey(key), startTS), startTS)
	a.recordCount++
	a.maxRollbackTS, a.oldestGarbageTS = max(a.maxRollbackTS, startTS), min(a.oldestGarbageTS, startTS)
	if lock == nil {
		return
	}
	if lock.storedKind == kindLongPut {
		a.key[0] = columnData
		deleteLongValue(batch, a.key, uint64(lock.longValueSize))
	}
	lock.isReleased, a.releases = true, append(a.releases, lockRelease{lock, 0})
}

// publishWrites makes the pending writes visible, in the order that readers rely on: Pebble, the version cache, the
// lock column, publishedCommitTS.
func (r *Range) publishWrites() error {
	a := &r.applier
	defer r.locks.reportSize()
	if a.batch == nil {
		return nil
	}
	if err := r.commitPendingBatch(); err != nil {
		return err
	}
	for _, release := range a.releases {
		if lock := release.lock; release.commitTS != 0 && lock.storedKind != kindLock {
			r.engine.cache.updateVersion(&cacheKey{lock.Key, lock.keyHash, r.generation},
				&version{lock.shortValue, release.commitTS, lock.storedKind != kindDelete}, lock.storedKind == kindLongPut)
		}
		r.locks.removeLock(release.lock)
	}
	raiseAtomic(&r.publishedCommitTS, a.maxCommitTS)
	if clear(a.releases); cap(a.releases) > 1024 {
		a.releases = nil
	}
	*a = applier{releases: a.releases[:0], key: a.key, value: a.value}
	return nil
}

func (r *Range) commitPendingBatch() error {
	a, s := &r.applier, &r.statistics
	batch := a.batch
	a.batch = nil
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.span == nil {
		return r.newClosedError()
	}
	s.versions.addTotals(a.versions)
	s.maxCommitTS, s.maxRollbackTS = max(s.maxCommitTS, a.maxCommitTS), max(s.maxRollbackTS, a.maxRollbackTS)
	s.oldestGarbageTS = min(s.oldestGarbageTS, a.oldestGarbageTS)
	r.garbage.recordWrites(a, s.versions.count)
	return r.engine.commitBatch(batch)
}
