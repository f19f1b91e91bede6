package meta

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestMetaRecoversFromOldDisksOfAMajority(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.startServing(nil, "a", "b", "c")
		leader, followers := c.findMembers()
		oldDisks := []*vfs.MemFS{followers[0].copyDisk(), followers[1].copyDisk()}
		time.Sleep(2 * time.Second)
		for index, follower := range followers {
			follower.crashProcess()
			follower.disk = oldDisks[index]
		}
		for _, follower := range followers {
			follower.startProcess()
		}
		time.Sleep(30 * time.Second)
		c.requireSuccess(leader.server.CheckHealth())
	})
}

func TestOldDiskThatListsNoStoreDoesNotVote(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.initializeCluster(nil)
		time.Sleep(time.Second)
		leader, followers := c.findMembers()
		followers[1].crashProcess()
		oldDisk := followers[0].copyDisk()
		time.Sleep(2 * time.Second)
		leader.crashProcess()
		followers[0].crashProcess()
		followers[0].disk = oldDisk
		for _, follower := range followers {
			follower.startProcess()
		}
		time.Sleep(30 * time.Second)
		if followers[1].server.CheckHealth() == nil {
			t.Error("the followers elected a leader: expected none without the holder of the lost entries")
		}
	})
}

// TestImageFromBeforeTheFirstStoresLosesNoAcknowledgedID copies a disk while the later holder of the id is absent.
func TestImageFromBeforeTheFirstStoresLosesNoAcknowledgedID(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.initializeCluster(nil)
		time.Sleep(time.Second)
		holder, lagging, rolledBack := c.members[0], c.members[1], c.members[2]
		c.network.IsolateHost(holder.host)
		time.Sleep(5 * time.Second)
		c.network.HealPartitions()
		c.network.IsolateHost(lagging.host)
		oldDisk := rolledBack.copyDisk()
		allocateRangeID := func() (uint64, bool) {
			response := &pb.AllocateRangeIdsResponse{}
			for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
				if isAnswered, err := callAnyMember(c.pool, c.listAddresses(), transport.MethodAllocateRangeIDs,
					&pb.AllocateRangeIdsRequest{Count: 1}, response); isAnswered && err == nil {
					return response.FirstRangeId, true
				}
			}
			return 0, false
		}
		firstID, isAllocated := allocateRangeID()
		if !isAllocated {
			c.Fatal("two of three members allocated no range id")
		}
		holder.crashProcess()
		rolledBack.crashProcess()
		rolledBack.disk = oldDisk
		rolledBack.startProcess()
		c.network.HealPartitions()
		if rangeID, isAllocated := allocateRangeID(); isAllocated {
			c.Fatalf("allocated range_id=%d after range_id=%d: expected no leader without the holder", rangeID, firstID)
		}
		holder.startProcess()
		if rangeID, _ := allocateRangeID(); rangeID <= firstID {
			c.Errorf("range_id=%d: expected more than %d", rangeID, firstID)
		}
	})
}

func TestRangeIDsExceedEveryReportedID(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		const reportedID = 5000
		c.startServing(nil, "a", "b", "c")
		time.Sleep(time.Second) // Meta records the stores' positions.
		leader, _ := c.findMembers()
		l := leader.server.getLeader()
		store := l.getState().GetNode(listStartedStores(l.getState())[0])
		descriptor := l.getState().FirstRange.CloneVT()
		descriptor.RangeId, descriptor.StartKey, descriptor.Version = reportedID, []byte("m"), descriptor.Version+1
		c.requireSuccess(c.callLeader(transport.MethodStoreHeartbeat, &pb.StoreHeartbeatRequest{
			NodeId: store.NodeId, Address: store.Address, LeaderlessRanges: []*pb.RangeDescriptor{descriptor},
		}, &pb.StoreHeartbeatResponse{}))
		response := &pb.AllocateRangeIdsResponse{}
		c.requireSuccess(c.callLeader(transport.MethodAllocateRangeIDs, &pb.AllocateRangeIdsRequest{Count: 1}, response))
		if response.FirstRangeId <= reportedID {
			t.Errorf("first_range_id=%d: expected more than %d", response.FirstRangeId, reportedID)
		}
	})
}

func TestStoreIsRefusedIfItsIDWasIssuedToAnother(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.initializeCluster(nil)
		request, response := &pb.RegisterStoreRequest{Address: "store:1", RegistrationToken: 1}, &pb.RegisterStoreResponse{}
		c.requireSuccess(c.callLeader(transport.MethodRegisterStore, request, response))
		request.NodeId = response.NodeId
		c.requireSuccess(c.callLeader(transport.MethodRegisterStore, request, response))
		request.RegistrationToken++
		c.requireCode(c.callLeader(transport.MethodRegisterStore, request, response), pb.Code_CODE_INVALID_ARGUMENT)
	})
}

// TestDiskFromBeforeTheFirstStoreIssuesNoTimestamp stops the stores, which the disks do not list and so cannot wait for.
func TestDiskFromBeforeTheFirstStoreIssuesNoTimestamp(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.initializeCluster(nil)
		c.getTimestamp()
		member := c.members[0]
		oldDisk := member.copyDisk()
		c.addStores("a", "b", "c")
		time.Sleep(2 * time.Second)
		c.ranges.stopStores()
		member.crashProcess()
		member.disk = oldDisk
		member.startProcess()
		time.Sleep(5 * time.Second)
		c.getStatus()
		response := &pb.GetTimestampsResponse{}
		if _, err := callAnyMember(c.pool, c.listAddresses(), transport.MethodGetTimestamps, &pb.GetTimestampsRequest{Count: 1}, response); err == nil {
			c.Errorf("last_ts=%d: expected no timestamp without a witness", response.LastTs)
		}
	})
}
