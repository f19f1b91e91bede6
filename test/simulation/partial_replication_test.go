package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// drawLeader returns the meta leader or the leader of a random key. It returns a random node of role if meta does not respond.
func (s *simulation) drawLeader(random *rand.Rand, role testcluster.Role) *testcluster.Node {
	ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
	defer cancel()
	var leader *testcluster.Node
	if role == testcluster.RoleMeta {
		leader, _ = s.cluster.FindMetaLeader(ctx)
	} else {
		leader, _ = s.cluster.FindRangeLeader(ctx, s.drivers[0].GetKey(random.IntN(s.keyCount)))
	}
	if nodes := s.listActiveNodesOfRole(role); !slices.Contains(nodes, leader) {
		return drawElement(random, nodes...)
	}
	return leader
}

// separateNodes holds the traffic between side, whose nodes have one role, and the other nodes of that role.
func (s *simulation) separateNodes(side ...*testcluster.Node) (release func()) {
	signs := map[string]int{}
	for _, n := range s.listActiveNodesOfRole(side[0].Role) {
		signs[n.Name] = -1
	}
	for _, n := range side {
		signs[n.Name] = 1
	}
	return s.holdDirections(func(from, to string) bool { return signs[from]*signs[to] < 0 })
}

// replicatePartially lets a leader reach only a few followers at a time, and others in each round. Its messages to the rest are
// held, and are delivered in a later round. Between two rounds it reaches none, and the followers of the last round may restart,
// with or without the entries that they have just acknowledged. Only the final round outlasts an election timeout.
func (s *simulation) replicatePartially(random *rand.Rand) {
	role := drawRole(random)
	leader := s.drawLeader(random, role)
	followers := slices.DeleteFunc(s.listActiveNodesOfRole(role), func(n *testcluster.Node) bool { return n == leader })
	drawSide := func() []*testcluster.Node {
		random.Shuffle(len(followers), func(a, b int) { followers[a], followers[b] = followers[b], followers[a] })
		return append([]*testcluster.Node{leader}, followers[:drawElement(random, 1, 1, 1, 2)]...)
	}
	sleepDuringRound := func() { time.Sleep(drawDuration(random, 0, 200*time.Millisecond)) }
	for range drawElement(random, 1, 1, 2, 3) {
		side := drawSide()
		release, images := s.separateNodes(side...), copyDisks(side[1:])
		sleepDuringRound()
		for _, n := range side[1:] {
			if random.IntN(3) == 0 {
				continue
			}
			if n.CutPower(drawKeptPercent(random)); s.beginDamage(role) {
				s.permitNewNodeID(n)
				n.RestoreDisk(images[n])
			}
		}
		release()
		release = s.separateNodes(leader)
		for _, n := range side[1:] {
			s.startNode(n)
		}
		sleepDuringRound()
		release()
	}
	defer s.separateNodes(drawSide()...)()
	time.Sleep(drawDuration(random, 0, 4*time.Second))
}
