package client_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// Two of the batches share only a few keys. At their own homes and as transactions, they would take twice the timeout.
func TestLargeBatchesOfManyClientsMeetAtAnOverlapHome(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, keyCount := range []int{100, 300} {
		t.Run(fmt.Sprint("key_count=", keyCount), func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				const clientCount, batchesPerClient, timeout = 32, 2, 3 * time.Second
				wallets := selectSpreadKeys(30*keyCount, 30*keyCount)
				clients := make([]*client.Client, clientCount)
				for index := range clients {
					clients[index] = f.cluster.MustNewClient(f.T)
				}
				f.cluster.Network.SetDefaultLink(simnet.Link{Latency: 4 * time.Millisecond})
				ctx := f.newDeadline(timeout)
				var callers errgroup.Group
				for _, c := range clients {
					callers.Go(func() (err error) {
						for count := 0; count < batchesPerClient && err == nil; count++ {
							var operations []client.Operation
							for _, index := range rand.Perm(len(wallets))[:keyCount] {
								operations = append(operations, client.AddInt64(wallets[index], 1))
							}
							_, err = c.ExecuteBatch(ctx, operations...)
						}
						return err
					})
				}
				f.requireSuccess(callers.Wait())
			})
		})
	}
}
