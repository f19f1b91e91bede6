package store_test

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// transferToFollower moves the leadership of key's range to another of its replicas.
func transferToFollower(s *scenario.Scenario, key string) {
	successor := scenario.ExcludeNodes(s.ListReplicaStores(key), s.FindLeader(key))[0]
	s.Require(s.TransferLeader(s.Context, []byte(key), s.FindNodeID(successor)))
}

func TestNewLeaderExpiresNoTransactionForAReaderOrTheSweep(t *testing.T) {
	for name, lockedKeys := range map[string][]string{"locked primary": {"a", "z"}, "absent primary": {"z"}} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				writer := newLeaderTimedWriter(s)
				writer.LockTTL = 40 * time.Millisecond
				writer.LockKeys(lockedKeys...)
				transferToFollower(s, "a")
				for range 6 { // The coordinator has not found the new leader.
					time.Sleep(100 * time.Millisecond)
					s.RequireValueAt("z", s.GetTimestamp(), "old")
				}
				writer.LockKeys("a").RequireCommit("a", "z")
			})
		})
	}
}

func TestNewLeaderExpiresALockForAWriter(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.BeginTransaction("a", "orphan", 40*time.Millisecond).LockKeys("a")
		transferToFollower(s, "a")
		s.RequireDuration(200*time.Millisecond, func() { s.SetValues("new", "a") })
	})
}

func TestWriterDoesNotWaitForALockOnAFormerLeader(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		holder := s.BeginTransaction("a", "first", longTTL).LockKeys("a")
		waiter, leader := s.BeginTransaction("a", "second", longTTL), s.FindLeader("a")
		request := &pb.PrewriteRequest{
			StartTs: waiter.StartTS, PrimaryKey: waiter.PrimaryKey, MaxWaitMs: 5000, Mutations: []*pb.Mutation{{Key: waiter.PrimaryKey}},
		}
		result := make(chan error, 1)
		go func() {
			result <- s.CallNode(s.Context, leader, transport.MethodPrewrite, request, new(pb.PrewriteResponse))
		}()
		time.Sleep(500 * time.Millisecond)
		transferToFollower(s, "a")
		s.RequireDuration(50*time.Millisecond, func() { s.RequireCode(<-result, pb.Code_CODE_NOT_LEADER) })
		holder.RequireCommit("a")
	})
}

func TestWriterStopsWaitingForAStatusOnceTheLockIsGone(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		holder := newLeaderTimedWriter(s)
		separateLeaders(s)
		holder.LockKeys("a", "z")
		s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Method == transport.MethodCheckStatus}
		})
		waiter, result := s.BeginTransaction("z", "second", longTTL), make(chan error, 1)
		go func() {
			_, err := waiter.PrewriteKeys("z")
			result <- err
		}()
		time.Sleep(300 * time.Millisecond)
		s.Require(s.Admin.Coordinator.RollbackKeys(s.Context, holder.StartTS, scenario.ConvertKeys([]string{"a", "z"})))
		s.RequireDuration(50*time.Millisecond, func() { s.Require(<-result) })
		waiter.RequireCommit("z")
	})
}

func TestReadAheadOfTheOracleHidesNoCommitFromOtherReads(t *testing.T) {
	for name, isPrimaryLocked := range map[string]bool{"locked primary": true, "absent primary": false} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				writer := newLeaderTimedWriter(s)
				primaryLeader, _ := separateLeaders(s)
				futureTS := uint64(math.MaxUint64 - 1)
				if writer.LockKeys("z"); isPrimaryLocked {
					writer.LockKeys("a")
				} else { // The primary accepts the timestamp only while it cannot reach the oracle.
					s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
						return simnet.Action{Drop: frame.Method == transport.MethodGetTimestamps}
					})
					request := &pb.CheckStatusRequest{PrimaryKey: writer.PrimaryKey, StartTs: writer.StartTS, ReadTs: futureTS}
					s.Require(s.CallNode(s.Context, s.FindLeader("a"), transport.MethodCheckStatus, request, new(pb.CheckStatusResponse)))
				}
				var isHeld atomic.Bool
				s.Network.SetFilter(func(from, _ string, frame simnet.FrameInfo) simnet.Action {
					if !isPrimaryLocked && !isHeld.Load() && from == primaryLeader.Name && frame.Method == transport.MethodGetTimestamps {
						return simnet.Action{Drop: true} // A successful probe of the oracle would make it reject futureTS.
					}
					isStatus := frame.Kind == transport.FrameReply && frame.Method == transport.MethodCheckStatus
					return simnet.Action{Hold: isStatus && !isHeld.Swap(true)}
				})
				var tasks sync.WaitGroup
				defer tasks.Wait()
				tasks.Go(func() { _, _, _ = s.Admin.Coordinator.GetValue(s.Context, futureTS, []byte("z")) })
				s.Require(retry.WaitUntil(s.Context, func() error {
					if !isHeld.Load() {
						return errors.New("the primary has sent no status")
					}
					return nil
				}))
				writer.LockKeys("a").RequireCommit("a", "z")
				tasks.Go(func() {
					time.Sleep(400 * time.Millisecond)
					s.Network.ReleaseHeldFrames()
				})
				s.RequireValueAt("z", s.GetTimestamp(), "new")
			})
		})
	}
}
