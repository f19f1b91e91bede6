package multiraft

import (
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/perkv/perkv/internal/testutil/simnet"
)

// The leader probes with an empty append while it reads the backlog, and the read ends before the acknowledgement arrives.
func TestBacklogThatIsReadDuringAProbeIsSentOnce(t *testing.T) {
	runWithBacklog(t, func(t *testing.T, c *testCluster, leader *listMachine) {
		c.evictLogCache(leader)
		c.nodes[1].readDelay.Store(int64(time.Microsecond))
		c.network.SetLink("node1", "node3", simnet.Link{Latency: 10 * time.Millisecond})
		var sentCount atomic.Int64
		c.filterMessages(func(m *message) simnet.Action {
			if m.kind == raftpb.MsgApp {
				sentCount.Add(int64(len(m.entries)))
			}
			return simnet.Action{}
		})
		c.startNodes(3)
		c.waitForConvergence(1, time.Minute)
		if count := sentCount.Load(); count != backlogEntryCount {
			t.Errorf("sent_entry_count=%d: expected %d", count, backlogEntryCount)
		}
	})
}
