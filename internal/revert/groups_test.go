package revert_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/revert"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func (f *fixture) transferAmount(payer, payee string, amount int64) client.Timestamp {
	f.Helper()
	return f.executeBatch(client.AddInt64([]byte(payer), -amount), client.AddInt64([]byte(payee), amount))
}

func (f *fixture) readBalances() (balances map[string]int64, sum int64) {
	f.Helper()
	balances = map[string]int64{}
	for key, value := range f.readRows() {
		balance, err := client.DecodeInt64([]byte(value))
		f.requireSuccess(err)
		if sum += balance; balance != 0 {
			balances[key] = balance
		}
	}
	return balances, sum
}

func (f *fixture) openWallets(keys ...string) client.Timestamp {
	f.Helper()
	var operations []client.Operation
	for _, key := range keys {
		operations = append(operations, client.AddInt64([]byte(key), 0))
	}
	return f.executeBatch(operations...)
}

func TestRevertUndoesEachGroupWholeOrNotAtAll(t *testing.T) {
	for _, memoryLimit := range []int{0, 1, 700} {
		t.Run(fmt.Sprint(memoryLimit), func(t *testing.T) {
			runFixture(t, nil, func(f *fixture) {
				f.requireSuccess(f.cluster.SplitRange(f.Context(), []byte("m")))
				options := revert.Options{StartKey: []byte("b"), EndKey: []byte("z"), MemoryLimit: memoryLimit}
				options.AfterTS = f.openWallets(strings.Split("abcdefghijklmnopqrstuvwxyz", "")...)
				f.transferAmount("b", "y", 1) // A chain through y, which ends with its earlier balance.
				f.transferAmount("y", "c", 1)
				f.transferAmount("d", "x", 2) // A chain whose last key is written since.
				f.transferAmount("x", "e", 3)
				f.transferAmount("f", "a", 4) // Below the span.
				f.transferAmount("g", "w", 5) // A chain that leaves the span at its end.
				f.transferAmount("w", "z", 6)
				f.transferAmount("h", "v", 7) // Another payer returns the amount to h.
				f.transferAmount("i", "u", 8)
				options.UntilTS = f.transferAmount("a", "z", 9)
				f.transferAmount("e", "n", 10)
				f.transferAmount("o", "h", 7)
				f.transferAmount("y", "p", 11)

				expectedBalances, _ := f.readBalances()
				for _, key := range []string{"b", "c", "i", "u"} {
					delete(expectedBalances, key)
				}
				for _, action := range []revert.Action{revert.ActionRestored, revert.ActionAlreadyRestored, revert.ActionAlreadyRestored} {
					expectedLines := strings.Split(fmt.Sprintf("b %[1]s,c %[1]s,d group-written-since,e written-since,f group-outside-span,"+
						"g group-outside-span,h written-since,i %[1]s,u %[1]s,v group-written-since,w group-outside-span,x group-written-since", action), ",")
					lines, err := f.revertWindow(options)
					f.requireSuccess(err)
					slices.Sort(lines)
					if balances, _ := f.readBalances(); !slices.Equal(lines, expectedLines) || !maps.Equal(balances, expectedBalances) {
						f.Fatalf("outcomes=%q balances=%v: expected %q and %v", lines, balances, expectedLines, expectedBalances)
					}
					f.transferAmount("b", "q", 1) // A write to a restored group does not hide that it was restored.
					expectedBalances["b"]--
					expectedBalances["q"]++
				}
			})
		})
	}
}

func TestRevertKeepsTheSumBesideTransfersAndInterruptions(t *testing.T) {
	const walletCount = 300
	errInterrupted := errors.New("interrupted")
	runFixture(t, nil, func(f *fixture) {
		drawKey := func() string { return fmt.Sprintf("%03d", rand.N(walletCount)) }
		f.requireSuccess(f.cluster.SplitRange(f.Context(), []byte("150")))
		options := revert.Options{StartKey: []byte("010"), EndKey: []byte("290"), AfterTS: f.openWallets("000"), MemoryLimit: 4 << 10}
		for range walletCount / 3 {
			options.UntilTS = f.transferAmount(drawKey(), drawKey(), 1+rand.Int64N(9))
		}
		var writers sync.WaitGroup
		counts, reportCount := map[revert.Action]int{}, 0
		options.ReportOutcomes = func(outcomes []revert.Outcome) error {
			for _, outcome := range outcomes {
				counts[outcome.Action]++
			}
			writers.Go(func() {
				time.Sleep(rand.N(10 * time.Millisecond))
				if _, err := f.session.Client.ExecuteBatch(f.Context(), client.AddInt64([]byte(drawKey()), -1), client.AddInt64([]byte(drawKey()), 1)); err != nil {
					f.Error(err)
				}
			})
			if _, sum := f.readBalances(); sum != 0 {
				f.Errorf("sum=%d during the revert: expected 0", sum)
			}
			if reportCount++; reportCount == 3 {
				return errInterrupted
			}
			return nil
		}
		if _, err := f.revertWindow(options); !errors.Is(err, errInterrupted) {
			f.Fatalf("error=%v: expected the interruption", err)
		}
		_, err := f.revertWindow(options)
		writers.Wait()
		f.requireSuccess(err)
		if _, sum := f.readBalances(); sum != 0 || counts[revert.ActionDeleted] == 0 {
			f.Fatalf("sum=%d counts=%v: expected a sum of 0 and reverted keys", sum, counts)
		}
	})
}

func TestRevertLeavesAGroupThatExceedsOneTransaction(t *testing.T) {
	testtier.RequireIntegration(t)
	runFixture(t, nil, func(f *fixture) {
		const keyCount = kv.MaxTransactionSize/kv.MaxValueSize + 1
		var options revert.Options
		for index := range keyCount {
			options.AfterTS = f.executeBatch(client.SetValue(fmt.Append(nil, index), make([]byte, kv.MaxValueSize)))
		}
		for index := range keyCount {
			options.UntilTS = f.executeBatch(deleteKey(fmt.Sprint(index)), client.AddInt64([]byte("count"), 1))
		}
		lines, err := f.revertWindow(options)
		f.requireSuccess(err)
		isLeft := func(line string) bool { return strings.HasSuffix(line, string(revert.ActionGroupTooLarge)) }
		if rowCount := len(f.readRows()); len(lines) != keyCount+1 || rowCount != 1 || len(slices.DeleteFunc(slices.Clone(lines), isLeft)) > 0 {
			f.Fatalf("outcomes=%q row_count=%d: expected %d keys that stay as they are", lines, rowCount, keyCount+1)
		}
	})
}

func TestRevertContinuesAfterAGroupThatExceedsTheLocksOfAStore(t *testing.T) {
	testtier.RequireIntegration(t)
	runFixture(t, nil, func(f *fixture) {
		options := revert.Options{AfterTS: f.executeBatch(setValue("z", "0"))}
		for transactionIndex := range 60 {
			operations := []client.Operation{client.AddInt64([]byte("count"), 1)}
			for index := range 100 {
				operations = append(operations, setValue(fmt.Sprintf("%02d/%04000d", transactionIndex, index), ""))
			}
			f.executeBatch(operations...)
		}
		options.UntilTS = f.executeBatch(setValue("z", "1"))
		lines, err := f.revertWindow(options)
		f.requireSuccess(err)
		if !slices.Contains(lines, "count group-too-large") || f.readRows()["z"] != "0" {
			f.Fatalf("the last outcomes are %q: expected a group that is too large, and a restored z", lines[len(lines)-2:])
		}
	})
}

func TestRevertWithRelativeTimesRepeatsItsFirstWindow(t *testing.T) {
	const retention = 10 * time.Second
	runFixture(t, &pb.ClusterSettings{GcRetentionMs: uint64(retention.Milliseconds())}, func(f *fixture) {
		var holdName string
		options := revert.Options{RelativeWindow: "1s ago,now", ReportRepetition: func(name string, _, _ client.Timestamp) { holdName = name }}
		revertAndRequire := func(afterTS client.Timestamp, expectedValue string) {
			f.Helper()
			options.AfterTS, options.UntilTS = afterTS, f.executeBatch(setValue("clock", ""))
			_, err := f.revertWindow(options)
			f.requireSuccess(err)
			if value := f.readRows()["a"]; value != expectedValue {
				f.Fatalf("a=%q: expected %q", value, expectedValue)
			}
		}
		goodTS, badTS := f.executeBatch(setValue("a", "good"), setValue("clock", "")), f.executeBatch(setValue("a", "bad"))
		options.IsDryRun = true
		revertAndRequire(badTS, "bad") // It records no window.
		options.IsDryRun = false
		revertAndRequire(goodTS, "good")
		revertAndRequire(badTS, "good") // This window has only the writes of the first run.
		widened := options
		widened.EndKey = []byte("z")
		if _, err := f.revertWindow(widened); err == nil || !strings.Contains(err.Error(), fmt.Sprint("--after ", uint64(goodTS))) {
			f.Fatalf("another span has the error %v: expected one with the recorded window", err)
		}

		time.Sleep(5 * retention)
		laterTS := f.executeBatch(setValue("a", "later"))
		options.AfterTS, options.UntilTS = laterTS, f.executeBatch(setValue("a", "bad"))
		if _, err := f.revertWindow(options); !errors.Is(err, client.ErrSnapshotTooOld) {
			f.Fatalf("error=%v: expected ErrSnapshotTooOld, because the record of the window delays no GC", err)
		}
		f.requireSuccess(f.session.Client.DeleteHold(f.Context(), holdName))
		revertAndRequire(laterTS, "later")
	})
}
