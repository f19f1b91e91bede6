package driver

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/history"
)

const (
	// walletCount is the number of wallets with sequenced rows. Wallet 0 takes part in half of the batches.
	walletCount         = 40
	statementRowCount   = 8
	balanceName         = "balance"
	counterName         = "count"
	rowPrefixName       = "row/"
	maxSplitRowDistance = 8
)

// getWalletKey returns a key that sorts after those of GetKey.
func (d *Driver) getWalletKey(wallet int, name string) history.Key {
	return history.Key(fmt.Sprintf("%swallet/%02d/%s", d.config.KeyPrefix, wallet, name))
}

func drawWallet(random *rand.Rand) int { return random.IntN(2) * random.IntN(walletCount) }

// DrawWalletSplitKey returns a key between the balance and the counter of a wallet, before its rows, or among its latest and next rows.
func (d *Driver) DrawWalletSplitKey(random *rand.Rand) []byte {
	wallet := drawWallet(random)
	if choice := random.IntN(4); choice < 2 {
		return []byte(d.getWalletKey(wallet, []string{counterName, rowPrefixName}[choice]))
	}
	number := max(d.rowCounts[wallet].Load()+random.Int64N(2*maxSplitRowDistance)-maxSplitRowDistance, 0)
	return binary.BigEndian.AppendUint64([]byte(d.getWalletKey(wallet, rowPrefixName)), uint64(number))
}

// runSequencedCall reads a statement, or posts to one or two wallets, which may be the same one. A debit may fail, and so may an
// operation on another key.
func (w *worker) runSequencedCall() {
	if choice := w.random.IntN(6); choice < 2 {
		snapshot, err := w.openWithTimeout([]snapshotOpener{w.openSnapshot, w.openPastSnapshot}[choice])
		if err == nil {
			defer snapshot.Close()
			_ = w.callWithTimeout(func(ctx context.Context) error { // The history has the error.
				return w.readStatement(ctx, snapshot, drawWallet(w.random), statementRowCount)
			})
		}
		return
	}
	var operations []client.Operation
	var recorded []history.Operation
	wallets := []int{drawWallet(w.random), drawWallet(w.random)}[:1+w.random.IntN(2)]
	for _, wallet := range wallets {
		balanceKey, counterKey := w.getWalletKey(wallet, balanceName), w.getWalletKey(wallet, counterName)
		amount, value := w.random.Int64N(61)-30, w.newUniqueValue()
		row := &history.SequencedRow{KeyPrefix: w.getWalletKey(wallet, rowPrefixName), Value: history.NewValue(value), BalanceIndex: len(operations)}
		operations = append(operations, client.AddInt64WithMinimum([]byte(balanceKey), amount, 0),
			client.InsertSequencedValue([]byte(counterKey), []byte(row.KeyPrefix), value).AppendResult(row.BalanceIndex))
		recorded = append(recorded, history.Operation{Kind: history.OperationAdd, Key: balanceKey, Delta: amount, Minimum: new(int64(0))},
			history.Operation{Kind: history.OperationAdd, Key: counterKey, Delta: 1, Row: row})
	}
	if w.random.IntN(2) == 0 {
		operation, record := w.drawBatchOperation(w.drawKeys(1)[0])
		operations, recorded = append(operations, operation), append(recorded, record)
	}
	if values := w.executeBatch(operations, recorded); values != nil {
		w.rowCounts[wallets[0]].Store(int64(binary.BigEndian.Uint64(values[1])))
	}
}

// readStatement records the counter, the balance and the newest rows of wallet. A limit of 0 makes it a final read of all rows.
func (d *Driver) readStatement(ctx context.Context, reader client.Reader, wallet, limit int) error {
	keyPrefix := d.getWalletKey(wallet, rowPrefixName)
	rows := history.Record{Scan: &history.Scan{StartKey: keyPrefix, EndKey: keyPrefix + "\xff", Limit: limit, IsReverse: true}}
	if err := fetchRows(ctx, reader, &rows); err != nil {
		return err
	}
	return d.readKeys(ctx, reader, history.Record{
		Keys:      []history.Key{d.getWalletKey(wallet, counterName), d.getWalletKey(wallet, balanceName)},
		Statement: &history.Statement{KeyPrefix: keyPrefix, Limit: limit, Rows: rows.Rows}, IsFinal: limit == 0,
	})
}

// readFinalStatements reads every wallet, if the workload has sequenced calls.
func (d *Driver) readFinalStatements(ctx context.Context, reader client.Reader) error {
	for wallet := 0; wallet < walletCount && d.config.SequenceRate > 0; wallet++ {
		if err := d.readStatement(ctx, reader, wallet, 0); err != nil {
			return fmt.Errorf("read the statement of wallet %d: %w", wallet, err)
		}
	}
	return nil
}
