package client_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

// This file checks the recipes of docs/payments.md.

const initialBalance = 100

func (f *fixture) createWallets(wallets ...string) {
	for _, wallet := range wallets {
		_, err := f.observer.ExecuteBatch(f.ctx, client.AddInt64(getBalanceKey(wallet), initialBalance))
		f.requireSuccess(err)
	}
}

// checkLedgers requires the balance and the ledger entries of each wallet to show exactly paidTransfers.
func (f *fixture) checkLedgers(wallets []string, paidTransfers ...transfer) {
	f.Helper()
	type ledger struct{ entryCount, sum int64 }
	expected, actual := map[string]ledger{}, map[string]ledger{}
	addEntry := func(ledgers map[string]ledger, wallet string, amount int64) {
		ledgers[wallet] = ledger{ledgers[wallet].entryCount + 1, ledgers[wallet].sum + amount}
	}
	for _, paid := range paidTransfers {
		addEntry(expected, paid.payer, -paid.amount)
		addEntry(expected, paid.payee, paid.amount)
	}
	snapshot, err := f.observer.OpenSnapshot(f.ctx)
	f.requireSuccess(err)
	defer snapshot.Close()
	for row, err := range snapshot.ScanRange(f.ctx, []byte("ledger/"), []byte("ledger0"), client.ScanOptions{}) {
		f.requireSuccess(err)
		wallet := strings.Split(string(row.Key), "/")[1]
		var amount int64
		_, err = fmt.Sscan(string(row.Value), &amount)
		if f.requireSuccess(err); amount != 0 { // Otherwise it is a cancellation record.
			addEntry(actual, wallet, amount)
		}
	}
	for _, wallet := range wallets {
		value, _, err := snapshot.GetValue(f.ctx, getBalanceKey(wallet))
		f.requireSuccess(err)
		balance := int64(binary.BigEndian.Uint64(value))
		if actual[wallet] != expected[wallet] || balance != initialBalance+expected[wallet].sum || balance < 0 {
			f.Errorf("wallet %q has the balance %d and the ledger %+v: expected the ledger %+v",
				wallet, balance, actual[wallet], expected[wallet])
		}
	}
}

func TestRepeatOfPaidTransferIsNeverReportedUnpaid(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.createWallets("ada", "grace")
		paid := transfer{"1", "ada", "grace", initialBalance}
		f.requireSuccess(executeTransfer(f.ctx, f.client, paid))
		f.cluster.Network.SetDefaultLink(simnet.Link{Latency: time.Millisecond})
		for timeout := time.Duration(0); timeout < 10*time.Millisecond; timeout += 500 * time.Microsecond {
			isPaid, err := settleTransfer(f.ctx, f.client, paid, timeout)
			if !isPaid || err != nil {
				f.Errorf("timeout=%s: is_paid=%t err=%v: expected a paid transfer", timeout, isPaid, err)
			}
		}
		f.cluster.Network.IsolateHost("client")
		_, err := settleTransfer(f.newDeadline(time.Second), f.client, paid, time.Millisecond)
		f.requireError(err, client.ErrCommitUnknown)
		f.cluster.Network.HealPartitions()
		f.checkLedgers([]string{"ada", "grace"}, paid)
	})
}

func TestDeclinedTransferNeverPaysThroughDelayedAttempt(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.createWallets("ada", "grace")
		delayed, refill := transfer{"1", "ada", "grace", initialBalance + 1}, transfer{"2", "grace", "ada", 1}
		f.requireError(executeTransfer(f.ctx, f.client, delayed), errInsufficientFunds) // The client learns the route.
		f.cluster.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{
				Hold: from == "client" && frame.IsStep(transport.MethodExecuteBatch),
				Drop: from == "client" && frame.Method == transport.MethodResolveBatch,
			}
		})
		f.requireError(executeTransfer(f.newDeadline(50*time.Millisecond), f.client, delayed), client.ErrCommitUnknown)
		_, err := settleTransfer(f.ctx, f.observer, delayed, time.Second)
		f.requireError(err, errInsufficientFunds)
		f.requireSuccess(executeTransfer(f.ctx, f.observer, refill))
		f.cluster.Network.SetFilter(nil)
		f.cluster.Network.ReleaseHeldFrames()
		time.Sleep(time.Second)
		f.checkLedgers([]string{"ada", "grace"}, refill)
	})
}

func TestEachTransferHasItsOwnLedgerEntries(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		wallets := []string{"a", "b", "c"}
		f.createWallets(wallets...)
		transfers := []transfer{
			{"1", "a", "c", 1}, {"1", "b", "c", 2}, {"1", "c", "a", 3}, // One id, three payers.
			{"b/2", "a", "c", 4}, {"b%2F2", "a", "c", 4}, {"2/a", "c", "b", 5}, // The separator.
		}
		for range 2 {
			for _, next := range transfers {
				f.requireSuccess(executeTransfer(f.ctx, f.client, next))
			}
		}
		for _, invalid := range []transfer{
			{"3", "a", "a", 1}, {"4", "a", "b", -500}, {"1", "a", "b", 1}, {strings.Repeat("5", 5000), "a", "b", 1},
			{"2", "a/b", "c", 4}, {"1/a", "c", "b", 5}, {"2", "a", "c", 5}, // Each shares a key with a paid transfer.
		} {
			isPaid, err := settleTransfer(f.ctx, f.client, invalid, time.Second)
			if isPaid || err == nil || errors.Is(err, client.ErrCommitUnknown) {
				f.Errorf("%+.64v: is_paid=%t err=%v: expected a decline", invalid, isPaid, err)
			}
		}
		f.checkLedgers(wallets, transfers...)
	})
}

func TestRecipesReadLedgerWhoseCreditKeysLackThePayer(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.createWallets("a", "b", "c")
		overwritten := transfer{"1", "a", "b", 1}
		intact := []transfer{{"1", "c", "a", 2}, {"order 7/é", "a", "b", 3}, {"2", "a", "b", 4}}
		for _, paid := range append([]transfer{overwritten}, intact...) {
			_, err := f.client.ExecuteBatch(f.ctx,
				client.InsertValue([]byte("ledger/"+paid.payer+"/"+paid.id), fmt.Append(nil, -paid.amount, " to ", paid.payee)),
				client.SetValue([]byte("ledger/"+paid.payee+"/"+paid.id), fmt.Append(nil, paid.amount)))
			f.requireSuccess(err)
		}
		for _, paid := range intact {
			if isPaid, err := settleTransfer(f.ctx, f.client, paid, 0); !isPaid { // A timeout of 0 makes no payment.
				f.Errorf("%+v: is_paid=false err=%v: expected a paid transfer", paid, err)
			}
		}
		_, err := settleTransfer(f.ctx, f.client, overwritten, time.Second)
		f.requireError(err, client.ErrCommitUnknown)
		_, err = settleTransfer(f.ctx, f.client, transfer{"2", "b", "c", 5}, time.Second)
		f.requireError(err, errIDInUse)
	})
}

// injectPaymentFaults delays, duplicates and drops the frames of f.client, while each node in turn loses its power
// or its network.
func (f *fixture) injectPaymentFaults(seed uint64) {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(seed, 1))
	f.cluster.Network.SetFilter(func(from, to string, _ simnet.FrameInfo) simnet.Action {
		if from != "client" && to != "client" {
			return simnet.Action{}
		}
		mutex.Lock()
		defer mutex.Unlock()
		return [20]simnet.Action{{Drop: true}, {Duplicate: true}, {Delay: 300 * time.Millisecond}}[random.IntN(20)]
	})
	defer f.cluster.Network.SetFilter(nil)
	for index, node := range f.cluster.ListNodes() {
		time.Sleep(time.Second)
		if (index+int(seed))%2 == 0 {
			node.CutPower(0)
			time.Sleep(2 * time.Second)
			f.requireSuccess(node.Start())
		} else {
			f.cluster.Network.IsolateHost(node.Name)
			time.Sleep(2 * time.Second)
			f.cluster.Network.HealPartitions()
		}
	}
}

// Several calls settle each transfer concurrently. Every final answer must agree with the others and with the ledgers.
func TestPaymentRecipesAgreeWithLedgersUnderFaults(t *testing.T) {
	testtier.RequireIntegration(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithCluster(t, testcluster.Config{Seed: seed}, func(f *fixture) { f.checkPaymentRecipes(seed) })
		})
	}
}

func (f *fixture) checkPaymentRecipes(seed uint64) {
	const transferCount, callCount, transferInterval = 400, 3, 45 * time.Millisecond
	wallets := []string{"a", "b", "c", "d"}
	f.createWallets(wallets...)
	f.cluster.Network.SetDefaultLink(simnet.Link{Latency: time.Millisecond, Jitter: time.Millisecond})
	type answer struct {
		isPaid bool
		err    error
	}
	var transfers [transferCount]transfer
	var answers [transferCount][callCount]answer
	var calls sync.WaitGroup
	random := rand.New(rand.NewPCG(seed, 0))
	for index := range transfers {
		payer, payee := wallets[index%len(wallets)], wallets[(index+1+random.IntN(len(wallets)-1))%len(wallets)]
		transfers[index] = transfer{fmt.Sprint(index / len(wallets)), payer, payee, 1 + random.Int64N(initialBalance)}
		for callIndex := range callCount {
			delay := time.Duration(index+callIndex*random.IntN(10)) * transferInterval
			timeout, deadline := time.Millisecond<<random.IntN(11), 10*time.Millisecond<<random.IntN(9)
			calls.Go(func() {
				time.Sleep(delay)
				isPaid, err := settleTransfer(f.newDeadline(deadline), f.client, transfers[index], timeout)
				answers[index][callIndex] = answer{isPaid, err}
			})
		}
	}
	reportTS := client.NewTimestamp(time.Now().Add(transferCount / 2 * transferInterval))
	f.injectPaymentFaults(seed)
	calls.Wait()

	var paidTransfers []transfer
	unknownCount := 0
	for index, settled := range transfers {
		isPaid, err := settleTransfer(f.ctx, f.observer, settled, time.Minute)
		if errors.Is(err, client.ErrCommitUnknown) {
			f.Fatalf("%+v is unsettled after the faults: %v", settled, err)
		}
		if isPaid {
			paidTransfers = append(paidTransfers, settled)
		}
		for _, earlier := range answers[index] {
			if errors.Is(earlier.err, client.ErrCommitUnknown) {
				unknownCount++
			} else if earlier.isPaid != isPaid {
				f.Errorf("%+v had the answer is_paid=%t err=%v, and later is_paid=%t",
					settled, earlier.isPaid, earlier.err, isPaid)
			}
		}
	}
	f.checkLedgers(wallets, paidTransfers...)
	total, err := sumBalances(f.ctx, f.observer, reportTS)
	if expected := int64(len(wallets)) * initialBalance; err != nil || total != expected {
		f.Errorf("the report has the total %d, error %v: expected %d", total, err, expected)
	}
	if paidCount := len(paidTransfers); paidCount == 0 || paidCount == transferCount || unknownCount == 0 {
		f.Errorf("paid_count=%d unknown_count=%d: expected paid, declined and unknown outcomes", paidCount, unknownCount)
	}
}
