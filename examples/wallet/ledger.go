package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/perkv/perkv/client"
)

// A wallet has these keys after its prefix. Every change of the balance inserts an entry in the same batch.
const (
	balanceName = "balance"
	counterName = "count"
	entryName   = "entry/"    // Followed by the entry's number. The value is a Posting in JSON, and then the new balance.
	recordName  = "transfer/" // Followed by a transfer id. The value is the Transfer in JSON, or cancellationRecord.
)

const (
	cancellationRecord = "cancelled"
	// attemptTimeout leaves the caller's context time to cancel a transfer whose attempt has not finished.
	attemptTimeout = requestTimeout / 2
	maxNameSize    = 256
)

var (
	errInvalidRequest    = errors.New("invalid request")
	errUnknownWallet     = errors.New("unknown wallet")
	errWalletExists      = errors.New("the wallet exists with another deposit")
	errInsufficientFunds = errors.New("insufficient funds")
	errIDInUse           = errors.New("the transfer id is in use")
	errCancelled         = errors.New("the transfer is cancelled, so a new attempt needs a new id")
	errPending           = errors.New("the transfer may be paid, so repeat the request")
)

// Ledger keeps wallets in a perkv cluster. It has no state of its own, so any number of processes may share the cluster.
type Ledger struct{ db *client.Client }

// Transfer moves Amount between two wallets. ID is unique among the transfers of Payer.
type Transfer struct {
	ID     string `json:"id"`
	Payer  string `json:"payer"`
	Payee  string `json:"payee"`
	Amount int64  `json:"amount"`
}

// Posting is the part of an entry that is known before its batch runs.
type Posting struct {
	Amount       int64  `json:"amount"`
	Counterparty string `json:"counterparty,omitempty"`
	TransferID   string `json:"transfer_id,omitempty"`
}

// getKey quotes wallet, so that no name can produce a key of another wallet.
func getKey(wallet, name string) []byte { return fmt.Appendf(nil, "wallet/%q/%s", wallet, name) }

func encodeRecord[Record Transfer | Posting](record Record) []byte {
	encoded, _ := json.Marshal(record) // Strings and integers always have an encoding.
	return encoded
}

// insertEntry appends the next entry of wallet. The operation at balanceIndex has changed its balance.
func insertEntry(wallet string, posting Posting, balanceIndex int) client.Operation {
	return client.InsertSequencedValue(getKey(wallet, counterName), getKey(wallet, entryName), encodeRecord(posting)).AppendResult(balanceIndex)
}

func validateNames(names ...string) error {
	for _, name := range names {
		if name == "" || len(name) > maxNameSize {
			return fmt.Errorf("%w: a wallet name or an id has %d bytes: expected 1 to %d", errInvalidRequest, len(name), maxNameSize)
		}
		// The JSON decoder replaces every invalid character by utf8.RuneError, which would make different ids equal.
		if strings.ContainsRune(name, utf8.RuneError) {
			return fmt.Errorf("%w: the wallet name or id %q has an invalid character: expected UTF-8", errInvalidRequest, name)
		}
	}
	return nil
}

// CreateWallet creates wallet with a first deposit. A repeated call succeeds and has no effect.
func (l *Ledger) CreateWallet(ctx context.Context, wallet string, deposit int64) error {
	if err := validateNames(wallet); err != nil {
		return err
	}
	if deposit < 0 {
		return fmt.Errorf("%w: deposit=%d: expected 0 or more", errInvalidRequest, deposit)
	}
	_, err := l.db.ExecuteBatch(ctx,
		client.InsertValue(getKey(wallet, "deposit"), client.EncodeInt64(deposit)),
		client.AddInt64(getKey(wallet, balanceName), deposit),
		insertEntry(wallet, Posting{Amount: deposit}, 1))
	if failed, isFailed := errors.AsType[*client.OperationError](err); isFailed && failed.Index == 0 {
		if bytes.Equal(failed.Value, client.EncodeInt64(deposit)) {
			return nil
		}
		return errWalletExists
	}
	return err
}

// Pay returns nil if t is paid, by this call or an earlier one. After errPending, call it again. Any other error means that t is
// never paid.
func (l *Ledger) Pay(ctx context.Context, t Transfer) error {
	if err := validateNames(t.ID, t.Payer, t.Payee); err != nil {
		return err
	}
	if t.Amount <= 0 || t.Payer == t.Payee {
		return fmt.Errorf("%w: expected a positive amount and two different wallets", errInvalidRequest)
	}
	attemptErr := l.executeTransfer(ctx, t)
	if attemptErr == nil {
		return nil
	}
	// attemptErr describes one attempt. Another may have paid, or may still be in flight, so the first insert of the record decides.
	_, err := l.db.ExecuteBatch(ctx, client.InsertValue(getKey(t.Payer, recordName+t.ID), []byte(cancellationRecord)))
	switch existing, hasRecord := errors.AsType[*client.OperationError](err); {
	case hasRecord && bytes.Equal(existing.Value, encodeRecord(t)):
		return nil
	case hasRecord && string(existing.Value) != cancellationRecord:
		return errIDInUse
	case !hasRecord && err != nil:
		return fmt.Errorf("%w: %v", errPending, err)
	case errors.Is(attemptErr, errInsufficientFunds), errors.Is(attemptErr, errUnknownWallet):
		return attemptErr
	}
	return errCancelled
}

// executeTransfer makes one attempt of t. It fails if t has a record, even that of its own payment.
func (l *Ledger) executeTransfer(ctx context.Context, t Transfer) error {
	const debitIndex, creditIndex = 3, 4
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	_, err := l.db.ExecuteBatch(ctx,
		client.InsertValue(getKey(t.Payer, recordName+t.ID), encodeRecord(t)),
		client.RequireKey(getKey(t.Payer, balanceName)),
		client.RequireKey(getKey(t.Payee, balanceName)),
		client.AddInt64WithMinimum(getKey(t.Payer, balanceName), -t.Amount, 0),
		client.AddInt64(getKey(t.Payee, balanceName), t.Amount),
		insertEntry(t.Payer, Posting{-t.Amount, t.Payee, t.ID}, debitIndex),
		insertEntry(t.Payee, Posting{t.Amount, t.Payer, t.ID}, creditIndex))
	if failed, isFailed := errors.AsType[*client.OperationError](err); isFailed {
		switch failed.Index {
		case 1, 2:
			return errUnknownWallet
		case debitIndex:
			return errInsufficientFunds
		}
	}
	return err
}
