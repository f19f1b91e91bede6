package state

import (
	"cmp"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// recordLineage rejects a second successor, so that only one of several standbys can fence the cluster.
func (d Draft) recordLineage(request *pb.Lineage) error {
	if successorID := d.Lineage.GetSuccessorClusterId(); successorID != 0 && request.SuccessorClusterId != 0 && request.SuccessorClusterId != successorID {
		return kv.NewError(pb.Code_CODE_CONDITION_FAILED, "cluster %016x has already replaced this cluster: promote only that standby", successorID)
	}
	d.mergeLineage(request)
	return nil
}

// mergeLineage keeps the later promotion epoch, the first successor, and the last band. other may be nil.
func (d Draft) mergeLineage(other *pb.Lineage) {
	if other == nil {
		return
	}
	merged := other.CloneVT()
	if d.Lineage.GetPromotionEpoch() >= other.PromotionEpoch {
		merged.PromotionEpoch, merged.ReplacedClusterIds = d.Lineage.GetPromotionEpoch(), d.Lineage.GetReplacedClusterIds()
	}
	merged.SuccessorClusterId = cmp.Or(d.Lineage.GetSuccessorClusterId(), other.SuccessorClusterId)
	merged.TimestampBand = cmp.Or(other.TimestampBand, d.Lineage.GetTimestampBand())
	d.Lineage = merged
}
