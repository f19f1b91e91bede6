package store_test

import (
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/syncutil"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func newLeaderTimedWriter(s *scenario.Scenario) *scenario.Transaction {
	s.SplitRanges("m")
	s.SetValues("old", "a", "b", "z")
	writer := s.BeginTransaction("a", "new", longTTL)
	writer.IsLeaderTimed = true
	return writer
}

func beginLeaderTimed(s *scenario.Scenario) *scenario.Transaction {
	return newLeaderTimedWriter(s).LockKeys("a", "b", "z")
}

func TestLeaderTimedCommitFollowsTheReadsThatIgnoredItsLocks(t *testing.T) {
	for name, restartsLeader := range map[string]bool{"same leader": false, "new leader": true} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				writer := beginLeaderTimed(s)
				staleCommitTS, readTS := s.GetTimestamp(), s.GetTimestamp()
				for _, key := range []string{"z", "a", "b"} {
					s.RequireDuration(shortWait, func() { s.RequireValueAt(key, readTS, "old") })
				}
				if restartsLeader {
					s.RestartNodes(s.FindLeader("a"))
				}
				commitTS, err := writer.CommitPrimary(staleCommitTS)
				if s.Require(err); commitTS <= readTS {
					s.T.Fatalf("commit_ts=%d: expected it to exceed read_ts=%d", commitTS, readTS)
				}
				for _, key := range []string{"z", "a", "b"} {
					s.RequireValueAt(key, commitTS-1, "old")
					s.RequireValueAt(key, commitTS, "new")
					s.ExpectValues("new", key)
				}
			})
		})
	}
}

func TestLeaderTimedTransactionRefusesAForeignCommitTimestamp(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		writer := beginLeaderTimed(s)
		commitTS, keys := s.GetTimestamp(), [][]byte{writer.PrimaryKey}
		_, err := s.Admin.Coordinator.CommitExternalKeys(s.Context, writer.StartTS, commitTS, keys)
		s.RequireCode(err, pb.Code_CODE_INVALID_ARGUMENT)
		err = s.Admin.Coordinator.ResolveLocks(s.Context, writer.StartTS, commitTS, keys)
		s.RequireCode(err, pb.Code_CODE_INVALID_ARGUMENT)
		s.ExpectValues("old", "a", "b", "z")
	})
}

func TestExpiredLeaderTimedLocksAreRolledBack(t *testing.T) {
	testtier.RequireIntegration(t)
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		beginLeaderTimed(s)
		time.Sleep(longTTL)
		s.RequireValueAt("z", s.GetTimestamp(), "old")
		s.WaitForLockCount(0)
	})
}

// separateLeaders gives the ranges of "a" and "z" different leaders, and returns them.
func separateLeaders(s *scenario.Scenario) (primaryLeader, secondaryLeader *testcluster.Node) {
	primaryLeader = s.FindLeader("a")
	secondaryLeader = scenario.ExcludeNodes(s.ListStores(), primaryLeader)[0]
	s.Require(s.TransferLeader(s.Context, []byte("z"), s.FindNodeID(secondaryLeader)))
	s.RequireValueAt("z", s.GetTimestamp(), "old")
	return primaryLeader, secondaryLeader
}

func TestAnswerOfThePrimaryDoesNotReplaceTheReadsConfirmation(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		writer := newLeaderTimedWriter(s)
		_, leader := separateLeaders(s)
		s.Network.SetDefaultLink(simnet.Link{Latency: 50 * time.Microsecond}) // The read meets a young lock.
		writer.LockKeys("a", "z")
		request := &pb.GetRequest{Keys: [][]byte{[]byte("z")}, ReadTs: s.GetTimestamp()}
		s.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: from == leader.Name && frame.Method >= transport.FirstRaftMethod}
		})
		err := s.CallNode(s.Context, leader, transport.MethodGet, request, new(pb.GetResponse))
		s.RequireCode(err, pb.Code_CODE_NOT_LEADER)
		if count := s.SumMetric("perkv_store_status_lookups_total", leader); count == 0 {
			s.T.Fatal("the leader sent no look-up: expected one that overlaps the confirmation")
		}
		s.Network.SetFilter(nil)
		s.ExpectValues("old", "a", "z")
	})
}

func TestReadWaitsForACommitTimestampThatIsBeingFetched(t *testing.T) {
	for name, delay := range map[string]time.Duration{"on time": 2 * time.Millisecond, "overdue": 100 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				writer := newLeaderTimedWriter(s)
				leader, _ := separateLeaders(s)
				writer.LockKeys("a", "b", "z")
				isAllocated := make(chan struct{}, 1)
				s.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
					if to != leader.Name || frame.Method != transport.MethodGetTimestamps {
						return simnet.Action{}
					}
					syncutil.SendSignal(isAllocated)
					return simnet.Action{Delay: delay}
				})
				var tasks sync.WaitGroup
				var commitTS kv.Timestamp
				var err error
				tasks.Go(func() { commitTS, err = writer.CommitPrimary(0) })
				<-isAllocated
				readTS := s.GetTimestamp()
				for _, key := range []string{"a", "b", "z"} {
					tasks.Go(func() { s.RequireValueAt(key, readTS, "new") })
				}
				tasks.Wait()
				if s.Require(err); commitTS > readTS {
					s.T.Fatalf("commit_ts=%d: expected it to precede read_ts=%d", commitTS, readTS)
				}
				s.ExpectValues("new", "a", "b", "z")
			})
		})
	}
}
