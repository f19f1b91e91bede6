package client_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Each wallet has four contended keys. At an overlap home, all hot wallets would also share one store.
func TestSlowTransfersBetweenWalletsWithSeveralKeysUseNoOverlapHome(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithDefaults(t, func(f *fixture) {
		var report sync.Once
		f.observeOverlapHomes(func(request *pb.ExecuteBatchRequest) {
			report.Do(func() { f.Errorf("a transfer went to home_key=%q: expected no overlap home", request.SharedHomeKey) })
		})
		f.runLoad(300, 300*time.Millisecond, func(int) error {
			var operations []client.Operation
			for _, key := range selectSpreadKeys(30, 2) {
				wallet := string(key)
				operations = slices.Concat(operations, newPosting(wallet, 1, "entry", len(operations)),
					[]client.Operation{client.CompareValue([]byte(wallet+"/frozen"), nil), client.SetValue([]byte(wallet+"/last"), nil)})
			}
			_, err := f.client.ExecuteBatch(f.ctx, operations...)
			return err
		})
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
