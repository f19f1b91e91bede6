package multiraft

import (
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/kv"
)

const (
	electionTicks     = 4  // The wait for an election in progress. It doubles with each attempt, up to maxBackoffShift.
	rankTicks         = 2  // The delay between the campaigns of successive voters.
	avoidanceTicks    = 10 // The additional delay of a node that is unfit to lead.
	electionSyncCount = 4  // The candidate and a voter each wait for a sync in progress and for their own.
	maxBackoffShift   = 2
	// From slowElectionAttemptCount on, a candidate waits long enough for votes from disks that take seconds to sync.
	slowElectionAttemptCount = 4
	slowElectionTicks        = 40
	// After queryAttemptCount failed campaigns, a candidate also asks whether its membership is out of date.
	queryAttemptCount    = 2
	crossingAttemptCount = 2 // See admitCrossingPreVote.
)

// election is the state with which a replica that does not lead decides when to campaign.
type election struct {
	leaderIncarnation  uint64 // Of the leader's node, when the leader last sent a message.
	syncedTerm         uint64 // A lower bound of the durable term. See syncSkippedTerms.
	remainingTicks     int
	campaignTick       int
	abstentionTicks    int  // See stepDownAndAbstain.
	attemptCount       int  // Campaigns since a leader was last known.
	wasCampaignSkipped bool // The last election timeout started no campaign, so an earlier one must yield to others.
	isInProgress       bool // The term has had no leader yet, so votes may be waiting for a disk.
	isLeaderLost       bool // The next Ready reports that forgetLeader was called.

	ignoredPreVote     *message // The last one that arrived while the leader seemed healthy, or nil.
	ignoredPreVoteTick int

	// The leader that forgetLeader has given up, and when. lostNodeID is 0 while a leader is known.
	lostNodeID kv.NodeID
	lostTime   time.Time
}

// getRankDelay orders the reachable voters differently for each group, which avoids split votes and spreads leaders. A node with a
// verdict of slowness follows the healthy voters, but waits no longer than their turns: it may be the only one that can win.
func (g *Group) getRankDelay() (delay int) {
	isAvoiding, isUnfit := g.host.isAvoidingLeadership(), g.host.isUnfitToLead()
	if isUnfit {
		delay = avoidanceTicks
	}
	count, isEarlier := uint64(len(g.voters.peers)), true
	for i := range count {
		p := g.voters.peers[(g.id%count+i)%count]
		if p == nil {
			isEarlier = false
			continue
		}
		isHealthy := p.getStatus() == 0 && !p.wasStuckLeader.Load()
		precedes := isEarlier && isHealthy
		if isAvoiding {
			precedes = isEarlier && p.isReachable() || isHealthy && !isUnfit
		}
		if precedes && p.nodeID != kv.GetNodeID(g.leaderID) {
			delay += rankTicks
		}
	}
	return delay
}

// resetElectionTimer runs on every change of term, role or leader.
func (g *Group) resetElectionTimer() {
	e := &g.election
	switch {
	case g.leaderID != 0:
		if e.lostNodeID != 0 && g.isLeader() {
			g.host.config.Pool.Events.RecordEvent(
				event.NewEvent(event.KindElection, event.Node{ID: e.lostNodeID}, "", time.Now(), time.Since(e.lostTime)))
		}
		e.lostNodeID = 0
		if e.attemptCount > 0 {
			g.loop.campaignWindow.recordResponse()
		}
		e.attemptCount, e.abstentionTicks, e.isInProgress = 0, 0, false
	case g.isRemoved, e.isLeaderLost && g.role == raft.StateFollower && g.term == g.GetTerm():
	default:
		e.isInProgress = e.isInProgress || g.term != g.GetTerm()
		if g.term >= g.GetTerm()+skippedTermCount { // The failed campaigns lacked the voter that has now skipped terms.
			e.attemptCount = 0
		}
		shift := min(max(e.attemptCount-1, 0), maxBackoffShift)
		e.remainingTicks = electionTicks<<shift + g.getRankDelay() + rand.IntN(1+shift*rankTicks)
		if g.role == raft.StateCandidate {
			g.host.metrics.electionCount.Inc()
			if e.attemptCount >= slowElectionAttemptCount {
				e.remainingTicks += rand.IntN(slowElectionTicks)
			}
		}
	}
	e.isLeaderLost = false
}

// isLeaderHealthy reports whether the leader's node has been heard within silentTickLimit ticks and still runs the
// incarnation that was leading. A stalled leader counts as healthy if this node is no better.
func (g *Group) isLeaderHealthy(silentTickLimit int32) bool {
	if g.leaderID == 0 || g.election.isLeaderLost {
		return false
	}
	p := g.host.getPeer(kv.GetNodeID(g.leaderID))
	isStalled := p.getStatus()&peerStalled != 0 && !g.host.isDiskSlow.Load() && !g.host.isStalled.Load()
	return p.isReachable() && p.silentTicks.Load() < silentTickLimit && !isStalled &&
		p.incarnation.Load() == g.election.leaderIncarnation
}

// forgetLeader schedules a campaign after the rank delay.
func (g *Group) forgetLeader() {
	g.election.remainingTicks, g.election.isLeaderLost = g.getRankDelay(), true
	g.election.lostNodeID, g.election.lostTime = kv.GetNodeID(g.leaderID), time.Now()
	_ = g.ensureRaft().ForgetLeader()
	g.markDirty()
	g.requestTicks()
}

// handleFollowerTick returns false if the replica has nothing to wait for.
func (g *Group) handleFollowerTick() bool {
	if g.isLeaderHealthy(unreachableTicks) {
		return false
	}
	if g.election.abstentionTicks > 0 {
		g.election.abstentionTicks--
		g.announceStepDown() // The link may have lost the previous announcement.
		return true
	}
	if g.leaderID != 0 {
		g.forgetLeader()
		g.repeatIgnoredPreVote()
	} else {
		g.election.remainingTicks--
	}
	if g.stateMachine == nil {
		return false
	}
	if g.election.remainingTicks+g.getSyncAllowance() <= 0 && g.startCampaign() {
		g.host.metrics.electionTimeoutCount.Inc()
	}
	return true
}

// getSyncAllowance returns the ticks by which slow disks extend the wait for an election in progress.
func (g *Group) getSyncAllowance() int {
	if !g.election.isInProgress {
		return 0
	}
	return electionSyncCount * int(g.host.syncDelayTicks.Load())
}

// startCampaign starts a pre-vote if it can succeed. Otherwise it asks whether the replica is still a member. It returns
// false if the campaign has to wait for the loop's campaignWindow.
func (g *Group) startCampaign() bool {
	if g.skippedTerm.Load() != 0 && g.lacksPromises(g.host.peerCheck.state.Load(), g.voters) {
		g.requestPromises()
	}
	if g.skipForgottenTerms(); g.lacksAnswers(g.host.peerCheck.state.Load(), g.voters) {
		g.resumeVoterQueries()
	}
	if g.detachedLog != nil {
		g.restoreLostEntries()
		g.startLossCheck()
	}
	g.election.remainingTicks = electionTicks + g.getRankDelay()
	lastTerm, _ := g.log.Term(g.lastIndex)
	if g.voters.selfMask == 0 || g.isExcluded || !g.voters.hasReachableQuorum() ||
		g.isSuspended(g.voters) || g.term < g.getForgottenTerm() || g.isBelowVoteFloor(lastTerm, g.lastIndex) {
		g.election.wasCampaignSkipped = true
		if g.loop.queryWindow.tryAddRequest(maxPendingQueryCount) {
			g.queryMembers()
		}
		if g.entryCopyCount == 0 {
			g.copyFloorEntries()
		}
		return true
	}
	if !g.loop.campaignWindow.tryAddRequest(maxPendingCampaignCount) {
		g.election.remainingTicks = -g.getSyncAllowance() // The next tick tries again.
		return false
	}
	if g.election.attemptCount >= queryAttemptCount {
		g.queryMembers()
	}
	g.election.attemptCount, g.election.campaignTick = g.election.attemptCount+1, g.loop.tickCount
	g.election.wasCampaignSkipped = false
	_ = g.ensureRaft().Campaign()
	g.markDirty()
	return true
}

func (g *Group) queryMembers() {
	for _, member := range g.members {
		if member != g.replicaID && g.host.getPeer(kv.GetNodeID(member)).isReachable() {
			g.sendLeaderQuery(member)
		}
	}
}

// admitPreVote returns false if the candidate would disturb a healthy leader or another campaign.
func (g *Group) admitPreVote(m *message) bool {
	switch {
	case g.isLeader():
		if f := g.findFollower(m.from); f != nil {
			f.requestHeartbeat()
		}
		return false
	case g.role == raft.StatePreCandidate && m.term == g.term+1:
		return g.admitCrossingPreVote(m)
	case m.term <= g.term || g.leaderID == 0:
	case m.from == g.leaderID || m.term > g.term+1 || !g.isLeaderHealthy(suspectTicks):
		g.forgetLeader()
		g.election.remainingTicks += rankTicks // The candidate goes first.
	default:
		g.sendLeaderQuery(g.leaderID) // The leader's node may be healthy although the leader has stepped down.
		g.election.ignoredPreVote, g.election.ignoredPreVoteTick = new(*m), g.loop.tickCount
		return false
	}
	return true
}

// admitCrossingPreVote decides between the pre-vote m and that of this replica, which would both succeed and then split the vote. The
// lower id wins unless its log is behind. Stalled nodes deliver a pre-vote late, so that holds throughout the first crossingAttemptCount
// campaigns. Later ones may lack a quorum that the other candidate has.
func (g *Group) admitCrossingPreVote(m *message) bool {
	e := &g.election
	lastTerm, _ := g.log.Term(g.lastIndex)
	isRecent := g.loop.tickCount <= e.campaignTick+1
	if m.from < g.replicaID || m.logTerm > lastTerm || m.logTerm == lastTerm && m.index > g.lastIndex ||
		!isRecent && (e.attemptCount > crossingAttemptCount || e.wasCampaignSkipped) {
		return true
	}
	// The other candidate may have lost or ignored this replica's pre-vote. g.role omits the responses of the current turn.
	if !isRecent && g.ensureRaft().BasicStatus().RaftState == raft.StatePreCandidate {
		g.startCampaign()
	}
	return false
}

// repeatIgnoredPreVote responds to a candidate that noticed the loss of the leader just before this replica. It would otherwise wait
// for electionTicks, and lose all of its groups to this node.
func (g *Group) repeatIgnoredPreVote() {
	preVote := g.election.ignoredPreVote
	g.election.ignoredPreVote = nil
	if preVote != nil && g.loop.tickCount < g.election.ignoredPreVoteTick+electionTicks {
		g.handleMessage(preVote)
	}
}

// preemptOutdatedCandidate starts the first campaign without the rank delay if the pre-vote m comes from a replica with a shorter
// log, such as a lazy follower. This replica rejects it, so it would otherwise delay the election by its turn.
func (g *Group) preemptOutdatedCandidate(m *message) {
	e := &g.election
	if g.role == raft.StateFollower && (g.leaderID == 0 || e.isLeaderLost) && m.term == g.term+1 && g.log.IsMoreRecent(m.logTerm, m.index) &&
		e.attemptCount == 0 && e.abstentionTicks == 0 && !e.isInProgress && g.stateMachine != nil && !g.host.isUnfitToLead() &&
		g.startCampaign() {
		g.host.metrics.electionTimeoutCount.Inc()
	}
}
