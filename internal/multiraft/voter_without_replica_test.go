package multiraft

import (
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
)

// bootstrapOnFirstNodes creates replicaCount replicas of group 1, which has five voters, as a split does that the others have missed.
func (c *testCluster) bootstrapOnFirstNodes(replicaCount kv.NodeID) *listMachine {
	state := listState{Index: InitialIndex, Term: InitialTerm, Membership: kv.NewMembership(1, 2, 3, 4, 5)}
	for id := replicaCount; id > 0; id-- {
		checkNoError(c.t, c.getProcess(id).addGroup(1, state, id == 1))
		checkNoError(c.t, c.getProcess(id).Flush())
	}
	return c.waitForLeader(1, time.Second)
}

// Node 1 is declared lost, but still leads. Node 2 acknowledges a value and loses it. Node 5 gets its replica from node 1 only after the
// restart of node 2, and then crashes.
func TestLostLeaderCompletesNoQuorumWithAVoterThatHadNoReplica(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.setRole(false)
		var reachesFifthNode, isPartitioned atomic.Bool
		c.filterMessages(func(m *message) simnet.Action {
			from, to := kv.GetNodeID(m.from), kv.GetNodeID(m.to)
			return simnet.Action{
				Hold: from == 1 && to == 5 && !reachesFifthNode.Load(),
				Drop: from != 1 && to == 5 || isPartitioned.Load() && (from == 1 && (to == 3 || to == 4) || from != 1 && to == 1 && from != 5 && from != 2),
			}
		})
		leader := c.bootstrapOnFirstNodes(4)
		time.Sleep(2 * splitSnapshotDelayTicks * tickInterval)
		isPartitioned.Store(true)
		image := c.copyDisk(2)
		result := leader.startProposal("acknowledged")
		time.Sleep(100 * time.Millisecond)
		c.lostNodeID.Store(1)
		c.rejectLeaderQueries()
		c.rollBackNode(2, image)
		c.cutLink(1, 2)
		c.startNodes(2)
		time.Sleep(50 * time.Millisecond)
		reachesFifthNode.Store(true)
		c.network.ReleaseHeldFrames()
		time.Sleep(300 * time.Millisecond)
		c.network.IsolateHost(getHostName(1))
		c.nodes[5].crash(simnet.CrashSilently)
		c.network.SetFilter(nil)
		err := <-result // The commit may fail, if node 5 has promised a later term first.
		time.Sleep(8 * time.Second)
		c.startNodes(5)
		if elected := c.waitForLeader(1, 10*time.Second, 1); err == nil {
			checkValues(t, elected, "acknowledged")
		}
	})
}

func TestVoterWithoutAReplicaPromisesOnlyForAKnownReplicaID(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		const term, unnamedGroupID, missingGroupID, removedGroupID = skippedTermCount, 1, 2, 3
		replicaID, voter := kv.NewReplicaID(1, 2), c.getProcess(1).host.getPeer(2)
		l := c.getProcess(2).host.getLoop(removedGroupID)
		c.inspectGroup(removedGroupID, 2, func(*Group) { l.findReplica(removedGroupID, replicaID, true).removeReplica() })
		voter.promiseRequests.addTerm(unnamedGroupID, term, 0)
		voter.promiseRequests.addTerm(missingGroupID, term, replicaID)
		voter.promiseRequests.addTerm(removedGroupID, term, replicaID)
		if terms, expected := voter.collectPromises(), (map[uint64]uint64{missingGroupID: term, removedGroupID: term}); !maps.Equal(terms, expected) {
			t.Errorf("promised_terms=%v: expected %v", terms, expected)
		}
		c.nodes[2].crash(simnet.CrashWithResets)
		c.startNodes(2)
		for groupID, expectedTerm := range map[uint64]uint64{unnamedGroupID: 0, missingGroupID: term, removedGroupID: 0} {
			c.inspectGroup(groupID, 2, func(g *Group) {
				if (g == nil) != (expectedTerm == 0) || g != nil && g.term != expectedTerm {
					t.Errorf("group_id=%d has_replica=%t: expected term=%d, which is 0 without a replica", groupID, g != nil, expectedTerm)
				}
			})
		}
	})
}

// Nodes 4 and 5 have no replica, and restart beside the lost node 1. The two holders need the vote of one of them.
func TestRestartedVotersWithoutAReplicaVoteBesideALostVoter(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.setRole(false)
		c.dropMessagesOf(4, 5)
		checkNoError(t, c.bootstrapOnFirstNodes(3).proposeValue("value"))
		for _, nodeID := range []kv.NodeID{1, 4, 5} {
			c.nodes[nodeID].crash(simnet.CrashSilently)
		}
		c.lostNodeID.Store(1)
		c.network.SetFilter(nil)
		c.startNodes(4, 5)
		checkValues(t, c.waitForLeader(1, 20*time.Second), "value")
	})
}
