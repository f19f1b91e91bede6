package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

func TestSpellingsOfOneZoneHoldOneReplicaOfEachRange(t *testing.T) {
	t.Parallel()
	zones := map[string]string{"store0": "zone-a", "store1": "zone-b", "store2": "zone-c", "store3": "Zone_A", "store4": "zone-b "}
	configureNode := func(n *testcluster.Node, config *node.Config) { config.Zone = zones[n.Name] }
	scenario.Run(t, testcluster.Config{StoreCount: len(zones), ConfigureNode: configureNode}, func(s *scenario.Scenario) {
		const rangeCount = 12
		for index := 1; index < rangeCount; index++ {
			s.Require(s.SplitRange(s.Context, fmt.Appendf(nil, "%02d", index)))
		}
		time.Sleep(time.Minute)
		for index := range rangeCount {
			key, usedZones := fmt.Sprintf("%02d", index), map[int]bool{}
			for _, store := range s.ListReplicaStores(key) {
				usedZones[slices.Index(s.ListStores(), store)%3] = true
			}
			if len(usedZones) != 3 {
				t.Errorf("key=%s has its replicas in %d zones: expected 3", key, len(usedZones))
			}
		}
	})
}
