package meta

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestEmptyMembersWaitForInit(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		time.Sleep(30 * time.Second)
		cluster := &pb.GetClusterResponse{}
		c.requireSuccess(c.members[0].callMethod(transport.MethodGetCluster, &pb.Empty{}, cluster))
		if err := c.members[0].server.CheckHealth(); cluster.ClusterId != 0 ||
			!strings.Contains(err.Error(), "perkv init") {
			c.Fatalf("cluster_id=%d, health=%v: expected a member that waits", cluster.ClusterId, err)
		}
		startTime := time.Now()
		c.initializeCluster(nil)
		c.Logf("Init took %s", time.Since(startTime))
		if isAnswered, err := callAnyMember(c.pool, c.listAddresses(), transport.MethodGetTimestamps,
			&pb.GetTimestampsRequest{Count: 1}, &pb.GetTimestampsResponse{}); !isAnswered {
			c.Fatalf("no leader serves after Init: %v", err)
		}
		for _, m := range c.members {
			c.requireCode(m.callMethod(transport.MethodInit, &pb.InitRequest{}, cluster), pb.Code_CODE_KEY_EXISTS)
		}
		if settings := c.getStatus().Settings; settings.ReplicaCount != 3 || settings.GcRetentionMs != 600_000 {
			c.Errorf("settings=%v, expected the defaults", settings)
		}
	})
}

func TestRacingInitsCreateOneCluster(t *testing.T) {
	runCluster(t, 5, func(c *testCluster) {
		var calls sync.WaitGroup
		clusterIDs := make(chan uint64, 2*len(c.members))
		for index := range cap(clusterIDs) {
			calls.Go(func() {
				response := &pb.GetClusterResponse{}
				if err := c.members[index/2].callMethod(transport.MethodInit, &pb.InitRequest{}, response); err == nil {
					clusterIDs <- response.ClusterId
				} else if !kv.HasCode(err, pb.Code_CODE_KEY_EXISTS) {
					c.Error(err)
				}
			})
		}
		if calls.Wait(); len(clusterIDs) != 1 {
			c.Fatalf("%d calls succeeded, expected 1", len(clusterIDs))
		}
		c.pool.SetClusterID(<-clusterIDs)
		c.waitForVoters(5)
	})
}

func TestInitNeedsEveryMemberAndValidSettings(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.members[1].crashProcess()
		err := c.members[0].callMethod(transport.MethodInit, &pb.InitRequest{}, &pb.GetClusterResponse{})
		if c.requireCode(err, pb.Code_CODE_UNAVAILABLE); !strings.Contains(err.Error(), c.members[1].address) {
			c.Errorf("error %q does not name the absent member", err)
		}
		c.requireCode(
			c.members[0].callMethod(transport.MethodInit, &pb.InitRequest{Settings: &pb.ClusterSettings{ReplicaCount: 99}},
				&pb.GetClusterResponse{}),
			pb.Code_CODE_INVALID_ARGUMENT,
		)
		c.members[1].startProcess()
		// A member whose probe was refused fails its calls to that address until it has dialed again.
		c.waitUntil("init succeeds", time.Second, func() bool {
			return c.members[2].callMethod(transport.MethodInit, &pb.InitRequest{}, &pb.GetClusterResponse{}) == nil
		})
	})
}

func TestInitSurvivesPowerLossOfAllFounders(t *testing.T) {
	for _, delay := range []time.Duration{
		time.Millisecond, 3 * time.Millisecond, 50 * time.Millisecond, 120 * time.Millisecond,
	} {
		t.Run(delay.String(), func(t *testing.T) {
			runCluster(t, 3, func(c *testCluster) {
				go func() { _ = c.members[2].callMethod(transport.MethodInit, &pb.InitRequest{}, &pb.GetClusterResponse{}) }()
				time.Sleep(delay)
				c.restartMembers()
				cluster := &pb.GetClusterResponse{}
				c.waitUntil("the cluster exists", 20*time.Second, func() bool {
					_ = c.members[1].callMethod(transport.MethodInit, &pb.InitRequest{}, cluster)
					return c.members[0].callMethod(transport.MethodGetCluster, &pb.Empty{}, cluster) == nil &&
						cluster.ClusterId != 0
				})
				c.pool.SetClusterID(cluster.ClusterId)
				c.waitForVoters(3)
				if members := c.getStatus().MetaMembers; members[2].NodeId != 3 {
					c.Errorf("members=%v, expected the three founders", members)
				}
			})
		})
	}
}

func (c *testCluster) restartMembers() {
	for _, m := range c.members {
		m.crashProcess()
	}
	for _, m := range c.members {
		m.startProcess()
	}
}

func TestGroupGrowsFromOneMemberAndShrinks(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.initializeCluster(nil)
		first := c.members[0]
		request := &pb.RemoveNodeRequest{NodeId: first.getNodeID()}
		c.requireCode(c.callLeader(transport.MethodRemoveNode, request, &pb.Empty{}), pb.Code_CODE_INVALID_ARGUMENT)
		c.getTimestamp()
		c.addMember(first.address)
		c.addMember(first.address)
		c.waitForVoters(3)
		c.requireSuccess(c.callLeader(transport.MethodRemoveNode, request, &pb.Empty{}))
		c.waitForVoters(2)
		for range 2 {
			c.requireCode(<-first.result, pb.Code_CODE_NODE_REMOVED)
			first.startProcess()
		}
		c.getTimestamp()
	})
}

func TestRemovalThatLosesMajorityIsRefused(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.initializeCluster(nil)
		_, followers := c.findMembers()
		followers[0].crashProcess()
		c.requireCode(c.callLeader(transport.MethodRemoveNode, &pb.RemoveNodeRequest{NodeId: followers[1].getNodeID()},
			&pb.Empty{}), pb.Code_CODE_INVALID_ARGUMENT)
		c.requireCode(c.callLeader(transport.MethodRemoveNode, &pb.RemoveNodeRequest{NodeId: 99}, &pb.Empty{}),
			pb.Code_CODE_NOT_FOUND)
		c.requireSuccess(
			c.callLeader(transport.MethodRemoveNode, &pb.RemoveNodeRequest{NodeId: followers[0].getNodeID()},
				&pb.Empty{}),
		)
		c.waitForVoters(2)
	})
}

func TestEveryMemberCanBeReplacedByEmptyDisk(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.initializeCluster(nil)
		c.requireSuccess(c.setHold("kept", c.getTimestamp(), time.Hour))
		for index, m := range c.members {
			m.crashProcess()
			m.disk = vfs.NewCrashableMem()
			m.startProcess()
			c.requireCode(m.server.initCluster(c.Context(), &pb.InitRequest{}, nil), pb.Code_CODE_KEY_EXISTS)
			if c.waitForVoters(3); m.getNodeID() != kv.NodeID(4+index) {
				c.Fatalf("node_id=%d, expected %d", m.getNodeID(), 4+index)
			}
			c.getTimestamp()
		}
		c.restartMembers()
		c.waitForVoters(3)
		c.addStores("a") // A restarted member issues no timestamp before the first witness.
		if c.getTimestamp(); len(c.getStatus().Holds) != 1 {
			c.Error("the hold is lost")
		}
	})
}

func TestMemberWithOldOrCorruptDiskJoinsUnderNewID(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.initializeCluster(nil)
		for index, m := range c.members[:2] {
			oldDisk, oldID := m.copyDisk(), m.getNodeID()
			time.Sleep(2 * time.Second)
			c.getTimestamp()
			path := m.server.directory.GetNodePath(stateFileName)
			if m.crashProcess(); index == 0 {
				m.disk = oldDisk
			} else {
				file, err := m.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
				c.requireSuccess(err)
				_, err = file.WriteAt([]byte("damage"), 40)
				c.requireSuccess(err)
				c.requireSuccess(file.Close())
			}
			m.startProcess()
			c.waitUntil("the member has a new id and no former data", 30*time.Second, func() bool {
				return m.getNodeID() > oldID && len(m.server.directory.GetIdentity().FormerNodeIDs) == 0
			})
			c.waitForVoters(3)
			c.getTimestamp()
		}
	})
}

// Only the stores remember the newer log here, so without them the members would repeat timestamps.
func TestStoresRevealOldDisksOfAllMembers(t *testing.T) {
	for name, memberCount := range map[string]int{"one member": 1, "three members": 3} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memberCount, func(c *testCluster) {
				c.startServing(nil, "a", "b", "c")
				var oldDisks []*vfs.MemFS
				for _, m := range c.members {
					oldDisks = append(oldDisks, m.copyDisk())
				}
				time.Sleep(2 * time.Second)
				for index, m := range c.members {
					m.crashProcess()
					m.disk = oldDisks[index]
				}
				time.Sleep(20 * time.Second)
				c.restartMembers()
				for range 2000 {
					if isAnswered, err := callAnyMember(c.pool, c.listAddresses(), transport.MethodGetTimestamps,
						&pb.GetTimestampsRequest{Count: 1}, &pb.GetTimestampsResponse{}); isAnswered && err == nil {
						c.Fatal("a member with an old disk issued a timestamp")
					}
					time.Sleep(10 * time.Millisecond)
				}
				if err := c.members[0].server.CheckHealth(); err == nil ||
					!strings.Contains(err.Error(), "old or corrupt") {
					c.Errorf("health=%v, expected the old disk", err)
				}
				c.requireCode(c.members[0].callMethod(transport.MethodInit, &pb.InitRequest{}, nil), pb.Code_CODE_KEY_EXISTS)
			})
		})
	}
}

// The old member and a peer that missed the newest entries would form a majority, and no heartbeat reaches either.
func TestMemberAsksStoresBeforeItVotes(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.startServing(nil, "a", "b", "c")
		time.Sleep(time.Minute) // The checkpoints now list the stores.
		leader, followers := c.findMembers()
		followers[0].crashProcess()
		time.Sleep(time.Second)
		oldDisk, oldID := followers[1].copyDisk(), followers[1].getNodeID()
		time.Sleep(5 * time.Second)
		c.network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Method == transport.MethodStoreHeartbeat}
		})
		leader.crashProcess()
		followers[1].crashProcess()
		followers[1].disk = oldDisk
		followers[0].startProcess()
		followers[1].startProcess()
		time.Sleep(20 * time.Second)
		if !followers[1].server.isDiskStale.Load() || followers[0].server.CheckHealth() == nil {
			c.Fatal("the member did not detect its old disk, or a leader was elected with its vote")
		}
		leader.startProcess()
		c.waitUntil("the retirement of the old id", 10*time.Second, func() bool { return followers[1].getNodeID() > oldID })
		c.waitForVoters(3)
	})
}

func TestIntactDisksKeepTheirIDsThroughPowerLosses(t *testing.T) {
	testtier.RequireIntegration(t)
	runCluster(t, 3, func(c *testCluster) {
		c.startServing(nil, "a", "b", "c")
		for round := range 8 {
			time.Sleep(time.Duration(round*round*round) * 170 * time.Millisecond) // The last rounds truncate the log.
			c.getTimestamp()
			c.restartMembers()
		}
		c.waitForVoters(3)
		if status := c.getStatus(); status.MetaMembers[2].NodeId != 3 || len(status.Stores) != 3 {
			c.Errorf("status=%v, expected the founders and 3 stores", status)
		}
	})
}
