package scenarios

import (
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

func hasDiscardedReplica(s *scenario.Scenario) bool {
	return strings.Contains(s.GetLogs(1<<20), "discarding a lagging replica")
}

// After the discard, only one store with the data runs, and the range needs the discarded replica's vote.
func TestFullStoreDiscardsAReplicaOnlyAfterAProofAndKeepsItsVote(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runWithCriticalFollower(t, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		writePages(s)
	}, func(s *scenario.Scenario) {
		s.SetValues("new", "a")
		s.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			return simnet.Action{Drop: frame.Method == transport.MethodGetChecksum && frame.IsReply()}
		})
		deletePages(s, writtenPageCount*3/4)
		if time.Sleep(45 * time.Second); hasDiscardedReplica(s) {
			s.T.Fatal("the store discarded its replica: expected it to wait for the checksums of both other voters")
		}
		s.Network.SetFilter(nil)
		leader := s.FindLeader("a")
		for ctx := s.WithTimeout(3 * time.Minute); !hasDiscardedReplica(s); time.Sleep(100 * time.Millisecond) {
			s.Require(ctx.Err())
		}
		leader.Kill()
		s.Require(checkKeyIsReadable(s, "a", "new"))
		s.Require(leader.Start())
		s.Require(checkStoresRecover(s))
	})
}
