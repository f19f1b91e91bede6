package state

import (
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// GetVersion returns the replicated cluster version.
func (s State) GetVersion() version.Pair {
	initial := version.NewPair(version.Decode(s.GetGenesis().GetClusterVersion()))
	return initial.Merge(version.DecodePair(s.GetClusterVersion()))
}

// IsActive reports whether the cluster may send or write feature. The result depends only on s, so a command may use it. The
// state of an old disk can predate the finalization: a restart check must also consult the gate of the data directory.
func (s State) IsActive(feature version.Feature) bool { return s.GetVersion().Active.Includes(feature) }

func (d Draft) raiseClusterVersion(raised *pb.ClusterVersion) {
	d.ClusterVersion = d.GetVersion().Merge(version.DecodePair(raised)).Encode()
}
