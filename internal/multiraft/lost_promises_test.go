package multiraft

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/simnet"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Node 1 is declared lost, but may still lead. Node 2 has fenced it by its second start, which must not end the need for promises.
func TestSecondRestartBesideALostVoterStillNeedsPromises(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.setRole(false)
		c.bootstrapGroup(1, c.listNodeIDs()...)
		c.network.IsolateHost(getHostName(1))
		c.lostNodeID.Store(1)
		c.nodes[2].fenceRecord.Store(&pb.FenceRecord{})
		c.dropsPromises.Store(true)
		c.filterMessages(func(*message) simnet.Action { return simnet.Action{} })
		for startIndex := range 2 {
			c.nodes[2].crash(simnet.CrashSilently)
			c.startNodes(2)
			if time.Sleep(5 * time.Second); !c.isSuspended(1, 2) {
				t.Fatalf("node_id=2 is not suspended after start_index=%d: expected a wait for promises", startIndex)
			}
		}
		c.dropsPromises.Store(false)
		c.waitUntil(10*time.Second, "the end of the wait in the record of node_id=2", func() bool {
			return !c.isSuspended(1, 2) && len(c.nodes[2].fenceRecord.Load().PendingNodeIds) == 0
		})
	})
}
