package store_test

import (
	"bytes"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	longTTL = time.Minute
	// shortWait bounds a request that waits for a few round trips and for no TTL.
	shortWait = 50 * time.Millisecond
)

func TestBadRequestsAreRefusedWithoutEffect(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		leader, ts, key := s.FindLeader("a"), s.GetTimestamp(), []byte("a")
		keys, longKey := [][]byte{key}, bytes.Repeat(key, kv.MaxKeySize+1)
		newPrewrite := func(startTS kv.Timestamp, primaryKey []byte, mutations ...*pb.Mutation) transport.Message {
			return &pb.PrewriteRequest{StartTs: startTS, PrimaryKey: primaryKey, Mutations: mutations, LockTtlMs: 60_000}
		}
		const invalid, tooLarge = pb.Code_CODE_INVALID_ARGUMENT, pb.Code_CODE_TOO_LARGE
		for name, test := range map[string]struct {
			method  transport.Method
			request transport.Message
			code    pb.Code
		}{
			"get without keys":       {transport.MethodGet, &pb.GetRequest{ReadTs: ts}, invalid},
			"get of a long key":      {transport.MethodGet, &pb.GetRequest{ReadTs: ts, Keys: [][]byte{longKey}}, tooLarge},
			"empty prewrite":         {transport.MethodPrewrite, newPrewrite(ts, key), invalid},
			"start_ts of 0":          {transport.MethodPrewrite, newPrewrite(0, key, &pb.Mutation{Key: key}), invalid},
			"prewrite of no primary": {transport.MethodPrewrite, newPrewrite(ts, nil, &pb.Mutation{Key: key}), invalid},
			"long primary key":       {transport.MethodPrewrite, newPrewrite(ts, longKey, &pb.Mutation{Key: key}), tooLarge},
			"unknown mutation kind":  {transport.MethodPrewrite, newPrewrite(ts, key, &pb.Mutation{Key: key, Kind: 9}), invalid},
			"long value": {
				transport.MethodPrewrite, newPrewrite(ts, key, &pb.Mutation{Key: key, Value: make([]byte, kv.MaxValueSize+1)}),
				tooLarge,
			},
			"commit without keys": {transport.MethodCommit, &pb.CommitRequest{StartTs: ts}, invalid},
			"commit without a lock": {
				transport.MethodCommit, &pb.CommitRequest{StartTs: ts, Keys: keys}, pb.Code_CODE_ROLLED_BACK,
			},
			"rollback without keys": {transport.MethodRollback, &pb.RollbackRequest{StartTs: ts}, invalid},
			"empty resolution":      {transport.MethodResolveLocks, &pb.ResolveLocksRequest{}, invalid},
			"commit_ts at start_ts": {
				transport.MethodResolveLocks,
				&pb.ResolveLocksRequest{Resolutions: []*pb.LockResolution{{StartTs: ts, CommitTs: ts, Keys: keys}}}, invalid,
			},
			"push past the oracle": {
				transport.MethodCheckStatus, &pb.CheckStatusRequest{PrimaryKey: key, StartTs: ts, ReadTs: 2 * ts},
				pb.Code_CODE_FUTURE_TIMESTAMP,
			},
			"descending split keys": {transport.MethodSplitRange, &pb.SplitRangeRequest{Keys: [][]byte{{'b'}, key}}, invalid},
			"transfer to no voter":  {transport.MethodTransferLeader, &pb.TransferLeaderRequest{NodeId: 99}, invalid},
		} {
			if err := s.CallNode(s.Context, leader, test.method, test.request, nil); !kv.HasCode(err, test.code) {
				s.T.Errorf("%s: error is %v: expected %v", name, err, test.code)
			}
		}
		s.RequireDuration(shortWait, func() { s.SetValues("new", "a") })
	})
}

func TestMisdirectedRequestsAreAnsweredWithRoutes(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		// After the split, balancing could make the follower the leader.
		s.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Method == transport.MethodTransferLeader && !frame.IsReply() && from != testcluster.AdminHost}
		})
		s.Require(s.SplitRange(s.Context, []byte("m")))
		leader, ts := s.FindLeader("a"), s.GetTimestamp()
		follower := scenario.ExcludeNodes(s.ListStores(), leader)[0]
		// The leader must then also name a range that it only follows.
		s.Require(retry.WaitUntil(s.Context, func() error { return s.TransferLeader(s.Context, []byte("z"), s.FindNodeID(follower)) }))
		// A store that does not lead the primary must never answer that the transaction is absent.
		status := &pb.CheckStatusRequest{PrimaryKey: []byte("a"), StartTs: ts, RollbackIfAbsent: true}
		err := s.CallNode(s.Context, follower, transport.MethodCheckStatus, status, nil)
		if s.RequireCode(err, pb.Code_CODE_NOT_LEADER); kv.ConvertError(err).Routes[0].LeaderNodeId != s.FindNodeID(leader) {
			s.T.Errorf("routes=%v: expected the leader %s", kv.ConvertError(err).Routes, leader.Name)
		}
		get := &pb.GetRequest{ReadTs: ts, Keys: [][]byte{{'a'}, {'z'}}}
		err = s.CallNode(s.Context, leader, transport.MethodGet, get, nil)
		if s.RequireCode(err, pb.Code_CODE_RANGE_MISMATCH); len(kv.ConvertError(err).Routes) != 2 {
			s.T.Errorf("routes=%v: expected those of both keys", kv.ConvertError(err).Routes)
		}
	})
}

func TestRF1DeposedLeaderAnswersNoRead(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		s.CheckValues() // Fills the version cache, which has its own read path.
		leader, key, ts := s.FindLeader("a"), []byte("a"), s.GetTimestamp()
		for _, peer := range scenario.ExcludeNodes(s.ListStores(), leader) {
			s.Network.PartitionHosts([]string{leader.Name}, []string{peer.Name})
		}
		// These arrive before the leader can have noticed the partition.
		var requests errgroup.Group
		for method, request := range map[transport.Method]transport.Message{
			transport.MethodGet:         &pb.GetRequest{ReadTs: ts, Keys: [][]byte{key}},
			transport.MethodScan:        &pb.ScanRequest{ReadTs: ts},
			transport.MethodCheckStatus: &pb.CheckStatusRequest{PrimaryKey: key, StartTs: ts},
			transport.MethodCommit:      &pb.CommitRequest{StartTs: ts, CommitTs: ts + 1, Keys: [][]byte{key}},
		} {
			requests.Go(func() error {
				if err := s.CallNode(s.Context, leader, method, request, nil); !kv.HasCode(err, pb.Code_CODE_NOT_LEADER) {
					s.T.Errorf("method %d returned %v: expected CODE_NOT_LEADER", method, err)
				}
				return nil
			})
		}
		s.Require(requests.Wait())
		s.SetValues("new", "a")
	})
}

func TestRF3RequestsWaitForAProposedSplit(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a", "z")
		leader, ts := s.FindLeader("a"), s.GetTimestamp()
		for _, store := range s.ListStores() {
			store.HangSyncs()
		}
		var tasks errgroup.Group
		tasks.Go(func() error { return s.SplitRange(s.Context, []byte("m")) })
		time.Sleep(shortWait)
		time.AfterFunc(shortWait, func() {
			for _, store := range s.ListStores() {
				store.ResumeSyncs()
			}
		})
		get := &pb.GetRequest{ReadTs: ts, Keys: [][]byte{{'a'}, {'z'}}}
		s.RequireCode(s.CallNode(s.Context, leader, transport.MethodGet, get, nil), pb.Code_CODE_RANGE_MISMATCH)
		s.Require(tasks.Wait())
	})
}

func TestRF8WriteEvaluatedBeforeASplitIsAppliedOnceInItsNewRange(t *testing.T) {
	scenario.Run(t, testcluster.Config{SyncDelay: 2 * time.Millisecond}, func(s *scenario.Scenario) {
		var tasks errgroup.Group
		for letter := byte('b'); letter < 'z'; letter++ {
			tasks.Go(func() error { return s.SplitRange(s.Context, []byte{letter}) })
			for index := range byte(8) {
				key := string([]byte{letter, '0' + index})
				tasks.Go(func() error { return s.WriteValues(s.Context, key, key, "z"+key) })
				time.Sleep(500 * time.Microsecond)
			}
		}
		s.Require(tasks.Wait())
		s.WaitForLockCount(0)
	})
}

func TestTX4RetriedStepsReportTheOriginalCommit(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		first := s.BeginTransaction("a", "first", longTTL).LockKeys("a").LockKeys("a")
		commitTS := first.RequireCommit()
		s.SetValues("second", "a")
		third := s.BeginTransaction("a", "third", longTTL).LockKeys("a")
		s.RestartNodes(s.FindLeader("a"))
		prewriteTS, err := first.PrewriteKeys("a")
		if s.Require(err); prewriteTS != commitTS || first.RequireCommit() != commitTS {
			s.T.Errorf("a retry reported commit_ts=%d: expected %d", prewriteTS, commitTS)
		}
		err = s.Admin.Coordinator.RollbackKeys(s.Context, first.StartTS, [][]byte{first.PrimaryKey})
		s.RequireCode(err, pb.Code_CODE_ALREADY_COMMITTED)
		third.RequireCommit("a")
	})
}

func TestReaderPushesALiveLockInsteadOfWaiting(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SplitRanges("m")
		s.SetValues("old", "a", "z")
		writer := s.BeginTransaction("a", "new", longTTL).LockKeys("a", "z")
		staleCommitTS, readTS := s.GetTimestamp(), s.GetTimestamp()
		s.RequireDuration(shortWait, func() { s.RequireValueAt("z", readTS, "old") })
		s.RestartNodes(s.FindLeader("a")) // The push is replicated.
		commitTS, err := writer.CommitPrimary(staleCommitTS)
		if s.Require(err); commitTS <= readTS {
			s.T.Fatalf("commit_ts=%d: expected it to exceed read_ts=%d", commitTS, readTS)
		}
		s.ExpectValues("new", "a", "z")
		s.RequireValueAt("z", readTS, "old")
		s.RequireValueAt("z", commitTS, "new")
	})
}

func TestReaderLeavesATransactionWithoutAPrimaryFreeToCommit(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SplitRanges("m")
		writer := s.BeginTransaction("a", "new", longTTL).LockKeys("z")
		readTS := s.GetTimestamp()
		s.RequireDuration(shortWait, func() { s.RequireValueAt("z", readTS, scenario.Absent) })
		writer.LockKeys("a").RequireCommit("a", "z")
		s.RequireValueAt("z", readTS, scenario.Absent)
	})
}

func TestWriterWaitsOnlyForAnOlderTransaction(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		older, younger := s.BeginTransaction("a", "older", longTTL), s.BeginTransaction("b", "younger", longTTL)
		older.LockKeys("a")
		younger.LockKeys("b")
		s.RequireDuration(shortWait, func() {
			_, err := older.PrewriteKeys("b")
			s.RequireCode(err, pb.Code_CODE_KEY_LOCKED)
		})
		time.AfterFunc(2*shortWait, func() {
			s.Admin.Coordinator.ResolveLocksInBackground(older.StartTS, 0, [][]byte{{'a'}})
		})
		s.RequireDuration(3*shortWait, func() { younger.LockKeys("a").RequireCommit("a", "b") })
	})
}

func TestSweepSparesALockThatIsKeptAlive(t *testing.T) {
	const lockTTL = 200 * time.Millisecond
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		live, orphan := s.BeginTransaction("a", "live", lockTTL), s.BeginTransaction("b", "orphan", lockTTL)
		live.LockKeys("a", "c")
		orphan.LockKeys("b")
		request := &pb.KeepAliveRequest{PrimaryKey: live.PrimaryKey, StartTs: live.StartTS}
		for range 20 {
			time.Sleep(lockTTL / 2)
			s.Require(s.Admin.Router.CallKey(s.Context, live.PrimaryKey, transport.MethodKeepAlive, request, &pb.Empty{}))
		}
		live.RequireCommit("a", "c")
		_, err := orphan.CommitPrimary(0)
		s.RequireCode(err, pb.Code_CODE_ROLLED_BACK)
	})
}

func TestOP1LargeRangeSplitsOnlyBetweenKeys(t *testing.T) {
	const rangeSize = 64 << 10
	config := testcluster.Config{Settings: &pb.ClusterSettings{RangeSizeBytes: rangeSize}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		value := string(make([]byte, rangeSize/8))
		for range 32 {
			s.SetValues(value, "hot")
		}
		time.Sleep(5 * time.Second)
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return status.RangeCount == 1 })
		for _, letter := range "abcdefgijklmnopqrstuvwxyz" {
			s.SetValues(value, string(letter))
		}
		s.WaitForStatus(func(status *pb.GetStatusResponse) bool { return status.RangeCount >= 4 })
	})
}

func TestReservationReleasedDuringALockWaitStaysReleased(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a", "b")
		writer := s.BeginTransaction("a", "locked", longTTL).LockKeys("a")
		leader, owner, keys := s.FindLeader("a"), s.GetTimestamp(), [][]byte{[]byte("a"), []byte("b")}
		var waiter errgroup.Group
		waiter.Go(func() error {
			request := &pb.ReserveKeysRequest{Keys: keys, Owner: owner, Priority: owner, TtlMs: 5000}
			return s.CallNode(s.Context, leader, transport.MethodReserveKeys, request, new(pb.ReserveKeysResponse))
		})
		time.Sleep(shortWait)
		s.Require(s.CallNode(s.Context, leader, transport.MethodReleaseKeys, &pb.ReleaseKeysRequest{Keys: keys, Owner: owner}, nil))
		_, err := writer.CommitPrimary(s.GetTimestamp())
		s.Require(err)
		s.Require(waiter.Wait())
		s.RequireDuration(shortWait, func() { s.SetValues("new", "a", "b") })
	})
}

// A success would tell the caller's router that its route to the range works.
func TestOnlyTheLeaderConfirmsALeaseRenewal(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		leader := s.FindLeader("a")
		follower := scenario.ExcludeNodes(s.ListReplicaStores("a"), leader)[0]
		request := &pb.ReserveKeysRequest{Keys: [][]byte{[]byte("a")}, Owner: s.GetTimestamp(), IsRenewal: true}
		s.Require(s.CallNode(s.Context, leader, transport.MethodReserveKeys, request, nil))
		s.RequireCode(s.CallNode(s.Context, follower, transport.MethodReserveKeys, request, nil), pb.Code_CODE_NOT_LEADER)
	})
}
