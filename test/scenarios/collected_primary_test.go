package scenarios

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A leader that is suspended during a read, for a whole round of garbage collection, resumes with a lock whose primary has
// no record and is below the safe point. The transaction may have committed. Only the removal of the lock, which a deposed
// leader cannot replicate, proves the old value. Virtual time cannot suspend timers, so the test builds that state directly.
func TestReadPassesNoLockWhosePrimaryIsBelowTheSafePoint(t *testing.T) {
	t.Parallel()
	for name, isLeaderTimed := range map[string]bool{"look-up of a new lock": true, "settlement of an overdue lock": false} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{StoreCount: 6}, func(s *scenario.Scenario) {
				s.SplitRanges("m")
				waitForDisjointReplicas(s, "a", "z")
				s.BeginTransaction("a", "old", longTTL).LockKeys("a", "z").RequireCommit("a", "z")
				s.CheckValues() // The leader of "z" caches the route to the primary.
				leader, transaction := s.FindLeader("z"), s.BeginTransaction("a", "new", 300*time.Millisecond)
				transaction.IsLeaderTimed = isLeaderTimed
				raise := &pb.RaiseSafePointRequest{Key: transaction.PrimaryKey, SafePoint: s.GetTimestamp()}
				s.Require(s.CallNode(s.Context, s.FindLeader("a"), transport.MethodRaiseSafePoint, raise, nil))
				s.Network.SetDefaultLink(simnet.Link{Latency: 50 * time.Microsecond}) // The look-up ends before the lock is overdue.
				transaction.LockKeys("z")

				s.RequireValueAt("z", s.GetTimestamp(), "old")
				keepAlive := &pb.KeepAliveRequest{PrimaryKey: []byte("z"), StartTs: transaction.StartTS}
				err := s.CallNode(s.Context, leader, transport.MethodKeepAlive, keepAlive, nil)
				if err == nil {
					s.T.Fatal("the lock exists after the read: expected the read to wait for its removal")
				}
				s.RequireCode(err, pb.Code_CODE_NOT_FOUND)
			})
		})
	}
}
