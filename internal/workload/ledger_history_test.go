package workload

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/client"
)

func newDeepConfig() Config {
	return Config{WalletCount: 201, HistoryDepth: 12, Rate: 100, Duration: time.Second, API: APIInteractive, Skew: SkewUniform}
}

func TestHistoryAgreesWithTheBalances(t *testing.T) {
	for _, depth := range []int64{1, 2, 35} {
		synctest.Test(t, func(t *testing.T) {
			database, config := &memoryDatabase{latency: time.Millisecond}, newDeepConfig()
			config.HistoryDepth, config.InitialBalance = depth, maxHistorySum
			for _, config.WalletCount = range []int64{51, 80, 101, 7} {
				if result := runTestWorkload(t, database, config); result.HistoryDepth != depth || result.ViolationCount > 0 {
					t.Fatalf("result is %+v: expected history_depth=%d and no violation", result, depth)
				}
				config.HistoryDepth = 0 // Later runs take it from the record.
			}
			amountSums, historyCount := map[int64]int64{}, int64(0)
			database.rows.Scan(func(key string, value []byte) bool {
				if entry, isValid := decodeLedgerEntry([]byte(key), value); isValid {
					if entry.runID == historyRunID && entry.amount != 0 {
						historyCount++
					}
					amountSums[entry.walletID] += entry.amount
				}
				return true
			})
			requireNear(t, "history entries with an amount", float64(historyCount), float64(101*depth), 0)
			for walletID, amountSum := range amountSums {
				value, _ := database.rows.Get(string(newBalanceKey(walletID)))
				if balance, _ := decodeBalance(value); balance != maxHistorySum+amountSum {
					t.Fatalf("wallet=%d balance=%d: expected %d", walletID, balance, maxHistorySum+amountSum)
				}
			}
		})
	}
}

func TestAnotherHistoryDepthIsRejected(t *testing.T) {
	for _, firstDepth := range []int64{0, 3} {
		synctest.Test(t, func(t *testing.T) {
			database, config := &memoryDatabase{latency: time.Millisecond}, newDeepConfig()
			config.HistoryDepth = firstDepth
			runTestWorkload(t, database, config)
			config.HistoryDepth = 4
			if _, err := runOnDatabase(t.Context(), database, config); err == nil || !strings.Contains(err.Error(), "--history-depth is 4") {
				t.Fatalf("error is %v: expected one that names --history-depth", err)
			}
		})
	}
}

// interceptedDatabase replaces LoadRows.
type interceptedDatabase struct {
	*memoryDatabase
	loadRows func(rows []client.KeyValue, options client.LoadOptions) error
}

func (d interceptedDatabase) LoadRows(_ context.Context, rows []client.KeyValue, options client.LoadOptions) error {
	return d.loadRows(rows, options)
}

func TestInterruptedHistoryLoadResumesAndCachesOnlyBalances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, config := &memoryDatabase{latency: time.Millisecond}, newDeepConfig()
		config.WalletCount, config.HistoryDepth = 100, 330 // One whole chunk, and 232 rows.
		errInjected, isInterrupted := errors.New("injected failure"), false
		var loads [][2]any
		database := interceptedDatabase{memory, func(rows []client.KeyValue, options client.LoadOptions) error {
			if isInterrupted {
				loads = append(loads, [2]any{len(rows), options.FillCache})
			} else if len(rows) < historyRowsPerChunk {
				time.Sleep(time.Second) // The other chunk is loaded first.
				isInterrupted = true
				return errors.Join(errInjected, memory.LoadRows(t.Context(), rows[:100], options))
			}
			return memory.LoadRows(t.Context(), rows, options)
		}}
		if _, err := runOnDatabase(t.Context(), database, config); !errors.Is(err, errInjected) {
			t.Fatalf("error is %v: expected the injected one", err)
		}
		result, err := runOnDatabase(t.Context(), database, config)
		if expected := [][2]any{{232, false}, {100, true}}; err != nil || !slices.Equal(loads, expected) {
			t.Fatalf("err=%v, and the loads have row counts and FillCache %v: expected %v", err, loads, expected)
		}
		requireNoViolation(t, result)
		requireNear(t, "row count", float64(memory.rows.Len()), 1+100*331+2*100, 0)
	})
}

// runShares runs config in the given number of concurrent instances.
func runShares(t *testing.T, database *memoryDatabase, config Config, processCount int) *Result {
	shares, err := config.Divide(processCount)
	if err != nil {
		t.Fatal(err)
	}
	results, errs := make([]*Result, processCount), make([]error, processCount)
	var group sync.WaitGroup
	for index, share := range shares {
		group.Go(func() { results[index], errs[index] = runOnDatabase(t.Context(), database, share) })
	}
	group.Wait()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
	merged, err := config.MergeShares(results)
	if err != nil {
		t.Fatal(err)
	}
	return merged
}

func TestDeepVerificationDetectsEachFault(t *testing.T) {
	type writes = []client.KeyValue
	for violation, corrupt := range map[string]func(d *memoryDatabase, w writes){
		"lost transfer": func(*memoryDatabase, writes) {},
		"has_payer_entry=true has_payee_entry=false": func(d *memoryDatabase, w writes) { d.applyWrites(w[:3]...) },
		"unexpected ledger entry": func(d *memoryDatabase, w writes) {
			w[3].Value[6] ^= 1
			d.applyWrites(w...)
		},
		"balance disagrees with ledger": func(d *memoryDatabase, w writes) { d.applyWrites(w[0], w[3]) },
		"balance disagrees with ledger: wallet=0 ": func(d *memoryDatabase, w writes) {
			d.applyWrites(w...)
			key, _ := EncodeHistoryRow(0, 1)
			d.rows.Delete(string(key))
		},
		"is not a loaded history entry": func(d *memoryDatabase, w writes) {
			key, value := EncodeHistoryRow(0, 1)
			value[6] ^= 1
			d.applyWrites(append(w, client.KeyValue{Key: key, Value: value})...)
		},
	} {
		// The last run offers more transfers than there are wallets, so each instance checks its whole share.
		for _, run := range [][2]int{{1, 1}, {3, 1}, {3, 3}} {
			processCount, config := run[0], newDeepConfig()
			config.Duration = time.Duration(run[1]) * time.Second
			synctest.Test(t, func(t *testing.T) {
				database := &memoryDatabase{latency: time.Millisecond}
				database.commitTransfer = func(number int, w writes) error {
					if number == 95 {
						corrupt(database, w)
					} else {
						database.applyWrites(w...)
					}
					return nil
				}
				result := runShares(t, database, config, processCount)
				if !strings.Contains(strings.Join(result.Violations, "\n"), violation) {
					t.Errorf("process_count=%d duration=%v: violations are %q: expected one with %q",
						processCount, config.Duration, result.Violations, violation)
				}
			})
		}
	}
}

func TestSharesAddUpToTheirConfig(t *testing.T) {
	config := Config{Rate: 900, Concurrency: 10, InstanceIndex: 1, InstanceCount: 2}
	shares, err := config.Divide(3)
	if err != nil {
		t.Fatal(err)
	}
	for index, share := range shares {
		if share.Rate != 300 || share.Concurrency != []int{4, 3, 3}[index] || share.InstanceIndex != 3+index || share.InstanceCount != 6 {
			t.Errorf("share %d is %+v: expected a third of the second of two instances", index, share)
		}
	}
	for _, processCount := range []int{0, 11} {
		if _, err := config.Divide(processCount); err == nil || !strings.Contains(err.Error(), "--process-count") {
			t.Errorf("process_count=%d: error is %v: expected one that names --process-count", processCount, err)
		}
	}
}

func TestRangeCountFollowsTheHistorySize(t *testing.T) {
	for _, test := range [][3]int64{{1000, 0, 1}, {100_000, 0, 12}, {1000, 350, 12}, {40_000_000, 350, 15660}, {2, 100_000, 2}} {
		if rangeCount := ChooseRangeCount(test[0], test[1], 3, 256<<20); int64(rangeCount) != test[2] {
			t.Errorf("wallet_count=%d history_depth=%d: range count is %d: expected %d", test[0], test[1], rangeCount, test[2])
		}
	}
}
