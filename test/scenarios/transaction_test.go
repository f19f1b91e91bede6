package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	shortTTL = 100 * time.Millisecond
	longTTL  = time.Minute
)

func makeKeys(prefix string, keyCount int) (keys []string) {
	for index := range keyCount {
		keys = append(keys, fmt.Sprintf("%s%04d", prefix, index))
	}
	return keys
}

func TestTX1DelayedPrimaryPrewriteIsRefusedAfterARestart(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SplitRanges("m")
		transaction := s.BeginTransaction("a", "late", shortTTL).LockKeys("z")
		s.WaitForLockCount(1)
		s.ExpectValues(scenario.Absent, "a", "z")
		s.CheckValues()
		s.WaitForLockCount(0)
		s.RestartNodes(s.ListStores()...)
		_, err := transaction.PrewriteKeys("a")
		s.RequireCode(err, pb.Code_CODE_ROLLED_BACK)
		_, err = transaction.CommitPrimary(0)
		s.RequireCode(err, pb.Code_CODE_ROLLED_BACK)
	})
}

func TestTX3LeaderThatDiesBeforeItsCommitReplyLosesNothing(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SplitRanges("m")
		leader := s.FindLeader("a")
		s.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
			isLost := from == leader.Name && frame.IsStep(transport.MethodCommit) && frame.Kind == transport.FrameReply
			if isLost {
				go leader.CutPower(0)
			}
			return simnet.Action{Drop: isLost}
		})
		s.SetValues("committed", "a", "z")
		if leader.IsRunning() {
			s.T.Fatal("the commit reply was not lost")
		}
		s.CheckValues()
		s.Network.SetFilter(nil)
		s.Require(leader.Start())
	})
}

// moveRange replaces every replica of the range that holds key.
func moveRange(s *scenario.Scenario, key string) {
	sources := s.ListReplicaStores(key)
	for index, target := range scenario.ExcludeNodes(s.ListStores(), sources...)[:len(sources)] {
		// Placement may make the same move first, which is no failure of the scenario.
		_ = s.MoveReplica(s.Context, []byte(key), s.FindNodeID(sources[index]), s.FindNodeID(target))
	}
	if slices.Equal(s.ListReplicaStores(key), sources) {
		s.T.Fatalf("the range of key=%q did not move", key)
	}
}

func TestTX7LocksFollowTheirKeysThroughSplitMoveAndRestart(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, movedKey := range []string{"a", "z"} {
		for _, commitStep := range []string{"before the split", "after the move", "never"} {
			t.Run(fmt.Sprintf("move %s, commit %s", movedKey, commitStep), func(t *testing.T) {
				scenario.Run(t, testcluster.Config{StoreCount: 6}, func(s *scenario.Scenario) {
					keys := []string{"a", "b", "y", "z"}
					s.SetValues("old", keys...) // The client caches the route of the whole key space.
					transaction := s.BeginTransaction("z", "new", 5*time.Second).LockKeys(keys...)
					if commitStep == "before the split" {
						transaction.RequireCommit(keys...)
					}
					s.Require(s.SplitRange(s.Context, []byte("m")))
					s.Require(s.WaitUntilHealthy(s.Context))
					moveRange(s, movedKey)
					if commitStep == "after the move" {
						transaction.RequireCommit(keys...)
					}
					s.RestartNodes(s.ListStores()...)
					s.CheckValues()
					s.WaitForLockCount(0)
				})
			})
		}
	}
}

func TestTX8OrphansCostOneTTLAndFewLookups(t *testing.T) {
	t.Parallel()
	const transactionCount, keysPerRange, lockTTL, readerCount = 40, 25, 2 * time.Second, 20
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SplitRanges("b", "c")
		var readKeys, decidedKeys []string
		for index := range transactionCount {
			primaryKey := fmt.Sprintf("a%02d", index)
			keys, unreadKeys := makeKeys("b"+primaryKey, keysPerRange), makeKeys("c"+primaryKey, keysPerRange)
			transaction := s.BeginTransaction(primaryKey, "orphan", lockTTL).LockKeys(slices.Concat(keys, unreadKeys)...)
			s.ExpectValues(scenario.Absent, keys...)
			readKeys = append(readKeys, keys...)
			switch index % 3 {
			case 0:
				transaction.LockKeys(primaryKey).RequireCommit(keys...)
				decidedKeys = append(decidedKeys, keys...)
			case 1:
				transaction.LockKeys(primaryKey)
			}
		}
		s.RequireDuration(lockTTL/4, func() {
			var readers errgroup.Group
			readTS := s.GetTimestamp()
			for range readerCount {
				readers.Go(func() error {
					return s.Admin.Coordinator.GetValues(s.Context, readTS, scenario.ConvertKeys(readKeys), func(_, _ []byte) {})
				})
			}
			s.Require(readers.Wait())
		})
		// A reader that arrives just after a look-up has ended repeats it, so the bound allows a few for each transaction.
		lookupCount := s.SumMetric("perkv_store_status_lookups_total", s.ListStores()...)
		if lookupCount > 4*transactionCount {
			s.T.Errorf("lookup_count=%g: expected at most %d", lookupCount, 4*transactionCount)
		}
		s.CheckValues()
		s.RequireDuration(lockTTL/20, func() { s.SetValues("rewritten", decidedKeys...) })
		s.RequireDuration(lockTTL+time.Second, func() { s.SetValues("rewritten", readKeys...) })
		s.RequireDuration(2*time.Second, func() { s.WaitForLockCount(0) })
	})
}

func TestTS2OrphansExpireWhileTheOracleClockStepsBack(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.BeginTransaction("a", "orphan", shortTTL).LockKeys("a")
		for _, member := range s.ListMetaMembers() {
			member.SetClockOffset(-time.Hour)
		}
		s.RequireDuration(2*shortTTL, func() { s.SetValues("new", "a") })
	})
}
