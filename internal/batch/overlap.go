package batch

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/reservation"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Batches of different homes commit one after another on a common key, and each has a wait for every busy key. Many batches
// that overlap in several keys would exhaust a store's waits and their own deadlines. Their homes therefore redirect them to
// an overlap home: a shared home at which they share one reservation for each key, and commit in groups. It is in the range
// of the batch's lowest hot key, where most such batches meet. It must be in one of the batch's own ranges: it is the primary,
// without which the batch's locks cannot be resolved.
const (
	// minOverlapKeyCount is the number of contended keys that redirects a batch. A transfer between two wallets has fewer.
	minOverlapKeyCount = 3
	// overlapHomeIndex follows the shared homes of uncontended batches, which must not wait for these groups.
	overlapHomeIndex = sharedHomeCount
	// overlapReportTTL is how long a redirect to an overlap home also applies to the client's next batches.
	overlapReportTTL = time.Second
)

func isOverlapHomeKey(key []byte) bool {
	return IsSharedHomeKey(key) && key[len(key)-1] == '0'+overlapHomeIndex
}

// setCommonPriority gives all claims of an overlap home one priority. Overlap homes with common keys then take whole turns.
// With a priority for each claim, each would hold a part of the keys, and few members would be ready.
func (h *home) setCommonPriority(priority kv.Timestamp) {
	h.commonPriority = priority
	for _, c := range h.claims {
		if c.isRequested() {
			h.setPriority(c, priority)
		}
	}
}

// updateCommonPriority follows the oldest member of an overlap home after a departure.
func (h *home) updateCommonPriority() {
	if h.commonPriority == 0 {
		return
	}
	var oldest kv.Timestamp
	for _, m := range h.members {
		if !m.hasLeft && (oldest == 0 || m.priority < oldest) {
			oldest = m.priority
		}
	}
	if oldest != 0 && oldest != h.commonPriority {
		h.setCommonPriority(oldest)
	}
}

// waitForOtherMembers lets the replies in flight arrive before a group starts. The first member to become ready would
// otherwise consume claims of all others, and commit alone.
func (h *home) waitForOtherMembers() {
	h.shard.mutex.Lock()
	hasUnreadyMember := slices.ContainsFunc(h.members, func(m *member) bool { return !m.isReady() })
	h.shard.mutex.Unlock()
	if hasUnreadyMember {
		time.Sleep(h.Host.GetExpectedLockTime() / 2)
	}
}

// redirectOverlappingMembers detaches the members that have minOverlapKeyCount contended keys.
func (h *home) redirectOverlappingMembers(d *departure) {
	for _, m := range h.members {
		if m.request.MayReportOverlap && !m.isInGroup && m.countContendedKeys() >= minOverlapKeyCount {
			m.response.IsRedirected, m.response.IsOverlapping = true, true
			h.detachMember(m, h.Ranks.GetRank(h.hash), d)
		}
	}
}

// countContendedKeys counts the home key, and the hot keys for which m would wait behind other homes. Another key is
// usually held only by an earlier attempt of m, at a home that has failed.
func (m *member) countContendedKeys() (count int) {
	for index, c := range m.claims {
		if c == nil || c.isContested && c.rank > 0 && m.needsReservation(index) {
			count++
		}
	}
	return count
}

// predictOverlap reports whether a first attempt of operations skips its own home, where it would only disturb the overlap
// home's groups before it is redirected.
func (s *Sender) predictOverlap(operations []*pb.BatchOperation) bool {
	if reportTime := s.overlapReportTime.Load(); reportTime == nil || time.Since(*reportTime) > overlapReportTTL {
		return false
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	hotKeys := make([]reservation.KeyHash, 0, minOverlapKeyCount)
	for _, operation := range operations {
		hash := reservation.HashKey(operation.Key)
		if _, isHot := s.hotKeys[hash]; isHot && !slices.Contains(hotKeys, hash) {
			if hotKeys = append(hotKeys, hash); len(hotKeys) == minOverlapKeyCount {
				return true
			}
		}
	}
	return false
}

// locateOverlapHome returns the overlap home for operations, or nil if the bounds of its range exclude one.
func (s *Sender) locateOverlapHome(ctx context.Context, operations []*pb.BatchOperation, homeKey []byte) ([]byte, error) {
	key := s.selectOverlapKey(operations)
	if key == nil {
		key = homeKey
	}
	route, err := s.connection.Router.LocateKey(ctx, key)
	if err != nil {
		return nil, err
	}
	return buildSharedHomeKey(route.Range, overlapHomeIndex), nil
}

// selectOverlapKey returns the lowest hot key of operations, or nil if it knows none.
func (s *Sender) selectOverlapKey(operations []*pb.BatchOperation) (key []byte) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, operation := range operations {
		if key != nil && bytes.Compare(operation.Key, key) > 0 {
			continue
		}
		// The redirect of a bulk request reports few ranks, so each of its increments counts as hot.
		_, isHot := s.hotKeys[reservation.HashKey(operation.Key)]
		if isHot || len(operations) > maxQueuedKeyCount && isAddition(operation.Kind) {
			key = operation.Key
		}
	}
	return key
}
