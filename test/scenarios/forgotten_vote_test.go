package scenarios

import (
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/scenario"
	"github.com/perkv/perkv/internal/simnet"
	"github.com/perkv/perkv/internal/testcluster"
	"github.com/perkv/perkv/internal/transport"
)

var metaLeaderTerm = regexp.MustCompile(`leading the meta group.* term=(\d+)`)

func listMetaLeaderTerms(s *scenario.Scenario) (terms []string) {
	for _, match := range metaLeaderTerm.FindAllStringSubmatch(s.GetLogs(1<<20), -1) {
		terms = append(terms, match[1])
	}
	return terms
}

// The member helps to elect a leader beside one absent member, and returns on the same image beside the other.
func TestSecondRollbackOfAMetaMemberElectsNoSecondLeaderInATerm(t *testing.T) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		time.Sleep(2 * time.Second)
		members := s.ListMetaMembers()
		first, second, rolledBack := members[0], members[1], members[2]
		isolate := func(absent *testcluster.Node) {
			s.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
				return simnet.Action{Drop: from == absent.Name || to == absent.Name || frame.Method == transport.MethodStoreHeartbeat}
			})
		}
		isolate(first)
		rolledBack.Kill()
		oldDisk := rolledBack.CopyDisk()
		time.Sleep(3 * time.Second) // The leader steps down.
		leaderCount := len(listMetaLeaderTerms(s))
		s.Require(rolledBack.Start())
		for ; len(listMetaLeaderTerms(s)) == leaderCount; time.Sleep(time.Millisecond) {
			s.Require(s.Context.Err())
		}
		second.Kill()
		rolledBack.RestoreDisk(oldDisk)
		isolate(second)
		s.Require(rolledBack.Start())
		time.Sleep(10 * time.Second)
		if terms := listMetaLeaderTerms(s); len(slices.Compact(slices.Clone(terms))) != len(terms) {
			t.Errorf("leader_terms=%v: expected one leader in each term", terms)
		}
		s.Network.SetFilter(nil)
		s.Require(second.Start())
	})
}
