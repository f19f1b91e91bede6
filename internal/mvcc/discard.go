package mvcc

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// discardRecordName is the name of an empty lossRecord, which makes HasQuarantine report the discarded ranges.
const discardRecordName = "discarded"

// Discard durably quarantines the range and deletes its versions and outcomes, in one step. It fails and changes nothing if the range's
// checkpoint is above maxAppliedIndex. The caller has stopped applying entries, and closes the engine next.
func (r *Range) Discard(maxAppliedIndex uint64) error {
	if err := r.FinishDeferredEffects(); err != nil {
		return err
	}
	e, c := r.engine, &r.engine.config
	state, err := e.readCheckpointState(r.getRangeID())
	if err != nil {
		return err
	}
	if state.AppliedIndex > maxAppliedIndex {
		return fmt.Errorf("checkpoint has applied_index=%d: expected at most %d", state.AppliedIndex, maxAppliedIndex)
	}
	if err := fsutil.CreateDirectory(c.FS, c.getRepairPath("")); err != nil {
		return err
	}
	if err := c.replaceFile(c.getRepairPath(discardRecordName+quarantinedSuffix), new(lossRecord).encode()); err != nil {
		return err
	}
	span := r.swapSpan(nil)
	if span == nil {
		return r.newClosedError()
	}
	batch := e.db.NewBatch()
	setKey(batch, getCheckpointKey(r.getRangeID(), quarantinePage), []byte(discardRecordName))
	deleteKeys(batch, e.listSections(span)...)
	return errors.Join(e.commitBatch(batch), e.Flush())
}

func (e *Engine) readCheckpointState(rangeID kv.RangeID) (*pb.RangeState, error) {
	value, closer, err := e.db.Get(getCheckpointKey(rangeID, 0))
	if err != nil {
		return nil, engine.ClassifyError(err)
	}
	defer closer.Close()
	d := decoder{data: bytes.Clone(value)}
	return d.readCheckpointHeader().state, d.getError("checkpoint")
}

// compactDiscardedRanges returns the space of the ranges that were discarded before the engine opened, in the background.
func (e *Engine) compactDiscardedRanges() error {
	rangeIDs, err := e.listCheckpoints(func(rangeID kv.RangeID, key, value []byte) bool {
		return bytes.Equal(key, getCheckpointKey(rangeID, quarantinePage)) && string(value) == discardRecordName
	})
	for _, rangeID := range rangeIDs {
		if state, err := e.readCheckpointState(rangeID); err == nil { // A damaged table may have lost the header since.
			e.startCompaction(getSpan(state))
		}
	}
	return err
}
