package client_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// pairCounts counts the batches that f.client sends to stores.
type pairCounts struct{ pairs, homes atomic.Int64 }

// countPairs starts to count, and applies filter, if not nil, to every frame.
func (f *fixture) countPairs(filter simnet.Filter) *pairCounts {
	counts := new(pairCounts)
	f.cluster.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
		request := new(pb.ExecuteBatchRequest)
		switch {
		case frame.Method != transport.MethodExecuteBatch || from != "client" || request.UnmarshalVT(frame.Payload) != nil:
		case request.PartnerOperationNumber != 0:
			counts.pairs.Add(1)
		default:
			counts.homes.Add(1)
		}
		if filter == nil {
			return simnet.Action{}
		}
		return filter(from, to, frame)
	})
	return counts
}

// runWithPairs gives test a client that tries every batch as a pair. "a" and "q" are 10, and have different leaders.
func runWithPairs(t *testing.T, test func(f *fixture)) {
	runWithDefaults(t, func(f *fixture) {
		f.separateLeaders("a", "q")
		var err error
		f.client, err = f.cluster.NewClient(batch.WithPairs(f.ctx, 1), "client")
		f.requireSuccess(err)
		f.prepareCounters()
		test(f)
	})
}

// separateLeaders moves the leadership of otherKey if the leader of key has it.
func (f *fixture) separateLeaders(key, otherKey string) {
	if leader := f.findLeader(key); leader == f.findLeader(otherKey) {
		f.transferLeader(otherKey, slices.DeleteFunc(f.cluster.ListStores(), func(n *testcluster.Node) bool { return n == leader })[0])
	}
}

// newPairTransfer returns a batch whose partner is "a" and whose queued key is "q", with a row beside each.
func newPairTransfer(name string) []client.Operation {
	return []client.Operation{
		client.InsertValue([]byte("a/"+name), nil), client.AddInt64([]byte("a"), 1), client.AddInt64([]byte("q"), 2), client.SetValue([]byte("q/"+name), nil),
		client.RequireKey([]byte("a")), client.RequireKey([]byte("a/" + name)), client.RequireKey([]byte("q")), client.RequireKey([]byte("q/" + name)),
	}
}

// executeTogether returns the outcomes of concurrent batches.
func (f *fixture) executeTogether(batches ...[]client.Operation) []batchOutcome {
	outcomes := make([]batchOutcome, len(batches))
	var calls sync.WaitGroup
	for index, operations := range batches {
		calls.Go(func() { outcomes[index].BatchResult, outcomes[index].err = f.client.ExecuteBatch(f.ctx, operations...) })
	}
	calls.Wait()
	return outcomes
}

// executePairTransfers returns the outcomes of count concurrent transfers, in the order of their commits.
func (f *fixture) executePairTransfers(count int) []batchOutcome {
	batches := make([][]client.Operation, count)
	for index := range batches {
		batches[index] = newPairTransfer(fmt.Sprint(index))
	}
	outcomes := f.executeTogether(batches...)
	for _, outcome := range outcomes {
		f.requireSuccess(outcome.err)
	}
	f.requireInt64("a", int64(10+count))
	f.requireInt64("q", int64(10+2*count))
	return slices.SortedFunc(slices.Values(outcomes), func(a, b batchOutcome) int {
		return cmp.Or(cmp.Compare(a.CommitTS, b.CommitTS), cmp.Compare(a.Sequence, b.Sequence))
	})
}

func TestBatchesOfAPairShareCommitsInOrder(t *testing.T) {
	runWithPairs(t, func(f *fixture) {
		const count = 40 // One transaction takes 31.
		counts := f.countPairs(nil)
		outcomes := f.executePairTransfers(count)
		for index, outcome := range outcomes {
			if partner, queued := decodeInt64(outcome.Values[1]), decodeInt64(outcome.Values[2]); partner != int64(11+index) || queued != int64(12+2*index) {
				f.Errorf("commit %d returned %d and %d: expected %d and %d", index, partner, queued, 11+index, 12+2*index)
			}
		}
		commitCount := len(slices.CompactFunc(outcomes, func(a, b batchOutcome) bool { return a.CommitTS == b.CommitTS }))
		if counts.homes.Load() != 0 || commitCount > 4 {
			f.Errorf("home_count=%d commit_count=%d: expected no batch at a home, and at most 4 commits", counts.homes.Load(), commitCount)
		}
	})
}

func TestBatchesOfAPairApplyOnceAfterALostReply(t *testing.T) {
	for _, method := range []transport.Method{transport.MethodExecuteBatch, transport.MethodCommitOperations} {
		t.Run(fmt.Sprint("method ", method), func(t *testing.T) {
			runWithPairs(t, func(f *fixture) {
				counts := f.countPairs(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
					return simnet.Action{Drop: frame.Method == method && frame.Kind == transport.FrameReply}
				})
				outcomes := f.executePairTransfers(3)
				isSamePosition := func(a, b batchOutcome) bool { return a.CommitTS == b.CommitTS && a.Sequence == b.Sequence }
				if outcomes[0].Values != nil || len(slices.CompactFunc(slices.Clone(outcomes), isSamePosition)) != 3 || counts.homes.Load() != 0 {
					f.Errorf("outcomes=%v home_count=%d: expected 3 resolved commits at distinct positions", outcomes, counts.homes.Load())
				}
			})
		})
	}
}

func TestLateRequestOfAPairHasNoEffect(t *testing.T) {
	for _, method := range []transport.Method{transport.MethodExecuteBatch, transport.MethodCommitOperations} {
		t.Run(fmt.Sprint("method ", method), func(t *testing.T) {
			runWithPairs(t, func(f *fixture) {
				var isHeld atomic.Bool
				f.countPairs(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
					return simnet.Action{Hold: frame.Method == method && !frame.IsReply() && !isHeld.Swap(true)}
				})
				f.executeBatch(client.AddInt64([]byte("a"), 1), client.AddInt64([]byte("q"), 2))
				f.releaseHeldRequest()
				f.requireInt64("a", 11)
				f.requireInt64("q", 12)
			})
		})
	}
}

func TestFailedOperationInAPairFailsOnlyItsBatch(t *testing.T) {
	for failedIndex, key := range []string{"a", "q"} {
		t.Run(key, func(t *testing.T) {
			runWithPairs(t, func(f *fixture) {
				declined := []client.Operation{client.AddInt64([]byte("a"), 1), client.AddInt64([]byte("q"), 1)}
				declined[failedIndex] = client.AddInt64WithMinimum([]byte(key), -100, 0)
				outcomes := f.executeTogether(newPairTransfer("first"), declined, newPairTransfer("last"))
				f.requireSuccess(errors.Join(outcomes[0].err, outcomes[2].err))
				if failed, isFailed := errors.AsType[*client.OperationError](outcomes[1].err); !isFailed || failed.Index != failedIndex {
					f.Errorf("err=%v: expected a failure of operation %d", outcomes[1].err, failedIndex)
				}
				f.requireInt64("a", 12)
				f.requireInt64("q", 14)
			})
		})
	}
}

func TestPairLocksNoPartnerForAnUnreachableQueuedKey(t *testing.T) {
	runWithPairs(t, func(f *fixture) {
		f.executeBatch(newPairTransfer("first")...)
		time.Sleep(200 * time.Millisecond)
		queuedLeader := f.findLeader("q").Name
		var commitCount atomic.Int64
		counts := f.countPairs(func(_, to string, frame simnet.FrameInfo) simnet.Action {
			if frame.Method == transport.MethodCommitOperations {
				commitCount.Add(1)
			}
			return simnet.Action{Drop: to == queuedLeader && (frame.Method == transport.MethodCheckStatus || frame.Method == transport.MethodCommitOperations)}
		})
		_, err := f.client.ExecuteBatch(f.newDeadline(150*time.Millisecond), newPairTransfer("blocked")...)
		if err == nil || counts.pairs.Load() != 1 || commitCount.Load() != 0 {
			f.Errorf("err=%v pair_count=%d commit_count=%d: expected one pair that waits before its commit", err, counts.pairs.Load(), commitCount.Load())
		}
	})
}

// "q" pays eight keys that other batches keep hot.
func TestHotPayerOfHotPayeesUsesPairs(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		const payeeCount, workersPerPayee = 8, 3
		f.prepareCounters()
		var callCounts [payeeCount * workersPerPayee]int64
		runTransfers := func() {
			f.runLoad(len(callCounts), 300*time.Millisecond, func(index int) error {
				callCounts[index]++
				payee, payer := fmt.Sprint("a", index%payeeCount), "q"
				if index >= payeeCount {
					payer = fmt.Sprint("j/", index, "/", callCounts[index])
				}
				rowName := fmt.Sprint("/", index, "/", callCounts[index])
				_, err := f.client.ExecuteBatch(f.ctx, client.InsertValue([]byte(payer+rowName), nil), client.AddInt64([]byte(payer), -1),
					client.AddInt64([]byte(payee), 1), client.SetValue([]byte(payee+rowName), nil))
				return err
			})
		}
		runTransfers()
		counts := f.countPairs(nil)
		runTransfers()
		if pairCount, homeCount := counts.pairs.Load(), counts.homes.Load(); pairCount < 4*homeCount || pairCount == 0 {
			f.Errorf("pair_count=%d home_count=%d: expected at least 4 pairs for each batch at a home", pairCount, homeCount)
		}
		expected := int64(10)
		for _, count := range callCounts[:payeeCount] {
			expected -= count
		}
		f.requireInt64("q", expected)
	})
}

func TestFastPathFollowsANewLeader(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.prepareCounters()
		leader := f.findLeader("q")
		f.transferLeader("q", slices.DeleteFunc(f.cluster.ListStores(), func(n *testcluster.Node) bool { return n == leader })[0])
		counts := f.countPaths(nil)
		f.executeBatch(client.SetValue([]byte("q/row"), nil), client.AddInt64([]byte("q"), 1))
		if fallbackCount := counts.fallbacks.Load(); fallbackCount != 0 {
			f.Errorf("fallback_count=%d: expected 0", fallbackCount)
		}
	})
}
