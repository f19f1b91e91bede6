package restartsearch

import (
	"slices"
	"time"
)

// runRestartSteps starts the suspects and connects them to the other side, among a random subset of further steps, in a random order.
func (s *rollback) runRestartSteps() {
	absent := excludeHosts(s.holders, s.suspects...)
	optionalSteps := []struct {
		probability float64
		runStep     func()
	}{
		{1, func() { s.startNodes(s.suspects...) }},
		{0.55, s.restartSuspect},
		{0.25, s.restartSuspect},
		{0.8, func() {
			s.declareHolderLost(drawElement(s.run, append(intersectHosts(absent, []string{s.leader}), absent...)...))
		}},
		{0.2, func() { s.declareHolderLost(drawElement(s.run, absent...)) }},
		{0.3, func() { s.removeHolder(drawElement(s.run, absent...)) }},
		{0.25, func() { s.connectHosts(s.drawHosts(s.suspects, 1), s.drawHosts(s.listOthers(), 1+s.random.IntN(2))) }},
		{0.15, func() { s.restartOther(drawElement(s.run, s.selectRunning(s.listOthers())...)) }},
		{0.15, func() { s.returnHolder(drawElement(s.run, absent...)) }},
		{0.3, func() { s.startWrite(targetKey) }},
		{0.15, s.changeAfterRollback},
	}
	var steps []func()
	for _, step := range optionalSteps {
		if s.drawBool(step.probability) {
			steps = append(steps, step.runStep)
		}
	}
	s.random.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	connectIndex := max(s.random.IntN(len(steps)+1), drawElement(s.run, 0, len(steps)))
	connected := s.drawHosts(s.suspects, 1+s.random.IntN(2))
	steps = slices.Insert(steps, connectIndex, func() { s.connectHosts(connected, s.listOthers()) })
	if s.delayed != "" { // The leader steps down within a second, so the first steps are fixed and fast.
		s.connectHosts(s.suspects, append(s.listOthers(), s.delayed))
		s.startNodes(s.suspects...)
		s.sleep(s.drawMilliseconds(10, 30, 100, 300, 600))
		s.logStep("deliver the held messages")
		s.links.setFault(s.leader, s.delayed, linkFault{})
		s.Network.ReleaseHeldFrames()
		s.sleep(s.drawMilliseconds(20, 300))
		s.logStep("cut %s off from the suspects", s.delayed)
		s.links.setFaults([]string{s.delayed}, s.suspects, droppingLink)
	}
	for _, runStep := range steps {
		runStep()
		s.sleep(s.drawMilliseconds(5, 50, 700, 1500, 2500))
		s.startProbes()
	}
	for range 3 { // The suspects and the other side may elect a leader.
		s.sleep(1200 * time.Millisecond)
		s.startWrite(targetKey)
		s.startProbes()
	}
}

func (s *rollback) connectHosts(left, right []string) {
	s.logStep("connect %v with %v", left, right)
	s.links.setFaults(left, right, linkFault{})
}

// restartSuspect sometimes rolls the disk back again, also to a state from after its first restart.
func (s *rollback) restartSuspect() {
	host := drawElement(s.run, s.suspects...)
	switch {
	case !s.findNode(host).IsRunning():
	case s.drawBool(0.2):
		s.stopNode(host)
	default:
		s.crashNodes(host)
		if s.drawBool(0.3) {
			s.rollBackDisk(host)
		}
	}
	s.images[host] = append(s.images[host], diskImage{"before a later start", s.findNode(host).CopyDisk()})
	s.startNodes(host)
}

// changeAfterRollback asks whichever side serves for a split, or for a move that keeps the number of voters.
func (s *rollback) changeAfterRollback() {
	if s.isMeta {
		return
	}
	voters := s.listVoters(s.findGroup(targetKey))
	if s.drawBool(0.4) {
		s.splitRange(drawElement(s.run, "m", "x"))
		return
	}
	s.moveReplica(targetKey, drawElement(s.run, voters...), drawElement(s.run, excludeHosts(s.listOthers(), voters...)...))
}

func (s *rollback) restartOther(host string) {
	if host != "" {
		s.crashNodes(host)
		s.startNodes(host)
	}
}

// declareHolderLost first ends the process, as the fault model requires.
func (s *rollback) declareHolderLost(host string) {
	if s.nodeIDs[host] != 0 && s.addFaultyHost(host) {
		if s.findNode(host).IsRunning() && (s.isMeta || !*hasRunningLostStores) {
			s.crashNodes(host)
		}
		s.declareLost(host, s.nodeIDs[host])
	}
}

// removeHolder removes no meta member, because the faulty ones might then be no minority.
func (s *rollback) removeHolder(host string) {
	if !s.isMeta && host != "" {
		s.sleep(drawElement(s.run, 0, 3*time.Second)) // Meta may or may not know that the store is down.
		s.removeNode(host)
	}
}

// returnHolder starts a holder, and connects it with a random part of the nodes.
func (s *rollback) returnHolder(host string) {
	if host != "" {
		peers := excludeHosts(s.listHosts(s.isMeta), host)
		s.connectHosts([]string{host}, append(s.drawHosts(peers, s.random.IntN(3)), s.listHosts(!s.isMeta)...))
		s.startNodes(host)
	}
}
