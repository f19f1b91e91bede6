package store_test

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/scenario"
	"github.com/perkv/perkv/internal/testcluster"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func beginLeaderTimed(s *scenario.Scenario) *scenario.Transaction {
	s.SplitRanges("m")
	s.SetValues("old", "a", "b", "z")
	writer := s.BeginTransaction("a", "new", longTTL)
	writer.IsLeaderTimed = true
	return writer.LockKeys("a", "b", "z")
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
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		beginLeaderTimed(s)
		time.Sleep(longTTL)
		s.RequireValueAt("z", s.GetTimestamp(), "old")
		s.WaitForLockCount(0)
	})
}
