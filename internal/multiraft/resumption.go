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

// ListTermEnds returns the last entry of each term in the log of groupID, newest first, or nil if the host has stopped. It includes
// the term of the last truncated entry.
func (h *Host) ListTermEnds(groupID uint64) []*pb.EntryId {
	var ends []*pb.EntryId
	if h.visitGroups(func(g *Group) {
		for index := g.lastIndex; g.id == groupID && index > 0; index-- {
			term, err := g.log.Term(index)
			if err != nil {
				return
			}
			if len(ends) == 0 || ends[len(ends)-1].Term != term {
				ends = append(ends, &pb.EntryId{Term: term, Index: index})
			}
		}
	}) != nil {
		return nil
	}
	return ends
}
