package scenarios

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// tokenResults maps commit tokens to their commit timestamps. That of a token that never commits is 0.
type tokenResults map[client.CommitToken]client.Timestamp

// addTransaction buffers write in a transaction, and commits it if isCommitted is set.
func (r tokenResults) addTransaction(s *scenario.Scenario, isCommitted bool, write func(*client.Transaction) error) {
	transaction, err := s.Client.BeginTransaction(s.Context)
	s.Require(err)
	defer transaction.Rollback()
	s.Require(write(transaction))
	token, err := transaction.GetCommitToken()
	s.Require(err)
	var commitTS client.Timestamp
	if isCommitted {
		commitTS, err = transaction.Commit(s.Context)
		s.Require(err)
	}
	r[token] = commitTS
}

// addBatches executes concurrent batches at shared homes, and loses the frames of lostKind, so that each returns a token.
func (r tokenResults) addBatches(s *scenario.Scenario, lostKind transport.FrameKind) {
	database, err := s.NewClient(batch.WithSharedHomes(s.Context), "batches")
	s.Require(err)
	defer database.Close()
	_, err = database.ExecuteBatch(s.Context, client.AddInt64([]byte("counter"), 1)) // The client learns the route.
	s.Require(err)
	s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
		return simnet.Action{Drop: frame.Method == transport.MethodExecuteBatch && frame.Kind == lostKind ||
			frame.Method == transport.MethodResolveBatch}
	})
	errs := make([]error, 6)
	var calls sync.WaitGroup
	for index := range errs {
		calls.Go(func() {
			_, errs[index] = database.ExecuteBatch(s.WithTimeout(500*time.Millisecond), client.AddInt64(fmt.Append(nil, "counter", index), 1))
		})
	}
	calls.Wait()
	s.Network.SetFilter(nil)
	for _, batchError := range errs {
		unknown, isUnknown := errors.AsType[*client.CommitUnknownError](batchError)
		if !isUnknown {
			s.T.Fatalf("the batch returned %v: expected ErrCommitUnknown", batchError)
		}
		r[unknown.Token] = 0
		if lostKind == transport.FrameReply {
			commitTS, isCommitted, err := s.Client.ResolveCommit(s.Context, unknown.Token)
			if r[unknown.Token] = commitTS; !isCommitted {
				s.T.Fatalf("a batch whose reply was lost has committed=false error=%v: expected a commit", err)
			}
		}
	}
}

// collectTokens returns tokens of every kind, once GC has deleted their commit records.
func collectTokens(s *scenario.Scenario) tokenResults {
	results := tokenResults{}
	for _, key := range scenario.ConvertKeys([]string{"a", "z"}) {
		for _, isCommitted := range []bool{true, false} {
			results.addTransaction(s, isCommitted, func(t *client.Transaction) error { return t.SetValue(key, []byte("1")) })
			results.addTransaction(s, isCommitted, func(t *client.Transaction) error { return t.LockKey(key) })
			results.addTransaction(s, isCommitted, func(t *client.Transaction) error { return t.DeleteKey(key) })
		}
	}
	results.addBatches(s, transport.FrameReply)
	results.addBatches(s, transport.FrameRequest)
	waitForGC(s, s.GetTimestamp())
	return results
}

// requireResults resolves each token. If mayExpire is set, it also accepts ErrSnapshotTooOld.
func (r tokenResults) requireResults(s *scenario.Scenario, mayExpire bool) (expiredCount int) {
	s.T.Helper()
	for token, expectedTS := range r {
		commitTS, _, err := s.Client.ResolveCommit(s.Context, token)
		if mayExpire && errors.Is(err, client.ErrSnapshotTooOld) {
			expiredCount++
		} else if err != nil || commitTS != expectedTS {
			s.T.Fatalf("token=%s has commit_ts=%d error=%v: expected commit_ts=%d", token, commitTS, err, expectedTS)
		}
	}
	return expiredCount
}

// requireResultsFrom resolves each token while store leads the ranges of all of them.
func (r tokenResults) requireResultsFrom(s *scenario.Scenario, store *testcluster.Node, mayExpire bool) (expiredCount int) {
	s.T.Helper()
	waitForConsistentRanges(s)
	s.Require(s.WaitUntilHealthy(s.Context))
	for _, key := range scenario.ConvertKeys([]string{"a", "z"}) {
		s.Require(s.TransferLeader(s.Context, key, s.FindNodeID(store)))
	}
	return r.requireResults(s, mayExpire)
}

func TestOutcomesSurviveChangesOfTheirReplica(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, disturb := range map[string]func(*scenario.Scenario, *testcluster.Node){
		"split": func(s *scenario.Scenario, _ *testcluster.Node) { s.SplitRanges("m") },
		"power loss": func(s *scenario.Scenario, _ *testcluster.Node) {
			for _, n := range s.ListNodes() {
				n.CutPower(0)
			}
			for _, n := range s.ListNodes() {
				s.Require(n.Start())
			}
		},
		"empty disk": func(s *scenario.Scenario, store *testcluster.Node) {
			s.Require(store.Stop())
			store.WipeDisk()
			s.Require(store.Start())
			s.WaitForStatus(func(status *pb.GetStatusResponse) bool {
				return len(status.Stores) == 3 && status.Stores[2].NodeId > 6 && status.UnderReplicatedRangeCount == 0
			})
		},
		"truncated tables": func(s *scenario.Scenario, store *testcluster.Node) {
			s.Require(store.Stop())
			damageFiles(s, store, ".sst", fileDamage{})
			s.Require(store.Start())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario.Run(t, newGCConfig(), func(s *scenario.Scenario) {
				results, store := collectTokens(s), s.ListStores()[0]
				disturb(s, store)
				results.requireResultsFrom(s, store, false)
			})
		})
	}
}

func TestLateResolutionIsFinal(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, newGCConfig(), func(s *scenario.Scenario) {
		group, delayed := s.BeginTransaction("a", "group", longTTL), s.BeginTransaction("a", "delayed", longTTL)
		group.BatchIDs = []kv.Timestamp{s.GetTimestamp(), s.GetTimestamp()}
		delayedBatchID, commitTS := s.GetTimestamp(), group.LockKeys("a").RequireCommit()
		s.SetValues("last", "a")
		waitForGC(s, s.GetTimestamp())
		coordinator := s.Admin.Coordinator
		// This request leaves a rollback record for a transaction that has committed.
		s.RequireCode(coordinator.RollbackKeys(s.Context, group.StartTS, [][]byte{group.PrimaryKey}), pb.Code_CODE_SNAPSHOT_TOO_OLD)
		groupTS, groupError := coordinator.ResolveCommit(s.Context, group.PrimaryKey, group.StartTS)
		batchTS, sequence, batchError := coordinator.ResolveBatch(s.Context, group.PrimaryKey, group.BatchIDs[1])
		delayedTS, delayedError := coordinator.ResolveCommit(s.Context, delayed.PrimaryKey, delayed.StartTS)
		delayedBatchTS, _, delayedBatchError := coordinator.ResolveBatch(s.Context, delayed.PrimaryKey, delayedBatchID)
		s.Require(errors.Join(groupError, batchError, delayedError, delayedBatchError))
		if groupTS != commitTS || batchTS != commitTS || sequence != 1 || delayedTS != 0 || delayedBatchTS != 0 {
			s.T.Fatalf("the commit timestamps are %d, %d (sequence %d), %d and %d: expected %d twice (sequence 1), then 0",
				groupTS, batchTS, sequence, delayedTS, delayedBatchTS, commitTS)
		}
		waitForGC(s, s.GetTimestamp()) // The rollback records are collected.
		s.RestartNodes(s.ListStores()...)
		lateGroup := s.BeginTransaction("a", "late group", longTTL)
		lateGroup.BatchIDs = []kv.Timestamp{delayedBatchID}
		for _, transaction := range []*scenario.Transaction{delayed, lateGroup} {
			_, err := transaction.PrewriteKeys("a")
			s.RequireCode(err, pb.Code_CODE_SNAPSHOT_TOO_OLD, pb.Code_CODE_ROLLED_BACK)
		}
	})
}

func TestExpiredOutcomeStaysAnErrorAfterTheRetentionIsRaised(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, newGCConfig(), func(s *scenario.Scenario) {
		expired := collectTokens(s)
		s.Require(changeSetting(s, &pb.ClusterSettings{OutcomeRetentionMs: 3000}))
		for expired.requireResults(s, true) < len(expired) {
			time.Sleep(time.Second)
		}
		s.Require(changeSetting(s, &pb.ClusterSettings{OutcomeRetentionMs: uint64(time.Hour.Milliseconds())}))
		retained := collectTokens(s)
		s.RestartNodes(s.ListNodes()...)
		if expiredCount := expired.requireResults(s, true); expiredCount == 0 {
			s.T.Errorf("none of %d tokens has expired: expected the outcome safe point to stay", len(expired))
		}
		retained.requireResults(s, false)
	})
}

// One store stops at the finalization, and returns after the GC safe point has passed the later commits.
func TestOutcomesStartAtTheFinalization(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	config := newGCConfig()
	config.IsUnfinalized = true
	scenario.Run(t, config, func(s *scenario.Scenario) {
		earlier, store := collectTokens(s), s.ListStores()[0]
		if expiredCount := earlier.requireResults(s, true); expiredCount == 0 {
			s.T.Fatalf("none of %d tokens has expired before the finalization: expected no outcome column", len(earlier))
		}
		s.Require(s.FinalizeUpgrade(s.Context))
		s.Require(store.Stop())
		later := collectTokens(s)
		s.Require(store.Start())
		for _, leader := range s.ListStores() {
			later.requireResultsFrom(s, leader, false)
			earlier.requireResults(s, true)
		}
	})
}

// Each row is the primary of its transaction and has a long key, so its outcome is nearly as large as the row.
func TestShorterOutcomeRetentionFreesADiskThatOutcomesHaveFilled(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const reserveSize = smallDiskSize / 20
	runOnSmallDisks(t, [3]uint64{smallDiskSize, smallDiskSize, smallDiskSize}, func(s *scenario.Scenario) {
		random := rand.NewChaCha8([32]byte{})
		for range 250 {
			key := make([]byte, kv.MaxKeySize)
			_, _ = random.Read(key)
			_, err := s.Client.RunTransaction(s.Context, func(transaction *client.Transaction) error { return transaction.DeleteKey(key) })
			s.Require(err)
		}
		waitForGC(s, s.GetTimestamp())
		s.RestartNodes(s.ListStores()...) // Each store flushes.
		s.Require(s.WaitUntilHealthy(s.Context))
		for _, store := range s.ListStores() {
			if size := s.SumMetric("perkv_storage_outcome_bytes", store); size < 200*kv.MaxKeySize {
				s.T.Fatalf("%s has outcome_bytes=%.0f: expected the keys of the deleted rows", store.Name, size)
			}
		}
		// Other files take the free space, and then the space that a full store frees by itself.
		foreignSizes := map[*testcluster.Node]float64{}
		for s.SumMetric("perkv_store_is_disk_full", s.ListStores()...) < 3 {
			s.Require(s.Context.Err())
			for _, store := range s.ListStores() {
				foreignSizes[store] += max(s.SumMetric("perkv_store_available_bytes", store)-0.9*reserveSize, 0)
				store.SetForeignSize(uint64(foreignSizes[store]))
			}
			time.Sleep(15 * time.Second)
		}
		s.Require(changeSetting(s, &pb.ClusterSettings{OutcomeRetentionMs: 1000}))
		s.Require(checkStoresRecover(s))
	})
}
