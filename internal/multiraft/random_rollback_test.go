package multiraft

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// TestRandomRollbacks commits a value on a bare majority, crashes its holders and some other voters, and rolls a minority back.
// The nodes start in a random order, while links fail at random. The group must then recover, with the value.
func TestRandomRollbacks(t *testing.T) {
	testtier.RequireIntegration(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		for _, voterCount := range []int{3, 4, 5, 6} {
			t.Run(fmt.Sprintf("seed=%d,voter_count=%d", seed, voterCount), func(t *testing.T) {
				runSeededCluster(t, voterCount, seed, 0, func(_ *testing.T, c *testCluster) {
					c.recoverFromRandomRollbacks(rand.New(rand.NewPCG(seed, uint64(voterCount))))
				})
			})
		}
	}
}

func (c *testCluster) recoverFromRandomRollbacks(random *rand.Rand) {
	c.setRole(false)
	nodeIDs := c.listNodeIDs()
	holderIDs := slices.Clone(nodeIDs[:len(nodeIDs)/2+1])
	random.Shuffle(len(holderIDs), func(i, j int) { holderIDs[i], holderIDs[j] = holderIDs[j], holderIDs[i] })
	rolledBackIDs := holderIDs[:(len(nodeIDs)-1)/2]
	c.commitOnHolders(holderIDs, rolledBackIDs)
	for _, nodeID := range nodeIDs {
		if random.IntN(3) == 0 {
			c.nodes[nodeID].crash(simnet.CrashSilently)
		}
		// The followers have exchanged no message, so any of them may have fenced another before the commit.
		c.nodes[nodeID].peerFences = map[kv.NodeID]*pb.PeerFence{}
		for _, ownerID := range c.listNodeIDs(1, nodeID) {
			if nodeID != 1 && random.IntN(3) == 0 {
				c.nodes[nodeID].peerFences[ownerID] = &pb.PeerFence{NodeId: nodeID}
			}
		}
	}
	var starts sync.WaitGroup
	for _, nodeID := range nodeIDs {
		if c.getProcess(nodeID) == nil {
			delay := time.Duration(random.IntN(3)*random.IntN(2000)) * time.Millisecond
			starts.Go(func() {
				time.Sleep(delay)
				if err := c.nodes[nodeID].start(); err != nil {
					c.t.Errorf("start node_id=%d: %v", nodeID, err)
				}
			})
		}
	}
	for range 8 {
		c.network.HealPartitions()
		for range random.IntN(2 * len(nodeIDs)) {
			c.network.BlockLink(getHostName(nodeIDs[random.IntN(len(nodeIDs))]), getHostName(nodeIDs[random.IntN(len(nodeIDs))]))
		}
		if random.IntN(2) == 0 {
			c.network.IsolateHost(getHostName(holderIDs[len(holderIDs)-1]))
		}
		sleepUpTo(random, 2*time.Second)
	}
	starts.Wait()
	c.network.HealPartitions()
	c.waitForConvergence(1, 30*time.Second)
	checkValues(c.t, c.waitForLeader(1, 5*time.Second), "acknowledged")
}
