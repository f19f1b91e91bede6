package store

import pb "github.com/perkv/perkv/proto/perkvpb"

// applySettings adopts the settings of a heartbeat response. A deposed meta leader may send former settings, which the next
// response corrects: no guarantee depends on the copy in a store.
func (s *store) applySettings(settings *pb.ClusterSettings) {
	if settings == nil {
		return
	}
	if previous := s.settings.Swap(settings); settings.RangeSizeBytes < previous.RangeSizeBytes {
		for _, replica := range s.replicas.listReplicas() {
			replica.requestSizeEstimate() // A range without writes would otherwise not split.
		}
	}
}

func (s *store) getReplicaCount() int { return int(s.settings.Load().ReplicaCount) }
