package scenarios

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/scenario"
)

// The backlog fits on the full follower only if it may use the space reserved for GC.
func TestFullFollowerAcceptsTheBacklogThatItsQuorumNeeds(t *testing.T) {
	for name, isLeaderKilled := range map[string]bool{"leader crash": true, "follower crash": false} {
		t.Run(name, func(t *testing.T) {
			runWithRangeSize(t, 8<<20, [3]uint64{smallDiskSize, 0, 0}, func(s *scenario.Scenario) {
				fullStore, value := s.ListStores()[0], make([]byte, 16<<10)
				s.SetValues("old", "a")
				sleepOneSecond() // The store reports its space.
				fillSmallDisk(s, fullStore, 35)
				defer fullStore.SetForeignSize(0)
				random := rand.NewChaCha8([32]byte{})
				for index := range 16 {
					_, _ = random.Read(value)
					s.SetValues(string(value), "b"+strconv.Itoa(index))
				}
				transaction := s.BeginTransaction("c", "new", time.Minute).LockKeys("c")
				killedStore := s.FindLeader("a")
				if !isLeaderKilled {
					killedStore = scenario.ExcludeNodes(s.ListStores(), fullStore, killedStore)[0]
				}
				killedStore.Kill()
				s.RequireDuration(20*time.Second, func() {
					s.RequireValueAt("a", s.GetTimestamp(), "old")
					transaction.RequireCommit("c")
				})
				s.Require(killedStore.Start())
			})
		})
	}
}
