package state

import (
	"cmp"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const maxHoldChangeCount = 4096

// changeHold applies change, unless the hold has had a change with the same or a later request timestamp. That one is
// the same call, a later call, or a concurrent call, which may count as later.
func (d Draft) changeHold(change *pb.HoldChange) error {
	index, found := slices.BinarySearchFunc(d.HoldChanges, change.Name, func(last *pb.HoldChange, name string) int {
		return cmp.Compare(last.Name, name)
	})
	switch {
	case change.RequestTs > d.OracleBound:
		return kv.NewError(pb.Code_CODE_FUTURE_TIMESTAMP, "request_ts=%d is ahead of the oracle", change.RequestTs)
	case change.RequestTs <= d.HoldChangeFloor:
		return kv.NewError(pb.Code_CODE_WRITE_CONFLICT,
			"request_ts=%d: expected a new timestamp, above %d", change.RequestTs, d.HoldChangeFloor)
	case found && change.RequestTs <= d.HoldChanges[index].RequestTs:
		return nil
	case change.Hold == nil:
		d.deleteHold(change.Name)
	default:
		if err := d.setHold(change.Hold); err != nil {
			return err
		}
	}
	endIndex := index
	if found {
		endIndex++
	}
	recorded := []*pb.HoldChange{{Name: change.Name, RequestTs: change.RequestTs}}
	d.HoldChanges = slices.Concat(d.HoldChanges[:index], recorded, d.HoldChanges[endIndex:])
	if len(d.HoldChanges) > maxHoldChangeCount {
		oldest := slices.MinFunc(d.HoldChanges, func(a, b *pb.HoldChange) int { return cmp.Compare(a.RequestTs, b.RequestTs) })
		d.HoldChangeFloor = oldest.RequestTs
		d.HoldChanges = slices.DeleteFunc(d.HoldChanges, func(last *pb.HoldChange) bool {
			return last.RequestTs == d.HoldChangeFloor
		})
	}
	return nil
}
