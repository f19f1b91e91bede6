package client_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/simnet"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const overlapHomeSuffix = "\x00perkv-shared-home-2"

// runOverlappingBatches has each worker increment keyCount random wallets twice, and checks the balances, which start at 0.
func (f *fixture) runOverlappingBatches(wallets [][]byte, keyCount, workerCount int, timeout time.Duration) {
	f.Helper()
	const batchesPerWorker = 2
	balances := make([]atomic.Int64, len(wallets))
	var workers errgroup.Group
	for workerIndex := range workerCount {
		sender := []*client.Client{f.client, f.observer}[workerIndex%2]
		workers.Go(func() (err error) {
			for count := 0; count < batchesPerWorker && err == nil; count++ {
				var operations []client.Operation
				for _, index := range rand.Perm(len(wallets))[:keyCount] {
					balances[index].Add(1)
					operations = append(operations, client.AddInt64(wallets[index], 1))
				}
				_, err = sender.ExecuteBatch(f.newDeadline(timeout), operations...)
			}
			return err
		})
	}
	f.requireSuccess(workers.Wait())
	for index := range balances {
		f.requireInt64(string(wallets[index]), balances[index].Load())
	}
}

func TestManyOverlappingBatchesMeetTheirDeadlines(t *testing.T) {
	for _, test := range []struct{ keyCount, walletCount, workerCount int }{{8, 60, 1000}, {120, 240, 128}} {
		t.Run(fmt.Sprintf("%d of %d keys", test.keyCount, test.walletCount), func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				f.runOverlappingBatches(selectSpreadKeys(test.walletCount, test.walletCount), test.keyCount, test.workerCount, 3*time.Second)
			})
		})
	}
}

// A request with the priority of a young member would wait for a transaction that waits for the home's older members.
func TestLargeBatchesOfAnOverlapHomeAndLargeTransactionsMakeProgress(t *testing.T) {
	const workerCount, transactionCount, keyCount, walletCount, timeout = 128, 8, 120, 240, 20 * time.Second
	runWithDefaults(t, func(f *fixture) {
		f.cluster.Network.SetDefaultLink(simnet.Link{Latency: 4 * time.Millisecond})
		f.runLoad(workerCount, 3*time.Second, func(workerIndex int) error {
			if workerIndex < transactionCount {
				return f.incrementByTransaction(timeout, selectSpreadKeys(walletCount, keyCount))
			}
			return f.incrementByBatch(timeout, selectSpreadKeys(walletCount, keyCount))
		})
	})
}

func TestOverlappingBatchesSurviveAFailoverOfTheirHome(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		leader := f.findLeader("a")
		var killOnce sync.Once
		var isKilled atomic.Bool
		f.cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			if frame.Method == transport.MethodPrewrite && containsText(frame.Payload, overlapHomeSuffix) {
				killOnce.Do(func() {
					time.AfterFunc(time.Millisecond, leader.Kill)
					isKilled.Store(true)
				})
			}
			return simnet.Action{}
		})
		f.runOverlappingBatches(selectSpreadKeys(60, 60), 8, 300, 5*time.Second)
		if !isKilled.Load() {
			f.Fatal("no overlap home has sent a prewrite: expected one")
		}
	})
}

// The home is the primary of a batch's locks, so an outage of another range would leave them unresolved.
func TestOverlapHomeIsInARangeOfItsBatch(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		for _, rangeStart := range []string{"", "p"} {
			var wallets [][]byte
			for index := range 30 {
				wallets = append(wallets, fmt.Append(nil, rangeStart, "a/", index))
			}
			var ownCount, foreignCount atomic.Int64
			f.filterFrames(transport.MethodExecuteBatch, func(frame simnet.FrameInfo) simnet.Action {
				request := new(pb.ExecuteBatchRequest)
				switch {
				case frame.IsReply() || request.UnmarshalVT(frame.Payload) != nil:
				case string(request.SharedHomeKey) == rangeStart+overlapHomeSuffix:
					ownCount.Add(1)
				case containsText(request.SharedHomeKey, overlapHomeSuffix):
					foreignCount.Add(1)
				}
				return simnet.Action{}
			})
			f.runOverlappingBatches(wallets, 8, 100, 3*time.Second)
			if ownCount.Load() == 0 || foreignCount.Load() > 0 {
				f.Fatalf("range_start=%q: %d batches used its overlap home and %d another: expected only its own",
					rangeStart, ownCount.Load(), foreignCount.Load())
			}
		}
	})
}

// At an overlap home, a transfer would take turns with the groups of both of its wallets.
func TestTransfersBetweenTwoWalletsUseNoOverlapHome(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		var overlapCount atomic.Int64
		f.filterFrames(transport.MethodExecuteBatch, func(frame simnet.FrameInfo) simnet.Action {
			if containsText(frame.Payload, overlapHomeSuffix) {
				overlapCount.Add(1)
			}
			return simnet.Action{}
		})
		f.runLoad(500, 100*time.Millisecond, func(int) error {
			wallets := selectSpreadKeys(100, 2)
			return f.transferByBatch(f.client, wallets[0], wallets[1])
		})
		if count := overlapCount.Load(); count > 0 {
			f.Fatalf("%d transfers went to an overlap home: expected none", count)
		}
	})
}
