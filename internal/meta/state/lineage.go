package state

import (
	"cmp"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// recordLineage rejects a second successor, so that only one of several standbys can fence the cluster.
func (d Draft) recordLineage(request *pb.Lineage) error {
	if successorID := d.Lineage.GetSuccessorClusterId(); successorID != 0 && request.SuccessorClusterId != 0 && request.SuccessorClusterId != successorID {
		return kv.NewError(pb.Code_CODE_CONDITION_FAILED, "cluster %016x has already replaced this cluster: promote only that standby", successorID)
	}
	request = request.CloneVT()
	switch isActive := d.IsActive(version.TimestampBands); {
	case isActive && request.PromotionEpoch > d.Lineage.GetPromotionEpoch():
		request.TimestampBand = kv.GetPromotedBand(request.PromotionEpoch)
	case !isActive || request.TimestampBand != kv.RestoredBand:
		request.TimestampBand = kv.OriginalBand
	}
	d.mergeLineage(request)
	return nil
}

// mergeLineage keeps the later promotion epoch with its first band, and the first successor. other may be nil.
func (d Draft) mergeLineage(other *pb.Lineage) {
	if other == nil {
		return
	}
	merged := other.CloneVT()
	if d.Lineage.GetPromotionEpoch() >= other.PromotionEpoch {
		merged.PromotionEpoch, merged.ReplacedClusterIds = d.Lineage.GetPromotionEpoch(), d.Lineage.GetReplacedClusterIds()
		if band := d.Lineage.GetTimestampBand(); band != kv.OriginalBand || merged.PromotionEpoch > other.PromotionEpoch {
			merged.TimestampBand = band
		}
	}
	merged.SuccessorClusterId = cmp.Or(d.Lineage.GetSuccessorClusterId(), other.SuccessorClusterId)
	d.Lineage = merged
}
