package client_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

// The batches have one home, whose groups consume the claims that its other members need.
func TestLargeBatchesOfOneHomeSendNoRequestPerKey(t *testing.T) {
	const batchCount, keyCount, walletCount = 8, 500, 1000
	runWithDefaults(t, func(f *fixture) {
		var requestCount atomic.Int64
		f.cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			if !frame.IsReply() && frame.Method == transport.MethodReserveKeys {
				requestCount.Add(1)
			}
			return simnet.Action{}
		})
		payer := f.findForeignKey("a", "/payer")
		var batches errgroup.Group
		for index := range batchCount {
			keys := append([][]byte{payer}, selectSpreadKeys(walletCount, keyCount)...)
			batches.Go(func() error {
				time.Sleep(time.Duration(index) * time.Millisecond)
				return f.incrementByBatch(time.Minute, keys)
			})
		}
		f.requireSuccess(batches.Wait())
		f.Logf("request_count=%d", requestCount.Load())
		if count := requestCount.Load(); count > keyCount/2 {
			f.Fatalf("request_count=%d for reservations: expected at most %d", count, keyCount/2)
		}
	})
}

// Batches that arrive together have one priority, and more keys in total than one reservation may have.
func TestLargeBatchesOfOnePriorityStayWithinTheLimitOfAReservation(t *testing.T) {
	testtier.RequireIntegration(t)
	const batchCount, keyCount, walletCount = 64, 1000, 6000
	runWithDefaults(t, func(f *fixture) {
		payer := f.findForeignKey("a", "/payer")
		var commitCount atomic.Int64
		var batches errgroup.Group
		for range batchCount {
			batches.Go(func() error {
				for range 2 {
					// At this contention, some batches can miss their deadline: see TestManyOverlappingLargeBatchesMeetTheirDeadlines.
					err := f.incrementByBatch(2*time.Second, append([][]byte{payer}, selectSpreadKeys(walletCount, keyCount)...))
					if errors.Is(err, client.ErrInvalidArgument) {
						return err
					} else if err == nil {
						commitCount.Add(1)
					}
				}
				return nil
			})
		}
		if f.requireSuccess(batches.Wait()); commitCount.Load() == 0 {
			f.Fatalf("commit_count=0: expected some of the %d batches to commit", 2*batchCount)
		}
	})
}
