package client_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

// runWithSequencedRounds gives test a client that uses companions, and tries pairShare of its batches as pairs.
func runWithSequencedRounds(t *testing.T, pairShare float64, test func(f *fixture)) {
	runWithDefaults(t, func(f *fixture) {
		f.separateLeaders("a", "q")
		var err error
		f.client, err = f.cluster.NewClient(batch.WithPairs(batch.WithSequencedRounds(f.ctx), pairShare), "client")
		f.requireSuccess(err)
		test(f)
	})
}

// newSequencedPayment returns a batch that pays 1 from payer to the wallet "q", whose range has no other key of the batch.
func newSequencedPayment(payer string) []client.Operation {
	return slices.Concat(newPosting(payer, -1, "", 0), newPosting("q", 1, "", 2))
}

// newNamedPosting returns a batch that adds 1 to the wallet "q", and has a key that can be its primary.
func newNamedPosting(name string) []client.Operation {
	return append(newPosting("q", 1, "", 0), client.InsertValue([]byte("q/id/"+name), nil))
}

// requireRunningBalances requires that wallet has count rows, each with a balance that is amount above the previous one.
func (f *fixture) requireRunningBalances(wallet string, count int, amount int64) {
	f.Helper()
	expected := make([]string, count)
	for index := range expected {
		expected[index] = string(encodeInt64(int64(1+index) * amount))
	}
	f.requireSequence(wallet, expected...)
	f.requireInt64(wallet+"/balance", int64(count)*amount)
}

// sendSequencedPayments starts the payments firstIndex to firstIndex+count, one each millisecond, and waits for them.
func (f *fixture) sendSequencedPayments(firstIndex, count int) {
	var calls sync.WaitGroup
	for index := range count {
		calls.Go(func() {
			if result, err := f.client.ExecuteBatch(f.ctx, newSequencedPayment(fmt.Sprint("a", firstIndex+index))...); err != nil || len(result.Values) != 4 {
				f.Errorf("payment returned values=%q error=%v: expected a value for each of its 4 operations", result.Values, err)
			}
		})
		time.Sleep(time.Millisecond)
	}
	calls.Wait()
}

func TestSequencedPaymentsToAHotWalletNeedNoHome(t *testing.T) {
	runWithSequencedRounds(t, 0, func(f *fixture) {
		const count = 50
		f.prepareCounters()
		f.sendSequencedPayments(0, count)
		time.Sleep(1500 * time.Millisecond) // A preference for the home ends.
		counts := f.countPairs(nil)
		f.sendSequencedPayments(count, count)
		if homeCount := counts.homes.Load(); homeCount > 0 {
			f.Errorf("home_count=%d: expected every batch to commit in a round", homeCount)
		}
		f.requireRunningBalances("q", 2*count, 1)
	})
}

// The first batch of the round has no companion, so a later one must lock it.
func TestReadOfACompanionWaitsForItsRound(t *testing.T) {
	runWithSequencedRounds(t, 0, func(f *fixture) {
		insertEntry := func(name string) []client.Operation { return append(newQueuedTransfer(name), insertRow("q", name)) }
		counts, waitForOutcomes := f.startRound(newQueuedTransfer("plain"), insertEntry("x"), insertEntry("y"))
		snapshot := f.openSnapshot()
		if rows := f.readRow(snapshot, "q/count"); rows[0] != "q/count="+string(encodeInt64(2)) {
			f.Errorf("read returned %q: expected a count of 2", rows)
		}
		outcomes := waitForOutcomes()
		if first, last := outcomes[0], outcomes[2]; last.CommitTS != first.CommitTS+2 || last.CommitTS > snapshot.GetTimestamp() {
			f.Fatalf("outcomes=%v fallback_count=%d: expected one round below read_ts=%d", outcomes, counts.fallbacks.Load(), snapshot.GetTimestamp())
		}
		f.requireSequence("q", "x", "y")
	})
}

// A batch that only compares the counter has no companion, and must not see the value from before its round.
func TestBatchWithoutTheCompanionSeesTheEarlierBatchesOfItsRound(t *testing.T) {
	runWithSequencedRounds(t, 0, func(f *fixture) {
		_, waitForOutcomes := f.startRound(append(newQueuedTransfer("x"), insertRow("q", "x")),
			append([]client.Operation{client.CompareValue([]byte("q/count"), nil)}, newQueuedTransfer("compared")...))
		outcomes := waitForOutcomes()
		f.requireSuccess(outcomes[0].err)
		f.requireError(outcomes[1].err, client.ErrConditionFailed)
		f.requireInt64("q", 12)
	})
}

func TestFailedBatchOfARoundLeavesItsNumberToTheNext(t *testing.T) {
	runWithSequencedRounds(t, 0, func(f *fixture) {
		failing := append(newQueuedTransfer("failed"), insertRow("q", "failed"), client.RequireKey([]byte("q/absent")))
		_, waitForOutcomes := f.startRound(failing, append(newQueuedTransfer("paid"), insertRow("q", "paid")))
		outcomes := waitForOutcomes()
		if !errors.Is(outcomes[0].err, client.ErrConditionFailed) || outcomes[1].err != nil {
			f.Fatalf("outcomes=%v: expected a failed condition and a commit", outcomes)
		}
		f.requireSequence("q", "paid")
	})
}

// Each round takes its counter from one that is not applied yet.
func TestPipelinedRoundsContinueTheSequence(t *testing.T) {
	runWithSequencedRounds(t, 0, func(f *fixture) {
		const warmupCount = 10
		f.prepareCounters()
		var batches [][]client.Operation
		for index := range warmupCount {
			batches = append(batches, newNamedPosting(fmt.Sprint(index)))
		}
		f.executeTogether(batches...)
		leader := f.findLeader("q").Name
		f.cluster.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
			if frame.Kind == transport.FrameMessage && from == leader && strings.HasPrefix(to, "store") && containsText(frame.Payload, "/pipelined") {
				return simnet.Action{Delay: 60 * time.Millisecond}
			}
			return simnet.Action{}
		})
		var calls sync.WaitGroup
		for index := range pipelinedBatchCount {
			calls.Go(func() { f.executeBatch(newNamedPosting(fmt.Sprint("pipelined", index))...) })
			time.Sleep(10 * time.Millisecond)
		}
		if rows := f.readRow(f.openSnapshot(), "q/count"); rows[0] != "q/count="+string(encodeInt64(warmupCount+pipelinedBatchCount)) {
			f.Errorf("read returned %q: expected the count of every proposed round", rows)
		}
		calls.Wait()
		f.requireRunningBalances("q", warmupCount+pipelinedBatchCount, 1)
	})
}

func TestWriterOfOnlyTheCompanionTakesTurnsWithRounds(t *testing.T) {
	runWithSequencedRounds(t, 0, func(f *fixture) {
		f.prepareCounters()
		var payments sync.WaitGroup
		defer payments.Wait()
		payments.Go(func() { f.sendSequencedPayments(0, 300) })
		time.Sleep(100 * time.Millisecond)
		_, err := f.observer.RunTransaction(f.newDeadline(150*time.Millisecond), func(transaction *client.Transaction) error {
			count, _, err := transaction.GetValue(f.ctx, []byte("q/count"))
			return errors.Join(err, transaction.SetValue([]byte("q/count"), count))
		})
		f.requireSuccess(err)
		payments.Wait()
		f.requireRunningBalances("q", 300, 1)
	})
}

func TestPairMergesSequencedBatches(t *testing.T) {
	runWithSequencedRounds(t, 1, func(f *fixture) {
		const count = 20
		f.prepareCounters()
		counts := f.countPairs(nil)
		for _, outcome := range f.executeTogether(slices.Repeat([][]client.Operation{newSequencedPayment("a")}, count)...) {
			f.requireSuccess(outcome.err)
			if balance, number := decodeInt64(outcome.Values[2]), decodeInt64(outcome.Values[3]); balance != number {
				f.Errorf("batch returned balance=%d and number=%d: expected the same", balance, number)
			}
		}
		if homeCount := counts.homes.Load(); homeCount > 0 {
			f.Errorf("home_count=%d: expected every batch to commit in its pair", homeCount)
		}
		f.requireRunningBalances("a", count, -1)
		f.requireRunningBalances("q", count, 1)
	})
}

// The two wallets have the same rank, so the batches between them commit at a home. Its claims compete with the rounds of both.
func TestRoundsAndAHomeTakeTurnsOnBothKeysOfAWallet(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithSequencedRounds(t, 0, func(f *fixture) {
		const workerCount, maxLatency = 30, 900 * time.Millisecond // A cycle of waits would last 500 ms, and repeat.
		f.cluster.Network.SetDefaultLink(simnet.Link{Latency: 2 * time.Millisecond, Jitter: time.Millisecond})
		var nextID, paymentCount atomic.Int64
		load := f.runLoad(workerCount, 2*time.Second, func(workerIndex int) error {
			operations := newSequencedPayment([]string{fmt.Sprint("j", nextID.Add(1)), "a"}[workerIndex%2])
			if workerIndex%3 == 0 {
				operations = slices.Concat(newPosting("a", -1, "", 0), newPosting(fmt.Sprint("j", nextID.Add(1)), 1, "", 2))
			} else {
				paymentCount.Add(1)
			}
			_, err := f.client.ExecuteBatch(f.ctx, operations...)
			return err
		})
		if load.maxLatency > maxLatency {
			f.Errorf("max_latency=%v of virtual time: expected at most %v", load.maxLatency, maxLatency)
		}
		f.requireRunningBalances("q", int(paymentCount.Load()), 1)
	})
}
