package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

const (
	// leaderLoadWeight is the weight of the mean load of a range, relative to the weight 1 of leading it at all.
	leaderLoadWeight = 4
	// Load does not count while the mean of the stores is below minStoreLoad, and counts half at halfStoreLoad above it.
	minStoreLoad  = 500
	halfStoreLoad = 2500
	// Stores sample their requests, so the noise in a store's load is up to loadNoiseFactor times its square root.
	loadNoiseFactor = 25
	// Under load, balancing moves at most this fraction of the mean leader count from and to a store in a second, or
	// minTransferRate leaders. A load that lasts only a moment then displaces few leaders.
	transferRateFraction = 0.2
	minTransferRate      = 24
	// Leader scores are balanced if they differ by less than these fractions of the mean count plus the mean load.
	leaderCountTolerance = 0.02
	leaderLoadTolerance  = 0.1
	// leaderCooldown exempts a range from balancing after its leader has changed.
	leaderCooldown = 3 * time.Second
)

// computeLoadWeight returns the leader weight of one unit of load, and sets the tolerance and the transfer limit.
func (p *planner) computeLoadWeight(meanLeaderCount, meanLoad float64) (loadWeight float64) {
	p.transferRateLimit = math.MaxInt
	if excess := meanLoad - minStoreLoad; excess > 0 && !p.isScattering {
		loadWeight = leaderLoadWeight * meanLeaderCount / meanLoad * excess / (excess + halfStoreLoad)
		p.transferRateLimit = max(minTransferRate, int(transferRateFraction*meanLeaderCount))
	}
	p.leaderTolerance = leaderCountTolerance*meanLeaderCount +
		loadWeight*max(leaderLoadTolerance*meanLoad, loadNoiseFactor*math.Sqrt(meanLoad))
	return loadWeight
}

func (p *planner) hasTransferRate(nodeID kv.NodeID) bool {
	store := p.getStore(nodeID)
	return store.transferCount+store.recentTransferCount < p.transferRateLimit
}

func (p *planner) isBalanceable(state *rangeState) bool {
	return !state.isBusy && (!state.hasLearner || p.hasLeftoverLearner(state)) &&
		(p.isScattering || p.cluster.Now.Sub(state.LeaderChangeTime) >= leaderCooldown)
}

// findLeaderTarget returns the store of voters with the lowest leader score that may become the leader, or 0.
func (p *planner) findLeaderTarget(voters []kv.NodeID, excluded kv.NodeID) (target kv.NodeID) {
	for _, nodeID := range voters {
		if store := p.getStore(nodeID); nodeID != excluded && store.AcceptsLeaders &&
			(target == 0 || store.leaderScore < p.stores[target].leaderScore) {
			target = nodeID
		}
	}
	return target
}

// selectLeader returns the leader of state after its move to voters, or 0 to leave the choice to the range.
func (p *planner) selectLeader(state *rangeState, voters []kv.NodeID) kv.NodeID {
	if slices.Contains(voters, state.leader) {
		return state.leader
	}
	return p.findLeaderTarget(voters, 0)
}

func (p *planner) transferLeader(state *rangeState, target kv.NodeID) {
	if target != 0 && p.transferCount < maxActionCount && p.getStore(state.leader).transferCount < transferBudget &&
		p.getStore(target).transferCount < transferBudget {
		p.addAction(state, ReasonLeader, state.voters, target)
	}
}

// evictLeaders moves leaders off the stores that must not lead.
func (p *planner) evictLeaders(ranges []rangeState) {
	for index := range ranges {
		if state := &ranges[index]; !state.isBusy && p.getStore(state.leader).EvictsLeaders {
			p.transferLeader(state, p.findLeaderTarget(state.voters, state.leader))
		}
	}
}

// balanceLeaders transfers leaders in descending order of gain.
func (p *planner) balanceLeaders(ranges []rangeState) {
	type candidate struct {
		state *rangeState
		gain  float64
	}
	var candidates []candidate
	for index := range ranges {
		if target, gain := p.evaluateTransfer(&ranges[index]); target != 0 && p.isBalanceable(&ranges[index]) {
			candidates = append(candidates, candidate{&ranges[index], gain})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		if a.gain != b.gain {
			return cmp.Compare(b.gain, a.gain)
		}
		return cmp.Compare(hashRange(a.state, 0), hashRange(b.state, 0))
	})
	for _, candidate := range candidates {
		target, _ := p.evaluateTransfer(candidate.state)
		if p.hasTransferRate(candidate.state.leader) && p.hasTransferRate(target) {
			p.transferLeader(candidate.state, target)
		}
	}
}

// evaluateTransfer returns the best new leader of state and half of the resulting drop in the sum of the squared
// scores. It returns 0 if the scores differ by no more than the range's weight plus the tolerance.
func (p *planner) evaluateTransfer(state *rangeState) (target kv.NodeID, gain float64) {
	target = p.findLeaderTarget(state.voters, state.leader)
	excess := p.getStore(state.leader).leaderScore - p.getStore(target).leaderScore - state.leaderWeight
	if target == 0 || excess <= p.leaderTolerance+minGain {
		return 0, 0
	}
	return target, state.leaderWeight * excess
}
