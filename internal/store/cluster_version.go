package store

import (
	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// recordClusterVersion stores the version of a heartbeat response, which raises s.features. On a full disk the store keeps
// serving with its previous features, and the next heartbeat repeats the write.
func (s *store) recordClusterVersion(response *pb.StoreHeartbeatResponse) error {
	err := s.directory.RaiseClusterVersion(version.DecodePair(response.Cluster.GetClusterVersion()))
	if fsutil.IsOutOfSpace(err) {
		return nil
	}
	return err
}
