package restartsearch

import (
	"slices"
	"time"

	"github.com/perkv/perkv/internal/retry"
)

// groupChange is what happens to the group before the partition of a rollback schedule.
type groupChange struct {
	eventCount   int32    // About the number of entries and campaigns that the change causes.
	participants []string // The stores that the change needs beside the leader and the suspects.
	applyChange  func()   // It runs on its own goroutine, and draws no random number.
}

// drawChange selects the suspects, and a change that keeps them in the group.
func (s *rollback) drawChange(key groupKey) groupChange {
	voters, leader := s.listVoters(key), s.monitor.getState(key).leaderHost
	spares := s.drawHosts(excludeHosts(s.listHosts(s.isMeta), voters...), 2)
	kind := drawElement(s.run, "none", "election", "replacement", "replacement", "replacement", "resize", "resize", "split")
	if s.hasLag && (kind == "none" || kind == "election") || kind == "resize" && len(voters) == 5 && s.drawBool(0.3) {
		kind = "replacement"
	}
	suspectCount := 1
	if (len(voters) == 5) != (kind == "resize") && s.drawBool(0.35) {
		suspectCount = 2
	}
	s.suspects = s.drawHosts(excludeHosts(voters, leader), suspectCount)
	if !s.hasLag && s.drawBool(0.25) {
		s.suspects[0] = leader
	} else if kind == "replacement" && !s.isMeta && s.drawBool(0.1) {
		s.suspects[0] = spares[0]
	}
	s.logStep("%v has leader=%s voters=%v; suspects=%v", key, leader, voters, s.suspects)
	other := drawElement(s.run, excludeHosts(voters, s.suspects...)...)
	if other == leader { // The leader is removed less often, since a lagging successor stalls that change.
		other = drawElement(s.run, excludeHosts(voters, s.suspects...)...)
	}
	switch {
	case kind == "none":
		return groupChange{0, nil, func() {}}
	case kind == "election" || kind == "split" && s.isMeta:
		return s.drawElection(key, leader, drawElement(s.run, excludeHosts(voters, leader)...))
	case kind == "split":
		splitKey := drawElement(s.run, "m", "m", "x")
		return groupChange{3, nil, func() { s.splitRange(splitKey) }}
	case kind == "resize":
		return s.drawResize(key, other)
	case s.isMeta:
		return groupChange{12, nil, func() { s.replaceMember(other) }}
	case s.drawBool(selectValue(s.hasLag, 0.25, 0.6)):
		return groupChange{4, []string{other, spares[0]}, func() { s.moveReplica(targetKey, other, spares[0]) }}
	}
	return groupChange{6, []string{other, spares[0]}, func() {
		s.moveReplica(targetKey, other, spares[0])
		s.transferLeader(targetKey, spares[0])
	}}
}

func (s *rollback) drawElection(key groupKey, leader, successor string) groupChange {
	if !s.isMeta && s.drawBool(0.5) {
		return groupChange{2, nil, func() { s.transferLeader(targetKey, successor) }}
	}
	return groupChange{2, nil, func() {
		s.logStep("cut %s off from its peers", leader)
		s.links.setFaults([]string{leader}, s.listHosts(s.isMeta), droppingLink)
		s.waitForVoters(key, func([]string) bool { return s.monitor.getState(key).leaderHost != leader })
	}}
}

// drawResize changes a group of three voters to five, or one of five to fewer.
func (s *rollback) drawResize(key groupKey, removable string) groupChange {
	voterCount := 8 - len(s.listVoters(key))
	waitForEnd := func() { s.waitForVoters(key, func(voters []string) bool { return len(voters) == voterCount }) }
	switch {
	case !s.isMeta:
		s.replicaCount = voterCount
		return groupChange{4, nil, func() {
			s.setReplicaCount(voterCount)
			waitForEnd()
		}}
	case voterCount == 5:
		return groupChange{12, nil, func() {
			s.addMember()
			if retry.Sleep(s.ctx, 100*time.Millisecond) == nil {
				s.addMember()
			}
			waitForEnd()
		}}
	}
	s.maxFaultyCount = 1
	return groupChange{4, nil, func() {
		s.removeNode(removable)
		s.waitForVoters(key, func(voters []string) bool { return !slices.Contains(voters, removable) })
	}}
}
