package directory

import "github.com/perkv/perkv/internal/kv"

// CountRanges returns the number of ranges for whose voters isMatch is true. isMatch must not modify them.
func (d *Directory) CountRanges(isMatch func(voters []kv.NodeID) bool) (rangeCount int) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for _, set := range d.copysets {
		if isMatch(set.voters) {
			rangeCount += set.rangeCount
		}
	}
	return rangeCount
}
