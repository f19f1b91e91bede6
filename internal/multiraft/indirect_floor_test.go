package multiraft

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A learner has the only copy of an uncommitted entry, and reports it until its replay has shown that it is no voter. The voters
// pass that floor to each other meanwhile.
func TestVotersReleaseAFloorThatTheyHavePassedToEachOther(t *testing.T) {
	for _, isMeta := range []bool{false, true} {
		t.Run(fmt.Sprint("is_meta=", isMeta), func(t *testing.T) {
			runCluster(t, 6, func(t *testing.T, c *testCluster) {
				const learnerID = 6
				c.setRole(isMeta)
				voterIDs := c.listNodeIDs(learnerID)
				leader := c.bootstrapGroup(1, voterIDs...)
				c.nodes[learnerID].crash(simnet.CrashSilently)
				checkErrorIs(t, c.changeReplicas(1, learnerID, 5), context.DeadlineExceeded)
				c.startNodes(learnerID)
				checkNoError(t, leader.proposeValue("acknowledged"))
				c.waitForConvergence(1, 20*time.Second)
				c.nodes[1].syncDelay.Store(int64(time.Hour))
				c.filterMessages(func(m *message) simnet.Action { return simnet.Action{Drop: kv.GetNodeID(m.to) != learnerID} })
				leader.startProposal("uncommitted")
				time.Sleep(100 * time.Millisecond)
				for _, n := range c.nodes {
					n.crash(simnet.CrashSilently)
				}
				c.nodes[1].syncDelay.Store(0)
				c.network.SetFilter(nil)

				c.startNodes(learnerID)
				learner, replayEndTime := c.getProcess(learnerID), time.Now().Add(3*time.Second)
				transport.HandleFunc(learner.server, methodGetPosition,
					func(ctx context.Context, request *pb.RaftPositionRequest, response *pb.RaftPositionResponse) error {
						err := learner.host.servePosition(ctx, request, response)
						if time.Now().Before(replayEndTime) {
							response.IsRecovering, response.LogEnds = true, learner.host.listSharedLogEnds(nil, true, nil)
						}
						return err
					})
				c.startNodes(voterIDs...)
				checkValues(t, c.waitForLeader(1, 20*time.Second), "acknowledged")
			})
		})
	}
}
