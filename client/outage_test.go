package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Each writer increments "hot" and writes blindKey without reading it. A batch of this size runs as a transaction.
func TestTransactionThatWaitsForARangeDoesNotStopAHotKey(t *testing.T) {
	testtier.RequireIntegration(t)
	increment := client.AddInt64([]byte("hot"), 1)
	writers := map[string]func(f *fixture, blindKey []byte) error{
		"batch": func(f *fixture, blindKey []byte) error {
			operations := []client.Operation{increment, client.SetValue(blindKey, nil)}
			for index := range batch.MaxOperationCount {
				operations = append(operations, client.AddInt64(fmt.Append(nil, "hot/payee/", index), 1))
			}
			_, err := f.observer.ExecuteBatch(f.ctx, operations...)
			return err
		},
		"transaction": func(f *fixture, blindKey []byte) error {
			_, err := f.observer.RunTransaction(f.ctx, func(transaction *client.Transaction) error {
				value, _, err := transaction.GetValue(f.ctx, []byte("hot"))
				if err != nil {
					return err
				}
				if err := transaction.SetValue([]byte("hot"), encodeInt64(decodeInt64(value)+1)); err != nil {
					return err
				}
				return transaction.SetValue(blindKey, nil)
			})
			return err
		},
	}
	// Without a loadDelay the first attempt conflicts, and the writer waits with reservations instead of locks.
	for _, test := range []struct {
		writerName string
		loadDelay  time.Duration
	}{{"batch", 0}, {"batch", 20 * time.Millisecond}, {"transaction", 20 * time.Millisecond}} {
		t.Run(fmt.Sprint(test.writerName, "/", test.loadDelay), func(t *testing.T) {
			runWithCluster(t, testcluster.Config{Settings: &pb.ClusterSettings{ReplicaCount: 1}}, func(f *fixture) {
				incrementHotKey := func(int) error {
					_, err := f.client.ExecuteBatch(f.newDeadline(10*time.Second), increment)
					time.Sleep(5 * time.Millisecond)
					return err
				}
				blindKey := f.findForeignKey("hot", "blind")
				commitCount := f.runLoad(4, 50*time.Millisecond, incrementHotKey).getTotal()
				store := f.findLeader(string(blindKey))
				store.Kill()
				var writes errgroup.Group
				// Only the first writer has to find the outage.
				for _, latencyLimit := range []time.Duration{900 * time.Millisecond, 200 * time.Millisecond} {
					writes.Go(func() error { return writers[test.writerName](f, blindKey) })
					time.Sleep(test.loadDelay)
					load := f.runLoad(4, 3*time.Second, incrementHotKey)
					if commitCount += load.getTotal() + 1; load.maxLatency > latencyLimit {
						f.Errorf("max_latency=%v: expected at most %v", load.maxLatency, latencyLimit)
					}
				}
				f.requireSuccess(store.Start())
				f.requireSuccess(writes.Wait())
				f.requireInt64("hot", commitCount)
			})
		})
	}
}

// Neither transaction can be repeated by the client. The first key is the primary.
func TestUnrepeatableTransactionThatWaitsForARangeReleasesAHotKey(t *testing.T) {
	const latencyLimit, outageDuration = 2800 * time.Millisecond, 6 * time.Second
	type writeFunc func(*client.Transaction) error
	writers := map[string]func(*fixture, writeFunc) error{
		"BeginTransaction": func(f *fixture, writeKeys writeFunc) error {
			transaction, err := f.observer.BeginTransaction(f.ctx)
			if err = cmp.Or(err, writeKeys(transaction)); err == nil {
				_, err = transaction.Commit(f.ctx)
			}
			return err
		},
		"RunTransaction": func(f *fixture, writeKeys writeFunc) error {
			_, err := f.observer.RunTransaction(f.ctx, writeKeys)
			return err
		},
	}
	for writerName, runWriter := range writers {
		for _, isHotKeyPrimary := range []bool{true, false} {
			t.Run(fmt.Sprint(writerName, "/is_hot_key_primary=", isHotKeyPrimary), func(t *testing.T) {
				runWithCluster(t, testcluster.Config{Settings: &pb.ClusterSettings{ReplicaCount: 1}}, func(f *fixture) {
					blindKey := f.findForeignKey("hot", "blind")
					keys := [][]byte{[]byte("hot"), blindKey}
					if !isHotKeyPrimary {
						slices.Reverse(keys)
					}
					store := f.findLeader(string(blindKey))
					store.Kill()
					var token client.CommitToken
					var writes errgroup.Group
					writes.Go(func() error {
						return runWriter(f, func(transaction *client.Transaction) (err error) {
							err = errors.Join(transaction.SetValue(keys[0], encodeInt64(-1)), transaction.SetValue(keys[1], encodeInt64(-1)))
							if err == nil {
								token, err = transaction.GetCommitToken()
							}
							return err
						})
					})
					time.Sleep(20 * time.Millisecond)
					load := f.runLoad(1, outageDuration, func(int) error {
						_, err := f.client.ExecuteBatch(f.newDeadline(outageDuration), client.AddInt64([]byte("hot"), 1))
						time.Sleep(50 * time.Millisecond)
						return err
					})
					if load.maxLatency > latencyLimit {
						f.Errorf("max_latency=%v: expected at most %v", load.maxLatency, latencyLimit)
					}
					f.requireSuccess(store.Start())
					f.requireError(writes.Wait(), client.ErrConflict)
					f.requireOutcome(token, false)
					f.requireInt64("hot", load.getTotal())
					f.requireValues("", string(blindKey))
				})
			})
		}
	}
}

func TestCommitThatReleasedItsLocksIsUnavailableAtItsDeadline(t *testing.T) {
	runWithCluster(t, testcluster.Config{Settings: &pb.ClusterSettings{ReplicaCount: 1}}, func(f *fixture) {
		blindKey := string(f.findForeignKey("hot", "blind"))
		transaction := f.beginWrites(f.client, "new", "hot", blindKey)
		f.findLeader(blindKey).Kill()
		_, err := transaction.Commit(f.newDeadline(5 * time.Second))
		f.requireError(err, client.ErrUnavailable, context.DeadlineExceeded)
		f.requireValues("", "hot")
	})
}

func TestCommitOutlastsAnOutageInWhichItBlocksNoKeyForLong(t *testing.T) {
	for _, test := range []struct {
		name           string
		keys, downKeys []string
		outageDuration time.Duration
	}{
		{"failover", []string{"a", "q"}, []string{"q"}, 1500 * time.Millisecond},
		{"single range", []string{"q", "r"}, []string{"q"}, 6 * time.Second},
		{"every range", []string{"a", "q"}, []string{"a", "q"}, 6 * time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			runWithCluster(t, testcluster.Config{Settings: &pb.ClusterSettings{ReplicaCount: 1}}, func(f *fixture) {
				transaction := f.beginWrites(f.client, "new", test.keys...)
				for _, key := range test.downKeys {
					f.cluster.Network.PartitionHosts([]string{"client"}, []string{f.findLeader(key).Name})
				}
				time.AfterFunc(test.outageDuration, f.cluster.Network.HealPartitions)
				_, err := transaction.Commit(f.ctx)
				f.requireSuccess(err)
				f.requireValues("new", test.keys...)
			})
		})
	}
}
