package multiraft

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// diskImage is all that a node keeps across a crash.
type diskImage struct {
	disk    *vfs.MemFS
	flushed map[uint64]listState
}

func (c *testCluster) copyDisk(nodeID kv.NodeID) diskImage {
	p := c.getProcess(nodeID)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return diskImage{c.nodes[nodeID].disk.CrashClone(vfs.CrashCloneCfg{}), p.flushed}
}

// rollBackNode crashes the node and restores image, which no running node can detect.
func (c *testCluster) rollBackNode(nodeID kv.NodeID, image diskImage) {
	n := c.nodes[nodeID]
	n.crash(simnet.CrashSilently)
	n.disk, n.flushed = image.disk, image.flushed
	c.forgetPosition(nodeID)
}

// setRole configures the next start of every node like that of a meta member, or else of a store.
func (c *testCluster) setRole(isMeta bool) {
	c.discardsConflicts = isMeta
	for nodeID, n := range c.nodes {
		if !isMeta {
			n.requiredPeerIDs = c.listNodeIDs(nodeID)
		}
	}
}

// ignorePromisedTerms makes the node respond as the previous release does.
func (c *testCluster) ignorePromisedTerms(nodeID kv.NodeID) {
	p := c.getProcess(nodeID)
	transport.HandleFunc(p.server, methodGetPosition,
		func(ctx context.Context, request *pb.RaftPositionRequest, response *pb.RaftPositionResponse) error {
			request.PromisedTerms = nil
			return p.host.servePosition(ctx, request, response)
		})
}

func (c *testCluster) isSuspended(groupID uint64, nodeID kv.NodeID) bool {
	g := c.findMachine(groupID, nodeID).group
	return g.isSuspended(g.view.Load().voters)
}

func (c *testCluster) attestsTerm(nodeID kv.NodeID, term uint64) bool {
	g := c.findMachine(1, nodeID).group
	return g.AttestTerm(g.replicaID, g.host.GetPosition().Nonce, term)
}

func (c *testCluster) cutLink(firstID, secondID kv.NodeID) {
	c.network.PartitionHosts([]string{getHostName(firstID)}, []string{getHostName(secondID)})
}

// commitWithLostAcknowledgement makes node 1, the leader of groupID, commit a value with node 2 and then node 3. In between,
// node 2 loses the value, restarts, and gets the responses of nodes 3, 4 and 5. Node 1 is isolated afterwards.
func (c *testCluster) commitWithLostAcknowledgement(groupID uint64, image diskImage) {
	c.filterMessages(func(m *message) simnet.Action {
		to := kv.GetNodeID(m.to)
		isAppend := m.groupID == groupID && kv.GetNodeID(m.from) == 1
		return simnet.Action{Hold: isAppend && to == 3, Drop: isAppend && to > 3}
	})
	result := c.findMachine(groupID, 1).startProposal("acknowledged")
	time.Sleep(10 * time.Millisecond)
	c.rollBackNode(2, image)
	c.cutLink(1, 2)
	started := make(chan error, 1)
	go func() { started <- c.nodes[2].start() }()
	c.waitUntil(time.Second, "the responses of three voters", func() bool {
		p := c.getProcess(2)
		return p != nil && !slices.ContainsFunc([]kv.NodeID{3, 4, 5}, func(nodeID kv.NodeID) bool {
			return p.host.peerCheck.state.Load().peers[nodeID].ends == nil
		})
	})
	c.network.ReleaseHeldFrames()
	checkNoError(c.t, <-result)
	c.network.IsolateHost(getHostName(1))
	checkNoError(c.t, <-started)
}

// requireCommitSurvives gives the voters that lack the commit time to elect a leader, and then lets node 3 take part.
func (c *testCluster) requireCommitSurvives(groupID uint64) {
	c.t.Helper()
	c.filterMessages(func(m *message) simnet.Action {
		return simnet.Action{Drop: m.groupID == groupID && kv.GetNodeID(m.from) == 3}
	})
	time.Sleep(5 * time.Second)
	if leader := c.findLeader(groupID, 1); leader != nil {
		c.t.Fatalf("node_id=%d leads without the acknowledged value: expected no leader", leader.getNodeID())
	}
	c.network.SetFilter(nil)
	checkValues(c.t, c.waitForLeader(groupID, 10*time.Second, 1), "acknowledged")
	c.waitUntil(5*time.Second, "the value on node_id=2", func() bool { return len(c.findMachine(groupID, 2).getState().Values) > 0 })
}

// rejectLeaderQueries makes node 1 reject position requests, relayed ones included.
func (c *testCluster) rejectLeaderQueries() {
	p := c.getProcess(1)
	transport.HandleFunc(p.server, methodGetPosition, func(context.Context, *pb.RaftPositionRequest, *pb.RaftPositionResponse) error {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "node_id=1 rejects position requests")
	})
}

func TestCommitWithALostAcknowledgementSurvivesAmongFiveVoters(t *testing.T) {
	for _, test := range []struct{ isMeta, hasOldPeers bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprintf("is_meta=%t,has_old_peers=%t", test.isMeta, test.hasOldPeers), func(t *testing.T) {
			runCluster(t, 5, func(_ *testing.T, c *testCluster) {
				c.setRole(test.isMeta)
				c.bootstrapGroup(1, c.listNodeIDs()...)
				for _, nodeID := range c.listNodeIDs(1, 2) {
					if test.hasOldPeers {
						c.ignorePromisedTerms(nodeID)
					}
				}
				c.rejectLeaderQueries()
				c.commitWithLostAcknowledgement(1, c.copyDisk(2))
				c.requireCommitSurvives(1)
			})
		})
	}
}

// The old disk has the split only in its log, so the new group does not exist when its voters respond.
func TestCommitWithALostAcknowledgementSurvivesInAnUnflushedSplit(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.setRole(false)
		checkNoError(t, c.bootstrapGroup(1, c.listNodeIDs()...).proposeValue("split=2"))
		c.waitForConvergence(2, time.Second)
		c.rejectLeaderQueries()
		c.commitWithLostAcknowledgement(2, c.copyDisk(2))
		c.requireCommitSurvives(2)
	})
}

// restartBesideAnAbsentVoter crashes nodes 1 and 2 of a new group of all nodes, and starts node 2 after calling beforeStart.
func (c *testCluster) restartBesideAnAbsentVoter(beforeStart func()) {
	c.setRole(false)
	c.bootstrapGroup(1, c.listNodeIDs()...)
	c.nodes[1].crash(simnet.CrashSilently)
	c.nodes[2].crash(simnet.CrashSilently)
	beforeStart()
	c.startNodes(2)
}

func TestPromiseCountsOnlyOnceItIsSynced(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.restartBesideAnAbsentVoter(func() { c.nodes[3].syncDelay.Store(int64(time.Hour)) })
		c.waitUntil(5*time.Second, "skipped terms on node_id=3", func() bool { return c.findMachine(1, 3).group.GetTerm() > skippedTermCount })
		time.Sleep(5 * time.Second)
		if !c.isSuspended(1, 2) {
			t.Fatal("node_id=2 counts toward quorums while node_id=3 has not synced the skipped term: expected a suspension")
		}
		c.nodes[3].syncDelay.Store(0)
		c.waitUntil(5*time.Second, "the end of the suspension", func() bool { return !c.isSuspended(1, 2) })
	})
}

// The position in the fence precedes the promise, so it would not reveal a disk that has lost the promise.
func TestPromisePassesNoFence(t *testing.T) {
	for _, ownerID := range []kv.NodeID{2, 3} {
		t.Run(fmt.Sprint("owner_id=", ownerID), func(t *testing.T) {
			runCluster(t, 5, func(t *testing.T, c *testCluster) {
				c.bootstrapGroup(1, c.listNodeIDs()...)
				c.network.SetFilter(func(_, _ string, info simnet.FrameInfo) simnet.Action {
					return simnet.Action{Drop: info.Method != methodGetPosition} // A node without a fencer cannot lift a fence.
				})
				time.Sleep(time.Millisecond)
				fenced, voter := c.getProcess(ownerID).host.getPeer(5-ownerID), c.getProcess(2).host.getPeer(3)
				for _, isFenced := range []bool{true, false} {
					fenced.isFenced.Store(isFenced)
					voter.promiseRequests.addTerm(1, skippedTermCount, 0)
					if terms := voter.collectPromises(); (len(terms) == 0) != isFenced {
						t.Errorf("is_fenced=%t promised_terms=%v: expected a promise only without a fence", isFenced, terms)
					}
				}
				if recorded, synced := voter.getPosition(), c.getProcess(3).host.GetPosition(); !recorded.EqualVT(synced) {
					t.Errorf("recorded position={%v}: expected {%v}, which covers the promise", recorded, synced)
				}
			})
		})
	}
}

func TestPromiseOfAnExcessiveTermIsRejected(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, c.listNodeIDs()...)
		request := &pb.RaftPositionRequest{FromNodeId: 2, ToNodeId: 1, PromisedTerms: map[uint64]uint64{1: math.MaxUint64}}
		if err := c.getProcess(2).host.getPeer(1).callPosition(request, &pb.RaftPositionResponse{}); !kv.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) {
			t.Errorf("error=%v: expected CODE_INVALID_ARGUMENT", err)
		}
		checkNoError(t, leader.proposeValue("value"))
	})
}

// The restarted voter cannot tell whether its disk has lost a group that a later split creates.
func TestRestartedVoterServesInLaterSplitsBesideAnAbsentVoter(t *testing.T) {
	for _, voterCount := range []int{4, 5, 6} {
		t.Run(fmt.Sprint("voter_count=", voterCount), func(t *testing.T) {
			runCluster(t, voterCount, func(t *testing.T, c *testCluster) {
				c.restartBesideAnAbsentVoter(func() {})
				c.waitUntil(5*time.Second, "the end of the suspension", func() bool { return !c.isSuspended(1, 2) })
				c.waitForConvergence(1, 5*time.Second)
				time.Sleep(time.Second) // The comparisons with the running voters end.
				checkNoError(t, c.waitForLeader(1, time.Second).proposeValue("split=2"))
				c.waitUntil(5*time.Second, "the promises for the new group", func() bool {
					return c.findMachine(2, 2) != nil && c.findMachine(2, 2).group.hasPromises.Load()
				})
				c.waitForConvergence(2, 5*time.Second)
			})
		})
	}
}

// Node 1 is a candidate with the forgotten vote of node 2 in flight. Its log has no entry of its term, so it sets no floor.
func TestRestartedVoterAdoptsTheTermOfAPendingCandidate(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		deposedTerm := c.bootstrapGroup(1, 3, 1, 2).group.GetTerm()
		image := c.copyDisk(2)
		c.filterMessages(func(m *message) simnet.Action {
			return simnet.Action{Drop: m.kind != raftpb.MsgVote || kv.GetNodeID(m.to) != 2}
		})
		c.inspectGroup(1, 1, func(g *Group) {
			g.handleMessage(&message{kind: raftpb.MsgTimeoutNow, from: g.leaderID, to: g.replicaID, term: g.term})
		})
		c.waitUntil(time.Second, "the vote of node_id=2", func() bool { return c.findMachine(1, 2).group.GetTerm() > deposedTerm })
		c.filterMessages(func(*message) simnet.Action { return simnet.Action{Drop: true} })
		c.rollBackNode(2, image)
		c.startNodes(2)
		c.waitUntil(time.Second, "the end of the replay", c.getProcess(2).host.isRecovered.Load)
		if pendingIDs := c.getProcess(2).host.ListPendingPeers(); c.findMachine(1, 2).group.GetTerm() == deposedTerm && len(pendingIDs) == 0 {
			t.Errorf("node_id=2 has term=%d and no pending peer: expected node_id=1, whose term a further restart would forget", deposedTerm)
		}
		if c.attestsTerm(2, deposedTerm) {
			t.Errorf("node_id=2 attests term=%d after a vote in a later term: expected a rejection", deposedTerm)
		}
		c.inspectGroup(1, 2, func(g *Group) {
			lastTerm, lastIndex := g.log.GetEnd()
			g.handleMessage(&message{
				kind: raftpb.MsgVote, from: g.voters.replicaIDs[0], to: g.replicaID, term: deposedTerm + 1, logTerm: lastTerm, index: lastIndex,
			})
			if g.handleReady(); g.vote != 0 {
				t.Errorf("node_id=2 has a second vote=%x in term=%d: expected none", g.vote, g.term)
			}
		})
	})
}

// Node 3 has become a voter, and returns on a disk on which it is a learner. It may have voted for node 2, which is down.
func TestLearnerThatMayHaveForgottenItsPromotionSupportsNoLeader(t *testing.T) {
	for _, isLeaderResponding := range []bool{false, true} {
		t.Run(fmt.Sprint("is_leader_responding=", isLeaderResponding), func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				c.setRole(false)
				leader := c.bootstrapGroup(1, 1, 2)
				c.network.SetDefaultLink(simnet.Link{Latency: 20 * time.Millisecond})
				promoted := make(chan error, 1)
				go func() { promoted <- c.changeReplicas(1, 3, 0) }()
				c.waitUntil(time.Second, "a learner on node_id=3", func() bool { return c.getProcess(3).installCount.Load() > 0 })
				image := c.copyDisk(3)
				checkNoError(t, <-promoted)
				time.Sleep(time.Second)
				c.nodes[2].crash(simnet.CrashSilently)
				c.rollBackNode(3, image)
				if !isLeaderResponding {
					c.rejectLeaderQueries()
				}
				c.filterMessages(func(m *message) simnet.Action { return simnet.Action{Drop: m.kind == raftpb.MsgHeartbeat} })
				c.startNodes(3)
				c.waitUntil(time.Second, "the end of the replay", c.getProcess(3).host.isRecovered.Load)
				if c.attestsTerm(3, leader.group.GetTerm()) {
					t.Error("node_id=3 attests the leader's term: expected a rejection")
				}
				c.inspectGroup(1, 3, func(g *Group) {
					if g.voters.selfMask != 0 || g.admitAfterRestart(&message{kind: raftpb.MsgApp, from: leader.group.replicaID, term: g.term}) {
						t.Errorf("node_id=3 has membership={%v}: expected a learner that admits no append", g.membership)
					}
				})
			})
		})
	}
}

func TestMajorityWithSuspectsCountsAMinorityOfOldDisks(t *testing.T) {
	for _, test := range []struct {
		name              string
		quorum            kv.Quorum
		mask, suspectMask uint64
		expected          bool
	}{
		{"three voters have one old disk", kv.Quorum{IncomingMask: 0b111}, 0b001, 0b110, false},
		{"four voters have one old disk", kv.Quorum{IncomingMask: 0b1111}, 0b0011, 0b1100, false},
		{"five voters without a suspect", kv.Quorum{IncomingMask: 0b11111}, 0b00011, 0, false},
		{"five voters with a suspect", kv.Quorum{IncomingMask: 0b11111}, 0b00011, 0b00100, true},
		{"five voters have two old disks", kv.Quorum{IncomingMask: 0b11111}, 0b00001, 0b11110, false},
		{"a suspect counts once", kv.Quorum{IncomingMask: 0b11111}, 0b00011, 0b00010, false},
		{"six voters with one unknown", kv.Quorum{IncomingMask: 0b111111}, 0b000011, 0b111100, false},
		{"six voters with two unknown", kv.Quorum{IncomingMask: 0b111111}, 0b000111, 0b001000, true},
		{"the outgoing three are a majority", kv.Quorum{IncomingMask: 0b1111, OutgoingMask: 0b0111}, 0b0011, 0, true},
		{"the outgoing five have a suspect", kv.Quorum{IncomingMask: 0b01111, OutgoingMask: 0b11111}, 0b00011, 0b10000, true},
	} {
		if actual := (&voterSet{quorum: test.quorum}).hasAnyMajorityWithSuspects(test.mask, test.suspectMask); actual != test.expected {
			t.Errorf("%s: has_majority=%t: expected %t", test.name, actual, test.expected)
		}
	}
}
