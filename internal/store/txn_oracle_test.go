package store_test

import (
	"math"
	"sync"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func isolateMetaMembers(s *scenario.Scenario) {
	for _, member := range s.ListMetaMembers() {
		s.Network.IsolateHost(member.Name)
	}
}

// requireTimelyReads checks for 3 s that "a" and "z" have the value "old" at readTS.
func requireTimelyReads(s *scenario.Scenario, readTS kv.Timestamp) {
	for range 10 {
		time.Sleep(300 * time.Millisecond)
		for _, key := range []string{"a", "z"} {
			value, _, err := s.Admin.Coordinator.GetValue(s.WithTimeout(500*time.Millisecond), readTS, []byte(key))
			if err != nil || string(value) != "old" {
				s.T.Fatalf("key=%q value=%q err=%v: expected \"old\"", key, value, err)
			}
		}
	}
}

func TestLockedKeyIsReadableWithoutMeta(t *testing.T) {
	for name, test := range map[string]struct{ isLeaderTimed, isCommitting bool }{
		"orphaned lock":          {isLeaderTimed: true},
		"pending commit":         {isLeaderTimed: true, isCommitting: true},
		"lock that needs a push": {},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				writer := newLeaderTimedWriter(s)
				writer.LockTTL, writer.IsLeaderTimed = time.Minute, test.isLeaderTimed
				time.Sleep(2 * time.Second)
				readTS := s.GetTimestamp()
				requireTimelyReads(s, readTS)
				isolateMetaMembers(s)
				defer s.Network.HealPartitions()
				writer.LockKeys("a", "z")
				var tasks sync.WaitGroup
				defer tasks.Wait()
				if ctx := s.WithTimeout(8 * time.Second); test.isCommitting {
					request := &pb.CommitRequest{StartTs: writer.StartTS, Keys: [][]byte{writer.PrimaryKey}}
					tasks.Go(func() {
						_ = s.Admin.Router.CallKey(ctx, writer.PrimaryKey, transport.MethodCommit, request, new(pb.CommitResponse))
						_, _ = s.Admin.Coordinator.ResolveCommit(s.Context, writer.PrimaryKey, writer.StartTS)
					})
					time.Sleep(3 * time.Second)
				} else if !test.isLeaderTimed { // The first read waits until the store has detected the outage.
					s.RequireDuration(3*time.Second, func() { s.RequireValueAt("z", readTS, "old") })
				}
				requireTimelyReads(s, readTS)
			})
		})
	}
}

func TestLockedKeyIsReadableWithoutMetaAfterItsPrimaryHasMoved(t *testing.T) {
	scenario.Run(t, testcluster.Config{StoreCount: 9}, func(s *scenario.Scenario) {
		writer := newLeaderTimedWriter(s)
		writer.LockTTL = time.Minute
		time.Sleep(10 * time.Second) // Balancing separates the two ranges, and every store caches their routes.
		sources := s.ListReplicaStores("a")
		targets := scenario.ExcludeNodes(s.ListStores(), append(s.ListReplicaStores("z"), sources...)...)
		for index, source := range sources {
			s.Require(s.MoveReplica(s.Context, writer.PrimaryKey, s.FindNodeID(source), s.FindNodeID(targets[index])))
		}
		readTS := s.GetTimestamp()
		requireTimelyReads(s, readTS)
		isolateMetaMembers(s)
		defer s.Network.HealPartitions()
		writer.LockKeys("a", "z")
		requireTimelyReads(s, readTS)
	})
}

func TestLoadDoesNotSuspendReadsWithoutMeta(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a", "z")
		readTS := s.GetTimestamp()
		requireTimelyReads(s, readTS)
		isolateMetaMembers(s)
		defer s.Network.HealPartitions()
		var tasks sync.WaitGroup
		defer tasks.Wait()
		ctx, key := s.WithTimeout(5*time.Second), []byte("a")
		request := &pb.LoadRowsRequest{Rows: kv.AppendRow(nil, key, []byte("old")), ReadTs: readTS}
		tasks.Go(func() { _ = s.Admin.Router.CallKey(ctx, key, transport.MethodLoadRows, request, new(pb.Empty)) })
		requireTimelyReads(s, readTS)
	})
}

func TestCommitTimestampAheadOfTheOracleIsRefused(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		writer := s.BeginTransaction("a", "new", longTTL).LockKeys("a", "z")
		_, err := writer.CommitPrimary(math.MaxUint64)
		s.RequireCode(err, pb.Code_CODE_FUTURE_TIMESTAMP)
		err = s.Admin.Coordinator.ResolveLocks(s.Context, writer.StartTS, math.MaxUint64, [][]byte{[]byte("z")})
		s.RequireCode(err, pb.Code_CODE_FUTURE_TIMESTAMP)
		writer.RequireCommit()
		s.SetValues("later", "a", "z")
	})
}

func TestLocksWithCyclicPrimariesExpire(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SplitRanges("m")
		s.SetValues("old", "a", "z")
		writer := s.BeginTransaction("a", "new", time.Second).LockKeys("z")
		writer.PrimaryKey = []byte("z")
		writer.LockKeys("a")
		time.Sleep(2 * time.Second)
		requireTimelyReads(s, s.GetTimestamp())
		s.WaitForLockCount(0)
	})
}
