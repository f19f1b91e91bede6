package client_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Each wallet has four contended keys. Customers pay a few merchants, and so does one busy payer. A stall may form a set, which must
// end: at an overlap home, all of these wallets share one store.
func TestTransfersToMerchantsWithSeveralKeysStayAtNoOverlapHome(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithDefaults(t, func(f *fixture) {
		var lateCount, nextID atomic.Int64
		lateTime := time.Now().Add(4500 * time.Millisecond)
		f.observeOverlapHomes(func(*pb.ExecuteBatchRequest) {
			if time.Now().After(lateTime) {
				lateCount.Add(1)
			}
		})
		f.cluster.Network.SetDefaultLink(simnet.Link{Latency: 3 * time.Millisecond})
		time.AfterFunc(300*time.Millisecond, func() {
			for _, store := range f.cluster.ListStores() {
				f.cluster.Network.StallHost(store.Name, 250*time.Millisecond)
			}
		})
		f.runLoad(40, 5*time.Second, func(workerIndex int) error {
			var operations []client.Operation
			payer := "a/cashback"
			if workerIndex >= 4 {
				payer = fmt.Sprint("a/customer", nextID.Add(1))
			}
			for _, wallet := range []string{payer, string(getSpreadKey(rand.IntN(4)))} {
				operations = slices.Concat(operations, newPosting(wallet, 1, "entry", len(operations)),
					[]client.Operation{client.CompareValue([]byte(wallet+"/frozen"), nil), client.SetValue([]byte(wallet+"/last"), nil)})
			}
			_, err := f.client.ExecuteBatch(f.ctx, operations...)
			return err
		})
		if count := lateCount.Load(); count > 0 {
			f.Errorf("%d transfers went to an overlap home 4 s after the stall: expected none", count)
		}
	})
}

// Each of 16 fee wallets is a home, and they take turns on each merchant.
func TestTransfersWhoseKeysHaveManyHomesUseAnOverlapHome(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithDefaults(t, func(f *fixture) {
		var overlapCount atomic.Int64
		f.observeOverlapHomes(func(*pb.ExecuteBatchRequest) { overlapCount.Add(1) })
		f.cluster.Network.SetDefaultLink(simnet.Link{Latency: 2 * time.Millisecond})
		load := f.runLoad(100, 1500*time.Millisecond, func(int) error {
			merchant, feeWallet := string(getSpreadKey(rand.IntN(16))), string(getSpreadKey(16+rand.IntN(16)))
			_, err := f.client.ExecuteBatch(f.ctx, slices.Concat(newPosting(merchant, 1, "entry", 0), newPosting(feeWallet, 1, "entry", 2))...)
			return err
		})
		if count := overlapCount.Load(); count < load.getTotal()/4 {
			f.Errorf("overlap_count=%d of %d transfers: expected at least a quarter", count, load.getTotal())
		}
	})
}

// Only the batches of f.observer have a key in the first range, so the clients start with different lowest keys.
func TestClientsThatKnowDifferentKeysAgreeOnOneOverlapHome(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithDefaults(t, func(f *fixture) {
		f.prepareCounters()
		var mutex sync.Mutex
		lastHomeKeys := map[bool]string{} // By whether the batch is one of f.observer.
		f.observeOverlapHomes(func(request *pb.ExecuteBatchRequest) {
			mutex.Lock()
			defer mutex.Unlock()
			lastHomeKeys[bytes.HasPrefix(request.Operations[0].Key, []byte("a/"))] = string(request.SharedHomeKey)
		})
		f.runLoad(100, 700*time.Millisecond, func(workerIndex int) error {
			sender, operations := f.client, []client.Operation(nil)
			if workerIndex%2 == 0 {
				sender, operations = f.observer, append(operations, client.AddInt64(fmt.Append(nil, "a/", rand.IntN(4)), 1))
			}
			for _, index := range rand.Perm(60)[:8] {
				operations = append(operations, client.AddInt64(fmt.Append(nil, "q/", index), 1))
			}
			_, err := sender.ExecuteBatch(f.ctx, operations...)
			return err
		})
		mutex.Lock()
		defer mutex.Unlock()
		if len(lastHomeKeys) != 2 || lastHomeKeys[false] != lastHomeKeys[true] {
			f.Errorf("the clients last used home_keys=%q and %q: expected one overlap home", lastHomeKeys[false], lastHomeKeys[true])
		}
	})
}
