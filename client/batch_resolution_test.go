package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
)

// One delay exceeds the callers' timeout, so they resolve ids that are queued at the home or have not arrived there.
func TestHotKeyRecoversWhileCallersResolveTheirBatches(t *testing.T) {
	const (
		timeout, interval                 = 300 * time.Millisecond, 2 * time.Millisecond
		faultStart, faultEnd              = 100 * time.Millisecond, 600 * time.Millisecond
		expectedRecoveryTime, loadEndTime = 800 * time.Millisecond, 1200 * time.Millisecond
	)
	for name, isDelayed := range map[string]func(from string, frame simnet.FrameInfo) bool{
		"queued batches":   func(from string, frame simnet.FrameInfo) bool { return from != "client" && !frame.IsReply() },
		"delayed requests": func(_ string, frame simnet.FrameInfo) bool { return frame.Method == transport.MethodExecuteBatch },
	} {
		t.Run(name, func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				f.executeBatch(client.AddInt64([]byte("a"), 0))
				startTime := time.Now()
				f.cluster.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
					elapsed := time.Since(startTime)
					return simnet.Action{Hold: elapsed > faultStart && elapsed < faultEnd && isDelayed(from, frame)}
				})
				time.AfterFunc(faultEnd, func() { f.cluster.Network.ReleaseHeldFrames() })
				var commitCount, lateTimeoutCount atomic.Int64
				var callers errgroup.Group
				for ; time.Since(startTime) < loadEndTime; time.Sleep(interval) {
					isAfterRecovery := time.Since(startTime) >= expectedRecoveryTime
					callers.Go(func() error {
						_, err := f.client.ExecuteBatch(f.newDeadline(timeout), addToBothRanges...)
						isCommitted := err == nil
						if err != nil && isAfterRecovery {
							lateTimeoutCount.Add(1)
						}
						if unknown, isUnknown := errors.AsType[*client.CommitUnknownError](err); isUnknown {
							_, isCommitted, err = f.client.ResolveCommit(f.ctx, unknown.Token)
						} else if errors.Is(err, context.DeadlineExceeded) { // The home has rejected the batch before its deadline.
							err = nil
						}
						if isCommitted {
							commitCount.Add(1)
						}
						return err
					})
				}
				f.requireSuccess(callers.Wait())
				f.requireInt64("a", commitCount.Load())
				f.requireInt64("q", commitCount.Load())
				if count := lateTimeoutCount.Load(); count > 0 {
					f.Fatalf("%d batches that started after %v timed out: expected 0", count, expectedRecoveryTime)
				}
			})
		})
	}
}
