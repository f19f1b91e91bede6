package state

import (
	"cmp"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const maxHoldChangeCount = 4096

func (s State) findHoldChange(name string) (int, bool) {
	return slices.BinarySearchFunc(s.HoldChanges, name, func(last *pb.HoldChange, name string) int {
		return cmp.Compare(last.Name, name)
	})
}

// GetHoldFloor returns the lowest timestamp that a hold of that name may protect. Each renewal of the hold keeps it in HoldChanges.
func (s State) GetHoldFloor(name string) kv.Timestamp {
	if index, found := s.findHoldChange(name); found {
		return s.HoldChanges[index].FloorTs
	}
	return 0
}

// GetInheritedHoldFloor returns the floor that keeps a readonly caller from continuing a released hold under name. It is the highest floor
// of any name, but spares the GC retention and what name already holds. A name that records it passes it on after the release is forgotten.
func (s State) GetInheritedHoldFloor(name string) (floorTS kv.Timestamp) {
	if len(s.Samples) == 0 {
		return 0
	}
	for _, change := range s.HoldChanges {
		floorTS = max(floorTS, change.FloorTs)
	}
	if index, isHeld := s.findHold(name); isHeld {
		floorTS = min(floorTS, s.Holds[index].Timestamp)
	}
	return min(floorTS, s.Samples[0].Timestamp)
}

// IsGrownBy reports whether change would add a hold, or the record of a name, and remove neither.
func (s State) IsGrownBy(change *pb.HoldChange) bool {
	_, hasHold := s.findHold(change.Name)
	_, hasRecord := s.findHoldChange(change.Name)
	return !hasHold && (change.Hold != nil || !hasRecord)
}

// changeHold applies change, unless the hold has had a change with the same or a later request timestamp. That one is
// the same call, a later call, or a concurrent call, which may count as later. change.FloorTs applies in either case.
func (d Draft) changeHold(change *pb.HoldChange) error {
	index, found := d.findHoldChange(change.Name)
	recorded := &pb.HoldChange{Name: change.Name, RequestTs: change.RequestTs, FloorTs: max(change.FloorTs, d.GetHoldFloor(change.Name))}
	if found {
		recorded.UnorderedHistory = d.HoldChanges[index].UnorderedHistory
	}
	switch {
	case change.RequestTs > d.OracleBound:
		return kv.NewError(pb.Code_CODE_FUTURE_TIMESTAMP, "request_ts=%d is ahead of the oracle", change.RequestTs)
	case change.RequestTs <= d.HoldChangeFloor:
		return kv.NewError(pb.Code_CODE_WRITE_CONFLICT,
			"request_ts=%d: expected a new timestamp, above %d", change.RequestTs, d.HoldChangeFloor)
	case found && change.RequestTs <= d.HoldChanges[index].RequestTs:
		recorded.RequestTs = d.HoldChanges[index].RequestTs
	default:
		hold, history, err := d.orderHoldChange(change, recorded.UnorderedHistory)
		if err != nil {
			return err
		}
		if recorded.UnorderedHistory = history; hold == nil {
			d.deleteHold(change.Name)
		} else if err := d.setHold(hold); err != nil {
			return err
		}
	}
	if holdIndex, isHeld := d.findHold(change.Name); isHeld && d.Holds[holdIndex].Timestamp < recorded.FloorTs {
		raised := d.Holds[holdIndex].CloneVT()
		raised.Timestamp = recorded.FloorTs
		d.Holds = slices.Concat(d.Holds[:holdIndex], []*pb.HoldRecord{raised}, d.Holds[holdIndex+1:])
	}
	endIndex := index
	if found {
		endIndex++
	}
	d.HoldChanges = slices.Concat(d.HoldChanges[:index], []*pb.HoldChange{recorded}, d.HoldChanges[endIndex:])
	if len(d.HoldChanges) > maxHoldChangeCount {
		oldest := slices.MinFunc(d.HoldChanges, func(a, b *pb.HoldChange) int { return cmp.Compare(a.RequestTs, b.RequestTs) })
		d.HoldChangeFloor = oldest.RequestTs
		d.HoldChanges = slices.DeleteFunc(d.HoldChanges, func(last *pb.HoldChange) bool {
			return last.RequestTs == d.HoldChangeFloor
		})
	}
	return nil
}
