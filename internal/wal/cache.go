package wal

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"
)

// entryOverhead approximates the memory of a raftpb.Entry without its data.
const entryOverhead = 128

// entryCache accounts for GroupLog.cachedEntries. Every method requires Log.mutex.
type entryCache struct {
	size   int64
	groups []*GroupLog // A superset of the groups with cached entries.
}

func sumEntrySizes(entries []*raftpb.Entry) (size int64) {
	for _, entry := range entries {
		size += entryOverhead + int64(len(entry.Data))
	}
	return size
}

func (c *entryCache) addEntries(g *GroupLog, entries []*raftpb.Entry) {
	g.cachedEntries = append(g.cachedEntries, entries...)
	c.size += sumEntrySizes(entries)
	if !g.isInCacheList {
		g.isInCacheList = true
		c.groups = append(c.groups, g)
	}
}

// dropOldest drops the first count entries of g. A negative count drops none.
func (c *entryCache) dropOldest(g *GroupLog, count int) {
	if count > 0 {
		c.dropEntries(g, g.cachedEntries[:count], g.cachedEntries[count:])
	}
}

// dropNewest drops up to count entries from the end of g.
func (c *entryCache) dropNewest(g *GroupLog, count int) {
	if count > 0 {
		keptCount := max(0, len(g.cachedEntries)-count)
		c.dropEntries(g, g.cachedEntries[keptCount:], g.cachedEntries[:keptCount])
	}
}

func (c *entryCache) dropEntries(g *GroupLog, dropped, kept []*raftpb.Entry) {
	c.size -= sumEntrySizes(dropped)
	clear(dropped)
	if len(kept) == 0 {
		kept = nil
	}
	g.cachedEntries = kept
}

// enforceLimit evicts synced entries if the cache exceeds limit. Each pass over the groups drops the older half of
// every group's entries, and eviction continues to three quarters of limit, so that passes are rare.
func (c *entryCache) enforceLimit(limit int64) {
	if c.size <= limit {
		return
	}
	for previousSize := c.size + 1; c.size > limit-limit/4 && c.size < previousSize; {
		previousSize = c.size
		c.groups = slices.DeleteFunc(c.groups, func(g *GroupLog) bool {
			c.dropOldest(g, (g.countSyncedCachedEntries()+1)/2)
			g.isInCacheList = len(g.cachedEntries) > 0
			return !g.isInCacheList
		})
	}
}

// countSyncedCachedEntries returns the length of the prefix of g.cachedEntries that is readable from the segments.
func (g *GroupLog) countSyncedCachedEntries() int {
	locations := g.locations[len(g.locations)-len(g.cachedEntries):]
	return sort.Search(len(locations), func(i int) bool { return !locations[i].isBefore(g.log.syncedEnd) })
}

func (g *GroupLog) getFirstCachedIndex() uint64 {
	return g.getLastIndex() + 1 - uint64(len(g.cachedEntries))
}

// ReleaseCache hints that the entries up to and including index are unlikely to be read again.
func (g *GroupLog) ReleaseCache(index uint64) {
	g.log.mutex.Lock()
	defer g.log.mutex.Unlock()
	if first := g.getFirstCachedIndex(); index >= first {
		count := min(index, g.getLastIndex()) + 1 - first
		g.log.cache.dropOldest(g, min(int(count), g.countSyncedCachedEntries()))
	}
}
