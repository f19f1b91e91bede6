package testcluster

import (
	"context"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/version"
)

// FinalizeUpgrade is `perkv upgrade finalize`: it returns once every live node uses the latest features, and fails if a node is
// old or down.
func (c *Cluster) FinalizeUpgrade(ctx context.Context) error {
	_, err := (&admin.Session{Connection: c.Admin}).FinalizeUpgrade(ctx)
	return err
}

// SetOldBinary selects whether the next processes of n negotiate as the previous release does. They still run this build's code.
func (n *Node) SetOldBinary(isOld bool) { n.hasOldBinary.Store(isOld) }

func (n *Node) getMaxClusterVersion() version.Version {
	if n.hasOldBinary.Load() {
		return version.Oldest
	}
	return version.Latest
}

func (c *Cluster) getInitialVersion() uint32 {
	if c.config.IsUnfinalized {
		return uint32(version.Oldest)
	}
	return uint32(version.Latest)
}
