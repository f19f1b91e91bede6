package client_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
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

func getBalanceKey(wallet string) []byte { return []byte("balance/" + wallet) }

func getLedgerKey(wallet, transferID string) []byte {
	return []byte("ledger/" + wallet + "/" + transferID)
}

func formatDebit(t transfer) string {
	if strings.Contains(t.payer+t.id, "/") { // The payer "a/b" with the id "c" has the key of "a" with "b/c".
		return fmt.Sprintf("%d from %q to %s", -t.amount, t.payer, t.payee)
	}
	return fmt.Sprint(-t.amount, " to ", t.payee)
}

func matchesDebit(t transfer, entry []byte) bool {
	return string(entry) == formatDebit(t) || string(entry) == fmt.Sprint(-t.amount, " to ", t.payee)
}

// executeTransfer returns nil if this call or an earlier one has paid t. An error says nothing about other calls.
func executeTransfer(ctx context.Context, db *client.Client, t transfer) error {
	if t.amount <= 0 || t.payer == t.payee {
		return errInvalidTransfer
	}
	_, err := db.ExecuteBatch(ctx,
		client.InsertValue(getLedgerKey(t.payer, t.id), []byte(formatDebit(t))),
		client.AddInt64WithMinimum(getBalanceKey(t.payer), -t.amount, 0),
		client.RequireKey(getBalanceKey(t.payee)),
		client.AddInt64(getBalanceKey(t.payee), t.amount),
		client.InsertValue(getLedgerKey(t.payee, t.id+"/"+t.payer), fmt.Append(nil, t.amount)))
	if failed, ok := errors.AsType[*client.OperationError](err); ok {
		switch failed.Index {
		case 0:
			if !matchesDebit(t, failed.Value) {
				return errIDInUse // By a cancellation record or by another transfer.
			}
			return nil // An earlier call with this id has paid.
		case 1:
			return errInsufficientFunds
		case 2:
			return errUnknownPayee
		case 4:
			return errIDInUse
		}
	}
	return err
}

// settleTransfer tries to pay t within timeout, and otherwise cancels it. Its answer holds for every call with t, past
// or future, unless err is client.ErrCommitUnknown.
func settleTransfer(
	ctx context.Context, db *client.Client, t transfer, timeout time.Duration,
) (isPaid bool, err error) {
	attemptCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	attemptErr := executeTransfer(attemptCtx, db, t)
	if attemptErr == nil || errors.Is(attemptErr, errInvalidTransfer) {
		return attemptErr == nil, attemptErr
	}
	_, err = db.ExecuteBatch(ctx, client.InsertValue(getLedgerKey(t.payer, t.id), []byte("0 cancelled")))
	if existing, hasEntry := errors.AsType[*client.OperationError](err); hasEntry {
		if matchesDebit(t, existing.Value) {
			return true, nil
		}
		err = nil
		if _, parseErr := strconv.ParseUint(string(existing.Value), 10, 64); parseErr == nil {
			// A credit whose key lacks the payer may have overwritten the debit. The payee then has such a credit too.
			_, err = db.ExecuteBatch(ctx, client.CompareValue(getLedgerKey(t.payee, t.id), nil))
		}
	}
	switch {
	case err != nil && !errors.Is(err, client.ErrTooLarge): // Not wrapped: its token would resolve the cancellation.
		return false, fmt.Errorf("%w: cancel transfer %q: %v", client.ErrCommitUnknown, t.id, err)
	case errors.Is(attemptErr, client.ErrCommitUnknown):
		return false, context.DeadlineExceeded
	}
	return false, attemptErr
}

func sumBalances(ctx context.Context, db *client.Client, ts client.Timestamp) (total int64, err error) {
	snapshot, err := db.OpenSnapshotAt(ctx, ts)
	if err != nil {
		return 0, err
	}
	defer snapshot.Close()
	for row, err := range snapshot.ScanRange(ctx, []byte("balance/"), []byte("balance0"), client.ScanOptions{}) {
		if err != nil {
			return 0, err
		}
		total += int64(binary.BigEndian.Uint64(row.Value))
	}
	return total, nil
}

// openWallets returns a client of a new cluster in which ada has 100 and grace 0.
func openWallets(ctx context.Context) (db *client.Client, stop func()) {
	endpoints, stopCluster := startCluster()
	db, err := client.NewClient(ctx, client.Config{Endpoints: endpoints})
	exitOnError(err)
	_, err = db.ExecuteBatch(ctx, client.AddInt64(getBalanceKey("ada"), 100), client.AddInt64(getBalanceKey("grace"), 0))
	exitOnError(err)
	return db, func() {
		exitOnError(db.Close())
		stopCluster()
	}
}

// The payer's ledger entry makes a transfer idempotent.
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

// A hold keeps the end of the day readable while later writes continue.
func ExampleClient_CreateHold() {
	ctx := context.Background()
	db, stop := openWallets(ctx)
	defer stop()
	lastOfDay, err := db.ExecuteBatch(ctx)
	exitOnError(err)
	ts := lastOfDay.CommitTS // A real report uses client.NewTimestamp(midnight).
	exitOnError(db.CreateHold(ctx, "end-of-day", ts, 6*time.Hour))

	_, err = db.ExecuteBatch(ctx, client.AddInt64(getBalanceKey("ada"), 500)) // A deposit on the next day.
	exitOnError(err)
	total, err := sumBalances(ctx, db, ts)
	exitOnError(err)
	exitOnError(db.DeleteHold(ctx, "end-of-day"))
	fmt.Println("total:", total)
	// Output: total: 100
}
