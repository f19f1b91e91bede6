package scenarios

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// runWithRequiredBacklog leaves one store 430 KiB, and writes valueCount values of valueSize bytes, which that store misses.
// It then locks the key "c", kills another store, and calls script.
func runWithRequiredBacklog(t *testing.T, isLeaderKilled bool, valueCount, valueSize int,
	script func(*scenario.Scenario, *scenario.Transaction),
) {
	runWithRangeSize(t, 8<<20, [3]uint64{smallDiskSize, 0, 0}, func(s *scenario.Scenario) {
		fullStore, value := s.ListStores()[0], make([]byte, valueSize)
		s.SetValues("old", "a")
		sleepOneSecond() // The store reports its space.
		fillSmallDisk(s, fullStore, 35)
		defer fullStore.SetForeignSize(0)
		random := rand.NewChaCha8([32]byte{})
		for index := range valueCount {
			_, _ = random.Read(value)
			s.SetValues(string(value), "b"+strconv.Itoa(index))
		}
		transaction := s.BeginTransaction("c", "new", time.Minute).LockKeys("c")
		killedStore := s.FindLeader("a")
		if !isLeaderKilled {
			killedStore = scenario.ExcludeNodes(s.ListStores(), fullStore, killedStore)[0]
		}
		killedStore.Kill()
		script(s, transaction)
		s.Require(killedStore.Start())
	})
}

// The backlog fits on the full follower only if it may use the space reserved for GC.
func TestFullFollowerAcceptsTheBacklogThatItsQuorumNeeds(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, isLeaderKilled := range map[string]bool{"leader crash": true, "follower crash": false} {
		t.Run(name, func(t *testing.T) {
			runWithRequiredBacklog(t, isLeaderKilled, 16, 16<<10, func(s *scenario.Scenario, transaction *scenario.Transaction) {
				s.RequireDuration(20*time.Second, func() {
					s.RequireValueAt("a", s.GetTimestamp(), "old")
					transaction.RequireCommit("c")
				})
			})
		})
	}
}

// The entry fits into the log, but not into a table beside it.
func TestFullFollowerAcceptsARequiredEntryThatFitsOnce(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const description = "a range stays unavailable if an entry does not fit twice on the full follower that it needs"
	knownbug.ExpectFailure(t, description, func() (violation error) {
		runWithRequiredBacklog(t, true, 1, 280<<10, func(s *scenario.Scenario, _ *scenario.Transaction) {
			_, _, violation = s.Admin.Coordinator.GetValue(s.WithTimeout(20*time.Second), s.GetTimestamp(), []byte("a"))
		})
		return violation
	})
}

// The full store misses a write to each range and a split, and the other stores truncate their logs.
func TestFullFollowerAcceptsTheSnapshotsThatItsQuorumNeeds(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runWithRangeSize(t, 8<<20, [3]uint64{smallDiskSize, 0, 0}, func(s *scenario.Scenario) {
		fullStore, keys := s.ListStores()[0], []string{"a", "b", "c"}
		s.SplitRanges("b", "z")
		s.SetValues("old", keys...)
		sleepOneSecond() // The store reports its space.
		fillSmallDisk(s, fullStore, 25)
		defer fullStore.SetForeignSize(0)
		s.Require(s.Client.SplitRanges(s.Context, [][]byte{[]byte("c")}))
		s.SetValues("a longer value", keys...)
		for range 40 {
			s.SetValues(strings.Repeat("z", 256<<10), "z")
			time.Sleep(250 * time.Millisecond)
		}
		for _, key := range keys {
			leader := s.FindLeader(key)
			leader.Kill()
			s.Require(checkKeyIsReadable(s, key, "a longer value"))
			s.Require(leader.Start())
			time.Sleep(5 * time.Second)
		}
	})
}
