package restartsearch

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/perkv/perkv/internal/kv"
)

// runFormerVoters is a rollback schedule whose changes finish while a minority of the voters is cut off. Every other store then crashes.
// The disks of the former voters are rolled back too, since they count for no group.
func runFormerVoters(r *run) {
	s := &rollback{run: r, images: map[string][]diskImage{}, nodeIDs: map[string]kv.NodeID{}, maxFaultyCount: 2}
	stores, key := r.listHosts(false), r.findGroup(targetKey)
	for _, host := range stores {
		s.nodeIDs[host], _ = r.GetNodeID(r.ctx, r.findNode(host)) // It fails only after a violation.
	}
	voters := s.listVoters(key)
	isolated := s.drawHosts(excludeHosts(voters, s.monitor.getState(key).leaderHost), 1+s.random.IntN(len(voters)/2))
	s.holders = excludeHosts(stores, isolated...)
	s.logStep("%v has voters=%v; cut %v off from the other stores", key, voters, isolated)
	s.links.setFaults(isolated, s.holders, droppingLink)
	s.sleep(s.drawMilliseconds(0, 1500, 1500))
	s.reserveTimestamps()
	s.copyHolderDisks("before the change")
	s.startProbes()
	s.changeVoters()
	s.writeOnHolders()

	key = s.findGroup(targetKey)
	s.leader = s.monitor.getState(key).leaderHost
	current := intersectHosts(s.listVoters(key), s.holders)
	s.formerVoters = excludeHosts(intersectHosts(voters, s.holders), current...)
	s.suspects = slices.Concat(s.formerVoters, s.drawHosts(current, (len(s.listVoters(key))-1)/2))
	s.holders = slices.Concat(s.formerVoters, current)
	s.crashNodes(s.holders...)
	s.dropsHeartbeats.Store(false)
	for _, suspect := range s.suspects {
		s.rollBackDisk(suspect)
	}
	s.runRestartSteps()
}

func (s *rollback) copyHolderDisks(name string) {
	for _, host := range s.holders {
		s.images[host] = append(s.images[host], diskImage{name, s.findNode(host).CopyDisk()})
	}
}

// changeVoters runs one or two changes. At a random one of their entries, it copies the disks, and usually keeps the stores' heartbeats
// from recording later positions.
func (s *rollback) changeVoters() {
	var remainingCount atomic.Int32
	remainingCount.Store(1 + s.random.Int32N(drawElement[int32](s.run, 1, 4, 10)))
	dropsHeartbeats := s.drawBool(0.8)
	copyDisks := sync.OnceFunc(func() {
		s.logStep("copy the disks; drops_heartbeats=%t", dropsHeartbeats)
		s.copyHolderDisks("during the change")
		s.dropsHeartbeats.Store(dropsHeartbeats)
	})
	s.onEvent.Store(new(eventHandler(func(groupKey, string, string) {
		if remainingCount.Add(-1) == 0 {
			copyDisks()
		}
	})))
	for range drawElement(s.run, 1, 1, 2) {
		key := s.findGroup(targetKey)
		voters := s.listVoters(key)
		switch kind := drawElement(s.run, "move", "move", "move", "split and move", "resize"); kind {
		case "resize":
			s.replicaCount = drawElement(s.run, excludeCount(len(voters), 3, 4, 5)...)
			s.setReplicaCount(s.replicaCount)
			s.waitForVoters(key, func(voters []string) bool { return len(voters) == s.replicaCount })
		case "split and move":
			s.splitRange("m")
			fallthrough
		default:
			s.moveReplica(targetKey, drawElement(s.run, intersectHosts(voters, s.holders)...), drawElement(s.run, excludeHosts(s.holders, voters...)...))
		}
	}
	s.onEvent.Store(nil)
	copyDisks()
}

func excludeCount(excluded int, counts ...int) []int {
	return slices.DeleteFunc(counts, func(count int) bool { return count == excluded })
}
