package tikv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/history"
	"github.com/perkv/perkv/internal/history/driver"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/tikvcompat"
)

const (
	randomKeyCount   = 60
	walletCount      = 30 // Only transfers write the wallets, so their balances add up to 0.
	commitsPerFault  = 40 // Transfers of each kind of client between two faults.
	shortTimeoutRate = 0.05
)

func getKey(index int) []byte { return fmt.Appendf(nil, "key/%08d", index) }

// scanRows reads [startKey, endKey) in small batches.
func scanRows(snapshot *txnkv.KVSnapshot, startKey, endKey string, isReverse bool) (rows []history.Row, err error) {
	snapshot.SetScanBatchSize(16)
	iterator, err := snapshot.Iter([]byte(startKey), []byte(endKey))
	if isReverse {
		iterator, err = snapshot.IterReverse([]byte(endKey), []byte(startKey))
	}
	for ; err == nil && iterator.Valid(); err = iterator.Next() {
		rows = append(rows, history.Row{Key: history.Key(iterator.Key()), Value: history.NewValue(iterator.Value())})
	}
	return rows, err
}

// waitForOutcome repeats resolveOutcome until it succeeds.
func (f *fixture) waitForOutcome(startTS uint64, primaryKey []byte) (commitTS uint64, err error) {
	err = retry.WaitUntil(f.ctx, func() (err error) {
		commitTS, err = resolveOutcome(f.ctx, f.tikv, startTS, primaryKey)
		return err
	})
	return commitTS, err
}

// transferWorkload records transfers between the same wallets from both kinds of client.
type transferWorkload struct {
	*fixture
	recorder                           *history.Recorder
	tikvCommitCount, nativeCommitCount atomic.Int64
	undeterminedCount                  atomic.Int64
}

// drawWallets returns two keys in ascending order.
func drawWallets() [][]byte {
	indexes := rand.Perm(walletCount)[:2]
	return [][]byte{getKey(slices.Min(indexes)), getKey(slices.Max(indexes))}
}

// recordTransfer records the start and the read of a transfer, buffers its writes through setValue, records them and
// returns the outcome to complete.
func (w *transferWorkload) recordTransfer(
	beginTime int64, startTS uint64, keys [][]byte,
	getValue func(key []byte) []byte, setValue func(key, value []byte) error,
) history.Record {
	w.recorder.Append(history.Record{Kind: history.KindTimestamp, InvokeTime: beginTime, Timestamp: startTS})
	read := history.Record{Kind: history.KindRead, InvokeTime: beginTime, Timestamp: startTS}
	var operations []history.Operation
	amount := rand.IntN(2_000_000) - 1_000_000
	for _, key := range keys {
		read.Keys = append(read.Keys, history.Key(key))
		value := getValue(key)
		if value != nil {
			read.Rows = append(read.Rows, history.Row{Key: history.Key(key), Value: history.NewValue(value)})
		}
		balance, _ := strconv.Atoi(string(value)) // An absent wallet holds 0.
		value, amount = []byte(strconv.Itoa(balance+amount)), -amount
		operations = append(operations,
			history.Operation{Kind: history.OperationSet, Key: history.Key(key), Value: history.NewValue(value)})
		if err := setValue(key, value); err != nil {
			w.Errorf("buffer a write: %v", err)
		}
	}
	w.recorder.Append(read)
	id := w.recorder.AppendWrite(history.KindTransaction, startTS, operations)
	return history.Record{
		Kind: history.KindOutcome, ID: id, InvokeTime: w.recorder.GetTime(), Status: history.StatusAborted,
	}
}

// runTiKVTransfer sometimes cancels the commit at a random time, which leaves locks and unknown outcomes.
func (w *transferWorkload) runTiKVTransfer() {
	beginTime, keys := w.recorder.GetTime(), drawWallets()
	transaction, err := w.tikv.Begin()
	if err != nil {
		return
	}
	transaction.SetEnable1PC(rand.N(2) == 0)
	entries, err := transaction.BatchGet(w.ctx, keys)
	if err != nil {
		return
	}
	getValue := func(key []byte) []byte { return entries[string(key)].Value }
	outcome := w.recordTransfer(beginTime, transaction.StartTS(), keys, getValue, transaction.Set)
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	if rand.Float64() < shortTimeoutRate {
		defer time.AfterFunc(rand.N(10*time.Millisecond), cancel).Stop()
	}
	primaryKey, err := commitTransaction(ctx, transaction)
	if err == nil {
		outcome.Timestamp = getCommitTS(transaction)
	} else if tikverr.IsErrorUndetermined(err) {
		w.undeterminedCount.Add(1)
		if outcome.Timestamp, err = w.waitForOutcome(transaction.StartTS(), primaryKey); err != nil {
			w.Errorf("resolve start_ts=%d: %v", transaction.StartTS(), err)
			return
		}
	}
	if outcome.Timestamp != 0 {
		outcome.Status = history.StatusCommitted
		w.tikvCommitCount.Add(1)
	}
	w.recorder.Append(outcome)
}

func (w *transferWorkload) runNativeTransfer() {
	beginTime, keys := w.recorder.GetTime(), drawWallets()
	transaction, err := w.native.BeginTransaction(w.ctx)
	if err != nil {
		return
	}
	defer transaction.Rollback()
	values, err := transaction.GetValues(w.ctx, keys)
	if err != nil {
		return
	}
	getValue := func(key []byte) []byte { return values[string(key)] }
	outcome := w.recordTransfer(beginTime, uint64(transaction.GetTimestamp()), keys, getValue, transaction.SetValue)
	if commitTS, err := transaction.Commit(w.ctx); err == nil {
		outcome.Status, outcome.Timestamp = history.StatusCommitted, uint64(commitTS)
		w.nativeCommitCount.Add(1)
	} else if errors.Is(err, client.ErrCommitUnknown) {
		outcome.Status = history.StatusUnknown
	}
	w.recorder.Append(outcome)
}

// auditWallets scans the wallets with the TiKV client and checks their sum.
func (w *transferWorkload) auditWallets(isFinal bool) error {
	invokeTime := w.recorder.GetTime()
	readTS, err := w.tikv.GetTimestamp(w.ctx)
	if err != nil {
		return err
	}
	scan := &history.Scan{
		StartKey: history.Key(getKey(0)), EndKey: history.Key(getKey(walletCount)), IsReverse: rand.IntN(2) == 0,
	}
	rows, err := scanRows(w.tikv.GetSnapshot(readTS), string(scan.StartKey), string(scan.EndKey), scan.IsReverse)
	if err != nil {
		return err
	}
	w.recorder.Append(history.Record{
		Kind: history.KindRead, InvokeTime: invokeTime, Timestamp: readTS, Scan: scan, Rows: rows, IsFinal: isFinal,
	})
	sum := 0
	for _, row := range rows {
		balance, _ := strconv.Atoi(row.Value.Data)
		sum += balance
	}
	if sum != 0 {
		w.Errorf("the balances at read_ts=%d add up to %d: expected 0", readTS, sum)
	}
	return nil
}

// waitForProgress returns once both kinds of client have committed more transfers.
func (w *transferWorkload) waitForProgress() {
	w.Helper()
	tikvStart, nativeStart := w.tikvCommitCount.Load(), w.nativeCommitCount.Load()
	w.requireSuccess(retry.WaitUntil(w.ctx, func() error {
		tikvCount, nativeCount := w.tikvCommitCount.Load()-tikvStart, w.nativeCommitCount.Load()-nativeStart
		if min(tikvCount, nativeCount) < commitsPerFault {
			return fmt.Errorf("%d TiKV and %d native commits: expected %d of each", tikvCount, nativeCount, commitsPerFault)
		}
		return nil
	}))
}

func (w *transferWorkload) injectFaults() {
	for round, splitIndex := range []int{15, 5, 25, 10} {
		key := getKey(splitIndex)
		w.requireSuccess(w.cluster.SplitRange(w.ctx, key))
		w.waitForProgress()
		leader, err := w.cluster.FindRangeLeader(w.ctx, key)
		w.requireSuccess(err)
		stores := w.cluster.ListStores()
		successor := stores[(slices.Index(stores, leader)+1)%len(stores)]
		nodeID, err := w.cluster.GetNodeID(w.ctx, successor)
		w.requireSuccess(err)
		w.requireSuccess(w.cluster.TransferLeader(w.ctx, key, nodeID))
		w.waitForProgress()

		target := successor
		switch round {
		case 1:
			target, err = w.cluster.FindMetaLeader(w.ctx)
			w.requireSuccess(err)
		case 2:
			w.stopFrontEnd()
			w.startFrontEnd(tikvcompat.Config{})
		}
		target.Kill()
		w.waitForProgress()
		w.requireSuccess(target.Start())
		w.requireSuccess(w.cluster.WaitUntilHealthy(w.ctx))
	}
}

// uncancelledOracle avoids a bug of the PD client: a timestamp request that is cancelled as it is queued returns to its
// pool while still in use, and later callers get 0 or each other's timestamps.
type uncancelledOracle struct{ oracle.Oracle }

func (o uncancelledOracle) GetTimestamp(ctx context.Context, option *oracle.Option) (uint64, error) {
	return o.Oracle.GetTimestamp(context.WithoutCancel(ctx), option)
}

func TestTransfersKeepEveryPromiseUnderFaults(t *testing.T) {
	testtier.RequireIntegration(t)
	var output bytes.Buffer
	w := &transferWorkload{fixture: newFixture(t, testcluster.Config{}), recorder: history.NewRecorder(&output, "test")}
	w.tikv.SetOracle(uncancelledOracle{w.tikv.GetOracle()})
	// The random workload shares the last range with some of the wallets.
	random := driver.NewDriver(w.native, w.recorder, driver.Config{
		KeyPrefix: "other/", KeyCount: randomKeyCount, WorkerCount: 2, MeanThinkTime: 5 * time.Millisecond, BatchRate: 0.3,
	})
	ctx, stopWorkers := context.WithCancel(w.ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stopWorkers()
	auditWallets := func() { _ = w.auditWallets(false) } // A fault may fail a read.
	operations := []func(){w.runTiKVTransfer, w.runTiKVTransfer, w.runNativeTransfer, auditWallets}
	for _, run := range slices.Repeat(operations, 3) {
		workers.Go(func() {
			for ctx.Err() == nil {
				run()
				time.Sleep(rand.N(4 * time.Millisecond))
			}
		})
	}
	var randomErr error
	workers.Go(func() { randomErr = random.Run(ctx) })
	w.injectFaults()
	stopWorkers()
	workers.Wait()
	w.requireSuccess(errors.Join(randomErr, random.ResolveOutcomes(w.ctx), random.ReadFinalState(w.ctx)))
	w.requireSuccess(errors.Join(w.auditWallets(true), w.cluster.CheckAllRanges(w.ctx)))

	records, err := history.ReadRecords(&output)
	w.requireSuccess(err)
	result := history.Check(records, history.Options{})
	t.Logf("%s tikv_commits=%d tikv_undetermined=%d", result, w.tikvCommitCount.Load(), w.undeterminedCount.Load())
	w.requireSuccess(result.GetError())
}
