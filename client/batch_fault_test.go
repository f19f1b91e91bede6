package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
)

var addToBothRanges = []client.Operation{client.AddInt64([]byte("a"), 1), client.AddInt64([]byte("q"), 1)}

// affectFirstFrame returns a filter that applies action to the first frame of kind.
func affectFirstFrame(kind transport.FrameKind, action simnet.Action) func(simnet.FrameInfo) simnet.Action {
	var isAffected atomic.Bool
	return func(frame simnet.FrameInfo) simnet.Action {
		if frame.Kind != kind || isAffected.Swap(true) {
			return simnet.Action{}
		}
		return action
	}
}

// releaseHeldRequest delivers the one held request and gives it time to take effect.
func (f *fixture) releaseHeldRequest() {
	f.Helper()
	if frameCount := f.cluster.Network.ReleaseHeldFrames(); frameCount != 1 {
		f.Fatalf("released %d frames: expected 1", frameCount)
	}
	time.Sleep(time.Second)
}

func (f *fixture) findLeader(key string) *testcluster.Node {
	f.Helper()
	leader, err := f.cluster.FindRangeLeader(f.ctx, []byte(key))
	f.requireSuccess(err)
	return leader
}

func TestTX5BatchWithALostReplyAppliesOnce(t *testing.T) {
	runOnBothPaths(t, func(f *fixture) {
		f.warmUp(addToBothRanges...)
		requestCount := f.filterFrames(transport.MethodExecuteBatch, dropSuccessReplies)
		result := f.executeBatch(addToBothRanges...)
		if result.Values != nil || result.CommitTS == 0 || requestCount.Load() != 1 {
			f.Fatalf("result=%+v after %d requests: expected a resolved commit after 1", result, requestCount.Load())
		}
		f.requireInt64("a", 2)
		f.requireInt64("q", 2)
	})
}

func TestTX5BatchWithADelayedRequestAppliesOnce(t *testing.T) {
	runOnBothPaths(t, func(f *fixture) {
		f.warmUp(addToBothRanges...)
		f.filterFrames(transport.MethodExecuteBatch, affectFirstFrame(transport.FrameRequest, simnet.Action{Hold: true}))
		f.executeBatch(addToBothRanges...)
		f.releaseHeldRequest()
		f.requireInt64("a", 2)
		f.requireInt64("q", 2)
	})
}

func TestDuplicatedBatchAppliesOnce(t *testing.T) {
	runOnBothPaths(t, func(f *fixture) {
		f.warmUp(addToBothRanges...)
		for i, delay := range []time.Duration{0, time.Millisecond, 3 * time.Millisecond, 500 * time.Millisecond} {
			action := simnet.Action{Duplicate: true, Delay: delay}
			f.filterFrames(transport.MethodExecuteBatch, affectFirstFrame(transport.FrameRequest, action))
			// A second execution would also report that the key exists.
			f.warmUp(append(addToBothRanges, client.InsertValue(fmt.Append(nil, "i", i), nil))...)
			f.filterFrames(transport.MethodExecuteBatch, affectFirstFrame(transport.FrameRequest, action))
			f.executeBatch(addToBothRanges...)
			time.Sleep(time.Second)
			f.requireInt64("a", int64(3+2*i))
		}
	})
}

func TestFailedBatchStaysFailedWhenItsDuplicateArrives(t *testing.T) {
	runOnBothPaths(t, func(f *fixture) {
		f.warmUp(client.AddInt64([]byte("a"), 0))
		f.filterFrames(transport.MethodExecuteBatch,
			affectFirstFrame(transport.FrameRequest, simnet.Action{Duplicate: true, Hold: true}))
		_, err := f.client.ExecuteBatch(f.ctx, client.AddInt64WithMinimum([]byte("a"), -5, 0))
		f.requireError(err, client.ErrConditionFailed)
		f.executeBatch(client.AddInt64([]byte("a"), 5))
		f.releaseHeldRequest()
		f.requireInt64("a", 5)
	})
}

func TestRefusedBatchStaysRefusedWhenItsStoreBecomesLeader(t *testing.T) {
	runOnBothPaths(t, func(f *fixture) {
		// "a" is both the home key and the primary key.
		operations := []client.Operation{client.SetValue([]byte("q"), nil), client.AddInt64([]byte("a"), 1)}
		f.warmUp(operations...)
		formerLeader := f.findLeader("a")
		moveLeader := func(target *testcluster.Node) {
			nodeID, err := f.cluster.GetNodeID(f.ctx, target)
			f.requireSuccess(err)
			f.requireSuccess(f.cluster.TransferLeader(f.ctx, []byte("a"), nodeID))
		}
		if stores := f.cluster.ListStores(); stores[0] == formerLeader {
			moveLeader(stores[1])
		} else {
			moveLeader(stores[0])
		}
		f.filterFrames(transport.MethodExecuteBatch,
			affectFirstFrame(transport.FrameRequest, simnet.Action{Duplicate: true, Hold: true}))
		f.executeBatch(operations...)
		moveLeader(formerLeader)
		f.releaseHeldRequest()
		f.requireInt64("a", 2)
	})
}

func TestBatchTokenResolvesAnUnknownOutcome(t *testing.T) {
	for name, isCommitted := range map[string]bool{"lost reply": true, "delayed request": false} {
		t.Run(name, func(t *testing.T) {
			runOnBothPaths(t, func(f *fixture) {
				f.warmUp(addToBothRanges...)
				heldKind, expected := transport.FrameRequest, int64(1)
				if isCommitted {
					heldKind, expected = transport.FrameReply, 2
				}
				f.filterFrames(transport.MethodExecuteBatch, affectFirstFrame(heldKind, simnet.Action{Hold: true}))
				_, err := f.client.ExecuteBatch(f.newDeadline(100*time.Millisecond), addToBothRanges...)
				f.requireError(err, client.ErrCommitUnknown, context.DeadlineExceeded)
				unknown, _ := errors.AsType[*client.CommitUnknownError](err)
				f.requireOutcome(unknown.Token, isCommitted)
				f.releaseHeldRequest()
				f.requireOutcome(unknown.Token, isCommitted)
				f.requireInt64("q", expected)
			})
		})
	}
}

// A batch may share a read that an earlier batch made. That stale balance must not refuse a payment.
func TestReadFromBeforeABatchArrivedFailsNoCondition(t *testing.T) {
	runOnBothPaths(t, func(f *fixture) {
		slowKey, home, payer := f.findForeignKey("a", "slow"), client.AddInt64([]byte("a"), 0), []byte("a/payer")
		f.executeBatch(home)
		f.cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Method == transport.MethodReserveKeys && containsText(frame.Payload, "slow")}
		})
		var stalled sync.WaitGroup
		defer stalled.Wait()
		ctx := f.newDeadline(500 * time.Millisecond)
		stalled.Go(func() {
			_, _ = f.client.ExecuteBatch(ctx, home, client.AddInt64(payer, 0), client.RequireKey(slowKey))
		})
		time.Sleep(200 * time.Millisecond) // The reservation of payer expires.
		f.commitWrites(string(encodeInt64(5)), string(payer))
		f.executeBatch(home, client.AddInt64WithMinimum(payer, -5, 0))
		f.requireInt64(string(payer), 0)
	})
}

func TestTX5HotKeySurvivesTheLossOfItsLeader(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		leader := f.findLeader("hot")
		time.AfterFunc(300*time.Millisecond, leader.Kill)
		load := f.runLoad(100, 2500*time.Millisecond, func(index int) error {
			time.Sleep(20 * time.Millisecond)
			_, err := f.client.ExecuteBatch(f.ctx,
				client.AddInt64(getSpreadKey(index), -1), client.AddInt64([]byte("hot"), 1))
			return err
		})
		f.requireInt64("hot", load.getTotal())
		for index, count := range load.counts {
			f.requireInt64(string(getSpreadKey(index)), -count)
		}
		if load.maxLatency > 2*time.Second {
			f.Fatalf("a batch took %v of simulated time: expected at most 2s", load.maxLatency)
		}
	})
}

func TestTX5SharedHomesGroupUnrelatedBatchesAndSurviveTheLossOfTheirLeader(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		const workerCount = 150
		getPayee := func(index int) []byte { return append(getSpreadKey(index+1), "/payee"...) }
		time.AfterFunc(100*time.Millisecond, f.findLeader("a").Kill)
		var groupedCount atomic.Int64
		load := f.runLoad(workerCount, 1500*time.Millisecond, func(index int) error {
			defer time.Sleep(5 * time.Millisecond)
			result, err := f.client.ExecuteBatch(f.ctx,
				client.AddInt64WithMinimum(getSpreadKey(index), -1, -int64(index%20)), client.AddInt64(getPayee(index), 1))
			if result.Sequence > 0 {
				groupedCount.Add(1)
			}
			if errors.Is(err, client.ErrConditionFailed) {
				return errDeclined
			}
			return err
		})
		if groupedCount.Load() == 0 {
			f.Fatal("no batch shared a commit timestamp: expected groups")
		}
		expectedRowCount := 0
		for index, count := range load.counts {
			f.requireInt64(string(getSpreadKey(index)), -count)
			f.requireInt64(string(getPayee(index)), count)
			if count > int64(index%20) {
				f.Fatalf("worker %d paid %d times: expected at most %d", index, count, index%20)
			}
			expectedRowCount += 2 * int(min(count, 1))
		}
		snapshot, err := f.client.OpenSnapshot(f.ctx)
		f.requireSuccess(err)
		defer snapshot.Close()
		rowCount := 0
		for _, err := range snapshot.ScanRange(f.ctx, nil, nil, client.ScanOptions{}) {
			f.requireSuccess(err)
			rowCount++
		}
		if rowCount != expectedRowCount {
			f.Fatalf("the scan has %d rows: expected %d, without the shared homes", rowCount, expectedRowCount)
		}
	})
}

// The blind write to the unreachable key either arrives alone, while the hot key is idle, or among the other batches.
func TestUnreachableRangeDoesNotStallAHotKey(t *testing.T) {
	for name, othersDelay := range map[string]time.Duration{"alone": 10 * time.Millisecond, "together": 0} {
		t.Run(name, func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) { f.checkUnreachableRange(othersDelay) })
		})
	}
}

func (f *fixture) checkUnreachableRange(othersDelay time.Duration) {
	increment := client.AddInt64([]byte("hot"), 1)
	incrementHotKey := func(int) error {
		_, err := f.client.ExecuteBatch(f.ctx, increment)
		return err
	}
	f.runLoad(20, 20*time.Millisecond, incrementHotKey)
	f.cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
		isWrite := frame.Method == transport.MethodPrewrite || frame.Method == transport.MethodReserveKeys
		return simnet.Action{Drop: isWrite && !frame.IsReply() && containsText(frame.Payload, "unreachable")}
	})
	key := f.findForeignKey("hot", "unreachable")
	unreachable := []client.Operation{client.SetValue(key, nil), client.AddInt64(key, 1)}
	ctx, othersTime := f.newDeadline(900*time.Millisecond), time.Now().Add(othersDelay)
	load := f.runLoad(20, 900*time.Millisecond, func(index int) error {
		if index > 0 {
			time.Sleep(time.Until(othersTime))
		}
		if index >= len(unreachable) {
			return incrementHotKey(index)
		}
		if _, err := f.client.ExecuteBatch(ctx, increment, unreachable[index]); err == nil {
			return errors.New("a batch on an unreachable key has committed")
		}
		return errDeclined
	})
	if total := load.getTotal(); total < 500 {
		f.Fatalf("%d batches committed: expected at least 500", total)
	}
}

func TestTX5UnknownBatchesOfAHotKeyAreResolvedTogether(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.cluster.Network.SetDefaultLink(simnet.Link{Latency: 5 * time.Millisecond})
		leader := f.findLeader("hot")
		time.AfterFunc(100*time.Millisecond, leader.Kill)
		load := f.runLoad(600, 200*time.Millisecond, func(int) error {
			_, err := f.client.ExecuteBatch(f.ctx, client.AddInt64([]byte("hot"), 1))
			return err
		})
		f.requireInt64("hot", load.getTotal())
		if load.maxLatency > 2*time.Second {
			f.Fatalf("a batch took %v of simulated time: expected at most 2s", load.maxLatency)
		}
	})
}

func TestBatchOverManyRangesPrewritesInOneRound(t *testing.T) {
	const rangeCount, roundTrip = 200, 20 * time.Millisecond
	runWithDefaults(t, func(f *fixture) {
		var keys [][]byte
		var operations []client.Operation
		for index := range rangeCount {
			keys = append(keys, fmt.Appendf(nil, "many/%03d", index))
			operations = append(operations, client.SetValue(keys[index], []byte("value")))
		}
		f.requireSuccess(f.client.SplitRanges(f.ctx, keys))
		f.executeBatch(operations...) // Fills the coordinator's route cache.
		time.Sleep(time.Second)
		f.cluster.Network.SetDefaultLink(simnet.Link{Latency: roundTrip / 2})
		startTime := time.Now()
		f.executeBatch(operations...)
		if elapsed := time.Since(startTime); elapsed > 10*roundTrip {
			f.Fatalf("the batch took %v of simulated time: expected at most 10 round trips of %v", elapsed, roundTrip)
		}
	})
}
