package client_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/perkv/perkv/client"
)

// docs/payments.md quotes the functions of this file, and payments_fault_test.go runs them under faults.

var (
	errInvalidTransfer   = errors.New("expected a positive amount and two different wallets")
	errInsufficientFunds = errors.New("insufficient funds")
	errIDInUse           = errors.New("transfer id is in use")
	errUnknownPayee      = errors.New("unknown payee")
)

type transfer struct {
	id, payer, payee string
	amount           int64
}

// getKey quotes wallet, so that no name can produce a key of another wallet.
func getKey(wallet, name string) []byte { return fmt.Appendf(nil, "wallet/%q/%s", wallet, name) }

func getBalanceKey(wallet string) []byte { return getKey(wallet, "balance") }

func getLedgerKey(wallet, id string) []byte { return getKey(wallet, fmt.Sprintf("ledger/%q", id)) }

func formatRecord(t transfer) []byte { return fmt.Appendf(nil, "%d to %q", -t.amount, t.payee) }

func insertEntry(wallet string, amount int64, note string) client.Operation {
	return client.InsertSequencedValue(getKey(wallet, "count"), getKey(wallet, "entry/"), fmt.Appendf(nil, "%d %s", amount, note))
}

// executeTransfer returns nil if this call or an earlier one has paid t. An error says nothing about other calls.
func executeTransfer(ctx context.Context, db *client.Client, t transfer) error {
	if t.amount <= 0 || t.payer == t.payee {
		return errInvalidTransfer
	}
	_, err := db.ExecuteBatch(ctx,
		client.InsertValue(getLedgerKey(t.payer, t.id), formatRecord(t)),
		client.AddInt64WithMinimum(getBalanceKey(t.payer), -t.amount, 0),
		client.RequireKey(getBalanceKey(t.payee)),
		client.AddInt64(getBalanceKey(t.payee), t.amount),
		client.InsertValue(append(getLedgerKey(t.payee, t.id), "/"+t.payer...), fmt.Append(nil, t.amount)),
		insertEntry(t.payer, -t.amount, "to "+t.payee).AppendResult(1),
		insertEntry(t.payee, t.amount, "from "+t.payer).AppendResult(3))
	if failed, ok := errors.AsType[*client.OperationError](err); ok {
		switch {
		case failed.Index == 0 && bytes.Equal(failed.Value, formatRecord(t)):
			return nil // An earlier call with this id has paid.
		case failed.Index == 0:
			return errIDInUse // By a cancellation record or by another transfer.
		case failed.Index == 1:
			return errInsufficientFunds
		case failed.Index == 2:
			return errUnknownPayee
		}
	}
	return err
}

// settleTransfer tries to pay t within timeout, and otherwise cancels it. Its answer holds for every call with t, past
// or future, unless err is client.ErrCommitUnknown.
func settleTransfer(ctx context.Context, db *client.Client, t transfer, timeout time.Duration) (isPaid bool, err error) {
	attemptCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	attemptErr := executeTransfer(attemptCtx, db, t)
	if attemptErr == nil || errors.Is(attemptErr, errInvalidTransfer) {
		return attemptErr == nil, attemptErr
	}
	_, err = db.ExecuteBatch(ctx, client.InsertValue(getLedgerKey(t.payer, t.id), []byte("cancelled")))
	switch existing, hasRecord := errors.AsType[*client.OperationError](err); {
	case hasRecord && bytes.Equal(existing.Value, formatRecord(t)):
		return true, nil
	case !hasRecord && err != nil && !errors.Is(err, client.ErrTooLarge): // Not wrapped: its token would resolve the cancellation.
		return false, fmt.Errorf("%w: cancel transfer %q: %v", client.ErrCommitUnknown, t.id, err)
	case errors.Is(attemptErr, client.ErrCommitUnknown):
		return false, context.DeadlineExceeded
	}
	return false, attemptErr
}

func formatStatement(ctx context.Context, snapshot *client.Snapshot, wallet string) (string, error) {
	var statement strings.Builder
	start, end := client.GetPrefixRange(getKey(wallet, "entry/"))
	for row, err := range snapshot.ScanRange(ctx, start, end, client.ScanOptions{}) {
		if err != nil {
			return "", err
		}
		text, balance := row.Value[:len(row.Value)-8], int64(binary.BigEndian.Uint64(row.Value[len(row.Value)-8:]))
		fmt.Fprintf(&statement, "#%d: %s, balance %d\n", binary.BigEndian.Uint64(row.Key[len(start):]), text, balance)
	}
	return statement.String(), nil
}

// depositFunds creates wallet if it is absent.
func depositFunds(ctx context.Context, db *client.Client, wallet string, amount int64) error {
	_, err := db.ExecuteBatch(ctx, client.AddInt64(getBalanceKey(wallet), amount), insertEntry(wallet, amount, "deposit").AppendResult(0))
	return err
}

// openWallets returns a client of a new cluster in which ada has 100 and grace 0.
func openWallets(ctx context.Context) (db *client.Client, stop func()) {
	endpoints, stopCluster := startCluster()
	db, err := client.NewClient(ctx, client.Config{Endpoints: endpoints})
	exitOnError(err)
	exitOnError(errors.Join(depositFunds(ctx, db, "ada", 100), depositFunds(ctx, db, "grace", 0)))
	return db, func() {
		exitOnError(db.Close())
		stopCluster()
	}
}

// The record under its id makes a transfer idempotent.
func ExampleClient_ExecuteBatch() {
	ctx := context.Background()
	db, stop := openWallets(ctx)
	defer stop()

	fmt.Println(executeTransfer(ctx, db, transfer{"t1", "ada", "grace", 70}))
	fmt.Println(executeTransfer(ctx, db, transfer{"t1", "ada", "grace", 70}))
	fmt.Println(executeTransfer(ctx, db, transfer{"t2", "ada", "grace", 70}))
	fmt.Println(executeTransfer(ctx, db, transfer{"t3", "ada", "grcae", 10}))
	_, err := db.ExecuteBatch(ctx, client.InsertValue(getLedgerKey("ada", "t4"), []byte("cancelled")))
	exitOnError(err)
	fmt.Println(executeTransfer(ctx, db, transfer{"t4", "ada", "grace", 10}))
	result, err := db.ExecuteBatch(ctx, client.RequireKey(getBalanceKey("grace")))
	exitOnError(err)
	fmt.Println("grace has", binary.BigEndian.Uint64(result.Values[0]))
	// Output:
	// <nil>
	// <nil>
	// insufficient funds
	// unknown payee
	// transfer id is in use
	// grace has 70
}

// At every timeout, the reported outcome agrees with the balance.
func ExampleClient_ExecuteBatch_unknownOutcome() {
	ctx := context.Background()
	db, stop := openWallets(ctx)
	defer stop()

	paidCount := uint64(0)
	for index := range 20 {
		timeout := time.Duration(index*index) * 20 * time.Microsecond
		isPaid, err := settleTransfer(ctx, db, transfer{fmt.Sprint("t", index), "ada", "grace", 1}, timeout)
		if isPaid {
			paidCount++
		} else if errors.Is(err, client.ErrCommitUnknown) {
			exitOnError(err)
		}
	}
	result, err := db.ExecuteBatch(ctx, client.RequireKey(getBalanceKey("grace")))
	exitOnError(err)
	fmt.Println("outcomes match the balance:", binary.BigEndian.Uint64(result.Values[0]) == paidCount)
	// Output: outcomes match the balance: true
}

// A statement reconciles with its balance at any cut-off, which a hold keeps readable while later writes continue.
func ExampleInsertSequencedValue() {
	ctx := context.Background()
	db, stop := openWallets(ctx)
	defer stop()
	exitOnError(executeTransfer(ctx, db, transfer{"t1", "ada", "grace", 70}))
	exitOnError(executeTransfer(ctx, db, transfer{"t1", "grace", "ada", 5}))
	lastOfDay, err := db.ExecuteBatch(ctx)
	exitOnError(err)
	ts := lastOfDay.CommitTS // A real report uses client.NewTimestamp(midnight).
	holdName := "end-of-day/" + ts.GetTime().Format(time.DateOnly)
	exitOnError(db.CreateHold(ctx, holdName, ts, 6*time.Hour))

	exitOnError(depositFunds(ctx, db, "ada", 500)) // On the next day.
	snapshot, err := db.OpenSnapshotAt(ctx, ts)
	exitOnError(err)
	defer snapshot.Close()
	statement, err := formatStatement(ctx, snapshot, "ada")
	exitOnError(err)
	fmt.Print(statement)
	exitOnError(db.DeleteHold(ctx, holdName))
	// Output:
	// #1: 100 deposit, balance 100
	// #2: -70 to grace, balance 30
	// #3: 5 from grace, balance 35
}
