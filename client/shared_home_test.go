package client_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestHotKeyWithFewBatchesSharesAHome(t *testing.T) {
	testtier.RequireIntegration(t)
	for name, hasFaults := range map[string]bool{"alone": false, "with a transaction and a failover": true} {
		t.Run(name, func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				const hotKey, payerCount, workerCount = "a/hot", 4, 450
				if hasFaults {
					time.AfterFunc(300*time.Millisecond, f.findLeader(hotKey).Kill)
				}
				var mutex sync.Mutex
				var payments []client.BatchResult
				unrelatedCommits := map[client.Timestamp]bool{}
				load := f.runLoad(workerCount, 400*time.Millisecond, func(index int) error {
					if index == 0 && hasFaults {
						return f.transferInteractively(f.client, getSpreadKey(index), []byte(hotKey))
					}
					operations := []client.Operation{client.AddInt64(getSpreadKey(index), -1)}
					if index < payerCount {
						operations = append(operations, client.AddInt64([]byte(hotKey), 1))
					}
					result, err := f.client.ExecuteBatch(f.ctx, operations...)
					mutex.Lock()
					defer mutex.Unlock()
					if index < payerCount {
						payments = append(payments, result)
					} else {
						unrelatedCommits[result.CommitTS] = true
					}
					return err
				})
				f.requireInt64(hotKey, (&loadResult{counts: load.counts[:payerCount]}).getTotal())
				// A transaction takes 8 round trips of 1 ms, and waits for a group and its successor's reservation.
				if minCount := slices.Min(load.counts[:payerCount]); minCount < 8 {
					f.Fatalf("a writer of the hot key committed %d times: expected at least 8", minCount)
				}
				if hasFaults {
					return
				}
				slices.SortFunc(payments, compareResults)
				sharedCount := 0
				for i, payment := range payments {
					if balance := decodeInt64(payment.Values[1]); balance != int64(i+1) {
						f.Fatalf("payment %d has balance=%d: expected %d", i, balance, i+1)
					}
					if unrelatedCommits[payment.CommitTS] {
						sharedCount++
					}
				}
				if sharedCount < len(payments)*3/4 {
					f.Fatalf("%d of %d payments committed with unrelated batches: expected 3 in 4", sharedCount, len(payments))
				}
			})
		})
	}
}
