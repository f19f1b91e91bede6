package multiraft

import "slices"

// A leader whose heartbeats arrive but whose entries do not, as on a link that loses large packets, commits nothing and
// prevents elections. It cannot transfer leadership, because no follower has its last entry, so it steps down.
const (
	stepDownSampleCount = 2 * maxStuckSampleCount // The status reports the fault first.
	// abstentionTicks delay the former leader's campaign, which it would win with the longest log.
	abstentionTicks = 100
	// stuckLeaderHoldTicks is the time for which the node then refuses transfers, so that balancing does not undo the change.
	// It still succeeds a leader that has a fault and no other successor.
	stuckLeaderHoldTicks = 3000
)

// Stuck followers get entries only in the first retransmissionTicks of each retransmissionPeriodTicks. An undeliverable
// frame blocks its connection until that is replaced, which loses the votes and heartbeats of every other group.
const (
	retransmissionTicks       = 5
	retransmissionPeriodTicks = 40
)

func (f *follower) isRetransmissionPaused() bool {
	return f.losesEntries(maxStuckSampleCount) && f.group.loop.tickCount%retransmissionPeriodTicks >= retransmissionTicks
}

// isStuckLeader reports whether stuck followers block every commit, and the other voters can elect a leader.
func (g *Group) isStuckLeader() bool {
	isBlocking := func(f *follower) bool { return f.losesEntries(stepDownSampleCount) }
	if !slices.ContainsFunc(g.leader.followers, isBlocking) ||
		g.hasFollowerQuorum(g.voters, func(f *follower) bool { return f.isResponsive() && !isBlocking(f) }) {
		return false
	}
	return g.voters.hasQuorum(g.selectFollowers(g.voters, func(f *follower) bool {
		return f.isResponsive() && !f.isUninitialized && f.peer.getStatus()&peerStalled == 0
	}))
}

func (h *Host) wasStuckLeader() bool { return h.stuckLeaderTicks.Load() > 0 }

func (g *Group) stepDownAndAbstain() {
	g.host.logger.Warn("stepping down because no quorum acknowledges entries", "group_id", g.id, "term", g.term)
	g.host.stuckLeaderTicks.Store(stuckLeaderHoldTicks)
	for _, f := range g.leader.followers {
		f.peer.sendHeartbeat() // The next leader must already know of the refusal.
	}
	g.stepDown()
	g.election.abstentionTicks = abstentionTicks
}

// isStalledBeforeApply reports whether a membership change waits for this leader's hung disk, and healthy voters can
// elect another leader. No transfer can complete then, and the leader's heartbeats would interrupt their campaigns.
func (g *Group) isStalledBeforeApply() bool {
	return g.host.isStalled.Load() && g.host.isDiskSlow.Load() && len(g.applyBatches) > 0 && g.applyBatches[0].hasMembershipChange &&
		g.voters.hasQuorum(g.selectFollowers(g.voters, func(f *follower) bool { return f.isResponsive() && f.peer.getStatus()&^peerSlow == 0 }))
}
