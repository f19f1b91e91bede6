package restartsearch

import (
	"slices"
	"time"
)

const outageStepCount = 10

// outages is a schedule without faulty disks or network faults. After each step, the groups that need no absent node must serve.
type outages struct {
	*run
	isStoppedGracefully map[string]bool
	// hasServed has the key prefixes that have taken a write since the last start or stop of a node.
	hasServed map[string]bool
	// crashPartners has, for each host, those that were down at its crash or the reverse, and that have not run beside it since.
	crashPartners map[string][]string
	removed       []string
}

func runOutages(r *run) {
	s := &outages{run: r, isStoppedGracefully: map[string]bool{}, hasServed: map[string]bool{}, crashPartners: map[string][]string{}}
	// Each seed uses its own mix of steps, so that long runs of one kind are likely.
	var steps []func()
	for _, step := range []func(){s.crashSome, s.stopVoter, s.stopVoter, s.startSome, s.startVoters, s.replaceVoter, s.replaceVoter, s.changeGroup} {
		steps = append(steps, slices.Repeat([]func(){step}, drawElement(r, 0, 1, 1, 2))...)
	}
	steps = append(steps, s.replaceVoter, s.startSome)
	if !r.isMeta {
		s.crashSome()
	}
	for range outageStepCount {
		pause := r.drawMilliseconds(100, 1200, 2000)
		if s.sleep(pause); pause > time.Second {
			for _, host := range s.listRunning() {
				s.crashPartners[host] = excludeHosts(s.crashPartners[host], s.listRunning()...)
			}
		}
		s.checkProgress()
		drawElement(r, steps...)()
	}
	s.checkProgress()
}

func (s *outages) listRunning() []string {
	return s.selectRunning(excludeHosts(s.listHosts(s.isMeta), s.removed...))
}

func (s *outages) listDown() []string {
	hosts := excludeHosts(s.listHosts(s.isMeta), s.removed...)
	return excludeHosts(hosts, s.selectRunning(hosts)...)
}

// crashSome crashes several nodes together, and usually restarts all of them but one.
func (s *outages) crashSome() {
	crashed := s.drawHosts(s.listRunning(), drawElement(s.run, 1, 2, 2, 2, 3, 7))
	if len(crashed) == 0 {
		return
	}
	clear(s.hasServed)
	s.crashNodes(crashed...)
	for _, host := range crashed {
		s.isStoppedGracefully[host] = false
	}
	for _, host := range s.listDown() {
		if !s.isStoppedGracefully[host] {
			s.crashPartners[host] = append(s.crashPartners[host], excludeHosts(s.listDown(), host)...)
		}
	}
	if s.drawBool(0.7) {
		s.sleep(drawElement(s.run, 0, time.Second))
		s.startNodes(crashed[1:]...)
	}
}

func (s *outages) stopVoter() {
	if host := drawElement(s.run, intersectHosts(s.listRunning(), s.listVoters(s.findGroup(targetKey)))...); host != "" {
		// A comparison that is still open may need another response from host, so the stop counts as a crash then.
		s.isStoppedGracefully[host] = s.hasServed[targetKey]
		clear(s.hasServed)
		s.stopNode(host)
	}
}

func (s *outages) startSome() {
	clear(s.hasServed)
	s.startNodes(s.drawHosts(s.listDown(), 1)...)
}

func (s *outages) startVoters() {
	clear(s.hasServed)
	s.startNodes(intersectHosts(s.listDown(), s.listVoters(s.findGroup(targetKey)))...)
}

// replaceVoter moves a replica between running nodes, or off one that is down.
func (s *outages) replaceVoter() {
	voters := s.listVoters(s.findGroup(targetKey))
	from := drawElement(s.run, intersectHosts(s.listRunning(), voters)...)
	if s.drawBool(0.15) {
		from = drawElement(s.run, voters...)
	}
	if !s.isMeta {
		s.moveReplica(targetKey, from, drawElement(s.run, excludeHosts(s.listRunning(), voters...)...))
	} else if s.hasServed[targetKey] && from != "" {
		s.replaceMember(from)
	}
}

func (s *outages) changeGroup() {
	switch kind := s.random.IntN(4); {
	case s.isMeta:
		s.replaceVoter()
	case kind == 0:
		s.splitRange(drawElement(s.run, "m", "x"))
	case kind == 1:
		s.transferLeader(targetKey, drawElement(s.run, intersectHosts(s.listRunning(), s.listVoters(s.findGroup(targetKey)))...))
	case kind == 2:
		s.replicaCount = 8 - s.replicaCount
		s.setReplicaCount(s.replicaCount)
	default:
		if host := drawElement(s.run, s.listRunning()...); s.removeNode(host) {
			s.removed = append(s.removed, host)
		}
	}
}

// checkProgress requires a write to each group for which explainProgress has a reason, and tries one to the others.
func (s *outages) checkProgress() {
	s.checkExits()
	if !s.isMeta && len(s.selectRunning(s.listHosts(false))) < 3 { // Meta may lack a write quorum of witnesses.
		return
	}
	isChecked := map[groupKey]bool{}
	for _, prefix := range s.listPrefixes() {
		key := s.findGroup(prefix)
		if key.id == 0 || isChecked[key] {
			continue
		}
		isChecked[key] = true
		// A change of the voters may still be in progress, so the reason must hold after a first attempt.
		hasServed := s.waitForWrite(prefix, 2*time.Second) == nil
		if reason := s.explainProgress(key, prefix); !hasServed && reason != "" {
			s.requireWrite(prefix, reason)
			hasServed = true
		}
		s.hasServed[prefix] = hasServed
	}
	s.startProbes()
}

// explainProgress returns why docs/guarantees.md promises that key serves, or "".
func (s *outages) explainProgress(key groupKey, prefix string) (reason string) {
	var down []string
	for _, voters := range s.monitor.listVoterSets(key) {
		absent := excludeHosts(voters, s.selectRunning(voters)...)
		if down = append(down, absent...); 2*len(absent) >= len(voters) {
			return ""
		}
	}
	switch {
	case len(down) == 0:
		return "every voter runs"
	case s.isMeta:
		return "a majority of the members and every store run"
	case s.hasServed[prefix]:
		return "it has served since the last start or stop of a node"
	case prefix == targetKey && !slices.ContainsFunc(down, func(host string) bool {
		return !s.isStoppedGracefully[host] || len(intersectHosts(s.crashPartners[host], s.listVoters(key))) > 0
	}):
		return "a majority runs, and the other voters have stopped gracefully"
	}
	return ""
}
