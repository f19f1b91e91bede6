package meta

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The caller uses a new name for each renewal, and ignores the responses.
func TestReadOnlyCallerDelaysGCByAtMostADay(t *testing.T) {
	for _, testCase := range []struct {
		isReadOnly, isHeld bool
		age                time.Duration
	}{{true, true, 23 * time.Hour}, {true, false, 25 * time.Hour}, {false, true, 25 * time.Hour}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			runCluster(t, 1, func(c *testCluster) {
				c.startServing(&pb.ClusterSettings{GcRetentionMs: 1000, ReplicaCount: 1}, "a")
				heldTS := c.getTimestamp()
				request := &pb.AdvanceOracleRequest{MinimumTs: kv.NewTimestamp(kv.GetTime(heldTS).Add(testCase.age))}
				c.requireSuccess(c.callLeader(transport.MethodAdvanceOracle, request, &pb.Empty{}))
				for index := range 20 {
					_ = c.callLeader(transport.MethodSetHold, &pb.Hold{
						Name: fmt.Sprint(transport.ClientHoldPrefix, index), Timestamp: heldTS, TtlMs: 60_000, RequestTs: c.getTimestamp(),
						IsCallerReadOnly: testCase.isReadOnly,
					}, &pb.SetHoldResponse{})
					time.Sleep(250 * time.Millisecond)
				}
				if safePoint := c.getStatus().GcSafePoint; (safePoint <= heldTS) != testCase.isHeld {
					c.Errorf("gc_safe_point=%d held_ts=%d: expected is_held=%t", safePoint, heldTS, testCase.isHeld)
				}
			})
		})
	}
}

func TestReleaseEndsAClientHoldDespiteAConcurrentRenewal(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.startServing(&pb.ClusterSettings{GcRetentionMs: 4000}, "a", "b", "c")
		name, heldTS := transport.GetClientHoldName("secret"), c.getTimestamp()
		release := &pb.DeleteHoldRequest{Name: name, RequestTs: c.getTimestamp()}
		c.requireSuccess(c.setHold(name, heldTS, time.Hour))
		c.requireSuccess(c.callLeader(transport.MethodDeleteHold, release, &pb.Empty{}))
		for range 2 {
			if holds := c.getStatus().Holds; len(holds) != 1 || holds[0].Timestamp != release.RequestTs {
				c.Fatalf("holds=%v: expected one at the timestamp of the release, %d", holds, release.RequestTs)
			}
			c.failOver()
			if err := c.setHold(name, heldTS, time.Hour); !kv.HasCode(err, pb.Code_CODE_SNAPSHOT_TOO_OLD) {
				c.requireSuccess(err)
			}
		}
	})
}
