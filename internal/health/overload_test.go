package health

import (
	"math"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

func TestOnlyAFewOverloadedStoresLoseLeaders(t *testing.T) {
	const congested, rejecting = OverloadCongested, OverloadRejecting
	for _, test := range []struct {
		name               string
		nodeCount          int
		levels             []OverloadLevel // Of the first nodes, for 2 s.
		expectedReductions []float64
	}{
		{"two of ten", 10, []OverloadLevel{rejecting, congested}, []float64{0.5, 0.2, 0}},
		{"many congested stores", 10, []OverloadLevel{rejecting, congested, congested}, []float64{0.5, 0, 0}},
		{"many rejecting stores", 10, []OverloadLevel{rejecting, rejecting, rejecting}, []float64{0, 0, 0}},
		{"one of three", 3, []OverloadLevel{rejecting}, []float64{0}},
	} {
		var tracker Tracker
		now := time.Unix(1e9, 0)
		runUpdates := func(levels []OverloadLevel, duration time.Duration) (verdicts map[kv.NodeID]Verdict) {
			nodes := make([]Node, test.nodeCount)
			for index := range nodes {
				if nodes[index].ID = kv.NodeID(index + 1); index < len(levels) {
					nodes[index].OverloadLevel = levels[index]
				}
			}
			for range duration / scriptUpdateInterval {
				now = now.Add(scriptUpdateInterval)
				verdicts = tracker.UpdateVerdicts(Measurements{Nodes: nodes}, now)
			}
			return verdicts
		}
		runUpdates(nil, time.Second)
		verdicts := runUpdates(test.levels, 2*time.Second)
		for index, expected := range test.expectedReductions {
			if verdict := verdicts[kv.NodeID(index+1)]; math.Abs(verdict.LeaderReduction-expected) > 0.001 || verdict.State != StateHealthy {
				t.Errorf("%s: node %d has %+v: expected a healthy node with leader_reduction=%g", test.name, index+1, verdict, expected)
			}
		}
		if verdict := runUpdates(test.levels, time.Minute)[1]; verdict.IsAvoided() {
			t.Errorf("%s: %+v after a minute: expected the node to keep some leaders", test.name, verdict)
		}
		if verdict := runUpdates(nil, 61*time.Second)[1]; verdict != (Verdict{}) {
			t.Errorf("%s: %+v a minute after the overload: expected no reduction", test.name, verdict)
		}
	}
}
