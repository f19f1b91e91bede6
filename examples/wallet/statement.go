package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/perkv/perkv/client"
)

const (
	int64Size         = 8
	maxStatementCount = 1000 // Entries in one statement.
	cutOffTTL         = 24 * time.Hour
)

// Entry is one change of a balance. The entries of a wallet are numbered from 1, without a gap.
type Entry struct {
	Number int64 `json:"number"`
	Posting
	Balance int64 `json:"balance"` // After the entry.
}

// Statement describes a wallet at one time. The entry with the number EntryCount has Balance.
type Statement struct {
	Balance    int64   `json:"balance"`
	EntryCount int64   `json:"entry_count"`
	Entries    []Entry `json:"entries"`
}

func getEntryKey(wallet string, number int64) []byte {
	return append(getKey(wallet, entryName), client.EncodeInt64(number)...)
}

func decodeEntry(row client.KeyValue) (entry Entry, err error) {
	postingSize := max(len(row.Value)-int64Size, 0)
	var numberErr, balanceErr error
	entry.Number, numberErr = client.DecodeInt64(row.Key[len(row.Key)-int64Size:])
	entry.Balance, balanceErr = client.DecodeInt64(row.Value[postingSize:])
	return entry, errors.Join(numberErr, balanceErr, json.Unmarshal(row.Value[:postingSize], &entry.Posting))
}

// HoldCutOff keeps the statements at cutOff readable for a day. cutOff may be in the future, such as the next midnight.
func (l *Ledger) HoldCutOff(ctx context.Context, cutOff time.Time) error {
	return l.db.CreateHold(ctx, "cut-off/"+cutOff.UTC().Format(time.RFC3339Nano), client.NewTimestamp(cutOff), cutOffTTL)
}

// openSnapshot returns the snapshot at cutOff, or the current one if cutOff is zero.
func (l *Ledger) openSnapshot(ctx context.Context, cutOff time.Time) (*client.Snapshot, error) {
	if cutOff.IsZero() {
		return l.db.OpenSnapshot(ctx)
	}
	return l.db.OpenSnapshotAt(ctx, client.NewTimestamp(cutOff))
}

// GetStatement returns wallet as of cutOff, with up to maxStatementCount entries from firstNumber on. A zero cutOff means now.
func (l *Ledger) GetStatement(ctx context.Context, wallet string, cutOff time.Time, firstNumber int64) (Statement, error) {
	snapshot, err := l.openSnapshot(ctx, cutOff)
	if err != nil {
		return Statement{}, err
	}
	defer snapshot.Close()
	balanceKey, counterKey := getKey(wallet, balanceName), getKey(wallet, counterName)
	values, err := snapshot.GetValues(ctx, [][]byte{balanceKey, counterKey})
	if err != nil {
		return Statement{}, err
	}
	if len(values) == 0 {
		return Statement{}, errUnknownWallet
	}
	balance, balanceErr := client.DecodeInt64(values[string(balanceKey)])
	entryCount, countErr := client.DecodeInt64(values[string(counterKey)])
	if err := errors.Join(balanceErr, countErr); err != nil {
		return Statement{}, fmt.Errorf("decode wallet %q: %w", wallet, err)
	}
	statement := Statement{Balance: balance, EntryCount: entryCount, Entries: []Entry{}}
	_, end := client.GetPrefixRange(getKey(wallet, entryName))
	for row, err := range snapshot.ScanRange(ctx, getEntryKey(wallet, max(firstNumber, 0)), end, client.ScanOptions{Limit: maxStatementCount}) {
		if err != nil {
			return Statement{}, err
		}
		entry, err := decodeEntry(row)
		if err != nil {
			return Statement{}, fmt.Errorf("decode key %q: %w", row.Key, err)
		}
		statement.Entries = append(statement.Entries, entry)
	}
	return statement, nil
}

// ListTransferIDs returns up to maxStatementCount ids that wallet has used, from firstID on. They may be paid or cancelled.
func (l *Ledger) ListTransferIDs(ctx context.Context, wallet, firstID string) ([]string, error) {
	snapshot, err := l.db.OpenSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	ids := []string{}
	prefix, end := client.GetPrefixRange(getKey(wallet, recordName))
	for row, err := range snapshot.ScanRange(ctx, getKey(wallet, recordName+firstID), end, client.ScanOptions{Limit: maxStatementCount, KeysOnly: true}) {
		if err != nil {
			return nil, err
		}
		ids = append(ids, string(row.Key[len(prefix):]))
	}
	return ids, nil
}

// DeleteEntries deletes the entries of wallet below endNumber. It keeps the counter, so no number is used twice, and the records
// of the transfers, so none is paid twice.
func (l *Ledger) DeleteEntries(ctx context.Context, wallet string, endNumber int64) error {
	if endNumber < 1 {
		return fmt.Errorf("%w: the end of the deleted entries is %d: expected a number from 1 on", errInvalidRequest, endNumber)
	}
	return l.db.DeleteRange(ctx, getEntryKey(wallet, 0), getEntryKey(wallet, endNumber))
}
