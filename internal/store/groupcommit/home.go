package groupcommit

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/reservation"
)

const (
	// maxReusedClaimCount is the number of claims that the map of a reused home may have held.
	maxReusedClaimCount = 64
	maxFreeClaimCount   = 512 // In each shard.
)

type homeShard struct {
	mutex sync.Mutex // Guards the shard's homes, with their claims and queued members.
	homes map[string]*home
	// spareClaims is the empty map of a former home. Most homes serve a single batch.
	spareClaims map[string]*claim
	// freeClaims lists unused claims. It is not a sync.Pool, because a removed claim is read until the mutex is released.
	freeClaims []*claim
	// lockRecordTS is the commit timestamp of a recent group that only locked its home key. A read of the key does not
	// show that record, and the next group conflicts with it unless it starts later.
	lockRecordTS atomic.Uint64
	// resolutionCounts has, by batch id, the number of resolutions in progress.
	resolutionCounts map[kv.Timestamp]int
	// failureTime is when a claim last failed, or a group after a wait. A home is removed between two attempts of a batch.
	failureTime time.Time
}

// home is the queue of one home key. It exists while it has a member or a claim.
type home struct {
	*Executor
	shard *homeShard
	key   []byte
	hash  reservation.KeyHash
	// owner is the same for every home of key on this store, so that a retry finds its reservations.
	owner uint64

	recentLatency atomic.Int64 // A decaying maximum of the nanoseconds that the groups' leaders took.
	// recentCommitDuration is a decaying maximum of the nanoseconds that groups took, without the wait for reservations.
	recentCommitDuration atomic.Int64

	members       []*member // In the order of arrival. The members of the running group are included.
	inlineMembers [1]*member
	claims        map[string]*claim
	maxClaimCount int
	leader        *member       // The member whose goroutine runs a group, or nil.
	groupFinished chan struct{} // Created by a resolution that waits for the running group.
	homeClaim     claim         // In claimFetching while the leader waits for the home key. It has only a key and a priority.

	protectedMember *member // The member whose claims no younger member may consume, or nil.
	protectionTimer *time.Timer
}

// viewAsString returns key, which is never modified, as a map key without a copy.
func viewAsString(key []byte) string { return unsafe.String(unsafe.SliceData(key), len(key)) }

// joinHome queues m, and returns the claims that the caller must fetch.
func (e *Executor) joinHome(m *member) (h *home, unread []*claim, err error) {
	key := m.getHomeKey()
	hash := reservation.HashKey(key)
	shard := &e.shards[hash%homeShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if h = shard.homes[string(key)]; h == nil {
		h = shard.addHome(&home{Executor: e, shard: shard, key: key, hash: hash, owner: (uint64(hash) ^ e.ownerSeed) | 1})
	} else if len(h.members) >= maxHomeBatchCount {
		return nil, nil, kv.NewQueueFullError(
			"key=%.64q has too many batches: the limit is %d: retry later", key, maxHomeBatchCount)
	} else if !m.hasSharedHome() {
		e.Ranks.RecordContention(hash)
	}
	m.reservesBlindWrites = h.mustReserveBlindWrites(m)
	m.isBehindOlderMember = m.isBehindOlderMember || batch.IsOverlapHomeKey(key) &&
		slices.ContainsFunc(h.members, func(other *member) bool { return other.priority < m.priority })
	m.isQueued, h.members = len(h.members) > 0, append(h.members, m)
	m.claims, m.isInGroup, m.hasLeft = m.inlineClaims[:0], false, false
	unread = m.inlineUnread[:0]
	for index, planKey := range m.Keys {
		var c *claim
		if index != m.homeKeyIndex {
			c = h.attachClaim(planKey.Key, m.needsReservation(index))
			if c.state == claimUnread && c.readerCount > 0 {
				c.state, c.priority, unread = claimFetching, m.priority, append(unread, c)
				c.isInBulkRequest = m.usesBulkRequests()
			} else if c.isRequested() && (m.priority < c.priority || c.memberCount == 1) {
				c.isInBulkRequest = c.isInBulkRequest && m.usesBulkRequests()
				h.setPriority(c, m.priority)
			}
			if c.memberCount > 1 && m.request.HomeRank > 0 && index == m.KeyIndexes[m.request.HomeIndex] {
				e.Ranks.RecordContention(reservation.HashKey(c.key)) // A hot key stays hot while it shares a home.
			}
		}
		m.claims = append(m.claims, c)
	}
	h.maxClaimCount = max(h.maxClaimCount, len(h.claims))
	switch {
	case !h.mayJoinGroup(m):
	case h.leader == nil:
		h.appointLeader(m)
	case h.homeClaim.isRequested():
		h.setPriority(&h.homeClaim, min(h.homeClaim.priority, m.priority))
	}
	return h, unread, nil
}

func (s *homeShard) addHome(h *home) *home {
	if s.homes == nil {
		s.homes = make(map[string]*home)
	}
	if h.claims, s.spareClaims = s.spareClaims, nil; h.claims == nil {
		h.claims = make(map[string]*claim)
	}
	h.members = h.inlineMembers[:0]
	s.homes[viewAsString(h.key)] = h
	return h
}

func (h *home) appointLeader(m *member) {
	h.leader, h.homeClaim = m, claim{key: h.key, state: claimFetching, priority: h.getGroupPriority(m.priority)}
	m.signals <- signalLead
}

// getGroupPriority returns the minimum of priority and the priorities of the members that may join a group.
func (h *home) getGroupPriority(priority kv.Timestamp) kv.Timestamp {
	for _, m := range h.members {
		if m.priority < priority && h.mayJoinGroup(m) {
			priority = m.priority
		}
	}
	return priority
}

// departure collects the work that follows a change of a home, for after its mutex is released.
type departure struct {
	members        []*member
	releasedKeys   [][]byte
	outdatedClaims []*claim // Their oldest member has left.
}

// detachMember makes m, whose result is set, leave. The caller calls advanceAndUnlock.
func (h *home) detachMember(m *member, homeRank uint32, d *departure) {
	m.setRanks(homeRank)
	if h.protectedMember == m {
		h.endProtection()
	}
	for index, c := range m.claims {
		if c != nil {
			m.isBehindOlderBatch = m.isBehindOlderBatch || c.competingPriority != 0 && c.competingPriority < m.priority
			c.memberCount--
			if m.needsReservation(index) {
				c.readerCount--
			}
			if h.dropUnusedClaim(c, d); c.isRequested() && c.priority == m.priority {
				d.outdatedClaims = append(d.outdatedClaims, c)
			}
		}
	}
	m.hasLeft, d.members = true, append(d.members, m)
}

// advanceAndUnlock removes the members of d, starts the next group if one is ready, and removes h if it is empty.
func (h *home) advanceAndUnlock(d *departure) {
	if len(d.members) > 0 {
		h.members = slices.DeleteFunc(h.members, func(m *member) bool { return m.hasLeft })
	}
	for _, c := range d.outdatedClaims {
		if c.isRequested() && c.memberCount > 0 {
			h.setPriority(c, h.getOldestPriority(c))
		}
	}
	if h.leader == nil {
		if index := slices.IndexFunc(h.members, h.mayJoinGroup); index >= 0 {
			h.appointLeader(h.members[index])
		} else if len(h.members) == 0 && len(h.claims) == 0 {
			delete(h.shard.homes, string(h.key))
			if h.maxClaimCount <= maxReusedClaimCount {
				h.shard.spareClaims = h.claims
			}
		}
	}
	h.shard.mutex.Unlock()
	h.releaseKeys(d.releasedKeys)
	for _, m := range d.members {
		m.signals <- signalDone
	}
}
