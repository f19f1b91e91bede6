package mvcc

import (
	"bytes"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/kv"
)

// applier holds the writes that are not published yet, and buffers that it reuses.
type applier struct {
	batch      *pebble.Batch // Nil if empty. Prewrites of short values write nothing to Pebble.
	updates    []cacheUpdate
	releases   []*Lock
	key, value []byte

	versions                                versionTotals
	recordCount, deleteCount, longValueSize int64
	maxCommitTS, maxRollbackTS              kv.Timestamp
	// The lowest safe points at which the pending versions, and all pending records, can make garbage.
	oldestVersionTS, oldestGarbageTS kv.Timestamp
}

// cacheUpdate holds the arguments of versionCache.updateVersion.
type cacheUpdate struct {
	key     cacheKey
	written version
	isLong  bool
}

// Apply applies encoded effects in order. It retains no reference to them. Replaying them is idempotent, provided that
// the lock column is the one that they were first applied to.
func (r *Range) Apply(effects [][]byte) error {
	if err := r.FinishDeferredEffects(); err != nil {
		return err
	}
	now, scratch := time.Now(), applyScratchPool.Get()
	defer releaseApplyScratch(scratch)
	for _, encoded := range effects {
		d := decoder{data: encoded}
		for len(d.data) > 0 {
			scratch.header = d.readEffectHeader()
			if remainder, isFound := r.findOnePhaseCommit(d, scratch); isFound {
				if err := r.applyOnePhaseCommit(d, scratch, now); err != nil {
					return err
				}
				d = remainder
				continue
			}
			for effect := (keyEffect{}); d.readKeyEffect(&scratch.header, &effect); {
				if err := r.applyToTable(&effect, now); err != nil {
					return err
				}
			}
		}
		if err := d.getError("effect"); err != nil {
			return err
		}
	}
	defer r.queueProbes(r.sampleDeletedKeys())
	return r.publishWrites()
}

// applyToTable applies effect to the lock column.
func (r *Range) applyToTable(effect *keyEffect, now time.Time) error {
	var current, prewritten *Lock
	if effect.header.operation == operationPrewrite {
		prewritten = effect.newLock(now)
	}
	if prewritten == nil || r.locks.filter.getCounter(prewritten.keyHash).Load() != 0 {
		current = r.locks.findLockAsWriter(effect.key)
	}
	if current != nil && current.isReleased {
		// Readers may ignore a new lock, so they must first see the previous one's version.
		if current = nil; prewritten != nil {
			if err := r.publishWrites(); err != nil {
				return err
			}
		}
	}
	next, err := r.applyKeyEffect(effect, current, prewritten)
	r.replaceLock(current, next)
	return err
}

// replaceLock changes a key's lock from current to next, of which either may be nil.
func (r *Range) replaceLock(current, next *Lock) {
	switch next {
	case current:
	case nil:
		current.isReleased, r.applier.releases = true, append(r.applier.releases, current)
	default:
		r.locks.setLock(next)
	}
}

// applyKeyEffect writes the records of effect, whose key has the lock current or nil, and returns the key's next lock.
// prewritten is the lock of a prewrite.
func (r *Range) applyKeyEffect(effect *keyEffect, current, prewritten *Lock) (next *Lock, err error) {
	header := effect.header
	switch hasOwnLock := current != nil && current.StartTS == header.startTS; {
	case header.operation == operationPrewrite && current == nil:
		if a := &r.applier; effect.longValue != nil {
			a.key = appendRecordKey(a.key[:0], columnData, effect.key, header.startTS)
			setKey(r.getPendingBatch(), a.key, effect.longValue)
		}
		return prewritten, nil
	case header.operation == operationPrewrite && !hasOwnLock:
		return current, fmt.Errorf("invariant 1 violated: key=%q start_ts=%d: expected no lock, found start_ts=%d",
			effect.key, header.startTS, current.StartTS)
	case header.operation == operationRollback && hasOwnLock:
		r.addRollback(effect, current)
		return nil, nil
	case header.operation == operationRollback:
		r.addRollback(effect, nil)
	case !hasOwnLock: // A request that names a key twice has two effects on it, and the second finds no lock.
	case header.operation == operationCommit:
		if header.marksSecondaries {
			if err := r.engine.enableOutcomes(); err != nil {
				return current, err
			}
		}
		// An external coordinator, whose locks are not leader-timed, may ask for the status at any of its keys.
		isSecondary := header.marksSecondaries && current.IsLeaderTimed && !bytes.Equal(current.Key, current.PrimaryKey)
		r.addCommit(current, header.timestamp, isSecondary)
		return nil, nil
	case header.operation == operationPush && header.timestamp > current.MinCommitTS:
		next = current.clone()
		next.MinCommitTS = header.timestamp
		return next, nil
	}
	return current, nil
}

func (r *Range) getPendingBatch() *pebble.Batch {
	a := &r.applier
	if a.batch == nil {
		a.batch, a.oldestVersionTS, a.oldestGarbageTS = r.engine.db.NewBatch(), maxTimestamp, maxTimestamp
	}
	return a.batch
}

func (r *Range) addCommit(lock *Lock, commitTS kv.Timestamp, isSecondary bool) {
	a, batch := &r.applier, r.getPendingBatch()
	a.value = appendCommitRecord(a.value[:0], lock, commitTS, isSecondary)
	if lock.storedKind == kindLock {
		a.key = appendRecordKey(a.key[:0], columnLockRecord, lock.Key, commitTS)
		r.engine.recentLockRecords.addRecord(lock.keyHash, commitTS)
	} else {
		a.key = appendRecordKey(a.key[:0], columnWrite, lock.Key, commitTS)
		r.engine.recentVersions.addRecord(lock.keyHash, commitTS)
		a.versions.addVersion(a.key, a.value, uint64(lock.longValueSize))
		a.oldestVersionTS = min(a.oldestVersionTS, commitTS)
		if a.longValueSize += int64(lock.longValueSize); lock.storedKind == kindDelete {
			a.deleteCount++
		}
		a.updates = append(a.updates, cacheUpdate{
			cacheKey{lock.Key, lock.keyHash, r.generation.Load()}, version{lock.shortValue, commitTS, lock.storedKind != kindDelete},
			lock.storedKind == kindLongPut,
		})
	}
	setKey(batch, a.key, a.value)
	a.recordCount++
	a.maxCommitTS, a.oldestGarbageTS = max(a.maxCommitTS, commitTS), min(a.oldestGarbageTS, commitTS)
}

// addRollback writes the rollback record, and deletes the long value of lock if that is not nil.
func (r *Range) addRollback(effect *keyEffect, lock *Lock) {
	a, batch, key, startTS := &r.applier, r.getPendingBatch(), effect.key, effect.header.startTS
	a.key, a.value = appendRecordKey(a.key[:0], columnRollback, key, startTS), a.value[:0]
	if effect.header.isAfterFence {
		a.value = append(a.value, flagAfterFence)
	}
	setKey(batch, a.key, a.value)
	r.engine.recentRollbacks.addRecord(hashRollback(hashKey(key), startTS), startTS)
	a.recordCount++
	a.maxRollbackTS = max(a.maxRollbackTS, startTS)
	// The startTS of a late resolution may be hours old. As the age of the range's garbage, it would force a pass.
	a.oldestGarbageTS = min(a.oldestGarbageTS, max(startTS, r.engine.GetSafePoint()))
	if lock != nil && lock.storedKind == kindLongPut {
		a.key[0] = columnData
		deleteLongValue(batch, a.key, uint64(lock.longValueSize))
	}
}

// publishWrites makes the pending writes visible, in the order that readers rely on: the empty spans, Pebble, the
// version cache, the lock column, publishedCommitTS.
func (r *Range) publishWrites() error {
	a := &r.applier
	defer r.locks.reportSize()
	if a.batch == nil {
		return nil
	}
	r.emptySpans.beginWrite(pendingVersions{updates: a.updates})
	err := r.commitPendingBatch()
	if r.emptySpans.endWrite(); err != nil {
		return err
	}
	for index := range a.updates {
		update := &a.updates[index]
		r.engine.cache.updateVersion(&update.key, &update.written, update.isLong)
	}
	for _, lock := range a.releases {
		r.locks.removeLock(lock)
	}
	raiseAtomic(&r.publishedCommitTS, a.maxCommitTS)
	*a = applier{updates: resetBuffer(a.updates), releases: resetBuffer(a.releases), key: a.key, value: a.value}
	return nil
}

// resetBuffer empties elements for reuse, unless an idle range would then retain too much.
func resetBuffer[T any](elements []T) []T {
	if clear(elements); cap(elements) > 1024 {
		return nil
	}
	return elements[:0]
}

func (r *Range) commitPendingBatch() error {
	a, s := &r.applier, &r.statistics
	defer func() { a.batch = nil }()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.span == nil {
		return r.newClosedError()
	}
	s.versions.addTotals(a.versions)
	s.maxCommitTS, s.maxRollbackTS = max(s.maxCommitTS, a.maxCommitTS), max(s.maxRollbackTS, a.maxRollbackTS)
	s.oldestGarbageTS = min(s.oldestGarbageTS, a.oldestGarbageTS)
	r.recordChanges(a.batch)
	r.garbage.recordWrites(a, s)
	if a.deleteCount > 0 {
		r.debt.newestDeleteTS = max(r.debt.newestDeleteTS, a.maxCommitTS)
	}
	r.addToKeyFilter(a.updates)
	r.engine.db.CountAppliedBatch()
	return r.engine.commitTrackedBatch(a.batch, &r.flushNumber)
}
