package state

import (
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A gateway orders a call by its arrival, so the request_ts of a delayed copy exceeds those of later calls. The caller has received a
// response to another copy, or its call has no outcome yet and may take effect at any time. So a call is harmless unless an equal
// one has preceded it. Such a call may also be meant anew, and never takes protection away: a creation keeps what the hold has promised,
// and a deletion fails.

// orderHoldChange returns the hold that change leaves, or nil, and the history of its name afterwards. previous may be nil.
func (s State) orderHoldChange(change *pb.HoldChange, previous *pb.UnorderedHoldHistory) (*pb.HoldRecord, *pb.UnorderedHoldHistory, error) {
	call, history := change.UnorderedCall, previous.CloneVT()
	if call == nil {
		return change.Hold, previous, nil
	}
	if history == nil {
		history = &pb.UnorderedHoldHistory{MinTtlMs: ^uint64(0)}
	}
	index, isHeld := s.findHold(change.Name)
	if change.Hold == nil {
		history.HasDeletion = history.HasDeletion || call.CallerTs == 0
		return nil, history, s.checkHoldDeletion(change, isHeld, previous.GetHasDeletion())
	}
	mayBeCopy := call.TtlMs >= history.MinTtlMs
	if history.MinTtlMs = min(history.MinTtlMs, call.TtlMs); call.IsPresent {
		mayBeCopy, history.HasPresent = mayBeCopy && history.HasPresent, true
	} else {
		mayBeCopy, history.MaxTs = mayBeCopy && change.Hold.Timestamp <= history.MaxTs, max(history.MaxTs, change.Hold.Timestamp)
	}
	if mayBeCopy && isHeld {
		return extendHold(s.Holds[index], change.Hold, call.TtlMs), history, nil
	}
	return change.Hold, history, nil
}

// checkHoldDeletion returns an error if change may precede the last change of an existing hold.
func (s State) checkHoldDeletion(change *pb.HoldChange, isHeld, hasEarlierDeletion bool) error {
	const remedy = `set request_ts ("requestTs" in JSON) to the read_ts of a new GetValues`
	switch callerTS := change.UnorderedCall.CallerTs; {
	case callerTS > change.RequestTs:
		return kv.NewError(pb.Code_CODE_FUTURE_TIMESTAMP, "request_ts=%d is ahead of the oracle: %s", callerTS, remedy)
	case isHeld && callerTS == 0 && hasEarlierDeletion:
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "the hold %.64q was created after an earlier DeleteHold of its name, so this "+
			"request may be a delayed copy of that one, and has no effect: %s, or use each name once", change.Name, remedy)
	case isHeld && callerTS != 0 && callerTS <= s.getHoldRequestTS(change.Name):
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "the hold %.64q has changed since request_ts=%d, so it is not deleted: %s",
			change.Name, callerTS, remedy)
	}
	return nil
}
