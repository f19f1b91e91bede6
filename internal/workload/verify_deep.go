package workload

import (
	"context"
	"sync/atomic"

	"github.com/perkv/perkv/client"
)

// deepScanWorkerCount is high because each wallet costs a round trip.
const deepScanWorkerCount = 128

// scanActiveWallets replaces scanWalletShare on a data set with a history, which is too large to scan. It checks each
// wallet that this run's transfers name, from its balance to its newest history entry.
//
// Every instance pays the merchants and debits the cashback wallet, whose ledgers are long, so only the instance in whose
// share they lie checks those. It also checks the whole history of some merchants: about one row for each wallet.
// After a run that names most wallets, several times each, every instance checks all wallets of its share instead.
func (r *runner) scanActiveWallets(ctx context.Context, reader client.Reader, record dataset) error {
	isNamed := make([]uint64, record.WalletCount/64+1)
	for sequence := range r.history.transferCount.Load() {
		t := r.getTransfer(sequence)
		isNamed[t.payerID/64] |= 1 << (t.payerID % 64)
		isNamed[t.payeeID/64] |= 1 << (t.payeeID % 64)
	}
	shareStartID, shareEndID := r.getWalletShare(record)
	offeredCount := r.config.Rate * float64(r.config.InstanceCount) * (r.config.Warmup + r.config.Duration).Seconds()
	isLongRun := offeredCount >= float64(record.WalletCount) // From the flags, so that all instances agree.
	isSelected := func(walletID int64) bool {
		if isLongRun || walletID%walletsPerMerchant == 0 || walletID == r.generator.cashbackID {
			return walletID >= shareStartID && walletID < shareEndID
		}
		return isNamed[walletID/64]&(1<<(walletID%64)) != 0
	}
	wholeHistoryStride := (record.HistoryDepth/walletsPerMerchant + 1) * walletsPerMerchant
	chunkSize := record.WalletCount/(4*deepScanWorkerCount) + 1
	var visitedCount atomic.Int64
	reportProgress := func(walletCount int64) { // The totals of all instances add up to about the wallet count.
		instanceCount := int64(r.config.InstanceCount)
		r.config.OnPhaseProgress(PhaseVerify, visitedCount.Add(walletCount)/instanceCount, record.WalletCount/instanceCount)
	}
	reportProgress(0)
	chunkCount := int((record.WalletCount + chunkSize - 1) / chunkSize)
	return processInParallel(ctx, deepScanWorkerCount, chunkCount, func(ctx context.Context, index int) error {
		startID := int64(index) * chunkSize
		endID := min(startID+chunkSize, record.WalletCount)
		for walletID := startID; walletID < endID; walletID++ {
			if !isSelected(walletID) {
				continue
			}
			skippedCount := record.HistoryDepth - 1
			if walletID%wholeHistoryStride == 0 {
				skippedCount = 0
			}
			scan := walletScan{runner: r, reader: reader, walletID: walletID, amountSum: sumHistoryAmounts(walletID, skippedCount)}
			endKey := appendLedgerKey(nil, walletID, getHistoryTransferID(skippedCount))
			if err := scan.scanWallets(ctx, walletID+1, endKey); err != nil {
				return err
			}
		}
		reportProgress(endID - startID)
		return nil
	})
}
