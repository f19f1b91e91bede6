package restartsearch

import (
	"context"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

// runMissedSplit is a rollback schedule for the right range of a split that a minority of the voters has missed. One of those is the
// delayed holder, and gets its replica after the restart of the suspect: from the left range's log, or by a snapshot if it has left that range.
func runMissedSplit(r *run) {
	s := &rollback{run: r, images: map[string][]diskImage{}, nodeIDs: map[string]kv.NodeID{}, maxFaultyCount: 2}
	s.lacksReplica, s.delayedFault = true, linkFault{dropsMessages: true}
	stores, parentKey := r.listHosts(false), r.findGroup(targetKey)
	for _, host := range stores {
		s.nodeIDs[host], _ = r.GetNodeID(r.ctx, r.findNode(host)) // It fails only after a violation.
	}
	voters := s.listVoters(parentKey)
	lagging := s.drawHosts(excludeHosts(voters, s.monitor.getState(parentKey).leaderHost), 1+s.random.IntN(len(voters)/2))
	s.logStep("%v has voters=%v; %v get no Raft messages", parentKey, voters, lagging)
	s.links.setFaults(lagging, stores, linkFault{dropsMessages: true})
	spares := excludeHosts(stores, voters...)
	for _, spare := range spares { // Otherwise meta replaces the lagging voters of the right range.
		s.runNodeCommand("node maintain", spare, func(ctx context.Context, nodeID kv.NodeID) error {
			return s.session.MaintainNode(ctx, nodeID, time.Hour)
		})
	}
	s.splitRange("m")
	for index, spare := range s.drawHosts(spares, min(len(lagging), drawElement(s.run, 0, 1, 1, 2))) {
		s.moveReplica("g", lagging[index], spare)
		if index == 0 && s.drawBool(0.8) && !slices.Contains(s.listVoters(s.findGroup("g")), lagging[0]) {
			s.logStep("%s gets Raft messages, but no snapshot", lagging[0])
			s.delayedFault = linkFault{holdsSnapshots: true}
			s.links.setFaults(lagging[:1], stores, s.delayedFault)
		}
	}
	s.sleep(s.drawMilliseconds(100, 3000, 3000))
	s.reserveTimestamps()
	key := s.findGroup(targetKey)
	leader := s.monitor.getState(key).leaderHost
	s.suspects, s.delayed = s.drawHosts(excludeHosts(s.listVoters(key), append(lagging, leader)...), 1), lagging[0]
	s.logStep("%v has leader=%s; suspects=%v", key, leader, s.suspects)
	if s.drawBool(0.6) { // A graceful stop writes the checkpoint of the right range, so the next start replays no split.
		s.stopNode(s.suspects[0])
		s.startNodes(s.suspects[0])
		s.sleep(s.drawMilliseconds(1500))
		s.reserveTimestamps()
	}
	s.copyDisks("before the partition")
	s.startProbes()
	s.startPartition(key, key, s.monitor.getState(key).leaderHost)
	s.links.setFaults(s.listOthers(), s.listOthers(), linkFault{})
	s.writeOnHolders()
	s.failHolders()
	s.runRestartSteps()
}
