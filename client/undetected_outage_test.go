package client_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// runWithSingleReplicas calls test with a key whose only replica is on another store than that of "q".
func runWithSingleReplicas(t *testing.T, test func(f *fixture, healthyKey []byte)) {
	runWithCluster(t, testcluster.Config{Settings: &pb.ClusterSettings{ReplicaCount: 1}}, func(f *fixture) {
		f.prepareCounters()
		test(f, f.findForeignKey("q", "healthy"))
	})
}

// requireWritableDuringOutage pauses the store of "q", and calls write before any client can have detected that. write fails.
func (f *fixture) requireWritableDuringOutage(healthyKey []byte, write func() error) {
	f.Helper()
	store := f.findLeader("q")
	f.cluster.Network.PauseHost(store.Name)
	defer f.cluster.Network.ResumeHost(store.Name)
	time.Sleep(100 * time.Millisecond)
	if write() == nil {
		f.Fatal("a write that depends on the paused range has succeeded: expected an error")
	}
	_, err := f.observer.ExecuteBatch(f.newDeadline(time.Second), client.AddInt64(healthyKey, 1))
	f.requireSuccess(err)
}

func TestClientThatIsBusyInOtherRangesSendsNoCommitIntoAnOutage(t *testing.T) {
	writers := map[string]func(f *fixture, healthyKey []byte) error{
		"batch": func(f *fixture, healthyKey []byte) error {
			_, err := f.client.ExecuteBatch(f.newDeadline(time.Second), client.AddInt64(healthyKey, -1), client.AddInt64([]byte("q"), 1))
			return err
		},
		"transaction": func(f *fixture, healthyKey []byte) error {
			_, err := f.beginWrites(f.client, "12345678", "q", string(healthyKey)).Commit(f.newDeadline(time.Second))
			return err
		},
	}
	for name, write := range writers {
		t.Run(name, func(t *testing.T) {
			runWithSingleReplicas(t, func(f *fixture, healthyKey []byte) {
				f.warmUp(client.AddInt64(healthyKey, 1))
				var nextID atomic.Int64
				var load sync.WaitGroup
				defer load.Wait()
				load.Go(func() {
					f.runLoad(24, 200*time.Millisecond, func(int) error {
						_, err := f.client.ExecuteBatch(f.ctx, client.SetValue(fmt.Append(nil, string(healthyKey), nextID.Add(1)), nil))
						return err
					})
				})
				f.requireWritableDuringOutage(healthyKey, func() error { return write(f, healthyKey) })
			})
		})
	}
}

// An external coordinator cannot roll a secondary back without its primary, "q".
func TestExternalPrewriteLocksNoSecondaryDuringAnOutageOfItsPrimary(t *testing.T) {
	for name, test := range map[string]struct{ hasPrimary, isOnePhase bool }{
		"with the primary": {true, false}, "without the primary": {false, false}, "one phase": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSingleReplicas(t, func(f *fixture, healthyKey []byte) {
				prewrite := coordinator.Prewrite{StartTS: kv.Timestamp(f.fetchTimestamp()), PrimaryKey: []byte("q"), LockTTL: 100 * time.Millisecond}
				mutations, sendPrewrite := []*pb.Mutation{{Key: healthyKey}}, f.cluster.Admin.Coordinator.PrewriteKeys
				if test.hasPrimary {
					mutations = append(mutations, &pb.Mutation{Key: prewrite.PrimaryKey})
				}
				if test.isOnePhase {
					sendPrewrite = f.cluster.Admin.Coordinator.CommitForExternalCaller
				}
				f.requireWritableDuringOutage(healthyKey, func() error {
					_, err := sendPrewrite(f.newDeadline(time.Second), prewrite, mutations)
					return err
				})
			})
		})
	}
}

// The coordinator's route of "q" is outdated, and names a store that keeps confirming another range.
func TestExternalPrewriteLocksNoSecondaryDuringAnOutageOfAMovedPrimary(t *testing.T) {
	runWithSingleReplicas(t, func(f *fixture, healthyKey []byte) {
		getNodeID := func(key []byte) kv.NodeID {
			nodeID, err := f.cluster.GetNodeID(f.ctx, f.findLeader(string(key)))
			f.requireSuccess(err)
			return nodeID
		}
		primaryKey := []byte("q")
		firstID, secondID := getNodeID(primaryKey), getNodeID(healthyKey)
		f.requireSuccess(f.cluster.MoveReplica(f.ctx, primaryKey, firstID, secondID))
		frontEnd, err := connection.Open(f.ctx, f.cluster.GetHostNetwork("front-end"), nil, f.cluster.Endpoints)
		f.requireSuccess(err)
		defer frontEnd.Close()
		healthyRoute, err := frontEnd.Router.LocateKey(f.ctx, healthyKey)
		f.requireSuccess(err)
		_, _, err = frontEnd.Coordinator.GetValue(f.ctx, kv.Timestamp(f.fetchTimestamp()), primaryKey)
		f.requireSuccess(err)
		f.requireSuccess(f.cluster.MoveReplica(f.ctx, primaryKey, secondID, firstID))
		f.requireWritableDuringOutage(healthyKey, func() error {
			prewrite := coordinator.Prewrite{StartTS: kv.Timestamp(f.fetchTimestamp()), PrimaryKey: primaryKey, LockTTL: 100 * time.Millisecond}
			healthyRoute.RecordQuorumResponse()
			_, err := frontEnd.Coordinator.PrewriteKeys(f.newDeadline(time.Second), prewrite, []*pb.Mutation{{Key: healthyKey}, {Key: primaryKey}})
			return err
		})
	})
}
