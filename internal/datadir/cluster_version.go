package datadir

import (
	"fmt"

	"github.com/perkv/perkv/internal/version"
)

// FormatVersion is the highest format that this build opens. A directory has the format of its required cluster version, so
// every binary without that version rejects it. Open upgrades a directory of format 1 to format 2, which is a superset.
const FormatVersion = int(version.Latest) + 1

func getFormatVersion(required version.Version) int { return int(required) + 1 }

// getClusterVersion returns the cluster version that f records.
func (f identityFile) getClusterVersion() version.Pair {
	return version.Pair{Active: version.Decode(f.ActiveClusterVersion), Required: version.Decode(uint32(max(f.FormatVersion-1, 0)))}
}

// GetFeatures returns the node's gate. It follows the active version that the directory has durably recorded.
func (d *Directory) GetFeatures() *version.Gate { return &d.features }

// GetClusterVersion returns the highest cluster version that the directory has durably recorded.
func (d *Directory) GetClusterVersion() version.Pair {
	d.identityMutex.Lock()
	defer d.identityMutex.Unlock()
	return d.clusterVersion
}

// LimitClusterVersion makes d behave as in a build whose latest version is maxSupported. Call it before any concurrent use.
func (d *Directory) LimitClusterVersion(maxSupported version.Version) error {
	d.maxClusterVersion = maxSupported
	return d.checkClusterVersion(d.GetClusterVersion())
}

func (d *Directory) checkClusterVersion(known version.Pair) error {
	if known.Required <= d.maxClusterVersion {
		return nil
	}
	return MismatchError{fmt.Errorf("the cluster has finalized cluster version %d, and this binary supports at most version %d: "+
		"start the newer binary on the data directory %q", known.Required, d.maxClusterVersion, d.path)}
}

// RaiseClusterVersion durably records known, which a node of the same cluster has reported, and then activates its features.
// It performs no I/O unless known exceeds the recorded version. It fails, and changes nothing, if this build is too old.
func (d *Directory) RaiseClusterVersion(known version.Pair) error {
	if recorded := d.GetClusterVersion(); recorded.Merge(known) == recorded {
		return nil
	}
	if err := d.checkClusterVersion(known); err != nil {
		return err
	}
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	return d.storeIdentityFile(d.GetIdentity(), d.GetClusterVersion().Merge(known))
}
