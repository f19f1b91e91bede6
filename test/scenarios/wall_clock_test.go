package scenarios

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

func TestNoTimestampIsAheadOfTheClockAfterAMetaLeaderChange(t *testing.T) {
	t.Parallel()
	for name, stopNode := range map[string]func(*scenario.Scenario, *testcluster.Node){
		"crash":    func(_ *scenario.Scenario, n *testcluster.Node) { n.Kill() },
		"handover": func(s *scenario.Scenario, n *testcluster.Node) { s.Require(n.Stop()) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				leader, err := s.FindMetaLeader(s.Context)
				s.Require(err)
				previousTS := s.GetTimestamp()
				stopNode(s, leader)
				for range 20 {
					ts := s.GetTimestamp()
					if lead := time.Until(kv.GetTime(ts)); lead > 0 || ts <= previousTS {
						s.T.Fatalf("timestamp=%d lead=%v: expected no lead and more than %d", ts, lead, previousTS)
					}
					previousTS = ts
					time.Sleep(50 * time.Millisecond)
				}
				s.RestartNodes(leader)
			})
		})
	}
}
