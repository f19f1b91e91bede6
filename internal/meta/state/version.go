package state

import "github.com/perkv/perkv/internal/version"

// IsActive reports whether the cluster may send or write feature.
func (State) IsActive(version.Feature) bool { return true }
