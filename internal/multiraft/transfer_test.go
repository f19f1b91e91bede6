package multiraft

import (
	"testing"
	"time"
)

func TestTransferToASilentVoterEndsWithItsDetection(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.bootstrapGroup(1, 1, 2, 3)
		c.network.IsolateHost(getHostName(2))
		startTime, result := time.Now(), make(chan error)
		time.Sleep(suspectTicks * tickInterval)
		go func() { result <- leader.group.TransferLeadership(t.Context(), 2) }()
		time.Sleep(time.Millisecond)
		checkNoError(t, leader.proposeValue("a"))
		if duration, limit := time.Since(startTime), (unreachableTicks+1)*tickInterval; duration > limit {
			t.Errorf("the proposal ended %v after the isolation of node_id=2: expected at most %v", duration, limit)
		}
		if <-result == nil {
			t.Error("the transfer to node_id=2 succeeded: expected an error")
		}
	})
}
