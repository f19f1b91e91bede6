package mvcc

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Reassign atomically replaces the range with one new range for each of parts, which are disjoint, in key order and inside its span.
// It deletes the records and locks between them. The next Flush makes that durable.
func (r *Range) Reassign(parts []*pb.RangeState) ([]*Range, error) {
	if err := r.FinishDeferredEffects(); err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.span == nil {
		return nil, r.newClosedError()
	}
	gaps, err := listGaps(r.span, parts)
	if err != nil {
		return nil, fmt.Errorf("reassign range %d: %w", r.getRangeID(), err)
	}
	r.setSpan(nil)
	r.statistics.isEstimate = true
	r.garbage.dropQueue(&r.statistics)
	batch := r.engine.db.NewBatch()
	for page := range r.lockPageCount + 1 {
		deleteKey(batch, getCheckpointKey(r.getRangeID(), page))
	}
	for _, gap := range gaps {
		deleteKeys(batch, r.engine.listSections(gap)...)
	}
	ranges := make([]*Range, len(parts))
	for index, state := range slices.Backward(parts) {
		if endKey := state.Range.EndKey; len(endKey) > 0 {
			r.locks.removeLocksFrom(endKey)
		}
		ranges[index] = r.splitOffPart(state)
		ranges[index].addCheckpoint(batch, state)
	}
	r.locks.removeLocksFrom(nil)
	return ranges, r.engine.commitTrackedBatch(batch, &r.engine.layoutFlushNumber)
}

// listGaps returns the parts of span that parts do not cover.
func listGaps(span *pb.KeySpan, parts []*pb.RangeState) (gaps []*pb.KeySpan, err error) {
	startKey, hasRest := span.StartKey, true
	for _, part := range parts {
		partSpan := getSpan(part)
		exceedsSpan := len(span.EndKey) > 0 && kv.IsBeforeEnd(span.EndKey, partSpan.EndKey)
		if !hasRest || bytes.Compare(partSpan.StartKey, startKey) < 0 || !kv.IsBeforeEnd(partSpan.StartKey, partSpan.EndKey) || exceedsSpan {
			return nil, fmt.Errorf("part [%q, %q): expected ascending parts of [%q, %q)", partSpan.StartKey, partSpan.EndKey, span.StartKey, span.EndKey)
		}
		if !bytes.Equal(startKey, partSpan.StartKey) {
			gaps = append(gaps, &pb.KeySpan{StartKey: startKey, EndKey: partSpan.StartKey})
		}
		startKey, hasRest = partSpan.EndKey, !bytes.Equal(partSpan.EndKey, span.EndKey)
	}
	if hasRest {
		gaps = append(gaps, &pb.KeySpan{StartKey: startKey, EndKey: span.EndKey})
	}
	return gaps, nil
}
