package tikv

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/log"
	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/txnkv/transaction"
	"go.uber.org/zap"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/tikvcompat"
)

const testTimeout = 2 * time.Minute

func TestMain(m *testing.M) {
	log.ReplaceGlobals(zap.NewNop(), &log.ZapProperties{Level: zap.NewAtomicLevel()})
	m.Run()
}

// fixture is a cluster with a front end, a TiKV client and a native client.
type fixture struct {
	*testing.T
	ctx          context.Context
	cluster      *testcluster.Cluster
	address      string
	stopFrontEnd func()
	tikv         *txnkv.Client
	native       *client.Client
}

// newFixture starts a cluster with a range for each of splitKeys.
func newFixture(t *testing.T, config testcluster.Config, splitKeys ...string) *fixture {
	f := newClusterFixture(t, config)
	for _, key := range splitKeys {
		f.requireSuccess(f.cluster.SplitRange(f.ctx, []byte(key)))
	}
	f.startFrontEnd(tikvcompat.Config{})
	f.tikv = f.newClient()
	return f
}

func newClusterFixture(t *testing.T, config testcluster.Config) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	cluster := testcluster.StartLoopback(t, config)
	return &fixture{T: t, ctx: ctx, cluster: cluster, address: "127.0.0.1:0", native: cluster.MustNewClient(t)}
}

// startFrontEnd starts a front end with its own connections. A later one has the address of the first.
func (f *fixture) startFrontEnd(config tikvcompat.Config) {
	listener, err := net.Listen("tcp", f.address)
	f.requireSuccess(err)
	config.Cluster, err = connection.Open(f.ctx, nil, nil, f.cluster.Endpoints)
	f.requireSuccess(err)
	ctx, cancel := context.WithCancel(context.Background())
	serveErrs := make(chan error, 1)
	go func() { serveErrs <- tikvcompat.Serve(ctx, listener, config) }()
	f.address = listener.Addr().String()
	f.stopFrontEnd = sync.OnceFunc(func() {
		cancel()
		if err := <-serveErrs; err != nil {
			f.Errorf("Serve: %v", err)
		}
		config.Cluster.Close()
	})
	f.Cleanup(f.stopFrontEnd)
}

func (f *fixture) newClient() *txnkv.Client {
	f.Helper()
	tikv, err := txnkv.NewClient([]string{f.address})
	f.requireSuccess(err)
	f.Cleanup(func() { tikv.Close() })
	return tikv
}

func (f *fixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) requireError(err error, fragment string) {
	f.Helper()
	if err == nil || !strings.Contains(err.Error(), fragment) {
		f.Fatalf("got error %v: expected one that contains %q", err, fragment)
	}
}

func (f *fixture) getTimestamp() uint64 {
	f.Helper()
	timestamp, err := f.tikv.GetTimestamp(f.ctx)
	f.requireSuccess(err)
	return timestamp
}

// beginTransaction returns a transaction that sets each of keys to value.
func (f *fixture) beginTransaction(value string, keys ...string) *txnkv.KVTxn {
	f.Helper()
	transaction, err := f.tikv.Begin()
	f.requireSuccess(err)
	for _, key := range keys {
		f.requireSuccess(transaction.Set([]byte(key), []byte(value)))
	}
	return transaction
}

// requireRows compares every row that a native client sees at timestamp with expected, such as "a=1 b=2".
func (f *fixture) requireRows(timestamp uint64, expected string) {
	f.Helper()
	snapshot, err := f.native.OpenSnapshotAt(f.ctx, client.Timestamp(timestamp))
	f.requireSuccess(err)
	defer snapshot.Close()
	var rows []string
	for row, err := range snapshot.ScanRange(f.ctx, nil, nil, client.ScanOptions{}) {
		f.requireSuccess(err)
		rows = append(rows, string(row.Key)+"="+string(row.Value))
	}
	if actual := strings.Join(rows, " "); actual != expected {
		f.Fatalf("rows at timestamp=%d are %.200q: expected %.200q", timestamp, actual, expected)
	}
}

func convertKeys(keys ...string) (converted [][]byte) {
	for _, key := range keys {
		converted = append(converted, []byte(key))
	}
	return converted
}

// getCommitTS returns the commit timestamp that the client chose, and reports to its commit callback.
func getCommitTS(committed *txnkv.KVTxn) uint64 {
	return transaction.TxnProbe{KVTxn: committed}.GetCommitTS()
}
