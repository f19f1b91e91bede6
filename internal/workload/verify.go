package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"

	"github.com/perkv/perkv/client"
)

const (
	maxWalletsPerScan = 20_000
	rowsPerScanPage   = 50_000 // Each page has its own timeout, because one wallet's ledger has no size limit.
	// resolutionWorkerCount is high because a store resolves the waiting batches of one anchor key in one command.
	resolutionWorkerCount = 1024
)

// verifyLedgers resolves the unknown outcomes and checks the invariants at one snapshot. Other runs may continue
// meanwhile, since the invariants hold at every snapshot and each run answers only for its own transfers.
func (r *runner) verifyLedgers(ctx context.Context) error {
	if err := processInParallel(ctx, resolutionWorkerCount, len(r.unknownCommits), r.resolveUnknownCommit); err != nil {
		return fmt.Errorf("resolve an unknown outcome: %w", err)
	}
	snapshot, record, err := r.openDatasetSnapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	scanWallets := r.scanWalletShare
	if record.HistoryDepth > 0 {
		scanWallets = r.scanActiveWallets
	}
	if err := scanWallets(ctx, snapshot, record); err != nil {
		return err
	}
	transferCount := r.history.transferCount.Load()
	if r.config.InstanceCount > 1 { // The scan covered only a share of this run's entries.
		lookUpTransfers := r.lookUpEntries
		if r.config.API == APISequenced {
			lookUpTransfers = r.lookUpTransferIDs
		}
		blockCount := int((transferCount + transfersPerBlock - 1) / transfersPerBlock)
		err := processInParallel(ctx, bulkWorkerCount, blockCount, func(ctx context.Context, index int) error {
			startSequence := uint64(index) * transfersPerBlock
			return lookUpTransfers(ctx, snapshot, startSequence, min(startSequence+transfersPerBlock, transferCount))
		})
		if err != nil {
			return err
		}
	}
	for sequence := range transferCount {
		r.checkOutcome(sequence)
	}
	return nil
}

func (r *runner) resolveUnknownCommit(ctx context.Context, index int) error {
	unknown := r.unknownCommits[index]
	return retryBulkStep(ctx, bulkTimeout, func(ctx context.Context) error {
		_, isCommitted, err := r.database.ResolveCommit(ctx, unknown.err)
		if errors.Is(err, client.ErrSnapshotTooOld) { // The run outlasted the outcome retention.
			r.history.setFlags(unknown.sequence, flagUnknown)
			return nil
		}
		if err == nil && isCommitted {
			r.history.setFlags(unknown.sequence, flagCommitted)
		}
		return err
	})
}

// getWalletShare returns the wallets [startID, endID) that this instance verifies for all.
func (r *runner) getWalletShare(record dataset) (startID, endID int64) {
	instanceIndex, instanceCount := int64(r.config.InstanceIndex), int64(r.config.InstanceCount)
	return record.WalletCount * instanceIndex / instanceCount, record.WalletCount * (instanceIndex + 1) / instanceCount
}

func (r *runner) scanWalletShare(ctx context.Context, reader client.Reader, record dataset) error {
	shareStartID, shareEndID := r.getWalletShare(record)
	shareSize := shareEndID - shareStartID
	chunkSize := min(shareSize/(4*bulkWorkerCount)+1, maxWalletsPerScan)
	// Consecutive indexes select distant chunks, so that the workers read from different ranges.
	chunkCountPerWorker := shareSize/chunkSize/bulkWorkerCount + 1
	var scannedCount, balanceSum atomic.Int64
	r.config.OnPhaseProgress(PhaseVerify, 0, shareSize)
	err := processInParallel(ctx, bulkWorkerCount, int(chunkCountPerWorker*bulkWorkerCount), func(ctx context.Context, index int) error {
		offset := (int64(index%bulkWorkerCount)*chunkCountPerWorker + int64(index/bulkWorkerCount)) * chunkSize
		if offset >= shareSize {
			return nil
		}
		walletCount := min(chunkSize, shareSize-offset)
		scan := walletScan{runner: r, reader: reader, walletID: shareStartID + offset}
		endID := scan.walletID + walletCount
		if err := scan.scanWallets(ctx, endID, appendWalletPrefix(nil, endID)); err != nil {
			return err
		}
		balanceSum.Add(scan.balanceSum)
		r.config.OnPhaseProgress(PhaseVerify, scannedCount.Add(walletCount), shareSize)
		return nil
	})
	if expected := shareSize * r.initialBalance; err == nil && r.config.InstanceCount == 1 && balanceSum.Load() != expected {
		r.violations.addMessage("wrong final sum: read_ts=%d sum=%d: expected %d",
			reader.GetTimestamp(), balanceSum.Load(), expected)
	}
	return err
}

// walletScan checks consecutive wallets.
type walletScan struct {
	runner       *runner
	reader       client.Reader
	walletID     int64 // The wallet that balanceValue and amountSum describe.
	balanceValue []byte
	amountSum    int64
	balanceSum   int64 // Of the finished wallets.
	sequence     sequenceScan
}

// scanWallets checks the wallets below endID, from their rows below endKey.
func (s *walletScan) scanWallets(ctx context.Context, endID int64, endKey []byte) error {
	startKey := appendWalletPrefix(nil, s.walletID)
	for rowCount := rowsPerScanPage; rowCount == rowsPerScanPage; {
		err := retryBulkStep(ctx, bulkTimeout, func(ctx context.Context) error {
			rowCount = 0
			rows := s.reader.ScanRange(ctx, bytes.Clone(startKey), endKey, client.ScanOptions{Limit: rowsPerScanPage})
			for row, err := range rows {
				if err != nil {
					return err
				}
				s.checkRow(row, endID)
				startKey = append(append(startKey[:0], row.Key...), 0)
				rowCount++
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	s.advanceToWallet(endID)
	return nil
}

func (s *walletScan) checkRow(row client.KeyValue, endID int64) {
	if len(row.Key) > walletPrefixSize {
		walletID, _ := strconv.ParseInt(string(row.Key[len("w/"):walletPrefixSize-1]), 10, 64)
		s.advanceToWallet(min(walletID, endID-1))
	}
	var buffer [balanceKeySize]byte
	if bytes.Equal(row.Key, appendBalanceKey(buffer[:0], s.walletID)) {
		s.balanceValue = row.Value
	} else if s.runner.config.API == APISequenced {
		s.checkSequencedRow(row)
	} else if entry, isValid := s.runner.checkLedgerRow(s.reader, s.walletID, row); isValid {
		s.amountSum += entry.amount
		s.runner.recordSeenEntry(entry)
	}
}

// advanceToWallet finishes every wallet below walletID, those without rows included.
func (s *walletScan) advanceToWallet(walletID int64) {
	for ; s.walletID < walletID; s.walletID++ {
		balance := s.runner.checkBalance(s.reader, s.walletID, s.balanceValue)
		s.runner.checkLedgerSum(s.reader, s.walletID, balance, s.amountSum)
		s.finishSequence()
		s.balanceSum += balance
		s.balanceValue, s.amountSum = nil, 0
	}
}

// lookUpEntries reads both ledger keys of the transfers in [startSequence, endSequence).
func (r *runner) lookUpEntries(ctx context.Context, reader client.Reader, startSequence, endSequence uint64) error {
	var keys [][]byte
	var walletIDs []int64
	for sequence := startSequence; sequence < endSequence; sequence++ {
		t := r.getTransfer(sequence)
		for _, walletID := range []int64{t.payerID, t.payeeID} {
			keys = append(keys, appendLedgerKey(make([]byte, 0, ledgerKeySize), walletID, t.id))
			walletIDs = append(walletIDs, walletID)
		}
	}
	values, err := readPage(ctx, reader, keys)
	if err != nil {
		return err
	}
	for index, key := range keys {
		if value, isFound := values[string(key)]; isFound {
			if entry, isValid := r.checkLedgerRow(reader, walletIDs[index], client.KeyValue{Key: key, Value: value}); isValid {
				r.recordSeenEntry(entry)
			}
		}
	}
	return nil
}

// recordSeenEntry notes an entry of this run, which must be exactly what the run wrote.
func (r *runner) recordSeenEntry(entry ledgerEntry) {
	if entry.runID != r.history.runID {
		return
	}
	if entry.sequence < r.history.transferCount.Load() {
		t := r.getTransfer(entry.sequence)
		for side := range 2 {
			if entry == t.getEntry(side) {
				r.history.setFlags(entry.sequence, flagPayerEntrySeen<<side)
				return
			}
		}
	}
	r.violations.addMessage("unexpected ledger entry: wallet=%d transfer=%016x amount=%d was never written",
		entry.walletID, entry.transferID, entry.amount)
}

func (r *runner) checkOutcome(sequence uint64) {
	const bothSeen = flagPayerEntrySeen | flagPayeeEntrySeen
	flags := r.history.getFlags(sequence)
	seen := flags & bothSeen
	var violation string
	switch {
	case flags&flagCommitted != 0 && seen != bothSeen:
		violation = "lost transfer: it committed"
	case flags&flagUnknown != 0 && seen != 0 && seen != bothSeen:
		violation = "partial transfer: its outcome is unknown"
	case flags&(flagCommitted|flagUnknown) == 0 && seen != 0:
		violation = "phantom transfer: it failed"
	default:
		return
	}
	t := r.getTransfer(sequence)
	r.violations.addMessage("%s: transfer=%016x payer=%d payee=%d has_payer_entry=%t has_payee_entry=%t",
		violation, t.id, t.payerID, t.payeeID, seen&flagPayerEntrySeen != 0, seen&flagPayeeEntrySeen != 0)
}
