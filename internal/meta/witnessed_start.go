package meta

import (
	"slices"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The witnesses cover acknowledged entries, but not votes. A member that continues without an absent voter therefore skips
// terms. If its disk lost that too, it would skip to the same term again, so the witnesses save its position after the skip
// before it votes. They then detect every image without the skip.

// isStartWitnessed reports whether enough witnesses have saved the current incarnation, and asks the others in the background.
func (m *member) isStartWitnessed() bool {
	if m.isStarted.Load() && !m.diskCheck.isTermSkipRequested.Swap(true) {
		m.host.StartGoroutine(func() {
			group := m.machine.group.Load()
			m.diskCheck.isTermSkipSynced.Store(group == nil || group.SyncTermSkip(m.ctx) == nil)
		})
	}
	newest := m.getNewestState()
	for _, nodeID := range newest.ListWitnesses() {
		// The new position could hide the record of a store that has not compared it with the log.
		if !m.diskCheck.isTermSkipSynced.Load() || !m.isConfirmedByStore(nodeID) {
			continue
		}
		if _, isAsked := m.diskCheck.startAnswers.LoadOrStore(nodeID, false); isAsked {
			continue
		}
		m.host.StartGoroutine(func() {
			if m.exchangePositions(m.ctx, newest.GetNode(nodeID), &pb.LogPositions{Positions: m.listStartPositions()}) == nil {
				m.diskCheck.startAnswers.Store(nodeID, true)
			}
			m.diskCheck.startAnswers.CompareAndDelete(nodeID, false)
		})
	}
	hasSaved := func(nodeID kv.NodeID) bool {
		isSaved, _ := m.diskCheck.startAnswers.Load(nodeID)
		return isSaved == true
	}
	// A quorum protects the position as it does an entry, and spares the wait for stores with hung disks.
	savedIDs := slices.DeleteFunc(newest.ListWitnesses(), func(nodeID kv.NodeID) bool { return !hasSaved(nodeID) })
	return newest.HasIntactWitnesses(hasSaved, hasSaved) ||
		len(savedIDs) > 0 && newest.ListMissingWitnesses(savedIDs) == nil && newest.ListWitnessesOfOtherZones(savedIDs) == nil
}

// listStartPositions returns the member's position once it has skipped terms, and otherwise none.
func (m *member) listStartPositions() []*pb.LogPosition {
	if !m.diskCheck.isTermSkipSynced.Load() {
		return nil
	}
	return []*pb.LogPosition{m.host.GetPosition()}
}

// exchangeStartPositions is the call of isStartWitnessed for a store that reports its saved positions instead. The member has
// checked report.
func (m *member) exchangeStartPositions(report *pb.MetaPositionsRequest, reply *pb.LogPositions) {
	for _, current := range m.listStartPositions() {
		if slices.ContainsFunc(report.Positions, func(saved *pb.LogPosition) bool {
			return saved.NodeId == current.NodeId && saved.Nonce == current.Nonce
		}) {
			m.diskCheck.startAnswers.Store(report.NodeId, true)
		} else {
			reply.Positions = append(reply.Positions, current)
		}
	}
}
