package scenarios

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// Each snapshot is smaller than its replica only before compression.
func TestIncompressibleSnapshotsStayWithinTheBudget(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for rangeCount, valueSize := range map[int]int{1: 320 << 10, 6: 100 << 10} {
		t.Run(fmt.Sprint("range_count=", rangeCount), func(t *testing.T) {
			keys := strings.Split("abcdef", "")[:rangeCount]
			runWithCriticalFollower(t, func(s *scenario.Scenario) {
				s.SplitRanges(keys...)
				for _, key := range keys {
					s.SetValues(strings.Repeat("v", valueSize*3/2), key+"/compressible")
					sleepOneSecond()
				}
			}, func(s *scenario.Scenario) {
				getAvailableSize := func() float64 { return s.SumMetric("perkv_store_available_bytes", s.ListStores()[0]) }
				initialSize, value, random := getAvailableSize(), make([]byte, valueSize), rand.NewChaCha8([32]byte{})
				for _, key := range keys {
					_, _ = random.Read(value)
					s.SetValues(string(value), key+"/incompressible")
					_, err := s.Client.ExecuteBatch(s.Context, client.DeleteKey([]byte(key+"/compressible")))
					s.Require(err)
					s.ExpectValues(scenario.Absent, key+"/compressible")
				}
				waitForGC(s, s.GetTimestamp())
				time.Sleep(20 * time.Second) // Each leader offers several snapshots.
				var availableSize float64
				for range 20 { // A running transfer holds space until it fails.
					time.Sleep(100 * time.Millisecond)
					availableSize = max(availableSize, getAvailableSize())
				}
				if availableSize < initialSize/2 {
					s.T.Errorf("available_bytes=%.0f: expected at least half of initial_size=%.0f", availableSize, initialSize)
				}
			})
		})
	}
}
