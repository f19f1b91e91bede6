package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// TestStoresReturnWithTheirDataAfterAStartWithoutIt starts a majority of the stores on empty directories, as after a
// failed mount or with a wrong --data-directory, and then on their intact directories.
func TestStoresReturnWithTheirDataAfterAStartWithoutIt(t *testing.T) {
	t.Parallel()
	for _, storeCount := range []int{2, 3} {
		t.Run(fmt.Sprint(storeCount, " stores"), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				s.SplitRanges("m")
				s.SetValues("old", "a", "z")
				stores := s.ListStores()[:storeCount]
				nodeIDs, disks := make([]kv.NodeID, storeCount), make([]*vfs.MemFS, storeCount)
				for index, n := range stores {
					nodeIDs[index] = s.FindNodeID(n)
					s.Require(n.Stop())
					disks[index] = n.CopyDisk()
					n.WipeDisk()
				}
				s.RestartNodes(stores...)
				time.Sleep(10 * time.Second)
				s.WaitForProblem("lost a majority")
				s.RestartNodes(s.ListMetaMembers()...)
				for index, n := range stores {
					n.RestoreDisk(disks[index])
					s.Require(n.Start())
				}
				s.CheckValues()
				s.SetValues("new", "a", "z")
				for index, n := range stores {
					if nodeID := s.FindNodeID(n); nodeID != nodeIDs[index] {
						s.T.Errorf("%s has node_id=%d: expected %d", n.Name, nodeID, nodeIDs[index])
					}
				}
			})
		})
	}
}

// TestReplacedStoreThatReturnsWithAnOldDiskDoesNotVote makes a replaced store and one other the only holders of a commit,
// and returns the store with a disk that lacks the commit.
func TestReplacedStoreThatReturnsWithAnOldDiskDoesNotVote(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	scenario.Run(t, testcluster.Config{StoreCount: 5}, func(s *scenario.Scenario) { // The two other stores keep the oracle available.
		s.SetValues("old", "a")
		holder, replaced, lagging := findReplicaStores(s)
		oldID, oldDisk := s.FindNodeID(replaced), replaced.CopyDisk()
		commitOnTwoStores(s, holder, lagging)
		replaced.WipeDisk()
		s.Require(replaced.Start())
		time.Sleep(10 * time.Second)
		replaced.RestoreDisk(oldDisk)
		s.RestartNodes(replaced, lagging)
		if value, _, err := s.Admin.Coordinator.GetValue(s.WithTimeout(time.Minute), s.GetTimestamp(), []byte("a")); err == nil {
			s.T.Fatalf("a read without the last holder of the commit returned %q", value)
		}
		s.Require(holder.Start())
		s.CheckValues()
		if s.FindNodeID(replaced) == oldID {
			s.T.Errorf("%s kept node_id=%d", replaced.Name, oldID)
		}
	})
}
