package scenarios

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// The idle client would find the store silent only 600 ms after its first call.
func TestCallerLearnsOfASilentStoreFromMeta(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		time.Sleep(3 * time.Second) // Placement has finished.
		s.CheckValues()
		time.Sleep(time.Second) // No response is due on the client's connections.
		leader := s.FindLeader("a")
		for s.Network.IsolateHost(leader.Name); s.FindLeader("a") == leader; {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(200 * time.Millisecond)
		s.RequireDuration(300*time.Millisecond, s.CheckValues)
	})
}
