package multiraft

import (
	"fmt"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/wal"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// ErrRolledBack is the ErrStaleDisk of a log that is intact, but lacks its last syncs. See Config.Resumption.
var ErrRolledBack = fmt.Errorf("%w", ErrStaleDisk)

// getLogPosition returns the synced position that other nodes see.
func (h *Host) getLogPosition() wal.Position {
	position := h.log.GetPosition()
	position.Incarnation += h.config.Resumption.GetIncarnationOffset()
	position.Sequence += h.config.Resumption.GetSequenceOffset()
	return position
}

func (h *Host) isBelowResumptionFloor(term, index uint64) bool {
	return kv.CompareEntries(&pb.EntryId{Term: term, Index: index}, h.config.Resumption.GetVoteFloor()) < 0
}

// GetLastEntry returns the end of the log of groupID, or nil if it has none or is below the floor of Config.Resumption.
func (h *Host) GetLastEntry(groupID uint64) *pb.EntryId {
	end := indexLogEnds(h.listLogEnds())[groupID]
	if end == nil || h.isBelowResumptionFloor(end.Term, end.Index) {
		return nil
	}
	return &pb.EntryId{Term: end.Term, Index: end.Index}
}
