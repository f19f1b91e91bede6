package multiraft

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/simnet"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Node 1 is declared lost, but may still lead. Node 2 has fenced it by its second start, which must not end the need for promises.
func TestSecondRestartBesideALostVoterStillNeedsPromises(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.setRole(false)
		c.bootstrapGroup(1, c.listNodeIDs()...)
		c.network.IsolateHost(getHostName(1))
		c.lostNodeID.Store(1)
		c.nodes[2].fenceRecord.Store(&pb.FenceRecord{})
		c.dropsPromises.Store(true)
		c.filterMessages(func(*message) simnet.Action { return simnet.Action{} })
		for startIndex := range 2 {
			c.nodes[2].crash(simnet.CrashSilently)
			c.startNodes(2)
			if time.Sleep(5 * time.Second); !c.isSuspended(1, 2) {
				t.Fatalf("node_id=2 is not suspended after start_index=%d: expected a wait for promises", startIndex)
			}
		}
		c.dropsPromises.Store(false)
		c.waitUntil(10*time.Second, "the end of the wait in the record of node_id=2", func() bool {
			return !c.isSuspended(1, 2) && len(c.nodes[2].fenceRecord.Load().PendingNodeIds) == 0
		})
	})
}

// Node 1 is declared lost, but still leads. The old disk of node 2 lacks the split, so its replica of group 2 is newer than the start.
func TestCommitOfALostLeaderSurvivesInAForgottenSplit(t *testing.T) {
	runCluster(t, 5, func(_ *testing.T, c *testCluster) {
		c.setRole(false)
		parent := c.bootstrapGroup(1, c.listNodeIDs()...)
		image := c.copyDisk(2)
		c.splitGroup(parent)
		c.lostNodeID.Store(1)
		c.rejectLeaderQueries()
		c.commitWithLostAcknowledgement(2, image)
		c.requireCommitSurvives(2)
	})
}

// The lost node 1 has returned, and the restarted node 2 has not needed promises in the group that splits.
func TestLaterSplitBesideAReturnedVoterSkipsNoTerms(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.setRole(false)
		c.bootstrapGroup(1, 1, 3, 4)
		c.bootstrapGroup(3, c.listNodeIDs()...) // It makes node 2 need promises at all.
		c.nodes[2].crash(simnet.CrashSilently)
		c.nodes[2].returnedPeerID = 1
		c.startNodes(2)
		time.Sleep(3 * time.Second)
		checkNoError(t, c.changeReplicas(1, 2, 0))
		checkNoError(t, c.changeReplicas(1, 5, 0))
		c.waitForConvergence(1, time.Second)
		c.splitGroup(c.waitForLeader(1, time.Second))
		time.Sleep(3 * time.Second)
		if term := c.findMachine(2, 2).group.GetTerm(); term > skippedTermCount {
			t.Errorf("group_id=2 has term=%d: expected no skipped terms", term)
		}
	})
}
