package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A quarantined range may have lost records in a damaged table, or was discarded. OpenEngine does not return it, and its checkpoint and
// remaining records stay until a snapshot overwrites them or ReleaseQuarantine deletes them.
//
// quarantinePage marks such a range. It is among the checkpoint's keys, so a snapshot removes it atomically.
const quarantinePage = math.MaxInt32 - 1

func getCheckpointBounds(rangeID kv.RangeID) (lower, upper []byte) {
	return getCheckpointKey(rangeID, 0), getCheckpointKey(rangeID, quarantinePage+1)
}

// listCheckpoints returns the ids of the ranges that have a checkpoint key for which isSelected returns true.
func (e *Engine) listCheckpoints(isSelected func(rangeID kv.RangeID, key, value []byte) bool) (
	rangeIDs []kv.RangeID, err error,
) {
	iterator, err := e.db.NewIter(&pebble.IterOptions{
		LowerBound: []byte{columnCheckpoint}, UpperBound: []byte{columnCheckpoint + 1},
	})
	if err != nil {
		return nil, engine.ClassifyError(err)
	}
	defer closeIterator(iterator, &err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		value, err := readValue(iterator)
		if err != nil {
			return nil, err
		}
		if rangeID := getCheckpointRangeID(iterator.Key()); isSelected(rangeID, iterator.Key(), value) {
			rangeIDs = append(rangeIDs, rangeID)
		}
	}
	return slices.Compact(rangeIDs), nil
}

func getCheckpointRangeID(key []byte) kv.RangeID { return binary.BigEndian.Uint64(key[1:]) }

func (e *Engine) listQuarantinedRanges() ([]kv.RangeID, error) {
	return e.listCheckpoints(func(rangeID kv.RangeID, key, _ []byte) bool {
		return bytes.Equal(key, getCheckpointKey(rangeID, quarantinePage))
	})
}

// isCheckpointAffected reports whether the checkpoint of rangeID, or the span in its header page, may lack a record.
func (r *lossRecord) isCheckpointAffected(rangeID kv.RangeID, key, value []byte) bool {
	lower, upper := getCheckpointBounds(rangeID)
	if isAffected := r.hasOverlap(lower, upper); isAffected || !bytes.Equal(key, lower) {
		return isAffected
	}
	span := getSpan((&decoder{data: value}).readCheckpointHeader().state)
	return slices.ContainsFunc([]byte(recordColumns), func(column byte) bool {
		return r.hasOverlap(getColumnBounds(column, span.StartKey, span.EndKey))
	}) || slices.ContainsFunc(r.spans, func(lost lostSpan) bool { return lost.hasOutcomeOverlap(span) })
}

// applyLossRecords quarantines the ranges that lost records in the tables that were repaired since the last start.
func (e *Engine) applyLossRecords() error {
	c := &e.config
	tableNames, err := c.listRepairedTables(pendingSuffix)
	if err != nil {
		return err
	}
	for _, name := range tableNames {
		loss, err := readLossRecord(c.FS, c.getRepairPath(name+pendingSuffix))
		if err == nil {
			err = e.quarantineRanges(&loss)
		}
		if err == nil {
			err = c.renameFile(c.getRepairPath(name+pendingSuffix), c.getRepairPath(name+quarantinedSuffix))
		}
		if err != nil {
			return err
		}
	}
	tableNames, err = c.listRepairedTables(quarantinedSuffix)
	e.hasQuarantine.Store(len(tableNames) > 0)
	return err
}

func (e *Engine) quarantineRanges(loss *lossRecord) error {
	rangeIDs, err := e.listCheckpoints(loss.isCheckpointAffected)
	if err != nil {
		return err
	}
	if loss.hasOverlap([]byte(outcomeSafePointKey), getNextEngineKey([]byte(safePointKey))) {
		if err := e.restoreSafePoints(loss); err != nil {
			return err
		}
	}
	batch := e.db.NewBatch()
	for _, rangeID := range rangeIDs {
		e.config.Logger.Error("replica is corrupt, and is quarantined until a leader sends a snapshot", "range_id", rangeID)
		setKey(batch, getCheckpointKey(rangeID, quarantinePage), nil)
	}
	if err := e.commitBatch(batch); err != nil {
		return err
	}
	return e.Flush()
}

// restoreSafePoints replaces the engine's records of its safe points, which are adjacent, by the upper bounds in loss.
func (e *Engine) restoreSafePoints(loss *lossRecord) error {
	if loss.outcomeSafePoint == 0 {
		return e.DiscardHistory(loss.safePoint)
	}
	// Without its record the engine appears to keep no outcomes, so RaiseOutcomeSafePoint would discard all of them.
	e.safePointMutex.Lock()
	err := e.writeOutcomeSafePoint(loss.outcomeSafePoint)
	e.safePointMutex.Unlock()
	if err != nil {
		return err
	}
	return e.RaiseSafePoint(loss.safePoint)
}

// HasQuarantine reports whether a table was repaired since the last ReleaseQuarantine. A span without a range may then
// hold records, so only a snapshot may fill it.
func (e *Engine) HasQuarantine() bool { return e.hasQuarantine.Load() }

// ReleaseQuarantine deletes the quarantined checkpoints, the records in unusedSpans and the damaged files. The caller
// has proof that no group needs them, and lets no range be created or received meanwhile.
func (e *Engine) ReleaseQuarantine(unusedSpans []*pb.RangeDescriptor) error {
	rangeIDs, err := e.listQuarantinedRanges()
	if err != nil {
		return err
	}
	batch := e.db.NewBatch()
	for _, rangeID := range rangeIDs {
		lower, upper := getCheckpointBounds(rangeID)
		_ = batch.DeleteRange(lower, upper, nil) // See setKey.
	}
	for _, span := range unusedSpans {
		deleteKeys(batch, e.listSections(&pb.KeySpan{StartKey: span.StartKey, EndKey: span.EndKey})...)
	}
	if err := errors.Join(e.commitBatch(batch), e.Flush()); err != nil {
		return err
	}
	c := &e.config
	tableNames, err := c.listRepairedTables(quarantinedSuffix)
	for _, name := range tableNames {
		err = errors.Join(err, c.FS.RemoveAll(c.getRepairPath(name+originalSuffix)), c.FS.RemoveAll(c.getRepairPath(name+blocksSuffix)),
			c.renameFile(c.getRepairPath(name+quarantinedSuffix), c.getRepairPath(name+repairedSuffix)))
	}
	e.hasQuarantine.Store(err != nil)
	return engine.ClassifyError(err)
}
