package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
)

const (
	// learnerTimeout plus the time of a slow copy is the age at which a learner that no action has added counts as left
	// over. A younger one may belong to an administrator's move, unless the range inherited it in a split. Repairs and
	// drains do not wait for it.
	learnerTimeout = 30 * time.Second
	// repairCopyPenalty is the score difference, as a fraction of the mean, that justifies one more copy in a repair.
	repairCopyPenalty = 0.2
	// maxSkippedCount bounds the ranges of one copyset that a plan examines without result. Beyond it, a repair
	// examines only those that are smaller than all of them, and may therefore fit.
	maxSkippedCount = 16
	// minGain excludes moves whose gain is a rounding error.
	minGain = 1e-6
)

// voterQuery describes the voter set that selectVoters looks for.
type voterQuery struct {
	current      []kv.NodeID // Stores that need no copy. Their scores are lowered by discount.
	discount     float64
	relativeSize float64 // The scores are projected on it.
	zoneLimit    int
	copiedRange  *directory.Range // A store needs space for it to be added to current.
	// isOptional excludes the stores that cannot receive a snapshot now, and other groups that hold many ranges.
	isOptional bool
	// provisionalLimit is the number of provisional stores that may be added to current.
	provisionalLimit int
	excluded         []kv.NodeID // Stores that may not be added to current.
	// includesDraining admits the stores that accept only repairs.
	includesDraining bool
	omittedCount     int // The set has this many voters fewer than the replica count.
}

// selectVoters returns the voter set in nodeIDs with the lowest sum of scores, and that sum, or nil and infinity.
// The result is valid until the next call.
func (p *planner) selectVoters(nodeIDs []kv.NodeID, query voterQuery) ([]kv.NodeID, float64) {
	p.candidates, p.selectedNodes = p.candidates[:0], p.selectedNodes[:0]
	for _, nodeID := range nodeIDs {
		store := p.getStore(nodeID)
		isAvailable := store.AcceptsReplicas && (!query.isOptional || p.hasCopyBudget(nodeID, ReasonBalance))
		isAvailable = (isAvailable || query.includesDraining && store.AcceptsRepairs) &&
			!slices.Contains(query.excluded, nodeID) && store.hasSpaceFor(query.copiedRange)
		isAdmitted := !store.IsLeaving || query.includesDraining && store.AcceptsRepairs && !store.isLost()
		if isAdmitted && (isAvailable || slices.Contains(query.current, nodeID)) {
			p.candidates = append(p.candidates, nodeID)
		}
	}
	getScore := func(nodeID kv.NodeID) float64 {
		score := p.stores[nodeID].replicaScore.project(query.relativeSize)
		if slices.Contains(query.current, nodeID) {
			return score - query.discount
		}
		return score
	}
	slices.SortFunc(p.candidates, func(a, b kv.NodeID) int { return cmp.Compare(getScore(a), getScore(b)) })
	score := 0.0
	for _, nodeID := range p.candidates {
		if p.countInZone(p.selectedNodes, nodeID) < query.zoneLimit {
			if p.stores[nodeID].IsProvisional && !slices.Contains(query.current, nodeID) {
				if query.provisionalLimit--; query.provisionalLimit < 0 {
					continue
				}
			}
			p.selectedNodes, score = append(p.selectedNodes, nodeID), score+getScore(nodeID)
			if len(p.selectedNodes) == p.replicaCount-query.omittedCount {
				return p.selectedNodes, score
			}
		}
	}
	return nil, math.Inf(1)
}

func (p *planner) updateGroupScore(groupIndex int) {
	_, p.groupScores[groupIndex] = p.selectVoters(p.groups[groupIndex],
		voterQuery{relativeSize: 1, zoneLimit: p.zoneLimit, isOptional: true, copiedRange: p.largestRange})
}

// selectGroupVoters applies selectVoters to the groups of query.current and to the group with the lowest score, and
// returns the sorted set with the lowest score. Across groups, the discount counts for at most maxDiscount.
func (p *planner) selectGroupVoters(query voterQuery, maxDiscount float64) (best []kv.NodeID, bestScore float64) {
	bestScore = math.Inf(1)
	currentGroup := p.findGroup(query.current)
	isExcluded := func(groupIndex int) bool {
		return query.isOptional && groupIndex != currentGroup && p.groupRangeCounts[groupIndex] >= p.groupRangeLimit
	}
	considerGroup := func(groupIndex int) {
		if isExcluded(groupIndex) {
			return
		}
		voters, score := p.selectVoters(p.groups[groupIndex], query)
		for _, nodeID := range voters {
			if slices.Contains(query.current, nodeID) {
				score += max(0, query.discount-maxDiscount)
			}
		}
		if score < bestScore {
			best, bestScore = append(best[:0], voters...), score
		}
	}
	for _, nodeID := range query.current {
		for _, groupIndex := range p.getStore(nodeID).groups {
			considerGroup(groupIndex)
		}
	}
	lowestIndex, lowestScore := -1, math.Inf(1)
	for index, score := range p.groupScores {
		if score < lowestScore && !isExcluded(index) {
			lowestIndex, lowestScore = index, score
		}
	}
	if lowestIndex >= 0 {
		considerGroup(lowestIndex)
	}
	slices.Sort(best)
	return best, bestScore
}

// findGroup returns the index of the first group that contains voters, or -1.
func (p *planner) findGroup(voters []kv.NodeID) int {
	if len(voters) == 0 {
		return -1
	}
	for _, groupIndex := range p.getStore(voters[0]).groups {
		isOutside := func(nodeID kv.NodeID) bool { return !slices.Contains(p.getStore(nodeID).groups, groupIndex) }
		if !slices.ContainsFunc(voters, isOutside) {
			return groupIndex
		}
	}
	return -1
}

func (p *planner) addGroupRanges(voters []kv.NodeID, rangeCount int) {
	if groupIndex := p.findGroup(voters); groupIndex >= 0 {
		p.groupRangeCounts[groupIndex] += rangeCount
	}
}

// diagnoseVoters returns the most urgent reason to change voters, and how many of them are up.
func (p *planner) diagnoseVoters(voters []kv.NodeID) (reason Reason, upCount int) {
	reason = reasonNone
	if len(voters) < p.replicaCount {
		reason = ReasonRepair
	}
	for _, nodeID := range voters {
		store := p.getStore(nodeID)
		if store.IsUp {
			upCount++
		}
		switch {
		case store.isLost():
			reason = ReasonRepair
		case store.IsLeaving:
			reason = min(reason, ReasonDrain)
		case p.countInZone(voters, nodeID) > p.zoneLimit:
			reason = min(reason, ReasonConform)
		}
	}
	// So few ranges cannot exceed the peer limit. The first range stays in place, because it is often split at once,
	// and every part of a range that splits during a move needs snapshots of its own.
	hasFewRanges := len(p.cluster.Ranges)*(p.replicaCount-1) <= peerLimit
	if len(voters) > p.replicaCount || !hasFewRanges && p.findGroup(voters) < 0 {
		reason = min(reason, ReasonConform)
	}
	return reason, upCount
}

// repairRanges plans the changes that ranges need whatever the balance, for the fewest live voters first.
func (p *planner) repairRanges(copysets []*copyset) {
	type diagnosis struct {
		*copyset
		reason  Reason
		upCount int
	}
	var diagnoses []diagnosis
	for _, set := range copysets {
		if reason, upCount := p.diagnoseVoters(set.voters); upCount > len(set.voters)/2 {
			diagnoses = append(diagnoses, diagnosis{set, reason, upCount})
		}
	}
	slices.SortStableFunc(diagnoses, func(a, b diagnosis) int {
		return cmp.Or(cmp.Compare(a.reason, b.reason), cmp.Compare(a.upCount, b.upCount))
	})
	for _, set := range diagnoses {
		// While a voter is briefly down, only a repair or a drain is worth the risk of a membership change.
		if set.reason == ReasonConform && set.upCount < min(len(set.voters), p.replicaCount) {
			set.reason = reasonNone
		}
		skippedCount, minSkippedSize := 0, uint64(math.MaxUint64)
		for _, state := range set.ranges {
			switch {
			case p.copyCount >= maxActionCount:
				return
			case set.reason > ReasonDrain && state.hasLearner && !p.hasLeftoverLearner(state):
			case set.reason == reasonNone:
				if state.hasLearner && p.hasCopyBudget(state.leader, ReasonConform) {
					p.addAction(state, ReasonConform, state.voters, state.leader)
				}
			case skippedCount >= maxSkippedCount && state.GetDiskSize() >= minSkippedSize:
			case p.hasCopyBudget(state.leader, set.reason):
				if !p.repairRange(state, set.reason) {
					skippedCount, minSkippedSize = skippedCount+1, min(minSkippedSize, state.GetDiskSize())
				}
			}
		}
	}
}

func (p *planner) hasLeftoverLearner(state *rangeState) bool {
	return p.cluster.Now.Sub(state.MembershipChangeTime) >= learnerTimeout+getMaxCopyTime(state.Range) ||
		slices.ContainsFunc(directory.ListNodes(state.Descriptor.Membership.Learners), func(nodeID kv.NodeID) bool {
			return p.getStore(nodeID).IsLeaving || slices.Contains(p.getStore(state.leader).UnreachablePeers, nodeID)
		})
}

func (p *planner) repairRange(state *rangeState, reason Reason) bool {
	// The discount exceeds every score, so a group keeps as many of the current voters as it can.
	query := voterQuery{
		current:      state.voters,
		discount:     p.meanReplicaScore.project(state.relativeSize) * float64(len(p.stores)),
		relativeSize: state.relativeSize,
		zoneLimit:    p.zoneLimit,
		copiedRange:  state.Range,

		provisionalLimit: (min(len(state.voters), p.replicaCount) - 1) / 2,
	}
	for _, nodeID := range state.voters {
		if p.getStore(nodeID).IsProvisional {
			query.provisionalLimit--
		}
	}
	if len(state.voters) > p.replicaCount {
		query.current = slices.DeleteFunc(
			slices.Clone(state.voters),
			func(id kv.NodeID) bool { return !p.getStore(id).isDependable() },
		)
	}
	learners := directory.ListNodes(state.Descriptor.Membership.Learners)
	if reason == ReasonDrain && len(learners) == 1 && p.getStore(learners[0]).AcceptsReplicas &&
		!p.getStore(learners[0]).IsProvisional && !p.hasLeftoverLearner(state) &&
		!slices.Contains(p.cluster.FailedTargets[state.Descriptor.RangeId], learners[0]) {
		query.current = slices.Concat(query.current, learners) // The drain completes the interrupted move.
	}
	voters, leader := p.selectReachableVoters(state, reason, query)
	if voters == nil && reason == ReasonRepair {
		voters, leader = p.selectFallbackVoters(state, query)
	}
	lacksBudget := func(nodeID kv.NodeID) bool { return !p.hasCopyBudget(nodeID, reason) }
	if voters == nil || slices.ContainsFunc(subtractNodes(voters, state.voters), lacksBudget) {
		return false
	}
	if leader != state.leader {
		p.transferLeader(state, leader) // The next plan changes the voters.
	} else {
		p.addAction(state, reason, voters, p.selectLeader(state, voters))
	}
	return true
}

// selectReachableVoters returns the sorted voters for state, or nil, and the leader that can copy the range to them.
// That is the current leader if possible.
func (p *planner) selectReachableVoters(state *rangeState, reason Reason, query voterQuery) ([]kv.NodeID, kv.NodeID) {
	leaders, failed := []kv.NodeID{state.leader}, p.cluster.FailedTargets[state.Descriptor.RangeId]
	for _, nodeID := range state.voters {
		if nodeID != state.leader && p.getStore(nodeID).AcceptsLeaders && len(p.getStore(state.leader).UnreachablePeers) > 0 {
			leaders = append(leaders, nodeID)
		}
	}
	for _, leader := range leaders {
		unreachable := p.getStore(leader).UnreachablePeers
		query.excluded = slices.Concat(unreachable, failed)
		voters := p.selectRepairVoters(state, reason, query)
		if query.excluded = unreachable; voters == nil && len(failed) > 0 {
			voters = p.selectRepairVoters(state, reason, query)
		}
		if voters != nil {
			return voters, leader
		}
	}
	return nil, 0
}

// selectFallbackVoters is selectReachableVoters for a repair that has too few targets. It admits more provisional stores,
// which would otherwise wait for each other's predecessors to leave. Then it keeps some of the leaving voters.
func (p *planner) selectFallbackVoters(state *rangeState, query voterQuery) (voters []kv.NodeID, leader kv.NodeID) {
	if p.isEveryRangeAvailable() {
		query.provisionalLimit = p.replicaCount
	}
	var impaired, faulty, down, replaced []kv.NodeID // The voters that selectVoters never admits.
	for _, nodeID := range state.voters {
		switch store := p.getStore(nodeID); {
		case !store.IsLeaving:
		case store.IsReplaced:
			replaced = append(replaced, nodeID)
		case !store.IsUp:
			down = append(down, nodeID)
		case store.IsFaulty:
			faulty = append(faulty, nodeID)
		case !store.AcceptsRepairs:
			impaired = append(impaired, nodeID)
		}
	}
	leaving := slices.Concat(impaired, faulty, down, replaced) // The first are kept: they are the most likely to serve.
	// The repair replaces at least one of them, unless it adds a missing voter.
	maxKeptCount := len(leaving) - 1
	if len(state.voters) < p.replicaCount {
		maxKeptCount++
	}
	for query.omittedCount = range min(maxKeptCount+1, p.replicaCount) {
		if voters, leader = p.selectReachableVoters(state, ReasonRepair, query); voters != nil {
			return slices.Sorted(slices.Values(append(voters, leaving[:query.omittedCount]...))), leader
		}
	}
	return nil, 0
}

// checkAvailability reports whether every range is reported, and has a leader and a majority that are up.
func (p *planner) checkAvailability() bool {
	return !p.cluster.HasGap && !slices.ContainsFunc(p.cluster.Ranges, func(entry *directory.Range) bool {
		_, upCount := p.diagnoseVoters(entry.Voters)
		return upCount <= len(entry.Voters)/2 || !p.getStore(entry.Leader).IsUp
	})
}

// selectRepairVoters returns the sorted voters for state, or nil. In a repair, redundancy matters more than the layout,
// then the zones, and then the progress of a drain. A faulty store is the last choice.
func (p *planner) selectRepairVoters(state *rangeState, reason Reason, query voterQuery) []kv.NodeID {
	voters, _ := p.selectGroupVoters(query, p.getMoveThreshold(state, repairCopyPenalty))
	if voters != nil || reason != ReasonRepair {
		return voters
	}
	for ; voters == nil && query.zoneLimit <= p.replicaCount; query.zoneLimit++ {
		voters, _ = p.selectVoters(p.nodeIDs, query)
	}
	query.includesDraining = true
	for _, includesFaulty := range []bool{false, true} {
		if voters != nil {
			break
		}
		var nodeIDs []kv.NodeID
		for _, store := range p.cluster.Stores {
			if includesFaulty || !store.IsFaulty || slices.Contains(query.current, store.NodeID) {
				nodeIDs = append(nodeIDs, store.NodeID)
			}
		}
		voters, _ = p.selectVoters(nodeIDs, query)
	}
	return slices.Sorted(slices.Values(voters))
}

// balanceReplicas moves ranges from the copysets with the highest scores, one range of each copyset in turn. A move
// must lower the score of each swapped replica by more than getMoveThreshold, on average.
func (p *planner) balanceReplicas(ranges []rangeState, copysets []*copyset, tolerance float64) {
	for index := range ranges {
		if ranges[index].isBusy {
			p.addGroupRanges(ranges[index].voters, 1)
		}
	}
	for _, set := range copysets {
		set.ranges = slices.DeleteFunc(set.ranges, func(state *rangeState) bool { return state.isBusy })
		p.addGroupRanges(set.voters, len(set.ranges))
	}
	copysets = slices.DeleteFunc(copysets, func(set *copyset) bool {
		reason, upCount := p.diagnoseVoters(set.voters)
		return reason != reasonNone || upCount < len(set.voters)
	})
	for len(copysets) > 0 && p.copyCount < maxActionCount {
		for _, set := range copysets {
			set.score = p.sumReplicaScores(set.voters, 1)
		}
		slices.SortStableFunc(copysets, func(a, b *copyset) int { return cmp.Compare(b.score, a.score) })
		copysets = slices.DeleteFunc(copysets, func(set *copyset) bool { return !p.moveAnyRange(set, tolerance) })
	}
}

func (p *planner) sumReplicaScores(nodeIDs []kv.NodeID, relativeSize float64) (score float64) {
	for _, nodeID := range nodeIDs {
		score += p.getStore(nodeID).replicaScore.project(relativeSize)
	}
	return score
}

// moveAnyRange plans the move of one range of set, and reports whether it did. If a typical range gains nothing, the
// largest may still even out the sizes, or the smallest the counts.
func (p *planner) moveAnyRange(set *copyset, tolerance float64) bool {
	typical := p.takeMovableRange(set)
	if typical == nil || p.copyCount >= maxActionCount {
		return false
	}
	if p.moveRange(set, typical, tolerance) {
		return true
	}
	smallest, largest := typical, typical
	for _, state := range set.ranges {
		if state.relativeSize > largest.relativeSize && p.isMovable(state) {
			largest = state
		} else if state.relativeSize < smallest.relativeSize && p.isMovable(state) {
			smallest = state
		}
	}
	return largest != typical && p.moveRange(set, largest, tolerance) || smallest != typical && p.moveRange(set, smallest, tolerance)
}

// moveRange plans the move of state, a range of set, if that improves the balance. It reports whether it did.
func (p *planner) moveRange(set *copyset, state *rangeState, tolerance float64) bool {
	discount := p.getMoveThreshold(state, tolerance)
	voters, score := p.selectGroupVoters(voterQuery{
		current: set.voters, discount: discount, relativeSize: state.relativeSize, zoneLimit: p.zoneLimit, isOptional: true,
		excluded: p.getStore(state.leader).UnreachablePeers, copiedRange: state.Range,
	}, discount)
	if score+minGain >= p.sumReplicaScores(set.voters, state.relativeSize)-discount*float64(len(set.voters)) {
		return false
	}
	if len(p.groups) == 1 {
		voters = p.selectSingleSwap(set.voters, voters, state.relativeSize)
	}
	p.addGroupRanges(set.voters, -1)
	p.addGroupRanges(voters, 1)
	p.addAction(state, ReasonBalance, voters, p.selectLeader(state, voters))
	return true
}

// selectSingleSwap returns current after the best one of the swaps that lead to target. Moving whole voter sets would
// divide a small cluster into sets that share no range, and leader transfers could not move load between those.
func (p *planner) selectSingleSwap(current, target []kv.NodeID, relativeSize float64) []kv.NodeID {
	best, bestGain := target, 0.0
	for _, removed := range subtractNodes(current, target) {
		kept := subtractNodes(current, []kv.NodeID{removed})
		for _, added := range subtractNodes(target, current) {
			gain := p.stores[removed].replicaScore.project(relativeSize) - p.stores[added].replicaScore.project(relativeSize)
			if gain > bestGain && p.countInZone(kept, added) < p.zoneLimit {
				best, bestGain = slices.Sorted(slices.Values(append(kept, added))), gain
			}
		}
	}
	return best
}

// takeMovableRange removes a range from set and returns it. The choice is pseudo-random, which separates neighbours.
func (p *planner) takeMovableRange(set *copyset) *rangeState {
	for range min(len(set.ranges), maxSkippedCount) {
		lastIndex := len(set.ranges) - 1
		index := int(hashRange(set.ranges[lastIndex], lastIndex) % uint64(len(set.ranges)))
		state := set.ranges[index]
		set.ranges[index], set.ranges = set.ranges[lastIndex], set.ranges[:lastIndex]
		if p.isMovable(state) {
			return state
		}
	}
	return nil
}

func (p *planner) isMovable(state *rangeState) bool {
	return p.isBalanceable(state) && p.hasCopyBudget(state.leader, ReasonBalance)
}

func hashRange(state *rangeState, seed int) uint64 {
	return (state.Descriptor.RangeId<<20 + state.Descriptor.RangeId + uint64(seed)) * 0x9E3779B97F4A7C15 >> 32
}
