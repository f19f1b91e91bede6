package multiraft

import (
	"fmt"
	"testing"
	"time"
)

func TestBusyNodeDefersAProposalLonger(t *testing.T) {
	for inflightEntryCount, expectedDelay := range map[int64]time.Duration{
		0: MaxProposalDelay, maxLatencyBoundEntryCount + 1: maxBusyDelayCount * MaxProposalDelay,
	} {
		t.Run(fmt.Sprint(inflightEntryCount, " entries in flight"), func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				group := c.bootstrapMeasuredGroup(1).group
				group.host.inflightEntryCount.Add(inflightEntryCount)
				for range 2 { // The second proposal finds the state that the first has left.
					result, startTime := make(chan error, 1), time.Now()
					group.ProposeDeferred(group.GetTerm(), []byte("value"), func(err error) { result <- err })
					if err, delay := <-result, time.Since(startTime); err != nil || delay < expectedDelay || delay >= expectedDelay+MaxProposalDelay {
						t.Errorf("err=%v delay=%v: expected a commit after %v", err, delay, expectedDelay)
					}
				}
			})
		})
	}
}
