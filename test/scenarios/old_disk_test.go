package scenarios

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// TestUndetectedOldDiskElectsNoReplicaThatLacksACommit rolls a disk back by less than one report, and restarts the only
// other holder of the lost writes, which thereby forgets that disk's position. That holder must win every election.
func TestUndetectedOldDiskElectsNoReplicaThatLacksACommit(t *testing.T) {
	t.Parallel()
	for laggingIndex := range 3 {
		t.Run(fmt.Sprint(laggingIndex), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				keys := []string{"a", "b", "c", "d", "e", "f"}
				s.SplitRanges(keys[1:]...)
				s.SetValues("old", keys...)
				stores := s.ListStores()
				lagging, damaged, holder := stores[laggingIndex], stores[(laggingIndex+1)%3], stores[(laggingIndex+2)%3]
				s.Require(lagging.Stop())
				time.Sleep(scenario.FailoverBound)
				s.CheckValues()
				oldDisk := damaged.CopyDisk()
				s.SetValues("new", keys...)
				damaged.RestoreDisk(oldDisk)
				s.RestartNodes(holder, damaged, lagging)
				s.CheckValues()
			})
		})
	}
}

// TestOldDiskOfAStoreWithoutMetaIsDetected rolls back a store that has acknowledged writes while it could not report
// its position. The only other holder of the writes is down when it returns.
func TestOldDiskOfAStoreWithoutMetaIsDetected(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("old", "a")
		holder := s.FindLeader("a")
		followers := scenario.ExcludeNodes(s.ListStores(), holder)
		damaged, lagging := followers[0], followers[1]
		lagging.Kill()
		for _, member := range s.ListMetaMembers() {
			s.Network.BlockLink(damaged.Name, member.Name)
		}
		oldDisk := damaged.CopyDisk()
		s.SetValues("new", "a")
		time.Sleep(time.Second) // Meta records the log positions.
		holder.Kill()
		damaged.RestoreDisk(oldDisk)
		s.Network.HealPartitions()
		s.RestartNodes(damaged, lagging)
		_, _, err := s.Admin.Coordinator.GetValue(s.WithTimeout(20*time.Second), s.GetTimestamp(), []byte("a"))
		s.RequireCode(err, pb.Code_CODE_UNAVAILABLE)
		s.Require(holder.Start())
	})
}

// TestDamagedEngineMetadataLosesNothing damages the files by which Pebble finds its tables. Pebble takes a damaged
// MANIFEST record for the end of that file, so the engine can open at an earlier state without an error.
func TestDamagedEngineMetadataLosesNothing(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for seed, pathPart := range []string{"MANIFEST", "MANIFEST", "MANIFEST", "MANIFEST", "MANIFEST", "OPTIONS"} {
		t.Run(fmt.Sprint(pathPart, seed), func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				for _, key := range []string{"b", "c", "d"} {
					s.SetValues(strings.Repeat(key, 300_000), "a", key)
					s.SplitRanges(key)
					time.Sleep(31 * time.Second) // A checkpoint is flushed.
				}
				damaged := s.FindLeader("a")
				_, err := damaged.FlipBit(pathPart, rand.New(rand.NewPCG(uint64(seed), 1)))
				s.Require(err)
				s.Require(damaged.Start())
			})
		})
	}
}
