package meta

import (
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func (c *testCluster) setHold(name string, ts kv.Timestamp, ttl time.Duration) error {
	return c.callLeader(
		transport.MethodSetHold,
		&pb.Hold{Name: name, Timestamp: ts, TtlMs: uint64(ttl.Milliseconds()), RequestTs: c.getTimestamp()},
		&pb.Empty{},
	)
}

func TestSafePointsFollowRetention(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		stores := c.startServing(&pb.ClusterSettings{GcRetentionMs: 8000}, "a", "b", "c")
		time.Sleep(10 * time.Second)
		safePoints := map[kv.Timestamp]bool{}
		for range 100 {
			time.Sleep(200 * time.Millisecond)
			response, _ := stores[0].getResult()
			readAge, gcAge := time.Since(
				kv.GetTime(response.ReadSafePoint),
			), time.Since(
				kv.GetTime(response.GcSafePoint),
			)
			if readAge < 8*time.Second || gcAge < readAge || gcAge > 12*time.Second {
				c.Fatalf("the safe points are %s and %s old, expected 8 s to 12 s", readAge, gcAge)
			}
			safePoints[response.GcSafePoint] = true
		}
		if len(safePoints) < 8 || len(safePoints) > 11 {
			c.Errorf("%d rounds in 20 s, expected one about every 2 s", len(safePoints))
		}
	})
}

func TestGC1SafePointWaitsForEveryRange(t *testing.T) {
	testtier.RequireIntegration(t)
	runCluster(t, 3, func(c *testCluster) {
		c.ranges.unsettledRangeID = 3
		c.startServing(&pb.ClusterSettings{GcRetentionMs: 4000}, "a", "b", "c")
		c.ranges.splitRange(6)
		time.Sleep(10 * time.Second)
		c.failOver()
		time.Sleep(time.Minute)
		status := c.getStatus()
		if status.ReadSafePoint == 0 || status.GcSafePoint != 0 ||
			!strings.Contains(strings.Join(status.Problems, ""), `"000002"`) {
			c.Fatalf("status=%v, expected a round that waits for range 3", status)
		}
		c.ranges.mutex.Lock()
		c.ranges.unsettledRangeID = 0
		c.ranges.mutex.Unlock()
		c.waitForStatus("the round ends", time.Second, func(s *pb.GetStatusResponse) bool { return s.GcSafePoint > 0 })
	})
}

func TestGC3HoldLastsItsTTLAcrossFailovers(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.startServing(&pb.ClusterSettings{GcRetentionMs: 4000}, "a", "b", "c")
		heldTS, startTime := c.getTimestamp(), time.Now()
		c.requireSuccess(c.setHold("report", heldTS, 30*time.Second))
		for status := c.getStatus(); status.ReadSafePoint <= heldTS; status = c.getStatus() {
			if time.Since(startTime) < 30*time.Second && (len(status.Holds) != 1 || status.Holds[0].Name != "report") {
				c.Fatalf("holds=%v after %s", status.Holds, time.Since(startTime))
			}
			if time.Since(startTime) > time.Minute {
				c.Fatal("the hold does not expire while leaders change every few seconds")
			}
			time.Sleep(3 * time.Second)
			c.failOver()
		}
		if time.Since(startTime) < 30*time.Second {
			c.Errorf("the safe point passed the hold after %s", time.Since(startTime))
		}
		err := c.setHold("late", heldTS, time.Hour)
		if c.requireCode(err, pb.Code_CODE_SNAPSHOT_TOO_OLD); kv.ConvertError(err).Timestamp <= heldTS {
			c.Errorf("error %v does not carry the safe point", err)
		}
	})
}

func TestDeletedHoldReleasesGC(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.startServing(&pb.ClusterSettings{GcRetentionMs: 1000, ReplicaCount: 1}, "a")
		heldTS := c.getTimestamp()
		c.requireCode(c.setHold("", heldTS, time.Hour), pb.Code_CODE_INVALID_ARGUMENT)
		c.requireCode(c.setHold("name", heldTS, 0), pb.Code_CODE_INVALID_ARGUMENT)
		for _, name := range []string{"b", "a"} {
			c.requireSuccess(c.setHold(name, heldTS, time.Hour))
		}
		for _, name := range []string{"b", "absent", "a"} {
			if time.Sleep(5 * time.Second); c.getStatus().GcSafePoint != heldTS {
				c.Fatalf("gc_safe_point=%d, expected the held %d", c.getStatus().GcSafePoint, heldTS)
			}
			request := &pb.DeleteHoldRequest{Name: name, RequestTs: c.getTimestamp()}
			c.requireSuccess(c.callLeader(transport.MethodDeleteHold, request, &pb.Empty{}))
		}
		c.waitForStatus(
			"GC resumes",
			3*time.Second,
			func(s *pb.GetStatusResponse) bool { return s.GcSafePoint > heldTS },
		)
	})
}
