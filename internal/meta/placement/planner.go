package placement

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/directory"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// A store sends or receives snapshots worth at most copyBudget at a time, or twice that for repairs.
	copyBudget     = 32
	smallCopyCost  = 1
	largeCopyCost  = 16
	smallRangeSize = 1 << 20
	// transferBudget bounds the leader transfers from and to one store.
	transferBudget = 64
	// maxActionCount bounds the replica actions in the cluster, and separately the leader transfers.
	maxActionCount = 1024
	// Balancing moves no range into a group that holds groupRangeFactor times the mean, so that a store's ranges are
	// spread over several of its groups.
	groupRangeFactor = 2
	// The unit of size is the mean size of a range, and at least 1/minSizeUnitDivisor of the size at which it splits.
	// That is well above the error of a reported size, which would otherwise move growing ranges back and forth.
	minSizeUnitDivisor = 4
	// Scores that differ by less than these fractions of the mean are balanced.
	replicaTolerance = 0.02
	scatterTolerance = 0.005
)

// replicaScore is what a store holds. Balancing lowers the sum of the squares of both fields, so that neither can
// compensate for the other: empty ranges even out the counts, and large ones the sizes.
type replicaScore struct{ count, size float64 }

// project returns the score by which a range of relativeSize selects its stores. Moving that range from store A to
// store B lowers the sum of the squares if A's result exceeds B's by more than the range's own.
func (s replicaScore) project(relativeSize float64) float64 { return s.count + relativeSize*s.size }

type storeState struct {
	Store
	groups              []int // Indexes into planner.groups.
	replicaScore        replicaScore
	leaderScore         float64
	copyCost            int
	transferCount       int // In flight.
	recentTransferCount int // Leader changes of the last second.
}

// rangeState is a range as it will be once its action has finished.
type rangeState struct {
	*directory.Range
	voters       []kv.NodeID
	leader       kv.NodeID
	relativeSize float64 // In the unit of minSizeUnitDivisor.
	leaderWeight float64
	hasLearner   bool
	isBusy       bool // No action may start.
}

// rangeStatePool holds the largest allocation of a plan, 11 MB for 150,000 ranges.
var rangeStatePool syncutil.Pool[[]rangeState]

// copyset holds the ranges that have the same voters and are not busy.
type copyset struct {
	voters []kv.NodeID
	ranges []*rangeState
	score  float64
}

type planner struct {
	*topology
	cluster                   *Cluster
	stores                    []storeState // By node id. Index 0 stands for every unlisted store.
	groups                    [][]kv.NodeID
	groupScores               []float64        // The lowest sum of replica scores of a voter set in each group.
	groupRangeCounts          []int            // While balancing: the ranges in each group.
	largestRange              *directory.Range // The voter sets of groupScores have space for it.
	groupRangeLimit           int
	meanReplicaScore          replicaScore
	leaderTolerance           float64
	transferRateLimit         int
	isEveryRangeAvailable     func() bool // Caches checkAvailability, which few plans need.
	isScattering              bool
	copyCount, transferCount  int
	actions                   []Action
	candidates, selectedNodes []kv.NodeID // Buffers of selectVoters.
}

// Plan returns the actions to start now, most urgent first, within the limits of each store and of the cluster.
func Plan(cluster *Cluster) []Action {
	p := newPlanner(cluster)
	buffer := rangeStatePool.Get()
	defer rangeStatePool.Put(buffer)
	*buffer = p.appendRangeStates((*buffer)[:0])
	ranges := *buffer
	p.computeScores(ranges)
	copysets := listCopysets(ranges)
	p.repairRanges(copysets)
	p.evictLeaders(ranges)
	if len(cluster.ScatterSpans) == 0 {
		if !cluster.HasGap {
			p.balanceReplicas(ranges, copysets, replicaTolerance)
		}
		p.balanceLeaders(ranges)
	}
	for _, scattered := range selectSpans(ranges, cluster.ScatterSpans) {
		p.isScattering = true
		p.computeScores(scattered)
		p.balanceReplicas(scattered, listCopysets(scattered), scatterTolerance)
		p.balanceLeaders(scattered)
	}
	return p.actions
}

func newPlanner(cluster *Cluster) *planner {
	p := &planner{topology: newTopology(cluster.Stores, cluster.ReplicaCount), cluster: cluster}
	p.isEveryRangeAvailable = sync.OnceValue(p.checkAvailability)
	p.stores = make([]storeState, max(len(p.zones), 1))
	for index := range p.stores {
		p.stores[index].IsLeaving = true
	}
	for _, store := range cluster.Stores {
		p.stores[store.NodeID].Store = store
	}
	for _, layer := range cluster.Layout.GetLayers() {
		for _, group := range layer.Groups {
			for _, nodeID := range group.NodeIds {
				store := p.getStore(nodeID)
				store.groups = append(store.groups, len(p.groups))
			}
			p.groups = append(p.groups, group.NodeIds)
		}
	}
	p.groupScores, p.groupRangeCounts = make([]float64, len(p.groups)), make([]int, len(p.groups))
	for _, action := range cluster.InFlight {
		p.chargeBudgets(action)
	}
	for _, ended := range cluster.endedActions {
		p.chargeSpace(ended.Action)
	}
	return p
}

func (p *planner) getStore(nodeID kv.NodeID) *storeState {
	if int(nodeID) >= len(p.stores) {
		return &p.stores[0]
	}
	return &p.stores[nodeID]
}

func (p *planner) appendRangeStates(ranges []rangeState) []rangeState {
	ranges = slices.Grow(ranges, len(p.cluster.Ranges))
	for _, entry := range p.cluster.Ranges {
		state := rangeState{Range: entry, voters: entry.Voters, leader: entry.Leader}
		action, isInFlight := p.cluster.InFlight[entry.Descriptor.RangeId]
		if isInFlight {
			state.voters, state.leader = action.Voters, action.Leader
		}
		if p.cluster.Now.Sub(entry.LeaderChangeTime) < time.Second {
			p.getStore(entry.PreviousLeader).recentTransferCount++
			p.getStore(entry.Leader).recentTransferCount++
		}
		state.hasLearner = len(entry.Descriptor.Membership.Learners) > 0
		state.isBusy = isInFlight || !entry.IsConfirmed() || !p.getStore(entry.Leader).IsUp ||
			len(entry.Descriptor.Membership.OutgoingVoters) > 0 || p.cluster.Deferred[entry.Descriptor.RangeId]
		ranges = append(ranges, state)
	}
	return ranges
}

// computeScores weights ranges and sets each store's scores to the sum of the weights of its replicas and leaders.
func (p *planner) computeScores(ranges []rangeState) {
	var totalSize, totalLoad float64
	for index := range ranges {
		totalSize += float64(ranges[index].SizeBytes)
		totalLoad += ranges[index].GetLoad(p.cluster.Now)
		if p.largestRange == nil || ranges[index].GetDiskSize() > p.largestRange.GetDiskSize() {
			p.largestRange = ranges[index].Range
		}
	}
	rangeCount, storeCount := float64(max(len(ranges), 1)), float64(max(len(p.nodeIDs), 1))
	sizeWeight := 1 / max(totalSize/rangeCount, float64(p.cluster.RangeSizeBytes/minSizeUnitDivisor), 1)
	loadWeight := p.computeLoadWeight(rangeCount/storeCount, totalLoad/storeCount)
	meanLeaderScore := (rangeCount + loadWeight*totalLoad) / storeCount
	if p.isScattering {
		sizeWeight = 0
	}
	for index := range p.stores {
		store := &p.stores[index]
		store.replicaScore, store.leaderScore = replicaScore{}, store.LeaderReduction*meanLeaderScore
	}
	for index := range ranges {
		state := &ranges[index]
		state.relativeSize = sizeWeight * float64(state.SizeBytes)
		state.leaderWeight = 1 + loadWeight*state.GetLoad(p.cluster.Now)
		p.addScores(state, 1)
	}
	storeShare := float64(p.replicaCount) / storeCount
	p.meanReplicaScore = replicaScore{count: storeShare * rangeCount, size: storeShare * sizeWeight * totalSize}
	clear(p.groupRangeCounts)
	p.groupRangeLimit = groupRangeFactor*len(ranges)/max(len(p.groups), 1) + 1
	for index := range p.groups {
		p.updateGroupScore(index)
	}
}

// getMoveThreshold returns the difference of two projected scores above which a replica of state should move:
// its own projected score, plus tolerance times the mean.
func (p *planner) getMoveThreshold(state *rangeState, tolerance float64) float64 {
	return replicaScore{1, state.relativeSize}.project(state.relativeSize) + tolerance*p.meanReplicaScore.project(state.relativeSize)
}

func (p *planner) addScores(state *rangeState, sign float64) {
	for _, nodeID := range state.voters {
		score := &p.getStore(nodeID).replicaScore
		score.count, score.size = score.count+sign, score.size+sign*state.relativeSize
	}
	p.getStore(state.leader).leaderScore += sign * state.leaderWeight
}

func listCopysets(ranges []rangeState) []*copyset {
	var copysets []*copyset
	byVoters := map[[MaxReplicaCount + 1]kv.NodeID]*copyset{}
	for index := range ranges {
		state := &ranges[index]
		if state.isBusy {
			continue
		}
		var key [MaxReplicaCount + 1]kv.NodeID
		copy(key[:], state.voters)
		set := byVoters[key]
		if set == nil || len(state.voters) > MaxReplicaCount {
			set = &copyset{voters: state.voters}
			byVoters[key], copysets = set, append(copysets, set)
		}
		set.ranges = append(set.ranges, state)
	}
	return copysets
}

// selectSpans returns the ranges that overlap each of spans. It joins the spans that share a range, because separate
// balances would move that range back and forth.
func selectSpans(ranges []rangeState, spans []*pb.KeySpan) (selections [][]rangeState) {
	spans = slices.SortedFunc(slices.Values(spans), func(a, b *pb.KeySpan) int { return bytes.Compare(a.StartKey, b.StartKey) })
	startIndex, endIndex := 0, 0 // Of the last selection.
	for _, span := range spans {
		firstIndex := sort.Search(len(ranges), func(index int) bool {
			return kv.IsBeforeEnd(span.StartKey, ranges[index].Descriptor.EndKey)
		})
		if firstIndex >= endIndex {
			startIndex, selections = firstIndex, append(selections, nil)
		}
		endIndex = max(endIndex, firstIndex, sort.Search(len(ranges), func(index int) bool {
			return len(span.EndKey) > 0 && bytes.Compare(ranges[index].Descriptor.StartKey, span.EndKey) >= 0
		}))
		selections[len(selections)-1] = ranges[startIndex:endIndex]
	}
	return selections
}

func getCopyCost(entry *directory.Range) int {
	if entry.SizeBytes < smallRangeSize {
		return smallCopyCost
	}
	return largeCopyCost
}

// hasCopyBudget reports whether nodeID may send or receive one more snapshot for reason.
func (p *planner) hasCopyBudget(nodeID kv.NodeID, reason Reason) bool {
	if reason == ReasonRepair {
		return p.getStore(nodeID).copyCost < 2*copyBudget
	}
	return p.getStore(nodeID).copyCost < copyBudget
}

func (p *planner) chargeBudgets(action Action) {
	if action.Reason == ReasonLeader {
		p.transferCount++
		p.getStore(action.Range.Leader).transferCount++
		p.getStore(action.Leader).transferCount++
		return
	}
	p.copyCount++
	p.chargeSpace(action)
	p.getStore(action.Range.Leader).copyCost += getCopyCost(action.Range)
	for _, step := range action.Steps {
		if step.AddNodeID != 0 {
			p.getStore(step.AddNodeID).copyCost += getCopyCost(action.Range)
		}
	}
}

// addAction plans the move of state to voters and leader.
func (p *planner) addAction(state *rangeState, reason Reason, voters []kv.NodeID, leader kv.NodeID) {
	action := Action{Range: state.Range, Reason: reason, Voters: voters, Leader: leader}
	if reason != ReasonLeader {
		action.Steps = p.listSteps(state, voters)
	}
	p.chargeBudgets(action)
	p.actions = append(p.actions, action)
	p.addScores(state, -1)
	state.voters, state.leader, state.isBusy = voters, leader, true
	p.addScores(state, 1)
	if reason != ReasonLeader {
		for _, nodeID := range slices.Concat(state.Voters, voters) {
			for _, groupIndex := range p.getStore(nodeID).groups {
				p.updateGroupScore(groupIndex)
			}
		}
	}
}

// listSteps returns the membership changes from state to voters. Unused learners leave first, then voters that are
// down, faulty or in maintenance, and the leader last.
// A swap stays within one zone if it can, so that each step keeps the zones distinct.
func (p *planner) listSteps(state *rangeState, voters []kv.NodeID) []Step {
	var steps []Step
	for _, nodeID := range subtractNodes(directory.ListNodes(state.Descriptor.Membership.Learners), voters) {
		steps = append(steps, Step{RemoveNodeID: nodeID})
	}
	added, removed := subtractNodes(voters, state.voters), subtractNodes(state.voters, voters)
	getRank := func(nodeID kv.NodeID) int {
		switch {
		case !p.getStore(nodeID).IsUp:
			return 0
		case !p.getStore(nodeID).isDependable():
			return 1
		case nodeID != state.leader:
			return 2
		}
		return 3
	}
	slices.SortStableFunc(removed, func(a, b kv.NodeID) int { return cmp.Compare(getRank(a), getRank(b)) })
	for _, nodeID := range removed {
		step := Step{RemoveNodeID: nodeID}
		if len(added) > 0 {
			zone := p.getStore(nodeID).Zone
			index := max(
				0,
				slices.IndexFunc(added, func(other kv.NodeID) bool { return p.getStore(other).Zone == zone }),
			)
			step.AddNodeID = added[index]
			added = slices.Delete(added, index, index+1)
		}
		steps = append(steps, step)
	}
	for _, nodeID := range added {
		steps = append(steps, Step{AddNodeID: nodeID})
	}
	return steps
}
