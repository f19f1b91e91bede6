package oracle

import (
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// Syncs take no virtual time here, so a latency is a whole number of round trips.
func TestLightLoadRoundTrips(t *testing.T) {
	runCluster(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster) {
		ctx, database := t.Context(), c.MustNewClient(t)
		keys := [][]byte{[]byte("a"), []byte("m"), []byte("x")}
		for index, store := range c.ListStores() {
			if index > 0 {
				requireSuccess(t, c.SplitRange(ctx, keys[index]))
			}
			nodeID, err := c.GetNodeID(ctx, store)
			requireSuccess(t, err)
			requireSuccess(t, c.TransferLeader(ctx, keys[index], nodeID))
		}
		for _, test := range []struct {
			name          string
			expectedCount time.Duration
			run           func() error
		}{
			{"timestamp", 1, func() error {
				snapshot, err := database.OpenSnapshot(ctx)
				if err == nil {
					snapshot.Close()
				}
				return err
			}},
			{"batch", 6, func() error {
				_, err := database.ExecuteBatch(ctx,
					client.AddInt64WithMinimum(keys[0], -1, -100), client.AddInt64(keys[1], 1),
					client.SetValue(keys[2], nil))
				return err
			}},
			{"read", 3, func() error {
				snapshot, err := database.OpenSnapshot(ctx)
				if err == nil {
					defer snapshot.Close()
					_, _, err = snapshot.GetValue(ctx, keys[0])
				}
				return err
			}},
			{"interactive transfer", 8, func() error {
				_, err := database.RunTransaction(ctx, func(transaction *client.Transaction) error {
					values, err := transaction.GetValues(ctx, keys[:2])
					for _, key := range keys {
						if err == nil {
							err = transaction.SetValue(key, values[string(keys[0])])
						}
					}
					return err
				})
				return err
			}},
		} {
			var latencies []time.Duration
			for _, pause := range slices.Repeat([]time.Duration{30 * time.Millisecond, 700 * time.Millisecond}, 11) {
				time.Sleep(pause)
				startTime := time.Now()
				requireSuccess(t, test.run())
				latencies = append(latencies, time.Since(startTime))
			}
			t.Logf("%s: %v", test.name, latencies)
			// The first operations fill the route caches and open connections. The two pauses select different paths for a batch.
			if latency := slices.Max(latencies[6:]); latency > test.expectedCount*roundTrip+roundTrip/2 {
				t.Errorf("%s took %.2f round trips: expected %d", test.name, float64(latency)/float64(roundTrip),
					test.expectedCount)
			}
		}
	})
}
