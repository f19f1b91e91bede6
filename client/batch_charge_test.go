package client_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
)

func TestRetriedBatchIsChargedForOneAttempt(t *testing.T) {
	testcluster.RunSimulated(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
		largeKey, counterKey, writer := []byte("large"), []byte("counter"), cluster.MustNewClient(t)
		if _, err := writer.ExecuteBatch(t.Context(), client.SetValue(largeKey, make([]byte, kv.MaxValueSize))); err != nil {
			t.Fatal(err)
		}
		database, err := cluster.NewClient(t.Context(), "gateway")
		if err != nil {
			t.Fatal(err)
		}
		defer database.Close()
		var conflict sync.Once
		writeErrs := make(chan error, 1)
		cluster.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) (action simnet.Action) {
			if from == "gateway" && frame.Method == transport.MethodCommitOnePhase {
				conflict.Do(func() { // Another write overtakes the commit of the first attempt.
					action.Delay = 200 * time.Millisecond
					go func() {
						_, err := writer.ExecuteBatch(t.Context(), client.AddInt64(counterKey, 1))
						writeErrs <- err
					}()
				})
			}
			return action
		})
		budget := admission.MemoryBudget{Limit: kv.MaxValueSize * 3 / 2}
		ctx, charge := budget.StartCharge(t.Context())
		defer charge.Release()
		_, err = database.ExecuteBatch(ctx, client.RequireKey(largeKey), client.AddInt64(counterKey, 1))
		if err = errors.Join(err, <-writeErrs); err != nil {
			t.Fatal(err)
		}
	})
}

func TestAppendedResultsAreChargedBeforeTheyAreAllocated(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		operations := []client.Operation{client.SetValue([]byte("a"), make([]byte, 8<<10))}
		for range 1000 {
			operations = append(operations, client.SetValue([]byte("copy"), nil).AppendResult(0))
		}
		budget := admission.MemoryBudget{Limit: 2 << 20}
		ctx, charge := budget.StartCharge(f.ctx)
		defer charge.Release()
		_, err := f.client.ExecuteBatch(ctx, operations...)
		f.requireError(err, client.ErrTooLarge)
		f.requireValues("", "a", "copy")
		f.executeBatch(operations...)
	})
}
