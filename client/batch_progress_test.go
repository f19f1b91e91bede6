package client_test

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
)

func TestOverlappingBatchesMakeProgress(t *testing.T) {
	const timeout = 2 * time.Second
	for _, test := range []struct {
		name                               string
		walletCount, keyCount, workerCount int
	}{
		{"3 of 60 keys", 60, 3, 200},
		{"8 of 60 keys", 60, 8, 64},
		{"8 of 300 keys", 300, 8, 128},
		{"60 of 200 keys", 200, 60, 16},
	} {
		t.Run(test.name, func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				balances := make([]atomic.Int64, test.walletCount)
				f.runLoad(test.workerCount, timeout, func(workerIndex int) error {
					var operations []client.Operation
					for _, index := range rand.Perm(test.walletCount)[:test.keyCount] {
						balances[index].Add(1)
						operations = append(operations, client.AddInt64(getSpreadKey(index), 1))
					}
					sender := []*client.Client{f.client, f.observer}[workerIndex%2]
					_, err := sender.ExecuteBatch(f.newDeadline(timeout), operations...)
					return err
				})
				for index := range balances {
					f.requireInt64(string(getSpreadKey(index)), balances[index].Load())
				}
			})
		})
	}
}

// The transfers' groups consume the reservations of the payees at different times.
func TestBatchIsNotStarvedByTheGroupsOfItsHome(t *testing.T) {
	const payeeCount = 12
	runWithDefaults(t, func(f *fixture) {
		defer f.startTransfers(40, 0, func() error {
			return f.transferByBatch(f.client, []byte("hot"), getSpreadKey(rand.N(payeeCount)))
		})()
		operations := []client.Operation{client.AddInt64([]byte("hot"), -payeeCount)}
		for index := range payeeCount {
			operations = append(operations, client.AddInt64(getSpreadKey(index), 1))
		}
		for range 5 {
			_, err := f.client.ExecuteBatch(f.newDeadline(500*time.Millisecond), operations...)
			f.requireSuccess(err)
		}
	})
}
