package restartsearch

import (
	"slices"

	"github.com/perkv/perkv/internal/kv"
)

// runSecondCrash is a rollback schedule with two episodes, between which one holder stays down. The first suspect restarts beside the
// running second one, and may catch up. Both then crash, and return on earlier states.
func runSecondCrash(r *run) {
	s := &rollback{run: r, images: map[string][]diskImage{}, nodeIDs: map[string]kv.NodeID{}, maxFaultyCount: 2}
	stores, key := r.listHosts(false), r.findGroup(targetKey)
	for _, host := range stores {
		s.nodeIDs[host], _ = r.GetNodeID(r.ctx, r.findNode(host)) // It fails only after a violation.
	}
	leader := s.monitor.getState(key).leaderHost
	s.suspects = append([]string{leader}, s.drawHosts(excludeHosts(s.listVoters(key), leader), len(s.listVoters(key))/2-1)...)
	if s.drawBool(0.3) {
		slices.Reverse(s.suspects)
	}
	s.logStep("%v has leader=%s voters=%v; suspects=%v", key, leader, s.listVoters(key), s.suspects)
	s.reserveTimestamps()
	s.copyDisks("before the change")
	s.dropsHeartbeats.Store(s.drawBool(0.8))
	s.startPartition(key, key, leader)
	s.delayed = ""
	first, absent := s.suspects[0], excludeHosts(s.holders, s.suspects...)
	if s.drawBool(0.5) { // The second suspect fences the absent holder before the write.
		s.links.setFaults(excludeHosts(s.suspects, leader), absent, droppingLink)
		s.links.setFaults(excludeHosts(s.suspects, leader), s.listHosts(true), linkFault{})
		s.sleep(s.drawMilliseconds(1200))
		s.copyDisks("after the fence")
	}
	s.writeOnHolders()
	s.crashNodes(append(absent, first)...)
	s.rollBackDisk(first)
	s.links.setFaults(excludeHosts(stores, absent...), slices.Concat(stores, s.listHosts(true)), linkFault{})
	if s.drawBool(0.4) {
		s.logStep("%s gets no entries", first)
		s.links.setFaults([]string{first}, stores, linkFault{dropsMessages: true})
	}
	s.startNodes(first)
	for range 1 + s.random.IntN(3) {
		s.sleep(s.drawMilliseconds(300, 700, 1500))
		s.copyDisks("between the crashes")
		drawElement(s.run, func() { s.startWrite(targetKey) }, s.changeAfterRollback, s.startProbes)()
	}
	s.sleep(s.drawMilliseconds(5, 100, 700))
	s.crashNodes(slices.Concat(s.suspects, s.drawHosts(s.listOthers(), drawElement(s.run, 0, 0, 1)))...)
	s.dropsHeartbeats.Store(false)
	for _, suspect := range s.suspects {
		if image := drawElement(s.run, s.images[suspect]...); s.drawBool(0.7) && s.addFaultyHost(suspect) {
			s.logStep("roll %s back to its image from %s", suspect, image.name)
			s.findNode(suspect).RestoreDisk(image.disk)
		}
	}
	s.links.setFaults(excludeHosts(stores, absent...), excludeHosts(stores, absent...), linkFault{})
	s.startNodes(s.listOthers()...)
	if s.drawBool(0.5) { // The first suspect records its caught-up groups again, while it awaits the second one too.
		s.startNodes(first)
		s.sleep(s.drawMilliseconds(5, 700, 2500))
		s.crashNodes(first)
	}
	s.runRestartSteps()
}
