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
	c.requireRecoveryFromRandomStarts(random, 1, holderIDs[len(holderIDs)-1], nil, func() {})
	checkValues(c.t, c.waitForLeader(1, 5*time.Second), "acknowledged")
}

// TestRandomRollbacksBesideALostVoter is TestRandomRollbacks with five voters and dropped position queries. One holder of the value
// is lost at a random time, before or after it has started on its old disk.
func TestRandomRollbacksBesideALostVoter(t *testing.T) {
	testtier.RequireIntegration(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runSeededCluster(t, 5, seed, 0, func(t *testing.T, c *testCluster) {
				random, holderIDs := rand.New(rand.NewPCG(seed, 1)), []kv.NodeID{1, 2, 3}
				random.Shuffle(len(holderIDs), func(i, j int) { holderIDs[i], holderIDs[j] = holderIDs[j], holderIDs[i] })
				c.setRole(false)
				c.commitOnHolders(holderIDs, holderIDs[:2])
				remainingStepCount := random.IntN(5)
				c.requireRecoveryFromRandomStarts(random, 1, holderIDs[2], nil, func() {
					if remainingStepCount--; remainingStepCount == -1 {
						c.lostNodeID.Store(holderIDs[0])
						c.nodes[holderIDs[0]].crash(simnet.CrashSilently)
					}
					c.dropRandomPositionQueries(random)
				})
				checkValues(t, c.waitForLeader(1, 5*time.Second), "acknowledged")
			})
		})
	}
}

// requireRecoveryFromRandomStarts crashes and fences nodes at random, and starts them while links fail, most often those of holderID.
// It calls setFilter at each change of the links. Once every node runs and the network has healed, groupID must converge.
// leaderFences are the fences against node 1.
func (c *testCluster) requireRecoveryFromRandomStarts(
	random *rand.Rand, groupID uint64, holderID kv.NodeID, leaderFences map[kv.NodeID]*pb.PeerFence, setFilter func(),
) {
	nodeIDs := c.listNodeIDs()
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
	c.nodes[1].peerFences = leaderFences
	var starts sync.WaitGroup
	for _, nodeID := range nodeIDs {
		if c.getProcess(nodeID) == nil {
			delay := time.Duration(random.IntN(3)*random.IntN(2000)) * time.Millisecond
			starts.Go(func() {
				if time.Sleep(delay); nodeID == c.lostNodeID.Load() {
					return
				}
				if err := c.nodes[nodeID].start(); err != nil && nodeID != c.lostNodeID.Load() {
					c.t.Errorf("start node_id=%d: %v", nodeID, err)
				}
			})
		}
	}
	for range 8 {
		c.network.HealPartitions()
		setFilter()
		for range random.IntN(2 * len(nodeIDs)) {
			c.network.BlockLink(getHostName(nodeIDs[random.IntN(len(nodeIDs))]), getHostName(nodeIDs[random.IntN(len(nodeIDs))]))
		}
		if random.IntN(2) == 0 {
			c.network.IsolateHost(getHostName(holderID))
		}
		sleepUpTo(random, 2*time.Second)
	}
	starts.Wait()
	c.network.HealPartitions()
	c.network.SetFilter(nil)
	c.waitForConvergence(groupID, 30*time.Second)
}

// TestRandomRollbacksToOutdatedImages is TestRandomRollbacks with five voters, dropped position queries, and images that may precede
// the change from three voters or the split that creates the group.
func TestRandomRollbacksToOutdatedImages(t *testing.T) {
	testtier.RequireIntegration(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runSeededCluster(t, 5, seed, 0, func(_ *testing.T, c *testCluster) {
				c.recoverFromOutdatedImages(rand.New(rand.NewPCG(seed, 0)))
			})
		})
	}
}

func (c *testCluster) recoverFromOutdatedImages(random *rand.Rand) {
	c.setRole(false)
	holderIDs := []kv.NodeID{1, 2, 3}
	random.Shuffle(len(holderIDs), func(i, j int) { holderIDs[i], holderIDs[j] = holderIDs[j], holderIDs[i] })
	groupID, images := c.createGroupWithRandomImages(random, holderIDs[:2])
	c.commitOnFirstNodes(groupID)
	var ownerIDs []kv.NodeID
	if groupID == 1 && random.IntN(2) == 0 { // A fence reveals a leader's disk that lacks the split.
		ownerIDs = slices.DeleteFunc(c.listNodeIDs(1, holderIDs[0], holderIDs[1]), func(kv.NodeID) bool { return random.IntN(5) == 0 })
	}
	leaderFences := c.crashAndFenceFirstNode(ownerIDs...)
	c.rollBackHolders(images)
	c.requireRecoveryFromRandomStarts(random, groupID, holderIDs[2], leaderFences, func() { c.dropRandomPositionQueries(random) })
	checkValues(c.t, c.waitForLeader(groupID, 5*time.Second), "acknowledged")
	c.waitForConvergence(1, 30*time.Second)
}

// createGroupWithRandomImages creates a group of five voters by a membership change, a split or both. It returns the id of the group,
// and for each of nodeIDs an image from before or after a random one of those steps.
func (c *testCluster) createGroupWithRandomImages(random *rand.Rand, nodeIDs []kv.NodeID) (uint64, map[kv.NodeID]diskImage) {
	groupID, voterIDs := uint64(1), c.listNodeIDs()
	var steps []func()
	history := random.IntN(3)
	if history != 0 {
		voterIDs, steps = voterIDs[:3], append(steps, c.growGroup)
	}
	parent := c.bootstrapGroup(1, voterIDs...)
	if history != 1 {
		groupID, steps = 2, append(steps, func() { c.splitGroup(parent) })
	}
	images := map[kv.NodeID]diskImage{}
	for stepCount := range len(steps) + 1 {
		if stepCount > 0 {
			steps[stepCount-1]()
		}
		for _, nodeID := range nodeIDs {
			if random.IntN(stepCount+1) == 0 { // Reservoir sampling selects each stepCount with equal probability.
				if random.IntN(2) == 0 {
					checkNoError(c.t, c.getProcess(nodeID).Flush())
				}
				images[nodeID] = c.copyDisk(nodeID)
			}
		}
	}
	return groupID, images
}

// dropRandomPositionQueries drops the position queries that a random subset of the nodes sends, or that another subset receives.
func (c *testCluster) dropRandomPositionQueries(random *rand.Rand) {
	isSenderDropped, isReceiverDropped := map[kv.NodeID]bool{}, map[kv.NodeID]bool{}
	for _, nodeID := range c.listNodeIDs() {
		isSenderDropped[nodeID], isReceiverDropped[nodeID] = random.IntN(5) == 0, random.IntN(4) == 0
	}
	c.dropPositionQueries(func(request *pb.RaftPositionRequest) bool {
		return isSenderDropped[request.FromNodeId] || isReceiverDropped[request.ToNodeId]
	})
}
