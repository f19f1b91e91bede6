package workload

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"

	"github.com/perkv/perkv/internal/retry"
)

const (
	minReportPageSize  = 1000
	maxReportPageSize  = 16000 // A report that has fallen behind catches up with larger pages.
	reportPollInterval = 5 * time.Millisecond
	// maxReportPagesInFlight lets the report keep its rate on a network, where a large page takes over 100 ms.
	maxReportPagesInFlight = 4
)

// runReports sums all balances again and again. The report that is running when the mix ends finishes unpaced, so
// every run checks at least one.
func (r *runner) runReports(ctx context.Context) {
	for ctx.Err() == nil {
		err := r.runReport(ctx)
		if err != nil {
			r.failures.addMessage("report at %.3f s: %v", r.recorder.getElapsed().Seconds(), err)
			_ = retry.Sleep(ctx, bulkRetryDelay)
		}
		if r.recorder.getElapsed() >= r.recorder.measureEnd {
			return
		}
	}
}

func (r *runner) runReport(ctx context.Context) error {
	ctx = client.WithPriority(ctx, client.PriorityLow)
	snapshot, record, err := r.openDatasetSnapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	var balanceSum atomic.Int64
	pages, pageContext := errgroup.WithContext(ctx)
	pages.SetLimit(maxReportPagesInFlight)
	for nextID := int64(0); nextID < record.WalletCount && pageContext.Err() == nil; {
		startID, remainingCount := nextID, record.WalletCount-nextID
		pageSize := min(r.waitForReportBudget(pageContext, min(minReportPageSize, remainingCount)), remainingCount)
		nextID += pageSize
		if r.recorder.getElapsed() < r.recorder.measureEnd {
			r.reportWalletCount.Add(pageSize)
		}
		pages.Go(func() error {
			keys := newBalanceKeys(startID, startID+pageSize)
			values, err := readPage(pageContext, snapshot, keys)
			if err != nil {
				return err
			}
			var pageSum int64
			for index, key := range keys {
				pageSum += r.checkBalance(snapshot, startID+int64(index), values[string(key)])
			}
			balanceSum.Add(pageSum)
			return nil
		})
	}
	if err := cmp.Or(pages.Wait(), ctx.Err()); err != nil {
		return err
	}
	r.reportCount.Add(1)
	if expected := record.getTotalBalance(); balanceSum.Load() != expected {
		r.violations.addMessage("wrong report: read_ts=%d sum=%d: expected %d", snapshot.GetTimestamp(), balanceSum.Load(), expected)
	}
	return nil
}

// waitForReportBudget returns the size of the next page once the transfers so far allow minPageSize more wallets.
func (r *runner) waitForReportBudget(ctx context.Context, minPageSize int64) int64 {
	for r.recorder.getElapsed() < r.recorder.measureEnd && ctx.Err() == nil {
		transferCount := float64(r.history.transferCount.Load()) * float64(r.config.InstanceCount)
		if budget := int64(transferCount*reportWalletsPerTransfer) - r.reportWalletCount.Load(); budget >= minPageSize {
			return min(budget, maxReportPageSize)
		}
		time.Sleep(reportPollInterval)
	}
	return maxReportPageSize
}

func readPage(ctx context.Context, reader client.Reader, keys [][]byte) (values map[string][]byte, err error) {
	err = retryBulkStep(ctx, bulkTimeout, func(ctx context.Context) error {
		values, err = reader.GetValues(ctx, keys)
		return err
	})
	return values, err
}

// openDatasetSnapshot returns a fresh snapshot, which the caller closes, with the data set record that it shows.
func (r *runner) openDatasetSnapshot(ctx context.Context) (opened snapshot, record dataset, err error) {
	err = retryBulkStep(ctx, bulkTimeout, func(ctx context.Context) error {
		if opened, err = r.database.OpenSnapshot(ctx); err != nil {
			return err
		}
		record, err = readDataset(ctx, opened)
		if err == nil && record.WalletCount < r.config.WalletCount {
			r.violations.addMessage("lost write: key=%q read_ts=%d wallet_count=%d: expected at least %d",
				datasetKey, opened.GetTimestamp(), record.WalletCount, r.config.WalletCount)
			err = errors.New("the data set record is stale or absent")
		}
		if err != nil {
			opened.Close()
		}
		return err
	})
	return opened, record, err
}
