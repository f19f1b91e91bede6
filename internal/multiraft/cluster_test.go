package multiraft

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const testLatency = 100 * time.Microsecond

// testCluster runs hosts with list state machines on a simulated network.
type testCluster struct {
	discardsConflicts bool // For the nodes that start from now on.

	t                     *testing.T
	network               *simnet.Network
	nodes                 map[kv.NodeID]*testNode
	maxLogSize            int64
	allowsMalformedFrames atomic.Bool
	isUnfinalized         atomic.Bool   // No log may get a relocation record.
	dropsPromises         atomic.Bool   // The filters of filterMessages drop the requests for promises too.
	lostNodeID            atomic.Uint32 // No restarted node waits for it.
	oracle                safetyOracle
	splitOutcome          atomic.Int32 // The result of Split.ResolveOutcome.
	voidSplitIDs          sync.Map     // Its keys are the group ids for which that result is SplitVoid instead.
}

// testNode outlives the crashes of its process.
type testNode struct {
	requiredPeerIDs  []kv.NodeID                    // If not nil, the peers of the next start, which a store would get from meta.
	peerFences       map[kv.NodeID]*pb.PeerFence    // The fences of requiredPeerIDs against the node.
	returnedPeerID   kv.NodeID                      // The node counts this peer as lost, although it runs again.
	recordedPosition atomic.Pointer[pb.LogPosition] // If not nil, it keeps the position of the last update for the next start.
	removedPeerIDs   []kv.NodeID                    // The stores that meta lists as removed.
	rejectsUpdates   atomic.Bool                    // Config.UpdateFences fails, as without meta.
	fenceRecord      atomic.Pointer[pb.FenceRecord] // If not nil, it keeps the last update for the next start.
	discardedPeerIDs sync.Map                       // Its keys are the PeerID of each recorded Discard.
	beforeStart      func(*Host)                    // If not nil, it runs between the calls of AddGroup and Start.
	resumption       *pb.ResumptionRecord
	minSnapshotIndex uint64 // The node refuses earlier snapshots, as a store does with UninitializedReplica.SplitIndex.

	cluster          *testCluster
	id               kv.NodeID
	disk             *vfs.MemFS
	flushed          map[uint64]listState // What the next process recovers.
	syncDelay        atomic.Int64         // Nanoseconds.
	readDelay        atomic.Int64         // Nanoseconds.
	isBusy           atomic.Bool
	flushDelay       atomic.Int64 // Nanoseconds.
	flushCount       atomic.Int64
	isFlushPremature atomic.Bool
	process          atomic.Pointer[testProcess]
}

func runCluster(t *testing.T, nodeCount int, test func(*testing.T, *testCluster)) {
	t.Helper()
	runSeededCluster(t, nodeCount, 1, 0, test)
}

func runSeededCluster(t *testing.T, nodeCount int, seed uint64, maxLogSize int64, test func(*testing.T, *testCluster)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, network: simnet.New(seed), nodes: map[kv.NodeID]*testNode{}, maxLogSize: maxLogSize}
		c.oracle = newSafetyOracle(t)
		c.network.SetDefaultLink(simnet.Link{Latency: testLatency})
		for id := range kv.NodeID(nodeCount) {
			c.nodes[id+1] = &testNode{cluster: c, id: id + 1, disk: vfs.NewCrashableMem()}
		}
		defer func() {
			for _, n := range c.nodes {
				if p := n.process.Load(); p != nil && p.getFailure() != nil {
					t.Errorf("node_id=%d failed: %v", n.id, p.getFailure())
				}
				n.crash(simnet.CrashWithResets)
			}
			time.Sleep(time.Minute) // Lets delayed frames expire.
		}()
		c.startNodes(c.listNodeIDs()...)
		test(t, c)
	})
}

// Write receives the servers' logs, and fails the test if one host has sent a frame that another rejects.
func (c *testCluster) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(errMalformedFrame.Error())) && !c.allowsMalformedFrames.Load() {
		c.t.Errorf("%s", line)
	}
	return len(line), nil
}

func getHostName(id kv.NodeID) string { return fmt.Sprint("node", id) }
func getAddress(id kv.NodeID) string  { return getHostName(id) + ":1" }

func (c *testCluster) listNodeIDs(excluded ...kv.NodeID) (ids []kv.NodeID) {
	for id := range kv.NodeID(len(c.nodes)) {
		if !slices.Contains(excluded, id+1) {
			ids = append(ids, id+1)
		}
	}
	return ids
}

func (c *testCluster) getProcess(id kv.NodeID) *testProcess { return c.nodes[id].process.Load() }

func (c *testCluster) startNodes(ids ...kv.NodeID) {
	var starts sync.WaitGroup
	for _, id := range ids {
		starts.Go(func() {
			if err := c.nodes[id].start(); err != nil {
				c.t.Errorf("start node_id=%d: %v", id, err)
			}
		})
	}
	starts.Wait()
}

func checkNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func checkErrorIs(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error=%v: expected %v", err, expected)
	}
}

// start opens a process on the node's disk and attaches its flushed state machines.
func (n *testNode) start(recorded ...*pb.LogPosition) error {
	c := n.cluster
	p := &testProcess{node: n, machines: map[uint64]*listMachine{}, written: map[uint64]listState{}}
	network := c.network.GetHost(getHostName(n.id))
	server, err := transport.NewServer(transport.ServerConfig{
		Network: network, Address: getAddress(n.id), Logger: slog.New(slog.NewTextHandler(c, nil)),
	})
	if err != nil {
		return err
	}
	p.server, p.pool = server, transport.NewPool(transport.PoolConfig{Network: network})
	p.pool.SetClusterID(1)
	config := Config{
		NodeID: n.id, ClusterID: 1, Address: getAddress(n.id), Directory: "log", Server: server, Pool: p.pool,
		FS:          errorfs.Wrap(n.disk, errorfs.InjectorFunc(p.delayOperation)),
		Application: p, ResolveAddress: getAddress, LoopCount: 2, LogSegmentSize: 64 << 10, MaxLogSize: c.maxLogSize,
		IsFlushPremature:  p.node.isFlushPremature.Load,
		IsPeerDispensable: func(nodeID kv.NodeID) bool { return c.lostNodeID.Load() == nodeID },
		IsBusy:            n.isBusy.Load, OnFailure: func(err error) { p.failure.Store(&err) },
		RecordDiscard:        func(discard Discard) error { n.discardedPeerIDs.Store(discard.PeerID, nil); return nil },
		MayRelocateEntries:   func() bool { return !c.isUnfinalized.Load() },
		MayExtendFenceRecord: func() bool { return !c.isUnfinalized.Load() },
		DecodeSplit:          c.decodeSplit, DiscardsConflicts: c.discardsConflicts, Resumption: n.resumption,
	}
	if n.requiredPeerIDs != nil {
		config.UpdateFences = func(_ context.Context, request *pb.UpdateFencesRequest) (*pb.UpdateFencesResponse, error) {
			if n.rejectsUpdates.Load() {
				return nil, kv.NewError(pb.Code_CODE_UNAVAILABLE, "node_id=%d cannot reach the records", n.id)
			}
			if n.recordedPosition.Load() != nil && request.Record != nil && !p.isCrashed.Load() {
				n.recordedPosition.Store(request.Position)
			}
			if n.fenceRecord.Load() != nil && request.Record != nil && !p.isCrashed.Load() {
				n.fenceRecord.Store(request.Record.CloneVT())
			}
			response := &pb.UpdateFencesResponse{
				IsApplied: true, Record: cmp.Or(n.fenceRecord.Load(), &pb.FenceRecord{}), RecordedPosition: n.recordedPosition.Load(),
				RemovedNodeIds: n.removedPeerIDs, AreVotersRecorded: n.recordedPosition.Load() != nil,
			}
			for _, nodeID := range n.requiredPeerIDs {
				if other := (&pb.StorePeer{NodeId: nodeID, Fence: n.peerFences[nodeID]}); nodeID == c.lostNodeID.Load() || nodeID == n.returnedPeerID {
					response.LostPeers = append(response.LostPeers, other)
				} else {
					response.Peers = append(response.Peers, other)
				}
			}
			return response, nil
		}
	}
	if os.Getenv("PERKV_TEST_LOG") != "" {
		config.Logger = slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node_id", n.id)
	}
	if p.host, err = OpenHost(config); err != nil {
		p.close()
		return err
	}
	p.flushed = n.flushed
	n.process.Store(p)
	for groupID, state := range n.flushed {
		if err := p.addGroup(groupID, state, false); err != nil && !errors.Is(err, ErrReplicaRemoved) {
			return err
		}
	}
	if n.beforeStart != nil {
		n.beforeStart(p.host)
	}
	return p.host.Start(context.Background(), recorded...)
}

// crash ends the process and drops what it has not synced or flushed.
func (n *testNode) crash(mode simnet.CrashMode) {
	p := n.process.Swap(nil)
	if p == nil {
		return
	}
	n.cluster.network.CrashHost(getHostName(n.id), mode)
	p.mutex.Lock()
	p.isCrashed.Store(true)
	n.flushed = p.flushed
	n.disk = n.disk.CrashClone(vfs.CrashCloneCfg{})
	p.mutex.Unlock()
	p.close()
}

func (p *testProcess) delayOperation(operation errorfs.Op) error {
	var delay *atomic.Int64
	switch operation.Kind {
	case errorfs.OpFileSync, errorfs.OpFileSyncData:
		delay = &p.node.syncDelay
	case errorfs.OpFileReadAt:
		delay = &p.node.readDelay
	default:
		return nil
	}
	const step = 10 * time.Millisecond
	for start := time.Now(); !p.isCrashed.Load(); {
		remaining := time.Duration(delay.Load()) - time.Since(start)
		if remaining <= 0 {
			break
		}
		time.Sleep(min(step, remaining))
	}
	return nil
}

// bootstrapGroup creates a group, and returns once the first of nodeIDs serves it and all replicas are up to date.
func (c *testCluster) bootstrapGroup(groupID uint64, nodeIDs ...kv.NodeID) *listMachine {
	c.t.Helper()
	c.addGroup(groupID, nodeIDs...)
	leader := c.waitForLeader(groupID, time.Second)
	c.waitForConvergence(groupID, time.Second)
	return leader
}

func (c *testCluster) addGroup(groupID uint64, nodeIDs ...kv.NodeID) {
	state := listState{Index: InitialIndex, Term: InitialTerm, Membership: kv.NewMembership(nodeIDs...)}
	for i, id := range slices.Backward(nodeIDs) {
		checkNoError(c.t, c.getProcess(id).addGroup(groupID, state, i == 0))
		checkNoError(c.t, c.getProcess(id).Flush())
	}
}

// waitUntil returns the virtual time that passed until isDone held.
func (c *testCluster) waitUntil(timeout time.Duration, description string, isDone func() bool) time.Duration {
	c.t.Helper()
	start := time.Now()
	for !isDone() {
		if time.Since(start) > timeout {
			c.t.Fatalf("timeout=%v expired: expected %s\n%s", timeout, description, c.describeReplicas())
		}
		time.Sleep(min(timeout/100, 10*time.Millisecond))
	}
	return time.Since(start)
}

func (c *testCluster) describeReplicas() (description string) {
	for _, id := range c.listNodeIDs() {
		p := c.getProcess(id)
		if p == nil {
			continue
		}
		description += fmt.Sprintf("node_id=%d failure=%v\n", id, p.getFailure())
		if p.host.isRunning() {
			_ = p.host.visitGroups(func(g *Group) {
				description += fmt.Sprintf("  group_id=%d replica_id=%x %v term=%d leader_id=%x applied=%d commit=%d last=%d "+
					"membership={%x}\n", g.id, g.replicaID, g.role, g.term, g.leaderID,
					g.appliedIndex, g.commit, g.lastIndex, g.members)
			})
		}
	}
	return description
}

// findMachine returns nil unless the node runs an initialized replica of the group.
func (c *testCluster) findMachine(groupID uint64, id kv.NodeID) *listMachine {
	p := c.getProcess(id)
	if p == nil {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.machines[groupID]
}

// findLeader returns the serving replica with the highest term, or nil.
func (c *testCluster) findLeader(groupID uint64, excluded ...kv.NodeID) (leader *listMachine) {
	for _, id := range c.listNodeIDs(excluded...) {
		m := c.findMachine(groupID, id)
		if m != nil && m.group.GetLeadership().IsServing && (leader == nil || m.group.GetTerm() > leader.group.GetTerm()) {
			leader = m
		}
	}
	return leader
}

func (c *testCluster) waitForLeader(groupID uint64, timeout time.Duration, excluded ...kv.NodeID) *listMachine {
	c.t.Helper()
	var leader *listMachine
	c.waitUntil(timeout, fmt.Sprint("a leader of group_id=", groupID), func() bool {
		leader = c.findLeader(groupID, excluded...)
		return leader != nil
	})
	return leader
}

// waitForConvergence waits until every running member has the leader's state.
func (c *testCluster) waitForConvergence(groupID uint64, timeout time.Duration) {
	c.t.Helper()
	c.waitUntil(timeout, fmt.Sprint("equal replicas of group_id=", groupID), func() bool {
		leader := c.findLeader(groupID)
		if leader == nil {
			return false
		}
		expected := leader.getState()
		for _, member := range kv.ListReplicas(expected.Membership) {
			id := kv.GetNodeID(member)
			m := c.findMachine(groupID, id)
			if c.getProcess(id) != nil && (m == nil || m.getState().Index != expected.Index ||
				!slices.Equal(m.getState().Values, expected.Values) || m.group.GetTerm() != expected.Term) {
				return false
			}
		}
		return true
	})
}

// changeReplicas repeats ChangeReplicas on the current leader.
func (c *testCluster) changeReplicas(groupID uint64, addNodeID, removeNodeID kv.NodeID) error {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
	defer cancel()
	for {
		err := c.waitForLeader(groupID, 3*time.Second).group.ChangeReplicas(ctx, addNodeID, removeNodeID)
		if !errors.Is(err, ErrNotLeader) {
			return err
		}
	}
}

// filterMessages selects an action for each frame of Raft messages. The first message with a fault decides.
func (c *testCluster) filterMessages(selectAction func(m *message) simnet.Action) {
	c.network.SetFilter(func(_, _ string, info simnet.FrameInfo) simnet.Action {
		if c.dropsPromises.Load() && isPromiseRequest(info) {
			return simnet.Action{Drop: true}
		}
		var f frame
		if info.Method != methodMessages || f.UnmarshalVTUnsafe(info.Payload) != nil {
			return simnet.Action{}
		}
		for d := (decoder{data: f.body}); len(d.data) > 0; {
			if action := selectAction(new(d.readMessage(&f))); action != (simnet.Action{}) {
				return action
			}
		}
		return simnet.Action{}
	})
}

func isPromiseRequest(info simnet.FrameInfo) bool {
	var request pb.RaftPositionRequest
	return info.Method == methodGetPosition && !info.IsReply() && request.UnmarshalVT(info.Payload) == nil && len(request.PromisedTerms) > 0
}

// countFrames counts the frames of each method from now on.
func (c *testCluster) countFrames() *[256]atomic.Int64 {
	counts := new([256]atomic.Int64)
	c.network.SetFilter(func(_, _ string, info simnet.FrameInfo) simnet.Action {
		counts[info.Method].Add(1)
		return simnet.Action{}
	})
	return counts
}

// inspectGroup runs inspect on the loop of the node's replica, with nil if there is none.
func (c *testCluster) inspectGroup(groupID uint64, id kv.NodeID, inspect func(*Group)) {
	l := c.getProcess(id).host.getLoop(groupID)
	_, err := callOnLoop(c.t.Context(), l, func() (bool, error) {
		inspect(l.groups[groupID])
		return true, nil
	})
	checkNoError(c.t, err)
}
