package groupcommit

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/reservation"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// minReservationTTL plus a few lock times covers the wait for the running group and the prewrite of the next.
	minReservationTTL = 32 * time.Millisecond
	// maxReservationTTL bounds the delay that the reservations of a stalled group or a failed store cause. It
	// exceeds retryTimeout, so that a slow home keeps its reservations for as long as their members live.
	maxReservationTTL = 1250 * time.Millisecond
	// maxLatencyFactor bounds, in lock times, the latency that the TTL follows. Homes that wait for each other do so for a
	// part of the TTL, which would otherwise raise their latency and so the TTL.
	maxLatencyFactor = 12
	// maxBusyKeyCount bounds the keys for which an oversized member waits.
	maxBusyKeyCount = 8
)

var (
	errRedirected = errors.New("a contended key outranks the home key")
	errKeyBusy    = kv.NewError(pb.Code_CODE_KEY_LOCKED, "older writers hold a key of the batch")
)

type claimState uint8

const (
	claimUnread   claimState = iota // No member needs the reservation.
	claimFetching                   // A request for the reservation and the value is in flight.
	claimReady
	claimInGroup // The running group consumes the reservation. Other members need a new one afterwards.
	claimRemoved // The claim has left its home.
)

// claim is a key, other than the home key, that members of a home use. They share one reservation and one read.
type claim struct {
	key         []byte
	state       claimState
	read        *pb.ReservedKey // Valid in claimReady.
	rank        uint32
	hasRank     bool
	memberCount int
	readerCount int // The members that wait for claimReady.
	cellIndex   int // In the running group, or 0.

	priority                kv.Timestamp // That of the oldest member, while isRequested.
	competingPriority       kv.Timestamp // See pb.ReservedKey.
	competingOverlapHomeKey []byte       // See pb.ReservedKey.
	hasManyCompetitors      bool         // See pb.ReservedKey.
	mustYield               bool         // An older batch waits for the reservation that the request in flight returns.
	mustYieldIfBlocked      bool         // An older transaction waits for it.
	isInBulkRequest         bool         // A member with usesBulkRequests has sent the latest request.
	wasBusy                 bool         // The previous request skipped the key.
	wasGranted              bool         // A request was granted, and none has failed since.
	isProtected             bool         // home.protectedMember needs the claim.
}

// isRequested reports whether c holds or waits for its reservation outside a group.
func (c *claim) isRequested() bool { return c.state == claimFetching || c.state == claimReady }

func (h *home) attachClaim(key []byte, needsReservation bool) *claim {
	c := h.claims[string(key)]
	if c == nil {
		if free := h.shard.freeClaims; len(free) > 0 {
			c, h.shard.freeClaims = free[len(free)-1], free[:len(free)-1]
		} else {
			c = new(claim)
		}
		*c = claim{key: key}
		h.claims[viewAsString(key)] = c
	}
	c.memberCount++
	if needsReservation {
		c.readerCount++
	}
	return c
}

// dropUnusedClaim releases the reservation of c if no member needs it, and removes c if no member uses it.
func (h *home) dropUnusedClaim(c *claim, d *departure) {
	if c.state == claimReady && c.readerCount == 0 {
		c.state, d.releasedKeys = claimUnread, append(d.releasedKeys, c.key)
	}
	if c.state == claimUnread && c.memberCount == 0 {
		delete(h.claims, string(c.key))
		if *c = (claim{state: claimRemoved}); len(h.shard.freeClaims) < maxFreeClaimCount {
			h.shard.freeClaims = append(h.shard.freeClaims, c)
		}
	}
}

// reserveExchange holds a request, its response and the arrays of their repeated fields in one allocation.
type reserveExchange struct {
	request  pb.ReserveKeysRequest
	response pb.ReserveKeysResponse
	keys     [inlineKeyCount][]byte
	reads    [inlineKeyCount]*pb.ReservedKey
}

// getReservationTTL follows the latency of the home's batches, which grows with the queue. A reservation that is lost
// while its member waits can abort a whole group, which makes the next group larger.
func (h *home) getReservationTTL() time.Duration {
	lockTime := h.Host.GetExpectedLockTime()
	latency := min(time.Duration(h.recentLatency.Load()), maxLatencyFactor*lockTime)
	// lockTime covers only this store's ranges, but a group waits for its slowest range.
	latency = max(latency, time.Duration(h.recentCommitDuration.Load()))
	return min(minReservationTTL+4*(lockTime+latency), maxReservationTTL)
}

// newExchange returns an exchange without keys, which the caller passes to releaseExchange.
func (h *home) newExchange(priority kv.Timestamp, mayRedirect bool) *reserveExchange {
	exchange := h.spares.exchanges.Get()
	exchange.request = pb.ReserveKeysRequest{
		Owner: h.owner, Priority: priority, HomeKey: h.key, HomeRank: h.Ranks.GetRank(h.hash), MayRedirect: mayRedirect,
		TtlMs: uint32(h.getReservationTTL().Milliseconds()),
	}
	exchange.request.Keys, exchange.response.Keys = exchange.keys[:0], exchange.reads[:0]
	return exchange
}

// fetchClaims reserves and reads claims, which are in claimFetching: local keys by a direct call, and the others in one
// parallel round of requests. Only a request for a single claim or a bulk request waits, since a home cannot yield the
// keys of a request in flight. It reorders claims.
func (h *home) fetchClaims(claims []*claim, terms fetchTerms) {
	localCount, skipsBusyKeys := 0, len(claims) > 1 && !terms.isBulk
	for index, c := range claims {
		if h.Host.IsLeader(c.key) {
			claims[index], claims[localCount] = claims[localCount], c
			localCount++
		}
	}
	prepareExchange := func(claims []*claim) *reserveExchange {
		slices.SortFunc(claims, func(a, b *claim) int { return bytes.Compare(a.key, b.key) })
		exchange := h.newExchange(terms.priority, terms.mayRedirect)
		exchange.request.SkipsBusyKeys = skipsBusyKeys
		for _, c := range claims {
			exchange.request.Keys = append(exchange.request.Keys, c.key)
		}
		return exchange
	}
	ctx := h.Host.GetCallContext()
	if local := claims[:localCount]; len(local) > 0 {
		exchange := prepareExchange(local)
		h.completeClaims(local, terms.oversizedMember, &exchange.response, h.Host.ReserveKeys(ctx, &exchange.request, &exchange.response))
		h.spares.releaseExchange(exchange)
	}
	if remote := claims[localCount:]; len(remote) > 0 {
		exchange := prepareExchange(remote)
		defer h.spares.releaseExchange(exchange)
		reservation.SendRequest(ctx, h.Router, &exchange.request,
			func(start, end int, response *pb.ReserveKeysResponse, err error) {
				h.completeClaims(remote[start:end], terms.oversizedMember, response, err)
			})
	}
}

// checkReservation returns nil if the request for keyCount keys was granted.
func checkReservation(response *pb.ReserveKeysResponse, keyCount int, err error) error {
	switch {
	case kv.HasCode(err, pb.Code_CODE_OUTCOME_UNKNOWN):
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "reserve keys: %v", err)
	case err != nil:
		return err
	case len(response.Keys) != keyCount:
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "a store answered %d reserved keys: expected %d",
			len(response.Keys), keyCount)
	case response.Status == pb.ReserveStatus_RESERVE_STATUS_REDIRECTED:
		return errRedirected
	case response.Status != pb.ReserveStatus_RESERVE_STATUS_GRANTED:
		return errKeyBusy
	}
	return nil
}

// completeClaims records the result of a request for claims. A failure ends the attempts of the members that need them.
// oversizedMember is that of fetchTerms.
func (h *home) completeClaims(claims []*claim, oversizedMember *member, response *pb.ReserveKeysResponse, err error) {
	hasRanks := err == nil && len(response.Keys) == len(claims)
	err = checkReservation(response, len(claims), err)
	var d departure
	hasOlderMember := false // Than those for which the leader waits for the home key.
	h.shard.mutex.Lock()
	if oversizedMember != nil && err == nil {
		h.limitBusyKeys(oversizedMember, response.Keys, &d)
	}
	for index, c := range claims {
		if hasRanks {
			if c.read = response.Keys[index]; !c.wasBusy {
				c.competingPriority, c.hasManyCompetitors = c.read.CompetingPriority, c.read.HasManyCompetitors
			}
			c.competingOverlapHomeKey = c.read.CompetingOverlapHomeKey
			if c.rank, c.hasRank = c.read.Rank, true; c.rank > 0 {
				h.Ranks.RecordPartner(h.hash, reservation.HashKey(c.key))
			}
		}
		if err == nil {
			h.acceptRead(c)
			hasOlderMember = hasOlderMember || c.priority < h.homeClaim.priority
		} else {
			c.state, c.wasGranted, c.wasBusy, c.mustYield, c.mustYieldIfBlocked = claimUnread, false, false, false, false
		}
		h.dropUnusedClaim(c, &d)
	}
	if err != nil {
		if !errors.Is(err, errRedirected) {
			h.shard.failureTime = time.Now()
		}
		h.failReaders(err, &d)
	} else if hasOlderMember && h.homeClaim.isRequested() {
		h.setPriority(&h.homeClaim, h.getGroupPriority(h.homeClaim.priority))
	}
	h.advanceAndUnlock(&d)
}

// limitBusyKeys detaches m, for which a request has returned reads, once over maxBusyKeyCount of its keys are busy.
func (h *home) limitBusyKeys(m *member, reads []*pb.ReservedKey, d *departure) {
	for _, read := range reads {
		if read.IsBusy {
			m.busyKeyCount++
		}
	}
	if m.busyKeyCount > maxBusyKeyCount && !m.hasLeft && !m.isInGroup && h.leader != m {
		m.setFailure(m.newContentionError(errKeyBusy))
		h.detachMember(m, h.Ranks.GetRank(h.hash), d)
		m.response.IsOverlapping = true
	}
}

// acceptRead makes c ready, or requests it again if its key was busy or has to be yielded.
func (h *home) acceptRead(c *claim) {
	if c.wasBusy { // The previous holder may have committed a lock record, which CommitTs omits.
		c.read.CommitTs = c.read.ReadTs
	}
	needsRequest := c.readerCount > 0 && (c.read.IsBusy || c.mustYield)
	c.state, c.mustYield, c.wasBusy, c.wasGranted = claimReady, false, c.read.IsBusy, c.wasGranted || !c.read.IsBusy
	if needsRequest || c.mustYieldIfBlocked && h.isClaimBlocked(c) {
		h.refetchClaim(c)
	}
	c.mustYieldIfBlocked = false
}

// failReaders detaches the members that need a claim whose request has failed with err.
func (h *home) failReaders(err error, d *departure) {
	homeRank := h.Ranks.GetRank(h.hash)
	for _, m := range h.members {
		if m.isInGroup || !m.hasFailedClaim() {
			continue
		}
		switch {
		case !errors.Is(err, errRedirected):
			m.setFailure(err)
		case m.request.MayRedirect:
			m.response.IsRedirected = true
		default:
			m.retryCause = err
		}
		h.detachMember(m, homeRank, d)
	}
}

func (m *member) hasFailedClaim() bool {
	for index, c := range m.claims {
		if c != nil && c.state == claimUnread && m.needsReservation(index) {
			return true
		}
	}
	return false
}

// refetchClaim renews c, which a group has consumed, for the members that remain. Each claim has a request of its own,
// so that a busy key delays only the members that use it. Members that joined c without a request of their own have had
// no chance of a redirect. At the wrong home they would hold one hot key while they wait for another.
func (h *home) refetchClaim(c *claim) {
	terms := h.beginRefetch(c, false)
	h.goroutines.Go(func() { h.fetchClaims([]*claim{c}, terms) })
}

// fetchTerms are the parameters that the claims of one request share.
type fetchTerms struct {
	priority    kv.Timestamp
	mayRedirect bool
	isBulk      bool
	// oversizedMember is the member whose goroutine sends the request, if that member isOversized.
	oversizedMember *member
}

// beginRefetch puts c in claimFetching, and returns the terms of its request.
func (h *home) beginRefetch(c *claim, isInBulkRequest bool) fetchTerms {
	c.state, c.priority, c.isInBulkRequest = claimFetching, h.getOldestPriority(c), isInBulkRequest
	return fetchTerms{priority: c.priority, isBulk: isInBulkRequest, mayRedirect: !slices.ContainsFunc(h.members, func(m *member) bool {
		return !m.hasLeft && !m.request.MayRedirect && slices.Contains(m.claims, c)
	})}
}

// hasOnlyBulkMembers reports whether every remaining member that uses c has usesBulkRequests.
func (h *home) hasOnlyBulkMembers(c *claim) bool {
	return !slices.ContainsFunc(h.members, func(m *member) bool {
		return !m.hasLeft && !m.usesBulkRequests() && slices.Contains(m.claims, c)
	})
}

// refetchInBulk is refetchClaim for claims with hasOnlyBulkMembers. Only those of one oldest member share a request, which
// thus stays within the limits of one batch. A priority would not do: several members can have the same.
func (h *home) refetchInBulk(claims []*claim) {
	type requestKey struct {
		oldest *member
		fetchTerms
	}
	claimsByRequest := map[requestKey][]*claim{}
	for _, c := range claims {
		key := requestKey{fetchTerms: h.beginRefetch(c, true)}
		if index := slices.IndexFunc(h.members, func(m *member) bool {
			return !m.hasLeft && m.priority == key.priority && slices.Contains(m.claims, c)
		}); index >= 0 {
			key.oldest = h.members[index]
		}
		claimsByRequest[key] = append(claimsByRequest[key], c)
	}
	for key, shared := range claimsByRequest {
		h.goroutines.Go(func() { h.fetchClaims(shared, key.fetchTerms) })
	}
}

// renewal is a local claim that a group has consumed and that further members need.
type renewal struct {
	claim    *claim
	priority kv.Timestamp
}

// renewClaim reserves the key of r at once if it is free, so that its members join the very next group. Otherwise it
// calls refetchClaim. The caller does not hold the mutex.
func (h *home) renewClaim(r renewal) {
	exchange := h.newExchange(r.priority, false)
	defer h.spares.releaseExchange(exchange)
	exchange.request.Keys = append(exchange.request.Keys, r.claim.key)
	err := h.Host.ReserveKeys(h.noWaitContext, &exchange.request, &exchange.response)
	if checkReservation(&exchange.response, 1, err) == nil {
		h.completeClaims([]*claim{r.claim}, nil, &exchange.response, nil)
		return
	}
	h.shard.mutex.Lock()
	defer h.shard.mutex.Unlock()
	h.refetchClaim(r.claim)
}

// getOldestPriority returns the priority of the oldest member that uses c.
func (h *home) getOldestPriority(c *claim) kv.Timestamp {
	priority := ^kv.Timestamp(0)
	for _, m := range h.members {
		if !m.hasLeft && m.priority < priority && slices.Contains(m.claims, c) {
			priority = m.priority
		}
	}
	return priority
}

// releaseKeys releases reservations that no prewrite has consumed. It reorders keys.
func (h *home) releaseKeys(keys [][]byte) {
	if len(keys) == 0 {
		return
	}
	// A release needs no leadership, so it is applied here to every key.
	_ = h.Host.ReleaseKeys(h.Host.GetCallContext(), &pb.ReleaseKeysRequest{Keys: keys, Owner: h.owner}, nil)
	keys = slices.DeleteFunc(keys, h.Host.IsLeader)
	slices.SortFunc(keys, bytes.Compare)
	reservation.SendRelease(h.Router, keys, h.owner)
}
