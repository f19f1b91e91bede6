package meta

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestFollowerNamesLeader(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.initializeCluster(nil)
		c.waitForVoters(3)
		leader, followers := c.findMembers()
		for _, method := range []transport.Method{transport.MethodGetTimestamps, transport.MethodLocateRanges} {
			err := followers[0].callMethod(method, &pb.Empty{}, &pb.Empty{})
			if c.requireCode(err, pb.Code_CODE_NOT_LEADER); kv.ConvertError(err).LeaderAddress != leader.address {
				c.Errorf("leader_address=%q, expected %q", kv.ConvertError(err).LeaderAddress, leader.address)
			}
		}
	})
}

// Clients ask every member at once, while leaders are cut off from their peers but not from the clients.
func TestTS1TimestampsFollowRealTimeOrder(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.initializeCluster(nil)
		ctx, cancel := context.WithCancel(context.Background())
		var clients sync.WaitGroup
		var mutex sync.Mutex
		var highestTS kv.Timestamp
		var grantCount atomic.Int64
		defer clients.Wait()
		defer cancel()
		for _, m := range c.members {
			clients.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(7 * time.Millisecond) {
					mutex.Lock()
					earlierTS := highestTS
					mutex.Unlock()
					response := &pb.GetTimestampsResponse{}
					if m.callMethod(transport.MethodGetTimestamps, &pb.GetTimestampsRequest{Count: 3}, response) != nil {
						continue
					}
					if grantCount.Add(1); response.LastTs-3 < earlierTS {
						c.Errorf("%s issued last_ts=%d after %d", m.address, response.LastTs, earlierTS)
					}
					mutex.Lock()
					highestTS = max(highestTS, response.LastTs)
					mutex.Unlock()
				}
			})
		}
		for round := range 12 {
			leader, followers := c.findMembers()
			c.network.PartitionHosts([]string{leader.host}, []string{followers[0].host, followers[1].host})
			time.Sleep(time.Duration(1+round%4) * 600 * time.Millisecond)
			c.network.HealPartitions()
			time.Sleep(time.Second)
		}
		if lead := time.Until(kv.GetTime(c.getTimestamp())); grantCount.Load() < 1000 || lead > 3200*time.Millisecond {
			c.Errorf(
				"%d grants, and timestamps lead by %s: expected 1000 or more, and about 3 s at most",
				grantCount.Load(),
				lead,
			)
		}
	})
}

func TestTS2ClockJumpsNeitherStallTimestampsNorAdvanceGC(t *testing.T) {
	testtier.RequireIntegration(t)
	runCluster(t, 3, func(c *testCluster) {
		c.startServing(&pb.ClusterSettings{GcRetentionMs: 60_000}, "a", "b", "c")
		snapshotTS := c.getTimestamp()
		for _, offset := range []time.Duration{-time.Hour, 24 * time.Hour, 0} {
			c.clockOffset.Store(int64(offset))
			startTime := time.Now()
			if c.getTimestamp(); time.Since(startTime) > time.Second {
				c.Errorf("a timestamp took %s at clock offset %s", time.Since(startTime), offset)
			}
			time.Sleep(5 * time.Second)
			c.failOver()
		}
		if safePoint := c.getStatus().ReadSafePoint; safePoint > snapshotTS {
			c.Fatalf("read_safe_point=%d passed the snapshot %d within the retention time", safePoint, snapshotTS)
		}
		aheadTS := c.getTimestamp()
		c.waitForStatus(
			"GC passes a timestamp that is a day ahead",
			90*time.Second,
			func(s *pb.GetStatusResponse) bool {
				return s.GcSafePoint >= aheadTS
			},
		)
	})
}

func TestTS3SilentLeaderIsReplaced(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.initializeCluster(nil)
		c.waitForVoters(3)
		leader, followers := c.findMembers()
		c.getTimestamp()
		c.network.IsolateHost(leader.host)
		c.waitUntil("another member serves", 2*time.Second, func() bool {
			isAnswered, err := callAnyMember(c.pool, []string{followers[0].address, followers[1].address},
				transport.MethodGetTimestamps, &pb.GetTimestampsRequest{Count: 1}, &pb.GetTimestampsResponse{})
			return isAnswered && err == nil
		})
		c.getTimestamp()
	})
}

func TestStoppingLeaderHandsOver(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.initializeCluster(nil)
		c.waitForVoters(3)
		leader, _ := c.findMembers()
		startTime := time.Now()
		leader.stopProcess()
		if c.getTimestamp(); time.Since(startTime) > 300*time.Millisecond {
			c.Errorf(
				"no timestamps for %s of simulated time, expected less than an election timeout",
				time.Since(startTime),
			)
		}
	})
}

func TestAdvancedOracleAndRangeIDsSurviveFailover(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.startServing(nil, "a", "b", "c")
		c.waitForVoters(3)
		c.lastTS = kv.NewTimestamp(time.Now().Add(time.Hour))
		c.requireSuccess(
			c.callLeader(transport.MethodAdvanceOracle, &pb.AdvanceOracleRequest{MinimumTs: c.lastTS}, &pb.Empty{}),
		)
		for _, expectedID := range []uint64{2, 12} {
			response := &pb.AllocateRangeIdsResponse{}
			c.requireSuccess(
				c.callLeader(transport.MethodAllocateRangeIDs, &pb.AllocateRangeIdsRequest{Count: 10}, response),
			)
			if response.FirstRangeId != expectedID {
				c.Errorf("first_range_id=%d, expected %d", response.FirstRangeId, expectedID)
			}
			c.failOver()
		}
	})
}
