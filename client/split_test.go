package client_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/testcluster"
)

func TestLargeSplitCreatesEveryRangeAndSpreadsTheLeaders(t *testing.T) {
	const storeCount, keyCount = 5, 200
	testcluster.RunSimulated(t, testcluster.Config{StoreCount: storeCount}, func(t *testing.T, c *testcluster.Cluster) {
		var keys [][]byte
		for index := range keyCount {
			keys = append(keys, fmt.Appendf(nil, "%03d", keyCount-index))
		}
		if err := c.MustNewClient(t).SplitRanges(t.Context(), keys); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second) // The last leaders report.
		routes, err := c.ListRanges(t.Context())
		if err != nil || len(routes) != keyCount+1 {
			t.Fatalf("range_count=%d err=%v: expected %d ranges", len(routes), err, keyCount+1)
		}
		slices.Reverse(keys)
		leaderCounts := map[uint32]int{}
		for index, route := range routes[1:] {
			if !bytes.Equal(route.Range.StartKey, keys[index]) {
				t.Fatalf("start_key=%q: expected %q", route.Range.StartKey, keys[index])
			}
			if leaderCounts[route.LeaderNodeId]++; leaderCounts[route.LeaderNodeId] > 5*keyCount/storeCount/4 {
				t.Fatalf("leader_counts=%v: expected at most 1.25 times the mean on each store", leaderCounts)
			}
		}
	})
}
