package workload

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/perkv/perkv/client"
)

// With APISequenced, a wallet has these keys after its prefix. A reverse scan from the counter returns the balance, and then the
// newest entries.
//
//	a<8-byte number>  An entry: the transfer id, a ledger value of the plain mix without its last 16 bytes, and the new balance.
//	b                 The balance.
//	c                 The counter of the entries.
//	l/<transfer id>   An empty value for each transfer that the wallet has paid, which makes the transfer idempotent.
//
// Such a data set has two further invariants:
//  5. The entries of a wallet are numbered from 1 to its counter.
//  6. The balance in each entry is that of the previous entry plus its amount. The last one is the wallet's balance.
const (
	entryMark, counterMark = 'a', 'c'
	sequencedKeySize       = walletPrefixSize + 1 + 8
)

// appendSequencedValue appends the value of e without the balance.
func (e ledgerEntry) appendSequencedValue(buffer []byte) []byte {
	var plain [ledgerValueSize]byte
	return append(binary.BigEndian.AppendUint64(buffer, e.transferID), e.appendValue(plain[:0])[:ledgerValueSize-8-balanceSize]...)
}

// sequencedEntry is a ledgerEntry with the fields that the database adds.
type sequencedEntry struct {
	ledgerEntry
	number, balance int64
}

// decodeSequencedEntry accepts only a row that executeSequencedTransfer writes for walletID.
func decodeSequencedEntry(walletID int64, row client.KeyValue) (entry sequencedEntry, isValid bool) {
	var buffer [ledgerValueSize]byte
	if len(row.Key) != sequencedKeySize || len(row.Value) != ledgerValueSize ||
		!bytes.HasPrefix(row.Key, append(appendWalletPrefix(buffer[:0], walletID), entryMark)) {
		return sequencedEntry{}, false
	}
	value := row.Value[:ledgerValueSize-balanceSize]
	entry.ledgerEntry = ledgerEntry{
		walletID: walletID, transferID: binary.BigEndian.Uint64(value), amount: int64(binary.BigEndian.Uint64(value[8:])),
		runID: binary.BigEndian.Uint32(value[16:]), sequence: binary.BigEndian.Uint64(value[20:]),
	}
	entry.number, _ = decodeBalance(row.Key[walletPrefixSize+1:])
	entry.balance, _ = decodeBalance(row.Value[len(value):])
	return entry, bytes.Equal(value, entry.appendSequencedValue(buffer[:0]))
}

func executeSequencedTransfer(ctx context.Context, database database, t *transfer) (receipt, error) {
	const firstEntryIndex = creditIndex + 1
	buffer := make([]byte, 0, ledgerKeySize+2*(3*balanceKeySize+ledgerValueSize))
	cutField := func(field []byte) []byte {
		buffer = field[len(field):]
		return slices.Clip(field)
	}
	var balanceKeys [2][]byte
	var inserts [2]client.Operation
	for side := range 2 {
		entry := t.getEntry(side)
		balanceKeys[side] = cutField(appendBalanceKey(buffer, entry.walletID))
		counterKey := cutField(append(appendWalletPrefix(buffer, entry.walletID), counterMark))
		keyPrefix := cutField(append(appendWalletPrefix(buffer, entry.walletID), entryMark))
		inserts[side] = client.InsertSequencedValue(counterKey, keyPrefix, cutField(entry.appendSequencedValue(buffer)))
	}
	result, err := database.ExecuteBatch(ctx,
		client.InsertValue(appendLedgerKey(buffer, t.payerID, t.id), nil),
		client.AddInt64WithMinimum(balanceKeys[payerSide], -t.amount, 0),
		client.AddInt64WithMinimum(balanceKeys[payeeSide], t.amount, t.amount),
		inserts[payerSide].AppendResult(debitIndex),
		inserts[payeeSide].AppendResult(creditIndex))
	outcome, err := decodeBatchReceipt(balanceKeys, result, err)
	if outcome.hasBalances {
		for side := range 2 {
			outcome.entryNumbers[side], _ = decodeBalance(result.Values[firstEntryIndex+side])
		}
	}
	return outcome, err
}

// readSequencedStatement reads a balance with its newest entries, and checks invariants 5 and 6 on them. The statement must reach
// minimumNumber.
func (r *runner) readSequencedStatement(ctx context.Context, reader client.Reader, walletID, minimumNumber int64) error {
	bounds := append(appendWalletPrefix(make([]byte, 0, 2*balanceKeySize), walletID), entryMark)
	bounds = append(appendWalletPrefix(bounds, walletID), counterMark)
	startKey, endKey := bounds[:balanceKeySize], bounds[balanceKeySize:]
	var statement struct {
		rowCount                      int
		balance, number, newestNumber int64 // The next, older entry is expected to have balance and number.
	}
	options := client.ScanOptions{Limit: 1 + statementEntryCount, Reverse: true}
	for row, err := range reader.ScanRange(ctx, startKey, endKey, options) {
		if err != nil {
			return err
		}
		if statement.rowCount++; statement.rowCount == 1 {
			statement.balance = r.checkBalance(reader, walletID, row.Value)
			continue
		}
		entry, isValid := decodeSequencedEntry(walletID, row)
		if statement.rowCount == 2 {
			statement.number, statement.newestNumber = entry.number, entry.number
		}
		if !isValid || entry.number != statement.number || entry.balance != statement.balance {
			r.reportSequenceViolation(reader, row, statement.number, statement.balance)
			return nil
		}
		statement.balance, statement.number = statement.balance-entry.amount, statement.number-1
	}
	if statement.rowCount < options.Limit && (statement.number != 0 || statement.balance != r.initialBalance) {
		r.violations.addMessage("incomplete statement: wallet=%d read_ts=%d starts after number=%d with balance=%d",
			walletID, reader.GetTimestamp(), statement.number, statement.balance)
	}
	if statement.newestNumber < minimumNumber {
		r.violations.addMessage("stale statement: wallet=%d read_ts=%d lacks entry %d, acknowledged earlier",
			walletID, reader.GetTimestamp(), minimumNumber)
	}
	return nil
}

func (r *runner) reportSequenceViolation(reader client.Reader, row client.KeyValue, expectedNumber, expectedBalance int64) {
	r.violations.addMessage("broken sequence: key=%q read_ts=%d value=%x: expected an entry with number=%d and balance=%d",
		row.Key, reader.GetTimestamp(), row.Value, expectedNumber, expectedBalance)
}

// sequenceScan is the part of a walletScan that describes a sequenced wallet.
type sequenceScan struct{ entryCount, counter, debitCount, transferIDCount int64 }

// checkSequencedRow checks a row of the current wallet other than its balance.
func (s *walletScan) checkSequencedRow(row client.KeyValue) {
	var buffer [balanceKeySize]byte
	switch entry, isEntry := decodeSequencedEntry(s.walletID, row); {
	case bytes.Equal(row.Key, append(appendWalletPrefix(buffer[:0], s.walletID), counterMark)):
		s.sequence.counter, _ = decodeBalance(row.Value)
	case len(row.Key) == ledgerKeySize && len(row.Value) == 0:
		s.sequence.transferIDCount++
	default:
		s.sequence.entryCount, s.amountSum = s.sequence.entryCount+1, s.amountSum+entry.amount
		if balance := s.runner.initialBalance + s.amountSum; !isEntry || entry.number != s.sequence.entryCount || entry.balance != balance {
			s.runner.reportSequenceViolation(s.reader, row, s.sequence.entryCount, balance)
			return
		}
		if s.runner.recordSeenEntry(entry.ledgerEntry); entry.amount < 0 {
			s.sequence.debitCount++
		}
	}
}

// finishSequence checks the totals of the current wallet. A transfer that was applied twice has two debits and one id.
func (s *walletScan) finishSequence() {
	if totals := s.sequence; totals.entryCount != totals.counter || totals.debitCount != totals.transferIDCount {
		s.runner.violations.addMessage("broken sequence: wallet=%d read_ts=%d has counter=%d for %d entries, and %d debits for %d transfer ids",
			s.walletID, s.reader.GetTimestamp(), totals.counter, totals.entryCount, totals.debitCount, totals.transferIDCount)
	}
	s.sequence = sequenceScan{}
}

// lookUpTransferIDs replaces lookUpEntries, because the key of a sequenced entry does not follow from its transfer. The scans of all
// instances together match the ids with the entries.
func (r *runner) lookUpTransferIDs(ctx context.Context, reader client.Reader, startSequence, endSequence uint64) error {
	var keys [][]byte
	for sequence := startSequence; sequence < endSequence; sequence++ {
		t := r.getTransfer(sequence)
		keys = append(keys, appendLedgerKey(nil, t.payerID, t.id))
	}
	values, err := readPage(ctx, reader, keys)
	for index, key := range keys {
		if _, isFound := values[string(key)]; isFound {
			r.history.setFlags(startSequence+uint64(index), flagPayerEntrySeen|flagPayeeEntrySeen)
		}
	}
	return err
}
