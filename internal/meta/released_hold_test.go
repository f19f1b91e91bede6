package meta

import (
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestReleaseOutlastsNewNamesAndEndsNoOtherReadOnlyHold(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.startServing(&pb.ClusterSettings{GcRetentionMs: 2000, ReplicaCount: 1}, "a")
		renewHold := func(name string, heldTS kv.Timestamp) (floorTS kv.Timestamp) {
			request := &pb.Hold{Name: transport.ClientHoldPrefix + name, Timestamp: heldTS, TtlMs: 60_000, RequestTs: c.getTimestamp(), IsCallerReadOnly: true}
			response := &pb.SetHoldResponse{}
			if err := c.callLeader(transport.MethodSetHold, request, response); !kv.HasCode(err, pb.Code_CODE_SNAPSHOT_TOO_OLD) {
				c.requireSuccess(err)
			}
			return response.FloorTs
		}
		releasedTS, backupTS := c.getTimestamp(), c.getTimestamp()
		renewHold("released", releasedTS)
		renewHold("backup", backupTS)
		time.Sleep(4 * time.Second)
		recentTS := c.getTimestamp()
		release := &pb.DeleteHoldRequest{Name: transport.ClientHoldPrefix + "released", RequestTs: c.getTimestamp()}
		c.requireSuccess(c.callLeader(transport.MethodDeleteHold, release, &pb.Empty{}))
		if floorTS := renewHold("recent", recentTS); floorTS > recentTS {
			c.Errorf("floor_ts=%d: expected a new name to hold timestamp=%d, which is within the retention", floorTS, recentTS)
		}
		for index := range 12 {
			renewHold(fmt.Sprint(index), releasedTS)
			renewHold("backup", backupTS)
			time.Sleep(250 * time.Millisecond)
		}
		if safePoint := c.getStatus().GcSafePoint; safePoint != backupTS {
			c.Errorf("gc_safe_point=%d released_ts=%d: expected the timestamp of the other hold, %d", safePoint, releasedTS, backupTS)
		}
	})
}
