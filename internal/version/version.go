// Package version gates the commands, messages and file formats that the previous release does not know.
//
// A cluster has one version, which meta replicates and `perkv upgrade finalize` raises. Each Feature belongs to the version
// that introduced it.
//
// Invariants:
//  1. A version is active on any node only after every node of the cluster has durably excluded the binaries that do not
//     support it.
//  2. Nodes learn of a new version at different times. Hence a gate guards only what a node sends or writes on its own
//     initiative: a receiver accepts every command, message and format that its binary knows.
package version

import (
	"sync/atomic"
)

// Version is a cluster version.
type Version uint32

const (
	// Version1 is the version of the releases that negotiate nothing.
	Version1 Version = 1
	// Version2 is the first version that needs a finalization.
	Version2 Version = 2
	// Version3 follows the release 469ac2b4, whose clusters have Version2, or Version1 until they finalize.
	Version3 Version = 3

	// Oldest and Latest bound the versions that this build supports.
	Oldest = Version1
	Latest = Version3
)

// Decode returns the version in a protobuf or JSON field. A release without negotiation leaves the field 0.
func Decode(field uint32) Version { return max(Version(field), Version1) }

// Feature is an addition that no node may send or write until every node of its cluster supports it.
type Feature struct{ since Version }

// Includes reports whether a cluster of version v may use feature.
func (v Version) Includes(feature Feature) bool { return v >= feature.since }

// safetyFixes maps a version to the descriptions of its safety fixes. It is constant after package initialization.
var safetyFixes = map[Version][]string{}

// newSafetyFix returns a feature that `perkv status` names, by description, until the version since is active.
func newSafetyFix(since Version, description string) Feature {
	safetyFixes[since] = append(safetyFixes[since], description)
	return Feature{since}
}

// ListInactiveSafetyFixes describes the safety fixes of this build that a cluster of version active lacks.
func ListInactiveSafetyFixes(active Version) (descriptions []string) {
	for since := active + 1; since <= Latest; since++ {
		descriptions = append(descriptions, safetyFixes[since]...)
	}
	return descriptions
}

// Gate holds the highest version that one node knows to be active. Its zero value has Version1. It is safe for
// concurrent use.
type Gate struct{ active atomic.Uint32 }

// IsActive reports whether the node may send or write feature. Once true, the result stays true.
func (g *Gate) IsActive(feature Feature) bool { return Decode(g.active.Load()).Includes(feature) }

// RaiseVersion activates the features up to the version active. It ignores a version below the current one.
func (g *Gate) RaiseVersion(active Version) {
	for current := g.active.Load(); current < uint32(active) && !g.active.CompareAndSwap(current, uint32(active)); {
		current = g.active.Load()
	}
}
