package groupcommit

import (
	"context"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/reservation"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// This file implements invariant 5, by wound-wait on the claims. If one of its messages is lost, the timers of package
// reservation end the wait instead.

// maxBypassCount is the number of groups that may consume claims of a waiting member before they are kept for it.
const maxBypassCount = 3

// maxQueuedKeyCount bounds the keys for which one batch waits in separate requests. Each such key costs several messages
// for each competing batch, so a larger batch waits in one request for each range, and sends no priority updates.
const maxQueuedKeyCount = batch.MaxQueuedKeyCount

// RequestYield calls YieldClaim on the leader of request.HomeKey, in the background.
func (e *Executor) RequestYield(request *pb.YieldClaimRequest) {
	e.goroutines.Go(func() {
		ctx := e.Host.GetCallContext()
		if !e.Host.IsLeader(request.HomeKey) || e.YieldClaim(ctx, request, nil) != nil {
			_ = e.Router.Send(ctx, &routing.Call{
				Method: transport.MethodYieldClaim, Request: request, Response: new(pb.Empty), Key: request.HomeKey,
			})
		}
	})
}

// YieldClaim makes a home request a key again, and so queue behind its older waiters, unless the running group uses it.
// Only a blocked claim yields to a transaction, so that groups and transactions still alternate.
func (e *Executor) YieldClaim(ctx context.Context, request *pb.YieldClaimRequest, _ *pb.Empty) error {
	shard := &e.shards[reservation.HashKey(request.HomeKey)%homeShardCount]
	shard.mutex.Lock()
	if h := shard.homes[string(request.HomeKey)]; h != nil {
		switch c := h.claims[string(request.Key)]; {
		case c == nil:
		case c.state == claimReady && (!request.IsInteractive || h.isClaimBlocked(c)):
			h.refetchClaim(c)
		case c.state == claimFetching && request.IsInteractive:
			c.mustYieldIfBlocked = true
		case c.state == claimFetching:
			c.mustYield = true
		}
	}
	shard.mutex.Unlock()
	return e.Host.CheckLeader(ctx, request.HomeKey)
}

// isClaimBlocked reports whether c, which is in claimReady, is held only for members that wait for other claims.
func (h *home) isClaimBlocked(c *claim) bool {
	return c.readerCount > 0 &&
		!slices.ContainsFunc(h.members, func(m *member) bool { return m.isReady() && slices.Contains(m.claims, c) })
}

// setPriority changes the priority of c, which is in claimFetching or claimReady, here and in the queue of its key.
func (h *home) setPriority(c *claim, priority kv.Timestamp) {
	if c.priority == priority || c.isInBulkRequest {
		return
	}
	c.priority = priority
	key := c.key
	h.goroutines.Go(func() { h.sendPriority(key) })
}

// sendPriority returns once the queue of key has the current priority of its claim. An update can overtake the request
// for the reservation, or another update.
func (h *home) sendPriority(key []byte) {
	ctx, backoff := h.Host.GetCallContext(), routing.NewBackoff()
	var appliedPriority kv.Timestamp
	for ctx.Err() == nil {
		priority, isRequested := h.getRequestedPriority(key)
		if !isRequested || priority == appliedPriority {
			return
		}
		request, response := &pb.UpdatePriorityRequest{Key: key, Owner: h.owner, Priority: priority}, new(pb.UpdatePriorityResponse)
		call := routing.Call{Method: transport.MethodUpdatePriority, Request: request, Response: response, Key: key}
		isApplied := h.Host.IsLeader(key) && h.Host.UpdatePriority(ctx, request, response) == nil
		if !isApplied && h.Router.Send(ctx, &call) != nil {
			return
		}
		if response.IsFound {
			appliedPriority = priority
		} else {
			_ = backoff.Wait(ctx) // The loop condition reports the end of ctx.
		}
	}
}

func (h *home) getRequestedPriority(key []byte) (priority kv.Timestamp, isRequested bool) {
	h.shard.mutex.Lock()
	defer h.shard.mutex.Unlock()
	if h.shard.homes[string(h.key)] != h { // Another home may reuse h.claims.
		return 0, false
	}
	c := h.claims[string(key)]
	if string(key) == string(h.key) {
		c = &h.homeClaim
	}
	if c == nil {
		return 0, false
	}
	return c.priority, c.isRequested()
}

// mayJoinGroup reports whether m is ready, and consumes no claim that is kept for an older member. Once that member is ready too, they
// share its group. It would otherwise use the turn of a busy key alone, as would each of the others after it.
func (h *home) mayJoinGroup(m *member) bool {
	if protected := h.protectedMember; protected != nil && protected.priority < m.priority &&
		slices.ContainsFunc(m.claims, func(c *claim) bool { return c != nil && c.isProtected }) && !protected.isReady() {
		return false
	}
	return m.isReady()
}

// protectBypassedMember keeps the claims of the oldest member that has lost some to maxBypassCount groups, including the
// one just collected. Its claims would otherwise never be ready at the same time.
func (h *home) protectBypassedMember() {
	oldest := h.protectedMember
	for _, m := range h.members {
		if m.isInGroup || !m.isBypassed() {
			continue
		}
		if m.bypassCount++; m.bypassCount >= maxBypassCount && (oldest == nil || m.priority < oldest.priority) {
			oldest = m
		}
	}
	if oldest == h.protectedMember {
		return
	}
	h.endProtection()
	h.protectedMember = oldest
	oldest.markClaims(true)
	h.protectionTimer = time.AfterFunc(h.getReservationTTL(), func() { h.expireProtection(oldest) })
}

// expireProtection bounds the delay that m causes if one of its ranges has become unreachable.
func (h *home) expireProtection(m *member) {
	h.shard.mutex.Lock()
	if h.protectedMember != m {
		h.shard.mutex.Unlock()
		return
	}
	h.endProtection()
	for _, c := range h.claims {
		c.wasGranted = c.wasGranted && c.state != claimFetching
	}
	h.advanceAndUnlock(new(departure))
}

func (h *home) endProtection() {
	if h.protectedMember != nil {
		h.protectionTimer.Stop()
		h.protectedMember.markClaims(false)
		h.protectedMember = nil
	}
}

func (m *member) markClaims(isProtected bool) {
	for index, c := range m.claims {
		if c != nil && m.needsReservation(index) {
			c.isProtected = isProtected
		}
	}
}

// isBypassed reports whether the running group consumes a claim of m, and each claim that m needs has been granted before.
func (m *member) isBypassed() (isBypassed bool) {
	for index, c := range m.claims {
		if c == nil || !m.needsReservation(index) {
			continue
		}
		if !c.wasGranted {
			return false
		}
		isBypassed = isBypassed || c.state == claimInGroup
	}
	return isBypassed
}
