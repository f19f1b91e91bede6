package scenarios

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// Meta still lists the leader's fence against the paused store, which therefore does not await the leader after its restart. A commit
// that had passed that fence would be lost with one old disk.
func TestNoCommitPassesAFenceThatMetaStillLists(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		leader, paused, lagging := findReplicaStores(s)
		transaction := s.BeginTransaction("a", "new", 15*time.Second).LockKeys("a")
		commitTS := s.GetTimestamp()
		s.Network.PauseHost(paused.Name)
		time.Sleep(2 * time.Second)
		members := s.ListMetaMembers()[:2]
		cutPowerOfNodes(members...)
		time.Sleep(time.Second)
		s.Network.ResumeHost(paused.Name)
		time.Sleep(5 * time.Second)
		s.Network.IsolateHost(lagging.Name)
		image := paused.CopyDisk()
		_, err := s.Admin.Coordinator.CommitPrimary(s.WithTimeout(2*time.Second), transaction.StartTS, commitTS, []byte("a"))
		leader.Kill()
		paused.RestoreDisk(image)
		s.Network.HealPartitions()
		s.RestartNodes(append(members, paused)...)
		if err == nil {
			s.Require(checkKeyIsReadable(s, "a", "new"))
		}
		s.SetValues("without the leader", "a")
		s.Require(leader.Start())
	})
}
