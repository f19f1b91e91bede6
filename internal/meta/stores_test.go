package meta

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func getStoreState(status *pb.GetStatusResponse, nodeID kv.NodeID) string {
	index := slices.IndexFunc(status.Stores, func(store *pb.NodeStatus) bool { return store.NodeId == nodeID })
	if index < 0 {
		return "absent"
	}
	return status.Stores[index].State
}

func TestFirstRangeIsCreatedOnceEnoughStoresAreUp(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.initializeCluster(nil)
		stores := c.addStores("a", "b")
		time.Sleep(time.Second)
		if problems := c.getStatus().Problems; len(problems) != 1 ||
			!strings.Contains(problems[0], "2 stores are ready") {
			c.Errorf("problems=%q, expected the missing store", problems)
		}
		located := &pb.LocateRangesResponse{}
		c.requireCode(
			c.callLeader(transport.MethodLocateRanges, &pb.LocateRangesRequest{}, located),
			pb.Code_CODE_UNAVAILABLE,
		)
		c.addStores("c", "c")
		for range 3 {
			time.Sleep(150 * time.Millisecond)
			c.failOver()
		}
		c.waitForStatus("the range is reported", 5*time.Second, (*pb.GetStatusResponse).GetIsDirectoryComplete)
		c.requireSuccess(c.callLeader(transport.MethodLocateRanges, &pb.LocateRangesRequest{Key: []byte("k")}, located))
		time.Sleep(time.Second)
		response, _ := stores[0].getResult()
		c.ranges.stopStores()
		if route := located.Routes[0]; len(c.ranges.firstRanges) != 1 || response.FirstRange != nil ||
			len(route.Nodes) != 3 {
			c.Errorf("first ranges=%v, route=%v: expected one range, no longer sent", c.ranges.firstRanges, route)
		}
	})
}

func TestFailoverKeepsStoreStatesAndRepairDelay(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		stores := c.startServing(&pb.ClusterSettings{StoreRepairDelayMs: 20_000}, "a", "b", "c")
		c.ranges.splitRange(12)
		c.addStores("c")
		time.Sleep(5 * time.Second)
		stores[2].stopStore()
		stopTime := time.Now()
		time.Sleep(4 * time.Second)
		for status := c.getStatus(); status.UnderReplicatedRangeCount > 0; status = c.getStatus() {
			if status.RangeCount != 12 || getStoreState(status, stores[0].nodeID) != "up" ||
				getStoreState(status, stores[2].nodeID) != "down" || time.Since(stopTime) > time.Minute {
				c.Fatalf("status=%v after %s", status, time.Since(stopTime))
			}
			time.Sleep(3 * time.Second)
			c.failOver()
		}
		if time.Since(stopTime) < 20*time.Second {
			c.Errorf("repaired after %s, expected the repair delay", time.Since(stopTime))
		}
	})
}

func TestRegistrationIsIdempotentAndRefusesCopies(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		store := c.startServing(nil, "a", "b", "c")[0]
		time.Sleep(time.Second)
		response := &pb.RegisterStoreResponse{}
		c.requireSuccess(c.callLeader(transport.MethodRegisterStore,
			&pb.RegisterStoreRequest{Address: store.address, Zone: "a", RegistrationToken: 1}, response))
		moved := &pb.RegisterStoreRequest{NodeId: store.nodeID, Address: "other:1", Zone: "a"}
		c.requireCode(c.callLeader(transport.MethodRegisterStore, moved, nil), pb.Code_CODE_INVALID_ARGUMENT)
		for _, heartbeat := range []*pb.StoreHeartbeatRequest{
			{NodeId: store.nodeID, Address: moved.Address}, {NodeId: 99}, {NodeId: 1, Address: c.members[0].address},
			{NodeId: store.nodeID, Address: store.address, Ranges: []*pb.RangeReport{{}}},
		} {
			c.requireCode(c.callLeader(transport.MethodStoreHeartbeat, heartbeat, nil), pb.Code_CODE_INVALID_ARGUMENT)
		}
		if response.NodeId != store.nodeID {
			c.Fatalf("a retry gave node_id=%d, expected %d", response.NodeId, store.nodeID)
		}
		store.stopStore()
		time.Sleep(2 * tickInterval)
		c.restartMembers()
		c.requireSuccess(c.callLeader(transport.MethodRegisterStore, moved, response))
		if sequence := response.RecordedPosition.GetSequence(); sequence+1 < store.sequence {
			c.Errorf("recorded sequence=%d, expected that of the last heartbeat, %d", sequence, store.sequence)
		}
	})
}

func TestNewStoreCannotTakeTheAddressOfARunningStore(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		store := c.startServing(nil, "a", "b", "c")[0]
		request := &pb.RegisterStoreRequest{Address: store.address, Zone: "a", RegistrationToken: 99}
		c.requireCode(c.callLeader(transport.MethodRegisterStore, request, nil), pb.Code_CODE_INVALID_ARGUMENT)
		if status := c.getStatus(); getStoreState(status, store.nodeID) != "up" || len(status.Stores) != 3 {
			c.Errorf("status=%v, expected the 3 original stores", status)
		}
	})
}

func TestNewMemberCannotTakeTheAddressOfARunningMember(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.initializeCluster(nil)
		c.waitForVoters(3)
		_, followers := c.findMembers()
		request := &pb.NodeRegistration{Node: &pb.NodeRecord{Address: followers[0].address, RegistrationToken: 99, IsMeta: true}}
		c.requireCode(c.callLeader(methodJoinCluster, request, nil), pb.Code_CODE_INVALID_ARGUMENT)
		if status := c.getStatus(); len(status.MetaMembers) != 3 {
			c.Errorf("status=%v, expected the 3 original members", status)
		}
	})
}

func TestReplacedStoreIsRepairedAtOnceAndReleased(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		old := c.startServing(nil, "a", "b", "c")[0]
		c.ranges.splitRange(20)
		old.stopStore()
		successor := c.addStore(old.host, "a", old.nodeID)
		c.requireCode(c.callLeader(transport.MethodStoreHeartbeat,
			&pb.StoreHeartbeatRequest{NodeId: old.nodeID, Address: old.address}, nil), pb.Code_CODE_NODE_REMOVED)
		c.waitUntil("the former id is released", 10*time.Second, func() bool {
			response, _ := successor.getResult()
			return slices.Contains(response.GetReleasedNodeIds(), old.nodeID)
		})
		c.requireCode(c.callLeader(transport.MethodRegisterStore,
			&pb.RegisterStoreRequest{NodeId: old.nodeID, Address: "other:1"}, nil), pb.Code_CODE_NODE_REMOVED)
		if status := c.getStatus(); status.UnderReplicatedRangeCount != 0 || len(status.Stores) != 3 ||
			len(status.Problems) > 0 {
			c.Errorf("status=%v, expected 3 stores and no problem", status)
		}
	})
}

func TestRemovedStoreIsDrainedFirst(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		store := c.startServing(nil, "a", "b", "c")[0]
		c.ranges.splitRange(50)
		request := &pb.RemoveNodeRequest{NodeId: store.nodeID}
		c.requireCode(c.callLeader(transport.MethodRemoveNode, request, nil), pb.Code_CODE_INVALID_ARGUMENT)
		c.addStores("a")
		c.requireSuccess(c.callLeader(transport.MethodRemoveNode, request, nil))
		c.failOver()
		c.waitForStatus("the store is removed", 20*time.Second, func(status *pb.GetStatusResponse) bool {
			if status.UnderReplicatedRangeCount > 0 {
				c.Fatalf("status=%v during the drain", status)
			}
			return getStoreState(status, store.nodeID) == "absent"
		})
		time.Sleep(time.Second)
		_, err := store.getResult()
		c.requireCode(err, pb.Code_CODE_NODE_REMOVED)
		c.requireSuccess(c.callLeader(transport.MethodRemoveNode, request, nil))
	})
}

func TestRemovalThatBeganUnderDataFormat1IsRecorded(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		store := c.startServing(nil, "a", "b", "c", "a")[0]
		leader, _ := c.findMembers()
		c.requireSuccess(leader.server.getLeader().proposeCommand(c.Context(),
			&pb.MetaCommand{Command: &pb.MetaCommand_DrainNode{DrainNode: store.nodeID}}))
		c.waitForStatus("the store is removed", 20*time.Second, func(status *pb.GetStatusResponse) bool {
			return getStoreState(status, store.nodeID) == "absent"
		})
		response := &pb.RegisterStoreResponse{}
		request := &pb.RegisterStoreRequest{NodeId: store.nodeID, Address: store.address}
		if err := c.callLeader(transport.MethodRegisterStore, request, response); err != nil || !response.WasDrained {
			c.Errorf("error=%v, response={%v}: expected was_drained", err, response)
		}
	})
}

func TestStoreRemovedUnderDataFormat1RejoinsOnlyIfItWasReplaced(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.startServing(nil, "a", "b", "c")
		member, _ := c.findMembers()
		l, token := member.server.getLeader(), uint64(1000)
		registerStore := func(nodeID kv.NodeID, address string) kv.NodeID {
			token++
			nodeID, err := l.registerNode(c.Context(),
				&pb.NodeRegistration{
					Node: &pb.NodeRecord{NodeId: nodeID, Address: address, RegistrationToken: token}, Version: version.NewNodeVersion(version.Latest),
				})
			c.requireSuccess(err)
			return nodeID
		}
		drainedID, replacedID, recentID := registerStore(0, "drained:1"), registerStore(0, "replaced:1"), registerStore(0, "recent:1")
		registerStore(0, "replaced:1")
		for _, command := range []*pb.MetaCommand{
			{Command: &pb.MetaCommand_FinishNodeRemoval{FinishNodeRemoval: replacedID}},
			{Command: &pb.MetaCommand_DrainNode{DrainNode: drainedID}},
			{Command: &pb.MetaCommand_FinishNodeRemoval{FinishNodeRemoval: drainedID}},
		} {
			c.requireSuccess(l.proposeCommand(c.Context(), command))
		}
		c.requireSuccess(c.callLeader(transport.MethodRegisterStore,
			&pb.RegisterStoreRequest{Address: "drained:1", RegistrationToken: 2000}, &pb.RegisterStoreResponse{}))
		// The current format records a replacement, so the successor may change its address.
		registerStore(registerStore(0, "recent:1"), "moved:1")
		c.waitForStatus("the store is removed", 20*time.Second, func(status *pb.GetStatusResponse) bool {
			return getStoreState(status, recentID) == "absent"
		})
		for _, nodeID := range []kv.NodeID{drainedID, replacedID, recentID} {
			response := &pb.RegisterStoreResponse{}
			err := c.callLeader(transport.MethodRegisterStore, &pb.RegisterStoreRequest{NodeId: nodeID, Address: "returned:1"}, response)
			if nodeID != drainedID {
				c.requireCode(err, pb.Code_CODE_NODE_REMOVED) // The store then takes a new id.
			} else if err != nil || !response.WasDrained {
				c.Errorf("error=%v, response={%v}: expected was_drained", err, response)
			}
		}
	})
}

func TestSuccessorRepeatsItsRegistrationAfterTheRemovalOfItsFormerID(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		store := c.startServing(nil, "a", "b", "c")[0]
		store.stopStore()
		request := &pb.RegisterStoreRequest{Address: store.address, ReplacedNodeId: store.nodeID, RegistrationToken: 99}
		first, second := &pb.RegisterStoreResponse{}, &pb.RegisterStoreResponse{}
		c.requireSuccess(c.callLeader(transport.MethodRegisterStore, request, first))
		c.requireSuccess(c.callLeader(transport.MethodRemoveNode, &pb.RemoveNodeRequest{NodeId: store.nodeID}, nil))
		c.requireSuccess(c.callLeader(transport.MethodRegisterStore, request, second))
		if second.WasDrained || second.NodeId != first.NodeId {
			c.Errorf("response={%v}: expected node_id=%d", second, first.NodeId)
		}
	})
}

func (c *testCluster) scatterRanges(timeout time.Duration) {
	startTime := time.Now()
	c.waitUntil("the scatter ends", timeout, func() bool {
		response := &pb.ScatterRangesResponse{}
		c.requireSuccess(c.callLeader(transport.MethodScatterRanges, &pb.ScatterRangesRequest{}, response))
		return response.PendingCount == 0
	})
	c.Logf("the scatter took %s", time.Since(startTime))
}

func TestScatterEndsWithEvenCounts(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.startServing(nil, slices.Repeat([]string{"a", "b", "c"}, 6)...)
		c.ranges.splitRange(720)
		c.scatterRanges(30 * time.Second)
		for _, store := range c.getStatus().Stores {
			if s := store.Statistics; s.ReplicaCount < 114 || s.ReplicaCount > 126 || s.LeaderCount < 37 ||
				s.LeaderCount > 43 {
				c.Errorf("store %d has %v, expected about 120 replicas and 40 leaders", store.NodeId, s)
			}
		}
	})
}

func TestScatterMovesRangesThatInheritedLearner(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		learner := c.startServing(nil, "a", "b", "c", "a")[3].nodeID
		c.ranges.mutex.Lock()
		parent := c.ranges.ranges[0]
		parent.RangeReport = parent.CloneVT()
		parent.Range.Membership.Learners = []kv.ReplicaID{kv.NewReplicaID(4, learner)}
		parent.Range.Membership.Version++
		c.ranges.mutex.Unlock()
		c.ranges.splitRange(100)
		c.scatterRanges(15 * time.Second) // The left half keeps its learner, which delays the end by 10 s.
		if statistics := c.getStatus().Stores[3].Statistics; statistics.ReplicaCount < 45 {
			c.Errorf("the fourth store has %v, expected about 50 replicas", statistics)
		}
	})
}

func TestLeadersOfHotRangesSeparateWithinOneSecond(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.startServing(nil, "a", "b", "c")
		c.ranges.splitRange(30)
		time.Sleep(5 * time.Second)
		c.ranges.mutex.Lock()
		hotCount, leader := 0, c.ranges.ranges[0].leader
		for _, r := range c.ranges.ranges {
			if r.leader == leader && hotCount < 3 {
				r.RangeReport, hotCount = &pb.RangeReport{Range: r.Range, Term: r.Term, Load: 50_000}, hotCount+1
			}
		}
		c.ranges.mutex.Unlock()
		time.Sleep(time.Second)
		hottest, leaders := c.getStatus().HottestRanges, map[kv.NodeID]bool{}
		for _, hot := range hottest {
			leaders[hot.Route.LeaderNodeId] = true
		}
		if len(hottest) != 3 || len(leaders) != 3 {
			c.Errorf("hottest ranges=%v, expected 3 with distinct leaders", hottest)
		}
	})
}

func TestLeaderlessReplicaLearnsNewerDescriptor(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		store := c.startServing(nil, "a", "b", "c")[0]
		c.ranges.splitRange(2)
		time.Sleep(time.Second)
		old := &pb.RangeDescriptor{RangeId: 1, Version: 1, Membership: kv.NewMembership(store.nodeID)}
		response := &pb.StoreHeartbeatResponse{}
		c.requireSuccess(c.callLeader(transport.MethodStoreHeartbeat, &pb.StoreHeartbeatRequest{
			NodeId: store.nodeID, Address: store.address, LeaderlessRanges: []*pb.RangeDescriptor{old},
		}, response))
		listed := &pb.ListRangesResponse{}
		c.requireSuccess(c.callLeader(transport.MethodListRanges, &pb.ListRangesRequest{}, listed))
		if len(response.NewerRanges) != 1 || response.NewerRanges[0].Version != 2 || len(listed.Ranges) != 2 {
			c.Errorf(
				"newer_ranges=%v, ranges=%v: expected the descriptors after the split",
				response.NewerRanges,
				listed,
			)
		}
	})
}

func TestRepairWaitsForACopyThatAdvances(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		const copyDuration = 2 * time.Minute
		old := c.startServing(nil, "a", "b", "c")[0]
		c.ranges.copyEndTime.Store(new(time.Now().Add(copyDuration)))
		old.stopStore()
		c.addStore(old.host, "a", old.nodeID)
		time.Sleep(copyDuration)
		// A failed action would defer the range for up to 16 s.
		c.waitUntil("the range is repaired", time.Second, func() bool { return c.getStatus().UnderReplicatedRangeCount == 0 })
	})
}
