package client_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
)

const pipelinedBatchCount = 4

// newLocalTransfer returns a batch that has only the range of its queued key "q".
func newLocalTransfer(name string) []client.Operation {
	return []client.Operation{client.InsertValue([]byte("q/"+name), nil), client.AddInt64([]byte("q"), 1)}
}

// startPipeline makes "q" hot, with a value of 20, and applies action to the Raft messages that carry the rows of the next
// pipelinedBatchCount batches. It sends those 10 ms apart, and returns once each has had the time to be proposed.
func (f *fixture) startPipeline(action simnet.Action) (waitForOutcomes func() []batchOutcome) {
	f.prepareCounters()
	var batches [][]client.Operation
	for index := range 10 {
		batches = append(batches, newLocalTransfer(fmt.Sprint(index)))
	}
	f.executeTogether(batches...)
	leader := f.findLeader("q").Name
	f.cluster.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
		if frame.Kind == transport.FrameMessage && from == leader && strings.HasPrefix(to, "store") && containsText(frame.Payload, "/pipelined") {
			return action
		}
		return simnet.Action{}
	})
	outcomes := make([]batchOutcome, pipelinedBatchCount)
	var calls sync.WaitGroup
	for index := range outcomes {
		calls.Go(func() {
			outcomes[index].BatchResult, outcomes[index].err = f.client.ExecuteBatch(f.ctx, newLocalTransfer(fmt.Sprint("pipelined", index))...)
		})
		time.Sleep(10 * time.Millisecond)
	}
	return func() []batchOutcome {
		calls.Wait()
		return outcomes
	}
}

// The commit timestamps precede the snapshot only if each round has fetched its own while the earlier ones were replicated.
func TestReadWaitsForEveryUnappliedRoundBelowItsSnapshot(t *testing.T) {
	for name, read := range map[string]func(*fixture, *client.Snapshot) string{
		"get": func(f *fixture, snapshot *client.Snapshot) string { return f.readRow(snapshot, "q")[0] },
		"scan": func(f *fixture, snapshot *client.Snapshot) string {
			return f.collectRows(snapshot, "q", "q/", client.ScanOptions{})[0]
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				waitForOutcomes := f.startPipeline(simnet.Action{Delay: 60 * time.Millisecond})
				snapshot := f.openSnapshot()
				row := read(f, snapshot)
				for index, outcome := range waitForOutcomes() {
					f.requireSuccess(outcome.err)
					if value := decodeInt64(outcome.Values[1]); value != int64(21+index) || outcome.CommitTS > snapshot.GetTimestamp() {
						f.Fatalf("batch %d returned %d at commit_ts=%d: expected %d below read_ts=%d", index, value, outcome.CommitTS, 21+index, snapshot.GetTimestamp())
					}
				}
				if expected := "q=" + string(encodeInt64(20+pipelinedBatchCount)); row != expected {
					f.Errorf("read returned %q: expected %q", row, expected)
				}
			})
		})
	}
}

// The failure depends on rounds that never commit, and a quorum still confirms their leader.
func TestNoFailureIsReportedFromAnUnappliedRound(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		waitForOutcomes := f.startPipeline(simnet.Action{Drop: true})
		var isFinished atomic.Bool
		var call sync.WaitGroup
		call.Go(func() {
			_, _ = f.observer.ExecuteBatch(f.ctx, client.SetValue([]byte("q/compared"), nil), client.AddInt64WithMinimum([]byte("q"), -100, 0))
			isFinished.Store(true)
		})
		if time.Sleep(50 * time.Millisecond); isFinished.Load() {
			f.Error("a batch has failed while the earlier rounds were undecided: expected it to wait")
		}
		f.cluster.Network.SetFilter(nil)
		call.Wait()
		waitForOutcomes()
	})
}

func TestUnappliedRoundsOfAFailedLeaderApplyOnce(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		waitForOutcomes := f.startPipeline(simnet.Action{Drop: true})
		f.cluster.Network.IsolateHost(f.findLeader("q").Name)
		for _, outcome := range waitForOutcomes() {
			f.requireSuccess(outcome.err)
		}
		f.cluster.Network.HealPartitions()
		f.requireInt64("q", 20+pipelinedBatchCount)
	})
}

func TestTransactionFollowsEveryUnappliedRound(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		waitForOutcomes := f.startPipeline(simnet.Action{Delay: 60 * time.Millisecond})
		f.requireSuccess(f.transferInteractively(f.observer, []byte("a"), []byte("q")))
		waitForOutcomes()
		f.requireInt64("q", 21+pipelinedBatchCount)
	})
}
