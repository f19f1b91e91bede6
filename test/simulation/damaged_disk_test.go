package simulation

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// getMinoritySize returns the largest minority of a Raft group of role.
func (s *simulation) getMinoritySize(role testcluster.Role) int {
	if role == testcluster.RoleMeta {
		return (s.shape.metaCount - 1) / 2
	}
	return (s.shape.replicaCount - 1) / 2
}

// beginDamage permits getMinoritySize losses of a disk for each role. More could take the majority of a group.
func (s *simulation) beginDamage(role testcluster.Role) (isPermitted bool) {
	s.faults.mutex.Lock()
	defer s.faults.mutex.Unlock()
	if s.faults.damageCounts[role] >= s.getMinoritySize(role) {
		return false
	}
	s.faults.damageCounts[role]++
	return true
}

// permitNewNodeID exempts n, whose disk is damaged, from checkNodeIDs.
func (s *simulation) permitNewNodeID(n *testcluster.Node) {
	s.updateNode(n, func(state *nodeFaults) { state.nodeID = 0 })
}

func copyDisks(nodes []*testcluster.Node) map[*testcluster.Node]*vfs.MemFS {
	images := map[*testcluster.Node]*vfs.MemFS{}
	for _, n := range nodes {
		images[n] = n.CopyDisk()
	}
	return images
}

// drawImageAge ranges from a few syncs to more than the GC retention and the repair delay.
func drawImageAge(random *rand.Rand) time.Duration {
	if random.IntN(4) == 0 {
		return drawDuration(random, 4*time.Second, 12*time.Second)
	}
	return drawDuration(random, 0, drawElement(random, 50*time.Millisecond, 300*time.Millisecond, 4*time.Second))
}

func (s *simulation) restoreOldDisk(random *rand.Rand) {
	s.damageDisk(random, func(n *testcluster.Node, random *rand.Rand) {
		image := n.CopyDisk()
		time.Sleep(drawImageAge(random))
		n.RestoreDisk(image)
	})
}

func (s *simulation) corruptDisk(random *rand.Rand) {
	s.damageDisk(random, func(n *testcluster.Node, random *rand.Rand) {
		s.updateNode(n, func(state *nodeFaults) { state.hasBadDisk = true })
		time.Sleep(drawDuration(random, 0, time.Second))
		if _, err := n.FlipBit("", random); err != nil && !errors.Is(err, fs.ErrNotExist) { // Another fault may have emptied the disk.
			s.t.Errorf("flip a bit on %s: %v", n.Name, err)
		}
	})
}

// damageDisk calls crashWithDamage concurrently on up to a minority of a role, whatever the state of the cluster. Usually some
// peers are down meanwhile, and others, which hold the last writes, crash with the damaged nodes or after they have noticed
// that crash. Those holders may stay down for longer than any timeout of a starting node.
func (s *simulation) damageDisk(random *rand.Rand, crashWithDamage func(*testcluster.Node, *rand.Rand)) {
	role := drawRole(random)
	nodes := s.listActiveNodesOfRole(role)
	random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	drawCount := func() int { return 1 + random.IntN(s.getMinoritySize(role)) }
	takeNodes := func(count int) (taken []*testcluster.Node) {
		count = min(count, len(nodes))
		taken, nodes = nodes[:count], nodes[count:]
		return taken
	}
	var damaged, lagging, holders []*testcluster.Node
	for count := drawCount(); len(damaged) < count && s.beginDamage(role); {
		damaged = append(damaged, takeNodes(1)...)
	}
	if len(damaged) == 0 {
		return
	}
	if random.IntN(4) > 0 {
		lagging, holders = takeNodes(drawCount()), takeNodes(drawCount())
	}
	for _, n := range lagging {
		n.Kill()
		time.Sleep(drawDuration(random, 0, 3*time.Second))
	}
	var crashes sync.WaitGroup
	crashSeed := random.Uint64()
	for _, n := range damaged {
		s.permitNewNodeID(n)
		crashRandom := rand.New(rand.NewPCG(crashSeed, 0)) // Equal draws make the nodes lose the same writes.
		crashSeed += random.Uint64N(2)
		crashes.Go(func() { crashWithDamage(n, crashRandom) })
	}
	crashes.Wait()
	time.Sleep(drawElement(random, 0, 0, 1500*time.Millisecond))
	for _, n := range holders {
		n.Kill()
	}
	s.restartNodes(random, slices.Concat(damaged, lagging)...)
	time.Sleep(drawElement(random, 0, 3*time.Second, 15*time.Second))
	s.restartNodes(random, holders...)
}
