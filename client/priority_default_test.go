package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A program that sets no priority must not fail because its bulk deletes have low priority by default.

// stallLowPriorityWrites delays each low-priority request of f.client for method by a second, as a full pacer does.
func (f *fixture) stallLowPriorityWrites(method transport.Method) {
	f.filterFrames(method, func(frame simnet.FrameInfo) simnet.Action {
		var request interface {
			UnmarshalVT([]byte) error
			GetIsLowPriority() bool
		} = &pb.PrewriteRequest{}
		if method == transport.MethodResolveLocks {
			request = &pb.ResolveLocksRequest{}
		}
		if !frame.IsReply() && request.UnmarshalVT(frame.Payload) == nil && request.GetIsLowPriority() {
			return simnet.Action{Delay: time.Second}
		}
		return simnet.Action{}
	})
}

func TestPromotionOfBulkDeleteInterruptsAWaitingChunk(t *testing.T) {
	for name, method := range map[string]transport.Method{"prewrite": transport.MethodPrewrite, "resolution": transport.MethodResolveLocks} {
		t.Run(name, func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				f.commitWrites("old", listJobKeys()...)
				f.startPayments()
				f.stallLowPriorityWrites(method)
				ctx := f.newDeadline(900 * time.Millisecond)
				if _, err := f.client.RunTransaction(ctx, deleteJobKeys); err != nil || ctx.Err() != nil {
					f.Fatalf("err=%v context_error=%v: expected a commit before the deadline", err, ctx.Err())
				}
				time.Sleep(2 * time.Second) // The abandoned request arrives.
				f.requireValues("", formatJobKey(0), formatJobKey(1), formatJobKey(jobKeyCount/2), formatJobKey(jobKeyCount-1))
				f.commitWrites("new", formatJobKey(0), formatJobKey(1))
			})
		})
	}
}

func TestConcurrentBulkDeletesMeetShortDeadlines(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.startPayments()
		var workers sync.WaitGroup
		for workerIndex := range 48 {
			ctx := f.newDeadline(200*time.Millisecond + time.Duration(workerIndex))
			workers.Go(func() {
				var operations []client.Operation
				for index := range 256 {
					operations = append(operations, client.DeleteKey(fmt.Appendf(nil, "row/%d/%d", workerIndex, index)))
				}
				if _, err := f.client.ExecuteBatch(ctx, operations...); err != nil {
					f.Errorf("worker_index=%d: %v", workerIndex, err)
				}
			})
		}
		workers.Wait()
	})
}

func TestSeriesOfBulkDeletesMeetsItsSharedDeadline(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.startPayments()
		f.delayPrewrites(50 * time.Millisecond) // A transaction takes over 450 ms if it is paced, and else 100 ms.
		ctx := f.newDeadline(3 * time.Second)
		for range 12 {
			_, err := f.client.RunTransaction(ctx, deleteJobKeys)
			f.requireSuccess(err)
		}
	})
}

func TestBulkDeleteThatItsCallerRetriesDoesNotStarve(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.startPayments()
		f.delayPrewrites(50 * time.Millisecond)
		ctx, cancel := context.WithCancel(f.ctx)
		var writer sync.WaitGroup
		defer func() { cancel(); writer.Wait() }()
		writer.Go(func() { // A paced attempt lasts longer than this interval.
			for retry.Sleep(ctx, 300*time.Millisecond) == nil {
				_, _ = f.observer.ExecuteBatch(ctx, client.SetValue([]byte(formatJobKey(1)), []byte("payment")))
			}
		})
		const maxAttemptCount = 5
		for range maxAttemptCount {
			transaction, err := f.client.BeginTransaction(f.ctx)
			f.requireSuccess(err)
			f.requireSuccess(deleteJobKeys(transaction))
			if _, err = transaction.Commit(f.ctx); !errors.Is(err, client.ErrConflict) {
				f.requireSuccess(err)
				return
			}
		}
		f.Fatalf("attempt_count=%d: expected a commit", maxAttemptCount)
	})
}
