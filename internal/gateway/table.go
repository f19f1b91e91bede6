package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admission"
)

// A transaction id has transactionIDSize bytes, of which the first idPrefixSize are the same for the whole table.
const (
	idPrefixSize      = 8
	transactionIDSize = 34
)

// Transactions of up to maxSmallTransactionSize may exceed MaxBufferedSize by an eighth, so large ones cannot stop them.
const maxSmallTransactionSize = 64 << 10

var errTransactionBusy = errors.New("wait for another call on the transaction")

// openTransaction is an interactive transaction between calls.
type openTransaction struct {
	*client.Transaction
	id        string
	idleTimer *time.Timer
	isAborted atomic.Bool // No further call may use the transaction.

	// slot serializes the calls on the transaction, and guards the fields below it.
	slot          chan struct{}
	chargedSize   int64
	mutationCount uint64 // The mutations that were buffered, including those that repeat a key.
	requestKeys   requestKeys
	releaseTime   time.Time
	hasEnded      bool
}

// transactionTable holds the open transactions, by unguessable id.
type transactionTable struct {
	config       Config
	idPrefix     string // Random, so that transactionFinder can search for ids.
	bufferBudget admission.MemoryBudget

	mutex        sync.Mutex
	transactions map[string]*openTransaction
}

func newTransactionTable(config Config) *transactionTable {
	return &transactionTable{config: config, idPrefix: rand.Text()[:idPrefixSize], transactions: map[string]*openTransaction{}}
}

// addTransaction returns the new entry with its slot taken. The caller calls releaseTransaction.
func (t *transactionTable) addTransaction(transaction *client.Transaction) (*openTransaction, error) {
	id := (t.idPrefix + rand.Text())[:transactionIDSize]
	open := &openTransaction{Transaction: transaction, id: id, slot: make(chan struct{}, 1)}
	open.slot <- struct{}{}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.transactions) >= t.config.MaxTransactionCount {
		return nil, fmt.Errorf("%w: the gateway has %d open transactions, which is its limit",
			client.ErrOverloaded, len(t.transactions))
	}
	open.idleTimer = time.AfterFunc(t.config.IdleTimeout, func() { t.expireTransaction(open) })
	t.transactions[open.id] = open
	return open, nil
}

// findTransaction returns nil if id is not open.
func (t *transactionTable) findTransaction(id string) *openTransaction {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.transactions[id]
}

// useTransaction waits for earlier calls on the transaction id, then calls use with its slot taken.
func (t *transactionTable) useTransaction(ctx context.Context, id string, use func(*openTransaction) error) error {
	open := t.findTransaction(id)
	if open != nil {
		select {
		case open.slot <- struct{}{}:
			defer t.releaseTransaction(open)
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", errTransactionBusy, ctx.Err())
		}
	}
	if err := t.checkOpen(id, open); err != nil {
		return err
	}
	return use(open)
}

// changeTransaction is useTransaction for a call whose failure rolls the transaction back, because a part of its
// mutations must never commit.
func (t *transactionTable) changeTransaction(ctx context.Context, id string, use func(*openTransaction) error) error {
	err := t.useTransaction(ctx, id, func(open *openTransaction) error {
		err := use(open)
		if err != nil && !open.hasEnded {
			t.endTransaction(open)
		}
		return err
	})
	if errors.Is(err, errTransactionBusy) {
		t.abortTransaction(id)
		// The running call may be a commit, so the error must not ask for a retry.
		return fmt.Errorf("%w: transaction_id=%q ends with an earlier call that is still running: "+
			"if a commit was sent, call ResolveCommit", errTransactionNotFound, id)
	}
	return err
}

// checkOpen requires the slot of open, unless that is nil.
func (t *transactionTable) checkOpen(id string, open *openTransaction) error {
	if open == nil || open.hasEnded || open.isAborted.Load() {
		return fmt.Errorf("%w: transaction_id=%.64q has ended, was idle for %s or belongs to another gateway: "+
			"if a commit was sent, call ResolveCommit", errTransactionNotFound, id, t.config.IdleTimeout)
	}
	return nil
}

// runWithoutSlot lets other calls use open while wait runs, and fails if one of them ends it. It requires the slot.
func (t *transactionTable) runWithoutSlot(open *openTransaction, wait func()) error {
	t.releaseTransaction(open)
	wait()
	open.slot <- struct{}{}
	return t.checkOpen(open.id, open)
}

// abortTransaction refuses further calls on the transaction id, and ends it after the running one.
func (t *transactionTable) abortTransaction(id string) {
	if open := t.findTransaction(id); open != nil && !open.isAborted.Swap(true) {
		go t.expireTransaction(open)
	}
}

func (t *transactionTable) releaseTransaction(open *openTransaction) {
	if !open.hasEnded {
		open.releaseTime = time.Now()
		open.idleTimer.Reset(t.config.IdleTimeout)
	}
	<-open.slot
}

func (t *transactionTable) expireTransaction(open *openTransaction) {
	open.slot <- struct{}{}
	defer func() { <-open.slot }()
	isIdle := time.Since(open.releaseTime) >= t.config.IdleTimeout // Otherwise the timer was reset.
	if !open.hasEnded && (isIdle || open.isAborted.Load()) {
		t.endTransaction(open)
	}
}

// endTransaction removes open, and rolls it back unless it was committed. It requires the slot.
func (t *transactionTable) endTransaction(open *openTransaction) {
	open.hasEnded = true
	open.idleTimer.Stop()
	open.Rollback()
	t.bufferBudget.Release(open.chargedSize)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.transactions, open.id)
}

// chargeBytes adds size to the account of open. It requires the slot.
func (t *transactionTable) chargeBytes(open *openTransaction, size int64) error {
	limit := t.config.MaxBufferedSize
	if open.chargedSize+size <= maxSmallTransactionSize {
		limit = max(limit, limit+limit/8) // The sum may overflow.
	}
	if !t.bufferBudget.TryAcquireWithin(size, limit) {
		return fmt.Errorf("%w: the gateway's open transactions exceed %d bytes", client.ErrOverloaded, limit)
	}
	open.chargedSize += size
	return nil
}

func (t *transactionTable) stopTimers() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, open := range t.transactions {
		open.idleTimer.Stop()
	}
}
