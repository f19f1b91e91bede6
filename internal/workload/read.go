package workload

import (
	"context"
	"time"

	"github.com/perkv/perkv/client"
)

// runRead executes one read on a fresh snapshot, records it and checks its answer.
func (w *worker) runRead(arrival time.Duration) error {
	r := w.runner
	ctx, err := w.getContext(arrival)
	if err != nil {
		w.recordOperation(operationRead, arrival, err)
		return err
	}
	// The expectations are fixed before the read begins.
	var recent acknowledgement
	isRecent, side := false, int(w.stream.drawIndex(2))
	if w.stream.drawFraction() < recentReadFraction {
		recent, isRecent = r.recent.drawAcknowledgement(&w.stream)
	}
	walletID, requiredEntry := w.stream.drawIndex(r.config.WalletCount), ledgerEntry{}
	if isRecent {
		requiredEntry = recent.transfer.getEntry(side)
		walletID = requiredEntry.walletID
	}
	minimumTS := r.recent.getHighestCommitTS()

	snapshot, err := r.database.OpenSnapshot(ctx)
	if err != nil {
		w.recordOperation(operationRead, arrival, err)
		return err
	}
	defer snapshot.Close()
	if readTS := snapshot.GetTimestamp(); readTS < minimumTS {
		r.violations.addMessage("stale snapshot: read_ts=%d is below commit_ts=%d of a transfer acknowledged earlier",
			readTS, minimumTS)
	}
	if w.stream.drawFraction() < statementFraction {
		if r.config.API == APISequenced {
			err = r.readSequencedStatement(ctx, snapshot, walletID, recent.receipt.entryNumbers[side])
		} else {
			err = r.readStatement(ctx, snapshot, walletID, requiredEntry)
		}
		w.recordOperation(operationRead, arrival, err)
		return err
	}
	value, _, err := snapshot.GetValue(ctx, newBalanceKey(walletID))
	w.recordOperation(operationRead, arrival, err)
	if err != nil {
		return err
	}
	balance := r.checkBalance(snapshot, walletID, value)
	if recent.receipt.hasBalances && balance == recent.receipt.balances[side]-requiredEntry.amount {
		r.auditBalance(ctx, snapshot, requiredEntry, balance)
	}
	return nil
}

// checkBalance decodes the balance of walletID, which must be present and not negative.
func (r *runner) checkBalance(reader client.Reader, walletID int64, value []byte) int64 {
	balance, isValid := decodeBalance(value)
	if !isValid {
		r.violations.addMessage("invalid balance: wallet=%d read_ts=%d value=%x: expected 8 bytes",
			walletID, reader.GetTimestamp(), value)
	} else if balance < 0 {
		r.violations.addMessage("negative balance: wallet=%d read_ts=%d balance=%d", walletID, reader.GetTimestamp(), balance)
	}
	return balance
}

// checkLedgerSum checks a balance against the sum of the amounts in the wallet's whole ledger.
func (r *runner) checkLedgerSum(reader client.Reader, walletID, balance, amountSum int64) {
	if expected := r.initialBalance + amountSum; balance != expected {
		r.violations.addMessage("balance disagrees with ledger: wallet=%d read_ts=%d balance=%d: expected %d",
			walletID, reader.GetTimestamp(), balance, expected)
	}
}

// checkLedgerRow decodes a row that must be a ledger entry of walletID.
func (r *runner) checkLedgerRow(reader client.Reader, walletID int64, row client.KeyValue) (ledgerEntry, bool) {
	entry, isValid := decodeLedgerEntry(row.Key, row.Value)
	if !isValid || entry.walletID != walletID {
		r.violations.addMessage("invalid row: key=%q read_ts=%d: expected a ledger entry of wallet %d",
			row.Key, reader.GetTimestamp(), walletID)
		return ledgerEntry{}, false
	}
	if number := int64(entry.sequence); r.historyDepth > 0 && entry.runID == historyRunID &&
		(number < 1 || number > r.historyDepth || entry != newHistoryEntry(walletID, number)) {
		r.violations.addMessage("invalid row: key=%q read_ts=%d amount=%d is not a loaded history entry",
			row.Key, reader.GetTimestamp(), entry.amount)
	}
	return entry, true
}

// readStatement reads and checks a balance with its newest entries. Unless it is zero, requiredEntry must be among them
// or sort after them.
func (r *runner) readStatement(
	ctx context.Context, reader client.Reader, walletID int64, requiredEntry ledgerEntry,
) error {
	options := client.ScanOptions{Limit: 1 + statementEntryCount}
	// The variables that the loop body captures form one struct, which costs one allocation.
	var statement struct {
		rowCount         int
		balanceValue     []byte
		amountSum        int64
		lastTransferID   uint64
		hasRequiredEntry bool
	}
	startKey, endKey := newWalletSpan(walletID, walletID+1)
	for row, err := range reader.ScanRange(ctx, startKey, endKey, options) {
		if err != nil {
			return err
		}
		if statement.rowCount++; statement.rowCount == 1 && len(row.Key) == balanceKeySize {
			statement.balanceValue = row.Value
		} else if entry, isValid := r.checkLedgerRow(reader, walletID, row); isValid {
			statement.amountSum += entry.amount
			statement.lastTransferID = entry.transferID
			statement.hasRequiredEntry = statement.hasRequiredEntry || entry == requiredEntry
		}
	}
	balance := r.checkBalance(reader, walletID, statement.balanceValue)
	isWholeLedger := statement.rowCount < options.Limit
	if isWholeLedger {
		r.checkLedgerSum(reader, walletID, balance, statement.amountSum)
	}
	isRequired := requiredEntry != ledgerEntry{} && (isWholeLedger || requiredEntry.transferID <= statement.lastTransferID)
	if isRequired && !statement.hasRequiredEntry {
		r.violations.addMessage("stale statement: wallet=%d read_ts=%d lacks transfer %016x, acknowledged earlier",
			walletID, reader.GetTimestamp(), requiredEntry.transferID)
	}
	return nil
}

// auditBalance decides whether a read that returned the balance from before an acknowledged transfer was stale, or
// later transfers cancelled the amount. The latter is rare, so the audit is neither timed nor counted as a read.
func (r *runner) auditBalance(ctx context.Context, reader client.Reader, entry ledgerEntry, balance int64) {
	if !r.isAuditing.CompareAndSwap(false, true) {
		return
	}
	defer r.isAuditing.Store(false)
	expected := r.initialBalance
	startKey, endKey := newWalletSpan(entry.walletID, entry.walletID+1)
	hasEntry := false
	for row, err := range reader.ScanRange(ctx, startKey, endKey, client.ScanOptions{}) {
		if err != nil {
			return // Undecided.
		}
		scanned, isValid := decodeLedgerEntry(row.Key, row.Value)
		if sequenced, isSequenced := decodeSequencedEntry(entry.walletID, row); isSequenced {
			scanned, isValid = sequenced.ledgerEntry, true
		}
		if isValid {
			expected += scanned.amount
			hasEntry = hasEntry || scanned == entry
		}
	}
	if !hasEntry || balance != expected {
		r.violations.addMessage("stale balance: wallet=%d read_ts=%d balance=%d lacks transfer %016x, acknowledged earlier",
			entry.walletID, reader.GetTimestamp(), balance, entry.transferID)
	}
}
