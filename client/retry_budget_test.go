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
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

// callStream starts calls at a fixed rate, whatever their results.
type callStream struct {
	successCount atomic.Int64
	stop         func() // It ends the calls and waits for them.
}

// startCallStream cancels each call after cancellationDelay. No deadline shows that to the client.
func (f *fixture) startCallStream(interval, cancellationDelay time.Duration, call func(ctx context.Context, index int) error) *callStream {
	streamContext, cancelStream := context.WithCancel(f.ctx)
	var calls sync.WaitGroup
	stream := &callStream{stop: func() {
		cancelStream()
		calls.Wait()
	}}
	calls.Go(func() {
		for index := 0; streamContext.Err() == nil; index++ {
			calls.Go(func() {
				ctx, cancel := context.WithCancel(streamContext)
				defer cancel()
				defer time.AfterFunc(cancellationDelay, cancel).Stop()
				if call(ctx, index) == nil {
					stream.successCount.Add(1)
				}
			})
			time.Sleep(interval)
		}
	})
	return stream
}

// startPaymentStream pays "q" from a new wallet with payerPrefix in each interval.
func (f *fixture) startPaymentStream(payerPrefix []byte, interval, cancellationDelay time.Duration) *callStream {
	return f.startCallStream(interval, cancellationDelay, func(ctx context.Context, index int) error {
		payer := fmt.Appendf(nil, "%s/%d", payerPrefix, index)
		_, err := f.client.ExecuteBatch(ctx, client.AddInt64(payer, -1), client.AddInt64([]byte("q"), 1), client.SetValue(fmt.Appendf(nil, "q/%s", payer), nil))
		return err
	})
}

// requireSuccessRate requires that stream, which has a call in each interval, has nine tenths as many successes in the next second.
func (f *fixture) requireSuccessRate(stream *callStream, interval time.Duration) {
	f.Helper()
	stream.successCount.Store(0)
	if time.Sleep(time.Second); stream.successCount.Load() < int64(time.Second/interval)*9/10 {
		f.Errorf("success_count=%d in 1 s: expected about %d", stream.successCount.Load(), time.Second/interval)
	}
}

// occupyQueuedKey lets a transaction hold "q" for so long that the client's budget of that key empties.
func (f *fixture) occupyQueuedKey() {
	const duration = 2500 * time.Millisecond
	f.reserveQueuedKey(kv.Timestamp(f.fetchTimestamp()), duration)
	time.Sleep(duration)
}

func TestHotKeyRecoversForCallersThatCancel(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithDefaults(t, func(f *fixture) {
		const interval = 8 * time.Millisecond
		f.makeQueuedKeyHot()
		f.cluster.Network.SetDefaultLink(simnet.Link{Latency: 3 * time.Millisecond})
		stream := f.startPaymentStream([]byte("a"), interval, time.Second)
		defer stream.stop()
		f.requireSuccessRate(stream, interval)
		f.occupyQueuedKey()
		time.Sleep(time.Second)
		f.requireSuccessRate(stream, interval)
	})
}

func TestBatchThatItsBudgetRejectsReportsAnOverload(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithDefaults(t, func(f *fixture) {
		f.makeQueuedKeyHot()
		f.lockKeysForAMinute("q", "q")
		var overloadCount atomic.Int64
		defer f.startCallStream(10*time.Millisecond, time.Minute, func(ctx context.Context, index int) error {
			ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
			defer cancel()
			_, err := f.client.ExecuteBatch(ctx, newQueuedTransfer(fmt.Sprint(index))...)
			if errors.Is(err, client.ErrOverloaded) {
				overloadCount.Add(1)
			} else if err != nil && ctx.Err() == nil {
				f.Errorf("a batch failed before its deadline with %v: expected ErrOverloaded", err)
			}
			return err
		}).stop()
		if time.Sleep(3 * time.Second); overloadCount.Load() == 0 {
			f.Error("overload_count=0: expected the budget to reject some batches")
		}
	})
}

func TestCloseEndsABatchThatWaitsForALeader(t *testing.T) {
	runWithSingleReplicas(t, func(f *fixture, _ []byte) {
		f.findLeader("q").Kill()
		defer time.AfterFunc(time.Second, func() { _ = f.client.Close() }).Stop()
		_, err := f.client.ExecuteBatch(f.newDeadline(time.Minute), client.AddInt64([]byte("q/other"), 1))
		f.requireError(err, client.ErrClosed)
	})
}

func TestBatchesThatWaitForAnOutageHoldNoTokenOfAHotKey(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithSingleReplicas(t, func(f *fixture, unavailableKey []byte) {
		const interval = 10 * time.Millisecond
		f.makeQueuedKeyHot()
		f.cluster.Network.SetDefaultLink(simnet.Link{Latency: 3 * time.Millisecond})
		stream := f.startPaymentStream([]byte("r"), interval, time.Minute)
		defer stream.stop()
		f.findLeader(string(unavailableKey)).Kill()
		defer f.startPaymentStream(unavailableKey, interval/3, time.Minute).stop()
		f.requireSuccessRate(stream, interval)
		f.occupyQueuedKey()
		time.Sleep(time.Second)
		f.requireSuccessRate(stream, interval)
	})
}

// runWithLockedKey calls test with a key of an available range, whose lock has an unavailable primary.
func runWithLockedKey(t *testing.T, test func(f *fixture, lockedKey []byte)) {
	testtier.RequireIntegration(t)
	runWithSingleReplicas(t, func(f *fixture, lockedKey []byte) {
		f.lockKeysForAMinute("q", string(lockedKey))
		f.findLeader("q").Kill()
		test(f, lockedKey)
	})
}

func readKey(ctx context.Context, c *client.Client, key []byte) error {
	snapshot, err := c.OpenSnapshot(ctx)
	if err == nil {
		defer snapshot.Close()
		_, _, err = snapshot.GetValue(ctx, key)
	}
	return err
}

func TestBatchesOnALockedKeyDelayNoBatchInItsRange(t *testing.T) {
	runWithLockedKey(t, func(f *fixture, lockedKey []byte) {
		const interval = 10 * time.Millisecond
		incrementKey := func(ctx context.Context, key []byte, index int) error {
			_, err := f.client.ExecuteBatch(ctx, client.AddInt64(key, 1), client.SetValue(fmt.Appendf(nil, "%s/%d", key, index), nil))
			return err
		}
		defer f.startCallStream(interval, time.Minute, func(ctx context.Context, index int) error { return incrementKey(ctx, lockedKey, index) }).stop()
		time.Sleep(2 * time.Second)
		for index := range 20 {
			f.requireSuccess(incrementKey(f.newDeadline(100*time.Millisecond), fmt.Appendf(nil, "%s-%d", lockedKey, index), 0))
			time.Sleep(100 * time.Millisecond)
		}
	})
}

// A read that waits in the store counts against its client's limit.
func TestReadsOfALockedKeyWaitInTheirClient(t *testing.T) {
	runWithLockedKey(t, func(f *fixture, lockedKey []byte) {
		const maxPendingCount = 4
		var pendingCount atomic.Int64
		f.cluster.Network.SetObserver(func(from, to string, frame simnet.FrameInfo) {
			if frame.Method == transport.MethodGet && from == "client" {
				pendingCount.Add(1)
			} else if frame.Method == transport.MethodGet && to == "client" {
				pendingCount.Add(-1)
			}
		})
		defer f.startCallStream(20*time.Millisecond, time.Minute, func(ctx context.Context, _ int) error { return readKey(ctx, f.client, lockedKey) }).stop()
		time.Sleep(3 * time.Second)
		for range 10 {
			if time.Sleep(110 * time.Millisecond); pendingCount.Load() > maxPendingCount {
				f.Fatalf("pending_count=%d reads in the store: expected at most %d", pendingCount.Load(), maxPendingCount)
			}
		}
	})
}

func TestReadsOfALockedKeyCauseNoRejectionOfOtherReads(t *testing.T) {
	runWithLockedKey(t, func(f *fixture, lockedKey []byte) {
		const readCount = 5000 // A store rejects new work from 4,096 pending requests.
		ctx := f.newDeadline(800 * time.Millisecond)
		var reads sync.WaitGroup
		defer reads.Wait()
		for index := range readCount {
			if reads.Go(func() { _ = readKey(ctx, f.client, lockedKey) }); index%100 == 0 {
				time.Sleep(10 * time.Millisecond)
			}
		}
		time.Sleep(100 * time.Millisecond)
		f.requireSuccess(readKey(f.newDeadline(100*time.Millisecond), f.observer, fmt.Appendf(nil, "%s/other", lockedKey)))
	})
}
