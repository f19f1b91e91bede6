package routing

import (
	"bytes"
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

type cacheEntry struct {
	startKey kv.PrefixedKey
	route    *Route
}

// routeCache holds disjoint routes in a copy-on-write B-tree. Readers load an immutable copy and take no lock.
type routeCache struct {
	pool      *transport.Pool
	published atomic.Pointer[btree.BTreeG[cacheEntry]]

	mutex sync.Mutex
	tree  *btree.BTreeG[cacheEntry]
	nodes map[kv.NodeID]*node

	voterSetQuorumTimes map[string]*quorumTime
}

func newRouteCache(pool *transport.Pool) *routeCache {
	isLess := func(a, b cacheEntry) bool { return a.startKey.IsBefore(&b.startKey) }
	c := &routeCache{
		pool:  pool,
		tree:  btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true}),
		nodes: map[kv.NodeID]*node{},

		voterSetQuorumTimes: map[string]*quorumTime{},
	}
	c.published.Store(c.tree.Copy())
	return c
}

// findRoute returns the route that holds key or, if isReverse, the keys just below key. It returns nil on a miss.
func (c *routeCache) findRoute(key []byte, isReverse bool) *Route {
	tree := c.published.Load()
	var route *Route
	if isReverse && len(key) == 0 {
		last, _ := tree.Max()
		route = last.route
	} else {
		tree.Descend(cacheEntry{startKey: kv.NewPrefixedKey(key)}, func(entry cacheEntry) bool {
			route = entry.route
			return isReverse && bytes.Equal(entry.startKey.Key, key)
		})
	}
	switch {
	case route == nil, isReverse && !kv.ContainsEndKey(route.Range, key),
		!isReverse && !kv.IsBeforeEnd(key, route.Range.EndKey):
		return nil
	}
	return route
}

// updateRoutes merges reports into the cache.
func (c *routeCache) updateRoutes(reports []*pb.RangeRoute, isFromDirectory bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isChanged := false
	for _, report := range reports {
		if len(report.GetRange().GetMembership().GetVoters()) == 0 ||
			!kv.IsBeforeEnd(report.Range.StartKey, report.Range.EndKey) {
			continue
		}
		c.updateAddressesLocked(report.Nodes, isFromDirectory)
		route, isNew := c.insertDescriptor(report.Range)
		isChanged = isChanged || isNew
		if route == nil {
			continue
		}
		var leader *node
		if report.LeaderNodeId != 0 {
			leader = c.getNode(report.LeaderNodeId)
		}
		route.setLeader(leader, report.Term, isFromDirectory)
	}
	if isChanged {
		c.published.Store(c.tree.Copy())
	}
}

// compareDescriptors orders two overlapping descriptors by age.
func compareDescriptors(a, b *pb.RangeDescriptor) int {
	return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Membership.Version, b.Membership.Version))
}

// insertDescriptor replaces the routes that overlap descriptor, unless one of them is as new. It returns the cached
// route of descriptor's range, or nil if there is none.
func (c *routeCache) insertDescriptor(descriptor *pb.RangeDescriptor) (route *Route, isNew bool) {
	overlaps := c.listOverlaps(descriptor)
	for _, cached := range overlaps {
		if compareDescriptors(cached.Range, descriptor) < 0 {
			continue
		}
		if cached.Range.RangeId == descriptor.RangeId {
			return cached, false
		}
		return nil, false
	}

	// The copy releases the buffer of the message that carried descriptor.
	route = &Route{Range: cloneDescriptor(descriptor), voterSetQuorumTime: c.getVoterSetQuorumTime(descriptor.Membership)}
	for _, replicaID := range kv.ListReplicas(descriptor.Membership) {
		route.replicas = append(route.replicas, c.getNode(kv.GetNodeID(replicaID)))
	}
	route.target.Store(route.replicas[0])
	startKey, endKey := route.Range.StartKey, route.Range.EndKey
	for _, cached := range overlaps {
		c.tree.Delete(cacheEntry{startKey: kv.NewPrefixedKey(cached.Range.StartKey)})
		if cached.Range.RangeId == descriptor.RangeId {
			route.inheritLeader(cached)
		}
		if bytes.Compare(cached.Range.StartKey, startKey) < 0 {
			c.insertRoute(cached.narrowBounds(cached.Range.StartKey, startKey))
		}
		if len(endKey) > 0 && kv.IsBeforeEnd(endKey, cached.Range.EndKey) {
			c.insertRoute(cached.narrowBounds(endKey, cached.Range.EndKey))
		}
	}
	c.insertRoute(route)
	return route, true
}

func cloneDescriptor(descriptor *pb.RangeDescriptor) *pb.RangeDescriptor {
	return &pb.RangeDescriptor{
		RangeId: descriptor.RangeId, Version: descriptor.Version, Membership: descriptor.Membership,
		StartKey: bytes.Clone(descriptor.StartKey), EndKey: bytes.Clone(descriptor.EndKey),
	}
}

func (c *routeCache) insertRoute(route *Route) {
	c.tree.Set(cacheEntry{startKey: kv.NewPrefixedKey(route.Range.StartKey), route: route})
}

func (c *routeCache) listOverlaps(descriptor *pb.RangeDescriptor) []*Route {
	pivot := cacheEntry{startKey: kv.NewPrefixedKey(descriptor.StartKey)}
	c.tree.Descend(pivot, func(previous cacheEntry) bool {
		pivot = previous
		return false
	})
	var overlaps []*Route
	c.tree.Ascend(pivot, func(entry cacheEntry) bool {
		if kv.HasOverlap(entry.route.Range, descriptor) {
			overlaps = append(overlaps, entry.route)
		}
		return kv.IsBeforeEnd(entry.startKey.Key, descriptor.EndKey)
	})
	return overlaps
}

func (c *routeCache) getNode(nodeID kv.NodeID) *node {
	if c.nodes[nodeID] == nil {
		c.nodes[nodeID] = &node{id: nodeID}
	}
	return c.nodes[nodeID]
}

// updateAddresses records addresses that the directory reported.
func (c *routeCache) updateAddresses(addresses []*pb.NodeAddress) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateAddressesLocked(addresses, true)
}

// updateAddressesLocked lets only the directory change a known address, because a store's copy may be stale.
func (c *routeCache) updateAddressesLocked(addresses []*pb.NodeAddress, isFromDirectory bool) {
	for _, report := range addresses {
		store := c.getNode(report.NodeId)
		known := store.endpoint.Load()
		if report.Address != "" && (known == nil || isFromDirectory && known.address != report.Address) {
			store.endpoint.Store(&endpoint{report.Address, c.pool.GetPeer(report.Address, transport.LaneRequest)})
		}
	}
}
