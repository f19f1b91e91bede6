package client_test

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
)

// fixture is a simulated cluster with ranges that start at "h" and "p", and one leader on each store.
// Faults apply to client; observer has none.
type fixture struct {
	*testing.T
	ctx              context.Context
	cluster          *testcluster.Cluster
	client, observer *client.Client
}

func runWithCluster(t *testing.T, config testcluster.Config, test func(*fixture)) {
	t.Parallel()
	testcluster.RunSimulated(t, config, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		f := &fixture{T: t, ctx: ctx, cluster: cluster, client: cluster.MustNewClient(t)}
		var err error
		f.observer, err = cluster.NewClient(ctx, "observer")
		f.requireSuccess(err)
		f.requireSuccess(f.client.SplitRanges(ctx, [][]byte{[]byte("p"), []byte("h")}))
		// SplitRanges does not scatter the range below "h", so balancing would move a leader during the test.
		f.requireSuccess(cluster.Admin.Coordinator.ScatterRanges(ctx, nil, []byte("p")))
		test(f)
	})
}

func runWithDefaults(t *testing.T, test func(*fixture)) {
	runWithCluster(t, testcluster.Config{}, test)
}

// runOnBothPaths runs test with a client whose small batches may take the fast path, and with one that sends them to their homes.
func runOnBothPaths(t *testing.T, test func(*fixture)) {
	t.Parallel()
	t.Run("fast path", func(t *testing.T) { runWithDefaults(t, test) })
	t.Run("home", func(t *testing.T) {
		runWithDefaults(t, func(f *fixture) {
			f.disableFastPath()
			test(f)
		})
	})
}

// disableFastPath replaces f.client with a client that sends every batch to its home.
func (f *fixture) disableFastPath() {
	var err error
	f.client, err = f.cluster.NewClient(batch.WithoutFastPath(f.ctx), "client")
	f.requireSuccess(err)
}

// warmUp executes operations, and waits until their locks are gone and the client has only later start timestamps. The next batch on
// their keys then meets no conflict, and so stays on the fast path.
func (f *fixture) warmUp(operations ...client.Operation) {
	f.Helper()
	f.executeBatch(operations...)
	time.Sleep(200 * time.Millisecond)
}

func (f *fixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatalf("unexpected error: %v", err)
	}
}

func (f *fixture) requireError(err error, expected ...error) {
	f.Helper()
	for _, target := range expected {
		if !errors.Is(err, target) {
			f.Fatalf("err=%v: expected %v", err, target)
		}
	}
}

func (f *fixture) newDeadline(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(f.ctx, timeout)
	f.Cleanup(cancel)
	return ctx
}

// beginWrites starts a transaction that sets each of keys to value.
func (f *fixture) beginWrites(c *client.Client, value string, keys ...string) *client.Transaction {
	f.Helper()
	transaction, err := c.BeginTransaction(f.ctx)
	f.requireSuccess(err)
	for _, key := range keys {
		f.requireSuccess(transaction.SetValue([]byte(key), []byte(value)))
	}
	return transaction
}

func (f *fixture) commitWrites(value string, keys ...string) client.Timestamp {
	f.Helper()
	commitTS, err := f.observer.RunTransaction(f.ctx, func(transaction *client.Transaction) (err error) {
		for _, key := range keys {
			err = errors.Join(err, transaction.SetValue([]byte(key), []byte(value)))
		}
		return err
	})
	f.requireSuccess(err)
	return commitTS
}

// requireValues checks that a new snapshot has the value expected at each of keys. An empty expected means absent.
func (f *fixture) requireValues(expected string, keys ...string) {
	f.Helper()
	snapshot, err := f.observer.OpenSnapshot(f.ctx)
	f.requireSuccess(err)
	defer snapshot.Close()
	f.requireReaderValues(snapshot, expected, keys...)
}

func (f *fixture) requireReaderValues(reader client.Reader, expected string, keys ...string) {
	f.Helper()
	for _, key := range keys {
		value, found, err := reader.GetValue(f.ctx, []byte(key))
		if err != nil || string(value) != expected || found != (expected != "") {
			f.Fatalf("key %q: value=%q found=%t err=%v: expected %q", key, value, found, err, expected)
		}
	}
}

// requireOutcome checks the result of ResolveCommit in another client, after a round trip of token through text.
func (f *fixture) requireOutcome(token client.CommitToken, expected bool) client.Timestamp {
	f.Helper()
	text, err := token.MarshalText()
	f.requireSuccess(err)
	var decoded client.CommitToken
	f.requireSuccess(decoded.UnmarshalText(text))
	commitTS, committed, err := f.observer.ResolveCommit(f.ctx, decoded)
	if err != nil || committed != expected || committed != (commitTS != 0) {
		f.Fatalf("commit_ts=%d committed=%t err=%v: expected committed=%t", commitTS, committed, err, expected)
	}
	return commitTS
}

// filterFrames applies filter to the frames of method between f.client and the cluster, and counts the requests.
func (f *fixture) filterFrames(method transport.Method, filter func(simnet.FrameInfo) simnet.Action) *atomic.Int64 {
	var requestCount atomic.Int64
	f.cluster.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
		if !frame.IsStep(method) || from != "client" && to != "client" {
			return simnet.Action{}
		}
		if !frame.IsReply() {
			requestCount.Add(1)
		}
		if filter == nil {
			return simnet.Action{}
		}
		return filter(frame)
	})
	return &requestCount
}

func dropSuccessReplies(frame simnet.FrameInfo) simnet.Action {
	return simnet.Action{Drop: frame.Kind == transport.FrameReply}
}

func incrementCounter(ctx context.Context, transaction *client.Transaction, key string) error {
	value, _, err := transaction.GetValue(ctx, []byte(key))
	if err != nil {
		return err
	}
	count, _ := strconv.Atoi(string(value)) // An absent counter is 0.
	return transaction.SetValue([]byte(key), []byte(strconv.Itoa(count+1)))
}
