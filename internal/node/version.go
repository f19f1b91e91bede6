package node

import (
	"cmp"
	"errors"

	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// GetMaxClusterVersion returns the latest cluster version that the node supports.
func (c *Config) GetMaxClusterVersion() version.Version {
	return cmp.Or(c.MaxClusterVersion, version.Latest)
}

// OpenDirectory opens the data directory for role. It fails if the directory requires a cluster version that the node lacks.
func (c *Config) OpenDirectory(role string) (*datadir.Directory, error) {
	directory, err := datadir.Open(c.FS, c.DataDirectory, role)
	if err != nil {
		return nil, err
	}
	if err := directory.LimitClusterVersion(c.GetMaxClusterVersion()); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

// DescribeVersion returns what the node on directory reports in the negotiation. A node of Version1 reports nothing.
func (c *Config) DescribeVersion(directory *datadir.Directory) *pb.NodeVersion {
	if c.GetMaxClusterVersion() == version.Version1 {
		return nil
	}
	report := version.NewNodeVersion(c.GetMaxClusterVersion())
	report.Build, report.Stored = c.Build, directory.GetClusterVersion().Encode()
	return report
}
