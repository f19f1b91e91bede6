package client_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

// The durations in this file are simulated, so the counts do not depend on the machine.

// errDeclined is a result of a load's operation that neither counts nor fails the test.
var errDeclined = errors.New("declined")

type loadResult struct {
	counts     []int64 // Successes of each worker.
	maxLatency time.Duration
	elapsed    time.Duration
}

func (r *loadResult) getTotal() (total int64) {
	for _, count := range r.counts {
		total += count
	}
	return total
}

func (r *loadResult) getRate() float64 { return float64(r.getTotal()) / r.elapsed.Seconds() }

// runLoad calls operation in a closed loop, with the index of each of workerCount workers, for duration.
func (f *fixture) runLoad(workerCount int, duration time.Duration, operation func(index int) error) *loadResult {
	f.Helper()
	result, startTime := &loadResult{counts: make([]int64, workerCount)}, time.Now()
	maxLatencies, failures := make([]time.Duration, workerCount), make([]error, workerCount)
	var workers sync.WaitGroup
	for index := range workerCount {
		workers.Go(func() {
			for time.Since(startTime) < duration && failures[index] == nil {
				operationTime := time.Now()
				if err := operation(index); err == nil {
					result.counts[index]++
				} else if !errors.Is(err, errDeclined) {
					failures[index] = err
				}
				maxLatencies[index] = max(maxLatencies[index], time.Since(operationTime))
			}
		})
	}
	workers.Wait()
	f.requireSuccess(cmp.Or(failures...))
	result.maxLatency, result.elapsed = slices.Max(maxLatencies), time.Since(startTime)
	f.Logf("workers=%d rate=%.0f/s max_latency=%v counts=%d..%d", workerCount, result.getRate(), result.maxLatency,
		slices.Min(result.counts), slices.Max(result.counts))
	return result
}

// getSpreadKey returns distinct keys that alternate between the fixture's three ranges.
func getSpreadKey(index int) []byte { return fmt.Appendf(nil, "%c/%d", "aiq"[index%3], index) }

func containsText(payload []byte, text string) bool { return bytes.Contains(payload, []byte(text)) }

// findForeignKey returns a key that ends with suffix and has another leader than key.
func (f *fixture) findForeignKey(key, suffix string) []byte {
	f.Helper()
	for _, prefix := range []string{"a/", "i/", "q/"} {
		if f.findLeader(prefix) != f.findLeader(key) {
			return []byte(prefix + suffix)
		}
	}
	f.Fatal("one store leads every range: expected scattered leaders")
	return nil
}

func (f *fixture) transferByBatch(c *client.Client, payer, payee []byte) error {
	_, err := c.ExecuteBatch(f.ctx, client.AddInt64(payer, -1), client.AddInt64(payee, 1))
	return err
}

func (f *fixture) transferInteractively(c *client.Client, payer, payee []byte) error {
	_, err := c.RunTransaction(f.ctx, func(transaction *client.Transaction) error {
		values, err := transaction.GetValues(f.ctx, [][]byte{payer, payee})
		return errors.Join(err,
			transaction.SetValue(payer, encodeInt64(decodeInt64(values[string(payer)])-1)),
			transaction.SetValue(payee, encodeInt64(decodeInt64(values[string(payee)])+1)))
	})
	return err
}

func (f *fixture) incrementInteractively(key string) error {
	_, err := f.client.RunTransaction(f.ctx, func(transaction *client.Transaction) error {
		return incrementCounter(f.ctx, transaction, key)
	})
	return err
}

func compareResults(a, b client.BatchResult) int {
	return cmp.Or(cmp.Compare(a.CommitTS, b.CommitTS), cmp.Compare(a.Sequence, b.Sequence))
}

func TestBatchesOnAHotKeyShareCommits(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		var mutex sync.Mutex
		var results []client.BatchResult
		load := f.runLoad(300, 200*time.Millisecond, func(index int) error {
			result, err := f.client.ExecuteBatch(f.ctx,
				client.AddInt64(getSpreadKey(index), -1), client.AddInt64([]byte("hot"), 1))
			mutex.Lock()
			defer mutex.Unlock()
			results = append(results, result)
			return err
		})
		slices.SortFunc(results, compareResults)
		for i, result := range results {
			if balance := decodeInt64(result.Values[1]); balance != int64(i+1) {
				f.Fatalf("batch %d in the order of CommitTS and Sequence has balance=%d: expected %d", i, balance, i+1)
			}
		}
		f.requireInt64("hot", load.getTotal())
		// The client started without knowing the hot key.
		if minCount := slices.Min(load.counts); minCount < 8 {
			f.Fatalf("a worker committed %d batches: expected at least 8", minCount)
		}
	})
}

func TestHotPayerIsNeverOverdrawnOrWronglyRefused(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		type event struct {
			startTime, endTime time.Time
			result             client.BatchResult
		}
		var mutex sync.Mutex
		var commits, refusals []event
		f.runLoad(60, 500*time.Millisecond, func(index int) error {
			delta := int64(-1)
			if index == 0 {
				delta = 100
				time.Sleep(30 * time.Millisecond)
			}
			startTime := time.Now()
			result, err := f.client.ExecuteBatch(f.ctx,
				client.AddInt64(getSpreadKey(index), -delta), client.AddInt64WithMinimum([]byte("hot"), delta, 0))
			mutex.Lock()
			defer mutex.Unlock()
			if errors.Is(err, client.ErrConditionFailed) {
				refusals = append(refusals, event{startTime, time.Now(), result})
				return errDeclined
			}
			commits = append(commits, event{startTime, time.Now(), result})
			return err
		})
		slices.SortFunc(commits, func(a, b event) int { return compareResults(a.result, b.result) })
		// The balance may have been 0 from the start of the batch that emptied it to the end of the next one.
		emptyPeriods, balance := []event{{endTime: commits[0].endTime}}, int64(0)
		for i, commit := range commits {
			previous := balance
			balance = decodeInt64(commit.result.Values[1])
			if balance < 0 || balance != previous-1 && balance != previous+100 {
				f.Fatalf("balance=%d follows balance=%d", balance, previous)
			}
			if period := (event{startTime: commit.startTime, endTime: time.Now()}); balance == 0 {
				if i+1 < len(commits) {
					period.endTime = commits[i+1].endTime
				}
				emptyPeriods = append(emptyPeriods, period)
			}
		}
		f.requireInt64("hot", balance)
		for _, refusal := range refusals {
			if !slices.ContainsFunc(emptyPeriods, func(period event) bool {
				return !refusal.startTime.After(period.endTime) && !period.startTime.After(refusal.endTime)
			}) {
				f.Fatalf("a payment from %v to %v was refused while the payer had funds",
					refusal.startTime, refusal.endTime)
			}
		}
		if len(emptyPeriods) < 5 || len(refusals) == 0 {
			f.Fatalf("%d empty periods and %d refusals: expected at least 5 and 1", len(emptyPeriods), len(refusals))
		}
	})
}

// runTenWalletLoad runs transfers between ten wallets, and checks their balances. batchCount of the workers send batches.
func (f *fixture) runTenWalletLoad(workerCount, batchCount int, duration time.Duration) *loadResult {
	var balances [10]atomic.Int64
	load := f.runLoad(workerCount, duration, func(index int) error {
		payer, transfer := rand.N(10), f.transferInteractively
		payee := (payer + 1 + rand.N(9)) % 10
		if index < batchCount {
			transfer = f.transferByBatch
		}
		balances[payer].Add(-1)
		balances[payee].Add(1)
		sender := []*client.Client{f.client, f.observer}[index%2]
		return transfer(sender, getSpreadKey(payer), getSpreadKey(payee))
	})
	for index := range balances {
		f.requireInt64(string(getSpreadKey(index)), balances[index].Load())
	}
	return load
}

func TestTenWalletsMeetTheLatencyBoundFromAColdStart(t *testing.T) {
	testtier.RequireIntegration(t)
	const maxLatency = 500 * time.Millisecond
	runWithDefaults(t, func(f *fixture) {
		if load := f.runTenWalletLoad(1000, 1000, time.Second); load.maxLatency > maxLatency {
			f.Fatalf("max_latency=%v: expected at most %v", load.maxLatency, maxLatency)
		}
	})
}

// A starved transfer completes as soon as the load ends, so only the cases with maxLatency below duration detect it.
func TestTenWalletsThatPayEachOtherMakeProgress(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, test := range []struct {
		name                    string
		workerCount, batchCount int // batchCount of the workers send batches.
		minRate                 float64
		duration, maxLatency    time.Duration
	}{
		{"batch", 1000, 1000, 5000, 1500 * time.Millisecond, time.Second},
		{"interactive", 1000, 0, 100, time.Second, 10 * time.Second},
		{"both", 1000, 500, 150, time.Second, 10 * time.Second},
		{"sustained interactive", 50, 0, 100, 3 * time.Second, 1500 * time.Millisecond},
		{"sustained both", 50, 25, 150, 3 * time.Second, 1500 * time.Millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			runWithDefaults(t, func(f *fixture) {
				load := f.runTenWalletLoad(test.workerCount, test.batchCount, test.duration)
				if load.getRate() < test.minRate || load.maxLatency > test.maxLatency {
					f.Fatalf("rate=%.0f/s max_latency=%v: expected at least %.0f/s and at most %v",
						load.getRate(), load.maxLatency, test.minRate, test.maxLatency)
				}
			})
		})
	}
}

func TestHotPayerAndHotPayeesMakeProgress(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		const merchantCount = 5
		load := f.runLoad(200, 300*time.Millisecond, func(index int) error {
			payer := getSpreadKey(merchantCount + index)
			if index < 40 {
				payer = []byte("cashback")
			}
			return f.transferByBatch(f.client, payer, getSpreadKey(index%merchantCount))
		})
		if minCount := slices.Min(load.counts); minCount < 5 {
			f.Fatalf("a worker committed %d batches: expected at least 5", minCount)
		}
	})
}

func TestInteractiveThroughputOnOneKeyHoldsWithManyClients(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithDefaults(t, func(f *fixture) {
		increment := func(index int) error {
			return f.transferInteractively(f.client, fmt.Append(nil, "a", index), []byte("hot"))
		}
		incrementCold := func(int) error { return f.incrementInteractively("i") }
		single, few := f.runLoad(1, 500*time.Millisecond, increment), f.runLoad(4, 500*time.Millisecond, increment)
		coldLatency := f.runLoad(1, 100*time.Millisecond, incrementCold).maxLatency
		var cold *loadResult
		var background sync.WaitGroup
		background.Go(func() { cold = f.runLoad(1, time.Second, incrementCold) })
		many := f.runLoad(1000, time.Second, increment)
		background.Wait()
		f.requireInt64("hot", single.getTotal()+few.getTotal()+many.getTotal())
		turnTime := time.Duration(1000 / many.getRate() * float64(time.Second))
		peakRate := max(single.getRate(), few.getRate())
		if many.getRate() < 0.8*peakRate || many.maxLatency > turnTime*3/2 || cold.maxLatency > 2*coldLatency {
			f.Fatalf("expected 80%% of %.0f/s, one turn in %v for each client, and no effect on key \"i\"",
				peakRate, turnTime)
		}
	})
}

func TestInteractiveClientsOnOneKeyTakeTurns(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		const workerCount = 30
		load := f.runLoad(workerCount, 2*time.Second, func(int) error { return f.incrementInteractively("hot") })
		if turnTime := time.Duration(workerCount / load.getRate() * float64(time.Second)); load.maxLatency > 2*turnTime {
			f.Fatalf("max_latency=%v: expected at most two turns of %v", load.maxLatency, turnTime)
		}
	})
}

func TestBatchesAndTransactionsShareAHotKey(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		load := f.runLoad(53, 500*time.Millisecond, func(index int) error {
			if index < 3 {
				return f.transferInteractively(f.observer, getSpreadKey(index), []byte("hot"))
			}
			return f.transferByBatch(f.client, getSpreadKey(index), []byte("hot"))
		})
		f.requireInt64("hot", load.getTotal())
		if minCount := slices.Min(load.counts); minCount < 5 {
			f.Fatalf("a worker committed %d transfers: expected at least 5", minCount)
		}
	})
}

func TestSlowTransactionIsNotStarvedByBatches(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		attemptCount := 0
		f.runLoad(11, 600*time.Millisecond, func(index int) error {
			if index > 0 {
				return f.transferByBatch(f.client, getSpreadKey(index), []byte("hot"))
			}
			_, err := f.observer.RunTransaction(f.ctx, func(transaction *client.Transaction) error {
				attemptCount++
				time.Sleep(310 * time.Millisecond)
				return transaction.LockKey([]byte("hot"))
			})
			return err
		})
		if attemptCount != 2 {
			f.Fatalf("the transaction ran %d times: expected 2", attemptCount)
		}
	})
}

func TestStalledHolderDelaysWritersBrieflyAndReadersNever(t *testing.T) {
	runWithDefaults(t, func(f *fixture) {
		f.filterFrames(transport.MethodReleaseKeys, func(simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: true}
		})
		attemptCount := 0
		_, err := f.client.RunTransaction(f.ctx, func(transaction *client.Transaction) error {
			if attemptCount++; attemptCount == 1 {
				f.commitWrites(string(encodeInt64(1)), "hot")
				return transaction.DeleteKey([]byte("hot"))
			}
			return errDeclined
		})
		f.requireError(err, errDeclined)
		startTime := time.Now()
		f.requireInt64("hot", 1)
		readTime := time.Since(startTime)
		f.executeBatch(client.AddInt64([]byte("hot"), 1))
		if writeTime := time.Since(startTime); readTime > 10*time.Millisecond ||
			writeTime < 20*time.Millisecond || writeTime > 100*time.Millisecond {
			f.Fatalf("the read took %v and the write %v: expected at most 10ms, and 20ms to 100ms", readTime, writeTime)
		}
	})
}
