package scenarios

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// waitForExit returns the error with which n ends by itself.
func waitForExit(s *scenario.Scenario, n *testcluster.Node) error {
	s.Require(retry.WaitUntil(s.Context, func() error {
		if n.GetExitError() == nil {
			return errors.New(n.Name + " has not failed")
		}
		return nil
	}))
	return n.TakeExitError()
}

func requireExit(s *scenario.Scenario, n *testcluster.Node, expectedCause string) {
	s.T.Helper()
	if err := waitForExit(s, n); !strings.Contains(err.Error(), expectedCause) {
		s.T.Fatalf("%s exited with %q: expected the cause %q", n.Name, err, expectedCause)
	}
}

// addLock changes the data of a stopped store behind the back of Raft.
func addLock(s *scenario.Scenario, n *testcluster.Node, key string) {
	disk := n.CopyDisk()
	directory, err := datadir.Open(disk, "/data", "store")
	s.Require(err)
	engine, ranges, err := mvcc.OpenEngine(mvcc.Config{
		Config:    engine.Config{FS: disk, Directory: directory.GetNodePath("engine"), MemoryLimit: 16 << 20},
		ClusterID: directory.GetIdentity().ClusterID,
	})
	s.Require(err)
	request := &pb.PrewriteRequest{
		StartTs: s.GetTimestamp(), PrimaryKey: []byte(key), Mutations: []*pb.Mutation{{Key: []byte(key)}}, LockTtlMs: 60_000,
	}
	effects := new(mvcc.Effects)
	_, _, err = ranges[0].EvaluatePrewrite(effects, request, request.StartTs+1)
	s.Require(errors.Join(err, ranges[0].Apply([][]byte{effects.Data}),
		ranges[0].WriteCheckpoint(ranges[0].GetLoadedState()), engine.Flush(), engine.Close(), directory.Close()))
	n.RestoreDisk(disk)
}

func checkRange(s *scenario.Scenario) *pb.CheckRangeResponse {
	response := new(pb.CheckRangeResponse)
	s.Require(s.Admin.Router.CallKey(s.Context, nil, transport.MethodCheckRange, &pb.CheckRangeRequest{}, response))
	return response
}

func TestST1CheckReportsAnAlteredOrAbsentReplica(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		follower := scenario.ExcludeNodes(s.ListStores(), s.FindLeader("a"))[0]
		s.Require(follower.Stop())
		if response := checkRange(s); response.IsConsistent {
			s.T.Fatalf("a check without one replica passed: %v", response)
		}
		addLock(s, follower, "altered")
		s.Require(errors.Join(follower.Start(), s.WaitUntilHealthy(s.Context)))
		if err := s.CheckAllRanges(s.Context); err == nil || !strings.Contains(err.Error(), "replicas differ") {
			s.T.Fatalf("the check returned %v: expected different replicas", err)
		}
		follower.WipeDisk()
		s.Require(follower.Start())
	})
}

func TestST3FailedLogSyncStopsOnlyThatStore(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		leader := s.FindLeader("a")
		leader.FailSync(1, "/log/")
		s.RequireDuration(scenario.FailoverBound, func() { s.SetValues("new", "a") })
		requireExit(s, leader, "input/output error")
		s.Require(leader.Start())
	})
}

func TestST5aOneFullDiskDoesNotStopWrites(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SplitRanges("b", "c")
		leader := s.FindLeader("a")
		leader.SetDiskFull(true)
		s.WaitForProblem(leader.Address + " is full")
		time.Sleep(scenario.FailoverBound)
		writeRepeatedly(s, 5*time.Second, healthyLatency, "a", "b", "c")
		s.RestartNodes(leader)
		time.Sleep(2 * scenario.FailoverBound)
		writeRepeatedly(s, 5*time.Second, healthyLatency, "a", "b", "c")
		leader.SetDiskFull(false)
	})
}

func TestST5bFullDisksRefuseNewWritesAndRecoverUnaided(t *testing.T) {
	t.Parallel()
	scenario.Run(t, newGCConfig(), func(s *scenario.Scenario) {
		s.SplitRanges("m")
		s.SetValues("old", "a", "b", "c", "z")
		committed := s.BeginTransaction("a", "new", longTTL).LockKeys("a", "z")
		s.BeginTransaction("b", "orphan", time.Second).LockKeys("b")
		s.Require(s.Client.CreateHold(s.Context, "in flight", client.Timestamp(committed.StartTS), time.Hour))
		for _, n := range s.ListNodes() {
			n.SetDiskFull(true)
		}
		s.RestartNodes(s.ListNodes()...)
		if err := s.WriteValues(s.Context, "refused", "c"); !errors.Is(err, client.ErrDiskFull) {
			s.T.Fatalf("the write returned %v: expected ErrDiskFull", err)
		}
		committed.RequireCommit("a", "z")
		s.CheckValues()
		_, err := s.Client.RunTransaction(s.Context, func(tx *client.Transaction) error { return tx.DeleteKey([]byte("c")) })
		s.Require(errors.Join(err, s.Client.DeleteHold(s.Context, "in flight")))
		waitForGC(s, s.GetTimestamp())
		s.WaitForLockCount(0)
		for _, n := range s.ListNodes() {
			n.SetDiskFull(false)
		}
		time.Sleep(2 * time.Second)
		s.SetValues("new", "c")
	})
}

// findReplicaStores returns the stores of the three replicas of key "a".
func findReplicaStores(s *scenario.Scenario) (leader, firstFollower, secondFollower *testcluster.Node) {
	leader = s.FindLeader("a")
	spareStores := scenario.ExcludeNodes(s.ListStores(), s.ListReplicaStores("a")...)
	followers := scenario.ExcludeNodes(s.ListStores(), append(spareStores, leader)...)
	return leader, followers[0], followers[1]
}

// commitOnTwoStores kills lagging, writes key "a", and kills holder. The third store is then the only running one with
// that commit.
func commitOnTwoStores(s *scenario.Scenario, holder, lagging *testcluster.Node) {
	lagging.Kill()
	s.SetValues("new", "a")
	time.Sleep(time.Second) // Meta records the log positions.
	holder.Kill()
}

// TestStoreWithALostDiskNeitherVotesNorLosesACommit makes the damaged store and one other the only holders of a commit,
// and stops that other. A vote of the damaged store would elect the third, which lacks the commit.
func TestStoreWithALostDiskNeitherVotesNorLosesACommit(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, damage := range []string{"empty", "old", "corrupt", "without_log"} {
		t.Run(damage, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{StoreCount: 5}, func(s *scenario.Scenario) { // The other stores witness the registrations.
				s.SetValues(strings.Repeat("old", 20_000), "a")
				holder, damaged, lagging := findReplicaStores(s)
				oldID, oldDisk := s.FindNodeID(damaged), damaged.CopyDisk()
				commitOnTwoStores(s, holder, lagging)
				switch damage {
				case "empty":
					damaged.WipeDisk()
				case "old":
					damaged.RestoreDisk(oldDisk)
				case "corrupt":
					damaged.Kill()
					flipBitInFiles(s, damaged, ".wal", []byte(strings.Repeat("old", 100)))
				case "without_log":
					damaged.Kill()
					damageFiles(s, damaged, ".wal", fileDamage{})
				}
				s.RestartNodes(damaged, lagging)
				_, _, err := s.Admin.Coordinator.GetValue(s.WithTimeout(20*time.Second), s.GetTimestamp(), []byte("a"))
				s.RequireCode(err, pb.Code_CODE_UNAVAILABLE)
				if damage == "corrupt" { // The store salvages its log, and keeps its id.
					requireSalvageWithoutRetirement(s)
					s.Require(holder.Start())
					return
				}
				s.WaitForProblem("lost a majority")
				s.Require(holder.Start())
				if damage == "empty" { // The holder cannot tell an empty disk from a failed mount, nor its own from an old one.
					s.WaitForProblem(fmt.Sprintf("`perkv node declare-lost %d`", oldID))
					s.Require(declareNodeLost(s, oldID))
				}
				s.CheckValues()
				if damage == "without_log" { // The store retires its id only after a proof.
					waitForConsistentRanges(s)
				}
				if s.FindNodeID(damaged) == oldID {
					s.T.Errorf("%s kept node_id=%d", damaged.Name, oldID)
				}
			})
		})
	}
}

func TestCopiedDataDirectoryIsRefused(t *testing.T) {
	t.Parallel()
	for _, role := range []testcluster.Role{testcluster.RoleStore, testcluster.RoleMeta} {
		t.Run(string(role), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				s.SetValues("old", "a")
				original := s.ListStores()[0]
				if role == testcluster.RoleMeta {
					original = s.ListMetaMembers()[0]
				}
				originalID := s.FindNodeID(original)
				duplicate, err := s.AddNode(role)
				s.Require(err)
				duplicate.RestoreDisk(original.CopyDisk())
				if err := duplicate.Start(); err == nil {
					requireExit(s, duplicate, "empty data directory")
				}
				writeRepeatedly(s, 2*time.Second, healthyLatency, "a")
				if s.FindNodeID(original) != originalID || original.CheckHealth() != nil {
					s.T.Errorf("the copy displaced %s: health is %v", original.Name, original.CheckHealth())
				}
			})
		})
	}
}

func TestDataDirectoryOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	var foreignStore *testcluster.Node
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("foreign", "a")
		foreignStore = s.ListStores()[0]
	})
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("own", "a")
		store := s.ListStores()[0]
		s.Require(store.Stop())
		ownDisk := store.CopyDisk()
		store.RestoreDisk(foreignStore.CopyDisk())
		s.Require(store.Start())
		requireExit(s, store, "belongs to another cluster")
		store.RestoreDisk(ownDisk)
		s.Require(store.Start())
	})
}

// TestFullDisksAcceptConcurrentDeleteBatches sends enough batches at once that they share home keys, whose lock records
// a full store refuses.
func TestFullDisksAcceptConcurrentDeleteBatches(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		var keys []string
		for index := range 64 {
			keys = append(keys, fmt.Sprint("key", index))
		}
		s.SetValues("old", keys...)
		for _, n := range s.ListStores() {
			n.SetDiskFull(true)
			defer n.SetDiskFull(false)
		}
		s.WaitForProblem(" is full")
		time.Sleep(scenario.FailoverBound)
		var deletes errgroup.Group
		for _, key := range keys {
			deletes.Go(func() error {
				_, err := s.Client.ExecuteBatch(s.Context, client.DeleteKey([]byte(key)))
				return err
			})
		}
		s.Require(deletes.Wait())
		s.ExpectValues(scenario.Absent, keys...)
		if _, err := s.Client.ExecuteBatch(s.Context, client.SetValue([]byte("a"), nil)); !errors.Is(err, client.ErrDiskFull) {
			s.T.Fatalf("the write returned %v: expected ErrDiskFull", err)
		}
	})
}
