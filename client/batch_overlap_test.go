package client_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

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

// observeOverlapHomes calls observe with each request of any client that goes to an overlap home.
func (f *fixture) observeOverlapHomes(observe func(*pb.ExecuteBatchRequest)) {
	f.cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
		request := new(pb.ExecuteBatchRequest)
		if frame.Method == transport.MethodExecuteBatch && !frame.IsReply() && request.UnmarshalVT(frame.Payload) == nil &&
			batch.IsOverlapHomeKey(request.SharedHomeKey) {
			observe(request)
		}
		return simnet.Action{}
	})
}

func TestManyOverlappingLargeBatchesMeetTheirDeadlines(t *testing.T) {
	testtier.RequireIntegration(t)
	const batchCount, keyCount, walletCount, timeout = 128, 120, 240, 3 * time.Second
	runWithDefaults(t, func(f *fixture) {
		var batches errgroup.Group
		for range batchCount {
			batches.Go(func() error { return f.incrementByBatch(timeout, selectSpreadKeys(walletCount, keyCount)) })
		}
		f.requireSuccess(batches.Wait())
	})
}

func TestManyOverlappingSmallBatchesMeetTheirDeadlines(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithDefaults(t, func(f *fixture) { f.runOverlappingBatches(selectSpreadKeys(60, 60), 8, 1000, 3*time.Second) })
}

func TestOverlappingBatchesSurviveAFailoverOfTheirHome(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithDefaults(t, func(f *fixture) {
		leader := f.findLeader("a")
		var requestCount atomic.Int64
		f.observeOverlapHomes(func(*pb.ExecuteBatchRequest) {
			if requestCount.Add(1) == 1 {
				time.AfterFunc(20*time.Millisecond, leader.Kill)
			}
		})
		f.runOverlappingBatches(selectSpreadKeys(60, 60), 8, 300, 10*time.Second)
		if requestCount.Load() == 0 {
			f.Fatal("no batch went to an overlap home: expected some")
		}
	})
}

// The home is the primary of a batch's locks, so the outage of another set's range would leave them unresolved.
func TestDisjointSetsOfKeysHaveTheirOwnOverlapHomes(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithDefaults(t, func(f *fixture) {
		var ownCounts [2]atomic.Int64
		f.observeOverlapHomes(func(request *pb.ExecuteBatchRequest) {
			isUpperBatch, isUpperHome := request.Operations[0].Key[0] >= 'p', request.SharedHomeKey[0] >= 'p'
			if isUpperBatch != isUpperHome {
				f.Errorf("key=%q went to home_key=%q: expected a home in its own range", request.Operations[0].Key, request.SharedHomeKey)
			}
			ownCounts[slices.Index([]bool{false, true}, isUpperHome)].Add(1)
		})
		var sets sync.WaitGroup
		for _, prefix := range []string{"a/", "q/"} {
			var wallets [][]byte
			for index := range 30 {
				wallets = append(wallets, fmt.Append(nil, prefix, index))
			}
			sets.Go(func() { f.runOverlappingBatches(wallets, 8, 150, 5*time.Second) })
		}
		sets.Wait()
		if lowerCount, upperCount := ownCounts[0].Load(), ownCounts[1].Load(); lowerCount == 0 || upperCount == 0 {
			f.Fatalf("the overlap homes had %d and %d batches: expected some in both", lowerCount, upperCount)
		}
	})
}

// At an overlap home, a transfer would take turns with the groups of both of its wallets.
func TestSlowTransfersBetweenTwoWalletsUseNoOverlapHome(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithDefaults(t, func(f *fixture) {
		f.observeOverlapHomes(func(request *pb.ExecuteBatchRequest) {
			f.Errorf("a transfer went to home_key=%q: expected no overlap home", request.SharedHomeKey)
		})
		f.runLoad(600, 300*time.Millisecond, func(int) error {
			wallets := selectSpreadKeys(30, 2)
			return f.transferByBatch(f.client, wallets[0], wallets[1])
		})
	})
}
