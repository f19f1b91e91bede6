package workload

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func newTestConfig() Config {
	return Config{WalletCount: 5000, Rate: 1000, Duration: 2 * time.Second, API: APIInteractive}
}

func runTestWorkload(t *testing.T, database *memoryDatabase, config Config) *Result {
	t.Helper()
	result, err := runOnDatabase(t.Context(), database, config)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func requireNoViolation(t *testing.T, result *Result) {
	t.Helper()
	if result.ViolationCount != 0 {
		t.Fatalf("found %d violations: %q", result.ViolationCount, result.Violations)
	}
}

// corruptTransfer makes corrupt commit one transfer late in the run, so that its violations fit in the message log.
func corruptTransfer(corrupt func(d *memoryDatabase, writes []client.KeyValue) error) func(*memoryDatabase) {
	return func(d *memoryDatabase) {
		d.commitTransfer = func(number int, writes []client.KeyValue) error {
			if number == 1990 {
				return corrupt(d, writes)
			}
			d.applyWrites(writes...)
			return nil
		}
	}
}

// serveStaleRows makes one read method answer from the state before the first transfer.
func serveStaleRows(staleMethod string) func(*memoryDatabase) {
	return func(d *memoryDatabase) {
		var initialRows *rowMap
		d.beforeRead = func(method string, view *memoryView) {
			if initialRows == nil {
				initialRows = view.rows
			} else if method == staleMethod {
				view.rows = initialRows
			}
		}
	}
}

func addToBalance(row client.KeyValue, delta int64) client.KeyValue {
	balance, _ := decodeBalance(row.Value)
	return client.KeyValue{Key: row.Key, Value: encodeBalance(balance + delta)}
}

func TestEachCheckDetectsItsFault(t *testing.T) {
	testtier.RequireIntegration(t)
	type writes = []client.KeyValue
	for _, test := range []struct {
		name      string
		inject    func(*memoryDatabase)
		violation string
	}{
		{"report sees money that was never paid", func(d *memoryDatabase) {
			d.beforeRead = func(method string, view *memoryView) {
				if key := newBalanceKey(7); method == "GetValues" {
					view.rows = view.rows.Copy()
					value, _ := view.rows.Get(string(key))
					view.rows.Set(string(key), addToBalance(client.KeyValue{Value: value}, 1).Value)
				}
			}
		}, "wrong report"},
		{"snapshot precedes an acknowledged commit", func(d *memoryDatabase) {
			d.beforeRead = func(method string, view *memoryView) {
				if method == "OpenSnapshot" {
					view.ts--
				}
			}
		}, "stale snapshot"},
		{"balance read is stale", serveStaleRows("GetValue"), "stale balance"},
		{"statement read is stale", serveStaleRows("ScanStatement"), "stale statement"},
		{"payer is overdrawn", corruptTransfer(func(d *memoryDatabase, w writes) error {
			d.applyWrites(w[0], addToBalance(w[1], -2*defaultInitialBalance), addToBalance(w[2], 2*defaultInitialBalance), w[3])
			return nil
		}), "negative balance"},
		{"acknowledged transfer is dropped", corruptTransfer(func(*memoryDatabase, writes) error {
			return nil
		}), "lost transfer"},
		{"payee's entry is dropped", corruptTransfer(func(d *memoryDatabase, w writes) error {
			d.applyWrites(w[:3]...)
			return nil
		}), "has_payer_entry=true has_payee_entry=false"},
		{"failed transfer is applied", corruptTransfer(func(d *memoryDatabase, w writes) error {
			d.applyWrites(w...)
			return client.ErrOverloaded
		}), "phantom transfer"},
		{"transfer resolved as aborted is applied", corruptTransfer(func(d *memoryDatabase, w writes) error {
			d.applyWrites(w...)
			return memoryUnknownError{}
		}), "each of its attempts was aborted"},
		{"unresolvable transfer is half applied", corruptTransfer(func(d *memoryDatabase, w writes) error {
			d.applyWrites(w[:2]...)
			d.resolveErr = client.ErrSnapshotTooOld
			return memoryUnknownError{}
		}), "partial transfer"},
		{"both balance updates are lost", corruptTransfer(func(d *memoryDatabase, w writes) error {
			d.applyWrites(w[0], w[3])
			return nil
		}), "balance disagrees with ledger"},
		{"credit is lost", corruptTransfer(func(d *memoryDatabase, w writes) error {
			d.applyWrites(w[0], w[1], w[3])
			return nil
		}), "wrong final sum"},
		{"wallet disappears", corruptTransfer(func(d *memoryDatabase, w writes) error {
			d.applyWrites(w...)
			d.rows.Delete(string(newBalanceKey(4999)))
			return nil
		}), "invalid balance"},
		{"bit of an entry flips", corruptTransfer(func(d *memoryDatabase, w writes) error {
			w[3].Value[50] ^= 1
			d.applyWrites(w...)
			return nil
		}), "invalid row"},
		{"entry has another amount", corruptTransfer(func(d *memoryDatabase, w writes) error {
			w[3].Value[6] ^= 1
			d.applyWrites(w...)
			return nil
		}), "unexpected ledger entry"},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				database := &memoryDatabase{latency: time.Millisecond}
				test.inject(database)
				result := runTestWorkload(t, database, newTestConfig())
				isExpected := func(message string) bool { return strings.Contains(message, test.violation) }
				if result.ViolationCount == 0 || !slices.ContainsFunc(result.Violations, isExpected) {
					t.Fatalf("violations are %q: expected one with %q", result.Violations, test.violation)
				}
			})
		})
	}
}

func TestInstanceFindsItsLostTransferOutsideItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database, config := &memoryDatabase{latency: time.Millisecond}, newTestConfig()
		corruptTransfer(func(*memoryDatabase, []client.KeyValue) error { return nil })(database)
		config.InstanceIndex, config.InstanceCount = 999, 1000
		result := runTestWorkload(t, database, config)
		lostCount := strings.Count(strings.Join(result.Violations, "\n"), "lost transfer")
		if lostCount != 1 {
			t.Fatalf("violations are %q: expected one lost transfer", result.Violations)
		}
	})
}

func TestUnknownOutcomesAreResolvedWithoutViolation(t *testing.T) {
	for _, crashRate := range []float64{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			database, config := &memoryDatabase{latency: time.Millisecond}, newTestConfig()
			database.commitTransfer = func(number int, writes []client.KeyValue) error {
				if number%2 == 0 {
					return memoryUnknownError{}
				}
				database.applyWrites(writes...)
				return memoryUnknownError{database.ts}
			}
			config.CrashRate = crashRate
			result := runTestWorkload(t, database, config)
			requireNoViolation(t, result)
			// An abandoned transfer is not retried. Any other is, until it commits.
			expectedCrashedCount, expectedEntryCount := int64(2000*crashRate), int(2000*(2-crashRate))
			entryCount := database.rows.Len() - int(config.WalletCount) - 1
			if result.CrashedCount != expectedCrashedCount || entryCount != expectedEntryCount || result.ErrorCount != 0 {
				t.Fatalf("crash_rate=%g: crashed_count=%d entry_count=%d errors=%q: expected %d, %d and none",
					crashRate, result.CrashedCount, entryCount, result.Errors, expectedCrashedCount, expectedEntryCount)
			}
		})
	}
}

func TestPayerWithoutFundsIsDeclined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig()
		config.WalletCount, config.InitialBalance, config.Skew = 10, 100, SkewUniform
		result := runTestWorkload(t, &memoryDatabase{latency: time.Millisecond}, config)
		requireNoViolation(t, result)
		if result.DeclinedCount == 0 || result.TransferCount == 0 || result.ErrorCount != 0 {
			t.Fatalf("declined_count=%d transfer_count=%d error_count=%d: expected both outcomes and no error",
				result.DeclinedCount, result.TransferCount, result.ErrorCount)
		}
	})
}

func TestUnfinishedVerificationIsAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database := &memoryDatabase{latency: time.Millisecond, resolveErr: client.ErrUnavailable}
		corruptTransfer(func(*memoryDatabase, []client.KeyValue) error { return memoryUnknownError{} })(database)
		if result, err := runOnDatabase(t.Context(), database, newTestConfig()); result == nil ||
			!errors.Is(err, client.ErrUnavailable) {
			t.Fatalf("result=%v err=%v: expected a result and ErrUnavailable", result, err)
		}
	})
}
