package mvcc

import (
	"cmp"
	"context"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
)

// OpenChecksum captures the range. The returned function, which must be called once, hashes the locks and the records
// that garbage collection at safePoint keeps. It fails if the engine's safe point was above safePoint. Unless
// outcomeSafePoint is 0, it also hashes the outcomes above that, and fails if the engine may have lost one of them.
func (r *Range) OpenChecksum(safePoint, outcomeSafePoint kv.Timestamp) func(context.Context) (uint64, error) {
	if err := r.FinishDeferredEffects(); err != nil {
		return func(context.Context) (uint64, error) { return 0, err }
	}
	captured, captureErr := r.captureOpenRange()
	locks, outcomeSections := r.locks.cloneTree(), r.engine.listOutcomeBounds(captured.span)
	header := r.engine.newCheckpointHeader(nil, captured.statistics)
	return func(ctx context.Context) (_ uint64, err error) {
		if captureErr != nil {
			return 0, captureErr
		}
		defer closeIterator(captured.iterator, &err)
		if header.safePoint > safePoint {
			return 0, newTooOldError(header.safePoint)
		}
		if outcomeSafePoint != 0 && header.getLostOutcomeTS() > outcomeSafePoint {
			return 0, newTooOldError(header.getLostOutcomeTS())
		}
		hasher := rangeHasher{digest: xxhash.New(), reader: r.engine.acquireReader(), safePoint: safePoint}
		defer hasher.reader.release()
		hasher.outcomes = outcomeHasher{
			safePoint: cmp.Or(outcomeSafePoint, maxTimestamp), engineSafePoint: header.safePoint, reader: hasher.reader,
		}
		hasher.reader.iterator, err = captured.iterator.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{}})
		if err != nil {
			return 0, engine.ClassifyError(err)
		}
		if err := hasher.addLocks(locks); err != nil {
			return 0, err
		}
		for _, column := range [...]byte{columnLockRecord, columnRollback, columnWrite} {
			if err := captured.visitColumn(ctx, column, hasher.addRecord); err != nil {
				return 0, err
			}
		}
		for _, bounds := range outcomeSections {
			if err := captured.visitSection(ctx, bounds, hasher.outcomes.addOutcomeRecord); err != nil {
				return 0, err
			}
		}
		return hasher.digest.Sum64() + hasher.outcomes.sum, nil
	}
}

// captureOpenRange is capture for callers to which a closed range is an error.
func (r *Range) captureOpenRange() (rangeCapture, error) {
	captured, err := r.capture()
	if err == nil && captured.iterator == nil {
		err = r.newClosedError()
	}
	return captured, err
}

type rangeHasher struct {
	digest    *xxhash.Digest
	reader    *pointReader
	safePoint kv.Timestamp
	outcomes  outcomeHasher
	buffer    []byte
	isHidden  bool // A newer version of the current key is at or below safePoint.
}

func (h *rangeHasher) addFields(first, second []byte) {
	h.buffer = appendBytes(appendBytes(h.buffer[:0], first), second)
	_, _ = h.digest.Write(h.buffer) // A hash accepts every write.
}

func (h *rangeHasher) addLongValue(key []byte, startTS kv.Timestamp) error {
	// A missing value changes the checksum, which identifies the damaged replica.
	found, err := h.reader.hasRecord(columnData, key, startTS)
	if !found {
		return err
	}
	value, err := readValue(h.reader.iterator)
	h.addFields(key, value)
	return err
}

func (h *rangeHasher) addLocks(locks *lockTree) (err error) {
	for page := range encodeLockPages(iterateLocks(locks)) {
		h.addFields(nil, page)
	}
	locks.Scan(func(entry lockEntry) bool {
		if entry.lock.storedKind == kindLongPut {
			err = h.addLongValue(entry.Key, entry.lock.StartTS)
		}
		return err == nil
	})
	return err
}

func (h *rangeHasher) addRecord(recordKey, value []byte, isNewKey bool) error {
	prefix, timestamp := splitRecordKey(recordKey)
	if column := recordKey[0]; column != columnWrite {
		if !isRecordObsolete(column, timestamp, h.safePoint) {
			h.addFields(recordKey, value)
		} else if column == columnLockRecord {
			return h.outcomes.addGarbageRecord(recordKey, value)
		}
		return nil
	}
	if h.isHidden && !isNewKey {
		return h.outcomes.addGarbageRecord(recordKey, value)
	}
	h.isHidden = timestamp <= h.safePoint
	var record commitRecord
	if err := record.decode(value, timestamp); err != nil {
		return err
	}
	if h.isHidden && record.kind == kindDelete {
		return h.outcomes.addGarbageRecord(recordKey, value)
	}
	if h.addFields(recordKey, value); record.kind == kindLongPut {
		return h.addLongValue(appendUserKey(nil, prefix), record.startTS)
	}
	return nil
}
