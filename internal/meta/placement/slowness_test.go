package placement

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

// runPenaltyController returns the stores' penalties after secondCount updates with the given latencies.
func runPenaltyController(c *penaltyController, secondCount int, latenciesMS ...float64) (penalties []float64) {
	for range secondCount {
		stores := make([]Store, len(latenciesMS))
		for index, latency := range latenciesMS {
			stores[index] = Store{
				NodeID: kv.NodeID(index + 1), IsUp: true, ReplicationLatency: time.Duration(latency * float64(time.Millisecond)),
			}
		}
		c.updatePenalties(stores, c.updateTime.Add(time.Second))
		penalties = penalties[:0]
		for _, store := range stores {
			penalties = append(penalties, store.LeaderPenalty)
		}
	}
	return penalties
}

func TestOnlyASlowStoreIsPenalizedAndItRecovers(t *testing.T) {
	var c penaltyController
	penalties := runPenaltyController(&c, 60, 20, 5, 5, 6, 4, 7)
	for index, penalty := range penalties {
		if (index == 0) != (penalty == maxLeaderPenalty) || index > 0 && penalty != 0 {
			t.Fatalf("penalties=%v: expected the maximum for the first store and 0 for the others", penalties)
		}
	}
	if penalty := runPenaltyController(&c, 10, 0, 5, 5, 6, 4, 7)[0]; penalty < 1 {
		t.Fatalf("penalty=%v after 10 s without a measurement: expected at least 1", penalty)
	}
	if penalty := runPenaltyController(&c, 600, 5, 5, 5, 6, 4, 7)[0]; penalty != 0 {
		t.Fatalf("penalty=%v after 600 s of normal latency: expected 0", penalty)
	}
}

func TestSmallClustersAndSmallDifferencesCauseNoPenalty(t *testing.T) {
	for _, latenciesMS := range [][]float64{{50, 5, 5}, {0.9, 0.2, 0.2, 0.2, 0.2}} {
		if penalty := runPenaltyController(new(penaltyController), 60, latenciesMS...)[0]; penalty != 0 {
			t.Errorf("latencies_ms=%v: penalty=%v: expected 0", latenciesMS, penalty)
		}
	}
}

func TestShortSlownessCausesNoPenalty(t *testing.T) {
	var c penaltyController
	for range 3 {
		if penalty := runPenaltyController(&c, 4, 20, 5, 5, 6, 4, 7)[0]; penalty != 0 {
			t.Fatalf("penalty=%v after 4 s of high latency: expected 0", penalty)
		}
		runPenaltyController(&c, 60, 5, 5, 5, 6, 4, 7)
	}
}
