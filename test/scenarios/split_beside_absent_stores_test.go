package scenarios

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Two stores restart beside an absent voter of the left range. One of them then stops, and its last response says that it awaits a voter.
// The right range serves with three of its five voters, and splits.
func TestSplitServesBesideAStoppedStoreThatAwaitedAnother(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	knownbug.ExpectFailure(t, "a response that predates a split counts as an old disk that has lost it", func() (violation error) {
		config := testcluster.Config{MetaCount: 1, StoreCount: 6, Settings: &pb.ClusterSettings{ReplicaCount: 5, StoreRepairDelayMs: 3_600_000}}
		scenario.Run(t, config, func(s *scenario.Scenario) {
			s.SplitRanges("f")
			var withoutLeft, withoutRight []*testcluster.Node
			for len(withoutLeft) != 1 || len(withoutRight) != 1 || withoutLeft[0] == withoutRight[0] {
				sleepOneSecond() // Meta moves a replica to the empty store.
				withoutLeft = scenario.ExcludeNodes(s.ListStores(), s.ListReplicaStores("a")...)
				withoutRight = scenario.ExcludeNodes(s.ListStores(), s.ListReplicaStores("z")...)
			}
			s.Require(s.WaitUntilHealthy(s.Context))
			leftOnly, rightOnly := withoutRight[0], withoutLeft[0]
			restarted := scenario.ExcludeNodes(s.ListStores(), leftOnly, rightOnly)[:2]
			rightOnly.Kill()
			time.Sleep(3 * time.Second) // The other stores fence it.
			cutPowerOfNodes(leftOnly, restarted[0], restarted[1])
			s.RestartNodes(restarted...)
			time.Sleep(3 * time.Second)
			s.Require(restarted[1].Stop())
			s.SetValues("old", "z")
			s.Require(s.SplitRange(s.Context, []byte("m")))
			violation = s.WriteValues(s.WithTimeout(15*time.Second), "new", "z")
			s.RestartNodes(restarted[1], leftOnly, rightOnly)
			s.SetValues("new", "z")
		})
		return violation
	})
}
