package multiraft

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The disk of node 2 lists the voters 2, 4 and 5, of which the other two have fenced it. Node 4 has since added node 1, which has
// deposed it and committed a value with node 2. The test delivers the messages of node 4, which has missed that election.
func TestOldDiskSupportsNoLeaderThatHasNotNamedItsVoters(t *testing.T) {
	for _, test := range []struct{ isLarge, isHolderLost bool }{{false, false}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("is_large=%t,is_holder_lost=%t", test.isLarge, test.isHolderLost), func(t *testing.T) {
			runCluster(t, 5, func(t *testing.T, c *testCluster) {
				c.setRole(false)
				leader := c.bootstrapGroup(1, 4, 2, 5)
				image := c.copyDisk(2)
				if test.isLarge {
					checkNoError(t, c.changeReplicas(1, 1, 0))
					checkNoError(t, c.changeReplicas(1, 3, 0))
				} else {
					checkNoError(t, c.changeReplicas(1, 1, 5))
				}
				c.waitForConvergence(1, 5*time.Second)
				deposedTerm := leader.group.GetTerm()
				c.network.PartitionHosts([]string{getHostName(1), getHostName(2), getHostName(3)}, []string{getHostName(4), getHostName(5)})
				c.filterMessages(func(m *message) simnet.Action {
					return simnet.Action{Drop: m.kind == raftpb.MsgPreVote && kv.GetNodeID(m.from) != 1}
				})
				checkNoError(t, c.waitForLeader(1, 10*time.Second, 4).proposeValue("acknowledged"))
				c.rollBackHolders(map[kv.NodeID]diskImage{2: image})
				c.nodes[2].peerFences = map[kv.NodeID]*pb.PeerFence{3: {NodeId: 2}, 4: {NodeId: 2}, 5: {NodeId: 2}}
				if test.isHolderLost {
					c.lostNodeID.Store(1)
				}
				c.startNodes(2)
				c.waitUntil(time.Second, "the end of the replay", c.getProcess(2).host.isRecovered.Load)

				requireNoSupport := func() {
					t.Helper()
					if c.attestsTerm(2, deposedTerm) {
						t.Errorf("node_id=2 attests term=%d of a deposed leader: expected a rejection", deposedTerm)
					}
					c.inspectGroup(1, 2, func(g *Group) {
						if g.admitAfterRestart(&message{kind: raftpb.MsgApp, from: leader.group.replicaID, term: deposedTerm}) {
							t.Errorf("node_id=2 admits an append of term=%d from a deposed leader: expected a rejection", deposedTerm)
						}
					})
				}
				requireNoSupport()
				c.filterMessages(func(*message) simnet.Action { return simnet.Action{Drop: true} })
				c.network.HealPartitions()
				c.waitUntil(10*time.Second, "a suspended replica", func() bool { return c.isSuspended(1, 2) })
				requireNoSupport()

				c.network.SetFilter(nil)
				c.startNodes(3)
				if !test.isHolderLost {
					c.startNodes(1)
				}
				c.waitForConvergence(1, 20*time.Second)
				checkValues(t, c.findMachine(1, 2), "acknowledged")
			})
		})
	}
}
