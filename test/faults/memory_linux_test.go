package faults

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// runBesideTransfers calls work on goroutineCount goroutines while the same client makes small transfers. No call may
// fail, and no node may exceed its memory limit.
func (c *cluster) runBesideTransfers(database *client.Client, goroutineCount int, work func(context.Context, int) error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), recoveryTimeout)
	defer cancel()
	workers, workCtx := errgroup.WithContext(ctx)
	var transfers sync.WaitGroup
	var maxLatency time.Duration
	transferCount, startTime := 0, time.Now()
	transfers.Go(func() {
		for ; retry.Sleep(workCtx, time.Millisecond) == nil; transferCount++ {
			transferTime := time.Now()
			_, err := database.ExecuteBatch(ctx, client.AddInt64([]byte("payer"), -1), client.AddInt64([]byte("payee"), 1))
			if err != nil {
				c.t.Errorf("transfer %d: %v", transferCount, err)
			}
			maxLatency = max(maxLatency, time.Since(transferTime))
		}
	})
	for index := range goroutineCount {
		workers.Go(func() error { return work(workCtx, index) })
	}
	if err := workers.Wait(); err != nil {
		c.t.Errorf("large work: %v", err)
	}
	transfers.Wait()
	peakSize := c.readPeakMemory(c.nodes)
	c.t.Logf("duration=%v transfer_count=%d max_transfer_latency=%v peak_resident_mib=%d",
		time.Since(startTime), transferCount, maxLatency, peakSize>>20)
	if peakSize > c.config.memoryLimit {
		c.t.Errorf("a node had %d MiB resident: the limit is %d MiB", peakSize>>20, c.config.memoryLimit>>20)
	}
}

func newRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data) // It never fails.
	return data
}

func writeValue(ctx context.Context, database *client.Client, key, value []byte) error {
	_, err := database.RunTransaction(ctx, func(transaction *client.Transaction) error { return transaction.SetValue(key, value) })
	return err
}

func TestConcurrentLargeReadsStayWithinTheMemoryLimit(t *testing.T) {
	testtier.RequireIntegration(t)
	key, value := []byte("large"), newRandomBytes(kv.MaxValueSize)
	for name, readValue := range map[string]func(context.Context, *client.Snapshot) ([]byte, error){
		"GetValue": func(ctx context.Context, snapshot *client.Snapshot) ([]byte, error) {
			result, _, err := snapshot.GetValue(ctx, key)
			return result, err
		},
		"GetValues": func(ctx context.Context, snapshot *client.Snapshot) ([]byte, error) {
			results, err := snapshot.GetValues(ctx, [][]byte{[]byte("absent"), key, []byte("missing")})
			return results[string(key)], err
		},
		"ScanRange": func(ctx context.Context, snapshot *client.Snapshot) ([]byte, error) {
			for row, err := range snapshot.ScanRange(ctx, key, nil, client.ScanOptions{}) {
				return row.Value, err
			}
			return nil, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterConfig{storeCount: 3, memoryLimit: 1 << 30, maxProcs: 4})
			database := c.newClient()
			requireNoError(t, "write the value", writeValue(t.Context(), database, key, value))
			c.runBesideTransfers(database, 512, func(ctx context.Context, _ int) error {
				snapshot, err := database.OpenSnapshot(ctx)
				if err != nil {
					return err
				}
				defer snapshot.Close()
				result, err := readValue(ctx, snapshot)
				if err == nil && !bytes.Equal(result, value) {
					err = fmt.Errorf("the result of %d bytes differs from the written value", len(result))
				}
				return err
			})
		})
	}
}

func TestManyOpenClientsStayWithinTheMemoryLimit(t *testing.T) {
	testtier.RequireIntegration(t)
	const goroutineCount, clientCount = 8, 4000
	c := startCluster(t, clusterConfig{storeCount: 3, memoryLimit: 256 << 20, maxProcs: 2})
	c.runBesideTransfers(c.newClient(), goroutineCount, func(ctx context.Context, _ int) error {
		for range clientCount / goroutineCount {
			database, err := client.NewClient(ctx, client.Config{Endpoints: c.endpoints})
			if err != nil {
				return err
			}
			t.Cleanup(func() { database.Close() })
			snapshot, err := database.OpenSnapshot(ctx)
			if err != nil {
				return err
			}
			snapshot.Close()
		}
		return nil
	})
}

func TestConcurrentLargeWritesStayWithinTheMemoryLimit(t *testing.T) {
	testtier.RequireIntegration(t)
	if !*isMeasuring {
		t.Skip("needs -measure")
	}
	for name, test := range map[string]struct{ transactionCount, keyCount, keySize, valueSize int }{
		"ManyKeys":    {4, kv.MaxTransactionKeyCount, 190, 0},
		"ManyValues":  {4, kv.MaxTransactionKeyCount, 16, 190},
		"LargeValues": {128, 1, 16, kv.MaxValueSize},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterConfig{storeCount: 3, memoryLimit: 1 << 30, maxProcs: 4})
			database, value := c.newClient(), newRandomBytes(test.valueSize)
			c.runBesideTransfers(database, test.transactionCount, func(ctx context.Context, index int) error {
				transaction, err := database.BeginTransaction(ctx)
				for keyIndex := 0; keyIndex < test.keyCount && err == nil; keyIndex++ {
					err = transaction.SetValue(fmt.Appendf(nil, "%03d%0*d", index, test.keySize-3, keyIndex), value)
				}
				if err == nil {
					_, err = transaction.Commit(ctx)
				}
				return err
			})
		})
	}
}
