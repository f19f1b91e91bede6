package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// peerLimit is the number of stores with which one store should share ranges.
	peerLimit = 12
	// maxLayerCount is the number of groups of each store, and so the number of targets for its repair.
	maxLayerCount = 4
)

// UpdateLayout returns a layout for stores that differs little from previous, or previous itself if it still fits.
//
// A layout has a few layers. Each layer partitions the stores that are not leaving into as many groups as the zones
// allow, such that every group can hold all voters of a range. A cluster of up to peerLimit+1 stores is one group.
func UpdateLayout(previous *pb.PlacementLayout, stores []Store, replicaCount int) *pb.PlacementLayout {
	b := &layoutBuilder{topology: newTopology(stores, replicaCount)}
	storeCount := len(b.nodeIDs)
	if storeCount < replicaCount {
		return previous
	}
	b.groupCount = 1
	layerCount := 1
	if storeCount > peerLimit+1 && replicaCount > 1 {
		b.groupCount = storeCount / replicaCount
		for b.groupCount > 1 && b.countVoterSlots(b.nodeIDs, b.groupCount) < b.groupCount*replicaCount {
			b.groupCount--
		}
	}
	b.groupSize = (storeCount + b.groupCount - 1) / b.groupCount
	if b.groupCount > 1 {
		layerCount = max(1, min(maxLayerCount, peerLimit/(b.groupSize-1)))
	}
	b.layers = make([][][]kv.NodeID, layerCount)
	isChanged := len(previous.GetLayers()) != layerCount
	for index, layer := range previous.GetLayers()[:min(layerCount, len(previous.GetLayers()))] {
		for _, group := range layer.Groups {
			members := slices.DeleteFunc(
				slices.Clone(group.NodeIds),
				func(id kv.NodeID) bool { return b.getZone(id) < 0 },
			)
			isChanged = isChanged || len(members) != len(group.NodeIds) || !b.isFeasible(members)
			b.layers[index] = append(b.layers[index], members)
		}
		isChanged = isChanged || len(slices.Concat(b.layers[index]...)) != storeCount
	}
	if !isChanged {
		return previous
	}
	b.random = rand.New(rand.NewPCG(uint64(len(b.zones)), uint64(storeCount)))
	layout := &pb.PlacementLayout{}
	for index := range b.layers {
		layer := &pb.PlacementLayer{}
		b.layers[index] = b.rebuildLayer(index)
		for _, group := range b.layers[index] {
			layer.Groups = append(layer.Groups, &pb.PlacementGroup{NodeIds: slices.Sorted(slices.Values(group))})
		}
		layout.Layers = append(layout.Layers, layer)
	}
	return layout
}

type layoutBuilder struct {
	*topology
	groupCount, groupSize int // The expected number of groups in a layer, and their mean size rounded up.
	layers                [][][]kv.NodeID
	random                *rand.Rand
	peers                 [][]kv.NodeID // By node id: the peers in the layers other than the one being rebuilt.
}

func (b *layoutBuilder) isFeasible(group []kv.NodeID) bool {
	return b.countVoterSlots(group, 1) >= b.replicaCount
}

// rebuildLayer reduces each group to one voter set, completes the groups that lack a store, forms new groups, and
// distributes the stores that remain.
func (b *layoutBuilder) rebuildLayer(layerIndex int) [][]kv.NodeID {
	b.collectPeers(layerIndex)
	var groups [][]kv.NodeID
	origins := map[kv.NodeID]kv.NodeID{} // For a surplus store, a store of the group that it was in.
	isAssigned := make([]bool, len(b.zones))
	var surplus, pool []kv.NodeID
	for _, members := range b.layers[layerIndex] {
		var group []kv.NodeID
		for _, nodeID := range members {
			isAssigned[nodeID] = true
			if b.isUseful(group, nodeID) {
				group = append(group, nodeID)
			} else {
				surplus, origins[nodeID] = append(surplus, nodeID), group[0]
			}
		}
		groups = append(groups, group)
	}
	for _, nodeID := range b.nodeIDs {
		if !isAssigned[nodeID] {
			pool = append(pool, nodeID)
		}
	}
	b.random.Shuffle(len(pool), func(i, j int) { pool[i], pool[j] = pool[j], pool[i] })
	pool = append(pool, surplus...)

	// The emptiest groups dissolve first, because the fewest replicas stay in place if they are kept.
	slices.SortStableFunc(groups, func(x, y []kv.NodeID) int { return cmp.Compare(len(y), len(x)) })
	for len(groups) > b.groupCount {
		pool = b.dissolveGroup(groups[len(groups)-1], pool, origins)
		groups = groups[:len(groups)-1]
	}
	var complete [][]kv.NodeID
	for index := 0; index < len(groups) || len(complete) < b.groupCount; index++ {
		var group []kv.NodeID
		if index < len(groups) {
			group = groups[index]
		}
		if filled, rest := b.fillGroup(group, pool, origins); len(filled) == b.replicaCount {
			complete, pool = append(complete, filled), rest
			if len(group) == 0 {
				b.separatePeers(complete)
			}
		} else if index < len(groups) {
			pool = b.dissolveGroup(group, pool, origins)
		} else {
			break
		}
	}
	b.distributeStores(complete, pool, origins)
	return complete
}

func (b *layoutBuilder) collectPeers(excludedLayer int) {
	b.peers = make([][]kv.NodeID, len(b.zones))
	for index, layer := range b.layers {
		for _, group := range layer {
			if index == excludedLayer || len(group) > peerLimit {
				continue
			}
			for _, nodeID := range group {
				b.peers[nodeID] = append(b.peers[nodeID], subtractNodes(group, append(b.peers[nodeID], nodeID))...)
			}
		}
	}
}

// isUseful reports whether nodeID brings group closer to a voter set.
func (b *layoutBuilder) isUseful(group []kv.NodeID, nodeID kv.NodeID) bool {
	return len(group) < b.replicaCount && b.countInZone(group, nodeID) < b.zoneLimit
}

// dissolveGroup adds the stores of group to pool. They stay together if they can, since they still share ranges.
func (b *layoutBuilder) dissolveGroup(group, pool []kv.NodeID, origins map[kv.NodeID]kv.NodeID) []kv.NodeID {
	for _, nodeID := range group {
		origins[nodeID] = group[0]
	}
	return append(pool, group...)
}

// fillGroup extends group from pool and returns both. It prefers the stores that were in group, and then the zones
// with the most stores in pool, which leaves enough zones for the remaining groups.
func (b *layoutBuilder) fillGroup(group, pool []kv.NodeID, origins map[kv.NodeID]kv.NodeID) (filled, rest []kv.NodeID) {
	filled, rest = slices.Clone(group), pool
	for len(filled) < b.replicaCount {
		zoneSizes := make([]int, b.zoneCount)
		for _, nodeID := range rest {
			zoneSizes[b.zones[nodeID]]++
		}
		bestIndex, bestRank := -1, 0
		for index, nodeID := range rest {
			rank := 4 * zoneSizes[b.zones[nodeID]]
			if rank+3 <= bestRank || !b.isUseful(filled, nodeID) {
				continue
			}
			if slices.Contains(filled, origins[nodeID]) {
				rank += 2
			}
			if !b.hasPeer(filled, nodeID) {
				rank++
			}
			if rank > bestRank {
				bestIndex, bestRank = index, rank
			}
		}
		if bestIndex < 0 {
			break
		}
		filled = append(filled, rest[bestIndex])
		rest = slices.Concat(rest[:bestIndex], rest[bestIndex+1:])
	}
	return filled, rest
}

func (b *layoutBuilder) hasPeer(group []kv.NodeID, nodeID kv.NodeID) bool {
	return slices.ContainsFunc(group, func(other kv.NodeID) bool { return slices.Contains(b.peers[nodeID], other) })
}

// separatePeers exchanges stores between the last group, which is new, and others, so that its stores are not peers in
// another layer too. Otherwise stores that are added together would have no other peers.
func (b *layoutBuilder) separatePeers(groups [][]kv.NodeID) {
	group, others := groups[len(groups)-1], groups[:len(groups)-1]
	for index, nodeID := range group {
		if !b.hasPeer(group[:index], nodeID) {
			continue
		}
		for _, otherIndex := range b.random.Perm(len(others)) {
			other := others[otherIndex]
			swapIndex := slices.IndexFunc(other, func(id kv.NodeID) bool { return b.zones[id] == b.zones[nodeID] })
			if swapIndex >= 0 && !b.hasPeer(other, nodeID) && !b.hasPeer(group, other[swapIndex]) {
				group[index], other[swapIndex] = other[swapIndex], nodeID
				break
			}
		}
	}
}

// distributeStores adds each store of pool to the group of its origin if that has room, and otherwise to the smallest
// group whose stores have the fewest peers.
func (b *layoutBuilder) distributeStores(groups [][]kv.NodeID, pool []kv.NodeID, origins map[kv.NodeID]kv.NodeID) {
	groupIndexes := map[kv.NodeID]int{}
	for index, group := range groups {
		for _, nodeID := range group {
			groupIndexes[nodeID] = index
		}
	}
	for _, nodeID := range pool {
		bestIndex, found := groupIndexes[origins[nodeID]]
		if !found || len(groups[bestIndex]) >= b.groupSize {
			bestCost := -1
			for _, index := range b.random.Perm(len(groups)) {
				cost := len(groups[index])<<20 + b.getPeerCount(groups[index])<<1
				if b.hasPeer(groups[index], nodeID) {
					cost++
				}
				if bestCost < 0 || cost < bestCost {
					bestIndex, bestCost = index, cost
				}
			}
		}
		groups[bestIndex], groupIndexes[nodeID] = append(groups[bestIndex], nodeID), bestIndex
	}
}

// getPeerCount returns the highest number of peers that a store of group has in the other layers.
func (b *layoutBuilder) getPeerCount(group []kv.NodeID) (peerCount int) {
	for _, member := range group {
		peerCount = max(peerCount, len(b.peers[member]))
	}
	return peerCount
}
