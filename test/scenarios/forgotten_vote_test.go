package scenarios

import (
	"fmt"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

var metaLeaderTerm = regexp.MustCompile(`leading the meta group.* term=(\d+)`)

func listMetaLeaderTerms(s *scenario.Scenario) (terms []string) {
	for _, match := range metaLeaderTerm.FindAllStringSubmatch(s.GetLogs(1<<20), -1) {
		terms = append(terms, match[1])
	}
	return terms
}

// The member helps to elect a leader beside one absent member, and returns on an image from before that beside the other.
func TestSecondRollbackOfAMetaMemberElectsNoSecondLeaderInATerm(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, hasWitnessedPosition := range []bool{false, true} {
		t.Run(fmt.Sprint("has_witnessed_position=", hasWitnessedPosition), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) { rollBackMemberTwice(s, hasWitnessedPosition) })
		})
	}
}

// rollBackMemberTwice copies the disk before the member's start, or else when the member first has its position saved.
func rollBackMemberTwice(s *scenario.Scenario, hasWitnessedPosition bool) {
	s.SetValues("value", "a")
	time.Sleep(2 * time.Second)
	members := s.ListMetaMembers()
	first, second, rolledBack := members[0], members[1], members[2]
	var isPositionSent atomic.Bool
	isolateMember := func(absent *testcluster.Node) {
		s.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
			var request pb.MetaPositionsRequest
			if from == rolledBack.Name && frame.Method == transport.MethodGetMetaPositions &&
				request.UnmarshalVT(frame.Payload) == nil && len(request.Positions) > 0 {
				isPositionSent.Store(true)
			}
			return simnet.Action{Drop: from == absent.Name || to == absent.Name || frame.Method == transport.MethodStoreHeartbeat}
		})
	}
	rolledBack.Kill()
	isolateMember(first)
	oldDisk := rolledBack.CopyDisk()
	time.Sleep(3 * time.Second) // The leader steps down.
	leaderCount := len(listMetaLeaderTerms(s))
	s.Require(rolledBack.Start())
	if hasWitnessedPosition {
		for ; !isPositionSent.Load(); time.Sleep(time.Millisecond) {
			s.Require(s.Context.Err())
		}
		oldDisk = rolledBack.CopyDisk()
	}
	for ; len(listMetaLeaderTerms(s)) == leaderCount; time.Sleep(time.Millisecond) {
		s.Require(s.Context.Err())
	}
	second.Kill()
	rolledBack.RestoreDisk(oldDisk)
	isolateMember(second)
	s.Require(rolledBack.Start())
	time.Sleep(10 * time.Second)
	if terms := listMetaLeaderTerms(s); len(slices.Compact(slices.Clone(terms))) != len(terms) {
		s.T.Errorf("leader_terms=%v: expected one leader in each term", terms)
	}
	s.Network.SetFilter(nil)
	s.Require(second.Start())
}
