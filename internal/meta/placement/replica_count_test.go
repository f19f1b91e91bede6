package placement

import (
	"fmt"
	"testing"
)

func TestReplicaCountChangeKeepsZonesBalanceAndPeerLimit(t *testing.T) {
	for _, c := range []struct{ storeCount, zoneCount int }{{5, 1}, {6, 3}, {14, 1}, {15, 3}, {30, 3}, {40, 5}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			s := newSimulation(t, c.storeCount, c.zoneCount)
			s.addBalancedRanges(20*c.storeCount, 0)
			for _, s.ReplicaCount = range []int{5, 3} {
				s.runUntilStable()
				s.checkBalance(min(c.zoneCount, s.ReplicaCount))
			}
		})
	}
}

func TestGrowthNeedsSpaceOnTheStoresWithoutAReplica(t *testing.T) {
	s := newSimulation(t, 5, 1)
	s.addRanges(10, 100, 1, 2, 3)
	for index := range s.Stores {
		s.Stores[index].IsSpaceKnown, s.Stores[index].SpareBytes = true, 5000
		if index < 3 {
			s.Stores[index].UsedBytes = 1000
		}
	}
	s.Stores[4].SpareBytes = 900
	for replicaCount, expected := range map[int]bool{4: true, 5: false} {
		if hasSpace := HasSpaceForGrowth(s.Stores, s.Ranges, replicaCount); hasSpace != expected {
			t.Errorf("replica_count=%d: HasSpaceForGrowth is %t: expected %t", replicaCount, hasSpace, expected)
		}
	}
}
