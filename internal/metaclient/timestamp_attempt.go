package metaclient

import (
	"math/bits"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// An attestation is overdue one round trip after the leader's reply, and at least minAttestationDelay after it.
	minAttestationDelay = time.Millisecond
	// A relay is overdue after relayTimeout plus four round trips.
	relayTimeout = 20 * time.Millisecond
)

// timestampAttempt is the first attempt for a batch. The batcher's mutex guards it.
//
// It sends one request, to a relay or to the leader, and possibly asks followers to attest the leader's term. If the
// relay or a needed follower fails or is overdue, it falls back: it asks the remaining followers, and also sends a
// request that the leader confirms. The first confirmed result completes the batch.
//
// An attestation may precede the allocation. It shows that no later term had issued a timestamp when the batch left the
// queue, so every timestamp that any caller had received by then is of this term or an earlier one, and lower.
type timestampAttempt struct {
	sendTime time.Time
	leader   *member
	relay    *member   // Nil if the request goes to the leader.
	voters   *voterSet // Nil if no follower is asked.

	asked, attested, refused uint64        // Voter masks. The leader's reply is its attestation.
	unconfirmedTS            kv.Timestamp  // 0 until the leader has answered with is_unconfirmed.
	attestationTime          time.Duration // The round trip of the attestations that complete a quorum with the leader, or 0.
	needsAttestations        bool
	hasFallenBack            bool
	isRetrying               bool
	timer                    *time.Timer // Calls handleOverdueAttempt.
}

func (c *Client) startAttemptAndUnlock(batch *timestampBatch, now time.Time) {
	b, attempt := &c.batcher, &batch.attempt
	attempt.sendTime, attempt.leader = now, c.leader.Load()
	b.planner.planAttempt(c.pool, batch)
	b.wasLastSendCostly = attempt.needsAttestations || attempt.relay != nil
	request, target, method := b.planner.newRequest(batch.count), attempt.leader, transport.MethodGetTimestamps
	request.IsConfirmedByCaller = attempt.needsAttestations
	if attempt.relay != nil {
		target, method = attempt.relay, transport.MethodRelayTimestamps
		c.armOverdueTimer(batch, relayTimeout+4*c.GetRoundTripTime())
	}
	asked := attempt.asked
	b.mutex.Unlock()
	c.sendRequest(batch, target, method, request, now)
	c.askVoters(batch, asked, now)
}

func (c *Client) armOverdueTimer(batch *timestampBatch, delay time.Duration) {
	batch.attempt.timer = time.AfterFunc(delay, func() { c.handleOverdueAttempt(batch) })
}

func (c *Client) sendRequest(
	batch *timestampBatch, target *member, method transport.Method, request *pb.GetTimestampsRequest, sendTime time.Time,
) {
	b, attempt, response := &c.batcher, &batch.attempt, &pb.GetTimestampsResponse{}
	isRelayed := method == transport.MethodRelayTimestamps
	complete := func(err error) {
		if err == nil && response.IsUnconfirmed && !request.IsConfirmedByCaller {
			err = kv.NewError(pb.Code_CODE_INTERNAL, "%s answered is_unconfirmed: expected a confirmation", target.address)
		}
		if err != nil && !isRelayed {
			err = c.handleFailure(target, err)
		}
		if err == nil && response.Directive != nil {
			c.pool.SetSilentServers(response.Directive.SilentAddresses)
		}
		b.mutex.Lock()
		switch {
		case err != nil && isRelayed:
			b.planner.avoidRelay(c.pool, target)
			c.fallBackAndUnlock(batch)
		case err != nil:
			if !batch.isCompleted {
				b.lastFailure = err
				c.startRetries(batch)
			}
			b.mutex.Unlock()
		case response.IsUnconfirmed:
			b.planner.pacer.recordReply(time.Since(sendTime), attempt.attestationTime)
			attempt.unconfirmedTS = response.LastTs
			attempt.attested |= attempt.voters.leaderMask
			if !batch.isCompleted && !attempt.isConfirmed() {
				c.armOverdueTimer(batch, max(c.GetRoundTripTime(), minAttestationDelay))
			}
			c.checkAttestationsAndUnlock(batch)
		default:
			if !isRelayed {
				b.planner.leaderLatency = updateAverage(b.planner.leaderLatency, time.Since(sendTime))
			}
			b.planner.pacer.shortenInterval()
			b.planner.adoptDirective(c.pool, response.Directive)
			c.finishAttemptAndUnlock(batch, response.LastTs)
		}
	}
	if err := target.peer.CheckReachable(); err != nil {
		complete(err)
		return
	}
	target.peer.StartCall(method, request, response, c.getTimestampTimeout(), complete)
}

// askVoters sends an attestation request to each follower in mask.
func (c *Client) askVoters(batch *timestampBatch, mask uint64, sendTime time.Time) {
	b, attempt := &c.batcher, &batch.attempt
	for ; mask != 0; mask &= mask - 1 {
		index := bits.TrailingZeros64(mask)
		follower := attempt.voters.followers[index]
		follower.peer.StartCall(transport.MethodAttestTerm, follower.request, nil, probeTimeout, func(err error) {
			if kv.HasCode(err, pb.Code_CODE_NOT_LEADER) {
				err = c.handleFailure(attempt.leader, err)
			}
			b.mutex.Lock()
			if follower.isSuspect = err != nil; err == nil {
				follower.recordRoundTrip(time.Since(sendTime))
				attempt.attested |= 1 << index
				if attempt.attestationTime == 0 && attempt.voters.quorum.IsReached(attempt.attested|attempt.voters.leaderMask) {
					attempt.attestationTime = time.Since(attempt.sendTime)
				}
			} else {
				attempt.refused |= 1 << index
			}
			c.checkAttestationsAndUnlock(batch)
		})
	}
}

func (a *timestampAttempt) isConfirmed() bool {
	return a.unconfirmedTS != 0 && a.voters.quorum.IsReached(a.attested)
}

func (c *Client) checkAttestationsAndUnlock(batch *timestampBatch) {
	switch attempt := &batch.attempt; {
	case attempt.isConfirmed():
		c.finishAttemptAndUnlock(batch, attempt.unconfirmedTS)
	case attempt.needsAttestations &&
		!attempt.voters.quorum.IsReached(attempt.voters.leaderMask|attempt.asked&^attempt.refused):
		c.fallBackAndUnlock(batch)
	default:
		c.batcher.mutex.Unlock()
	}
}

func (c *Client) finishAttemptAndUnlock(batch *timestampBatch, lastTS kv.Timestamp) {
	if !batch.isCompleted {
		c.batcher.roundTripTime.Store(int64(updateAverage(c.GetRoundTripTime(), time.Since(batch.attempt.sendTime))))
	}
	c.completeBatchAndUnlock(batch, lastTS, nil)
}

func (c *Client) handleOverdueAttempt(batch *timestampBatch) {
	b, attempt := &c.batcher, &batch.attempt
	b.mutex.Lock()
	if !batch.isCompleted && attempt.relay != nil {
		b.planner.avoidRelay(c.pool, attempt.relay)
	}
	for mask := attempt.asked &^ attempt.attested; mask != 0 && !batch.isCompleted; mask &= mask - 1 {
		attempt.voters.followers[bits.TrailingZeros64(mask)].isSuspect = true
	}
	c.fallBackAndUnlock(batch)
}

func (c *Client) fallBackAndUnlock(batch *timestampBatch) {
	b, attempt := &c.batcher, &batch.attempt
	if batch.isCompleted || attempt.hasFallenBack || attempt.isRetrying {
		b.mutex.Unlock()
		return
	}
	var remaining uint64
	if attempt.needsAttestations {
		remaining = attempt.voters.followerMask &^ attempt.asked
	}
	attempt.hasFallenBack, attempt.asked = true, attempt.asked|remaining
	request, now := b.planner.newRequest(batch.count), time.Now()
	b.mutex.Unlock()
	c.askVoters(batch, remaining, now)
	c.sendRequest(batch, c.leader.Load(), transport.MethodGetTimestamps, request, now)
}
