package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/perkv/perkv/internal/testcluster"
)

// restoreOldDisk rolls a disk back, whatever the state of the cluster. Usually one peer misses the lost writes, and
// another, which holds them, crashes at the rollback and stays down for longer than any timeout of a starting node.
func (s *simulation) restoreOldDisk(random *rand.Rand) {
	nodes := s.listActiveNodesOfRole(drawRole(random))
	random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	damaged := nodes[0]
	if !s.beginDamage(damaged.Role) {
		return
	}
	var lagging, holders []*testcluster.Node
	if random.IntN(4) > 0 {
		lagging, holders = nodes[1:2], nodes[2:3]
	}
	for _, n := range lagging {
		n.Kill()
		time.Sleep(drawDuration(random, 0, 3*time.Second))
	}
	image := damaged.CopyDisk()
	time.Sleep(drawDuration(random, 0, drawElement(random, 50*time.Millisecond, 300*time.Millisecond, 4*time.Second)))
	for _, n := range holders {
		n.Kill()
	}
	damaged.RestoreDisk(image)
	s.restartNodes(random, nodes[:1+len(lagging)]...)
	time.Sleep(drawElement(random, 0, 3*time.Second, 15*time.Second))
	s.restartNodes(random, holders...)
}
