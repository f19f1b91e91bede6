package scenarios

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// exhaustTwoFollowers calls prepare, makes one disk critical, and calls writeRows, which that store misses. It then fills a
// second disk, deletes until that is refused, and requires that both stores have kept space for GC.
func exhaustTwoFollowers(t *testing.T, prepare, writeRows func(*scenario.Scenario)) {
	runOnSmallDisks(t, [3]uint64{smallDiskSize, smallDiskSize, 0}, func(s *scenario.Scenario) {
		lagging, current := s.ListStores()[0], s.ListStores()[1]
		s.Require(s.Client.CreateHold(s.Context, "no renewal of the budget", client.Timestamp(s.GetTimestamp()), time.Hour))
		prepare(s)
		sleepOneSecond() // The store reports its space.
		fillSmallDisk(s, lagging, 45)
		defer lagging.SetForeignSize(0)
		writeRows(s)
		sleepOneSecond()
		fillSmallDisk(s, current, 90)
		defer current.SetForeignSize(0)
		changePagesUntilDiskFull(s, math.MaxInt, true)
		requireReserves(s)
	})
}

// The backlog of each range is a small append, but together they exceed the available space.
func TestBacklogsLeaveAnExhaustedFollowerSpaceForGC(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	keys, value := strings.Split("abcdefghijklmnopqrstuvwx", ""), make([]byte, 40<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	exhaustTwoFollowers(t, func(s *scenario.Scenario) { s.SplitRanges(keys...) }, func(s *scenario.Scenario) {
		for _, key := range keys {
			s.SetValues(string(value), key)
		}
	})
}

// The critical store misses the splits, and a full disk takes no new replica.
func TestDeletesStopIfOnlyAnExhaustedFollowerCanAppend(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	exhaustTwoFollowers(t, func(*scenario.Scenario) {}, func(s *scenario.Scenario) {
		changePagesUntilDiskFull(s, 2*writtenPageCount, false)
	})
}
