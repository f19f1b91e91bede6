package scenarios

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

// transferStream sends transfers between two ranges from several clients, and counts the requests that start their attempts.
type transferStream struct {
	*scenario.Scenario
	clients                     []*client.Client
	nextIndex                   int
	calls                       sync.WaitGroup
	fastAttemptCount, homeCount atomic.Int64
	commitCount, failureCount   atomic.Int64
}

func newTransferStream(s *scenario.Scenario, clientCount int) *transferStream {
	s.Require(s.Client.SplitRanges(s.Context, [][]byte{[]byte("payer")}))
	stream := &transferStream{Scenario: s}
	for range clientCount {
		stream.clients = append(stream.clients, s.MustNewClient(s.T))
	}
	stream.sendTransfers(time.Second) // The clients learn the routes.
	stream.calls.Wait()
	stream.commitCount.Store(0)
	s.Network.SetObserver(func(from, _ string, frame simnet.FrameInfo) {
		switch {
		case frame.IsReply() || !strings.HasPrefix(from, scenario.ClientHost):
		case frame.Method == transport.MethodPrewriteOperations:
			stream.fastAttemptCount.Add(1)
		case frame.Method == transport.MethodExecuteBatch:
			stream.homeCount.Add(1)
		}
	})
	return stream
}

// sendTransfers starts 250 transfers per second for duration.
func (s *transferStream) sendTransfers(duration time.Duration) {
	const interval, timeout = 4 * time.Millisecond, 10 * time.Second
	for range duration / interval {
		index := s.nextIndex
		s.nextIndex++
		s.calls.Go(func() {
			ctx, cancel := context.WithTimeout(s.Context, timeout)
			defer cancel()
			payee := fmt.Sprint("merchant/", index)
			_, err := s.clients[index%len(s.clients)].ExecuteBatch(ctx, client.AddInt64(fmt.Append(nil, "payer/", index), -1),
				client.AddInt64([]byte(payee), 1), client.SetValue(fmt.Append(nil, payee, "/entry/", index), nil))
			if err == nil {
				s.commitCount.Add(1)
			} else if s.failureCount.Add(1) == 1 {
				s.T.Errorf("transfer index=%d failed: %v", index, err)
			}
		})
		time.Sleep(interval)
	}
}

// requireRecovery runs the stream during stall and for 2 s after it. Every transfer must have committed shortly after that.
func (s *transferStream) requireRecovery(stall func(), maxAttemptsPerCommit, maxHomeShare float64) {
	stall()
	s.sendTransfers(2 * time.Second)
	s.RequireDuration(250*time.Millisecond, s.calls.Wait)
	commitCount := float64(s.commitCount.Load())
	attemptsPerCommit, homeShare := float64(s.fastAttemptCount.Load()+s.homeCount.Load())/commitCount, float64(s.homeCount.Load())/commitCount
	s.T.Logf("commit_count=%g attempts_per_commit=%.2f home_share=%.3f", commitCount, attemptsPerCommit, homeShare)
	if attemptsPerCommit > maxAttemptsPerCommit || homeShare > maxHomeShare {
		s.T.Errorf("expected at most attempts_per_commit=%g and home_share=%g", maxAttemptsPerCommit, maxHomeShare)
	}
}

func TestStalledTransfersStayOnTheFastPath(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{SyncDelay: 2 * time.Millisecond}, func(s *scenario.Scenario) {
		stream := newTransferStream(s, 16)
		stream.requireRecovery(func() {
			for _, store := range s.ListStores() {
				store.SetSyncDelay(200 * time.Millisecond)
				defer store.SetSyncDelay(0)
			}
			stream.sendTransfers(3 * time.Second)
		}, 2, 0.05)
	})
}
