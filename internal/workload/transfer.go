package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/coordinator"
)

// The values of Config.API.
const (
	APIInteractive = "interactive"
	APIBatch       = "batch"
	APISequenced   = "sequenced" // A batch whose entries have sequence numbers and running balances.
	DefaultAPI     = APIBatch
)

var (
	errInsufficientFunds = errors.New("the payer has insufficient funds")
	errInvalidBalance    = errors.New("a balance is absent, malformed or negative")
)

// transfer moves amount between two distinct wallets.
type transfer struct {
	id               uint64
	runID            uint32
	sequence         uint64
	payerID, payeeID int64
	amount           int64
	crashPoint       coordinator.CrashPoint // 0 unless the coordinator stops in mid-commit.
}

// The indexes of the two sides of a transfer.
const (
	payerSide = 0
	payeeSide = 1
)

func (t *transfer) getEntry(side int) ledgerEntry {
	entry := ledgerEntry{walletID: t.payeeID, transferID: t.id, amount: t.amount, runID: t.runID, sequence: t.sequence}
	if side == payerSide {
		entry.walletID, entry.amount = t.payerID, -t.amount
	}
	return entry
}

// transferRows holds the keys and ledger values of a transfer, by side.
type transferRows struct{ balanceKeys, ledgerKeys, ledgerValues [2][]byte }

// encodeRows allocates one buffer, which is not reused because a commit may read it in the background.
func (t *transfer) encodeRows() (rows transferRows) {
	buffer := make([]byte, 0, 2*(balanceKeySize+ledgerKeySize+ledgerValueSize))
	cutField := func(field []byte) []byte {
		buffer = field[len(field):]
		return slices.Clip(field)
	}
	for side := range 2 {
		entry := t.getEntry(side)
		rows.balanceKeys[side] = cutField(appendBalanceKey(buffer, entry.walletID))
		rows.ledgerKeys[side] = cutField(appendLedgerKey(buffer, entry.walletID, t.id))
		rows.ledgerValues[side] = cutField(entry.appendValue(buffer))
	}
	return rows
}

// receipt describes a committed transfer.
type receipt struct {
	commitTS     client.Timestamp
	hasBalances  bool
	balances     [2]int64 // After the transfer, by side.
	entryNumbers [2]int64 // By side, with APISequenced and hasBalances.
}

// transferAPI executes a transfer atomically and retries its conflicts. It returns errInsufficientFunds or
// errInvalidBalance for what it read, and otherwise the client's error; the caller resolves an unknown outcome.
type transferAPI func(ctx context.Context, database database, t *transfer) (receipt, error)

func selectTransferAPI(name string) (transferAPI, error) {
	switch name {
	case APIBatch:
		return executeBatchTransfer, nil
	case APISequenced:
		return executeSequencedTransfer, nil
	case APIInteractive:
		return executeInteractiveTransfer, nil
	default:
		return nil, fmt.Errorf("--api is %q: expected batch, sequenced or interactive", name)
	}
}

func executeInteractiveTransfer(ctx context.Context, database database, t *transfer) (receipt, error) {
	rows, amount := t.encodeRows(), t.amount
	var balances [2]int64
	commitTS, err := database.RunTransaction(ctx, func(transaction transaction) error {
		values, err := transaction.GetValues(ctx, rows.balanceKeys[:])
		if err != nil {
			return err
		}
		for side, key := range rows.balanceKeys {
			balance, isValid := decodeBalance(values[string(key)])
			if !isValid || balance < 0 {
				return fmt.Errorf("%w: key=%q value=%x", errInvalidBalance, key, values[string(key)])
			}
			balances[side] = balance
		}
		if balances[payerSide] < amount {
			return errInsufficientFunds
		}
		balances[payerSide] -= amount
		balances[payeeSide] += amount
		return errors.Join(
			transaction.InsertValue(rows.ledgerKeys[payerSide], rows.ledgerValues[payerSide]),
			transaction.SetValue(rows.balanceKeys[payerSide], encodeBalance(balances[payerSide])),
			transaction.SetValue(rows.balanceKeys[payeeSide], encodeBalance(balances[payeeSide])),
			transaction.SetValue(rows.ledgerKeys[payeeSide], rows.ledgerValues[payeeSide]))
	})
	return receipt{commitTS: commitTS, hasBalances: true, balances: balances}, err
}

// The indexes of the operations that change the balances in the batch of a transfer.
const debitIndex, creditIndex = 1, 2

func executeBatchTransfer(ctx context.Context, database database, t *transfer) (receipt, error) {
	rows := t.encodeRows()
	result, err := database.ExecuteBatch(ctx,
		client.InsertValue(rows.ledgerKeys[payerSide], rows.ledgerValues[payerSide]),
		client.AddInt64WithMinimum(rows.balanceKeys[payerSide], -t.amount, 0),
		client.AddInt64WithMinimum(rows.balanceKeys[payeeSide], t.amount, t.amount),
		client.SetValue(rows.ledgerKeys[payeeSide], rows.ledgerValues[payeeSide]))
	return decodeBatchReceipt(rows.balanceKeys, result, err)
}

// decodeBatchReceipt converts the results of ExecuteBatch to those of a transferAPI.
func decodeBatchReceipt(balanceKeys [2][]byte, result client.BatchResult, err error) (receipt, error) {
	if failed, ok := errors.AsType[*client.OperationError](err); ok && errors.Is(err, client.ErrConditionFailed) {
		if balance, isValid := decodeBalance(failed.Value); failed.Index == debitIndex && isValid && balance >= 0 {
			return receipt{}, errInsufficientFunds
		}
		return receipt{}, fmt.Errorf("%w: key=%q value=%x", errInvalidBalance, failed.Key, failed.Value)
	}
	outcome := receipt{commitTS: result.CommitTS, hasBalances: result.Values != nil}
	if outcome.hasBalances {
		for side, index := range [2]int{payerSide: debitIndex, payeeSide: creditIndex} {
			key, value := balanceKeys[side], result.Values[index]
			balance, isValid := decodeBalance(value)
			if !isValid || balance < 0 {
				return receipt{}, fmt.Errorf("%w: key=%q value=%x", errInvalidBalance, key, value)
			}
			outcome.balances[side] = balance
		}
	}
	return outcome, err
}

func drawCrashPoint(stream *randomStream, api string) coordinator.CrashPoint {
	first, last := coordinator.CrashAfterSecondaryPrewrite, coordinator.CrashAfterPrimaryCommit
	if api != APIInteractive {
		last = coordinator.CrashAfterReservation
	}
	return first + coordinator.CrashPoint(stream.drawIndex(int64(last-first+1)))
}

// commitTransfer executes t until it commits or fails definitely. It returns ErrCommitUnknown only if ctx ends first,
// or if t has a crash point: such a transfer leaves its locks to the readers and the sweep.
func (r *runner) commitTransfer(ctx context.Context, t *transfer) (receipt, error) {
	if t.crashPoint != 0 {
		return r.executeTransfer(coordinator.WithCrashPoint(ctx, t.crashPoint), r.database, t)
	}
	for {
		result, err := r.executeTransfer(ctx, r.database, t)
		if !errors.Is(err, client.ErrCommitUnknown) {
			return result, err
		}
		commitTS, isCommitted, resolveErr := r.database.ResolveCommit(ctx, err)
		if resolveErr != nil {
			return receipt{}, err
		}
		if isCommitted {
			return receipt{commitTS: commitTS}, nil
		}
	}
}
