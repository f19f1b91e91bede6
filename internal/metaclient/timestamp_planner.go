package metaclient

import (
	"cmp"
	"hash/maphash"
	"math"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// voterProbeInterval is how often a request asks every follower, which updates their round trips.
	voterProbeInterval = time.Second
	// The leader confirms if the network's round trip is below fastRoundTrip and requests are sent more often than
	// every busySendInterval. Attestations would then multiply the caller's packets and save little, unless a request
	// has sharedWaiterCount waiters.
	fastRoundTrip     = 500 * time.Microsecond
	busySendInterval  = 2 * time.Millisecond
	sharedWaiterCount = 16

	maxDirectedInterval = 100 * time.Millisecond
	// A caller spreads its requests over relaysPerCaller relays, which evens out their load.
	relaysPerCaller = 4
	// relayAvoidanceDuration exceeds the time that the leader needs to replace a silent relay.
	relayAvoidanceDuration = 5 * time.Second
	// relayRoleDuration is how long after it relayed a request a store sends its own requests to the leader.
	relayRoleDuration = time.Second
)

// Confirmation selects who confirms the oracle's term.
type Confirmation uint8

// The default is ConfirmAdaptively. The other values exist to compare the designs: see journal/oracle-confirmation.md.
const (
	ConfirmAdaptively Confirmation = iota
	// ConfirmAtLeader costs the caller one call instead of two or three, but takes two round trips.
	ConfirmAtLeader
	// ConfirmAtCaller takes one round trip even under load on a fast network, where that is not worth the packets.
	ConfirmAtCaller
)

// SetConfirmation applies to the timestamp requests that are sent from now on.
func (c *Client) SetConfirmation(confirmation Confirmation) {
	c.batcher.mutex.Lock()
	defer c.batcher.mutex.Unlock()
	c.batcher.planner.confirmation = confirmation
}

// attemptPlanner chooses the relay or the followers of each attempt. The batcher's mutex guards it.
type attemptPlanner struct {
	confirmation Confirmation
	seed         maphash.Seed        // Decides whether this caller is in the relayed fraction, and which relays it uses.
	directive    *pb.OracleDirective // The newest, or nil.
	voters       *voterSet           // Of directive. Nil if they need no attestation or cannot give one.
	relays       []*member           // Used in turn.
	relayTurn    int
	pacer        queuePacer

	avoidedRelays                map[string]time.Time // When each failed.
	lastProbeTime, lastRelayTime time.Time
	sendInterval, leaderLatency  time.Duration // Moving averages. The latter includes the leader's confirmation.
}

// voterSet is an immutable index of a directive's voters. Bit i of a mask stands for followers[i].
type voterSet struct {
	quorum                   kv.Quorum
	leaderMask, followerMask uint64
	followers                []*follower // Nil outside followerMask: the leader, and voters that cannot attest.
}

// follower is one incarnation of a voter in one term. The batcher's mutex guards the fields after request.
type follower struct {
	peer    *transport.Peer
	request *pb.AttestTermRequest

	isSuspect               bool // The last attestation failed or is overdue.
	roundTrip, minRoundTrip time.Duration
}

func (f *follower) recordRoundTrip(sample time.Duration) {
	// The estimate follows a fall at once, because the first sample includes the dial and probes are rare.
	f.roundTrip = min(updateAverage(f.roundTrip, sample), sample+sample/4)
	f.minRoundTrip = updateMinimum(f.minRoundTrip, sample, 64)
}

func (s *voterSet) getLatency(index int) time.Duration {
	if f := s.followers[index]; f != nil && !f.isSuspect {
		return cmp.Or(f.roundTrip, time.Microsecond)
	}
	return math.MaxInt64
}

// adoptDirective ignores a directive that is nil or not newer than the current one.
func (p *attemptPlanner) adoptDirective(pool *transport.Pool, directive *pb.OracleDirective) {
	if directive == nil || !isNewerDirective(directive, p.directive.GetTerm(), p.directive.GetVersion()) {
		return
	}
	if directive.Term != p.directive.GetTerm() {
		p.pacer.resetBaselines()
	}
	p.directive = directive.CloneVT() // The copy releases the reply's buffer.
	p.voters = p.newVoterSet(pool)
	p.selectRelays(pool)
}

func isNewerDirective(directive *pb.OracleDirective, term, version uint64) bool {
	return directive.GetTerm() > term || directive.GetTerm() == term && directive.GetVersion() > version
}

// newVoterSet indexes the directive's voters, and keeps the measurements of those that the current set has too.
func (p *attemptPlanner) newVoterSet(pool *transport.Pool) *voterSet {
	if len(p.directive.Voters) > kv.MaxVoterCount {
		return nil
	}
	set := &voterSet{quorum: kv.NewQuorum(p.directive.Voters), followers: make([]*follower, len(p.directive.Voters))}
	for index, voter := range p.directive.Voters {
		bit := uint64(1) << index
		if voter.IsLeader {
			set.leaderMask = bit
		} else if voter.Nonce != 0 && voter.Address != "" {
			set.followerMask |= bit
			set.followers[index] = p.getFollower(pool, voter)
		}
	}
	if set.quorum.IsReached(set.leaderMask) || !set.quorum.IsReached(set.leaderMask|set.followerMask) {
		return nil
	}
	return set
}

func (p *attemptPlanner) getFollower(pool *transport.Pool, voter *pb.Voter) *follower {
	if p.voters != nil {
		if index := slices.IndexFunc(p.voters.followers, func(f *follower) bool {
			return f != nil && f.request.ReplicaId == voter.ReplicaId && f.request.Nonce == voter.Nonce &&
				f.request.Term == p.directive.Term
		}); index >= 0 {
			return p.voters.followers[index]
		}
	}
	p.lastProbeTime = time.Time{}
	return &follower{
		peer:    pool.GetPeer(voter.Address, transport.LaneRequest),
		request: &pb.AttestTermRequest{ReplicaId: voter.ReplicaId, Nonce: voter.Nonce, Term: p.directive.Term},
	}
}

// selectRelays uses rendezvous hashing, so a change of the relay list moves few callers.
func (p *attemptPlanner) selectRelays(pool *transport.Pool) {
	p.relays = nil
	if float64(maphash.String(p.seed, ""))/math.MaxUint64 >= p.directive.RelayedFraction {
		return
	}
	addresses := slices.DeleteFunc(slices.Clone(p.directive.RelayAddresses), func(address string) bool {
		return !p.avoidedRelays[address].IsZero()
	})
	slices.SortFunc(addresses, func(a, b string) int {
		return cmp.Compare(maphash.String(p.seed, a), maphash.String(p.seed, b))
	})
	for _, address := range addresses[:min(len(addresses), relaysPerCaller)] {
		p.relays = append(p.relays, &member{address: address, peer: pool.GetPeer(address, transport.LaneRequest)})
	}
}

func (p *attemptPlanner) avoidRelay(pool *transport.Pool, relay *member) {
	if p.avoidedRelays == nil {
		p.avoidedRelays = map[string]time.Time{}
	}
	p.avoidedRelays[relay.address] = time.Now()
	p.selectRelays(pool)
}

// restoreRelays makes relays that failed more than relayAvoidanceDuration ago eligible again.
func (p *attemptPlanner) restoreRelays(pool *transport.Pool, now time.Time) {
	for address, failureTime := range p.avoidedRelays {
		if now.Sub(failureTime) > relayAvoidanceDuration {
			delete(p.avoidedRelays, address)
			p.selectRelays(pool)
		}
	}
}

func (p *attemptPlanner) recordSend(interval time.Duration) {
	p.sendInterval += (min(interval, 4*busySendInterval) - p.sendInterval) / 8
}

// getLeaderInterval returns the time between two requests that the leader's directive or its queue requires.
func (p *attemptPlanner) getLeaderInterval() time.Duration {
	return max(min(time.Duration(p.directive.GetSendIntervalUs())*time.Microsecond, maxDirectedInterval), p.pacer.interval)
}

func (p *attemptPlanner) newRequest(count uint32) *pb.GetTimestampsRequest {
	return &pb.GetTimestampsRequest{
		Count: count, AcceptsDirective: true,
		DirectiveTerm: p.directive.GetTerm(), DirectiveVersion: p.directive.GetVersion(),
	}
}

// planAttempt sets the relay or the followers of batch's attempt. A batch with relayed requests goes to the leader, so
// requests never travel in a cycle.
func (p *attemptPlanner) planAttempt(pool *transport.Pool, batch *timestampBatch) {
	attempt := &batch.attempt
	now := attempt.sendTime
	if len(batch.relayed) > 0 {
		p.lastRelayTime = now
	}
	if p.restoreRelays(pool, now); len(p.relays) > 0 && now.Sub(p.lastRelayTime) > relayRoleDuration {
		p.relayTurn = (p.relayTurn + 1) % len(p.relays)
		attempt.relay = p.relays[p.relayTurn]
		return
	}
	if p.voters == nil || p.confirmation == ConfirmAtLeader {
		return
	}
	attempt.voters = p.voters
	attempt.asked = p.selectFollowers(batch.waiterCount)
	attempt.needsAttestations = attempt.asked != 0
	if now.Sub(p.lastProbeTime) >= voterProbeInterval {
		attempt.asked, p.lastProbeTime = p.voters.followerMask, now
	}
}

// selectFollowers returns the fastest followers that complete a quorum, or 0 if the leader should confirm.
func (p *attemptPlanner) selectFollowers(waiterCount int) uint64 {
	set, mask := p.voters, p.voters.leaderMask
	var roundTrip, minRoundTrip time.Duration
	for !set.quorum.IsReached(mask) {
		index := set.quorum.SelectVoter(mask, set.getLatency)
		f := set.followers[index]
		if f == nil || f.isSuspect {
			return 0
		}
		mask, roundTrip, minRoundTrip = mask|1<<index, max(roundTrip, f.roundTrip), max(minRoundTrip, f.minRoundTrip)
	}
	isBusyAndFast := waiterCount < sharedWaiterCount && p.sendInterval < busySendInterval && minRoundTrip != 0 && minRoundTrip < fastRoundTrip
	isFartherThanLeader := p.leaderLatency != 0 && roundTrip > p.leaderLatency
	if p.confirmation == ConfirmAdaptively && (isBusyAndFast || isFartherThanLeader) {
		return 0
	}
	return mask &^ set.leaderMask
}
