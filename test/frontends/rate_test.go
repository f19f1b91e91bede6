package frontends

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/process"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

var (
	clusterDirectory = flag.String("cluster-directory", "", "of 'cluster start --tikv': enables TestMeasureRate")
	runList          = flag.String("runs", "native:256:1,grpc-go:256:4,client-go:256:4",
		"runs in order, each as library:callers:instances; the libraries are the keys of libraries")
	keyCount       = flag.Int("key-count", 2, "balances that a transfer reads and writes")
	entrySize      = flag.Int("entry-size", 64, "bytes of the ledger entry that each balance gets; 0 writes none")
	warmupDuration = flag.Duration("warmup", time.Second, "unmeasured start of each run")
	runDuration    = flag.Duration("duration", 3*time.Second, "measured part of each run")
)

const (
	walletCount = 1_000_000
	rangeCount  = 12
)

// transferFunction makes one attempt to read the balances of keys and to write the rows of buildRows. A conflict
// yields client.ErrConflict.
type transferFunction func(ctx context.Context, keys [][]byte) error

// libraries opens one instance of each caller's library. An instance has its own connections.
var libraries = map[string]func(*testing.T, *localcluster.Cluster) transferFunction{
	"native": openNative, "client-go": openClientGo,
	"grpc-go":       openGateway(newGRPCGoClient),
	"connect-go":    openGateway(newConnectClient),
	"json":          openGateway(newJSONClient),
	"json-http2":    openGateway(newJSONHTTP2Client),
	"grpc-go-calls": openGateway(coalesceCalls(newGRPCGoClient)),
	"json-calls":    openGateway(coalesceCalls(newJSONClient)),
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func formatWalletKey(index int) []byte { return fmt.Appendf(nil, "front-ends/%07d", index) }

func decodeBalance(value []byte) int64 {
	balance, _ := binary.Varint(value) // An absent wallet holds 0.
	return balance
}

// pickKeys returns distinct, uniformly distributed wallets.
func pickKeys() [][]byte {
	keys, sliceSize, offset := make([][]byte, *keyCount), walletCount / *keyCount, rand.IntN(walletCount)
	for index := range keys {
		keys[index] = formatWalletKey((offset + index*sliceSize + rand.IntN(sliceSize)) % walletCount)
	}
	return keys
}

// buildRows moves 1 from each of keys to the first, and adds their ledger entries.
func buildRows(keys [][]byte, getValue func(index int) []byte) (rows []client.KeyValue) {
	amount := int64(len(keys) - 1)
	for index, key := range keys {
		balance := binary.AppendVarint(nil, decodeBalance(getValue(index))+amount)
		if rows, amount = append(rows, client.KeyValue{Key: key, Value: balance}), -1; *entrySize > 0 {
			entryKey := fmt.Appendf(nil, "%s/%x", key, rand.Uint64())
			rows = append(rows, client.KeyValue{Key: entryKey, Value: make([]byte, *entrySize)})
		}
	}
	return rows
}

func newNativeClient(t *testing.T, cluster *localcluster.Cluster) *client.Client {
	database, err := client.NewClient(t.Context(), client.Config{Endpoints: cluster.Endpoints})
	requireSuccess(t, err)
	t.Cleanup(func() { database.Close() })
	return database
}

func openNative(t *testing.T, cluster *localcluster.Cluster) transferFunction {
	database := newNativeClient(t, cluster)
	return func(ctx context.Context, keys [][]byte) error {
		transaction, err := database.BeginTransaction(ctx)
		if err != nil {
			return err
		}
		defer transaction.Rollback()
		values, err := transaction.GetValues(ctx, keys)
		for _, row := range buildRows(keys, func(index int) []byte { return values[string(keys[index])] }) {
			err = errors.Join(err, transaction.SetValue(row.Key, row.Value))
		}
		if err == nil {
			_, err = transaction.Commit(ctx)
		}
		return err
	}
}

// sample holds the counters of a run at one time.
type sample struct {
	time                               time.Time
	commitCount                        int64
	nodeTime, frontEndTime, callerTime time.Duration
}

func takeSample(t *testing.T, cluster *localcluster.Cluster, commitCount *atomic.Int64) sample {
	nodeTime, err := localcluster.SumCPUTimes(cluster.Nodes...)
	requireSuccess(t, err)
	frontEndTime, err := localcluster.SumCPUTimes(cluster.Services...)
	requireSuccess(t, err)
	return sample{time.Now(), commitCount.Load(), nodeTime, frontEndTime, process.GetCPUTime()}
}

// measureRun runs a closed loop, and prints its rate and the CPU time of each party for one committed transfer.
func measureRun(t *testing.T, cluster *localcluster.Cluster, run string) {
	fields := strings.Split(run, ":")
	if len(fields) != 3 || libraries[fields[0]] == nil {
		t.Fatalf("-runs contains %q: expected library:callers:instances", run)
	}
	callerCount, callerErr := strconv.Atoi(fields[1])
	instanceCount, instanceErr := strconv.Atoi(fields[2])
	requireSuccess(t, errors.Join(callerErr, instanceErr))
	instances := make([]transferFunction, instanceCount)
	for index := range instances {
		instances[index] = libraries[fields[0]](t, cluster)
	}
	var commitCount, refusalCount atomic.Int64
	var isStopped atomic.Bool
	var callers errgroup.Group
	for index := range callerCount {
		callers.Go(func() error {
			// With one context, every select in the callers' libraries would lock the same channel.
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			for !isStopped.Load() {
				switch err := instances[index%instanceCount](ctx, pickKeys()); {
				case err == nil:
					commitCount.Add(1)
				case errors.Is(err, client.ErrOverloaded):
					refusalCount.Add(1)
				case !errors.Is(err, client.ErrConflict):
					return err
				}
			}
			return nil
		})
	}
	time.Sleep(*warmupDuration)
	start := takeSample(t, cluster, &commitCount)
	time.Sleep(*runDuration)
	end := takeSample(t, cluster, &commitCount)
	isStopped.Store(true)
	requireSuccess(t, callers.Wait())
	count := max(end.commitCount-start.commitCount, 1)
	fmt.Printf("%-22s %6.0f transfers/s, CPU us: nodes %d, front end %d, callers %d; %d refused\n", run,
		float64(count)/end.time.Sub(start.time).Seconds(), (end.nodeTime-start.nodeTime).Microseconds()/count,
		(end.frontEndTime-start.frontEndTime).Microseconds()/count,
		(end.callerTime-start.callerTime).Microseconds()/count, refusalCount.Load())
}

func checkBalanceSum(t *testing.T, database *client.Client) {
	snapshot, err := database.OpenSnapshot(t.Context())
	requireSuccess(t, err)
	defer snapshot.Close()
	keys := make([][]byte, walletCount)
	for index := range keys {
		keys[index] = formatWalletKey(index)
	}
	balances, err := snapshot.GetValues(t.Context(), keys)
	requireSuccess(t, err)
	var sum int64
	for _, balance := range balances {
		sum += decodeBalance(balance)
	}
	if sum != 0 || len(balances) == 0 {
		t.Fatalf("%d balances add up to %d: expected some balances and a sum of 0", len(balances), sum)
	}
}

// TestMeasureRate measures each of -runs in turn, then checks the sum of the balances.
func TestMeasureRate(t *testing.T) {
	testtier.RequireIntegration(t)
	if *clusterDirectory == "" {
		t.Skip("set -cluster-directory to measure a running cluster")
	}
	cluster, err := localcluster.Load(*clusterDirectory)
	requireSuccess(t, err)
	process.SetHeapHeadroom(512 << 20)
	database := newNativeClient(t, cluster)
	var splitKeys [][]byte
	for index := range rangeCount {
		splitKeys = append(splitKeys, formatWalletKey(index*walletCount/rangeCount))
	}
	requireSuccess(t, database.SplitRanges(t.Context(), splitKeys))
	for run := range strings.SplitSeq(*runList, ",") {
		t.Run(run, func(t *testing.T) { measureRun(t, cluster, run) })
	}
	checkBalanceSum(t, database)
}
