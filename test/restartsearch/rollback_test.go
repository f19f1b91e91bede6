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
	suspects      []string  // The nodes whose disks may be rolled back.
	formerVoters  []string  // The suspects that a change has demoted or removed.
	hasLag        bool      // The suspects miss the change.
	lacksReplica  bool      // The delayed holder has missed the split that created the group.
	delayedFault  linkFault // It keeps that holder without a replica.
	leader        string    // The leader or candidate at the partition.
	holders       []string  // The side of the partition that has the leader and the suspects.
	delayed       string    // A holder that gets the writes only after the restart of the suspects, or "".
	participants  []string  // Further holders, with which the change can finish during the partition.
	nearWitnesses []string  // A bare write quorum, which the other side cannot reach.
	witness       string    // A store that is rolled back beside the meta members, or "".
	images        map[string][]diskImage
	nodeIDs       map[string]kv.NodeID // From before the faults.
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
	if r.isMeta && r.drawBool(0.3) {
		s.witness = drawElement(r, r.listHosts(false)...)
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
	for _, host := range excludeHosts(append(slices.Clone(s.suspects), s.witness), "") {
		s.images[host] = append(s.images[host], diskImage{name, s.findNode(host).CopyDisk()})
	}
}

// partitionDuringChange runs change, and starts the partition at a random one of its entries and campaigns, or after its end.
func (s *rollback) partitionDuringChange(key groupKey, change groupChange) {
	var remainingCount atomic.Int32
	if len(change.participants) > 0 && s.drawBool(0.25) {
		s.participants = change.participants
		remainingCount.Store(1)
	} else if change.eventCount > 0 && s.drawBool(selectValue(s.hasLag, 0.2, 0.85)) {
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
		if s.participants != nil {
			s.sleep(300 * time.Millisecond)
		}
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
	if s.lacksReplica {
		s.holders = append(s.holders, s.delayed)
	}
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
	if !s.lacksReplica && s.drawBool(selectValue(s.hasLag, 0.15, 0.35)) {
		s.delayed = drawElement(s.run, excludeHosts(s.holders[1:], s.suspects...)...)
	}
	s.holders = append(s.holders, excludeHosts(s.participants, s.holders...)...)
	others := s.listOthers()
	s.links.setFaults(s.holders, others, droppingLink)
	s.links.setFaults(s.holders[:1], s.holders, linkFault{})
	if s.lacksReplica {
		s.links.setFault(leader, s.delayed, s.delayedFault)
	}
	s.links.setFaults([]string{s.delayed}, s.suspects, droppingLink) // It must not learn the positions that the suspects lose.
	s.Network.ReleaseHeldFrames()
	isServiceCut := s.drawBool(selectValue(s.isMeta, 0.3, 0.85)) // Meta acknowledges nothing without the stores.
	if isServiceCut {
		s.links.setFaults(s.holders, s.listHosts(!s.isMeta), droppingLink)
	}
	if s.isMeta && !isServiceCut && s.drawBool(0.6) {
		s.nearWitnesses = s.drawHosts(s.listHosts(false), 2)
		farWitnesses := excludeHosts(s.listHosts(false), s.nearWitnesses...)
		s.logStep("only the witnesses %v are on the side of the holders", s.nearWitnesses)
		s.links.setFaults(slices.Concat(s.holders, s.nearWitnesses), slices.Concat(others, farWitnesses), droppingLink)
	}
	s.logStep("partition holders=%v from the others; voters=%v outgoing=%v is_cut_from_other_role=%t",
		s.holders, s.monitor.listHosts(membership.Voters...), s.monitor.listHosts(membership.OutgoingVoters...), isServiceCut)
	if s.drawBool(0.2) { // A slow disk delays the applies of its node, and lets a leader commit without its own sync.
		host, delay := drawElement(s.run, leader, drawElement(s.run, s.listHosts(s.isMeta)...)), s.drawMilliseconds(50, 300)
		s.logStep("  the syncs of %s take %v", host, delay)
		s.findNode(host).SetSyncDelay(delay)
	}
	isStaggered := !s.lacksReplica && s.drawBool(selectValue(s.hasLag || s.delayed != "", 0.25, 0.8))
	for _, host := range intersectHosts(others, s.monitor.listHosts(kv.ListReplicas(membership)...)) {
		if appendCount := drawElement(s.run, 0, 1, 1, 1, 2); isStaggered && appendCount > 0 {
			s.logStep("  %s still gets append_count=%d from %s, and can respond", host, appendCount, leader)
			s.links.setFault(leader, host, linkFault{remainingAppendCount: appendCount})
			s.links.setFault(host, leader, linkFault{})
		}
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
	isVoter := func(key groupKey) bool { return slices.Contains(slices.Concat(s.monitor.listVoterSets(key)...), host) }
	if !s.isMeta && !slices.Contains(excludeHosts(s.suspects, s.formerVoters...), host) && !slices.ContainsFunc(s.monitor.listGroups(false), isVoter) {
		return true // A store that is no voter counts for no group.
	}
	if s.limitFaultyCount(); !slices.Contains(s.faultyHosts, host) && len(s.faultyHosts) < s.maxFaultyCount {
		s.faultyHosts = append(s.faultyHosts, host)
	}
	return slices.Contains(s.faultyHosts, host)
}

func (s *rollback) writeOnHolders() {
	s.sleep(s.drawMilliseconds(2, 20, 40))
	if s.delayed != "" {
		if s.drawBool(selectValue(s.lacksReplica, 0.8, 0.3)) && *hasRunningLostStores && !s.isMeta {
			s.declareHolderLost(s.leader)
		}
		s.logStep("hold the Raft messages from %s to %s", s.leader, s.delayed)
		s.links.setFault(s.leader, s.delayed, linkFault{holdsMessages: true, holdsSnapshots: s.lacksReplica})
	}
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

// failHolders crashes the suspects and rolls them back. The other holders crash with them, stop, or keep running. Sometimes further
// nodes crash too, and restart at once.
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
	var bystanders []string
	if s.drawBool(selectValue(s.isMeta, 0.4, 0.15)) {
		candidates := slices.Concat(s.listHosts(!s.isMeta), s.drawHosts(s.listOthers(), s.random.IntN(3)))
		bystanders = excludeHosts(s.drawHosts(candidates, drawElement(s.run, 1, 2, 9)), s.witness)
	}
	s.crashNodes(slices.Concat(crashed, bystanders)...)
	for _, suspect := range s.suspects {
		s.rollBackDisk(suspect)
	}
	if s.witness != "" {
		s.logStep("roll %s back to its image from at the partition", s.witness)
		s.findNode(s.witness).RestoreDisk(s.images[s.witness][1].disk)
		s.connectHosts([]string{s.witness}, slices.Concat(s.listOthers(), excludeHosts(s.listHosts(false), s.nearWitnesses...)))
		s.startNodes(s.witness)
	}
	s.startNodes(bystanders[min(len(bystanders), drawElement(s.run, 0, 0, 1)):]...)
	for _, host := range stopped {
		s.links.setFaults([]string{host}, s.listHosts(!s.isMeta), linkFault{})
		s.stopNode(host)
	}
	s.links.setFaults(s.suspects, excludeHosts(s.holders, s.suspects...), droppingLink)
	s.links.setFaults(s.suspects, s.listHosts(!s.isMeta), linkFault{})
	s.links.setFaults(s.suspects, excludeHosts(s.nearWitnesses, s.witness), droppingLink)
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
