package recovery

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The leader of "a" receives the timestamp of a one-phase commit only after the range has applied a commit that is over 1 s later. The
// survivor has only that later commit.
func TestCompleteTSCoversADelayedOnePhaseCommit(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		survivor, lost := writeTwoRanges(s)
		moveLeaders(s, lost[0], "a")
		moveLeaders(s, lost[1], "z")
		later := s.BeginTransaction("z", "later", time.Minute)
		later.IsLeaderTimed = true
		later.LockKeys("b", "z")
		var isTimestampHeld, isSurvivorCutOff atomic.Bool
		s.Network.SetFilter(func(_, to string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{
				Hold: frame.Method == transport.MethodGetTimestamps && to == lost[0].Name && isTimestampHeld.CompareAndSwap(true, false),
				Drop: frame.Method == transport.MethodTransferLeader ||
					isSurvivorCutOff.Load() && frame.Method == transport.FirstRaftMethod && to == survivor.Name,
			}
		})
		request, response := &pb.PrewriteRequest{
			StartTs: s.GetTimestamp(), PrimaryKey: []byte("a"), LockTtlMs: 60_000, IsLeaderTimed: true,
			Mutations: []*pb.Mutation{{Key: []byte("a"), Value: []byte("delayed")}},
		}, &pb.PrewriteResponse{}
		isTimestampHeld.Store(true)
		result := make(chan error, 1)
		go func() { result <- s.CallNode(s.Context, lost[0], transport.MethodCommitOnePhase, request, response) }()
		time.Sleep(50 * time.Millisecond)
		for _, member := range s.ListMetaMembers() { // The store would repeat a request that is held for that long.
			member.SetClockOffset(2 * time.Second)
		}
		time.Sleep(100 * time.Millisecond)
		laterTS := later.RequireCommit("z")
		resolution := &pb.LockResolution{StartTs: later.StartTS, CommitTs: laterTS, Keys: [][]byte{[]byte("b")}}
		s.Require(s.CallNode(s.Context, lost[0], transport.MethodResolveLocks,
			&pb.ResolveLocksRequest{Resolutions: []*pb.LockResolution{resolution}}, &pb.Empty{}))
		time.Sleep(300 * time.Millisecond) // The survivor gets the entry, and then the notice of its commit.
		isSurvivorCutOff.Store(true)
		s.Network.ReleaseHeldFrames()
		err := <-result
		lostIDs := destroyDisks(s, lost...)
		s.Network.SetFilter(nil)
		recovered := s.RecoverRanges(lostIDs...).Ranges[0]
		if recovered.LastCommitTS != laterTS || recovered.CompleteTS < request.StartTs+kv.MaxUnvalidatedCommitLead/2 {
			s.T.Fatalf("the range is %+v: expected last_commit_ts=%d, and a complete_ts well above start_ts=%d", recovered, laterTS, request.StartTs)
		}
		if err == nil && response.CommitTs <= recovered.CompleteTS {
			s.RequireValueAt("a", recovered.CompleteTS, "delayed")
		} else if err != nil {
			s.RequireCode(err, pb.Code_CODE_UNAVAILABLE)
		}
		startNodes(s, lost...)
	})
}

// The survivor leads no range. It has restarted since the mark, and the range of "x" is younger than the mark.
func TestCompleteTSFollowsRangesWithoutWrites(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SplitRanges("m")
		s.SetValues("before", "a")
		time.Sleep(time.Minute)
		survivor, lost := s.ListStores()[0], s.ListStores()[1:]
		moveLeaders(s, lost[0], "a", "z")
		idleTS := s.GetTimestamp()
		time.Sleep(time.Minute + replicationDelay)
		s.Require(s.SplitRange(s.Context, []byte("x")))
		time.Sleep(replicationDelay)
		s.RestartNodes(survivor)
		time.Sleep(replicationDelay)
		dropRaftMessages(s, func(_, to string) bool { return to == survivor.Name })
		lostTS := s.GetTimestamp()
		s.SetValues("lost", "z")
		lostIDs := destroyDisks(s, lost...)
		s.Network.SetFilter(nil)
		report := s.RecoverRanges(lostIDs...)
		if requireSpans(s, report, "-m m-x x-"); report.CompleteTS < idleTS || report.CompleteTS > lostTS {
			s.T.Fatalf("complete_ts=%d: expected %d to %d", report.CompleteTS, idleTS, lostTS)
		}
		s.RequireValueAt("a", report.CompleteTS, "before")
		s.ExpectValues(scenario.Absent, "z")
		startNodes(s, lost...)
	})
}

// Three of the five stores survive, so meta and its safe points keep running during the outage.
func TestWindowInDoubtOutlastsAnOutageBeyondTheRetention(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const retention = 6 * time.Second
	config := testcluster.Config{StoreCount: 5, Settings: &pb.ClusterSettings{GcRetentionMs: uint64(retention.Milliseconds())}}
	scenario.Run(t, config, func(s *scenario.Scenario) {
		s.SetValues("complete", "a")
		time.Sleep(1500 * time.Millisecond)
		s.SetValues("in doubt", "a")
		time.Sleep(replicationDelay)
		lost := s.ListReplicaStores("a")[:2]
		lostIDs := destroyDisks(s, lost...)
		time.Sleep(2 * retention)
		report := s.RecoverRanges(lostIDs...)
		time.Sleep(retention)
		s.RequireValueAt("a", report.CompleteTS, "complete")
		startNodes(s, lost...)
	})
}
