package workload

import (
	"context"
	"math"
	"sync/atomic"

	"github.com/perkv/perkv/client"
)

const (
	maxHistoryDepth = 100_000
	// maxHistorySum bounds the absolute sum of the oldest entries of a wallet's history, however many they are.
	maxHistorySum       = maxTransferAmount / 2
	historyRunID        = 0 // The ids of real runs start at 1.
	historyRowsPerChunk = 32768
)

// sumHistoryAmounts returns the sum of the oldest entryCount history entries of walletID. Consecutive sums differ in
// parity, so no amount is zero. The wallets 2k and 2k+1 pay each other, so their sums cancel.
func sumHistoryAmounts(walletID, entryCount int64) int64 {
	if entryCount == 0 {
		return 0
	}
	stream := newRandomStream(uint64(walletID/2), uint64(entryCount))
	sum := 2*stream.drawIndex(maxHistorySum) - maxHistorySum + entryCount%2
	if walletID%2 == 1 {
		return -sum
	}
	return sum
}

// getHistoryTransferID returns an id that sorts after those of real transfers, and before those of lower numbers.
func getHistoryTransferID(number int64) uint64 { return math.MaxUint64 - uint64(number) }

// newHistoryEntry returns an entry of walletID's history. The oldest has number 1.
func newHistoryEntry(walletID, number int64) ledgerEntry {
	return ledgerEntry{
		walletID: walletID, transferID: getHistoryTransferID(number), runID: historyRunID, sequence: uint64(number),
		amount: sumHistoryAmounts(walletID, number) - sumHistoryAmounts(walletID, number-1),
	}
}

// EncodeHistoryRow returns the row of entry number, from 1 to Config.HistoryDepth, of walletID.
func EncodeHistoryRow(walletID, number int64) (key, value []byte) {
	entry := newHistoryEntry(walletID, number)
	return appendLedgerKey(nil, walletID, entry.transferID), entry.appendValue(nil)
}

// getTotalBalance returns the sum of all balances. With an odd WalletCount, the last wallet's counterparty is absent.
func (d dataset) getTotalBalance() int64 {
	return d.WalletCount*d.InitialBalance + d.WalletCount%2*sumHistoryAmounts(d.WalletCount-1, d.HistoryDepth)
}

// loadHistory loads the history of the wallets in [record.WalletCount, config.WalletCount). It precedes their balances,
// because a store ingests rows as files only into a span without versions, and then drops the range's cached rows.
func loadHistory(ctx context.Context, database database, config Config, record dataset) error {
	startRow, endRow := record.WalletCount*record.HistoryDepth, config.WalletCount*record.HistoryDepth
	if startRow >= endRow {
		return nil
	}
	firstChunk := startRow / historyRowsPerChunk
	chunkCountPerWorker := (endRow/historyRowsPerChunk-firstChunk)/bulkWorkerCount + 1
	// Concurrent runs start at different chunks.
	stream := newRandomStream(config.Seed, uint64(record.RunCount))
	rotation := stream.drawIndex(chunkCountPerWorker)
	var loadedCount atomic.Int64
	config.OnPhaseProgress(PhaseLoadHistory, 0, endRow-startRow)
	return processInParallel(ctx, bulkWorkerCount, bulkWorkerCount, func(ctx context.Context, workerIndex int) error {
		for index := range chunkCountPerWorker {
			chunk := firstChunk + int64(workerIndex)*chunkCountPerWorker + (index+rotation)%chunkCountPerWorker
			chunkStart, chunkEnd := max(chunk*historyRowsPerChunk, startRow), min((chunk+1)*historyRowsPerChunk, endRow)
			if chunkStart >= chunkEnd {
				continue
			}
			err := retryBulkStep(ctx, bulkTimeout, func(ctx context.Context) error {
				return loadHistoryChunk(ctx, database, chunkStart, chunkEnd, record.HistoryDepth)
			})
			if err != nil {
				return err
			}
			config.OnPhaseProgress(PhaseLoadHistory, loadedCount.Add(chunkEnd-chunkStart), endRow-startRow)
		}
		return nil
	})
}

// loadHistoryChunk loads the rows [startRow, endRow) of all histories in key order, which lie within one chunk. The present
// rows of a chunk are always a prefix of it, so the last one shows whether an earlier run has loaded them all.
func loadHistoryChunk(ctx context.Context, database database, startRow, endRow, depth int64) error {
	getEntry := func(row int64) ledgerEntry { return newHistoryEntry(row/depth, depth-row%depth) }
	lastEntry := getEntry(endRow - 1)
	isLoaded, err := hasKey(ctx, database, appendLedgerKey(nil, lastEntry.walletID, lastEntry.transferID))
	if isLoaded || err != nil {
		return err
	}
	rows := make([]client.KeyValue, endRow-startRow)
	buffer := make([]byte, 0, len(rows)*(ledgerKeySize+ledgerValueSize))
	for index := range rows {
		entry, offset := getEntry(startRow+int64(index)), len(buffer)
		buffer = entry.appendValue(appendLedgerKey(buffer, entry.walletID, entry.transferID))
		rows[index] = client.KeyValue{Key: buffer[offset : offset+ledgerKeySize], Value: buffer[offset+ledgerKeySize:]}
	}
	return database.LoadRows(ctx, rows, client.LoadOptions{})
}
