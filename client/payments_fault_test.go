package client_test

import (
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
		f.requireSuccess(depositFunds(f.ctx, f.observer, wallet, initialBalance))
	}
}

// ledgerTotals describes the entries of one wallet.
type ledgerTotals struct{ entryCount, balance int64 }

// readLedger requires that the statement of wallet has no gap, that its running balance is never negative and follows the amounts,
// and that it ends at the counter and the balance of snapshot.
func (f *fixture) readLedger(snapshot *client.Snapshot, wallet string) (totals ledgerTotals) {
	f.Helper()
	statement, err := formatStatement(f.ctx, snapshot, wallet)
	f.requireSuccess(err)
	for line := range strings.Lines(statement) {
		var number, amount int64
		_, err := fmt.Sscanf(line, "#%d: %d", &number, &amount)
		f.requireSuccess(err)
		totals = ledgerTotals{totals.entryCount + 1, totals.balance + amount}
		if number != totals.entryCount || totals.balance < 0 || !strings.HasSuffix(line, fmt.Sprintln(", balance", totals.balance)) {
			f.Errorf("wallet %q has the entry %q: expected %+v", wallet, line, totals)
		}
	}
	f.requireReaderValues(snapshot, string(encodeInt64(totals.entryCount)), string(getKey(wallet, "count")))
	f.requireReaderValues(snapshot, string(encodeInt64(totals.balance)), string(getKey(wallet, "balance")))
	return totals
}

// checkLedgers requires the balance and the ledger entries of each wallet to show exactly its deposit and paidTransfers.
func (f *fixture) checkLedgers(wallets []string, paidTransfers ...transfer) {
	f.Helper()
	snapshot, err := f.observer.OpenSnapshot(f.ctx)
	f.requireSuccess(err)
	defer snapshot.Close()
	for _, wallet := range wallets {
		expected := ledgerTotals{1, initialBalance}
		for _, paid := range paidTransfers {
			if amount, isParty := map[string]int64{paid.payer: -paid.amount, paid.payee: paid.amount}[wallet]; isParty {
				expected = ledgerTotals{expected.entryCount + 1, expected.balance + amount}
			}
		}
		if totals := f.readLedger(snapshot, wallet); totals != expected {
			f.Errorf("wallet %q has the ledger %+v: expected %+v", wallet, totals, expected)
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
		wallets := []string{"a", "b", "c", "a/b", `a"/ledger/b`}
		f.createWallets(wallets...)
		transfers := []transfer{
			{"1", "a", "c", 1}, {"1", "b", "c", 2}, {"1", "c", "a", 3}, // One id, three payers.
			{"b/2", "a", "c", 4}, {"b%2F2", "a", "c", 4}, {"2/a", "c", "b", 5}, // The separator.
			{"2", "a/b", "c", 4}, {"1/a", "c", "b", 5}, {"2", "a", "c", 5}, {"2", wallets[4], "c", 6}, {`b"/ledger/2`, "a", "c", 7},
		}
		for range 2 {
			for _, next := range transfers {
				f.requireSuccess(executeTransfer(f.ctx, f.client, next))
			}
		}
		for _, invalid := range []transfer{
			{"3", "a", "a", 1}, {"4", "a", "b", -500}, {"1", "a", "b", 1}, {strings.Repeat("5", 5000), "a", "b", 1},
		} {
			isPaid, err := settleTransfer(f.ctx, f.client, invalid, time.Second)
			if isPaid || err == nil || errors.Is(err, client.ErrCommitUnknown) {
				f.Errorf("%+.64v: is_paid=%t err=%v: expected a decline", invalid, isPaid, err)
			}
		}
		f.checkLedgers(wallets, transfers...)
	})
}

func TestUpgradeStepMovesABalanceOnce(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		oldKey := []byte("balance/ada")
		f.executeBatch(client.AddInt64(oldKey, initialBalance))
		for _, expected := range []error{nil, client.ErrConditionFailed} {
			_, err := f.client.ExecuteBatch(f.ctx, client.RequireKey(oldKey), client.DeleteKey(oldKey),
				client.InsertValue(getKey("ada", "balance"), nil).AppendResult(0), insertEntry("ada", 0, "opening").AppendResult(0))
			f.requireError(err, expected)
		}
		f.requireInt64(string(getKey("ada", "balance")), initialBalance)
		f.requireValues("0 opening"+string(encodeInt64(initialBalance)), string(getKey("ada", "entry/"))+string(encodeInt64(1)))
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
	f.requireSuccess(f.client.SplitRanges(f.ctx, [][]byte{getKey("b", ""), append(getKey("c", "entry/"), encodeInt64(20)...)}))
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
	snapshot, err := f.observer.OpenSnapshotAt(f.ctx, reportTS)
	f.requireSuccess(err)
	defer snapshot.Close()
	var total int64
	for _, wallet := range wallets {
		total += f.readLedger(snapshot, wallet).balance
	}
	if expected := int64(len(wallets)) * initialBalance; total != expected {
		f.Errorf("the report has the total %d: expected %d", total, expected)
	}
	if paidCount := len(paidTransfers); paidCount == 0 || paidCount == transferCount || unknownCount == 0 {
		f.Errorf("paid_count=%d unknown_count=%d: expected paid, declined and unknown outcomes", paidCount, unknownCount)
	}
}
