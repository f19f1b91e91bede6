package restartsearch

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/kv"
)

// diskImage is a synced state of a disk.
type diskImage struct {
	name string
	disk *vfs.MemFS
}

// rollback is a schedule in which the holders of some entries or votes are a bare majority, and the suspects among them lose those.
type rollback struct {
	*run
	suspects []string // The nodes whose disks may be rolled back.
	hasLag   bool     // The suspects miss the change.
	leader   string   // The leader or candidate at the partition.
	holders  []string // The side of the partition that has the leader and the suspects.
	delayed  string   // A holder on the other side, whose messages from the leader are held, or "".
	images   map[string][]diskImage
	nodeIDs  map[string]kv.NodeID // From before the faults.
	// faultyHosts have old or empty disks, or are declared lost. There are at most maxFaultyCount, a minority of every group.
	faultyHosts    []string
	maxFaultyCount int
}

func runRollback(r *run) {
	s := &rollback{run: r, images: map[string][]diskImage{}, nodeIDs: map[string]kv.NodeID{}, maxFaultyCount: 2}
	for _, host := range r.listHosts(r.isMeta) {
		s.nodeIDs[host], _ = r.GetNodeID(r.ctx, r.findNode(host)) // It fails only after a violation.
	}
	key := r.findGroup(targetKey)
	s.hasLag = r.drawBool(0.45)
	change := s.drawChange(key)
	s.reserveTimestamps()
	if s.hasLag {
		s.startLag(key)
	}
	s.copyDisks("before the change")
	s.startProbes()
	s.partitionDuringChange(key, change)
	s.writeOnHolders()
	s.failHolders()
	s.runRestartSteps()
}

// startLag keeps the suspects from learning of the change. The voters that they cannot reach at all fence them.
func (s *rollback) startLag(key groupKey) {
	peers := excludeHosts(s.listHosts(s.isMeta), s.suspects...)
	unreachable := s.drawHosts(intersectHosts(peers, s.listVoters(key)), drawElement(s.run, 0, 2, 5, 5, 5, 5))
	isHeld := s.drawBool(0.7)
	for _, suspect := range s.suspects[:1+s.random.IntN(len(s.suspects))] {
		s.logStep("%s gets no Raft messages (is_held=%t), and is cut off from %v", suspect, isHeld, unreachable)
		s.links.setFaults([]string{suspect}, peers, linkFault{dropsMessages: !isHeld, holdsMessages: isHeld})
		s.links.setFaults([]string{suspect}, unreachable, droppingLink)
	}
	s.sleep(s.drawMilliseconds(0, 1500))
}

func (s *rollback) copyDisks(name string) {
	for _, suspect := range s.suspects {
		s.images[suspect] = append(s.images[suspect], diskImage{name, s.findNode(suspect).CopyDisk()})
	}
}

// partitionDuringChange runs change, and starts the partition at a random one of its entries and campaigns, or after its end.
func (s *rollback) partitionDuringChange(key groupKey, change groupChange) {
	var remainingCount atomic.Int32
	if change.eventCount > 0 && s.drawBool(selectValue(s.hasLag, 0.2, 0.85)) {
		remainingCount.Store(1 + s.random.Int32N(change.eventCount))
	}
	pause := s.drawMilliseconds(5, 300, 1500, 1500, 1500, 1500)
	var partition sync.Once
	partitioned, changed := make(chan struct{}), make(chan struct{})
	startPartition := func(eventKey groupKey, sender, event string) {
		partition.Do(func() {
			s.onEvent.Store(nil)
			s.logStep("%s", event)
			s.startPartition(key, eventKey, sender)
			close(partitioned)
		})
	}
	s.onEvent.Store(new(eventHandler(func(eventKey groupKey, sender, event string) {
		if remainingCount.Add(-1) == 0 {
			startPartition(eventKey, sender, event)
		}
	})))
	s.goroutines.Go(func() {
		defer close(changed)
		change.applyChange()
	})
	select {
	case <-partitioned:
	case <-changed:
		remainingCount.Store(0)
		s.reserveTimestamps()
		s.sleep(pause)
		finalKey := s.findGroup(targetKey)
		startPartition(finalKey, s.monitor.getState(finalKey).leaderHost, "the change has ended")
	}
}

// startPartition leaves leader with a bare majority of the newest voters of key. The links to the other nodes end at different messages.
func (s *rollback) startPartition(parentKey, key groupKey, leader string) {
	s.copyDisks("at the partition")
	s.limitFaultyCount()
	membership := s.monitor.getState(key).proposed
	if membership == nil { // A split has just created the group.
		membership = s.monitor.getState(parentKey).proposed
	}
	s.leader, s.holders = leader, append([]string{leader}, excludeHosts(s.suspects, leader)...)
	for _, replicaIDs := range [][]kv.ReplicaID{membership.Voters, membership.OutgoingVoters} {
		if voters := s.monitor.listHosts(replicaIDs...); len(voters) > 0 {
			candidates := s.drawHosts(excludeHosts(voters, s.holders...), len(voters))
			newest := s.monitor.listHosts(slices.Max(replicaIDs))
			if s.drawBool(0.5) { // The fewer nodes know of a holder, the likelier it is overlooked.
				candidates = append(intersectHosts(candidates, newest), excludeHosts(candidates, newest...)...)
			}
			s.holders = append(s.holders, candidates[:max(0, len(voters)/2+1-len(intersectHosts(voters, s.holders)))]...)
		}
	}
	if s.drawBool(selectValue(s.hasLag, 0.15, 0.35)) {
		s.delayed = drawElement(s.run, excludeHosts(s.holders[1:], s.suspects...)...)
		s.holders = excludeHosts(s.holders, s.delayed)
	}
	others := s.listOthers()
	s.links.setFaults(s.holders, others, droppingLink)
	s.links.setFaults(s.holders[:1], s.holders, linkFault{})
	s.Network.ReleaseHeldFrames()
	isServiceCut := s.drawBool(selectValue(s.isMeta, 0.3, 0.85)) // Meta acknowledges nothing without the stores.
	if isServiceCut {
		s.links.setFaults(s.holders, s.listHosts(!s.isMeta), droppingLink)
	}
	s.logStep("partition holders=%v from the others; voters=%v outgoing=%v is_cut_from_other_role=%t",
		s.holders, s.monitor.listHosts(membership.Voters...), s.monitor.listHosts(membership.OutgoingVoters...), isServiceCut)
	isStaggered := s.drawBool(selectValue(s.hasLag, 0.3, 0.75))
	for _, host := range intersectHosts(others, s.monitor.listHosts(kv.ListReplicas(membership)...)) {
		appendCount := drawElement(s.run, 0, 1, 1, 1, 2)
		switch {
		case host == s.delayed:
			s.logStep("  the Raft messages from %s to %s are held", leader, host)
			s.links.setFault(leader, host, linkFault{holdsMessages: true})
		case isStaggered && appendCount > 0:
			s.logStep("  %s still gets append_count=%d from %s, and can respond", host, appendCount, leader)
			s.links.setFault(leader, host, linkFault{remainingAppendCount: appendCount})
		default:
			continue
		}
		s.links.setFault(host, leader, linkFault{})
	}
}

func (s *rollback) listOthers() []string { return excludeHosts(s.listHosts(s.isMeta), s.holders...) }

// limitFaultyCount keeps the faulty disks to a minority of every set of voters that a group has or is about to get.
func (s *rollback) limitFaultyCount() {
	for _, key := range s.monitor.listGroups(s.isMeta) {
		for _, voters := range s.monitor.listVoterSets(key) {
			s.maxFaultyCount = min(s.maxFaultyCount, (len(voters)-1)/2)
		}
	}
	if !s.isMeta {
		s.maxFaultyCount = min(s.maxFaultyCount, (s.replicaCount-1)/2)
	}
}

// addFaultyHost reports whether the fault model allows that the disk of host is faulty, and then counts it.
func (s *rollback) addFaultyHost(host string) bool {
	if s.limitFaultyCount(); !slices.Contains(s.faultyHosts, host) && len(s.faultyHosts) < s.maxFaultyCount {
		s.faultyHosts = append(s.faultyHosts, host)
	}
	return slices.Contains(s.faultyHosts, host)
}

func (s *rollback) writeOnHolders() {
	s.sleep(s.drawMilliseconds(2, 20, 40))
	for range drawElement(s.run, 1, 1, 2) {
		s.copyDisks("before a write")
		timeout := 250 * time.Millisecond
		if s.delayed != "" {
			timeout = 40 * time.Millisecond
		}
		select {
		case <-s.startWrite(targetKey):
		case <-time.After(timeout):
		}
	}
	s.sleep(s.drawMilliseconds(0, 0, 0, 0, 30, 300, 1200))
}

// failHolders crashes the suspects and rolls them back. The other holders crash with them, stop, or keep running.
func (s *rollback) failHolders() {
	crashed, stopped := slices.Clone(s.suspects), []string(nil)
	keepsRunning := s.drawBool(0.25) || s.delayed != ""
	for _, host := range excludeHosts(s.holders, s.suspects...) {
		switch {
		case keepsRunning:
		case s.drawBool(0.1):
			stopped = append(stopped, host)
		default:
			crashed = append(crashed, host)
		}
	}
	s.crashNodes(crashed...)
	for _, suspect := range s.suspects {
		s.rollBackDisk(suspect)
	}
	for _, host := range stopped {
		s.links.setFaults([]string{host}, s.listHosts(!s.isMeta), linkFault{})
		s.stopNode(host)
	}
	s.links.setFaults(s.suspects, excludeHosts(s.holders, s.suspects...), droppingLink)
	s.links.setFaults(s.suspects, s.listHosts(!s.isMeta), linkFault{})
}

// rollBackDisk prefers the image at the partition, the oldest that no record outside the holders can reveal.
func (s *rollback) rollBackDisk(host string) {
	images := s.images[host]
	image, isWiped := drawElement(s.run, images...), s.drawBool(0.04)
	if s.drawBool(0.6) {
		image = images[1]
	}
	switch {
	case !s.addFaultyHost(host):
	case isWiped:
		s.logStep("empty the disk of %s", host)
		s.findNode(host).WipeDisk()
	default:
		s.logStep("roll %s back to its image from %s", host, image.name)
		s.findNode(host).RestoreDisk(image.disk)
	}
}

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
		{0.3, func() { s.removeHolder(drawElement(s.run, absent...)) }},
		{0.25, func() { s.connectHosts(s.suspects, s.drawHosts(s.listOthers(), 1+s.random.IntN(2))) }},
		{0.15, func() { s.restartOther(drawElement(s.run, s.selectRunning(s.listOthers())...)) }},
		{0.15, func() { s.returnHolder(drawElement(s.run, absent...)) }},
		{0.3, func() { s.startWrite(targetKey) }},
	}
	var steps []func()
	for _, step := range optionalSteps {
		if s.drawBool(step.probability) {
			steps = append(steps, step.runStep)
		}
	}
	s.random.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	connectIndex := max(s.random.IntN(len(steps)+1), drawElement(s.run, 0, len(steps)))
	steps = slices.Insert(steps, connectIndex, func() { s.connectHosts(s.suspects, s.listOthers()) })
	if s.delayed != "" { // The leader steps down within a second, so the first steps are fixed and fast.
		s.connectHosts(s.suspects, s.listOthers())
		s.startNodes(s.suspects...)
		s.sleep(s.drawMilliseconds(10, 30, 100, 300, 600))
		s.logStep("deliver the held messages")
		s.links.setFault(s.leader, s.delayed, linkFault{})
		s.Network.ReleaseHeldFrames()
		s.sleep(s.drawMilliseconds(20, 300))
		s.logStep("cut %s off from the others", s.delayed)
		s.links.setFaults([]string{s.delayed}, s.listOthers(), droppingLink)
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

func (s *rollback) restartOther(host string) {
	if host != "" {
		s.crashNodes(host)
		s.startNodes(host)
	}
}

// declareHolderLost leaves a store running. The operator must stop a meta member first.
func (s *rollback) declareHolderLost(host string) {
	if s.nodeIDs[host] != 0 && s.addFaultyHost(host) {
		if s.isMeta {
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
