package tikv

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/txnkv"
	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/process"
)

var (
	clusterDirectory = flag.String("cluster-directory", "", "of 'cluster start --tikv': enables TestMeasureRate")
	workerCount      = flag.Int("worker-count", 256, "concurrent transactions of TestMeasureRate")
	clientCount      = flag.Int("client-count", 1, "instances of client-go that share the workers of TestMeasureRate")
	transferKeyCount = flag.Int("transfer-key-count", 2, "keys that each transaction of TestMeasureRate reads and writes")
	runDuration      = flag.Duration("run-duration", 5*time.Second, "duration of each run of TestMeasureRate")
)

const rateWalletCount = 1_000_000

func (f *fixture) getCPUTime(processes ...*localcluster.Node) time.Duration {
	total, err := localcluster.SumCPUTimes(processes...)
	f.requireSuccess(err)
	return total
}

func decodeBalance(value []byte) int64 {
	balance, _ := binary.Varint(value) // An absent wallet holds 0.
	return balance
}

// writeTransfer moves 1 from each of keys to the first.
func writeTransfer(
	keys [][]byte, getValue func(key []byte) []byte, setValue func(key, value []byte) error,
) (err error) {
	for amount := int64(len(keys) - 1); len(keys) > 0 && err == nil; keys, amount = keys[1:], -1 {
		err = setValue(keys[0], binary.AppendVarint(nil, decodeBalance(getValue(keys[0]))+amount))
	}
	return err
}

func (f *fixture) transferWithTiKV(tikv *txnkv.Client, keys [][]byte) (isCommitted bool, err error) {
	transaction, err := tikv.Begin()
	if err != nil {
		return false, err
	}
	entries, err := transaction.BatchGet(f.ctx, keys)
	if err == nil {
		err = writeTransfer(keys, func(key []byte) []byte { return entries[string(key)].Value }, transaction.Set)
	}
	if err == nil {
		err = transaction.Commit(f.ctx)
	}
	if tikverr.IsErrWriteConflict(err) {
		return false, nil
	}
	return err == nil, err
}

func (f *fixture) transferNatively(keys [][]byte) (isCommitted bool, err error) {
	transaction, err := f.native.BeginTransaction(f.ctx)
	if err != nil {
		return false, err
	}
	defer transaction.Rollback()
	values, err := transaction.GetValues(f.ctx, keys)
	if err == nil {
		err = writeTransfer(keys, func(key []byte) []byte { return values[string(key)] }, transaction.SetValue)
	}
	if err == nil {
		_, err = transaction.Commit(f.ctx)
	}
	if errors.Is(err, client.ErrConflict) {
		return false, nil
	}
	return err == nil, err
}

func (f *fixture) measureRate(cluster *localcluster.Cluster, name string, transfer func([][]byte) (bool, error)) {
	frontEnd := cluster.FindService(localcluster.RoleTiKV)
	sampleTimes := func() [3]time.Duration {
		return [3]time.Duration{f.getCPUTime(cluster.Nodes...), f.getCPUTime(frontEnd), process.GetCPUTime()}
	}
	var commitCount atomic.Int64
	var workers errgroup.Group
	startTime, before := time.Now(), sampleTimes()
	for range *workerCount {
		workers.Go(func() error {
			for time.Since(startTime) < *runDuration {
				keys, sliceSize := make([][]byte, *transferKeyCount), rateWalletCount / *transferKeyCount
				for index := range keys { // One key from each slice of the wallets, so that they are distinct.
					keys[index] = getKey(index*sliceSize + rand.IntN(sliceSize))
				}
				if isCommitted, err := transfer(keys); err != nil {
					return err
				} else if isCommitted {
					commitCount.Add(1)
				}
			}
			return nil
		})
	}
	f.requireSuccess(workers.Wait())
	after, count := sampleTimes(), max(commitCount.Load(), 1)
	getCost := func(index int) int64 { return (after[index] - before[index]).Microseconds() / count }
	f.Logf("%-6s %6.0f transfers/s, CPU per transfer: nodes %d us, front end %d us, client %d us",
		name, float64(commitCount.Load())/time.Since(startTime).Seconds(), getCost(0), getCost(1), getCost(2))
}

// TestMeasureRate runs one closed loop of transfers with each client in turn, then checks the sum of the wallets.
func TestMeasureRate(t *testing.T) {
	if *clusterDirectory == "" {
		t.Skip("set -cluster-directory to measure a running cluster")
	}
	f := &fixture{T: t, ctx: context.WithoutCancel(t.Context())}
	cluster, err := localcluster.Load(*clusterDirectory)
	f.requireSuccess(err)
	f.address = cluster.TiKVEndpoints[0]
	tikvClients := make([]*txnkv.Client, *clientCount)
	for index := range tikvClients {
		tikvClients[index] = f.newClient()
	}
	f.native, err = client.NewClient(f.ctx, client.Config{Endpoints: cluster.Endpoints})
	f.requireSuccess(err)
	defer f.native.Close()
	var splitKeys [][]byte
	for index := 1; index < 6; index++ {
		splitKeys = append(splitKeys, getKey(index*rateWalletCount/6))
	}
	f.requireSuccess(f.native.SplitRanges(f.ctx, splitKeys))
	process.SetHeapHeadroom(128 << 20)
	f.measureRate(cluster, "native", f.transferNatively)
	f.measureRate(cluster, "tikv", func(keys [][]byte) (bool, error) {
		return f.transferWithTiKV(tikvClients[rand.IntN(len(tikvClients))], keys)
	})
	snapshot, err := f.native.OpenSnapshot(f.ctx)
	f.requireSuccess(err)
	defer snapshot.Close()
	var sum int64
	for row, err := range snapshot.ScanRange(f.ctx, getKey(0), getKey(rateWalletCount), client.ScanOptions{}) {
		f.requireSuccess(err)
		sum += decodeBalance(row.Value)
	}
	if sum != 0 {
		t.Fatalf("the balances add up to %d: expected 0", sum)
	}
}
