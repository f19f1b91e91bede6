package scenarios

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// readAfterPauseWithoutMeta pauses one follower, stops meta's majority, and kills the other follower. It returns the error of a read of an
// open snapshot. isResumedEarly ends the pause before meta fails. isLeaderKilled kills the range's leader instead of that follower.
func readAfterPauseWithoutMeta(t *testing.T, isResumedEarly, isLeaderKilled bool) (readErr error) {
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		leader, paused, killed := findReplicaStores(s)
		if isLeaderKilled {
			killed = leader
		}
		snapshot, err := s.Client.OpenSnapshot(s.Context)
		s.Require(err)
		defer snapshot.Close()
		s.Network.PauseHost(paused.Name)
		time.Sleep(2 * time.Second)
		if isResumedEarly {
			s.Network.ResumeHost(paused.Name)
			time.Sleep(2 * time.Second)
		}
		members := s.ListMetaMembers()[:2]
		for _, member := range members {
			member.Kill()
		}
		time.Sleep(time.Second)
		s.Network.ResumeHost(paused.Name)
		time.Sleep(5 * time.Second)
		killed.Kill()
		time.Sleep(5 * time.Second)
		_, _, readErr = snapshot.GetValue(s.WithTimeout(10*time.Second), []byte("a"))
		s.RestartNodes(members...)
		_, _, err = snapshot.GetValue(s.WithTimeout(10*time.Second), []byte("a"))
		s.Require(err)
		s.RestartNodes(killed)
	})
	return readErr
}

func TestOpenSnapshotReadsWithoutMetaAfterAPausedStoreHasResumed(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, isResumedEarly := range []bool{true, false} {
		if err := readAfterPauseWithoutMeta(t, isResumedEarly, false); err != nil {
			t.Errorf("is_resumed_early=%t: %v", isResumedEarly, err)
		}
	}
}

func TestRangeElectsALeaderWithoutMetaAfterAPausedStoreHasResumed(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	if err := readAfterPauseWithoutMeta(t, true, true); err != nil {
		t.Fatalf("the pause ended before meta failed: %v", err)
	}
	knownbug.ExpectFailure(t, "no vote passes a fence without meta", func() error { return readAfterPauseWithoutMeta(t, false, true) })
}
