package mvcc

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The outcome column keeps the result of a transaction or batch after version GC has deleted its commit record.
// journal/commit-outcomes.md has the alternatives.
//
// Invariants:
//  1. Each commit above the outcome safe point has its primary's commit record, its outcome records, or both. Whatever
//     deletes a commit record therefore calls outcomeWriter.addOutcomes with the same Pebble batch.
//  2. The outcome safe point rises before an outcome is deleted or omitted, and survives a restart if the deletion does.
//     A reader hence reads the commit records, then the outcomes, and then the outcome safe point.
//  3. An outcome safe point of 0 means that the engine has baseFormatVersion and keeps no outcomes. The first other value
//     is at least the engine's safe point, so invariant 1 holds however late a node hears that the cluster is finalized.
//  4. A commit record lacks flagSecondary unless it is certain to be no primary's. The flag is replicated.

const outcomeSafePointKey = string(rune(columnEngine)) + "outcome_safe_point\x00"

// outcomeColumn is the engine's state of columnOutcome.
type outcomeColumn struct {
	safePoint         atomic.Uint64 // It changes under Engine.safePointMutex, after its record is written.
	formatFlushNumber atomic.Uint64 // Of the flush that makes FormatVersion durable.
	buckets           bucketSet
	expiry            outcomeExpiry
}

// bucketSet has each bucket with an outcome above the outcome safe point. A bucket is added before its first record.
type bucketSet struct {
	mutex   sync.Mutex
	buckets []outcomeBucket // Ascending. A change replaces the slice.
}

func (s *bucketSet) listBuckets() []outcomeBucket {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.buckets
}

func (s *bucketSet) addBucket(bucket outcomeBucket) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index, isFound := slices.BinarySearch(s.buckets, bucket); !isFound {
		s.buckets = slices.Insert(slices.Clip(s.buckets), index, bucket)
	}
}

func (s *bucketSet) removeBucketsBefore(bucket outcomeBucket) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, _ := slices.BinarySearch(s.buckets, bucket)
	s.buckets = s.buckets[index:]
}

// loadOutcomeColumn reads the outcome safe point and finds the buckets.
func (e *Engine) loadOutcomeColumn() (err error) {
	values, err := e.readUint64s(outcomeSafePointKey, 1)
	if err != nil {
		return err
	}
	if values != nil {
		e.outcomes.safePoint.Store(values[0])
	}
	iterator, err := e.openIterator(outcomeBucket(outcomeBucketCount - 1).getBoundsThrough())
	if err != nil {
		return err
	}
	defer closeIterator(iterator, &err)
	for iterator.First(); iterator.Valid(); {
		bucket, isValid := decodeOutcomeBucket(iterator.Key())
		if !isValid {
			return (&decoder{isMalformed: true}).getError("outcome key")
		}
		e.outcomes.buckets.addBucket(bucket)
		iterator.SeekGE(bucket.getBounds(nil).upper)
	}
	return nil
}

// listOutcomeBounds returns, in key order, the bounds of span's outcomes in each bucket. They cover every outcome above the
// outcome safe point that an iterator from before the call can see.
func (e *Engine) listOutcomeBounds(span *pb.KeySpan) (sections []keyBounds) {
	for _, bucket := range e.outcomes.buckets.listBuckets() {
		sections = append(sections, bucket.getBounds(span))
	}
	return sections
}

// EstimateOutcomeDiskSize returns the approximate disk space of the flushed outcomes of span. It may read index blocks.
func (e *Engine) EstimateOutcomeDiskSize(span *pb.KeySpan) (size uint64) {
	for _, bounds := range e.listOutcomeBounds(span) {
		tableSize, _ := e.db.EstimateDiskUsage(bounds.lower, bounds.upper) // A failed read reports itself to OnFailure.
		size += tableSize
	}
	return size
}

// GetOutcomeSafePoint returns the highest commit timestamp whose outcome this engine may have lost, or 0 if it keeps no
// outcomes. GetSafePoint then has that meaning.
func (e *Engine) GetOutcomeSafePoint() kv.Timestamp { return e.outcomes.safePoint.Load() }

func (e *Engine) keepsOutcomes() bool { return e.GetOutcomeSafePoint() != 0 }

// RaiseOutcomeSafePoint raises the outcome safe point to at least safePoint. The first call converts the engine to
// FormatVersion, which earlier releases cannot open, so it needs a finalized cluster.
func (e *Engine) RaiseOutcomeSafePoint(safePoint kv.Timestamp) error {
	if max(safePoint, 1) <= e.GetOutcomeSafePoint() {
		return nil
	}
	e.safePointMutex.Lock()
	defer e.safePointMutex.Unlock()
	if !e.keepsOutcomes() {
		safePoint = max(safePoint, e.GetSafePoint(), 1)
	}
	return e.writeOutcomeSafePoint(safePoint)
}

// enableOutcomes precedes the write of data in FormatVersion that a peer has sent. The peer has heard of the finalization.
func (e *Engine) enableOutcomes() error { return e.RaiseOutcomeSafePoint(0) }

// flushFormatVersion makes the conversion to FormatVersion durable. Unlike Flush, a deferred window may call it.
func (e *Engine) flushFormatVersion() error {
	if hasStarted, err := e.db.WaitForFlush(e.outcomes.formatFlushNumber.Load()); hasStarted {
		return err
	}
	return e.db.FlushWrites()
}

// writeOutcomeSafePoint ignores a safePoint that is not above the current one. The caller holds e.safePointMutex.
func (e *Engine) writeOutcomeSafePoint(safePoint kv.Timestamp) error {
	if safePoint <= e.GetOutcomeSafePoint() {
		return nil
	}
	batch := e.db.NewBatch()
	setKey(batch, []byte(identityKey), e.appendIdentity(nil, FormatVersion))
	setKey(batch, []byte(outcomeSafePointKey), appendUint64s(nil, safePoint))
	var flushNumber atomic.Uint64
	if err := e.commitTrackedBatch(batch, &flushNumber); err != nil {
		return err
	}
	if !e.keepsOutcomes() {
		e.outcomes.formatFlushNumber.Store(flushNumber.Load())
	}
	e.outcomes.safePoint.Store(safePoint)
	return nil
}

// adoptSafePoints precedes the use of data that lacks versions up to safePoint, and outcomes up to outcomeSafePoint. It never
// converts the engine's format.
func (e *Engine) adoptSafePoints(safePoint, outcomeSafePoint kv.Timestamp) error {
	e.safePointMutex.Lock()
	defer e.safePointMutex.Unlock()
	raiseAtomic(&e.safePoint, safePoint)
	if !e.keepsOutcomes() {
		return nil
	}
	return e.writeOutcomeSafePoint(outcomeSafePoint)
}

// DiscardHistory raises both safe points. It follows a restore, which loads rows without their versions and outcomes.
func (e *Engine) DiscardHistory(safePoint kv.Timestamp) error {
	if err := e.adoptSafePoints(safePoint, safePoint); err != nil {
		return err
	}
	return e.RaiseSafePoint(safePoint)
}

// outcomeWriter moves commit records to the outcome column. It is not safe for concurrent use.
type outcomeWriter struct {
	buckets   *bucketSet
	safePoint kv.Timestamp // No outcome is written for a commit at or below it.
	encoder   outcomeEncoder
}

// newOutcomeWriter must follow RaiseSafePoint with the safe point at which the caller collects (invariant 3).
func (e *Engine) newOutcomeWriter() outcomeWriter {
	if !e.keepsOutcomes() {
		return outcomeWriter{safePoint: maxTimestamp}
	}
	return outcomeWriter{buckets: &e.outcomes.buckets, safePoint: e.GetOutcomeSafePoint()}
}

// addOutcomes adds the outcomes of record, if it has any, to the batch that deletes it. recordKey is the record's key.
func (w *outcomeWriter) addOutcomes(batch *pebble.Batch, recordKey []byte, record *commitRecord) {
	if record.isSecondary || record.commitTS <= w.safePoint {
		return
	}
	w.buckets.addBucket(getOutcomeBucket(record.commitTS))
	prefix, _ := splitRecordKey(recordKey)
	w.encoder.visitOutcomes(prefix, record, func(outcomeKey, value []byte) { setKey(batch, outcomeKey, value) })
}

// FindOutcome returns the outcome that GC has saved for id, which is the start timestamp of a transaction with primaryKey,
// or the id of a batch with that anchor. It needs no latch. See invariant 2 for the meaning of a zero result.
func (r *Range) FindOutcome(primaryKey []byte, id kv.Timestamp) (Outcome, error) {
	if id >= r.engine.GetSafePoint() {
		return Outcome{}, nil // GC has deleted no commit record above id.
	}
	reader := r.engine.acquireReader()
	defer reader.release()
	prefix := appendPrefix(nil, columnOutcome, primaryKey)
	for _, bucket := range r.engine.outcomes.buckets.listBuckets() {
		if bucket < getOutcomeBucket(id) {
			continue
		}
		if outcome, err := reader.findOutcome(bucket, prefix, id); err != nil || outcome.CommitTS != 0 {
			return outcome, err
		}
	}
	return Outcome{}, nil
}

// findOutcome looks id up in one bucket. prefix is that of any record of the primary key.
func (p *pointReader) findOutcome(bucket outcomeBucket, prefix []byte, id kv.Timestamp) (Outcome, error) {
	p.key = bucket.appendKey(p.key[:0], prefix, id)
	if foundID, isFound, err := p.seekKey(); !isFound || foundID != id {
		return Outcome{}, err
	}
	value, err := readValue(p.iterator)
	if err != nil {
		return Outcome{}, err
	}
	return decodeOutcome(p.key, value)
}
