package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A store that reopens within its process uses the StopRecord even if Close has failed. A crash stands for that failure: it
// drops the unsynced end of the log.
func TestStopRecordOfAFailedCloseCoversOnlyALogWithEverySync(t *testing.T) {
	for _, hasLostSyncs := range []bool{false, true} {
		t.Run(fmt.Sprint("has_lost_syncs=", hasLostSyncs), func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				leader, reopened := c.bootstrapGroup(1, 1, 2, 3), c.nodes[2]
				reopened.crash(simnet.CrashSilently)
				reopened.requiredPeerIDs = []kv.NodeID{1, 3}
				c.startNodes(2)
				time.Sleep(time.Second) // The comparison with the peers ends.
				c.nodes[3].crash(simnet.CrashSilently)
				oldDisk, host := reopened.disk.CrashClone(vfs.CrashCloneCfg{}), c.getProcess(2).host
				checkNoError(t, leader.proposeValue("acknowledged"))
				reopened.syncDelay.Store(int64(time.Hour))
				leader.startProposal("unsynced")
				time.Sleep(10 * time.Millisecond)
				record := host.GetStopRecord()
				c.nodes[1].crash(simnet.CrashSilently)
				reopened.crash(simnet.CrashSilently)
				reopened.syncDelay.Store(0)
				if hasLostSyncs {
					reopened.disk = oldDisk
				}
				reopened.beforeStart = func(h *Host) { h.config.StopRecord = record }
				c.nodes[3].requiredPeerIDs = []kv.NodeID{}
				c.startNodes(2, 3)
				if hasLostSyncs {
					if time.Sleep(10 * time.Second); c.findLeader(1) != nil {
						t.Error("group_id=1 has a leader: expected none without node_id=1, which has the only copy of a commit")
					}
					return
				}
				if values := c.waitForLeader(1, 10*time.Second).getState().Values; len(values) != 1 || values[0] != "acknowledged" {
					t.Errorf("values=%q: expected only the acknowledged one", values)
				}
			})
		})
	}
}

func TestStopRecordCoversOnlyAnUnacknowledgedUpdateOfItsOwnProcess(t *testing.T) {
	record := &pb.StopRecord{FenceVersion: 7, Position: &pb.LogPosition{Incarnation: 3, Nonce: 30}}
	for _, test := range []struct {
		name           string
		version, nonce uint64
		isValid        bool
	}{
		{"no update", 7, 0, true},
		{"own update", 8, 30, true},
		{"first update of the next process", 8, 0, false},
		{"update of another process", 8, 40, false},
		{"two updates", 9, 30, false},
		{"earlier record", 6, 30, false},
	} {
		if isValid := isFromLastProcess(record, &pb.FenceRecord{Version: test.version, WriterNonce: test.nonce}); isValid != test.isValid {
			t.Errorf("%s: is_valid=%v: expected %v", test.name, isValid, test.isValid)
		}
	}
	if isFromLastProcess(&pb.StopRecord{}, nil) {
		t.Error("fence_version=0 is valid without a fence record: expected that a deleted record proves nothing")
	}
}
