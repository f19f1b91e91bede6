package client_test

import (
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/testutil/testtier"
)

// Such batches commit one after another, and continue as transactions.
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
