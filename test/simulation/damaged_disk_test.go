package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/perkv/perkv/internal/testutil/testcluster"
)

func (s *simulation) restoreOldDisk(random *rand.Rand) {
	s.damageDisk(random, func(n *testcluster.Node) {
		image := n.CopyDisk()
		time.Sleep(drawDuration(random, 0, drawElement(random, 50*time.Millisecond, 300*time.Millisecond, 4*time.Second)))
		n.RestoreDisk(image)
	})
}

func (s *simulation) corruptDisk(random *rand.Rand) {
	s.damageDisk(random, func(n *testcluster.Node) {
		s.updateNode(n, func(state *nodeFaults) { state.hasBadDisk = true })
		time.Sleep(drawDuration(random, 0, time.Second))
		if _, err := n.FlipBit("", random); err != nil {
			s.t.Errorf("flip a bit on %s: %v", n.Name, err)
		}
	})
}

// damageDisk calls crashWithDamage on one node, whatever the state of the cluster. Usually one peer is down meanwhile, and
// another, which holds the node's last writes, crashes with the node or after it has noticed that crash. That holder may
// stay down for longer than any timeout of a starting node.
func (s *simulation) damageDisk(random *rand.Rand, crashWithDamage func(*testcluster.Node)) {
	nodes := s.listActiveNodesOfRole(drawRole(random))
	random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	damaged := nodes[0]
	if !s.beginDamage(damaged.Role) {
		return
	}
	s.updateNode(damaged, func(state *nodeFaults) { state.nodeID = 0 })
	var lagging, holders []*testcluster.Node
	if random.IntN(4) > 0 {
		lagging, holders = nodes[1:2], nodes[2:3]
	}
	for _, n := range lagging {
		n.Kill()
		time.Sleep(drawDuration(random, 0, 3*time.Second))
	}
	crashWithDamage(damaged)
	time.Sleep(drawElement(random, 0, 0, 1500*time.Millisecond))
	for _, n := range holders {
		n.Kill()
	}
	s.restartNodes(random, nodes[:1+len(lagging)]...)
	time.Sleep(drawElement(random, 0, 3*time.Second, 15*time.Second))
	s.restartNodes(random, holders...)
}
