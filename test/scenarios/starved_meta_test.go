package scenarios

import (
	"context"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// starveNodes lets each of nodes use its network only between pauses of up to maxPause, until the result is called.
func starveNodes(s *scenario.Scenario, nodes []*testcluster.Node, maxPause time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(s.Context)
	var starvers sync.WaitGroup
	for _, n := range nodes {
		starvers.Go(func() {
			for ctx.Err() == nil {
				s.Network.PauseHost(n.Name)
				_ = retry.Sleep(ctx, maxPause/2+rand.N(maxPause/2))
				s.Network.ResumeHost(n.Name)
				_ = retry.Sleep(ctx, 20*time.Millisecond)
			}
		})
	}
	return func() {
		cancel()
		starvers.Wait()
	}
}

func countLogLines(s *scenario.Scenario, text string) int {
	return strings.Count(s.GetLogs(math.MaxInt), text)
}

// After a restart of many stores on few cores, meta gets too little CPU time to respond within the usual timeouts. Each new connection
// would take more of that time, and repeat the requests of the last one. With a fixed timeout, over 200 connections are dropped here.
func TestCallersKeepTheirConnectionsToAStarvedMeta(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		const abortText, maxAbortCount = "the server does not answer pings", 120
		s.SetValues("old", "a")
		defer starveNodes(s, s.ListMetaMembers(), time.Second)()
		time.Sleep(20 * time.Second) // The nodes measure the delays.
		earlierCount := countLogLines(s, abortText)
		time.Sleep(20 * time.Second)
		if abortCount := countLogLines(s, abortText) - earlierCount; abortCount > maxAbortCount {
			s.T.Errorf("abort_count=%d in 20 s: expected at most %d", abortCount, maxAbortCount)
		}
	})
}

func TestMembersWithLongRoundTripsTolerateALongerSilence(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		const suspicionText = "is_reachable=false"
		setLatency := func(latency time.Duration) {
			for _, sender := range s.ListMetaMembers() {
				for _, receiver := range s.ListMetaMembers() {
					s.Network.SetLink(sender.Name, receiver.Name, simnet.Link{Latency: latency})
				}
			}
		}
		setLatency(140 * time.Millisecond)
		defer setLatency(normalLatency)
		time.Sleep(3 * time.Second)
		leader, earlierCount := findMetaLeader(s), countLogLines(s, suspicionText)
		s.Network.PauseHost(leader.Name)
		time.Sleep(850 * time.Millisecond)
		s.Network.ResumeHost(leader.Name)
		time.Sleep(time.Second)
		if suspicionCount := countLogLines(s, suspicionText) - earlierCount; suspicionCount > 0 {
			s.T.Errorf("members found a peer unreachable %d times: expected never", suspicionCount)
		}
	})
}
