package client_test

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/testcluster"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Each writer increments "hot" and writes blindKey without reading it. A batch of this size runs as a transaction.
func TestTransactionThatWaitsForARangeDoesNotStopAHotKey(t *testing.T) {
	increment := client.AddInt64([]byte("hot"), 1)
	writers := map[string]func(f *fixture, blindKey []byte) error{
		"batch": func(f *fixture, blindKey []byte) error {
			operations := []client.Operation{increment, client.SetValue(blindKey, nil)}
			for index := range batch.MaxOperationCount {
				operations = append(operations, client.AddInt64(fmt.Append(nil, "hot/payee/", index), 1))
			}
			_, err := f.observer.ExecuteBatch(f.ctx, operations...)
			return err
		},
		"transaction": func(f *fixture, blindKey []byte) error {
			_, err := f.observer.RunTransaction(f.ctx, func(transaction *client.Transaction) error {
				value, _, err := transaction.GetValue(f.ctx, []byte("hot"))
				if err != nil {
					return err
				}
				if err := transaction.SetValue([]byte("hot"), encodeInt64(decodeInt64(value)+1)); err != nil {
					return err
				}
				return transaction.SetValue(blindKey, nil)
			})
			return err
		},
	}
	// Without a loadDelay the first attempt conflicts, and the writer waits with reservations instead of locks.
	for _, test := range []struct {
		writerName string
		loadDelay  time.Duration
	}{{"batch", 0}, {"batch", 20 * time.Millisecond}, {"transaction", 20 * time.Millisecond}} {
		t.Run(fmt.Sprint(test.writerName, "/", test.loadDelay), func(t *testing.T) {
			runWithCluster(t, testcluster.Config{Settings: &pb.ClusterSettings{ReplicaCount: 1}}, func(f *fixture) {
				incrementHotKey := func(int) error {
					_, err := f.client.ExecuteBatch(f.newDeadline(10*time.Second), increment)
					time.Sleep(5 * time.Millisecond)
					return err
				}
				blindKey := f.findForeignKey("hot", "blind")
				commitCount := f.runLoad(4, 50*time.Millisecond, incrementHotKey).getTotal()
				store := f.findLeader(string(blindKey))
				store.Kill()
				var writes errgroup.Group
				// Only the first writer has to find the outage.
				for _, latencyLimit := range []time.Duration{900 * time.Millisecond, 200 * time.Millisecond} {
					writes.Go(func() error { return writers[test.writerName](f, blindKey) })
					time.Sleep(test.loadDelay)
					load := f.runLoad(4, 3*time.Second, incrementHotKey)
					if commitCount += load.getTotal() + 1; load.maxLatency > latencyLimit {
						f.Errorf("max_latency=%v: expected at most %v", load.maxLatency, latencyLimit)
					}
				}
				f.requireSuccess(store.Start())
				f.requireSuccess(writes.Wait())
				f.requireInt64("hot", commitCount)
			})
		})
	}
}
